//! Bounds how fast strangers can grow this node's history without paying for it.
//!
//! Every receipt is kept for good, and so is the closing of a payment that brought nothing. Those that are worth
//! less than their asset's `dust` come out of one allowance, which mostly grows with the receipts that are not.
//!
//! Beyond the allowance, payments are closed by date. The date only grows, so a bundle from before a closing is
//! never taken after it. A sender that still wants to pay is given a later date, so no clock can shut it out.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, Urgency};
use tallow_wire::{Budget, Now, Time, WallTime};

use crate::accounts::Free;
use crate::business::{Id, Invoice};
use crate::containers::allowance::Allowance;
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::store::Record;
use crate::switch::Passage;
use crate::types::address::Address;
use crate::types::request::Refusal;
use crate::types::upstream::Upstream;

pub(in crate::payments) const TOO_MUCH_DUST: &str =
    "the receiver has had too many payments of next to nothing";
const FREE: Budget = Budget::new(1, 10_000);
/// Places for invoices that strangers have stored. One is free again when its invoice gets money, or after this long.
const INVOICE_PLACES: usize = 100;
/// What a source may hold beyond its share, for its clients that hold none, while a quarter of the places is free.
const FIRST_PLACES: usize = 10;
const INVOICE_STAY: Duration = Duration::from_secs(100 * 60);
const MAX_EARNED: u32 = 100_000;
/// How long a payment's date stays open, so that few senders need a new one.
const GRACE: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct Dust {
    allowance: Allowance,
    /// When each was stored, and for which source and client.
    unpaid: Vec<(Time, u64, Option<Id>, Id)>,
    /// Beyond the places: one for each other stranger's invoice that got money.
    earned_invoices: u32,
    /// No bundle with this date or an earlier one can begin a receipt.
    pub closed_until: WallTime,
    /// When that last moved, or was first asked to.
    moved_at: Option<Time>,
}

impl Dust {
    pub fn new() -> Self {
        let allowance = Allowance::new(FREE, 1, MAX_EARNED);
        Self { allowance, unpaid: Vec::new(), earned_invoices: 0, closed_until: WallTime(0), moved_at: None }
    }

    /// A source takes no more places than it leaves free. One may be a node, whose customers are a client each.
    pub(in crate::payments) fn afford_invoice(
        &mut self,
        now: Time,
        source: u64,
        invoice: &Invoice,
    ) -> Result<(), Refusal> {
        self.unpaid.retain(|(at, ..)| now < *at + INVOICE_STAY);
        let (client, free) =
            (invoice.opened_by.as_ref().map(|it| it.client), INVOICE_PLACES - self.unpaid.len());
        let mut own = self.unpaid.iter().filter(|(_, from, ..)| *from == source);
        let (held, is_first) = (own.clone().count(), own.all(|(_, _, by, _)| *by != client));
        if held < free || (is_first && free > INVOICE_PLACES / 4 && held < free + 2 * FIRST_PLACES) {
            self.unpaid.push((now, source, client, invoice.id));
        } else {
            let refusal =
                Refusal::Busy("too many unpaid incoming payments have long metadata: send less, or wait");
            self.earned_invoices = self.earned_invoices.checked_sub(1).ok_or(refusal)?;
        }
        Ok(())
    }

    /// A stranger's invoice has had its first money.
    pub(in crate::payments) fn earn_invoice(&mut self, id: Id) {
        if self.unpaid.extract_if(.., |(.., unpaid)| *unpaid == id).next().is_none() {
            self.earned_invoices = (self.earned_invoices + 1).min(MAX_EARNED);
        }
    }

    /// The date to use instead, if this one is closed.
    pub(super) fn later_date(&self, date: WallTime) -> Option<WallTime> {
        (date <= self.closed_until).then(|| self.closed_until + GRACE)
    }

    /// A clock that was wrong may have left `closed_until` in the future. The payments that were dated after it must
    /// close too, so it still moves on, but slowly enough for the clock to catch up.
    fn latest_closable(&mut self, now: Now) -> WallTime {
        let moved_at = *self.moved_at.get_or_insert(now.time);
        (now.wall - GRACE).max(self.closed_until + now.time.since(moved_at) / 2)
    }
}

impl Payments {
    /// Whether the history has room for the receipt of what `passage` gives.
    pub(in crate::payments) fn afford_receipt(
        &mut self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        passage: &Passage,
        to: &Address,
    ) -> Result<(), Rejection> {
        let (allowance, is_dust) = (&mut self.dust.allowance, host.parts.is_dust(passage, to.method));
        // This node has written more for its own customer's payment already.
        let is_own = matches!(passage.upstream, Upstream::Payment { .. });
        if !is_dust {
            allowance.earn(1);
        } else if !is_own && !allowance.take(cx.now.time) {
            return Err(no_room());
        }
        if !matches!(passage.upstream, Upstream::Payment { account, .. } if account == to.account) {
            host.parts.accounts.free_rows.forgive(cx.now.time, to.account, Free::Invoice, is_dust);
        }
        Ok(())
    }

    /// Closes a payment that has no receipt, and returns whether that takes one. Once the allowance is spent, all
    /// that are long overdue are closed at a stroke, so a flood can delay an honest closing but not prevent it.
    pub(super) fn close_unseen(&mut self, cx: &mut Context<'_>, date: WallTime) -> Result<bool, Rejection> {
        let dust = &mut self.dust;
        if date <= dust.closed_until {
            return Ok(false);
        }
        if dust.allowance.take(cx.now.time) {
            return Ok(true);
        }
        if date > dust.latest_closable(cx.now) {
            return Err(no_room());
        }
        (dust.closed_until, dust.moved_at) = (date, Some(cx.now.time));
        Record::ClosedUntil(date).append(cx, Urgency::Now);
        Ok(false)
    }
}

fn no_room() -> Rejection {
    Rejection::new(Code::T05_RATE_LIMITED, TOO_MUCH_DUST)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_in_the_future_moves_on_more_slowly_than_the_clock() {
        let mut dust = Dust { closed_until: WallTime(1_000_000), ..Dust::new() };
        let later = dust.later_date(WallTime(0)).expect("it is closed");
        let mut latest = |seconds| {
            let span = Duration::from_secs(seconds);
            dust.latest_closable(Now { time: Time(7_000_000) + span, wall: WallTime(0) + span })
        };
        assert_eq!([0, 60, 4_000].map(&mut latest), [WallTime(1_000_000), later, WallTime(3_970_000)]);
    }
}
