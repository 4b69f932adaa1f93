"""Adds the samples that are missing: in tests/, run `python -m released.save`."""

import json
import tarfile
import tempfile
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

from .cluster import Cluster, build
from .record import Record
from .write import write_backup, write_folders, write_forgetful_folder

SAMPLES = Path(__file__).with_name("samples")
RECORD = "record.json"

# Each sample's name, the commit of the release that writes it, and how.
Recipes = dict[str, tuple[str, Callable[[Cluster], Record]]]
FOLDERS: Recipes = {
    "folder-13-shared": ("d3b4137", write_folders),
    "folder-13-process-per-replica": (
        "d3b4137",
        lambda cluster: write_folders(cluster, "--process-per-replica"),
    ),
    "folder-13-forgetful": ("d3b4137", write_forgetful_folder),
}
BACKUPS: Recipes = {
    "backup-6": ("22038bf", write_backup),
    "backup-7": ("6306e1d", write_backup),
    "backup-8": ("d3b4137", write_backup),
}


def unpack(name: str, folder: Path) -> Record:
    with tarfile.open(SAMPLES / f"{name}.tar.xz") as sample:
        sample.extractall(folder, filter="data")
    return Record(**json.loads((folder / RECORD).read_text()))


def without_logs(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    return None if member.name.endswith((".log", "/logs")) else member


def main() -> None:
    SAMPLES.mkdir(exist_ok=True)
    for name, (commit, write) in (FOLDERS | BACKUPS).items():
        if (path := SAMPLES / f"{name}.tar.xz").exists():
            continue
        with (
            tempfile.TemporaryDirectory() as folder,
            Cluster(build(commit), Path(folder)) as cluster,
        ):
            (cluster.folder / RECORD).write_text(json.dumps(asdict(write(cluster)), indent=1))
            with tarfile.open(path, "x:xz") as sample:
                for part in ["."] if name in FOLDERS else ["backup", "export", RECORD]:
                    sample.add(cluster.folder / part, part, filter=without_logs)
        print(f"Saved {path.name}.")


if __name__ == "__main__":
    main()
