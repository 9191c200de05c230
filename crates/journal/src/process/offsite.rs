//! How much of this run the backup has, for those who must [wait for it](crate::Journal::backed_up).

use std::time::Duration;

use tallow_wire::Time;

use crate::{BackedUp, Position};

/// A store that takes longer than this for a point is not waited for, until it has stored one again.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Offsite {
    stored: Option<Position>,
    /// What the keeper's latest snapshot has.
    pub offered: Option<Position>,
    wanted: Option<Position>,
    waiting_since: Option<Time>,
    is_down: bool,
    /// Somebody was told not to wait.
    pub was_passed_over: bool,
}

impl Offsite {
    pub fn has(&mut self, now: Time, position: Position) -> BackedUp {
        if Some(position) <= self.stored {
            return BackedUp::Yes;
        }
        // The oldest wish stands until it is met, so that later ones cannot put its point off.
        self.wanted = self.wanted.filter(|it| Some(*it) > self.offered).or(Some(position));
        self.is_down |= now >= *self.waiting_since.get_or_insert(now) + PATIENCE;
        self.was_passed_over |= self.is_down;
        if self.is_down { BackedUp::StoreIsDown } else { BackedUp::Soon }
    }

    pub fn wants_point(&self, committed: Position) -> bool {
        !self.is_down && self.offered < self.wanted && self.wanted <= Some(committed)
    }

    pub fn end_point(&mut self, is_stored: bool) {
        (self.is_down, self.waiting_since) = (!is_stored, None);
        if is_stored {
            self.stored = self.offered;
        }
    }
}
