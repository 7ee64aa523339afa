"""Measures one running OpenAI-compatible server of Granite with aiperf, on six workloads.

    python benchmarks/granite/aiperf_rows.py --url http://127.0.0.1:8000 --api-key KEY

Give each server the same 8 cores, and aiperf others. aiperf does not retry a refused request.

    stickymoe up --topology benchmarks/granite/one-node.toml
    llama-server -m granite-Q8_0.gguf -t 8 -np 16 -c 40960 --kv-unified
    python benchmarks/granite/openvino_peer.py MODEL_DIRECTORY
"""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
from pathlib import Path

MODEL = "ibm-granite/granite-3.1-1b-a400m-instruct"
SUPPORT_OPTIONS = "--shared-system-prompt-length 2000 --isl 40 --osl 32 --conversation-turn-mean 3"


def run_aiperf(arguments, options):
    """Return the records of the successful requests in order of their start, and the failures."""
    with tempfile.TemporaryDirectory() as output_directory:
        command = [arguments.aiperf, "profile", "--model", MODEL, "--url", arguments.url]
        command += ["--api-key", arguments.api_key, "--artifact-dir", output_directory]
        command += ["--tokenizer", arguments.tokenizer, "--endpoint-type", "chat", "--streaming"]
        command += ["--extra-inputs", "ignore_eos:true", "--extra-inputs", "temperature:0.7"]
        command += ["--random-seed", str(random.getrandbits(31)), "--use-server-token-count"]
        command += ["--no-gpu-telemetry", "--no-server-metrics", "--ui", "none", *options.split()]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr
        lines = (Path(output_directory) / "profile_export.jsonl").read_text().splitlines()
    records = sorted(map(json.loads, lines), key=lambda item: item["metadata"]["request_start_ns"])
    successes = [record for record in records if not record.get("error")]
    return successes, len(records) - len(successes)


def list_values(records, metric):
    return [record["metrics"][metric]["value"] for record in records]


def compute_mean(records, metric):
    return statistics.fmean(list_values(records, metric))


def measure_rows(arguments):
    """Yield each row's label and value. A server's first request is not measured."""
    records, _ = run_aiperf(arguments, "--isl 1000 --osl 1 --concurrency 1 --conversation-num 4")
    token_count = compute_mean(records[1:], "input_sequence_length")
    latency_s = compute_mean(records[1:], "request_latency") / 1000
    yield f"Prefill of {token_count:.0f} tokens, tokens/s", token_count / latency_s

    records, _ = run_aiperf(arguments, "--isl 32 --osl 64 --concurrency 1 --conversation-num 3")
    yield "One stream, ms per token", compute_mean(records, "inter_token_latency")

    options = "--isl 32 --osl 64 --concurrency 16 --conversation-num 16"
    records, failure_count = run_aiperf(arguments, options)
    end_ns = max(record["metadata"]["request_end_ns"] for record in records)
    duration_s = (end_ns - records[0]["metadata"]["request_start_ns"]) / 1e9
    token_count = sum(list_values(records, "output_sequence_length"))
    yield f"16 streams, tokens/s ({failure_count} failed)", token_count / duration_s

    records, _ = run_aiperf(arguments, f"{SUPPORT_OPTIONS} --concurrency 1 --conversation-num 4")
    first_turns = [record for record in records[1:] if not record["metadata"]["turn_index"]]
    later_turns = [record for record in records if record["metadata"]["turn_index"]]
    yield "A new customer's first token, ms", compute_mean(first_turns, "time_to_first_token")
    yield "A later turn's first token, ms", compute_mean(later_turns, "time_to_first_token")

    options = f"{SUPPORT_OPTIONS} --concurrency 16 --conversation-num 16"
    records, failure_count = run_aiperf(arguments, options)
    label = f"16 customers with 3 turns, mean ms per turn ({failure_count} failed)"
    yield label, compute_mean(records, "request_latency")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--url", required=True)
    parser.add_argument("--api-key", default="none")
    parser.add_argument("--aiperf", default="aiperf", help="the program")
    parser.add_argument("--tokenizer", default=MODEL, help="a model's name or directory")
    for label, value in measure_rows(parser.parse_args()):
        print(f"{label:60}{value:10.1f}", flush=True)


if __name__ == "__main__":
    main()
