//! The words beside a statement's lines. A movement's key is a hash of the bank's reference, and this keeps the text.

use std::collections::BTreeMap;

use tallow_journal::Context;
use tallow_wire::{PublicKey, sha256};

use super::WithdrawalState;
use crate::store::office::{self, Remark};
use crate::{Hub, MovementKey, Posting, making_good};

/// In bytes. More of a movement's reference counts towards its key, but is not shown.
pub const LONGEST_REFERENCE: usize = 140;
/// Begins the reference of a movement that makes a loss good. With a flag in its place, one key could move money twice.
pub const MAKE_GOOD: &str = "make-good:";

/// That of the operator's deposit or withdrawal, and that of the transfer which takes a deposit on to a customer.
/// They are a stored format: with others, an old reference would move money again.
pub fn keys_of_reference(reference: &str) -> [MovementKey; 2] {
    [0, 2].map(|step| {
        let key = *sha256(format!("{step} {reference}").as_bytes())
            .first_chunk()
            .expect("a hash is longer than a key");
        if reference.starts_with(MAKE_GOOD) { making_good(key) } else { key }
    })
}

pub(super) fn note(cx: &mut Context<'_>, reference: &str) {
    let shown = reference[..reference.floor_char_boundary(LONGEST_REFERENCE)].to_string();
    for row in keys_of_reference(reference).map(office::reference) {
        if row.find(cx).is_none() {
            row.keep(cx, &shown);
        }
    }
}

impl Remark {
    /// As it was when its line was booked.
    pub(super) fn into_text(self) -> String {
        match self {
            Self::Text(text) => text,
            Self::Withdrawal(number) => format!("withdrawal {number}"),
        }
    }
}

impl Hub {
    /// For the operator's movement that has just been posted.
    pub(crate) fn show_reference(
        &self,
        cx: &mut Context<'_>,
        key: MovementKey,
        Posting { from, to, .. }: Posting,
    ) {
        if let Some(text) = office::reference(key).find(cx) {
            from.into_iter().chain(to).for_each(|party| self.remark(cx, party, Remark::Text(text.clone())));
        }
    }

    /// Whether the operator's reference says that the movement makes good what a restore lost.
    pub(crate) fn corrects_a_loss(cx: &mut Context<'_>, key: MovementKey) -> bool {
        office::reference(key).find(cx).is_some_and(|text| text.starts_with(MAKE_GOOD))
    }

    /// On the account's last line.
    pub(super) fn remark(&self, cx: &mut Context<'_>, account: PublicKey, remark: Remark) {
        office::remark(account, self.ledger.account(account).expect("it has a line").lines).keep(cx, &remark);
    }

    pub(super) fn references(
        &self,
        cx: &mut Context<'_>,
        account: PublicKey,
        after: u64,
    ) -> BTreeMap<u64, String> {
        let reference = |line| {
            let remark = office::remark(account, line).find(cx)?;
            let withdrawal =
                if let Remark::Withdrawal(number) = remark { self.withdrawal(cx, number).ok() } else { None };
            let fate = withdrawal.map(|it| match it.state {
                WithdrawalState::Pending => ", pending".into(),
                WithdrawalState::Confirmed => format!(", paid: {}", it.note),
                WithdrawalState::Failed => ", failed".into(),
            });
            Some((line, remark.into_text() + &fate.unwrap_or_default()))
        };
        self.page(account, after).filter_map(reference).collect()
    }
}
