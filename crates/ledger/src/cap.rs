//! The reasons for a downgrade. The books record them, so that a resend gets the same answer as the
//! first request, but know nothing of the limits themselves.

/// Which limit kept a transfer from going instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Cap {
    /// The limit on one transfer's amount.
    Amount,
    /// The limit on the value that is acknowledged and not committed.
    Total,
    /// The limit on the number of such transfers.
    Count,
    /// The limit on their age. It is also named if the leader has had no word from a majority for
    /// too long, or the pending value that it needs is from a shard to which there is no live link.
    Age,
    /// The limit on a chain of transfers that spend pending value.
    Depth,
    /// This shard's part of the pending value that the payee's shard may show. With no live link
    /// it has none.
    Allowance,
    /// The leader is about to hand over, and has stopped speculating.
    Handover,
    /// It is a member of a group, which is never instant.
    Group,
}

impl Cap {
    /// Every cap that depends on a leader's state. A replica's status counts these.
    pub const ALL: [Self; 7] = [
        Self::Amount,
        Self::Total,
        Self::Count,
        Self::Age,
        Self::Depth,
        Self::Allowance,
        Self::Handover,
    ];

    /// The word that users see.
    pub fn name(self) -> &'static str {
        match self {
            Self::Amount => "amount",
            Self::Total => "total",
            Self::Count => "count",
            Self::Age => "age",
            Self::Depth => "depth",
            Self::Allowance => "allowance",
            Self::Handover => "handover",
            Self::Group => "group",
        }
    }
}
