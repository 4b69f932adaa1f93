//! Funds that a held debit has been promised.

stories! {
    speculation_never_fails_a_payroll: "
        fund alice 100
        fund bob 100
        isolate leader of alice
        pay alice bob 80 instant       => tentative
        pay bob carol 150 instant      => tentative, depends on alice:1
        pay bob dave 100 safe          => refused, FundsReserved
        elect another leader of alice
        status bob:1                   => reverted, because of alice:1
        pay bob dave 100 safe as 2     => completed
    "
    a_safe_payment_waits_a_moment_for_pending_value: "
        fund alice 100
        slow disks of alice by 100ms
        pay alice bob 80 instant       => tentative
        balance bob                    => final 0, pending 80, depends on alice:1
        pay bob carol 80 safe          => completed
    "
}
