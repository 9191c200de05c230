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
use super::outbox::{NoRoom, Outbox};
use super::refunds::{Merge, key_of_line};
use crate::accounts::Accounts;
use crate::business::{HubDeposit, Id, Review, ReviewState};
use crate::history::{Activity, Credit, Payout, PayoutState, own_account};
use crate::store::entry_key;

/// The wait after the statement's end, so that a trickle of lines shares pages.
const PACE: Duration = Duration::from_millis(50);
/// The same after transfers that were added up, so that a flood of them makes few rows.
const FLOOD_PACE: Duration = Duration::from_secs(1);
/// The wait after a line that could not be acted on.
const REREAD_AFTER: Duration = Duration::from_secs(2);
const MAX_SENT_BACK_AT_ONCE: usize = 256;

/// Whose money a transfer turned out to be.
#[derive(PartialEq, Eq)]
pub enum Owner {
    Customer,
    Sender,
    Node,
}

/// What is known of the statement on one connection.
#[derive(Default)]
pub struct Deposits {
    /// Whose deposits the hub wants a report on.
    pub operator: Option<PublicKey>,
    pub rewinds: u32,
    pub kept_lines: u64,
    pub last_line: u64,
    pub owes_report: bool,
    pub next_request: Time,
    /// Lines in an asset that the node has no method for, whose refund the hub has answered.
    sent_back: BTreeSet<u64>,
}

impl Deposits {
    pub fn due(&self, read: u64) -> Option<Time> {
        match self.operator {
            Some(_) if self.owes_report => Some(Time(0)),
            Some(_) if self.last_line > read => Some(self.next_request),
            _ => None,
        }
    }

    pub fn take_report<'a>(
        &mut self,
        read: u64,
        outboxes: impl Iterator<Item = &'a Outbox> + Clone,
        (hub, accounts): (Name, &Accounts),
    ) -> Option<DepositReport> {
        let operator = self.operator.filter(|_| std::mem::take(&mut self.owes_report))?;
        // The number of a line that the hub has lost is another's now.
        let present = |(rewinds, line)| (rewinds == self.rewinds || line <= self.kept_lines).then_some(line);
        let mut returning: Vec<_> =
            outboxes.clone().flat_map(|outbox| outbox.lines_owed_to(operator)).filter_map(present).collect();
        returning.sort_unstable();
        let mut held: Vec<_> =
            accounts.reviews.held_lines(hub, operator).filter_map(present).take(PAGE + 1).collect();
        // A list that is cut short says nothing of the lines after it.
        let left_out = [&returning, &held].into_iter().filter_map(|lines| lines.get(PAGE)).min();
        let read = left_out.map_or(read, |first| first - 1);
        returning.truncate(PAGE);
        held.truncate(PAGE);
        // The operator has had other keys, and may have a new one by now. So others' lines fill the room that is left.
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

    /// A transfer goes to the customer that its memo names, or back to its sender if that cannot be. Without a memo it
    /// is the node's own, unless it is a payout that has come back.
    pub fn book(
        &self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        (outbox, crumbs): (&mut Outbox, &mut Crumbs),
        method: Method,
        line: &Line,
    ) -> Result<Owner, NoRoom> {
        let (key, at) = (key_of_line(method.hub(), self.rewinds, line.number), cx.now.wall);
        let Posting { from, amount, .. } = line.posting;
        let deposit = HubDeposit { line: line.number, from, rewinds: self.rewinds };
        // A customer's is named after the transfer and not its line, since one that a hub has lost may be made again.
        let (account, transfer) = (line.memo.unwrap_or_else(own_account), u128::from_le_bytes(line.key));
        let sender = from.map(|from| from.to_string()).unwrap_or_default();
        let named = line
            .memo
            .map(|_| entry_key("transfer", account, &format!("{}/{sender}/{transfer}", method.hub())));
        let earlier = named.filter(|_| self.rewinds > 0).and_then(|entry| kept_under(cx, entry, account));
        if earlier == Some((method, amount)) {
            tracing::warn!(%method, %amount, "a transfer that the hub lost has been made again, and needs no making good");
            return Ok(Owner::Customer);
        }
        // The name may belong to another sum, or to one that went back.
        let entry =
            named.filter(|_| earlier.is_none()).unwrap_or_else(|| entry_key("deposit", account, &key));
        let has_room = |name| {
            parts.customers.get(&name).is_some_and(|account| {
                amount + crumbs.due_to(name, method) <= parts.accounts.room(name, account, method)
            }) && parts.accounts.has_room_for_review(name, method)
        };
        match (line.memo, line.trace) {
            (Some(account), _) if has_room(account) => {}
            (Some(_), trace) => {
                let (account, state) = (own_account(), PayoutState::Pending);
                let refund = Payout { account, key, method, amount, to: from, memo: None, at, state };
                let merge = if from == self.operator { Merge::Never } else { Merge::Freely };
                if merge == Merge::Freely && trace == Some(Trace::Wanted) {
                    outbox.refund_apart(cx, refund)?;
                } else {
                    outbox.refund(cx, outbox.refunds.added_up(refund, merge).ok_or(NoRoom)?);
                }
                return Ok(Owner::Sender);
            }
            (None, Some(Trace::Returns(payout)))
                if outbox.came_back(cx, parts, payout, (method, amount), deposit) =>
            {
                return Ok(Owner::Customer);
            }
            (None, _) => {}
        }
        if let Some(account) = line.memo.filter(|account| parts.accounts.policies.is_screened(*account)) {
            parts.accounts.credit(cx, account, method, amount);
            let review = Review::new(Id { bytes: entry }, account, method, amount, at);
            parts.accounts.reviews.write(cx, &Review { deposit: Some(deposit), ..review });
            return Ok(Owner::Customer);
        }
        let is_dust = from != self.operator && amount < (parts.dust_of)(method.asset());
        if !(is_dust && crumbs.add(cx.now.time, (line.memo, method), &key, amount)) {
            book_credit(cx, parts, line.memo, (key, entry), method, amount);
        }
        Ok(if line.memo.is_some() { Owner::Customer } else { Owner::Node })
    }

    /// The refunds for a run of lines whose asset makes no method with this node's name for the hub. The books cannot
    /// even record them, so the statement is read no further until the hub has.
    pub fn unnameable_refunds(&self, hub: Name, own: PublicKey, lines: &[Line]) -> Vec<Order> {
        let refund = |line: &Line| {
            let Posting { from, to, asset, amount } = line.posting;
            let is_due = to == Some(own) && line.memo.is_some() && !self.sent_back.contains(&line.number);
            let to = from.filter(|_| is_due && Method::new(asset.as_str(), hub.as_str()).is_err())?;
            let key = Payout::refund_key(hub, self.rewinds, line.number);
            Some(Order::Move { key, movement: Movement::Refund { to, asset, amount, line: line.number } })
        };
        lines.iter().filter_map(refund).take(MAX_SENT_BACK_AT_ONCE).collect()
    }

    /// The refund of a line that the hub has lost names none.
    pub fn forget_lost_line(&self, hub: Name, order: &mut Order) {
        if let Order::Move { key, movement: Movement::Refund { line, .. } } = order
            && self.rewinds > 0
            && *line > self.kept_lines
            && *key != Payout::refund_key(hub, self.rewinds, *line)
        {
            *line = 0;
        }
    }

    pub fn note_sent_back(&mut self, now: Time, line: u64) {
        self.sent_back.insert(line);
        self.next_request = now;
    }

    pub fn take_sent_back(&mut self, line: u64) -> bool {
        self.sent_back.remove(&line)
    }
}

/// What the account has, or has held for it, of the deposit with this name.
fn kept_under(cx: &mut Context<'_>, entry: EntryKey, account: Name) -> Option<(Method, Total)> {
    if let Some(Activity::Credit(credit)) = Activity::find(cx, &entry) {
        return Some((credit.method, credit.amount));
    }
    let review = Review::find(cx, account, Id { bytes: entry }).ok()?;
    let went_back = matches!(review.state, ReviewState::Returning | ReviewState::Returned);
    Some((review.method, if went_back { Total::ZERO } else { review.amount }))
}

/// For the customer that the memo names, or else the node.
pub fn book_credit(
    cx: &mut Context<'_>,
    parts: &mut Parts<'_>,
    memo: Option<Name>,
    (key, entry): (String, EntryKey),
    method: Method,
    amount: Total,
) {
    let booking = memo.map(|account| {
        parts.accounts.credit(cx, account, method, amount);
        parts.accounts.booking(account, method, amount)
    });
    let account = memo.unwrap_or_else(own_account);
    Activity::Credit(Credit { account, key, method, amount, at: cx.now.wall }).book(cx, entry, booking);
}
