//! Payments that wait for the same thing, in an order that is fair between accounts.
//!
//! It is self-clocked fair queueing (Golestani, 1994): accounts that keep the line busy get equal parts of what it
//! rations, be that value or places. Payments that have begun go first.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_journal::EntryKey;
use tallow_money::{Name, Total};
use tallow_wire::Time;

use crate::recount::{Checked, agree};

/// A queue that lasts this long is a backlog. A shorter one is a hiccup, and refuses nothing.
pub(super) const MAX_DELAY: Duration = Duration::from_millis(500);
/// A payment that has begun goes before other accounts' for this long. After that it is a stream, and takes its turn.
const PRIORITY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    turn: Turn,
    number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Oldest(Time),
    /// These two say how much each account will have been served by then.
    Begun(Total),
    Fair(Total),
}

#[derive(Debug)]
pub(super) struct Line {
    waiting: BTreeMap<Place, (EntryKey, Name)>,
    shares: BTreeMap<Name, Share>,
    /// Begun payments go oldest first, so that few are part paid at once. That suits only a wait for room: among retries,
    /// the oldest are the likeliest to be hopeless.
    is_by_age: bool,
    served: Total,
    joined: u64,
    /// Unless it moves again.
    stops_at: Time,
    moving_since: Time,
    /// When to look at the front again, if nothing else happens.
    pub wake_at: Option<Time>,
}

#[derive(Debug, Default)]
struct Share {
    finish: Total,
    /// When each of the account's payments joined, by its number.
    since: BTreeMap<u64, Time>,
}

impl Line {
    pub fn new(now: Time, is_by_age: bool) -> Self {
        let (waiting, shares, served) = Default::default();
        Self {
            waiting,
            shares,
            is_by_age,
            served,
            joined: 0,
            stops_at: now + MAX_DELAY,
            moving_since: now,
            wake_at: None,
        }
    }

    pub fn join(
        &mut self,
        now: Time,
        key: EntryKey,
        account: Name,
        cost: Total,
        began_at: Option<Time>,
    ) -> Place {
        let share = self.shares.entry(account).or_default();
        share.finish = share.finish.max(self.served) + cost;
        self.joined += 1;
        share.since.insert(self.joined, now);
        let finish = share.finish;
        let turn = match began_at.map(|at| (at, now < at + PRIORITY)) {
            Some((at, is_young)) if self.is_by_age && (is_young || self.shares.len() == 1) => {
                Turn::Oldest(at)
            }
            Some((_, true)) => Turn::Begun(finish),
            _ => Turn::Fair(finish),
        };
        let place = Place { turn, number: self.joined };
        self.waiting.insert(place, (key, account));
        place
    }

    pub fn leave(&mut self, place: Place) {
        if let Turn::Fair(finish) = place.turn
            && self.front().is_some_and(|(front, _)| front == place)
        {
            self.served = self.served.max(finish);
        }
        let (_, account) = self.waiting.remove(&place).expect("a payment leaves only the line that it is in");
        let share = self.shares.get_mut(&account).expect("an account that waits has a share");
        share.since.remove(&place.number);
        if share.since.is_empty() {
            self.shares.remove(&account);
        }
    }

    pub fn waiting(&self) -> &BTreeMap<Place, (EntryKey, Name)> {
        &self.waiting
    }

    pub fn recount(&self) -> Checked {
        let kept =
            self.shares.iter().flat_map(|(account, it)| it.since.keys().map(|number| (*number, *account)));
        let counted = self.waiting.iter().map(|(place, (_, account))| (place.number, *account));
        agree(format_args!("each account's part of a line"), BTreeMap::from_iter(kept), counted.collect())
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn has(&self, account: Name) -> bool {
        self.shares.contains_key(&account)
    }

    pub fn front(&self) -> Option<(Place, EntryKey)> {
        self.waiting.first_key_value().map(|(place, (key, _))| (*place, *key))
    }

    /// What the line waits for is there, if only in part.
    pub fn note_movement(&mut self, now: Time) {
        if self.is_stopped(now) {
            self.moving_since = now;
        }
        (self.stops_at, self.wake_at) = (self.stops_at.max(now + MAX_DELAY), None);
    }

    /// A window's answers may all come together, so its line has not stopped if it moves once in each `round_trip`.
    pub fn allow_for(&mut self, now: Time, round_trip: Duration) {
        self.note_movement(now);
        self.stops_at = now + round_trip + MAX_DELAY;
    }

    pub fn is_stopped(&self, now: Time) -> bool {
        now >= self.stops_at
    }

    /// Time for which the line stood still does not count.
    pub fn wait_of_front(&self, now: Time) -> Duration {
        let front = self.waiting.first_key_value().filter(|_| !self.is_stopped(now));
        let since = front.map(|(place, (_, account))| self.shares[account].since[&place.number]);
        now.since(since.map_or(now, |since| self.moving_since.max(since)))
    }

    /// The admission test. As in CoDel, it looks at how long payments have waited and not at how many do. Time for
    /// which the line stood still does not count, so an outage refuses nothing. Nor does another account's backlog.
    pub fn is_overloaded(&self, now: Time, account: Name) -> bool {
        let front = self.waiting.first_key_value().and_then(|(_, (_, account))| self.shares.get(account));
        let shares = [self.shares.get(&account), front.filter(|share| share.since.len() == 1)];
        let oldest = shares.into_iter().flatten().filter_map(|share| share.since.values().next()).min();
        !self.is_stopped(now) && oldest.is_some_and(|since| now >= self.moving_since.max(*since) + MAX_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(text: &str) -> Name {
        text.parse().unwrap()
    }

    fn serve(line: &mut Line) -> u8 {
        let (place, key) = line.front().unwrap();
        line.leave(place);
        key[0]
    }

    #[test]
    fn accounts_get_equal_value_and_begun_payments_go_first() {
        let mut line = Line::new(Time(0), false);
        (0..100).for_each(|_| _ = line.join(Time(0), [1; 16], name("small"), Total(300), None));
        (0..3).for_each(|_| _ = line.join(Time(0), [2; 16], name("large"), Total(1_000), None));
        line.join(Time(0), [3; 16], name("small"), Total(300), Some(Time(0)));
        assert_eq!([0; 10].map(|_| serve(&mut line)), [3, 1, 1, 1, 2, 1, 1, 1, 2, 1]);
    }

    #[test]
    fn a_long_payment_goes_before_its_own_accounts_others_but_not_before_another_accounts() {
        let (mut line, now) = (Line::new(Time(0), true), Time(0) + PRIORITY);
        line.join(now, [1; 16], name("own"), Total(100), None);
        line.join(now, [2; 16], name("own"), Total(100), Some(now));
        line.join(now, [3; 16], name("own"), Total(100), Some(Time(0)));
        line.join(now, [4; 16], name("other"), Total(150), None);
        line.join(now, [5; 16], name("own"), Total(100), Some(Time(0)));
        assert_eq!([0; 5].map(|_| serve(&mut line)), [3, 2, 1, 4, 5]);
    }

    #[test]
    fn only_a_backlog_that_moves_refuses_and_only_the_account_that_made_it() {
        let (mut line, at) = (Line::new(Time(0), false), |ms: u64| Time(ms * 1_000));
        (0..100).for_each(|_| _ = line.join(at(0), [1; 16], name("heavy"), Total(1), None));
        assert!(!line.is_overloaded(at(5_000), name("heavy")), "an outage");
        let refused = [5_000, 5_400, 5_800].map(|ms| {
            line.note_movement(at(ms));
            line.is_overloaded(at(ms), name("heavy"))
        });
        assert_eq!(refused, [false, false, true]);
        assert!(!line.is_overloaded(at(5_800), name("light")));
    }
}
