# Bug 73: A mark that was deleted while its server ran stayed gone

**How it showed.** By default `systemd-logind` empties an ordinary user's part of `/dev/shm` at a logout, although an `up` that the user has left running goes on.
Each server then wrote its mark to a file without a name, and the status gave no warning. A later kill counted as a reboot, so a bare majority waited for an operator.

**The cause.** A server made its mark's file only at its start.

**The fix.** A server looks for the file once a second, and makes it again if the name is free. The note that it writes is the one that it has kept up to date, so it cannot be stale.

**The test.** `marks::a_mark_that_is_deleted_while_its_server_runs_is_made_again`. Without the fix the file never returns.

**The cost.** One `lstat` a second. A test that wants to stand for a reboot must stop the server before it deletes the mark.

**Second reading.** A kill between making the file and writing its note leaves an empty mark, which says nothing. A clone that takes the name first finds no note, and so claims its seats. Nothing was found.

**A third reading** followed a full `/dev/shm`. A mark that exists needs no more room, and a start that finds none runs without one. But a deleted mark stayed empty, which is [bug 111](bug-111-empty-mark.md).
