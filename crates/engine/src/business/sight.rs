//! Who is shown personal details: those of payers, payees and holders.

use super::payee::PayeeDetails;
use super::payer::Payer;

/// Stands for a secret or a personal detail. Given back in the settings, it keeps what is in force.
pub const HIDDEN: &str = "(hidden)";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sight {
    Full,
    /// Each detail that is there reads [`HIDDEN`].
    Impersonal,
}

/// Something that can hold personal details.
pub trait Personal {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String));
}

impl Sight {
    pub fn of<T: Personal>(self, mut value: T) -> T {
        if self == Self::Impersonal {
            value.each_detail(&mut |detail| {
                if !detail.is_empty() {
                    *detail = HIDDEN.into();
                }
            });
        }
        value
    }
}

/// Or a program that reads a payment and makes it again would pay someone of that name.
pub(super) fn check_not_hidden(details: &[&str]) -> Result<(), String> {
    if details.contains(&HIDDEN) {
        return Err(format!(
            "{HIDDEN} stands for a detail that a token without the role personal cannot read"
        ));
    }
    Ok(())
}

impl PayeeDetails {
    pub fn is_hidden(&self) -> bool {
        self.name == HIDDEN
    }
}

impl Personal for Payer {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
        let Self { name, address, country, date_of_birth, identifier } = self;
        [name, address, country, date_of_birth, identifier].into_iter().for_each(visit);
    }
}

impl Personal for super::policy::AccountPolicy {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
        self.holder.iter_mut().for_each(visit);
    }
}

impl Personal for PayeeDetails {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
        let Self { name, account } = self;
        [name, account].into_iter().for_each(visit);
    }
}
