//! Packets that miss what an invoice lacks by a little.
//!
//! Such a packet is declined once, and the reply says what is due. A sender that can do better then does. One that comes
//! again no nearer cannot, since it counts in larger units or keeps to one rate, and it would try for ever. So its packet is taken.

use std::collections::VecDeque;

use tallow_journal::EntryKey;
use tallow_money::{Amount, Total};

use crate::business::{Invoice, InvoiceState};

/// The last packet may bring one such part of the invoice's amount too much.
const MAX_SURPLUS_PART: u128 = 10;
/// Fees would round a rest to nothing that is under this, and under one such part of the invoice's amount.
const CRUMB: Total = Total::unit(3);
const CRUMB_PART: u128 = 100_000;
/// To forget one only costs its sender another packet.
const REMEMBERED: usize = 1_024;

/// The latest that were declined: the connection, what was due, and what the packet brought.
#[derive(Debug, Default)]
pub(in crate::payments) struct Misses(VecDeque<(EntryKey, Amount, Amount)>);

impl Misses {
    /// Whether the invoice takes a packet that brings `arrived`, and is not too large for it. A surplus under `dust` is no miss.
    pub(super) fn admit(
        &mut self,
        connection: EntryKey,
        invoice: &Invoice,
        arrived: Amount,
        dust: Amount,
    ) -> bool {
        let (due, surplus) = (invoice.room(), arrived.saturating_sub(invoice.room()));
        let is_miss = (surplus > Amount::ZERO && surplus >= dust) || invoice.is_left_a_crumb_by(arrived);
        // If another has paid meanwhile, this sender has not been told what is due.
        let is_no_nearer = |&(by, was_due, brought): &(EntryKey, Amount, Amount)| {
            (by, was_due) == (connection, due) && (brought == arrived || (due < brought && brought < arrived))
        };
        if !is_miss || self.0.iter().any(is_no_nearer) {
            return true;
        }
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front((connection, due, arrived));
        false
    }
}

impl Invoice {
    /// What may still arrive.
    pub(super) fn room(&self) -> Amount {
        match self.state {
            InvoiceState::Open => self.due().map_or(Amount::MAX, Total::saturating_amount),
            _ => Amount::ZERO,
        }
    }

    pub(super) fn largest_packet(&self) -> Total {
        let tolerated =
            self.amount.filter(|_| self.room() > Amount::ZERO).unwrap_or_default().0 / MAX_SURPLUS_PART;
        self.room().total() + Total(tolerated)
    }

    pub(super) fn is_left_a_crumb_by(&self, arrived: Amount) -> bool {
        let rest = self.due().unwrap_or_default().saturating_sub(arrived.total());
        let crumb = CRUMB.min(Total(self.amount.unwrap_or_default().0 / CRUMB_PART));
        arrived > Amount::ZERO && Total::ZERO < rest && rest < crumb
    }
}
