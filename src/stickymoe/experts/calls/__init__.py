"""Replica choice, dispatch, hedging and combination of expert calls."""
