//! Packets that miss what an invoice lacks by a little.
//!
//! Such a packet is declined, and the reply says what is due. A sender that can do better then does. One that comes again no
//! nearer counts in larger units or keeps to one rate, and would try for ever. If it is over, its packet is taken. If it is
//! short, it is first given room to aim higher. Only the whole amount pays an invoice.

use std::collections::VecDeque;

use tallow_journal::EntryKey;
use tallow_money::{Amount, Total};

use crate::business::{Invoice, InvoiceState};

/// The last packet may bring one such part of the invoice's amount too much.
const MAX_SURPLUS_PART: u128 = 10;
/// Fees would round a rest to nothing that is under this, and under one such part of the invoice's amount.
const CRUMB: Total = Total::unit(3);
const CRUMB_PART: u128 = 100_000;
/// A packet that is aimed at an exact amount overshoots by less than one such part.
const OVERSHOOT_PART: u64 = 1_000_000;
/// To forget one only costs its sender another packet.
const REMEMBERED: usize = 1_024;

/// The latest that were declined: the connection, what was due, and what the packet brought.
#[derive(Debug, Default)]
pub(in crate::payments) struct Misses(VecDeque<(EntryKey, Amount, Amount)>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ruling {
    Take,
    Decline,
    DeclineWithLeeway,
}

impl Misses {
    /// On a packet that brings `arrived`, and is not too large for the invoice. A surplus under `dust` is no miss.
    pub(super) fn rule(
        &mut self,
        connection: EntryKey,
        invoice: &Invoice,
        arrived: Amount,
        dust: Amount,
    ) -> Ruling {
        let (due, surplus) = (invoice.room(), arrived.saturating_sub(invoice.room()));
        let is_short = arrived > Amount::ZERO && invoice.crumb_after(arrived).is_some();
        if !is_short && (surplus == Amount::ZERO || surplus < dust) {
            return Ruling::Take;
        }
        // If another has paid meanwhile, this sender has not been told what is due.
        let is_no_nearer = |&&(by, was_due, brought): &&(EntryKey, Amount, Amount)| {
            (by, was_due) == (connection, due) && (brought == arrived || (due < brought && brought < arrived))
        };
        let ruling = match self.0.iter().filter(is_no_nearer).count() {
            0 => Ruling::Decline,
            1 if is_short => Ruling::DeclineWithLeeway,
            _ => return Ruling::Take,
        };
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front((connection, due, arrived));
        ruling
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

    /// What a sender is told to aim at: a little over what is due, if its packet of `arrived` would leave a crumb.
    pub(super) fn window(&self, arrived: Amount) -> Amount {
        let leeway = self.crumb_after(arrived).map(|rest| rest + Total(self.crumb().0 / 2));
        (self.room().total() + leeway.unwrap_or_default()).saturating_amount()
    }

    /// The account's part of a packet whose sender wants `least` to arrive. Only a larger packet can carry a crumb.
    pub(super) fn credit_for(&self, arrived: Amount, least: Amount, dust: Amount) -> Amount {
        let is_carrier = self.largest_carrier(dust).is_some_and(|largest| least <= largest);
        arrived.min(if is_carrier { self.room().max(least) } else { self.room() })
    }

    /// What to aim at after a packet that carried a crumb fell short of its own minimum. A larger one loses less to rounding.
    pub(super) fn wider_window(&self, least: Amount, dust: Amount) -> Amount {
        let largest = self.largest_carrier(dust).filter(|largest| least <= *largest);
        largest.map_or(Amount::ZERO, |largest| largest.min(Amount(least.0.saturating_mul(2))))
    }

    /// The most that a packet may ask to arrive, if only a crumb is due. It stays well under [`Self::largest_packet`].
    fn largest_carrier(&self, dust: Amount) -> Option<Amount> {
        self.crumb_after(Amount::ZERO)?;
        let tolerated = Total(self.amount?.0 / (2 * MAX_SURPLUS_PART)).min(dust.total());
        Some(Total(3 * self.crumb().0).max(tolerated).saturating_amount())
    }

    /// Whether `least` is the rest of an exact share of the invoice, after `delivered`. STREAM cannot say so, but a
    /// minimum that comes from a rate is hardly ever so near to what arrives while it also makes a round total.
    pub(super) fn is_exact_share(&self, arrived: Amount, least: Amount, delivered: Total) -> bool {
        arrived < self.room()
            && arrived.saturating_sub(least).0 < least.0 / OVERSHOOT_PART
            && (delivered + least).0.is_multiple_of(CRUMB.0)
    }

    fn crumb_after(&self, arrived: Amount) -> Option<Total> {
        let rest = self.room().saturating_sub(arrived).total();
        (Total::ZERO < rest && rest < self.crumb()).then_some(rest)
    }

    fn crumb(&self) -> Total {
        CRUMB.min(Total(self.amount.unwrap_or_default().0 / CRUMB_PART))
    }
}
