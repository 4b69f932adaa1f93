"""Adds the samples that are missing: in tests/, run `python -m released.save`."""

import json
import tarfile
import tempfile
from collections.abc import Callable
from dataclasses import asdict
from pathlib import Path

from .cluster import Cluster, build
from .market import MarketWriter
from .payrolls import write_payrolls
from .record import Record
from .version_18 import UpgradeWriter, Writer18
from .version_19 import Writer19, write_doubled_folder
from .write import Writer, write_backup, write_folders, write_forgetful_folder

SAMPLES = Path(__file__).with_name("samples")
RECORD = "record.json"

# Each sample's name, the commit of the release that writes it, and how.
Recipes = dict[str, tuple[str, Callable[[Cluster], Record]]]
ALONE = "--process-per-replica"
FOLDERS: Recipes = {
    "folder-13-shared": ("d3b4137", lambda it: write_folders(Writer(it))),
    "folder-13-process-per-replica": ("d3b4137", lambda it: write_folders(Writer(it), ALONE)),
    "folder-13-forgetful": ("d3b4137", lambda it: write_forgetful_folder(Writer(it))),
    "folder-14-shared": ("288e0d4b", lambda it: write_folders(MarketWriter(it))),
    "folder-14-process-per-replica": (
        "288e0d4b",
        lambda it: write_folders(MarketWriter(it), ALONE),
    ),
    "folder-14-forgetful": ("288e0d4b", lambda it: write_forgetful_folder(MarketWriter(it))),
    "folder-14-unfinalized": ("f6c168bc", lambda it: write_folders(UpgradeWriter(it, False))),
    "folder-15-finalized": ("f6c168bc", lambda it: write_folders(UpgradeWriter(it, True))),
    "folder-15-shared": ("f6c168bc", lambda it: write_folders(Writer18(it))),
    "folder-15-process-per-replica": ("f6c168bc", lambda it: write_folders(Writer18(it), ALONE)),
    "folder-15-forgetful": ("f6c168bc", lambda it: write_forgetful_folder(Writer18(it))),
    "folder-16-shared": ("fc1cbfc0", lambda it: write_folders(Writer19(it))),
    "folder-16-process-per-replica": ("fc1cbfc0", lambda it: write_folders(Writer19(it), ALONE)),
    "folder-16-forgetful": ("fc1cbfc0", lambda it: write_forgetful_folder(Writer19(it))),
    "folder-16-doubled-with-store": ("fc1cbfc0", lambda it: write_doubled_folder(Writer19(it))),
}
PAYROLLS: Recipes = {
    "payrolls-15": ("f6c168bc", lambda it: write_payrolls(Writer(it), needs_names=False)),
    "payrolls-16": ("fc1cbfc0", lambda it: write_payrolls(Writer(it), needs_names=True)),
}
BACKUPS: Recipes = {
    "backup-6": ("22038bf", lambda it: write_backup(Writer(it))),
    "backup-7": ("6306e1d", lambda it: write_backup(Writer(it))),
    "backup-8": ("d3b4137", lambda it: write_backup(Writer(it))),
    "backup-9": ("288e0d4b", lambda it: write_backup(MarketWriter(it), is_incremental=True)),
    "backup-10": ("f6c168bc", lambda it: write_backup(Writer18(it), is_incremental=True)),
    "backup-11": ("fc1cbfc0", lambda it: write_backup(Writer19(it), is_incremental=True)),
}


def unpack(name: str, folder: Path) -> Record:
    with tarfile.open(SAMPLES / f"{name}.tar.xz") as sample:
        sample.extractall(folder, filter="data")
    return Record(**json.loads((folder / RECORD).read_text()))


def without_logs(member: tarfile.TarInfo) -> tarfile.TarInfo | None:
    return None if member.name.endswith((".log", "/logs")) else member


def main() -> None:
    SAMPLES.mkdir(exist_ok=True)
    for name, (commit, write) in (FOLDERS | PAYROLLS | BACKUPS).items():
        if (path := SAMPLES / f"{name}.tar.xz").exists():
            continue
        with (
            tempfile.TemporaryDirectory() as folder,
            Cluster(build(commit), Path(folder)) as cluster,
        ):
            (cluster.folder / RECORD).write_text(json.dumps(asdict(write(cluster)), indent=1))
            with tarfile.open(path, "x:xz") as sample:
                for part in ["base", "backup", "export", RECORD] if name in BACKUPS else ["."]:
                    if (cluster.folder / part).exists():
                        sample.add(cluster.folder / part, part, filter=without_logs)
        print(f"Saved {path.name}.")


if __name__ == "__main__":
    main()
