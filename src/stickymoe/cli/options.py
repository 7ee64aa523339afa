"""Options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from stickymoe.config.cluster_file import CLUSTER_FILE_NAME

DEFAULT_DATA_DIRECTORY = Path("stickymoe-data")
DEFAULT_CLUSTER_FILE = DEFAULT_DATA_DIRECTORY / CLUSTER_FILE_NAME

TopologyOption = Annotated[
    Path,
    typer.Option(
        "--topology",
        metavar="FILE",
        help="Topology file, or a name from `stickymoe show`.",
        show_default="one-metro",
    ),
]
ModelOption = Annotated[
    str | None, typer.Option("--model", metavar="NAME", help="Overrides the topology's model.")
]
ChangeModelOption = Annotated[
    bool, typer.Option("--change-model", help="Continue the saved dialogues with another model.")
]
RevisionOption = Annotated[
    str | None,
    typer.Option(
        metavar="COMMIT",
        help="Of a Hugging Face model: `model_revision` in the cluster's manifest.json.",
        show_default="the cached commit, or the latest",
    ),
]
DataDirectoryOption = Annotated[
    Path,
    typer.Option("--data-dir", metavar="DIR", help="The cluster's configuration, keys and data."),
]
BasePortOption = Annotated[
    int, typer.Option("--base-port", metavar="N", help="First port. Each node uses three.")
]
ClusterFileOption = Annotated[
    Path,
    typer.Option(
        "--cluster", metavar="FILE", envvar="STICKYMOE_CLUSTER", help="The cluster's cluster.json."
    ),
]
