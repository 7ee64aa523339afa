"""Loads the earlier models that the turns of a history name."""

import threading
from collections.abc import Sequence
from functools import cache
from pathlib import Path

from stickymoe.errors import UsageError
from stickymoe.model.registry import Model, load_model


class ModelFinder:
    """`locations` are tried by fingerprint, each `NAME` or `NAME@COMMIT`. Thread-safe."""

    def __init__(self, locations: Sequence[str]) -> None:
        self._lock = threading.Lock()
        self._load_model = cache(load_model)
        self._models = {model.fingerprint: model for model in map(_load_location, locations)}

    def find_model(self, name: str | None, fingerprint: str | None) -> Model:
        if fingerprint in self._models:
            return self._models[fingerprint]
        advice = f"pass the model with model_fingerprint={fingerprint} as --earlier-model"
        if name is None:
            raise UsageError(f"the turn has no `model`; {advice}")
        try:
            with self._lock:
                model = self._load_model(name)
        except UsageError as error:
            raise UsageError(f"{error}; {advice}" if fingerprint else str(error)) from error
        if fingerprint not in (None, model.fingerprint):
            raise UsageError(f"model={name!r} now has fingerprint {model.fingerprint}; {advice}")
        return model


def _load_location(location: str) -> Model:
    name, _, revision = (location, "", "") if Path(location).is_dir() else location.partition("@")
    return load_model(name, revision or None)
