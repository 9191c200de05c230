//! Deposits that the node cannot credit, on their way back to the hub accounts that sent them.
//!
//! A refund is a payout of the node's own account, so it is paid exactly once. Only a few are in the outbox at a time.
//! The rest wait here, and their senders take turns, so that a flood of them neither grows the node without bound
//! nor crowds out customers' payouts.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use tallow_journal::Context;
use tallow_ledger::MovementKey;
use tallow_money::{Method, Name, Total};
use tallow_wire::PublicKey;

use super::Funding;
use crate::accounts::Accounts;
use crate::business::key_of_line;
use crate::business::{HubDeposit, Review};
use crate::store::{Side, entry_key};
use crate::types::history::{Payout, PayoutState, own_account};
use crate::types::request::Refusal;

const MAX_IN_OUTBOX: usize = 16;
pub const MAX_SENDERS: usize = 4_096;
/// Past either of these, the refunds of traced transfers wait on the disk.
const MAX_PER_SENDER: usize = 1_000;
const MAX_KEPT_APART: usize = 16_384;
const _: () =
    assert!(MAX_PER_SENDER + MAX_IN_OUTBOX <= tallow_ledger::PAGE, "one report lists the operator's");

/// Which of a sender's plain transfers one refund adds up. It leaves none out, so the statement shows which they were.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Row {
    WithMemo(Name),
    WithAnyMemo,
}

impl Row {
    pub fn takes(self, memo: Name) -> bool {
        self == Self::WithAnyMemo || self == Self::WithMemo(memo)
    }

    /// A refund's key says which kind it is.
    pub fn key(self, of_first_line: String) -> String {
        if self == Self::WithAnyMemo { format!("+{of_first_line}") } else { of_first_line }
    }
}

#[derive(Default)]
pub struct Refunds {
    /// By sender, oldest first.
    waiting: BTreeMap<Option<PublicKey>, VecDeque<Payout>>,
    /// The senders whose last refund here may still grow.
    rows: BTreeMap<Option<PublicKey>, Row>,
    count: usize,
    total: Total,
    in_outbox: usize,
    last_served: Option<PublicKey>,
}

impl Payout {
    /// What the hub knows the refund of that line by.
    pub fn refund_key(hub: Name, rewinds: u32, line: u64) -> MovementKey {
        entry_key("payout", own_account(), &key_of_line(hub, rewinds, line))
    }
}

/// How often the hub had numbered its lines anew before a refund's line, and that line.
pub fn place_of(refund: &Payout) -> (u32, u64) {
    (
        refund
            .key
            .rsplit('/')
            .nth(1)
            .filter(|_| refund.key.matches('/').count() == 2)
            .and_then(|it| it.parse().ok())
            .unwrap_or(0),
        line_of(refund),
    )
}

/// The first statement line that a refund is for.
pub fn line_of(refund: &Payout) -> u64 {
    refund
        .key
        .rsplit('/')
        .next()
        .and_then(|line| line.parse().ok())
        .expect("a refund is named after its line")
}

impl Funding {
    /// The hub tells its operator what has become of each deposit.
    pub fn note_decision(&mut self, method: Method) {
        self.client(method.hub()).deposits.owes_report = true;
    }

    /// A hub that was retired will show nothing more.
    pub fn may_have_returned(&self, method: Method, deposit: HubDeposit) -> bool {
        self.hubs.get(&method.hub()).is_some_and(|it| it.key.is_some() && it.may_have_returned(deposit.line))
    }

    /// The operator says that a held deposit is a lost one, made again. Returns false if each of those has come already.
    pub fn take_repeat(
        &mut self,
        cx: &mut Context<'_>,
        account: Name,
        method: Method,
        amount: Total,
    ) -> bool {
        let client = self.client(method.hub());
        client.trail.take_untraced(cx, client.progress.untraced_lines, account, (method, amount))
    }

    /// For such a deposit. Returns the side that the caller posts it to.
    pub fn count_as_made_good(&mut self, cx: &mut Context<'_>, method: Method, amount: Total) -> Side {
        let mut side = Side::Equity;
        self.client(method.hub()).with_account(method, |account| {
            side = account.outbox.loss.add(cx, method, -amount.0.cast_signed())
        });
        self.note_decision(method);
        side
    }

    /// Whether it is for a deposit that an earlier release read, and that the hub has lost.
    fn is_on_lost_untraced_line(&self, review: &Review) -> bool {
        review.deposit.zip(self.hubs.get(&review.method.hub())).is_some_and(|(at, client)| {
            at.rewinds == 0
                && at.line <= client.progress.untraced_lines
                && !client.trail.is_kept((0, at.line))
        })
    }

    /// If the deposit that was counted as repeated is still held, only the repeat's line can take it back.
    pub fn move_to_repeat(&self, cx: &mut Context<'_>, accounts: &mut Accounts, repeat: &Review) {
        let terms = |it: &Review| (it.account, it.method, it.amount, it.deposit.map(|at| at.from));
        let is_first = |it: &&Review| terms(it) == terms(repeat) && self.is_on_lost_untraced_line(it);
        let first = accounts.reviews.all_held().find(is_first).cloned();
        if let Some(first) = first {
            accounts.reviews.amend(cx, &Review { deposit: repeat.deposit, ..first });
        }
    }

    /// For one that is being returned, and still written as held. If its line is lost nothing goes back, so the repeat must.
    pub fn expect_no_repeat(&mut self, cx: &mut Context<'_>, review: &Review) {
        if self.is_on_lost_untraced_line(review) {
            let (client, sum) = (self.client(review.method.hub()), (review.method, review.amount));
            client.trail.take_untraced(cx, client.progress.untraced_lines, review.account, sum);
        }
    }

    /// For a deposit that screening has held. The caller posts it.
    pub fn send_back(
        &mut self,
        cx: &mut Context<'_>,
        method: Method,
        amount: Total,
        deposit: HubDeposit,
    ) -> Result<(), Refusal> {
        self.decimals_of(method)?;
        self.note_decision(method);
        let (key, at, state) = (deposit.key(method.hub()), cx.now.wall, PayoutState::Pending);
        let refund =
            Payout { account: own_account(), key, method, amount, to: deposit.from, memo: None, at, state };
        let mut queued = Err(Refusal::Busy("too many deposits are on their way back"));
        self.client(method.hub()).with_account(method, |account| {
            if account.outbox.refund_listed(cx, refund).is_ok() {
                account.reconsider(cx.now.time);
                queued = Ok(());
            }
        });
        queued
    }
}

impl Refunds {
    pub fn iter(&self) -> impl Iterator<Item = &Payout> {
        self.waiting.values().flatten()
    }

    pub fn to(&self, sender: PublicKey) -> impl Iterator<Item = &Payout> {
        self.waiting.get(&Some(sender)).into_iter().flatten()
    }

    pub fn total(&self) -> Total {
        self.total
    }

    pub fn has_any_in_outbox(&self) -> bool {
        self.in_outbox > 0
    }

    pub fn is_waiting(&self, sender: Option<PublicKey>) -> bool {
        self.waiting.contains_key(&sender)
    }

    pub fn has_room_for_sender(&self, refund: &Payout) -> bool {
        let queue = self.waiting.get(&refund.to);
        queue.map_or(self.waiting.len() < MAX_SENDERS, |it| it.len() < MAX_PER_SENDER)
    }

    pub fn has_room_apart(&self, refund: &Payout) -> bool {
        self.count < MAX_KEPT_APART && self.has_room_for_sender(refund)
    }

    /// The last that waits for the sender, with this refund.
    pub fn added_up(&self, refund: &Payout) -> Option<Payout> {
        // The hub may have lost the earlier one's line.
        let last = self.waiting.get(&refund.to)?.back().filter(|it| place_of(it).0 == place_of(refund).0)?;
        let amount = last.amount + refund.amount;
        (amount <= Total::MAX).then(|| Payout { amount, ..last.clone() })
    }

    /// If the refund with this key is still the sender's last here.
    pub fn keep_row(&mut self, sender: Option<PublicKey>, key: &str, row: Row) {
        if self.waiting.get(&sender).and_then(VecDeque::back).is_some_and(|last| last.key == key) {
            self.rows.insert(sender, row);
        }
    }

    /// For every transfer with a memo. The row that it belongs in ends, unless the caller adds it and keeps that.
    pub fn take_row(&mut self, sender: Option<PublicKey>, memo: Name) -> Option<Row> {
        self.rows.get(&sender)?.takes(memo).then(|| self.rows.remove(&sender))?
    }

    /// For a transfer that belongs in none.
    pub fn new_row(&self, sender: Option<PublicKey>, memo: Name) -> Row {
        if self.rows.contains_key(&sender) { Row::WithAnyMemo } else { Row::WithMemo(memo) }
    }

    pub fn replay(&mut self, refund: Payout) {
        self.rows.remove(&refund.to);
        let queue = self.waiting.entry(refund.to).or_default();
        match queue.pop_back_if(|last| last.key == refund.key) {
            Some(replaced) => self.total -= replaced.amount,
            None => self.count += 1,
        }
        self.total += refund.amount;
        queue.push_back(refund);
    }

    /// Notes a payout that leaves the outbox's queue.
    pub fn leave(&mut self, payout: &Payout) {
        self.in_outbox -= usize::from(payout.is_refund());
    }

    pub fn enter(&mut self, payout: &Payout) {
        if !payout.is_refund() {
            return;
        }
        (self.in_outbox, self.last_served) = (self.in_outbox + 1, payout.to);
        if let Some(queue) = self.waiting.get_mut(&payout.to)
            && let Some(refund) = queue.pop_front_if(|refund| refund.key == payout.key)
        {
            (self.count, self.total) = (self.count - 1, self.total - refund.amount);
            if queue.is_empty() {
                self.waiting.remove(&payout.to);
                self.rows.remove(&payout.to);
            }
        }
    }

    /// The one that may enter the outbox now.
    pub fn next(&self) -> Option<Payout> {
        let later = self.waiting.range((Bound::Excluded(self.last_served), Bound::Unbounded));
        let (_, queue) = later.chain(&self.waiting).next().filter(|_| self.in_outbox < MAX_IN_OUTBOX)?;
        queue.front().cloned()
    }
}
