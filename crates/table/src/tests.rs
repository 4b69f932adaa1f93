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

#[track_caller]
fn assert_refused(texts_and_causes: &[(&str, &str)]) {
    for &(text, cause) in texts_and_causes {
        let error = read(text).unwrap_err();
        assert!(error.contains(cause), "{text:?}: {error}");
    }
}

#[test]
fn what_could_be_misread_is_refused_with_its_cause() {
    assert_refused(&[
        ("", "is empty"),
        ("\u{feff}\r\n \r\n", "is empty"),
        ("Payroll\n\nwhen,tier\n1,a\n", "as in at_us,tier: it has no `at_us`"),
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
    ]);
    assert!(read(b"at_us,note\n1,caf\xe9\n").unwrap_err().contains("save it as UTF-8"));
}

#[test]
fn a_title_and_utf_16_read_as_a_clean_file_does() {
    let text = "Payroll, January\r\nYear;2027\r\n\r\nat_us;tier\r\n1;Ä\r\n";
    let units = || "\u{feff}".encode_utf16().chain(text.encode_utf16());
    let little: Vec<u8> = units().flat_map(u16::to_le_bytes).collect();
    let big = units().flat_map(u16::to_be_bytes).collect();
    for bytes in [text.into(), little, big] {
        assert_eq!(read(bytes), Ok(vec![(1, "Ä".into())]));
    }
}

#[test]
fn no_row_is_lost_in_a_title_or_between_quotes() {
    assert_refused(&[
        ("1,a\nat_us,tier\n2,b\n", "line 1 of"),
        ("at_us,note\n1,a\n2,\"\n3,\"\n", "ditto mark"),
        ("note;at_us\r\na;1\r\n\";2\r\n\";3\r\n", "ditto mark"),
        ("tier,note,at_us\na,b,1\na,\",2\na,c,3\na,\",4\n", "ditto mark"),
        ("at_us,note\n1,\"big\n2,5\"\n", "ditto mark"),
    ]);
    assert_eq!(read("at_us,address\n1,\"5 High St\nLeeds, UK\"\n").unwrap().len(), 1);
}

#[test]
fn a_file_that_is_cut_inside_any_quote_is_refused() {
    let (head, tail) = ("\"tier\",\"at_us\"\r\n\"a\",", "\"310000\"");
    for end in 1..tail.len() {
        assert_refused(&[(&format!("{head}{}", &tail[..end]), "row 1 of")]);
    }
    assert_refused(&[("at_us,tier\n1,\"a\"\"", "may be cut short")]);
    assert_eq!(read(format!("{head}{tail}")), Ok(vec![(310_000, "a".into())]));
}

#[test]
fn no_quote_or_backslash_changes_a_cell() {
    assert_refused(&[
        ("at_us,tier\n\"31\"0,a\n", "not closed at the end of its cell"),
        ("at_us,tier\n1,\"say \\\"hi\\\"\"\n", "without a backslash"),
        ("at_us,tier\n1,\"5\\\" disk\"\n", "without a backslash"),
        ("at_us,tier\n1,5\\\" disk\n", "a backslash before a quote"),
        ("at_us,tier,note\n1, \"a,b\"\n", "a space before a quote"),
    ]);
    let text = "at_us,tier\n1,\"C:\\dir\\\"\n2,a\\b\n\"3 \" ,\" \"\"c\"\" \" \n";
    let tiers = Vec::from_iter(read(text).unwrap().into_iter().map(|(_, tier)| tier));
    assert_eq!(tiers, ["C:\\dir\\", "a\\b", "\"c\""]);
}

#[test]
fn a_padded_header_hides_no_cell_too_many() {
    assert_refused(&[("tier,at_us,\na,900,\nb,1,200\n", "\"200\" is beyond the header")]);
}
