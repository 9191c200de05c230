//! Packets that miss what an invoice lacks.
//!
//! One that is over is taken only within the account's `overpay`, and a Tallow payer's counts only for what is due. One that
//! would leave a crumb is declined, then given room to aim higher, and then taken. Only the whole amount pays an invoice.

use std::collections::VecDeque;

use tallow_journal::EntryKey;
use tallow_money::{Amount, Total};

use super::change::small_change;
use crate::business::{Invoice, InvoiceState};

/// By default an invoice takes no more than one such part of its amount too much. Nor does a packet keep more of its aim.
const MAX_SURPLUS_PART: u128 = 10;
/// Fees would round a rest to nothing that is under this, and under one such part of the invoice's amount.
const CRUMB: Total = Total::unit(3);
const CRUMB_PART: u128 = 100_000;
/// A packet that is aimed at an exact amount overshoots by less than one such part.
const OVERSHOOT_PART: u64 = 1_000_000;
/// To forget one only costs its sender another packet.
const REMEMBERED: usize = 1_024;

/// The latest that were declined as short: the connection, what was due, and what the packet brought.
#[derive(Debug, Default)]
pub(in crate::payments) struct Misses(VecDeque<(EntryKey, Amount, Amount)>);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ruling {
    Take,
    Decline,
    DeclineWithLeeway,
}

/// A packet for an invoice, and the terms on which it is judged.
#[derive(Clone, Copy)]
pub(super) struct Offer {
    pub arrived: Amount,
    /// What its sender wants to arrive.
    pub least: Amount,
    /// What a Tallow payer takes to be due.
    pub aim: Option<Amount>,
    /// A Tallow payer can bring any amount, so it needs no tolerance.
    pub is_tallows: bool,
    pub dust: Amount,
    pub overpay: Option<Amount>,
}

impl Misses {
    /// On a packet that brings `arrived`, and is not too large for the invoice.
    pub(super) fn rule(&mut self, connection: EntryKey, invoice: &Invoice, arrived: Amount) -> Ruling {
        if arrived == Amount::ZERO || invoice.crumb_after(arrived).is_none() {
            return Ruling::Take;
        }
        // If another has paid meanwhile, this sender has not been told what is due.
        let miss = (connection, invoice.room(), arrived);
        let ruling = match self.0.iter().filter(|it| **it == miss).count() {
            0 => Ruling::Decline,
            1 => Ruling::DeclineWithLeeway,
            _ => return Ruling::Take,
        };
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front(miss);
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

    /// What it may take beyond [`Self::room`].
    fn tolerance(&self, overpay: Option<Amount>) -> Amount {
        let Some(amount) = self.amount.filter(|_| self.room() > Amount::ZERO) else { return Amount::ZERO };
        let tenth = Total(amount.0 / MAX_SURPLUS_PART).saturating_amount();
        overpay.unwrap_or_else(|| small_change(self.address.method.asset()).min(tenth))
    }

    /// What a sender is told to aim at: a little over what is due, if its packet of `arrived` would leave a crumb.
    pub(super) fn window(&self, arrived: Amount) -> Amount {
        let leeway = self.crumb_after(arrived).map(|rest| rest + Total(self.crumb().0 / 2));
        (self.room().total() + leeway.unwrap_or_default()).saturating_amount()
    }

    /// The account's part of a packet, on a connection that has brought `delivered`. The node keeps the rest, as of any
    /// exact payment. `None` if the packet is too large.
    pub(super) fn credit_for(&self, offer: Offer, delivered: Total) -> Option<Amount> {
        let (Offer { arrived, least, aim, is_tallows, dust, overpay }, room) = (offer, self.room());
        // Its sender counts on its minimum.
        let trimmed = |to: Amount| arrived.min(to.max(least));
        // One unit of the payer's asset may be worth more than this node's dust.
        let coarse = dust.max(self.tolerance(None));
        let carrier = self.largest_carrier(coarse).unwrap_or(room).total();
        let most = room.total() + if is_tallows { Amount::ZERO } else { self.tolerance(overpay) };
        let credit = match aim {
            None if self.is_exact_share(arrived, least, delivered)
                && arrived.saturating_sub(least) < dust =>
            {
                least
            }
            None if arrived.saturating_sub(trimmed(room)) < dust => trimmed(room),
            None => arrived,
            // A window may have named a little more than is due.
            Some(aim) if aim > Amount::ZERO && aim.total() <= carrier + self.crumb() + self.crumb() => {
                let credit = trimmed(aim.min(room));
                let is_near = arrived.saturating_sub(credit).total()
                    <= Total(credit.total().0 / MAX_SURPLUS_PART).max(coarse.total());
                is_near.then_some(credit)?
            }
            // It has yet to hear what is due, and can then do better.
            Some(_) => (arrived <= room).then_some(arrived)?,
        };
        (credit.total() <= most).then_some(credit)
    }

    /// What to aim at after a packet that carried a crumb fell short of its own minimum. A larger one loses less to rounding.
    pub(super) fn wider_window(&self, least: Amount, dust: Amount) -> Amount {
        let largest = self.largest_carrier(dust).filter(|largest| least <= *largest);
        largest.map_or(Amount::ZERO, |largest| largest.min(Amount(least.0.saturating_mul(2))))
    }

    /// The most that a packet may ask to arrive, if only a crumb is due.
    fn largest_carrier(&self, dust: Amount) -> Option<Amount> {
        self.crumb_after(Amount::ZERO)?;
        let tolerated = Total(self.amount?.0 / (2 * MAX_SURPLUS_PART)).min(dust.total());
        Some(Total(3 * self.crumb().0).max(tolerated).saturating_amount())
    }

    /// Whether `least` is the rest of an exact share of the invoice, after `delivered`. A payer of 0873548 names no aim, but a
    /// minimum that comes from a rate is hardly ever so near to what arrives while it also makes a round total.
    fn is_exact_share(&self, arrived: Amount, least: Amount, delivered: Total) -> bool {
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
