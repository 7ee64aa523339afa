"""Seeded English text of a support desk, generated from sentence templates.

A real model routes, tokenizes and repeats natural text differently from a topic's random words.
"""

import re
from collections.abc import Sequence

import numpy as np

_FIELD_PATTERN = re.compile(r"\{(\w+)\}")
_FIELD_VALUES = {
    name: values.split("|")
    for name, values in {
        "product": "router|phone|tablet|smart watch|television box|laptop|headset|thermostat|"
        "printer|door camera|electric bicycle|washing machine|coffee maker|games console",
        "service": "mobile plan|fibre connection|cloud storage|travel insurance|streaming package|"
        "extended warranty|business account|family subscription|savings account|delivery pass",
        "symptom": "restarts by itself|no longer charges|shows a red light|loses its connection|"
        "makes a rattling noise|gets very hot|freezes during updates|asks for a code I never got",
        "time": "last Monday|yesterday evening|three weeks ago|this morning|at the end of March|"
        "during my holiday|just after the last update|on the day it arrived|in early autumn",
        "city": "Lisbon|Glasgow|Toronto|Nairobi|Osaka|Krakow|Melbourne|Denver|Valencia|Bergen",
        "relative": "mother|son|neighbour|business partner|sister|flatmate|grandfather|manager",
        "document": "invoice|receipt|contract|delivery note|repair report|bank statement|passport",
        "remedy": "a refund|a replacement|a repair|a credit on the next bill|a cheaper plan|"
        "a visit from a technician|an early cancellation|a written confirmation",
        "team": "billing|fraud|repairs|retention|legal|shipping|network operations|accessibility",
        "channel": "email|text message|telephone|the mobile app|post|the customer portal",
        "tone": "patient|brief|friendly|precise|calm|honest|respectful|practical",
    }.items()
}

CUSTOMER_SENTENCES = (
    "My {product} {symptom}, and it started {time}.",
    "I was charged {number} euros for my {service} {time}, which is more than I expected.",
    "Could you explain step by step how I can get {remedy}?",
    "I am moving to {city} in {number} days, so what happens to my {service}?",
    "My {relative} ordered the {product} for me, and I cannot find the {document}.",
    "Someone from the {team} team promised me {remedy} {time}, but nothing has happened.",
    "What are the differences between the {service} and the {service}, and which suits me?",
    "I already tried turning the {product} off and on again, but it still {symptom}.",
    "Please describe everything that I should check before I send the {product} back.",
    "The {document} that I received by {channel} has the wrong address on it.",
    "How long does {remedy} usually take, and what do you need from me?",
    "Can my {relative} use the {service} while we are staying in {city}?",
    "That did not help, so please walk me through the other options in detail.",
    "Order {number} was due {time}, and the tracking page still says that it is in {city}.",
    "Would you write a summary of this case that I can forward to my {relative}?",
    "Thanks, that makes sense, but why was I never told about it by {channel}?",
)
POLICY_SENTENCES = (
    "If a customer reports that a {product} {symptom}, ask when it began before offering {remedy}.",
    "The {service} costs {number} euros a year, and can be cancelled by {channel}.",
    "Never promise {remedy} until you have seen the {document}.",
    "Pass any dispute of over {number} euros to the {team} team, and say that you have done so.",
    "Be {tone} and {tone}, and explain each step in plain language.",
    "Customers in {city} may return a {product} within {number} days without giving a reason.",
    "A customer's {relative} may act for them only after a confirmation by {channel}.",
    "The {team} team answers within {number} hours, except on public holidays in {city}.",
    "When the {service} is suspended, the {product} keeps working for {number} days.",
    "Do not ask for a password, and hide all but the last digits of any number on the {document}.",
    "Customers who have had the {service} for {number} months are entitled to {remedy}.",
    "If you are unsure, say so, and offer to have the {team} team follow up by {channel}.",
)


def generate_sentences(templates: Sequence[str], byte_count: int, rng: np.random.Generator) -> str:
    """Return exactly `byte_count` ASCII bytes of filled `templates`. The last one is cut."""

    def draw_value(match: re.Match[str]) -> str:
        if match[1] == "number":
            return str(rng.integers(2, 200))
        values = _FIELD_VALUES[match[1]]
        return values[rng.integers(len(values))]

    text = ""
    while len(text) < byte_count:
        template = templates[int(rng.integers(len(templates)))]
        text += _FIELD_PATTERN.sub(draw_value, template) + " "
    return text[:byte_count]
