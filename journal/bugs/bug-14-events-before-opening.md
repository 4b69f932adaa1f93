# Bug 14: a wallet's stream and history missed events from before it was opened

**How it showed.** A payment from a wallet that was not open yet was rejected, and an unbroken stream of that wallet gave the event. Once the wallet was opened, a stream that resumed from the same cursor skipped it, and the history never had it.

**Cause.** Each event links to its wallet's previous one, and the books keep the newest. An unopened wallet had no such place. Its history began empty, and the stream took that as proof that there was nothing to read.

**Fix.** The events of unopened wallets are linked into 1,021 shared chains, by the wallet's number, and a wallet's own chain begins where its shared one stood. A history passes over the events of other wallets there.
A place for each unopened wallet would have been simpler, but any caller could then grow the books without limit.

**Tests.** `a_wallets_feed_skips_no_event_from_before_it_was_opened` and `a_history_has_the_events_from_before_its_wallet_was_opened_and_no_others`.

**Cost.** The books grow by 12 KB at most. If many payments from unknown wallets came before a wallet was opened, the end of its history takes longer to read. A page passes over about 256 of them at most, and so may be short.
The first page of the books can have the chains after its old contents. Earlier backups are read unchanged, but their events from before an opening stay unlinked.

**Second reading.** It tried two unopened wallets in one chain, opening a wallet twice, a retention, and the books' way through snapshots and backups, all by reading, and found nothing.
The command line, the gateway and the Python client all go by `next`, so an empty page ends no history. Both tests fail without the fix, and the first reproduction passes.

**A third reading** followed a cursor through a guessed start and a change of the retention, and found [bug 116](bug-116-guessed-cursor-skips.md).
