//! What a checkpoint says of pending value.

stories! {
    pending_value_beyond_escrow_is_backed_by_uncommitted_debits: "
        fund alice 100
        fund bob 20
        open erin beside carol
        slow disks of alice by 200ms
        pay alice bob 80 instant    => tentative
        pay bob carol 100 instant   => tentative, depends on alice:1
        pay carol erin 10 instant   => tentative, depends on bob:1
        begin audit
        end audit                   => escrow 80, pending 100, backing 190
    "
    pending_value_whose_debit_has_died_is_reported: "
        fund alice 100
        isolate leader of alice
        pay alice bob 80 instant    => tentative
        begin audit
        elect another leader of alice
        end audit                   => escrow 0, pending 80, backing 0, unbacked alice:1
        begin audit
        end audit                   => escrow 0, pending 0, backing 0
    "
    a_new_leader_does_not_guess_what_was_uncommitted_at_an_earlier_cut: "
        fund alice 100
        begin audit
        end audit                   => escrow 0, pending 0, backing 0
        hand over leader of alice to seat 1
        wait 200ms
        repeat audit
        end audit                   => escrow 0, pending unknown
    "
}
