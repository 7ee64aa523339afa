"""The `stickymoe` command: one module per subcommand."""
