//! What users type stays text: it is not taken for a flag, and it does not steer a terminal.

use tollgate_ledger::{Grant, Scope};

use crate::harness::{Dev, Ran};

#[tokio::test]
async fn a_value_may_begin_with_a_hyphen_but_a_flag_is_never_taken_for_one() {
    let dev = Dev::start(1, 1).await;
    let (alice, bob) = (dev.wallet(0, 0).await, dev.wallet(0, 0).await);
    let pay = format!("transfer --from {alice} --to {bob} --amount 1");
    dev.run(&format!("issue --to {alice} --amount 9 --key -abc")).await.says(0, ":-abc");
    dev.run(&format!("redeem --from {alice} --key -1 --amount 1")).await.says(0, ":-1");
    assert_eq!(dev.run(&format!("{pay} --key --hXw --json")).await.json()["key"], "--hXw");
    dev.run("status --cluster -old.toml").await.says(1, "-old.toml");

    for flag in ["--cancel", "--tier=fast"] {
        dev.run(&format!("{pay} --key {flag}")).await.says(2, "a value is required");
    }
    assert_eq!(dev.finals([alice, bob]).await, [7, 1]);
}

#[tokio::test]
async fn a_new_tokens_name_must_be_readable_and_a_stored_one_is_printed_safely() {
    let dev = Dev::start_with(1, 1, |config| config.secure = true).await;
    let run = async |line, name: &str| {
        let mut command = dev.command(line);
        command.arg(name);
        Ran::of(command).await
    };
    let create = "token create --scopes read";
    let names = ["", " ", "\u{200b}", "a\u{202e}b", "a\u{2067}b", "a\u{2028}b", "a\x1b[2Kb"];
    for (hash, name) in (1..).zip(names) {
        run(create, name).await.says(1, "a token's name");
        let stored = Grant { token: [hash; 32], name: name.into(), scopes: vec![Scope::Read] };
        dev.client().grant(stored).await.unwrap();
    }
    let wanted = "caf\u{e9} \u{645}\u{6cc}\u{200c}\u{631}\u{648}\u{645}";
    run(create, wanted).await.says(0, "tg_");

    for list in ["token list", "token list --json"] {
        let listed = dev.run(list).await;
        assert_eq!(listed.says(0, wanted).stdout.lines().count(), names.len() + 2);
        assert!(
            !listed.stdout.contains(['\u{202e}', '\u{2067}', '\u{2028}', '\x1b']),
            "{listed:?}"
        );
    }
    for name in names {
        assert_eq!(run("token revoke --json", name).await.json()["name"], name);
    }
}
