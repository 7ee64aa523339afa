"""The alert rules, evaluated by Prometheus's `promtool`."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

CASES_FILE = Path(__file__).with_name("alert_cases.yml")
RULES_FILE = Path(__file__).parents[2] / "deploy/alerts.yml"


@pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on PATH")
def test_each_alert_fires_for_its_fault_only():
    result = subprocess.run(
        ["promtool", "test", "rules", CASES_FILE], capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr


def test_every_alert_has_a_case():
    expected_names = set(re.findall(r"alert: (\w+)", RULES_FILE.read_text()))
    assert set(re.findall(r'alertname="(\w+)"', CASES_FILE.read_text())) == expected_names
