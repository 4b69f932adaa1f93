# Bug 655: a dropped copy stayed behind its symbolic link

**Found by** a reviewer (a model), as a lead.

**How it showed.** If a replica's `archive` was a symbolic link to another volume, dropping its copy removed only the link. The files stayed there, and the next copy went to the server's own volume.

**Cause.** The folder was renamed and then removed, and neither follows a link. A volume that is mounted there cannot even be renamed.

**Fix.** The files are deleted where they are, and the folders stay. A marker is written first and removed last, so an opening finishes what a crash has interrupted.

**Test.** `a_history_on_another_volume_is_deleted_there_and_stays_linked`.

**Cost.** None.
