# Bug 427: the audit log could list an act that never happened

**Found by** a reader of the guide (a model), which admitted it.

**How it showed.** Only in the test below. A full log entry could end between an act's record and the act, so a failover could commit the record alone.

**Cause.** Entries and rounds were cut by size alone.

**Fix.** They take a few more operations rather than end there. No format changes.

**Test.** `an_act_shares_its_entry_with_its_record`.
