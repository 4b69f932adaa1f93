# Bug 200: the names of new folders, of secrets and of exports were never synced

**How it showed.** By reading, and then with `strace`. When each command had reported success, these names had not been synced:

- `init`, `up`, `dev`, `backup`, `restore` and `export`: the folder that the command had created, and each parent that it had created on the way.
- `init` and `dev --secure`: every name inside `secrets/`, among them `ca.key` and `root.token`, which cannot be made again.
- `export`: the final names of its three files.

POSIX promises nothing for such a name, so a power cut could take a confirmed backup, or a new machine's whole folder. No loss was observed. A journaling file system such as ext4 usually saves a new folder's name with the first file that is synced in it, but not a rename that follows the last sync.

**Cause.** Only the storage crate synced the parents of the folders that it created. The commands made theirs with `create_dir_all`, so the storage crate found them there already.

**Fix.** The commands share `durable::create_folder`, which syncs every folder above a new one on the same file system. An empty folder counts as new, because the operator or a killed command may have just made it. Secrets and exports sync their folder once their files have their names.
A folder that the user may not read cannot be opened for a sync, so it is skipped, as is one whose file system refuses the call. A name that a command makes in the first kind is [bug 217](bug-217-name-in-a-closed-folder.md).
The second kind is no bug of Tollgate's: there is no other call, and a server, a cluster file and a backup do not skip their own folder's sync, so they fail there and confirm nothing.

**Tests.** `synced_names.rs` runs the commands with a preloaded library that notes the names in each folder as it is synced, and checks the way to what they saved. That includes the replacement of a gateway's certificate.

**Cost.** One sync for each folder above a new one, and one for each secret. A start on a folder that has logs and data makes no more syncs than before.

**Second reading.** No honest case was found that now fails. `init` was run under a read-only bind mount, on an overlay, through a symlink, in `.`, and as another user under a parent that this user cannot read.
A machine without seats may have an empty data folder, and then repeats the syncs at each start and each revision of the cluster file.

That check also found [bug 215](bug-215-closed-parent-stopped-commands.md).
