"""Run a tool call and a structured answer through each agent framework, on a local cluster.

Each conversation runs twice; the second time, its home is killed between the call and its result.
The frameworks need an environment of their own:

    stickymoe up --topology scenarios/granite-metro.toml &
    python -m venv clients && clients/bin/pip install langchain-openai litellm openai-agents
    clients/bin/python benchmarks/agent_frameworks.py stickymoe-data/cluster.json > turns.jsonl
    stickymoe reference --verify turns.jsonl
"""

import asyncio
import contextlib
import functools
import json
import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

os.environ["LITELLM_LOCAL_MODEL_COST_MAP"] = "True"

import agents
import litellm
import openai
from langchain_openai import ChatOpenAI
from pydantic import BaseModel

CLUSTER = json.loads(Path(sys.argv[1]).read_text())
MODEL, KEY = CLUSTER["model"], CLUSTER["api_key"]
QUESTION = {"role": "user", "content": "What is the bill of account A-1042?"}
live_nodes = {node["site"]: node for node in CLUSTER["nodes"]}


class GetBill(BaseModel):
    """Return the current bill of an account."""

    account: str


class Answer(BaseModel):
    account: str
    amount_in_euros: float


def run_openai_chat(url, user, get_bill):
    client, messages = openai.OpenAI(base_url=url, api_key=KEY), [QUESTION]
    tools = [openai.pydantic_function_tool(GetBill)]
    parse = functools.partial(
        client.chat.completions.parse, model=MODEL, user=user, tools=tools, temperature=0
    )
    message = parse(messages=messages).choices[0].message
    (call,) = message.tool_calls
    result = get_bill(call.function.parsed_arguments.account)
    messages += [message, {"role": "tool", "tool_call_id": call.id, "content": result}]
    return parse(messages=messages, response_format=Answer).choices[0].message.parsed


def run_openai_responses(url, user, get_bill):
    client, tools = (
        openai.OpenAI(base_url=url, api_key=KEY),
        [openai.pydantic_function_tool(GetBill)],
    )
    stream = functools.partial(
        client.responses.stream, model=MODEL, user=user, tools=tools, temperature=0
    )
    with stream(input=[QUESTION], tool_choice="required") as events:
        first = events.get_final_response()
    (call,) = first.output
    result = get_bill(call.parsed_arguments.account)
    items = [{"type": "function_call_output", "call_id": call.call_id, "output": result}]
    with stream(input=items, previous_response_id=first.id, text_format=Answer) as events:
        return events.get_final_response().output_parsed


def run_langchain(url, user, get_bill, method):
    chat = ChatOpenAI(
        model=MODEL, base_url=url, api_key=KEY, temperature=0, model_kwargs={"user": user}
    )
    message = chat.bind_tools([GetBill]).invoke([QUESTION])
    (call,) = message.tool_calls
    result = {"role": "tool", "tool_call_id": call["id"], "content": get_bill(**call["args"])}
    return chat.with_structured_output(Answer, method=method).invoke([QUESTION, message, result])


def run_agents(url, user, get_bill, model_class, tool_choice):
    @agents.function_tool
    def get_current_bill(account: str) -> str:
        """Return the current bill of an account."""
        return get_bill(account)

    agent = agents.Agent(
        name="support",
        model=model_class(MODEL, openai.AsyncOpenAI(base_url=url, api_key=KEY)),
        tools=[get_current_bill],
        output_type=Answer,
        model_settings=agents.ModelSettings(
            temperature=0, tool_choice=tool_choice, extra_args={"user": user}
        ),
    )
    return asyncio.run(agents.Runner.run(agent, QUESTION["content"])).final_output


def run_litellm(url, user, get_bill):
    options = {"model": f"openai/{MODEL}", "api_base": url, "api_key": KEY}
    options["extra_body"] = {
        "user": user
    }  # LiteLLM drops `user` for a model that it does not know.
    options |= {"temperature": 0, "tools": [openai.pydantic_function_tool(GetBill)]}
    message = litellm.completion(messages=[QUESTION], **options).choices[0].message
    (call,) = message.tool_calls
    content = get_bill(**json.loads(call.function.arguments))
    messages = [QUESTION, message, {"role": "tool", "tool_call_id": call.id, "content": content}]
    completion = litellm.completion(messages=messages, response_format=Answer, **options)
    return Answer.model_validate_json(completion.choices[0].message.content)


CONVERSATIONS = {
    "OpenAI SDK, chat": run_openai_chat,
    "OpenAI SDK, streamed responses": run_openai_responses,
    "LangChain, json_schema": functools.partial(run_langchain, method="json_schema"),
    "LangChain, function_calling": functools.partial(run_langchain, method="function_calling"),
    "openai-agents, responses": functools.partial(
        run_agents, model_class=agents.OpenAIResponsesModel, tool_choice=None
    ),
    "openai-agents, chat": functools.partial(
        run_agents, model_class=agents.OpenAIChatCompletionsModel, tool_choice="required"
    ),
    "LiteLLM": run_litellm,
}


async def forward_connection(client_reader, client_writer):
    """The load balancer: each connection goes to the first live node."""

    async def copy_bytes(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                writer.write(data)

    address = urlsplit(next(iter(live_nodes.values()))["url"])
    reader, writer = await asyncio.open_connection(address.hostname, address.port)
    await asyncio.gather(copy_bytes(client_reader, writer), copy_bytes(reader, client_writer))


def get_json(url):
    with urlopen(Request(url, headers={"Authorization": f"Bearer {KEY}"})) as response:
        return json.load(response)


def list_dialogue_urls(url, user):
    return [
        f"{url}/dialogues/{item['id']}" for item in get_json(f"{url}/dialogues?user={user}")["data"]
    ]


def run_conversation(url, converse, kills_home):
    """Return a line for the report, and the killed nodes."""
    user, accounts, killed_nodes = secrets.token_hex(8), [], []

    def get_bill(account):
        accounts.append(account)
        if kills_home and not killed_nodes:
            home = get_json(list_dialogue_urls(url, user)[0] + "/turns/0")["home"]
            killed_nodes.append(live_nodes.pop(home))
            os.kill(killed_nodes[0]["pid"], signal.SIGKILL)
        return json.dumps({"account": "A-1042", "amount_in_euros": 57.3})

    start_s = time.monotonic()
    try:
        answer = converse(url, user, get_bill)
    except Exception as error:
        answer = error
    is_correct = bool(accounts) and answer == Answer(account="A-1042", amount_in_euros=57.3)
    duration_s = time.monotonic() - start_s
    for dialogue_url in list_dialogue_urls(url, user):
        print(json.dumps(get_json(dialogue_url)), flush=True)
    return (
        f"{'passed' if is_correct else 'FAILED'} in {duration_s:.1f} s: {accounts} {answer!r}",
        killed_nodes,
    )


def restart_node(node, processes):
    processes.append(
        subprocess.Popen(node["command"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    )
    live_nodes[node["site"]] = node | {"pid": processes[-1].pid}
    while processes[-1].poll() is None:
        with contextlib.suppress(OSError):
            return get_json(node["url"] + "/health")
        time.sleep(0.5)
    raise RuntimeError(f"node {node['name']} has exited")


def main():
    agents.set_tracing_disabled(True)
    loop, processes, has_failed = asyncio.new_event_loop(), [], False
    server = loop.run_until_complete(
        asyncio.start_server(
            forward_connection, "127.0.0.1", int(sys.argv[2]) if sys.argv[2:] else 0
        )
    )
    threading.Thread(target=loop.run_forever, daemon=True).start()
    url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/v1"
    try:
        for kills_home in False, True:
            for name, converse in CONVERSATIONS.items():
                line, killed_nodes = run_conversation(url, converse, kills_home)
                print(f"{name}{', home killed' * kills_home}: {line}", file=sys.stderr)
                has_failed |= line.startswith("FAILED")
                for node in killed_nodes:
                    restart_node(node, processes)
    finally:
        for process in processes:
            process.kill()
    sys.exit(has_failed)


if __name__ == "__main__":
    main()
