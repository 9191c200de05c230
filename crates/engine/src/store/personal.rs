//! The personal details in a row. They are stored apart, under the [key of its day](DayKeys), and a mark takes their place.

use tallow_journal::DayKeys;
use tallow_wire::{Malformed, WallTime};

use super::codec::{read_whole, with_written};
use crate::business::{PayeeDetails, Payer};
use crate::types::history::Activity;
use crate::types::order::Order;

const ERASED: &str = "(erased)";

fn of_people<'a>(
    payer: &'a mut Option<Box<Payer>>,
    payee: &'a mut Option<Box<PayeeDetails>>,
) -> Vec<&'a mut String> {
    let payer = payer.as_deref_mut().map(|Payer { name, address, country, date_of_birth, identifier }| {
        [name, address, country, date_of_birth, identifier]
    });
    let payee = payee.as_deref_mut().map(|PayeeDetails { name, account }| [name, account]);
    payer.into_iter().flatten().chain(payee.into_iter().flatten()).collect()
}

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

    /// Their order is a stored format.
    fn personal_fields(&mut self) -> Vec<&mut String> {
        match self {
            Self::Sent(it) => {
                let mut fields = of_people(&mut it.order.payer, &mut it.order.payee);
                let signed = it.status.iter_mut().map(|status| &mut status.receipt.payee);
                fields.extend(signed.flat_map(|PayeeDetails { name, account }| [name, account]));
                fields
            }
            Self::Received(it) => of_people(&mut it.payer, &mut it.payee),
            Self::Review(it) => of_people(&mut it.payer, &mut it.payee),
            _ => Vec::new(),
        }
    }

    /// Itself as it will be once it is erased, and what it has besides.
    pub(super) fn sealed(&self, keys: &DayKeys) -> Option<(Self, Vec<u8>)> {
        let (since, mut erased) = (self.personal_since()?, self.clone());
        let filled = erased.personal_fields().into_iter().filter(|field| !field.is_empty());
        let details = Vec::from_iter(filled.map(|field| std::mem::replace(field, ERASED.into())));
        Some((erased, keys.seal(since, with_written(&details, <[u8]>::to_vec))))
    }

    pub(super) fn unseal(&mut self, keys: &DayKeys, sealed: &[u8]) -> Result<(), Malformed> {
        let Some(details) = keys.open(sealed) else { return Ok(()) };
        let filled = self.personal_fields().into_iter().filter(|field| !field.is_empty());
        filled.zip(read_whole::<Vec<String>>(&details)?).for_each(|(field, detail)| *field = detail);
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
