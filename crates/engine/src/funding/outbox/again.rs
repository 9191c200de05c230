//! Payouts that a restored hub has lost, or may have. Their payees may have the money, so only one that was never
//! answered can be given back, and only when the hub refuses it and the operator says so.
//!
//! They are older than all others, and go first. One that cannot be paid holds up nothing: the hub sets it off against
//! what others owe the node.

use std::collections::{BTreeSet, VecDeque};

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_ledger::{MovementKey, Order};
use tallow_money::{Method, Total};
use tallow_wire::PublicKey;

use super::{Outbox, Payable, is_for_lost_line, is_sent_again, key_of, movement_of, withdrawn_by};
use crate::accounts::Cause;
use crate::business::Id;
use crate::funding::trail::Trail;
use crate::funding::{Parts, Record};
use crate::store::{Memo, PayoutStage, Question, Side, entry_key};
use crate::types::history::{Payout, PayoutState, own_account};

/// With the other payouts', it keeps a batch within the hub's budget for one account.
const MAX_PER_BATCH: usize = 128;

#[derive(Default)]
pub struct Again {
    /// In their first order.
    pub(super) queue: VecDeque<(MovementKey, Payout)>,
    /// Payees that the hub has just refused, as it does until it has their account again.
    pub refused: BTreeSet<Option<PublicKey>>,
    /// Lost transfers that the books have credited, and whose payers have told the hub that they owe them.
    pub coming: Total,
    /// The part of that which the hub does not doubt.
    pub counted_on: Total,
    /// The withdrawals that the node has too little money within reach to order, as when it is in an absent peer's hold.
    pub stuck: Total,
}

/// It is there for the refund of a deposit that had gone back before the hub lost it.
pub fn repeated_refund(key: EntryKey) -> Memo<bool> {
    Memo::new(entry_key("repeated refund", own_account(), &Id { bytes: key }.to_string()))
}

/// Whether the hub is not known to have ever made it.
pub(super) fn may_be_unmade(cx: &mut Context<'_>, payout: &Payout) -> bool {
    !payout.is_refund() && (!is_sent_again(cx, payout) || Question::Unlisted.is_returned(cx, payout))
}

impl Outbox {
    pub(super) fn set_stage(
        &mut self,
        cx: &mut Context<'_>,
        method: Method,
        key: MovementKey,
        stage: PayoutStage,
    ) {
        Record::Stage(method, key, stage).append(cx, Urgency::Soon);
        self.replay_stage(key, stage);
    }

    pub fn replay_stage(&mut self, key: MovementKey, stage: PayoutStage) {
        self.unanswered.remove(&key);
        self.unanswered
            .extend(matches!(stage, PayoutStage::Unanswered | PayoutStage::Inherited).then_some(key));
        self.inherited.remove(&key);
        self.inherited.extend((stage == PayoutStage::Inherited).then_some(key));
        if stage == PayoutStage::Again
            && let Some(place) = self.pending.iter().rposition(|(pending, _)| *pending == key)
        {
            let payout = self.take_pending(place);
            self.again.queue.push_back((key, payout));
        }
    }

    /// For books that do not say which payouts have left: an earlier release's, or those of a restore.
    pub fn take_all_as_sent(&mut self, cx: &mut Context<'_>) {
        for (key, payout) in self.pending.clone() {
            let stage = if is_sent_again(cx, &payout) { PayoutStage::Again } else { PayoutStage::Unanswered };
            self.set_stage(cx, payout.method, key, stage);
        }
    }

    /// The hub has been restored, and the data that it lost may have paid those that it never answered.
    pub fn doubt_unanswered(&mut self, cx: &mut Context<'_>, method: Method) {
        let keys = self.pending.iter().map(|(key, _)| *key).filter(|key| self.unanswered.contains(key));
        for key in Vec::from_iter(keys) {
            self.set_stage(cx, method, key, PayoutStage::Again);
        }
        self.fill_with_refunds(cx, method);
    }

    /// For one that the hub had paid, and has lost. It stays `paid` in the history. Nothing is owed if it came
    /// back, or sent back a line that is lost too.
    pub fn send_again(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, trail: &Trail, payout: Payout) {
        if payout.state == PayoutState::Paid && !is_for_lost_line(trail, &payout) {
            let loss = self.loss.add(cx, payout.method, payout.amount.0.cast_signed());
            self.owe_again(cx, parts, loss, payout);
        }
    }

    pub fn owe_again(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>, from: Side, payout: Payout) {
        let (method, key) = (payout.method, key_of(&payout));
        parts.accounts.post(cx, from, Side::Payouts, (method, payout.amount), Cause::LostRecords);
        self.journal(cx, Payout { state: PayoutState::Pending, ..payout });
        self.set_stage(cx, method, key, PayoutStage::Again);
    }

    /// The operator's own had the equity behind them when they first left. So they wait for it only while the hub lacks
    /// money of the node's, which may be the very deposit that they spent.
    pub fn equity_for_repeats(&self, equity: Total) -> Total {
        let lacks_money = self.loss.is_counting
            || self.loss.is_unknown
            || self.loss.listed() > self.again.coming.0.cast_signed();
        if lacks_money { equity } else { equity.max(self.withdrawing) }
    }
}

impl Again {
    /// Takes what it can use of the money. The lanes have earned `from_lanes` more than they owe, beyond their holds.
    pub(super) fn claim(
        &mut self,
        reachable: &mut Total,
        own_money: &mut Total,
        from_lanes: Total,
    ) -> Payable {
        let (mut payable, mut unpaid, mut uncovered) = (Payable::default(), Total::ZERO, Total::ZERO);
        let coming = self.coming + from_lanes;
        for (place, payout) in self.backed(*own_money + coming) {
            let is_covered = payout.amount <= *reachable && withdrawn_by(payout) <= *own_money;
            let is_refused = self.refused.contains(&payout.to);
            if is_covered && !is_refused && payable.again.len() < MAX_PER_BATCH {
                *reachable -= payout.amount;
                *own_money -= withdrawn_by(payout);
                payable.again.push(place);
                payable.total += payout.amount;
            } else {
                unpaid += payout.amount;
                uncovered += if payout.to.is_none() && !is_covered { payout.amount } else { Total::ZERO };
                payable.leaves_some |= !is_refused;
            }
        }
        // Nothing is set off unless the difference lies free at the hub.
        let difference = unpaid.saturating_sub(coming);
        if difference <= *reachable {
            *reachable -= difference;
            payable.total += difference;
        } else {
            payable.beyond_reach = difference;
        }
        self.stuck = uncovered.min(payable.beyond_reach);
        payable
    }

    /// With their places. The operator's own must be within `equity`.
    fn backed(&self, mut equity: Total) -> impl Iterator<Item = (usize, &Payout)> {
        self.queue.iter().map(|(_, payout)| payout).enumerate().filter(move |(_, payout)| {
            let is_backed = withdrawn_by(payout) <= equity;
            equity -= if is_backed { withdrawn_by(payout) } else { Total::ZERO };
            is_backed
        })
    }

    pub(super) fn order(&self, own: PublicKey, place: usize) -> Order {
        let (key, movement) = (self.queue[place].0, movement_of(own, &self.queue[place].1));
        Order::MoveAgain { key, movement }
    }

    /// The transfers that the hub may set off.
    pub fn transfers(&self, own: PublicKey, equity: Total) -> impl Iterator<Item = Order> {
        let transfers = self.backed(equity).filter(|(_, payout)| payout.to.is_some());
        transfers.map(move |(place, _)| self.order(own, place))
    }

    pub(super) fn has(&self, payout: &Payout) -> bool {
        self.queue.iter().any(|(_, it)| (it.account, &it.key) == (payout.account, &payout.key))
    }

    pub fn total(&self) -> Total {
        self.queue.iter().map(|(_, payout)| payout.amount).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }
}
