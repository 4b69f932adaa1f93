//! Runs are only events, which the index finds.

use tollgate_ledger::{
    Amount, Archive, Books, Capture, Kind, MemoryArchive, Op, PAGES, Repeat, RowTurn, RunId,
    RunRecord, RunRow, RunSlot, Stage, Transfer, VERSION_18, VERSION_19, VERSION_20, Version,
    WalletId, WalletRange,
};

const HOUR: u64 = 3_600_000;
const NOW: u64 = 500_000 * HOUR;

struct Shard(Books, MemoryArchive);

impl Shard {
    fn at(version: Version) -> Self {
        let mut shard = Self(Books::new(0, 1), MemoryArchive::default());
        shard.apply(Op::Upgrade(Stage::at(version)), NOW);
        shard
    }

    fn apply(&mut self, op: Op, at_ms: u64) {
        self.0.apply(&op, at_ms, &mut self.1).unwrap();
        self.1.forget(self.0.horizon());
    }

    fn writing(&self, run: &RunId, record: &RunRecord) -> Op {
        Op::Run(self.0.run_facts(run, record, &self.1, &mut Default::default()))
    }

    fn write(&mut self, run: &RunId, record: &RunRecord) {
        self.apply(self.writing(run, record), self.0.clock_ms());
    }

    fn write_from(&mut self, run: &RunId, payers: &[u64]) {
        let rows = payers.iter().copied().map(row_of).collect();
        self.write(run, &RunRecord::Page { draft: payers[0], number: 0, rows });
    }

    /// What a token that reads a range of wallets is told of a row from this `payer`.
    fn repeats_from(&self, run: &RunId, payer: u64, range: (u64, u64)) -> Option<Repeat> {
        let [first, last] = [range.0, range.1].map(|it| WalletId::new(it).unwrap());
        let readable = [WalletRange { first, last }];
        self.0.other_run_with((run, &row_of(payer).payment), Some(&readable), &self.1, &mut 0)
    }

    fn repeats(&self, run: &RunId, amount: u64) -> Option<String> {
        self.0
            .other_run_with((run, &row(amount).payment), None, &self.1, &mut 0)
            .map(|it| it.run.to_string())
    }
}

fn run(owner: Option<&str>, name: &str) -> RunId {
    RunId { owner: owner.map(|it| it.parse().unwrap()), name: name.parse().unwrap() }
}

fn dated(ms: u64) -> RunId {
    run(None, &format!("{:08x}-{:04x}-7000-8000-000000000000", ms >> 16, ms & 0xffff))
}

fn row(amount: u64) -> RunRow {
    let payment =
        Transfer::new("1:b".parse().unwrap(), Kind::Payment("2".parse().unwrap()), Amount(amount));
    RunRow { payment, first_key: "a".parse().unwrap(), attempt: 2, is_withdrawn: false }
}

fn row_of(payer: u64) -> RunRow {
    let mut row = row(5);
    row.payment.id.wallet = WalletId::new(payer).unwrap();
    row
}

fn page(amount: u64) -> RunRecord {
    RunRecord::Page { draft: 7, number: 0, rows: vec![row(amount)] }
}

#[test]
fn a_record_and_a_row_are_found_only_under_their_owner() {
    let (mut shard, jan) = (Shard::at(VERSION_19), run(None, "jan"));
    shard.write(&jan, &page(5));
    assert_eq!(shard.0.run_record(&jan, page(5).slot(), &shard.1), Some(page(5)));
    assert_eq!(shard.0.run_record(&jan, RunSlot::Revision(1), &shard.1), None);
    assert_eq!(shard.0.run_record(&run(Some("1"), "jan"), page(5).slot(), &shard.1), None);
    assert_eq!(shard.repeats(&run(None, "feb"), 5), Some("jan".into()));
    for (run, amount) in [(jan, 5), (run(None, "feb"), 6), (run(Some("1"), "feb"), 5)] {
        assert_eq!(shard.repeats(&run, amount), None);
    }
}

#[test]
fn the_books_do_not_grow_with_runs() {
    let mut shard = Shard::at(VERSION_19);
    let sizes = [1_000..2_000, 2_000..5_000].map(|numbers| {
        numbers.for_each(|it| shard.write(&run(None, &it.to_string()), &page(it)));
        (0..PAGES).map(|number| shard.0.page(number).len()).sum::<usize>()
    });
    assert_eq!(sizes[0], sizes[1]);
}

#[test]
fn a_run_needs_version_19() {
    let mut shard = Shard::at(VERSION_18);
    let op = shard.writing(&run(None, "jan"), &page(5));
    assert!(shard.0.apply(&op, NOW, &mut shard.1).is_err());
}

#[test]
fn with_a_retention_a_run_is_found_or_refused_and_its_rows_last_half_of_it() {
    // With the first, the step keeps doubling and halving.
    for retention in [(1 << 26) - 1, 24 * HOUR, 2_000 * HOUR] {
        for began in (0..7).map(|it| NOW + it * retention / 7) {
            let (mut shard, jan) = (Shard::at(VERSION_19), dated(began + retention / 50));
            shard.apply(Op::Forget(began - retention), began);
            shard.write(&jan, &page(5));
            for step in 1..40 {
                let now = began + step * retention / 20;
                shard.apply(Op::Forget(now - retention - step % 2 * 2), now);
                shard.write(&dated(now), &page(100 + step));
                let is_found = shard.0.run_record(&jan, page(5).slot(), &shard.1).is_some();
                assert_ne!(is_found, shard.0.may_have_forgotten_run(&jan, page(5).slot()));
                assert!(is_found == (step <= 20) || step == 21, "{step}");
                assert!(step >= 10 || shard.repeats(&dated(now), 5).is_some(), "{step}");
            }
        }
    }
}

#[test]
fn a_row_is_still_found_after_the_retention_is_raised() {
    for began in (0..7).map(|it| NOW + it * 5_001) {
        let mut shard = Shard::at(VERSION_19);
        shard.apply(Op::Forget(began - 36_000), began);
        shard.write(&dated(began), &page(5));
        for now in (0..20).map(|doublings| began + (1_000 << doublings)) {
            shard.apply(Op::Pace(now), now);
            assert!(shard.repeats(&dated(now), 5).is_some(), "after {} ms", now - began);
        }
    }
}

#[test]
fn a_row_is_found_for_as_long_as_its_run_however_the_horizon_jumps() {
    for first_horizon in [1, NOW - 2_000 * HOUR, NOW - HOUR] {
        let (mut shard, jan) = (Shard::at(VERSION_20), dated(NOW + 2));
        shard.apply(Op::Forget(first_horizon), NOW);
        shard.write(&dated(NOW), &page(4));
        shard.apply(Op::Forget(first_horizon + 1), NOW);
        shard.write(&jan, &page(5));
        shard.apply(Op::Forget(NOW + 2), NOW + HOUR);
        assert!(shard.0.horizon().forgotten() > 0);
        assert_eq!(shard.repeats(&dated(NOW + HOUR), 5), Some(jan.name.to_string()));
        assert_eq!(shard.repeats(&dated(NOW + HOUR), 4), None);
    }
}

#[test]
fn the_last_of_many_runs_with_one_row_is_found_after_the_others_are_forgotten() {
    let mut shard = Shard::at(VERSION_20);
    for hour in 0..9 {
        shard.apply(Op::Forget(NOW - 24 * HOUR + hour), NOW + hour * HOUR);
        shard.write(&dated(NOW + hour * HOUR), &page(5));
    }
    let last = dated(NOW + 8 * HOUR);
    shard.apply(Op::Forget(NOW + 8 * HOUR + 1), NOW + 9 * HOUR);
    assert_eq!(shard.repeats(&dated(NOW + 9 * HOUR), 5), Some(last.name.to_string()));
    assert_eq!(shard.repeats(&last, 5), None);
}

/// Whether the last of these payers' runs, which all have one row, is found once the others are forgotten.
fn finds_last_of(payers: &[u64]) -> bool {
    let (mut shard, mut at_ms) = (Shard::at(VERSION_20), NOW);
    for payer in payers {
        at_ms += HOUR;
        shard.apply(Op::Forget(at_ms - 100 * HOUR), at_ms);
        let mut row = row(5);
        row.payment.id.wallet = payer.to_string().parse().unwrap();
        shard.write(&dated(at_ms), &RunRecord::Page { draft: 7, number: 0, rows: vec![row] });
    }
    shard.apply(Op::Forget(at_ms + 1), at_ms + HOUR);
    shard.repeats(&dated(at_ms + HOUR), 5) == Some(dated(at_ms).name.to_string())
}

#[test]
fn a_row_from_another_payer_is_found_after_the_runs_before_it_are_forgotten() {
    assert!(finds_last_of(&[1, 1, 80]));
    assert!(finds_last_of(&[1, 70, 80]));
    assert!(finds_last_of(&[&[1, 50, 60, 70].repeat(9)[..], &[80]].concat()));
    assert!(finds_last_of(&[11, 12, 13, 14, 15, 16, 17, 18]));
}

#[test]
fn a_row_is_found_however_many_payers_have_had_its_like() {
    for last in 11..40 {
        assert!(finds_last_of(&Vec::from_iter(11..=last)), "it is filed only under its own payer");
    }
}

#[test]
fn each_payers_row_is_found_by_a_token_that_reads_only_that_payer() {
    let mut shard = Shard::at(VERSION_20);
    shard.apply(Op::Forget(1), NOW);
    for payer in 11..30 {
        let page = RunRecord::Page { draft: 7, number: 0, rows: vec![row_of(payer), row(payer)] };
        shard.write(&dated(NOW + payer), &page);
        assert_eq!(shard.0.run_record(&dated(NOW + payer), page.slot(), &shard.1), Some(page));
    }
    for payer in 11..30 {
        let found = shard.repeats_from(&dated(NOW), payer, (payer, payer));
        assert_eq!(found.unwrap().run, dated(NOW + payer).name);
    }
}

/// Without a retention, and under one in each version.
fn each_filing() -> [Shard; 3] {
    let mut shards = [VERSION_20, VERSION_19, VERSION_20].map(Shard::at);
    shards[1..].iter_mut().for_each(|it| it.apply(Op::Forget(NOW - HOUR), NOW));
    shards
}

#[test]
fn a_row_is_found_under_each_payer_that_its_run_has_had() {
    for mut shard in each_filing() {
        let (jan, feb) = (dated(NOW), dated(NOW + 1));
        shard.write_from(&jan, &[11, 12, 13]);
        shard.write_from(&jan, &[14]);
        for payer in 11..=14 {
            assert_eq!(shard.repeats_from(&feb, payer, (payer, payer)).unwrap().run, jan.name);
        }
        assert_eq!(shard.repeats_from(&feb, 15, (14, 15)).unwrap().run, jan.name);
        assert_eq!(shard.repeats_from(&feb, 15, (15, 16)), None);
        shard.write_from(&feb, &[20]);
        assert_eq!(shard.repeats(&jan, 5), Some(feb.name.to_string()));
    }
}

#[test]
fn a_row_from_a_hidden_payer_does_not_put_its_run_ahead_of_a_rival() {
    for mut shard in each_filing() {
        let (jan, feb) = (dated(NOW), dated(NOW + 1));
        shard.write_from(&jan, &[11]);
        shard.write_from(&feb, &[12]);
        shard.write_from(&jan, &[12]);
        assert!(!shard.repeats_from(&feb, 12, (12, 12)).unwrap().was_first);
        assert!(shard.repeats_from(&jan, 12, (11, 12)).unwrap().was_first);
    }
}

/// Bug 621. The run that asks has had the row from some payers of its own, and then another from hidden ones.
#[test]
fn a_row_is_found_under_any_of_a_tokens_many_wallets() {
    let cases = [0, 1, 8, 30].into_iter().flat_map(|own| [1, 2, 7, 10, 100].map(|it| (own, it)));
    for ((own, hidden), forgets) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let (mut shard, [jan, feb, mar]) =
            (Shard::at(VERSION_20), [0, 1, 2].map(|it| dated(NOW + it)));
        if forgets {
            shard.apply(Op::Forget(NOW - HOUR), NOW);
        }
        for (run, payers) in [(&jan, 200..200 + own), (&feb, 1_000..1_000 + hidden)] {
            Vec::from_iter(payers).chunks(20).for_each(|it| shard.write_from(run, it));
        }
        let found =
            |shard: &Shard| shard.repeats_from(&jan, 1, (1, 300)).map(|it| it.run.to_string());
        assert_eq!(found(&shard), (hidden > 8).then(|| "hidden".into()), "{own}, {hidden}");
        assert_eq!(shard.repeats_from(&jan, 1, (1, 64)), None);
        shard.write_from(&mar, &[100]);
        (2_000..2_002).for_each(|it| shard.write_from(&feb, &[it]));
        shard.write_from(&dated(NOW + 3), &[3_000]);
        shard.write_from(&dated(NOW + 4), &[3_001]);
        let found = found(&shard).expect("the hidden rows stand in the way");
        assert!(found == mar.name.to_string() || hidden > 2, "{own}, {hidden}");
    }
}

/// Bug 621, as it was found. One run has had the row from a hidden payer, and from one beyond the token's first 64.
#[test]
fn so_is_one_that_a_single_run_has_had_from_both() {
    let mut shard = Shard::at(VERSION_20);
    shard.write_from(&run(None, "jan"), &[1_000, 100]);
    let found = shard.repeats_from(&run(None, "feb"), 1, (1, 100));
    assert!(found.is_some(), "the hidden row stands in the way");
}

/// The part of bug 527 that has no fix, since a replica of version 19 would drop a lasting ID.
#[test]
#[should_panic(expected = "the row is forgotten before its run")]
fn a_row_of_version_19_is_found_after_the_horizon_has_jumped() {
    let mut shard = Shard::at(VERSION_19);
    shard.apply(Op::Forget(1), NOW);
    shard.write(&dated(NOW), &page(5));
    shard.apply(Op::Forget(NOW - HOUR), NOW);
    assert!(shard.repeats(&dated(NOW + 1), 5).is_some(), "the row is forgotten before its run");
}

/// The index has this ID.
#[test]
fn a_lasting_row_keeps_its_id() {
    let mut shard = Shard::at(VERSION_20);
    shard.apply(Op::Forget(1), NOW);
    let Op::Run(facts) = shard.writing(&dated(NOW), &page(5)) else { unreachable!() };
    assert_eq!(
        facts[1].index_id.as_ref().unwrap().to_string(),
        "1:00000000-0000-7905-b401-ebb16f199812"
    );
}

/// These are stored, the hashes in them too.
#[test]
fn a_runs_events_keep_their_bytes() {
    let (mut shard, jan) = (Shard::at(VERSION_19), run(Some("3"), "jan"));
    let revision = RunRecord::Revision { number: 1, draft: 7, pages: 1 };
    let op = hex::encode(postcard::to_stdvec(&shard.writing(&jan, &revision)).unwrap());
    [page(5), revision].iter().for_each(|record| shard.write(&jan, record));
    let bytes = |event| hex::encode(postcard::to_stdvec(&event).unwrap());
    let events = Vec::from_iter(shard.1.read(1, 9).into_iter().map(bytes));
    assert_eq!(op, "2101010301036a616e020107010103007ad0b6c72f2a84d3907e9285feb71dad");
    let expected = [
        "80a0f1c2b13407010301036a616e000700010103001561e6dafc488792addc4e673ad5e98e",
        "80a0f1c2b13407010301036a616e01010101620002050101610200010300c9057401ebb18f199812432141092f47",
        "80a0f1c2b13407010301036a616e020107010103007ad0b6c72f2a84d3907e9285feb71dad",
    ];
    assert_eq!(events, expected);
}

#[test]
fn only_a_hold_or_a_capture_names_a_run_and_that_keeps_its_bytes() {
    let jan = Some(run(Some("3"), "jan"));
    let hold = Transfer::new("1:h".parse().unwrap(), Kind::Hold { expires_in_ms: 9 }, Amount(5));
    let hold = hold.with_run(jan.clone());
    let bytes = postcard::to_stdvec(&hold).unwrap();
    assert!(hex::encode(&bytes).ends_with("0109010301036a616e05"), "{}", hex::encode(&bytes));
    assert_eq!((hold.flaw(), hold.version()), (None, VERSION_20));
    assert_eq!(postcard::from_bytes(&bytes), Ok(hold));
    let payment = row(5).payment.with_run(jan);
    assert!(payment.flaw().is_some());
    let capture = payment.with_capture(Some(Capture { hold: "h".parse().unwrap(), keep: true }));
    let bytes = hex::encode(postcard::to_stdvec(&capture).unwrap());
    assert!(bytes.ends_with("02030101680109010301036a616e05"), "{bytes}");
    assert_eq!((capture.flaw(), capture.version()), (None, VERSION_20));
}

#[test]
fn only_a_runs_payment_names_a_row_and_that_keeps_its_bytes() {
    let capture = Some(Capture { hold: "h".parse().unwrap(), keep: true });
    let payment = row(5).payment.with_capture(capture);
    let payment = payment.with_turns(&[RowTurn { row: 300, turn: 2 }]);
    assert!(payment.flaw().is_some());
    let payment = payment.with_run(Some(run(Some("3"), "jan")));
    let bytes = postcard::to_stdvec(&payment).unwrap();
    assert!(hex::encode(&bytes).ends_with("6a616e0a01ac020205"), "{}", hex::encode(&bytes));
    assert_eq!((payment.flaw(), payment.version()), (None, VERSION_20));
    assert_eq!(postcard::from_bytes(&bytes), Ok(payment));
}
