"""Starts a new timeline from the merge of all log files. No other code chooses a history."""
