# Bug 379: interrupted commands could not be run again

**Found by** an independent tester of the operator's tools (a model). The cases of `init` and of a late founding were found by reading.

**How it showed.** After Ctrl-C, every rerun of `expand` or `replace` failed on a missing `replica.pem`. An interrupted `up --found-if-new` printed an empty error, and never founded its folder afterwards.

**Cause.** Each took something half made for something whole. A machine's folder stood for its certificates, `server/` for a founding, and `secrets/` for an earlier `init`. A late founding, which first clears an unused folder, could leave one that seemed to be lost or used.

**Fix.** Certificates are written through drafts, and made again unless both are there. [`found`](bug-343-founded-again-on-the-first-day.md) goes by what each server's folder holds. Before it clears one, it removes the record that the machine has run, and it removes each archive before its snapshot. That still failed one test run in five, since a log without its first segment counts as used, and one without its last as damaged. So the segments are blanked first. `init` names its secrets last, and replaces a cluster file only if that belongs to its own unfinished secrets.

**Tests.** `machines::interruptions` kills a founding and `init` after each change of their files that it sees, and stages half-written certificates.

**After a rotation.** An independent tester of this fix (a model) found that a failed `expand` could not be run again after `cert rotate`. It had left certificates, which the rotation revoked and did not renew, since their machine was no member. A machine now gets new ones at each attempt to add it. Nobody has the earlier ones, because the command says to copy them only once it has added the machine. The test is `a_machine_that_could_not_be_added_before_a_rotation_can_be_added_after_it`.

**Killing `found` itself.** The first tests killed only its child, `format`. `a_founding_that_is_killed_at_any_step_can_be_run_again` kills `found` on an empty folder, and at once showed that the child ran on, so that the next run met it in the folder and failed. The child now dies with its parent, and holds the folder's lock until it has.
