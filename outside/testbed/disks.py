"""What can happen to a stopped server's folder, with one replica in it or several."""

import shutil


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
    replica.folder.rename(_aside(replica))
    shutil.copytree(_copy(replica), replica.folder)


def swap_back(replica):
    shutil.rmtree(replica.folder)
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
            shutil.copyfile(_copy(replica) / name, replica.folder / name)


def damage(replica, rng):
    """Flips a byte among those that are written, in a snapshot or a log segment."""
    files = sorted(path for name in ("log-*", "snapshot*", "*.*/snapshot*") for path in replica.folder.glob(name))
    written = [(path, size) for path in files if (size := len(path.read_bytes().rstrip(b"\0")))]
    path, size = rng.choice(written)
    with open(path, "r+b") as file:
        file.seek(at := rng.randrange(size))
        byte = file.read(1)[0]
        file.seek(at)
        file.write(bytes([byte ^ 0xFF]))
    replica.damaged = True


def _copy(replica):
    return replica.log.with_suffix(".copy")


def _aside(replica):
    return replica.log.with_suffix(".aside")


def _files(folder):
    return [path for path in folder.rglob("*") if path.is_file()]
