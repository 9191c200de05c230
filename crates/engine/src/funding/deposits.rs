//! The node's statement at one hub: when to read on, and what each line means for the books.
//!
//! What a line leads to commits with its number, so it happens once.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_journal::{Context, EntryKey};
use tallow_ledger::{DepositReport, Line, Movement, Order, PAGE, Posting, Trace};
use tallow_money::{Method, Name, Total};
use tallow_wire::{PublicKey, Time};

use super::Parts;
use super::crumbs::Crumbs;
use super::lost_refunds::LostRefunds;
use super::outbox::{NoRoom, Outbox, key_of, repeated_refund};
use super::trail::Trail;
use super::untraced_payouts::PayoutSearch;
use crate::accounts::{Accounts, Cause};
use crate::business::key_of_line;
use crate::business::{HubDeposit, Id, Review, ReviewState};
use crate::store::{HubProgress, LostLine, Side, Step, entry_key};
use crate::types::history::{Credit, Payout, PayoutState, own_account};

/// The wait after the statement's end, so that a trickle of lines shares pages.
const PACE: Duration = Duration::from_millis(50);
/// The same after transfers that were added up, so that a flood of them makes few rows.
const FLOOD_PACE: Duration = Duration::from_secs(1);
/// The wait after a line that could not be acted on.
const REREAD_AFTER: Duration = Duration::from_secs(2);
const MAX_SENT_BACK_AT_ONCE: usize = 256;
const MAY_REPEAT: &str = "the hub has lost a deposit of this amount that the account had before the node's upgrade. \
    Release this one if it is another. Return it if it is the same: nothing is then sent back";
const MAY_BE_SPENT: &str = "the account is missing or full, and the books that were lost may have credited this deposit. \
    Release it if they had. Return it if they had not";

/// Whose money a transfer turned out to be.
#[derive(PartialEq, Eq)]
pub enum Owner {
    Customer,
    Sender,
    /// The books have it from a line that the hub has lost.
    Repeat,
    Node,
}

/// What became of a movement on a line that the hub has lost. Its repeat ends the same way.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FirstOutcome {
    Booked,
    WentBack,
}

/// What is known of the statement on one connection.
#[derive(Default)]
pub struct Deposits {
    /// Whose deposits the hub wants a report on.
    pub operator: Option<PublicKey>,
    /// Every key that was ever the operator's, if there are several.
    pub operators: Vec<PublicKey>,
    /// See [`HubProgress`] for both.
    untraced_lines: u64,
    last_doubted: u64,
    pub lost_refunds: LostRefunds,
    pub search: Option<PayoutSearch>,
    pub last_line: u64,
    pub owes_report: bool,
    pub next_request: Time,
    /// Lines in an asset that the node has no method for, whose refund the hub has answered.
    sent_back: BTreeSet<u64>,
}

impl Deposits {
    /// The hub has been found sound.
    pub fn begin(&mut self, operator: PublicKey, progress: &HubProgress) {
        (self.operator, self.owes_report) = (Some(operator), progress.line > 0);
        (self.untraced_lines, self.last_doubted) = (progress.untraced_lines, progress.doubted.last);
        self.search = progress.seeks_payouts.then(|| PayoutSearch::up_to(progress.line));
        if progress.is_in_doubt() {
            self.lost_refunds = LostRefunds::among(progress.doubted);
        }
    }

    pub fn due(&self, read: u64) -> Option<Time> {
        match self.operator {
            Some(_) if self.owes_report => Some(Time(0)),
            Some(_) => self.next_after(read).map(|_| self.next_request),
            None => None,
        }
    }

    /// The line after which to read on. No more are booked during a search, or before they have been read ahead.
    pub fn next_after(&self, booked: u64) -> Option<u64> {
        match &self.search {
            Some(search) => search.next(),
            None => self.lost_refunds.next().or((self.last_line > booked).then_some(booked)),
        }
    }

    pub fn searches_history(&self) -> bool {
        self.search.as_ref().is_some_and(|search| search.next().is_none())
    }

    pub fn take_report<'a>(
        &mut self,
        read: u64,
        outboxes: impl Iterator<Item = &'a Outbox> + Clone,
        (hub, accounts, trail): (Name, &Accounts, &Trail),
    ) -> Option<DepositReport> {
        let operator = self.operator.filter(|_| std::mem::take(&mut self.owes_report))?;
        // The number of a line that the hub has lost is another's now.
        let present = |(rewinds, line)| trail.is_kept((rewinds, line)).then_some(line);
        let (mut returning, mut held) = (Vec::new(), Vec::new());
        for key in BTreeSet::from_iter(self.operators.iter().copied().chain([operator])) {
            returning
                .extend(outboxes.clone().flat_map(|outbox| outbox.lines_owed_to(key)).filter_map(present));
            held.extend(accounts.reviews.held_lines(hub, key).filter_map(present).take(PAGE + 1));
        }
        returning.sort_unstable();
        held.sort_unstable();
        // A list that is cut short says nothing of the lines after it.
        let left_out = [&returning, &held].into_iter().filter_map(|lines| lines.get(PAGE)).min();
        let read = left_out.map_or(read, |first| read.min(first - 1));
        returning.truncate(PAGE);
        held.truncate(PAGE);
        // A hub of an earlier release names the operator's other keys late. So others' lines fill the room that is left.
        let others = outboxes.flat_map(|outbox| outbox.lines_owed_to_others(operator)).filter_map(present);
        returning.extend(others.take(PAGE - returning.len()));
        held.extend(
            accounts.reviews.other_held_lines(hub, operator).filter_map(present).take(PAGE - held.len()),
        );
        Some(DepositReport { read, returning, held })
    }

    pub fn page_ended(&mut self, now: Time, lines: usize, is_flood: bool) {
        let pace = if is_flood { FLOOD_PACE } else { PACE };
        self.next_request = self.next_request.max(if lines < PAGE { now + pace } else { now });
    }

    pub fn pause(&mut self, now: Time) {
        self.next_request = now + REREAD_AFTER;
    }

    fn is_operator(&self, key: PublicKey) -> bool {
        Some(key) == self.operator || self.operators.contains(&key)
    }

    /// The operator's idempotency keys outlive its own key, so its movements are named without that.
    pub fn name_of(&self, hub: Name, line: &Line) -> EntryKey {
        Step::name_of(hub, line, line.posting.from.filter(|from| !self.is_operator(*from)))
    }

    /// `None` unless this movement was on a line that the hub has lost.
    pub fn first_outcome(
        &self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        (hub, trail): (Name, &Trail),
        line: &Line,
    ) -> Option<FirstOutcome> {
        // The node may have read it before it knew its sender for the operator.
        let from = line.posting.from;
        let keys = self.operators.iter().filter(|_| from.is_some_and(|from| self.is_operator(from)));
        let senders = keys.map(|key| Some(*key)).chain([from]);
        let names = senders.map(|sender| Step::name_of(hub, line, sender));
        let lost = trail.lost(cx, std::iter::once_with(|| self.name_of(hub, line)).chain(names));
        let LostLine { rewinds, line: number, went_back } = lost?;
        let id = |account| Id { bytes: entry_key("deposit", account, &key_of_line(hub, rewinds, number)) };
        Some(match line.memo.and_then(|account| Review::find(cx, account, id(account)).ok()) {
            _ if went_back => FirstOutcome::WentBack,
            Some(review) if review.state == ReviewState::Held => {
                let deposit = Some(HubDeposit { line: line.number, from, rewinds: trail.rewinds() });
                parts.accounts.reviews.amend(cx, &Review { deposit, ..review });
                FirstOutcome::Booked
            }
            // It was itself taken for a repeat, so nothing went back.
            Some(review) if review.state != ReviewState::Released && review.id.is_possible_repeat(cx) => {
                return None;
            }
            Some(review) if review.state != ReviewState::Released => FirstOutcome::WentBack,
            _ => FirstOutcome::Booked,
        })
    }

    /// A transfer goes to the customer that its memo names, or back to its sender if that cannot be. Without a memo it
    /// is the node's own, unless it is a payout that has come back.
    pub fn book(
        &self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        (outbox, crumbs, trail): (&mut Outbox, &mut Crumbs, &Trail),
        method: Method,
        (line, went_back): (&Line, bool),
    ) -> Result<Owner, NoRoom> {
        let row = line.memo.and_then(|memo| outbox.refunds.take_row(line.posting.from, memo));
        let Posting { from, amount, .. } = line.posting;
        if self.lost_refunds.contains(line.number) {
            parts.accounts.post(cx, Side::Hub, Side::Equity, (method, amount), Cause::LostRecords);
            return Ok(Owner::Sender);
        }
        let (key, at) = (key_of_line(method.hub(), trail.rewinds(), line.number), cx.now.wall);
        let deposit = HubDeposit { line: line.number, from, rewinds: trail.rewinds() };
        let entry = entry_key("deposit", line.memo.unwrap_or_else(own_account), &key);
        // Also for an account that has closed since, but for none of the names that a sender may invent.
        let may_repeat = line.memo.is_some_and(|account| {
            trail.has_lost_any(self.untraced_lines)
                && parts.accounts.has_books(cx, account)
                && trail.untraced(cx, self.untraced_lines, account, (method, amount)).is_some()
        });
        let has_room = |name| {
            parts.customers.get(&name).is_some_and(|account| {
                amount + crumbs.due_to(name, method) <= parts.accounts.room(name, account, method)
            }) && parts.accounts.has_room_for_review(name, method)
        };
        let is_operators = from.is_some_and(|from| self.is_operator(from));
        let is_dust = !is_operators && amount < (parts.dust_of)(method.asset());
        let may_be_spent = match line.memo.filter(|it| line.number <= self.last_doubted && !has_room(*it)) {
            Some(account) if parts.accounts.reviews.has_room(account, method) => true,
            Some(_) if !is_dust => return Err(NoRoom),
            _ => false,
        };
        let doubt = may_repeat.then_some(MAY_REPEAT).or(may_be_spent.then_some(MAY_BE_SPENT));
        match (line.memo, line.trace) {
            (Some(account), _) if !went_back && (doubt.is_some() || has_room(account)) => {}
            (Some(memo), trace) => {
                let (account, state) = (own_account(), PayoutState::Pending);
                let refund = Payout { account, key, method, amount, to: from, memo: None, at, state };
                if went_back {
                    repeated_refund(key_of(&refund)).write(cx, &true);
                }
                if is_operators {
                    outbox.refund_listed(cx, refund)?;
                } else if trace == Some(Trace::Wanted) {
                    outbox.refund_apart(cx, refund)?;
                } else {
                    outbox.refund_in_row(cx, refund, (memo, row))?;
                }
                parts.accounts.post(cx, Side::Hub, Side::Payouts, (method, amount), Cause::Refund);
                return Ok(Owner::Sender);
            }
            (None, Some(Trace::Returns(payout)))
                if outbox.came_back(cx, parts, payout, (method, amount), deposit) =>
            {
                return Ok(Owner::Customer);
            }
            (None, _) => {}
        }
        if let Some(account) =
            line.memo.filter(|it| doubt.is_some() || parts.accounts.policies.is_screened(*it))
        {
            let mut review = Review::new(Id { bytes: entry }, account, method, amount, at);
            if let Some(doubt) = doubt {
                tracing::error!(%account, %method, %amount, "a deposit is held for review: {doubt}");
                review.memo = doubt.into();
            }
            if may_repeat {
                review.id.mark_as_possible_repeat(cx);
            }
            review.deposit = Some(deposit);
            parts.accounts.post(cx, Side::Hub, Side::Held(account), (method, amount), Cause::Review(&review));
            return Ok(Owner::Customer);
        }
        if !(is_dust && crumbs.add(cx.now.time, (line.memo, method), &key, amount)) {
            book_credit(cx, parts, line.memo, key, method, amount);
        }
        Ok(if line.memo.is_some() { Owner::Customer } else { Owner::Node })
    }

    /// The refunds for a run of lines whose asset makes no method with this node's name for the hub. The books cannot
    /// even record them, so the statement is read no further until the hub has.
    pub fn unnameable_refunds(
        &self,
        (hub, trail): (Name, &Trail),
        own: PublicKey,
        lines: &[Line],
    ) -> Vec<Order> {
        let refund = |line: &Line| {
            let Posting { from, to, asset, amount } = line.posting;
            let is_due = to == Some(own) && line.memo.is_some() && !self.sent_back.contains(&line.number);
            let to = from.filter(|_| is_due && Method::new(asset.as_str(), hub.as_str()).is_err())?;
            let key = Payout::refund_key(hub, trail.rewinds(), line.number);
            Some(Order::Move { key, movement: Movement::Refund { to, asset, amount, line: line.number } })
        };
        lines.iter().filter_map(refund).take(MAX_SENT_BACK_AT_ONCE).collect()
    }

    pub fn note_sent_back(&mut self, now: Time, line: u64) {
        self.sent_back.insert(line);
        self.next_request = now;
    }

    pub fn take_sent_back(&mut self, line: u64) -> bool {
        self.sent_back.remove(&line)
    }
}

/// For the customer that the memo names, or else the node.
pub fn book_credit(
    cx: &mut Context<'_>,
    parts: &mut Parts<'_>,
    memo: Option<Name>,
    key: String,
    method: Method,
    amount: Total,
) {
    let account = memo.unwrap_or_else(own_account);
    let (to, credit) =
        (memo.map_or(Side::Equity, Side::Customer), Credit { account, key, method, amount, at: cx.now.wall });
    parts.accounts.post(cx, Side::Hub, to, (method, amount), Cause::Deposit(&credit));
}
