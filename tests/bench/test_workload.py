import contextlib
import random

import numpy as np
import pytest

from stickymoe.bench.workload import LogNormal, load_workload
from stickymoe.errors import UsageError
from tests.support.workloads import SCENARIO_DIRECTORY

STANDARD_TEXT = (SCENARIO_DIRECTORY / "standard-workload.toml").read_text()
TRACE_TEXT = '{"start_s": 2, "turns": [{"message_tokens": 5, "reply_tokens": 20, "think_s": 3}]}\n'


@pytest.mark.parametrize("path", sorted(SCENARIO_DIRECTORY.glob("*-workload.toml")), ids=str)
def test_shipped_workloads_load(path):
    assert load_workload(path).duration_s == 300


def test_log_normal_has_the_arithmetic_mean_sigma_and_clip():
    rng = np.random.default_rng(0)
    values = LogNormal(mean=100, sigma=0.8, max=1e6).sample_floats(rng, 200_000)
    assert values.mean() == pytest.approx(100, rel=0.01)
    assert np.log(values).std() == pytest.approx(0.8, rel=0.01)
    integers = LogNormal(mean=3, sigma=2, max=10).sample_integers(rng, 1000)
    assert (integers.min(), integers.max()) == (1, 10)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("roam_fraction = 0.02", "roam_fraction = 2", "roam_fraction"),
        ("roam_fraction", "roaming", "roaming"),
        ("duration_s = 300", "duration_s = nan", "duration_s"),
        ("sigma = 0.9, ", "", "sigma"),
        ("load_factor = 1.5", "load_factor = 0", "load_factor"),
    ],
)
def test_invalid_workload_names_the_key(tmp_path, old, new, expected):
    path = tmp_path / "workload.toml"
    path.write_text(STANDARD_TEXT.replace(old, new))
    with pytest.raises(UsageError, match=expected):
        load_workload(path)


def test_trace_accepts_bom_crlf_blank_lines_and_integral_floats(tmp_path):
    path = tmp_path / "trace.jsonl"
    path.write_text(
        TRACE_TEXT + "\n" + TRACE_TEXT.replace("20", "20.0"), encoding="utf-8-sig", newline="\r\n"
    )
    trace = load_workload(path)
    assert (len(trace.dialogues), trace.duration_s) == (2, 3.0)


@pytest.mark.parametrize(
    ("text", "expected"),
    [("\n", "no dialogue"), (TRACE_TEXT + TRACE_TEXT.replace("20", "0"), "line 2.*reply_tokens")],
)
def test_invalid_trace_names_the_cause(tmp_path, text, expected):
    path = tmp_path / "trace.jsonl"
    path.write_text(text)
    with pytest.raises(UsageError, match=expected):
        load_workload(path)


@pytest.mark.parametrize("suffix", [".toml", ".jsonl"])
def test_mutated_files_load_or_raise_usage_error(tmp_path, suffix):
    rng, path = random.Random(0), tmp_path / f"workload{suffix}"
    for _ in range(500):
        content = bytearray((STANDARD_TEXT if suffix == ".toml" else TRACE_TEXT).encode())
        for _ in range(rng.randint(1, 3)):
            content[rng.randrange(len(content))] = rng.choice(b'09-e.,"{[\n\xff ')
        path.write_bytes(content)
        with contextlib.suppress(UsageError):
            load_workload(path)
