//! The requests that wait for the logic, in a line for each party. The lines take turns, and each is limited by itself,
//! so a party that floods the node delays and is refused only its own requests.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use tallow_engine::{Change, Request, business};
use tallow_money::Name;

/// For all parties together. One holds no more than it leaves free.
pub const MAX_QUEUED: usize = 65_536;
/// What a party may hold however full the queue is.
const MIN_SHARE: usize = 64;
/// A party whose oldest request has waited this long is refused more.
const MAX_WAIT: Duration = Duration::from_millis(500);
const REQUESTS_PER_TURN: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    Operator,
    Account(Name),
    /// Connectors change routes in bulk.
    Routes,
    /// All who ask about incoming payments.
    Strangers,
}

pub trait FromParty {
    fn party(&self) -> Party;
}

impl FromParty for () {
    fn party(&self) -> Party {
        Party::Operator
    }
}

impl FromParty for Request {
    fn party(&self) -> Party {
        match *self {
            Self::Pay { ref order, .. }
            | Self::PayOutside { ref order, .. }
            | Self::CheckOrder(ref order) => Party::Account(order.account),
            Self::PayPrepared { ref order, .. } => Party::Account(order.order().account),
            Self::Payment { account, .. }
            | Self::Pending { account: Some(account), .. }
            | Self::Payout { account, .. }
            | Self::Send { account, .. }
            | Self::LateFulfill { account, .. }
            | Self::Account(account) => Party::Account(account),
            Self::Defaulted(ref request) => request.party(),
            Self::Business(business::Request::Incoming(_)) => Party::Strangers,
            Self::Business(ref request) => request.customer().map_or(Party::Operator, Party::Account),
            Self::Change(Change::Route(..)) | Self::LearnRoute(..) => Party::Routes,
            _ => Party::Operator,
        }
    }
}

pub struct FairQueue<T> {
    /// These go before all others.
    urgent: VecDeque<T>,
    /// None is empty.
    lines: HashMap<Party, VecDeque<(Instant, T)>>,
    turns: VecDeque<Party>,
    in_lines: usize,
}

impl<T> FairQueue<T> {
    pub fn new() -> Self {
        Self { urgent: VecDeque::new(), lines: HashMap::new(), turns: VecDeque::new(), in_lines: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.in_lines == 0
    }

    /// Takes all of the items or none, and says which.
    pub fn push(&mut self, now: Instant, party: Party, items: impl ExactSizeIterator<Item = T>) -> bool {
        let line = self.lines.get(&party);
        let is_late = line.is_some_and(|line| now.saturating_duration_since(line[0].0) >= MAX_WAIT);
        let left_free = MAX_QUEUED.saturating_sub(self.in_lines + items.len());
        if is_late || line.map_or(0, VecDeque::len) + items.len() > left_free.max(MIN_SHARE) {
            return false;
        }
        if items.len() > 0 {
            self.turns.extend(line.is_none().then_some(party));
            self.in_lines += items.len();
            self.lines.entry(party).or_default().extend(items.map(|item| (now, item)));
        }
        true
    }

    pub fn push_urgent(&mut self, items: impl Iterator<Item = T>) {
        self.urgent.extend(items);
    }

    /// All that is urgent, and whole turns until there are at least `wanted` items.
    pub fn take(&mut self, wanted: usize) -> Vec<T> {
        let mut taken = Vec::from(std::mem::take(&mut self.urgent));
        let wanted = wanted.saturating_add(taken.len());
        while let Some(party) = self.turns.pop_front_if(|_| taken.len() < wanted) {
            let line = self.lines.get_mut(&party).expect("a party with a turn has a line");
            let turn = line.len().min(REQUESTS_PER_TURN);
            taken.extend(line.drain(..turn).map(|(_, item)| item));
            self.in_lines -= turn;
            if line.is_empty() {
                self.lines.remove(&party);
            } else {
                self.turns.push_back(party);
            }
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::*;

    fn account(number: usize) -> Party {
        Party::Account(number.to_string().parse().unwrap())
    }

    #[test]
    fn a_flood_is_refused_while_others_are_taken_and_served_within_a_turn() {
        let (mut queue, now) = (FairQueue::new(), Instant::now());
        while queue.push(now, account(0), repeat_n("flood", 1)) {}
        assert_eq!(queue.in_lines, MAX_QUEUED / 2);
        assert!(queue.push(now + MAX_WAIT, account(1), repeat_n("rent", 1)));
        assert_eq!(queue.take(2 * REQUESTS_PER_TURN)[REQUESTS_PER_TURN], "rent");

        assert!(queue.push(now, account(0), repeat_n("flood", 1)));
        assert!(!queue.push(now + MAX_WAIT, account(0), repeat_n("flood", 1)));
    }

    #[test]
    fn no_number_of_accounts_shuts_out_the_operator() {
        let (mut queue, now) = (FairQueue::new(), Instant::now());
        for number in 0..100 {
            while queue.push(now, account(number), repeat_n((), 1)) {}
        }
        assert!(queue.in_lines < MAX_QUEUED + 100 * MIN_SHARE);
        assert!(queue.push(now, Party::Operator, repeat_n((), MIN_SHARE)));
    }
}
