"""A shard's result of one step as a small file: its turns by column, with times in milliseconds."""

import lzma
from pathlib import Path

import msgspec
import numpy as np
from msgspec.structs import replace

from stickymoe.bench.results import RunResult, TurnRecord

_MISSING_MS = -(1 << 30)
_FIELD_NAMES = TurnRecord.__struct_fields__


class _Column(msgspec.Struct, array_like=True):
    """Indices into `labels`, or milliseconds. Bytes of equal significance are adjacent."""

    labels: list | None
    planes: bytes


class _ResultFile(msgspec.Struct):
    run: RunResult
    columns_by_process: list[dict[str, _Column]]


def _encode_column(name: str, values: list) -> _Column:
    if name.endswith("_s"):
        labels = None
        numbers = [_MISSING_MS if value is None else round(1000 * value) for value in values]
    else:
        labels = sorted(set(values), key=lambda value: (value is not None, value))
        numbers = list(map({label: index for index, label in enumerate(labels)}.get, values))
    return _Column(labels, np.array(numbers, "<i4").view(np.uint8).reshape(-1, 4).T.tobytes())


def _decode_column(column: _Column) -> list:
    numbers = np.frombuffer(column.planes, np.uint8).reshape(4, -1).T.copy().view("<i4").ravel()
    if column.labels is None:
        return [None if number == _MISSING_MS else number / 1000 for number in numbers.tolist()]
    return [column.labels[number] for number in numbers.tolist()]


def write_atomically(path: Path, data: bytes) -> None:
    temporary_path = path.with_suffix(".tmp")
    temporary_path.write_bytes(data)
    temporary_path.replace(path)


def save_result(run: RunResult, path: Path) -> None:
    (step,), columns_by_process = run.steps, []
    for process in step.processes:
        turns = sorted(process.turns, key=lambda turn: (turn.dialogue_id, turn.due_s))
        columns_by_process.append(
            {
                name: _encode_column(name, [getattr(turn, name) for turn in turns])
                for name in _FIELD_NAMES
            }
        )
    step = replace(step, processes=[replace(process, turns=[]) for process in step.processes])
    data = msgspec.msgpack.encode(_ResultFile(replace(run, steps=[step]), columns_by_process))
    write_atomically(path, lzma.compress(data, preset=4))


def load_result(path: Path) -> RunResult:
    file = msgspec.msgpack.decode(lzma.decompress(path.read_bytes()), type=_ResultFile)
    for process, columns in zip(file.run.steps[0].processes, file.columns_by_process, strict=True):
        rows = zip(*map(_decode_column, columns.values()), strict=True)
        process.turns = msgspec.convert(list(rows), list[TurnRecord])
    return file.run
