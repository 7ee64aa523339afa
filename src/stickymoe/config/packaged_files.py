"""The scenarios and deployment files that ship in the package."""

from pathlib import Path

from stickymoe.errors import UsageError

# In a checkout, both are links to the directories at its root.
SCENARIO_DIRECTORY = Path(__file__).with_name("scenarios")
DEPLOY_DIRECTORY = Path(__file__).with_name("deploy")


def list_packaged_files() -> dict[str, Path]:
    """Return each file by name. A scenario's name has no extension."""
    scenarios = {path.stem: path for path in sorted(SCENARIO_DIRECTORY.glob("*.toml"))}
    return scenarios | {path.name: path for path in sorted(DEPLOY_DIRECTORY.iterdir())}


def resolve_scenario(path: Path) -> Path:
    """Unless `path` is a file, `NAME` and `scenarios/NAME.toml` select a packaged scenario."""
    if path.exists() and not path.is_dir():
        return path
    packaged_path = SCENARIO_DIRECTORY / f"{path.stem}.toml"
    is_name = str(path) == path.stem
    if (is_name or str(path) == f"scenarios/{packaged_path.name}") and packaged_path.exists():
        return packaged_path
    if is_name and not path.exists():
        raise UsageError(
            f"cannot read {path}: No such file or scenario; `stickymoe show` lists the scenarios"
        )
    return path
