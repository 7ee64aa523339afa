"""Pointers, structs, atomics and system calls for Numba code that runs without the GIL."""
