use super::{Column::*, *};

fn read(bytes: impl AsRef<[u8]>) -> Result<Vec<(u64, String)>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let mut rows = Vec::new();
    let take = |row: Row| {
        rows.push((row.number("at_us")?, row.text("tier").to_owned()));
        Ok(())
    };
    Table::open(file.path(), &[Required("at_us"), Optional("tier")])
        .and_then(|table| table.for_each(take))
        .map_err(|error| format!("{error:#}"))?;
    Ok(rows)
}

#[test]
fn a_file_reads_the_same_however_it_was_saved() {
    for text in [
        "at_us,tier\n1,A\n2,\n",
        "at_us,tier\r\n1,A\r\n2,\r\n",
        "at_us,tier\r1,A\r2,",
        "\u{feff}at_us,tier\n1,A\n2,\n",
        "\u{feff}\"at_us\",\"tier\"\n\"1\",\"A\"\n\"2\",\"\"\n",
        "At US , TIER \n 1 , A \n2,\n",
        "at_us;tier;a,b,c,d\n1;A;1,5\n2;;\n",
        "tier\tat_us\nA\t1\n\t2\n",
        "\n;;\nat_us;tier;\n1;A;\n\n   \n;;\n2;;\n;;\n\n",
        ",at_us,note,tier\n0,1,\"two\r\n\"\"lines\"\"\",A\n1,2,a 5\" disk,\n",
    ] {
        assert_eq!(read(text), Ok(vec![(1, "A".into()), (2, String::new())]), "{text:?}");
    }
}

#[test]
fn what_could_be_misread_is_refused_with_its_cause() {
    for (text, cause) in [
        ("", "is empty"),
        ("\u{feff}\r\n \r\n", "is empty"),
        ("Payroll\n\nat_us,tier\n1,a\n", "as in at_us,tier: it has no `at_us`"),
        ("1,a\n", "it has no `at_us`"),
        ("at_us,tier,Tier\n1,a,b\n", "it has `tier` twice"),
        ("at_us,teir\n1,a\n", "it has \"teir\"; call that `tier`"),
        ("at_us,\"note\n1,a\n", "on line 1, is wrong: a quote is opened"),
        ("at_us,note\r\n\r\n1,\"a\r\n2,b\r\n", "on line 3, is wrong: a quote is opened"),
        ("at_us,note\n1,\"a\n2,\"b\n3,c\n", "on line 2, is wrong: a quote is opened"),
        ("at_us,note\n1,\"a\n2,\"b\"\n3,c\n", "on line 2, is wrong: a quote is opened"),
        ("at_us,note\r1,a\r1,200,\r", "on line 3, is wrong: the header has 2 cells"),
        ("at_us,tier\n1,a\n2", "this row has 1"),
        ("at_us;tier\n1.200;a\n", "`at_us` is \"1.200\": write a whole number"),
        ("at_us,tier\n1.2E+11,a\n", "`at_us` is \"1.2E+11\""),
        ("at_us,tier\n,a\n", "`at_us` is empty"),
    ] {
        let error = read(text).unwrap_err();
        assert!(error.contains(cause), "{text:?}: {error}");
    }
    assert!(read(b"\xff\xfea\0t\0").unwrap_err().contains("save it as UTF-8"));
}
