//! The personal details in a row. They are stored apart, under the [key of its day](DayKeys), and a mark takes their place.

use tallow_journal::DayKeys;
use tallow_wire::{Malformed, WallTime};

use super::codec::{read_whole, with_written};
use crate::business::{PayeeDetails, Personal};
use crate::types::history::Activity;
use crate::types::order::Order;

const ERASED: &str = "(erased)";

impl Activity {
    /// When it began, if it has any.
    fn personal_since(&self) -> Option<WallTime> {
        match self {
            Self::Sent(it) => (it.order.payer.is_some() || it.order.payee.is_some()).then_some(it.at),
            Self::Received(it) => (it.payer.is_some() || it.payee.is_some()).then_some(it.at),
            Self::Review(it) => (it.payer.is_some() || it.payee.is_some()).then_some(it.at),
            _ => None,
        }
    }

    /// Itself as it will be once it is erased, and what it has besides.
    pub(super) fn sealed(&self, keys: &DayKeys) -> Option<(Self, Vec<u8>)> {
        let (since, mut erased) = (self.personal_since()?, self.clone());
        let mut details = Vec::new();
        erased.each_detail(&mut |field| {
            details.extend((!field.is_empty()).then(|| std::mem::replace(field, ERASED.into())));
        });
        Some((erased, keys.seal(since, with_written(&details, <[u8]>::to_vec))))
    }

    pub(super) fn unseal(&mut self, keys: &DayKeys, sealed: &[u8]) -> Result<(), Malformed> {
        let Some(details) = keys.open(sealed) else { return Ok(()) };
        let mut details = read_whole::<Vec<String>>(&details)?.into_iter();
        self.each_detail(&mut |field| {
            if !field.is_empty()
                && let Some(detail) = details.next()
            {
                *field = detail;
            }
        });
        Ok(())
    }
}

impl PayeeDetails {
    pub fn is_erased(&self) -> bool {
        self.name == ERASED
    }
}

impl Order {
    /// Details that are erased cannot tell a repeat from another order.
    pub(crate) fn or_details_of(mut self, repeat: &Self) -> Self {
        if self.payer.as_ref().is_some_and(|it| it.name == ERASED) && repeat.payer.is_some() {
            self.payer.clone_from(&repeat.payer);
        }
        if self.payee.as_ref().is_some_and(|it| it.is_erased()) && repeat.payee.is_some() {
            self.payee.clone_from(&repeat.payee);
        }
        self
    }
}
