//! When the switch looked for expired flights.
//!
//! A flight may end many rounds after it fell due. Whether the node stood still shows in the first of them alone.

use std::collections::VecDeque;

use tallow_wire::Time;

use super::MARGIN;

/// Oldest first, from the last before any flight was due. Never empty.
#[derive(Debug)]
pub(super) struct Looks(VecDeque<Time>);

impl Default for Looks {
    fn default() -> Self {
        Self([Time(0)].into())
    }
}

impl Looks {
    /// `due` is the earliest deadline that this look has left.
    pub fn note(&mut self, now: Time, due: Option<Time>) {
        self.0.push_back(now);
        while self.0.get(1).is_some_and(|next| due.is_none_or(|due| *next < due)) {
            self.0.pop_front();
        }
    }

    pub fn last(&self) -> Time {
        *self.0.back().expect("one is always kept")
    }

    /// A node that runs looks at a flight shortly before it is due, and ends it on time. So no peer can bring this about.
    pub fn stood_still_at(&self, deadline: Time, now: Time) -> bool {
        let (looked_at, seen_at) = self.around(deadline, now);
        let missed_look = seen_at >= deadline && looked_at + MARGIN < deadline;
        missed_look || seen_at > deadline + MARGIN
    }

    /// The last look before a deadline, and the first since, or else `now`.
    pub fn around(&self, deadline: Time, now: Time) -> (Time, Time) {
        let first = self.0.partition_point(|at| *at < deadline).max(1);
        (self.0[first - 1], self.0.get(first).copied().unwrap_or(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flight_that_waits_its_turn_is_judged_by_the_look_that_first_found_it_due() {
        let mut looks = Looks::default();
        for now in [10, 20, 30, 900] {
            looks.note(Time(now), Some(Time(15)));
        }
        let around = [15, 20, 21, 500, 950].map(|due| looks.around(Time(due), Time(999)));
        assert_eq!(around.map(|(a, b)| (a.0, b.0)), [(10, 20), (10, 20), (20, 30), (30, 900), (900, 999)]);
        looks.note(Time(999), None);
        assert_eq!(looks.0, [Time(999)]);
    }
}
