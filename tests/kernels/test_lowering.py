"""Selection of the lowering, and the other kernel tests under the portable one."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from stickymoe.errors import UsageError
from stickymoe.kernels.lowering import select_lowering

VNNI_FEATURES = "+avx2,+avx512bw,+avx512vnni"
AVX2_FEATURES = "+avx2,-avx512bw,-avx512vnni"


def test_default_lowering_follows_the_cpu():
    assert select_lowering("", VNNI_FEATURES) == "vnni"
    assert select_lowering("", AVX2_FEATURES) == "portable"
    assert select_lowering("portable", VNNI_FEATURES) == "portable"


@pytest.mark.parametrize("requested", ["vnni", "Portable"])
def test_unsupported_lowering_is_rejected(requested):
    with pytest.raises(UsageError, match=f"STICKYMOE_LOWERING='{requested}'"):
        select_lowering(requested, AVX2_FEATURES)


def test_portable_lowering_passes_the_kernel_tests():
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-qx", Path(__file__).parent, "--ignore", __file__],
        env=os.environ | {"STICKYMOE_LOWERING": "portable"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
