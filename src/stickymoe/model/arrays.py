"""Array type aliases. The dtype of every array is part of the specification."""

import numpy as np
from numpy.typing import NDArray

Float32Array = NDArray[np.float32]
Float64Array = NDArray[np.float64]
Int8Array = NDArray[np.int8]
Int16Array = NDArray[np.int16]
Int32Array = NDArray[np.int32]
Int64Array = NDArray[np.int64]
UInt64Array = NDArray[np.uint64]


def count_common_prefix(first: Int32Array, second: Int32Array) -> int:
    limit = min(len(first), len(second))
    mismatches = np.flatnonzero(first[:limit] != second[:limit])
    return int(mismatches[0]) if len(mismatches) else limit
