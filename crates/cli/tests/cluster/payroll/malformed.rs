//! Files that are malformed or ambiguous, beside sound ones that resemble them.

use super::File;
use crate::harness::Dev;

async fn firm() -> Dev {
    let dev = Dev::start(1, 1).await;
    dev.run("wallet open 1-999").await.says(0, "");
    dev.run("issue --to 90 --amount 100000 --key funds").await.says(0, "");
    dev
}

#[tokio::test]
async fn a_control_row_or_shifted_cells_pay_nobody() {
    let (dev, file) = (firm().await, File::new());
    let five = "name,to,amount\nA,11,10\nB,12,20\nC,13,31\nD,14,40\nE,15,50\n";
    for (text, cause) in [
        ("name,to,amount\nAnn,11,10\nBo,12,20\nEnde,2,30\n", "row 3 of"),
        ("name,to,amount\nH,2,30\nAnn,11,10\nBo,12,20\n", "row 1 looks like the total"),
        ("name,to,amount\nAnn,11,10\n,1,10\n", "row 2 of"),
        (&format!("{five}EOF,7,151\n"), "row 6 looks like the total"),
        (&format!("{five}EOF,151,5\n"), "row 6 looks like the total"),
        (&format!("{five}EOF,5,150\n"), "row 6 looks like the total"),
        ("to,amount,reference\n11,900,May\n12,1,200\n", "row 2 has 1,200"),
        ("to,amount,reference\n11,1250,50\n12,900,\n", "row 1 has 1250,50"),
        (
            "name,team,to,amount,note\nA,4,11,9,\nB,4,12,9,\nC, Jr,4,13,9000\n",
            "row 3 has its numbers",
        ),
        (
            "name,to,amount,bonus,note\nA,11,9,1000,\nB,12,9,1000,\n13,9,1000,,\n",
            "row 3 has its numbers",
        ),
        ("\"to\",\"amount\"\n\"11\",\"2500\"\n\"12\",\"31", "row 2 of"),
    ] {
        dev.run(&file.pay(text, "--from 90 --key jan")).await.says(1, cause);
    }
    dev.run("wallet show 90").await.says(0, "final 100000");
}

#[tokio::test]
async fn sound_files_that_resemble_those_are_paid() {
    let (dev, file) = (firm().await, File::new());
    let files = [
        "to,amount\n1,10\n2,10\n",
        "to,amount\n1,10\n2,20\n3,30\n",
        "to,amount,reference\n11,5000,123\n12,600,1240\n",
        "to,amount,reference\n11,900,May\n12,1,\"200\"\n13,5000,20270\n",
        "to;amount;reference\n11;900;May\n12;1;200\n",
    ];
    for (number, text) in files.into_iter().enumerate() {
        let flags = format!("--from 90 --key month-{number} --again");
        dev.run(&file.pay(text, &flags)).await.says(0, "paid now");
    }
}

#[tokio::test]
async fn nor_do_labelled_sums_of_one_payer_stale_ones_or_a_shift_at_the_last_column() {
    let (dev, file) = (firm().await, File::new());
    let three = "to,name,amount\n11,A,1000\n12,B,2000\n13,C,3100\n";
    for (text, cause) in [
        ("from,name,to,amount\n90,A,11,25\n91,B,12,90\n90,C,13,10\n90,Total,2,35\n", "the total"),
        (&format!("{three}7,Total,7000\n"), "the total"),
        (&format!("{three}36,Sum,6000\n"), "the total"),
        (&format!("{three}8,TRL,6100\n1,EOF,1\n"), "row 4 looks like the total"),
        (
            "name,team,to,amount,reference\nA,1,11,9,4711\nB,2,12,9,4712\nC, Jr,2,13,9000\n",
            "row 3 has its numbers",
        ),
    ] {
        let from = if text.starts_with("from") { "" } else { "--from 90" };
        dev.run(&file.pay(text, &format!("{from} --key jan"))).await.says(1, cause);
    }
}

#[tokio::test]
async fn a_sparse_column_or_a_date_is_no_shift_and_a_control_total_overrules_a_suspicion() {
    let (dev, file) = (firm().await, File::new());
    for (number, (text, flags)) in [
        ("to,amount,hours\n11,2500,40\n12,3100,\n", "--total 5600"),
        ("to,amount,left\n11,2500,\n12,3100,31.01.2027\n", ""),
        ("to,amount,reference\n11,2500,01.2027\n12,3100,Bonus\n", ""),
        ("name,team,to,amount,reference\nA,1,11,9,4711\nB,2,12,8,4712\nC,HQ,13,7,4713\n", ""),
        ("to,amount,reference\n11,900,May\n12,1,200\n", "--total 901"),
        ("name,to,amount\nAnn,11,10\nBo,12,20\nTotal,2,30\n", "--total 60"),
    ]
    .into_iter()
    .enumerate()
    {
        let flags = format!("--from 90 --key month-{number} --again {flags}");
        dev.run(&file.pay(text, &flags)).await.says(0, "paid now");
    }
    let trailer = "name,to,amount\nAnn,11,10\nBo,12,20\nTotal,2,30\n";
    dev.run(&file.pay(trailer, "--from 90 --key jan --total 30")).await.says(1, "add up to 60");
}

#[tokio::test]
async fn an_amount_with_a_comma_is_refused_among_numeric_references() {
    let (dev, file) = (firm().await, File::new());
    for (text, cause) in [
        ("to,amount,reference\n11,950,47110\n12,900,47111\n13,1,200\n", "row 3 has 1,200"),
        ("to,amount,reference\n11,950,4711\n12,900,4712\n13,1250,50\n", "row 3 has 1250,50"),
        ("to,amount,days\n11,950,5000\n12,2,500\n13,1,200\n14,900,7\n", "row 2 has 2,500"),
    ] {
        dev.run(&file.pay(text, "--from 90 --key jan")).await.says(1, cause);
    }
    let numbered =
        String::from_iter((1..=999).map(|row| format!("{row},{},{row}\n", 1 + row % 90)));
    let text = format!("to,amount,reference\n{}", numbered.replace("\n90,1,90\n", "\n"));
    let total = (1..=999).map(|row| 1 + row % 90).sum::<u64>() - 1;
    let flags = format!("--from 90 --key jan --total {total}");
    dev.run(&file.pay(&text, &flags)).await.says(0, "paid now");
}

#[tokio::test]
async fn a_row_that_can_be_read_in_two_ways_needs_a_total_although_no_row_looks_odd() {
    let (dev, file) = (firm().await, File::new());
    for (number, (text, total)) in [
        ("to,amount,reference\n11,1,200\n", 1),
        ("to,amount,reference\n11,1,200\n12,2,500\n", 3),
        ("to,amount,hours\n11,1250,50\n12,1300,25\n", 2_550),
        ("amount,to,reference\n1,200,11\n", 1),
        ("to,amount,reference\n11,12,5\n", 12),
        ("to,amount,reference\n11,1,200 EUR\n", 1),
        ("to,amount,reference\n11,1,200 US dollars\n", 1),
        ("to,amount,reference\n11,1,200 USD Jan 2027\n", 1),
        ("to,amount,reference\n11,1,200€ for Q1\n", 1),
        ("to,amount,reference\n11,12,50 Swiss francs\n", 12),
        ("to,amount,reference\n11,12,50€\n", 12),
    ]
    .into_iter()
    .enumerate()
    {
        let line = file.pay(text, &format!("--from 90 --key month-{number} --again"));
        dev.run(&line).await.says(1, "row 1 has 1");
        dev.run(&format!("{line} --total {total}")).await.says(0, "paid now");
    }
    // As one amount, these would leave their rows without a payee.
    for (name, text) in [("a", "amount,to\n5,200\n"), ("b", "amount,to,reference\n6,200,May\n")] {
        dev.run(&file.pay(text, &format!("--from 90 --key {name}"))).await.says(0, "paid now");
    }
}
