"""The native state that all compute threads share for expert traffic."""
