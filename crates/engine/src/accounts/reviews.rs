//! The reviews that are open. What is held is in its account's counters, and in neither its balance nor its statement.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_ledger::Line;
use tallow_money::{Method, Name, Total};
use tallow_wire::PublicKey;

use super::{Accounts, Cause, Key};
use crate::business::{Id, Review, ReviewCursor, ReviewState};
use crate::containers::snapshot::{OrdMap, snapshot};
use crate::settings::Account;
use crate::store::{Record, Side, entry_key};
use crate::types::history::{Activity, Payout};
use crate::types::refusal::Refusal;

/// An account has no more of these places than it leaves free.
const MAX_OPEN: usize = 65_536;

#[derive(Debug, Default)]
pub(crate) struct Reviews {
    open: OrdMap<ReviewCursor, Review>,
    /// How many are open, and how much of that is held.
    by_balance: BTreeMap<Key, (usize, Total)>,
    held: BTreeMap<Method, Total>,
    to_pay_out: BTreeMap<Key, Total>,
    /// The deposits that are held, by hub, sender and statement line.
    deposits: BTreeSet<(Name, Option<PublicKey>, u64, u32)>,
    /// Those on their way back, by hub and their refund's key.
    returning: BTreeMap<(Name, String), ReviewCursor>,
    awaiting_payout: BTreeSet<(Name, ReviewCursor)>,
    /// The payments whose status has changed in this round, each with whether that is by a final decision.
    pub news: Vec<(Id, bool)>,
}

impl Reviews {
    pub fn held(&self, account: Name, method: Method) -> Total {
        self.by_balance.get(&(account, method)).map_or(Total::ZERO, |(_, held)| *held)
    }

    pub fn to_pay_out(&self, account: Name, method: Method) -> Total {
        self.to_pay_out.get(&(account, method)).copied().unwrap_or_default()
    }

    pub(super) fn all_held_in(&self, method: Method) -> Total {
        self.held.get(&method).copied().unwrap_or_default()
    }

    /// Those that have any open.
    pub fn balances(&self) -> impl Iterator<Item = Key> {
        self.by_balance.keys().copied()
    }

    pub fn has_room(&self, account: Name, method: Method) -> bool {
        self.by_balance.get(&(account, method)).map_or(0, |(count, _)| *count) + self.open.len() < MAX_OPEN
    }

    /// In order, the lines of a hub's statement from this sender that are held.
    pub fn held_lines(&self, hub: Name, sender: PublicKey) -> impl Iterator<Item = (u32, u64)> {
        self.deposits
            .range((hub, Some(sender), 0, 0)..=(hub, Some(sender), u64::MAX, 0))
            .map(|(.., line, rewinds)| (*rewinds, *line))
    }

    /// The same from every other sender.
    pub fn other_held_lines(&self, hub: Name, sender: PublicKey) -> impl Iterator<Item = (u32, u64)> {
        let at_hub = self.deposits.range((hub, None, 0, 0)..).take_while(move |(at, ..)| *at == hub);
        at_hub.filter(move |(_, from, ..)| *from != Some(sender)).map(|(.., line, rewinds)| (*rewinds, *line))
    }

    pub fn first_held_line(&self, hub: Name) -> Option<u64> {
        self.deposits.iter().filter(|(at, ..)| *at == hub).map(|(_, _, line, _)| *line).min()
    }

    /// Oldest first.
    pub fn all_held(&self) -> impl Iterator<Item = &Review> {
        self.open.values().filter(|review| review.state == ReviewState::Held)
    }

    /// Oldest first.
    pub fn page_to_pay_out(&self, account: Name, after: Option<ReviewCursor>, limit: usize) -> Vec<Review> {
        let start = after.map_or(Bound::Included(ReviewCursor::default()), Bound::Excluded);
        let rest = self.awaiting_payout.range((start.map(|cursor| (account, cursor)), Bound::Unbounded));
        rest.take_while(|(of, _)| *of == account)
            .take(limit)
            .map(|(_, cursor)| self.open[cursor].clone())
            .collect()
    }

    /// The others, which are the operator's.
    pub fn page(&self, after: Option<ReviewCursor>, limit: usize) -> Vec<Review> {
        let rest = self.open.range((after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        rest.filter(|(_, review)| !review.awaits_payout())
            .take(limit)
            .map(|(_, review)| review.clone())
            .collect()
    }

    pub fn open_at(&self, cursor: ReviewCursor) -> Option<&Review> {
        self.open.get(&cursor)
    }

    pub fn all_open(&self) -> impl Iterator<Item = &Review> {
        self.open.values()
    }

    /// For a change that moves no money.
    pub fn amend(&mut self, cx: &mut Context<'_>, review: &Review) {
        let held = self.all_held_in(review.method);
        self.write(cx, review);
        assert_eq!(self.all_held_in(review.method), held, "only a posting changes what is held");
    }

    pub(super) fn write(&mut self, cx: &mut Context<'_>, review: &Review) {
        Record::Review(review.clone()).append(cx, Urgency::Now);
        Activity::Review(Box::new(review.clone()))
            .archive(cx, Review::entry_key(review.account, review.id.bytes));
        self.news.extend(review.payee.as_ref().map(|_| (review.id, review.state != ReviewState::Held)));
        self.replay(review.clone());
    }

    /// Ends the review that this refund was for, if there is one.
    pub fn note_paid(&mut self, cx: &mut Context<'_>, refund: &Payout) {
        if let Some(cursor) = self.returning.get(&(refund.method.hub(), refund.key.clone())) {
            self.amend(cx, &Review { state: ReviewState::Returned, ..self.open[cursor].clone() });
        }
    }

    pub(super) fn replay(&mut self, review: Review) {
        let held = |it: &Review| if it.state == ReviewState::Held { it.amount } else { Total::ZERO };
        // A deposit moves to another line if the hub loses it and it is made again.
        let line = |it: &Review| it.deposit.map(|at| (it.method.hub(), at.from, at.line, at.rewinds));
        self.open.get(&review.cursor()).and_then(line).inspect(|old| _ = self.deposits.remove(old));
        self.deposits.extend(line(&review).filter(|_| review.state == ReviewState::Held));
        if let Some(refund) = review.deposit.map(|it| (review.method.hub(), it.key(review.method.hub()))) {
            match review.state {
                ReviewState::Returning => self.returning.insert(refund, review.cursor()),
                _ => self.returning.remove(&refund),
            };
        }
        match review.awaits_payout() || review.awaits_return() {
            true => self.awaiting_payout.insert((review.account, review.cursor())),
            false => self.awaiting_payout.remove(&(review.account, review.cursor())),
        };
        let key = (review.account, review.method);
        let due = |it: &Review| if it.awaits_payout() { it.amount } else { Total::ZERO };
        let to_pay_out = self.to_pay_out.entry(key).or_default();
        *to_pay_out += due(&review);
        let (count, total) = self.by_balance.entry(key).or_default();
        let all = self.held.entry(review.method).or_default();
        *all += held(&review);
        if let Some(old) = self.open.remove(&review.cursor()) {
            *all -= held(&old);
            *to_pay_out -= due(&old);
            (*count, *total) = (*count - 1, *total - held(&old));
        }
        if matches!(review.state, ReviewState::Held | ReviewState::Returning) {
            (*count, *total) = (*count + 1, *total + held(&review));
            self.open.insert(review.cursor(), review);
        } else if *count == 0 {
            self.by_balance.remove(&key);
            self.to_pay_out.remove(&key);
        }
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> + use<> {
        snapshot(&self.open).map(|(_, review)| Record::Review(review))
    }
}

impl Accounts {
    pub fn has_room_for_review(&self, account: Name, method: Method) -> bool {
        !self.policies.is_screened(account) || self.reviews.has_room(account, method)
    }

    /// Whether the balance may grow by this much, whatever is held beside it.
    pub(super) fn has_room_to_release(
        &self,
        name: Name,
        account: &Account,
        method: Method,
        amount: Total,
    ) -> bool {
        let ceiling = account.ceiling.filter(|_| method == account.method).unwrap_or(Total::MAX);
        let (balance, arriving) = (self.balance(name, method), self.under_way(name, method).arriving());
        balance.credited + arriving + amount <= ceiling + balance.debited + self.reviews.held(name, method)
    }

    /// Ends the review of a held deposit if this line is its refund, which only books that were lost can have ordered.
    pub fn note_lost_return(&mut self, cx: &mut Context<'_>, method: Method, line: &Line) -> bool {
        let is_returned = |review: &&Review| {
            (review.state, review.method, review.amount) == (ReviewState::Held, method, line.posting.amount)
                && (review.deposit)
                    .is_some_and(|it| Payout::refund_key(method.hub(), it.rewinds, it.line) == line.key)
        };
        let Some(review) = self.reviews.open.values().find(is_returned).cloned() else { return false };
        let (held, review) = (Side::Held(review.account), Review { state: ReviewState::Returned, ..review });
        self.post(cx, held, Side::Hub, (method, review.amount), Cause::Review(&review));
        true
    }
}

impl Review {
    /// Where the history has the review of the entry with the key `subject`.
    pub fn entry_key(account: Name, subject: EntryKey) -> EntryKey {
        entry_key("review", account, &Id { bytes: subject }.to_string())
    }

    pub(crate) fn find(cx: &mut Context<'_>, account: Name, id: Id) -> Result<Self, Refusal> {
        match Activity::find(cx, &Self::entry_key(account, id.bytes)) {
            Some(Activity::Review(review)) => Ok(*review),
            _ => Err(Refusal::NotFound(format!("account {account} has no review with the id {id}"))),
        }
    }
}
