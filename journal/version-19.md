# What version 19 changed

`fc1cbfc0` added this version.

- A data folder has format 16, and a backup has format 11.
- Before `lost_after_ms` vacates a seat, the survivors exchange `AskPromise` and `Promise`, and keep that promise in their standing. Until then, the setting does nothing.
- In a move, the joiner names itself with `Heir`, and the old holder leaves it a `Bequest`.
- `Request::Run` and `Op::Run` record a payroll as `Fact::Run` events, which the index finds by `Mark::Run`. The books keep nothing else of it.
- The settings `homes` and `families` may be in the cluster file, and `families` among the books' overrides. A restore turns the first into the second.
- `Request::Reshard` and `Op::Reshard` double the shards, and the books keep that in section 35. The cluster file then has `doublings`, and a data folder an empty file or folder `doubled-N`.
- A stream's cursor that has been through a doubling also has its number of shards, and its places on the later halves.
- Openings and closings are events, `Fact::Opened` and `Fact::Closed`, which are in no wallet's history.
- `Request::Recover` and `Op::Recover` bring back recorded outcomes. At any version, a restore whose `restored_from` has `+waits` labels its escrow with attempt 0 of term 0, and gives the override `recovering` the number of the next event.
- `Request::Group`, `Op::Group` and `Recovered::Group` carry a group, and each member has the detail `Membership`.
- `Request::Store`, `Request::RecentHistory`, `Op::Store` and `Op::Shelf` record a store and its history, in sections 45 and 47.
- `Request::Bound`, `Op::Bound` and `Fact::Bounded` change bounds, which the books keep in section 71. Transfers may have `force` or `up_to`, and tokens the scopes `force`, `redeem`, `freeze` and `audit`. `Request::Holds` and `Request::Search` are new.
- Leaders log when their clocks are in doubt, in `Op::Doubt` and `Op::EndDoubt`, and the books keep those stretches in section 28.
- Two servers whose path loses packets open a second connection, with `Purpose::Spare`. A busy client opens one with `Purpose::Trunk`.
- A leader that is asked about a funding whose ID is used up says so, in `DelayNews::Ended`.
