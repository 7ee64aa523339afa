"""Layout of the directory that `init` and `up` write."""

from pathlib import Path

from stickymoe.config.cluster_file import CLUSTER_FILE_NAME

API_KEYS_FILE_NAME = "api-keys.json"


class ClusterDirectory:
    """Paths under one cluster's root. A node needs only its own `nodes/<name>` directory."""

    def __init__(self, root: Path) -> None:
        self.root = root.resolve()
        self.cluster_file = self.root / CLUSTER_FILE_NAME
        self.manifest_file = self.root / "manifest.json"
        self.reserve_file = self.root / "reserve"  # Only `up` writes it.
        self.secrets_directory = self.root / "secrets"
        self.operator_keys_file = self.secrets_directory / "operator-keys.json"
        self.ca_file = self.secrets_directory / "ca.pem"
        self.ca_key_file = self.secrets_directory / "ca-key.pem"
        self.generations_file = self.secrets_directory / "certificate-generations.json"
        self.api_keys_file = self.secrets_directory / API_KEYS_FILE_NAME

    def get_config_file(self, node_name: str) -> Path:
        return self.root / "nodes" / node_name / "node.json"

    def list_config_files(self) -> list[Path]:
        return sorted(self.root.glob("nodes/*/node.json"))

    def list_data_directories(self) -> list[Path]:
        return sorted(self.root.glob("nodes/*/data"))

    def get_log_file(self, node_name: str) -> Path:
        return self.root / "logs" / f"{node_name}.log"
