//! A payment's cover: reserved when it is accepted, spent on a firm price, and kept for as long as it may come back.

use std::time::Duration;

use tallow_journal::{Context, EntryKey};
use tallow_money::{Method, Name, Ppm, Round, Signed, Total};
use tallow_wire::WallTime;

use super::table::{Entry, Share};
use crate::accounts::Cause;
use crate::business::Earnings;
use crate::payments::host::Host;
use crate::payments::plan::fees::{combined, left_after};
use crate::payments::{Payments, Progress};
use crate::store::{Cover, Party, Record, Recourse, Repeat, Side};
use crate::types::history::{Failure, Payment, PaymentState};
use crate::types::order::{DEFAULT_SLIPPAGE, Order};
use crate::types::origin::Voucher;
use crate::types::refusal::Refusal;

const LIFETIME: Duration = Duration::from_secs(86_400);
const CRUMB: u128 = 10_000;
/// Without it, any move of a price on the way has the bundle refused. See `journal/payees.md`.
const CUSHION: Ppm = Ppm(200);

impl Entry for Recourse {
    fn record(key: EntryKey, entry: Option<Self>) -> Record<'static> {
        Record::Recourse(key, entry)
    }

    fn share(&self) -> Share {
        let cover = self.cover.map_or(Total::ZERO, |cover| cover.amount);
        Share { apart: self.waiting, cover, gain: self.gain, ..Share::of(self.account, self.method) }
    }

    fn due(&self) -> Option<WallTime> {
        (self.cover.is_some() || !self.is_awaited).then_some(self.until)
    }
}

impl Recourse {
    pub(super) fn uncovered(order: &Order, now: WallTime) -> Self {
        let (cover, is_waived, gain, is_awaited, waiting, accepted) = Default::default();
        Self {
            account: order.account,
            method: order.from,
            cover,
            is_waived,
            is_granted: false,
            until: now + LIFETIME,
            gain,
            is_awaited,
            waiting,
            recovered: Total::ZERO,
            unarrived: Total::ZERO,
            accepted,
            voucher: None,
        }
    }
}

/// Rounded up.
pub(super) fn share_of(amount: Total, share: Ppm) -> Total {
    amount - amount.share(left_after(share), left_after(Ppm(0)), Round::Down)
}

impl Order {
    /// Whether its receiver may send it back after all of it has arrived.
    fn may_come_back(&self) -> bool {
        self.payee.is_some()
    }
}

impl Host<'_> {
    /// For a payment that sends `amount`, if the budget has room.
    pub(in crate::payments) fn cover_for(
        &self,
        account: Name,
        method: Method,
        amount: Total,
    ) -> Option<Cover> {
        let budgets = &self.parts.accounts.budgets;
        let share = budgets.get(method)?.terms.cover_ppm;
        Some(Cover { amount: share_of(amount, share), share })
            .filter(|it| budgets.has_room(account, method, it.amount))
    }

    /// The operator gains this from a balance, or if it is below zero, pays it in.
    pub(in crate::payments) fn underwrite(
        &mut self,
        cx: &mut Context<'_>,
        (account, method): (Name, Method),
        gain: Signed,
    ) {
        if gain != Signed::ZERO {
            self.parts.accounts.post(
                cx,
                Side::Customer(account),
                Side::Equity,
                (method, gain),
                Cause::Underwriting(gain),
            );
            self.parts.books.earn(cx, method, Earnings { underwriting: gain, ..Earnings::default() });
        }
    }
}

impl Progress {
    /// The operator's money that the payment may send.
    pub(in crate::payments) fn subsidy(&self) -> Total {
        let cover = self.cover.as_ref().filter(|_| self.payment.order.firm_quote().is_some());
        cover.map_or(Total::ZERO, |cover| cover.amount)
    }

    /// Its rounding would look like a false price, and it is too little to be worth a lie.
    pub(in crate::payments) fn lacks_only_a_crumb(&self) -> bool {
        self.lacking().is_some_and(|lacking| lacking.0 < self.payment.delivered.0 / CRUMB)
    }

    /// What a firm quote's bundles are planned to deliver beyond its amount. The operator pays it, and the receiver's
    /// node keeps what is left of it.
    pub(in crate::payments) fn cushion(&self) -> Total {
        let has_price = self.subsidy() > Total::ZERO && self.payment.order.from != self.exit().1;
        self.lacking().filter(|_| has_price).map_or(Total::ZERO, |lacking| share_of(lacking, CUSHION))
    }

    /// The part of `sent` that the account has paid.
    pub(in crate::payments) fn charged(&self) -> Total {
        self.payment.sent.min(self.net_amount())
    }

    /// As its customer sees it while it is pending.
    pub(in crate::payments) fn shown(&self) -> Payment {
        let mut payment = Payment { sent: self.charged(), ..self.payment.clone() };
        // Its own failure is the one that it ends with if it had not been paid.
        if self.is_undecided_at_home() {
            payment.failure = Some(Failure::undecided());
        }
        payment
    }

    /// At its end: a firm quote that was paid costs just its amount. Returns the cover, and what the operator gained.
    pub(in crate::payments) fn settle_price(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        state: PaymentState,
    ) -> Option<(Cover, Signed)> {
        let (cover, cost, charged) = (self.cover.take(), self.payment.sent, self.charged());
        // One that a restore had lost may have no cover. If it fell short of today's, it may have been for less.
        let is_kept =
            self.repeat != Repeat::Completed || Some(self.payment.delivered) >= self.payment.minimum;
        let is_paid = state == PaymentState::Complete && self.payment.order.firm_quote().is_some() && is_kept;
        if cover.is_none() && !is_paid {
            return None;
        }
        if is_paid && let Some(decimals) = host.funding.known_decimals(self.payment.order.from) {
            // The fee of a quote that a restore had lost is worked out anew, and the quote's was in whole units.
            let Payment { fee, order, .. } = &mut self.payment;
            *fee = Some(fee.round_to(decimals, Round::Up)).filter(|it| *it < order.amount).unwrap_or(*fee);
        }
        self.payment.sent = if is_paid { self.net_amount() } else { charged };
        self.payment.cost = (cost != self.payment.sent).then(|| cost.into());
        let Payment { order, sent, .. } = &self.payment;
        // Below zero if the account has paid for bundles with what the rounding now adds to its fee.
        host.underwrite(cx, (order.account, order.from), Signed::from(*sent) - charged);
        Some((*cover?, Signed::from(*sent) - cost))
    }
}

impl Payments {
    pub(in crate::payments) fn check_place_for_recourse(&self, order: &Order) -> Result<(), Refusal> {
        if order.is_remittance()
            && !self.remittances.recourses.has_place(Party::Account(order.account, order.from))
        {
            return Err(Refusal::Busy("too many of the account's payments may yet come back"));
        }
        Ok(())
    }

    /// For a new payment whose fee is set.
    pub(in crate::payments) fn set_cover(&self, host: &Host<'_>, progress: &mut Progress) {
        let order @ &Order { account, from, .. } = &progress.payment.order;
        if !order.is_remittance() {
            return;
        }
        let cover = match self.remittances.quote_of(order).and_then(|key| self.remittances.quotes.get(&key)) {
            // The market may have moved past the quote's own cover.
            Some(quote) => {
                progress.max_fee = Some(combined([quote.route_fee, DEFAULT_SLIPPAGE]));
                let first = quote.share().cover;
                let second =
                    Some(first).filter(|it| host.parts.accounts.budgets.has_room(account, from, *it));
                Some(Cover { amount: first + second.unwrap_or_default(), share: quote.cover_ppm })
            }
            None => host.cover_for(account, from, progress.net_amount()),
        };
        (progress.payment.covered, progress.cover) = (cover.is_some(), cover.map(Box::new));
    }

    /// A remittance has ended, and its row is about to be written.
    pub(in crate::payments) fn keep_recourse(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        (key, payment): (EntryKey, &mut Payment),
        cover: Option<(Cover, Signed)>,
        (voucher, is_granted): (Option<Voucher>, bool),
    ) {
        if payment.sent == Total::ZERO && payment.state == PaymentState::Failed {
            return;
        }
        if let Some(quote) = self.remittances.quote_of(&payment.order) {
            self.remittances.quotes.remove(cx, host.parts.accounts, quote);
        }
        let (is_awaited, gain) =
            (payment.state == PaymentState::Returning, cover.map_or(Signed::ZERO, |it| it.1));
        // A second cover stays only as far as it was spent.
        let kept = cover.map(|(Cover { amount, share }, _)| {
            let spent = Total(gain.0.min(0).unsigned_abs());
            let needed = spent.max(share_of(payment.sent - payment.fee + spent, share));
            Cover { amount: amount.min(needed), share }
        });
        let is_complete = payment.state == PaymentState::Complete;
        let stays = cover.is_some() && (!is_complete || payment.order.may_come_back());
        // A cancellation that came too late has waived nothing.
        payment.covered = stays && (is_complete || payment.covered);
        let blank = Recourse {
            voucher: voucher.filter(|_| is_awaited),
            is_granted,
            ..Recourse::uncovered(&payment.order, cx.now.wall)
        };
        let recourse = Recourse { cover: kept, is_waived: !payment.covered, gain, is_awaited, ..blank };
        if is_awaited {
            payment.show_return(&recourse);
            payment.delivered = Total::ZERO;
        }
        if is_awaited || stays {
            self.remittances.recourses.put(cx, host.parts.accounts, key, recourse);
        } else if cover.is_some() {
            host.parts.accounts.budgets.count(cx, (payment.order.account, payment.order.from), gain);
        }
    }

    /// Records who has asked for it back. What that costs whom follows once its receiver has decided.
    pub(in crate::payments) fn note_cancel(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        (waives, grants): (bool, bool),
    ) {
        let recourses = &mut self.remittances.recourses;
        let Some(&before) = recourses.get(&key) else { return };
        let (is_waived, is_granted) = (before.is_waived || waives, before.is_granted || grants);
        if (is_waived, is_granted) != (before.is_waived, before.is_granted) {
            recourses.put(cx, host.parts.accounts, key, Recourse { is_waived, is_granted, ..before });
        }
    }

    /// Its day is over, or its receiver says that it will not come back. A later return gives back only what arrives.
    pub(super) fn end_cover(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, key: EntryKey) {
        let (recourses, accounts) = (&mut self.remittances.recourses, &mut *host.parts.accounts);
        let Some(&recourse) = recourses.get(&key) else { return };
        if recourse.cover.is_some() {
            accounts.budgets.count(cx, (recourse.account, recourse.method), recourse.gain);
        }
        if recourse.is_awaited {
            recourses.put(cx, accounts, key, Recourse { cover: None, gain: Signed::ZERO, ..recourse });
        } else {
            recourses.remove(cx, accounts, key);
        }
    }
}
