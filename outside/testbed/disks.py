"""What can happen to a stopped server's folder, with one replica in it or several."""

import asyncio
import os
import re
import shutil
from pathlib import Path

# Files that say whose folder it is. A volume that goes back keeps their change times, which a link would alter.
NAMEPLATES = ("identity", "server")
MARK = re.compile(r"keeping a mark.*?(/[\w/.-]+\.mark)")


def keep_copy(replica):
    """Stops the replica for a moment, so that the copy is one that a crash could have left."""
    replica.kill()
    shutil.rmtree(_copy(replica), ignore_errors=True)
    shutil.copytree(replica.folder, _copy(replica))
    replica.start()


def wipe(replica, _rng):
    shutil.rmtree(replica.folder)


def put_back_copy(replica, _rng):
    shutil.rmtree(replica.folder)
    shutil.copytree(_copy(replica), replica.folder)


def swap_for_copy(replica):
    """Like `put_back_copy`, but keeps the true folder for `swap_back`."""
    set_aside(replica)
    shutil.copytree(_copy(replica), replica.folder)


def set_aside(replica):
    replica.folder.rename(_aside(replica))


def swap_back(replica):
    shutil.rmtree(replica.folder, ignore_errors=True)
    _aside(replica).rename(replica.folder)


def roll_back_in_place(replica, _rng):
    """Leaves the identity file alone and keeps inodes, so that only its peers can tell."""
    old = {path.relative_to(_copy(replica)) for path in _files(_copy(replica))}
    for path in _files(replica.folder):
        if path.relative_to(replica.folder) not in old:
            path.unlink()
    for name in old:
        if name.name != "identity":
            (replica.folder / name).parent.mkdir(parents=True, exist_ok=True)
            _write_back(_copy(replica) / name, replica.folder / name)


async def snapshot_volume(replica):
    """Pauses a running replica for `keep_volume`."""
    replica.pause()
    await asyncio.sleep(0.05)
    keep_volume(replica)
    replica.start()


def keep_volume(replica, label=""):
    """Copies the folder. A link to each file keeps its inode alive, as a volume's snapshot does."""
    copy, links = _copy(replica, label), _links(replica, label)
    for place in (copy, links):
        shutil.rmtree(place, ignore_errors=True)
    shutil.copytree(replica.folder, copy)
    shutil.copytree(replica.folder, links, copy_function=os.link, ignore=shutil.ignore_patterns(*NAMEPLATES))


def revert_volume(replica, label=""):
    """Every file is again what it was at `keep_volume`, with the same inode and birth time."""
    copy, links = _copy(replica, label), _links(replica, label)
    for path in sorted(replica.folder.rglob("*"), reverse=True):
        if path.is_file() and path.name not in NAMEPLATES:
            path.unlink()
        elif path.is_dir() and not any(path.iterdir()):
            path.rmdir()
    shutil.copytree(links, replica.folder, copy_function=os.link, dirs_exist_ok=True)
    names = [path.relative_to(links) for path in _files(links)]
    # Removing a link changes a file's change time, which would give the copy away if it came after the last write.
    shutil.rmtree(links)
    for name in names:
        _write_back(copy / name, replica.folder / name)


def _write_back(old, path):
    """An empty file gets its old time too, since a new one would show a copy where a volume's rollback shows none."""
    shutil.copyfile(old, path)
    if old.stat().st_size == 0:
        shutil.copystat(old, path)


def reboot(server):
    """Removes the one thing that a stopped server keeps in memory: the mark of how far its log was synced."""
    remove_marks(server.log)


def marks_in(log):
    return {Path(path) for path in MARK.findall(log.read_text(errors="replace"))}


def remove_marks(log):
    for path in marks_in(log):
        path.unlink(missing_ok=True)


def damage_log(replica):
    """Flips a byte near the start of the log, so that none of it can be used."""
    _flip(replica, min(replica.folder.glob("log-*")), 100)


def damage(replica, rng):
    """Flips a byte among those that are written, in a snapshot or a log segment."""
    files = sorted(path for name in ("log-*", "snapshot*", "*.*/snapshot*") for path in replica.folder.glob(name))
    written = [(path, size) for path in files if (size := len(path.read_bytes().rstrip(b"\0")))]
    path, size = rng.choice(written)
    _flip(replica, path, rng.randrange(size))


def _flip(replica, path, at):
    with open(path, "r+b") as file:
        file.seek(at)
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 0xFF]))
    replica.damaged = True


def _copy(replica, label=""):
    return replica.log.with_suffix(f".{label}copy")


def _links(replica, label):
    return replica.log.with_suffix(f".{label}links")


def _aside(replica):
    return replica.log.with_suffix(".aside")


def _files(folder):
    return [path for path in folder.rglob("*") if path.is_file()]
