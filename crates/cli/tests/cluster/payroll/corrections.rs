//! Files that could pay something else than they mean.

use super::{File, finals, wallets};
use crate::harness::{Dev, Ran};

/// Wallet 90 has 10,000 EUR, and three payees are open.
struct Firm(Dev, File);

impl Firm {
    async fn new() -> Self {
        let dev = Dev::start(2, 1).await;
        dev.run("wallet open 90 900001-900003 --asset EUR").await.says(0, "");
        dev.run("issue --to 90 --amount 10000 --asset EUR --key funds").await.says(0, "");
        Self(dev, File::new())
    }

    async fn pay(&self, text: &str, flags: &str) -> Ran {
        self.0.run(&self.1.pay(text, &format!("--from 90 {flags}"))).await
    }
}

#[tokio::test]
async fn a_row_in_another_asset_pays_nobody() {
    let firm = Firm::new().await;
    for column in ["asset", "Currency"] {
        let text = format!("to,amount,{column}\n900001,10,JPY\n");
        firm.pay(&text, "--key jan").await.says(3, "wallet 90 holds EUR");
        firm.pay(&format!("{text}900002,5,EUR\n"), "--key jan").await.says(1, "only one asset");
    }
    firm.pay("to,amount,asset\n900001,10,eur\n", "--key jan").await.says(0, "paid now: 1 row");
}

#[tokio::test]
async fn totals_are_found_in_any_column_and_above_the_rows() {
    let firm = Firm::new().await;
    for rows in [
        "900001,10,Ann\n900002,20,Bo\n900003,30,Total January",
        "900003,30,Summe\n900001,10,Ann\n900002,20,Bo",
        "900001,10,Ann\n900002,20,Bo\n900003,40,Cy\n3,70,",
    ] {
        firm.pay(&format!("to,amount,name\n{rows}\n"), "--key jan").await.says(1, "the total");
    }
    let by_chance = "to,amount,name\n900001,10,Total SE\n900002,20,Bo\n900003,31,Cy\n";
    firm.pay(by_chance, "--key jan").await.says(0, "paid now: 3 rows");
}

#[tokio::test]
async fn a_tied_token_checks_the_payees_that_it_can_read_and_awaits_the_others() {
    let (dev, file) = (Dev::start_with(2, 1, |config| config.secure = true).await, File::new());
    dev.run("wallet open 90 91").await.says(0, "");
    dev.client.open(wallets(1)).await.unwrap();
    dev.run("issue --to 90 --amount 100 --key funds").await.says(0, "");
    let token = dev.run("token create hr --scopes read,transfer --wallets 90-99 --json").await;
    let flags = format!(
        "--from 90 --owner 90 --key jan --tier fast --token {}",
        token.json()["token"].as_str().unwrap()
    );
    let pay = async |text| dev.run(&file.pay(text, &flags)).await;
    pay("to,amount\n92,5\n900001,5\n").await.says(3, "5 to 92: unknown_payee");
    assert_eq!(finals(&dev, 1).await, [0]);
    pay("to,amount\n91,5\n900003,5\n").await.says(3, "5 to 900003: unknown_payee");
}

#[tokio::test]
async fn rows_that_would_pass_their_payees_ceiling_pay_nobody() {
    let firm = Firm::new().await;
    firm.0.run("wallet bound 900001 --max 100").await.says(0, "");
    let text = "to,amount\n900001,60\n900002,5\n900001,41\n";
    for flags in ["--key jan --dry-run", "--key jan --tier fast"] {
        firm.pay(text, flags).await.says(3, "41 to 900001: payee_limit");
    }
    assert_eq!(finals(&firm.0, 2).await, [0, 0]);
    let ran = firm.pay(&text.replace("41", "40"), "--key jan --tier fast").await;
    ran.says(0, "row 1  completed");
    assert_eq!(finals(&firm.0, 2).await, [100, 5]);
}
