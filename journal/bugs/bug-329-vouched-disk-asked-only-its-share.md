# Bug 329: a replica that started after `vouch` asked only its share of the other shards

**How it showed.** A reader of the fix of bug 323 staged it on real processes, with nine shards. Two volumes of three went back to before a safe payment, an operator vouched for them, and their servers restarted.
The shard served the payer's old balance, although the payee's shard was up and held the money. `b2c68e34` waited, and so did the same build without the restart. No release had the bug.

**Cause.** That fix let a replica ask only its share unless an operator had spoken. But `vouch` is kept in the mark, so a replica that was still loading, or that restarted, took the operator's word for a mark's. The share of the absent seat was then asked by nobody.
The first staging found nothing, because the other shards remembered later frames, and one of them was asked. They had to be away too.

**Fix.** Every disk that a grace can make trusted asks every shard, as before. A return from a power cut has no marks, and keeps its gain. A restart of all processes with their marks makes as many connections as it used to, if peers are late. That was not timed.
The mark could record whose word it bears, which would save those connections. But the other shards also guard against a mark that has gone back with its machine's memory.

**Tests.** The probe `a_restart_just_after_vouch_still_asks_every_shard` fails without the fix. `but_a_disk_is_trusted_on_an_operators_word_only_after_every_replica_has_been_asked` now makes the call that a start makes.
