# Bug 471: a malformed payroll was paid

**Found by** independent testers (models).

**How it showed.** A trailer row with the count and the sum was paid as a salary. A file that ended in `"310` paid 310 of 310000. A row's cells could shift, and `\"` garbled a reference.

**Cause.** The `csv` crate refuses no quote, and our own check looked only at cells of several lines. A row of totals was known by its label, by empty cells, or by the sum of the payees' numbers, and never by a count.

**Fix.**

- `table/quotes.rs` holds every cell against the text that it came from, so only the quoting of RFC 4180 passes. A quote in the middle of an unquoted cell, as in `5" disk`, stays text.
- A value beyond the header's last name is refused, because a spreadsheet pads the header to its longest row.
- A count in `to` is a sign of a total. At either end of a file, the sum of three other rows is enough alone.
- A row whose numbers stand one column off those of the other rows is refused, and so is `1,200` where other rows have no number after the amount.

**Not done, and why.** Taking the count of lines, header included, as a sign would refuse the sound file `1,10`, `2,20`, `3,30`. Refusing a file without a last line end would catch a cut outside quotes, but editors save sound files that way. If every row has `1,200` and lacks its last cell, no row looks odd. Only a control total catches these.

**Tests.** `a_file_that_is_cut_inside_any_quote_is_refused`, `no_quote_or_backslash_changes_a_cell`, `a_padded_header_hides_no_cell_too_many`, and `payroll/malformed.rs`.

**A second test** found both kinds of error. Sums of one payer's rows, a stale sum labelled outside the first cell, a trailer before an end mark, and a shift at the last column were paid. Sound files with a date or a sparse column of hours after the amount were refused. All those are mended, and a `--total` that fits now overrules every such suspicion.

**Among numbers.** `1,200` was still paid as 1 where the other rows have numbers after the amount too. Such a row is now refused if it stands out from the rows that can be read in only one way: its amount is under a hundredth of their least, or its reference is under a quarter of their least. Comparing the lengths of the references was simpler, but refuses every file whose rows are numbered past 9. A row that resembles all the others in both cells is a sound file to any reader, and only `--total` catches it.

**No row need look odd.** A tester (a model) showed that a file in which every row has `1,200` was still paid. Each comparison with the other rows had only moved the gap, so they are gone. Any row whose amount and next cell can be read as one number now needs `--total`, unless that reading leaves it without a payee. The cost is that a sound file with commas needs `--total` if its references or hours have two digits, or three beside a small amount. The test is `a_row_that_can_be_read_in_two_ways_needs_a_total_although_no_row_looks_odd`.

**One decimal, or a currency.** A tester (a model) noted that `12,5` was still paid as 12, and `1,200 EUR` as 1. A single digit now counts as a decimal, and one word or sign after the digits is passed over. So a sound file also needs `--total` if the cell after an amount is like `5` or `12 May`. The last test has these cases.
