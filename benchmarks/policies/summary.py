"""The figures that policy comparisons need beyond the line of `stickymoe bench`."""

from collections import Counter

from stickymoe.bench.report.json_report import StepReport
from stickymoe.bench.report.number_format import format_number, format_percent, format_percentiles
from stickymoe.bench.report.statistics import summarize_durations, summarize_turns
from stickymoe.bench.results import FaultEvent, StepResult


def format_costs(step: StepReport) -> str:
    """Traffic covers expert frames of all nodes, prefill included, per generated token."""
    counters = sum((Counter(node.statistics) for node in step.nodes), Counter())
    token_count = max(1, counters["decode_tokens"])
    return " | ".join(
        [
            f"  slowest tenth of gaps {format_percentiles(step.slowest_tenth_gap_ms)} ms",
            f"per token: {format_number(step.cpu_ms_per_token, '.2f')} CPU ms, "
            f"{format_number(step.remote_waits_per_token, '.1f')} waits, "
            f"{counters['sent_frames'] / token_count:.1f} frames, "
            f"{counters['sent_bytes'] / token_count:.0f} bytes",
            f"hedged {counters['hedged_requests']}, timed out {counters['timed_out_requests']}",
            f"top-5 share {format_percent(step.top5_expert_share)}",
        ]
    )


def format_turn_times(step: StepResult, duration_s: float) -> str:
    """Count each unfinished turn up to the step's last completion, which gives lower bounds.

    Percentiles of completed turns alone would omit the longest turns of a slow policy.
    """
    all_turns = [turn for process in step.processes for turn in process.turns]
    last_end_s = max((turn.end_s for turn in all_turns if turn.end_s is not None), default=0.0)
    turns = [turn for turn in all_turns if 0 <= turn.due_s < duration_s]
    completed_s = [turn.duration_s for turn in turns if turn.duration_s is not None]
    unfinished_s = [
        max(0.0, last_end_s - turn.sent_s)
        for turn in turns
        if turn.duration_s is None and (turn.ttft_s is not None or turn.refusal_s is not None)
    ]
    percentiles = format_percentiles(summarize_durations(completed_s + unfinished_s))
    line = f"  turn {percentiles} ms | {len(completed_s)} completed"
    if unfinished_s:
        line += f", {len(unfinished_s)} unfinished after {min(unfinished_s):.0f} s or more"
    return line


def format_fault(step: StepResult, fault: FaultEvent, duration_s: float) -> str:
    """Split the turns due during `fault` by whether their dialogue ever used its site."""
    all_turns = [turn for process in step.processes for turn in process.turns]
    site_dialogue_ids = {
        turn.dialogue_id
        for turn in all_turns
        if fault.site in (turn.entry_site, turn.previous_home, turn.home)
    }
    groups = {"its dialogues": [], "other dialogues": []}
    for turn in all_turns:
        if fault.start_s <= turn.due_s < min(fault.end_s, duration_s):
            label = "its dialogues" if turn.dialogue_id in site_dialogue_ids else "other dialogues"
            groups[label].append(turn)
    return f"  {fault.action} {fault.site}: " + " | ".join(
        f"{label} {format_percent(summarize_turns(turns).good_fraction)} of {len(turns)}"
        for label, turns in groups.items()
    )
