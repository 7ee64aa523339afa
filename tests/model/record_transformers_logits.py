"""Regenerate data/*_logits.npy, the float32 logits of transformers on the tiny checkpoints.

Run from the repository root, in an environment with torch, transformers and ml-dtypes:

    python -m tests.model.record_transformers_logits
"""

from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
import torch
from transformers import AutoModelForCausalLM

from tests.support.checkpoints import CONFIGS, INPUT_IDS, write_checkpoint

for model_type in CONFIGS:
    with TemporaryDirectory() as directory, torch.no_grad():
        write_checkpoint(Path(directory), model_type)
        model = AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)
        logits = model(torch.tensor(INPUT_IDS[None], dtype=torch.long)).logits[0]
    np.save(Path(__file__).parent / "data" / f"{model_type}_logits.npy", logits.numpy())
