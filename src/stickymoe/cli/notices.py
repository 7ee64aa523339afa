"""Notices that more than one command prints."""


def list_model_notices(model_name: str) -> list[str]:
    """Return the lines that a new user must read before the model's first reply."""
    from stickymoe.model.synthetic import SYNTHETIC_MODELS

    if model_name not in SYNTHETIC_MODELS:
        return []
    return [
        f"{model_name} has random weights, so its replies are not language.",
        "For real replies: stickymoe up --topology granite-metro --data-dir granite-data",
    ]
