//! How a transfer is to be handled. None of this is part of its identity, so a resend may differ.
//!
//! To add an option, give it a field here, and a variant at the end of [`Choice`].

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The options of one sending of a transfer. A `bool` converts to the usual ones, with that `downgrade`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Handling {
    /// Whether an instant transfer beyond a cap becomes fast, or is refused.
    pub downgrade: bool,
    /// Whether a payer that is short awaits money from anywhere, or only from the transfers in `after`.
    pub wait_for_funds: bool,
}

impl Default for Handling {
    fn default() -> Self {
        true.into()
    }
}

impl From<bool> for Handling {
    #[inline]
    fn from(downgrade: bool) -> Self {
        Self { downgrade, wait_for_funds: true }
    }
}

impl Handling {
    /// Whether it has no option but `downgrade`, and so travels as that one byte.
    #[inline]
    pub fn is_plain(self) -> bool {
        self == self.downgrade.into()
    }
}

/// Plain handling takes one byte.
#[derive(Serialize, Deserialize)]
enum Form {
    WithoutDowngrade,
    WithDowngrade,
    Detailed { downgrade: bool, choices: Vec<Choice> },
}

/// An option that is not at its default.
#[derive(Serialize, Deserialize)]
enum Choice {
    DoNotWaitForFunds,
}

impl Serialize for Handling {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { downgrade, wait_for_funds } = *self;
        let choices = Vec::from_iter((!wait_for_funds).then_some(Choice::DoNotWaitForFunds));
        match (downgrade, choices.is_empty()) {
            (false, true) => Form::WithoutDowngrade,
            (true, true) => Form::WithDowngrade,
            (_, false) => Form::Detailed { downgrade, choices },
        }
        .serialize(to)
    }
}

impl<'de> Deserialize<'de> for Handling {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (downgrade, choices) = match Form::deserialize(from)? {
            Form::WithoutDowngrade => (false, Vec::new()),
            Form::WithDowngrade => (true, Vec::new()),
            Form::Detailed { downgrade, choices } => (downgrade, choices),
        };
        let mut handling = Self::from(downgrade);
        for choice in choices {
            match choice {
                Choice::DoNotWaitForFunds => handling.wait_for_funds = false,
            }
        }
        Ok(handling)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_handling_takes_one_byte_and_any_handling_is_read_back() {
        for downgrade in [false, true] {
            let plain = Handling::from(downgrade);
            assert_eq!(postcard::to_stdvec(&plain), postcard::to_stdvec(&downgrade));
            let other = Handling { wait_for_funds: false, ..plain };
            for handling in [plain, other] {
                let bytes = postcard::to_stdvec(&handling).unwrap();
                assert_eq!(postcard::from_bytes(&bytes), Ok(handling));
            }
        }
    }
}
