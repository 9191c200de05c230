//! Where the node's money in one method is, and how much of it is the node's own.
//!
//! All of it follows from what is journalled and from which peers are connected, so a restart changes no answer.

use tallow_journal::{Context, Urgency};
use tallow_money::{Round, Signed, Total};

use super::HubAccount;
use crate::accounts::{Accounts, Cause};
use crate::books::{Books, Lane};
use crate::funding::Record;
use crate::store::Side;
use crate::types::view::describe_loss;

/// Sums over a method's lanes. The first four are the balance sheet's.
#[derive(Default)]
pub struct Holds {
    pub prepaid: Total,
    pub uncaptured: Total,
    pub stranded: Total,
    pub debts: Total,
    /// The part of `stranded` that is only too small for the hub to move.
    pub remainders: Total,
    /// The part of `prepaid` that connected peers can release, in the hub's units.
    pub releasable: Total,
    /// The same for `uncaptured`.
    pub capturable: Total,
    /// What the peers that are not connected could release.
    pub absent: Total,
    /// What open lanes could release beyond `releasable`, if their peers were there and willing.
    pub recoverable: Total,
}

impl HubAccount {
    pub fn holds(&self, books: &Books) -> Holds {
        let (mut holds, movable) =
            (Holds::default(), |it: Total| it.round_to(self.credit.decimals, Round::Down));
        for lane in books.in_method(self.method) {
            let prepaid = lane.exposure().saturating_sub(lane.stranded());
            let capturable = movable(lane.uncaptured());
            holds.prepaid += prepaid;
            holds.stranded += lane.exposure() - prepaid;
            holds.debts += lane.debt();
            let unclaimed = movable(prepaid.saturating_sub(lane.feared_loss()));
            *(if lane.agreed { &mut holds.releasable } else { &mut holds.absent }) += unclaimed;
            holds.capturable += capturable;
            let unspent = lane.exposure() - lane.loss();
            if lane.limits.is_some() {
                holds.uncaptured += lane.uncaptured();
                let counted = if lane.agreed { unclaimed } else { Total::ZERO };
                holds.recoverable += movable(unspent).saturating_sub(counted);
            } else {
                holds.uncaptured += capturable;
                holds.stranded += lane.uncaptured() - capturable;
                // What flights may still use is not stranded.
                let unmovable = (unspent - movable(unspent)).min(lane.exposure() - prepaid);
                holds.remainders += (lane.uncaptured() - capturable) + unmovable;
            }
        }
        holds
    }

    /// What the node could raise now, and `besides`, less all that it owes to others or has set aside for them. It includes what the operator is
    /// waiting to withdraw.
    pub fn own_money(&self, books: &Books, accounts: &Accounts, besides: Total) -> Total {
        if self.outbox.loss.is_counting {
            return Total::ZERO;
        }
        let Holds { releasable, capturable, debts, .. } = self.holds(books);
        let in_payouts = self.outbox.total() - self.outbox.withdrawing();
        let lost: Total = books.in_method(self.method).map(Lane::loss_beyond_exposure).sum();
        let owed = accounts.owed_to_customers(self.method)
            + in_payouts
            + debts
            + lost
            + self.outbox.loss.surplus()
            + accounts.budgets.set_aside(self.method);
        let at_hub = self.posted.map_or(0, |posted| posted - self.put_into_holds(books));
        // A line that is not read yet does not count if it brings money, and does if it takes some.
        let at_hub = if self.has_heard { at_hub.min(signed(self.balance.available)) } else { at_hub };
        Total((at_hub + signed(releasable + capturable + besides) - signed(owed)).max(0).cast_unsigned())
    }

    /// The books have accounted for a statement line of this amount.
    pub fn count_line(&mut self, cx: &mut Context<'_>, change: i128) {
        if let Some(posted) = self.posted {
            self.set_posted(cx, posted + change);
        }
    }

    /// Only while the books have every line and every hold that the hub's balance reflects. Returns the node's own
    /// money among what came or went while a loss was being counted.
    pub fn reconcile(&mut self, cx: &mut Context<'_>, books: &Books, accounts: &mut Accounts) -> i128 {
        let (method, is_counting) = (self.method, self.outbox.loss.is_counting);
        let sum = signed(self.balance.available) + self.put_into_holds(books);
        let lost = self.posted.map_or(0, |posted| posted - sum);
        let so_far = self.posted.map(Signed).or_else(|| Some(accounts.sums().get(&method)?.hub));
        let from = if is_counting && self.posted.is_some() { Side::HubLoss } else { Side::Equity };
        accounts.post(
            cx,
            from,
            Side::Hub,
            (method, so_far.unwrap_or_default() - Signed(sum)),
            Cause::LostRecords,
        );
        self.set_posted(cx, sum);
        if is_counting { self.outbox.loss.end_count(cx, accounts, method, lost) } else { 0 }
    }

    /// The hub has lost something for good. Nothing counts as the node's own until it has reconciled.
    pub fn rewind(&mut self, cx: &mut Context<'_>) {
        self.balance = Default::default();
        self.outbox.loss.begin_count(cx, self.method, self.posted.is_some());
    }

    pub fn tell_loss(&mut self) {
        let Signed(missing) = self.to_make_good();
        if self.outbox.loss.is_counting || std::mem::replace(&mut self.told_loss, missing) == missing {
            return;
        }
        match missing {
            0 => tracing::warn!(method = %self.method, "nothing is left to make good at the hub"),
            _ => tracing::error!("{}", describe_loss(self.method, missing)),
        }
    }

    fn set_posted(&mut self, cx: &mut Context<'_>, sum: i128) {
        if self.posted.replace(sum) != Some(sum) {
            Record::Posted(self.method, sum).append(cx, Urgency::Soon);
        }
    }

    /// How far orders on holds, which make no statement line, have lowered the balance.
    fn put_into_holds(&self, books: &Books) -> i128 {
        let net = |lane: &Lane| {
            signed(lane.counters().hold_out.credit()) - signed(lane.counters().hold_in.captured)
        };
        books.in_method(self.method).map(net).sum()
    }
}

fn signed(total: Total) -> i128 {
    total.0.cast_signed()
}
