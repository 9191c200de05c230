//! How much of this run the backup has, for those who must [wait for it](crate::Journal::backed_up).

use std::time::Duration;

use tallow_wire::Time;

use crate::{BackedUp, Position};

/// Once a point that somebody waits for has taken this long, they are told that the store is down.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub struct Offsite {
    stored: Option<Position>,
    /// What the keeper's latest snapshot has.
    pub offered: Option<Position>,
    wanted: Option<Position>,
    waiting_since: Option<Time>,
    has_failed: bool,
}

impl Offsite {
    /// The journal says whether there is a backup. To an instance whose config names none, its store is down.
    pub fn of(has_keeper: bool, is_backed_up: bool) -> Option<Self> {
        (has_keeper || is_backed_up).then(|| Self { has_failed: !has_keeper, ..Self::default() })
    }

    pub fn has(&mut self, now: Time, position: Position) -> BackedUp {
        if Some(position) <= self.stored {
            return BackedUp::Yes;
        }
        // The oldest wish stands until it is met, so that later ones cannot put its point off.
        self.wanted = self.wanted.filter(|it| Some(*it) > self.offered).or(Some(position));
        let is_late = now >= *self.waiting_since.get_or_insert(now) + PATIENCE;
        if self.has_failed || is_late { BackedUp::StoreIsDown } else { BackedUp::Soon }
    }

    pub fn wants_point(&self, committed: Position) -> bool {
        !self.has_failed && self.offered < self.wanted && self.wanted <= Some(committed)
    }

    pub fn end_point(&mut self, is_stored: bool) {
        (self.has_failed, self.waiting_since) = (!is_stored, None);
        if is_stored {
            self.stored = self.offered;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_store_is_hurried_until_it_has_the_position() {
        let (mut offsite, order) = (Offsite::default(), Position(7));
        assert_eq!(offsite.has(Time(0), order), BackedUp::Soon);
        assert_eq!(offsite.has(Time(0) + PATIENCE, order), BackedUp::StoreIsDown);
        assert!(offsite.wants_point(order));
        offsite.offered = Some(order);
        offsite.end_point(true);
        assert_eq!(offsite.has(Time(0) + 2 * PATIENCE, order), BackedUp::Yes);
    }

    #[test]
    fn a_config_without_the_journals_backup_lets_nothing_pass() {
        assert_eq!(Offsite::of(false, true).unwrap().has(Time(0), Position(1)), BackedUp::StoreIsDown);
    }
}
