"""Upgrades the turn log of a stopped node."""

from pathlib import Path

from stickymoe.cluster.locks import lock_directory
from stickymoe.config.node_config import load_node_config
from stickymoe.turn_log.log_identity import LogIdentity, read_authority_id
from stickymoe.turn_log.upgrade import upgrade_log


def upgrade_node(config_file: Path) -> bool:
    """Return whether the log needed an upgrade. Raises UsageError if the node runs."""
    config = load_node_config(config_file)
    if not config.data_dir.exists():
        return False
    with lock_directory(config.data_dir):
        identity = LogIdentity(read_authority_id(config.ca_file), config.name)
        return upgrade_log(config.data_dir, identity)
