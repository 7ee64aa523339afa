from tests.support.dialogue_cluster import cluster  # noqa: F401
