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
        ("name,to,amount,bonus,note\nA,11,9,1,\nB,12,9,1,\n13,9,1,,\n", "row 3 has its numbers"),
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
        "to,amount,reference\n11,500,123\n12,600,124\n",
        "to,amount,reference\n11,900,May\n12,1,\"200\"\n13,5000,20270\n",
        "to;amount;reference\n11;900;May\n12;1;200\n",
    ];
    for (number, text) in files.into_iter().enumerate() {
        let flags = format!("--from 90 --key month-{number} --again");
        dev.run(&file.pay(text, &flags)).await.says(0, "paid now");
    }
}
