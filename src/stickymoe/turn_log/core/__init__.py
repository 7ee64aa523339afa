"""The replication protocol. It has no sockets, files, threads, clock or event loop."""
