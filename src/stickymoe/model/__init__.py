"""Model definitions, tokenizers, and the NumPy specification of the exact arithmetic."""
