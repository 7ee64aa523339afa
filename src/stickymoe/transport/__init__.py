"""Peer traffic: RPC over mutual TLS, the link emulator, and membership."""
