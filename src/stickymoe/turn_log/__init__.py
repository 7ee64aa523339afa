"""The replicated turn log: one Paxos log of opaque payloads per dialogue."""
