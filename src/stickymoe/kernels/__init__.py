"""Numba kernels that reproduce the NumPy specification in `stickymoe.model` bit for bit."""
