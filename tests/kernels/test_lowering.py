"""Selection of the lowering, and the other kernel tests under the slower ones."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from stickymoe.errors import UsageError
from stickymoe.kernels.lowering import LOWERING, select_lowering

VNNI_FEATURES = "+avx2,+avx512bw,+avx512vnni"
AVX2_FEATURES = "+avx2,-avx512bw,-avx512vnni"


def test_default_lowering_follows_the_cpu():
    assert select_lowering("", VNNI_FEATURES) == "vnni"
    assert select_lowering("", AVX2_FEATURES) == "avx2"
    assert select_lowering("", "+neon") == "portable"
    assert select_lowering("portable", VNNI_FEATURES) == "portable"


@pytest.mark.parametrize("requested", ["vnni", "Portable"])
def test_unsupported_lowering_is_rejected(requested):
    with pytest.raises(UsageError, match=f"STICKYMOE_LOWERING='{requested}'"):
        select_lowering(requested, AVX2_FEATURES)


@pytest.mark.parametrize("lowering", ["avx2", "portable"])
def test_slower_lowering_passes_the_kernel_tests(lowering):
    if LOWERING in (lowering, "portable"):
        pytest.skip(f"the default lowering is {LOWERING}")
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-qx", Path(__file__).parent, "--ignore", __file__],
        env=os.environ | {"STICKYMOE_LOWERING": lowering},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
