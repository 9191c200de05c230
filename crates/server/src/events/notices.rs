//! The latest events that move no money: a peer down, a hold low, a stale price.
//!
//! They stay out of the history, because a peer can cause them at will and the history only grows.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use crate::clock::since_1970;
use serde::{Deserialize, Serialize};
use tallow_engine::Event;
use tallow_wire::WallTime;
use tokio::sync::Notify;

/// The oldest makes way for a new one.
const MAX_NOTICES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// It starts from the clock, so that it also rises across a restart that forgot the last one.
    pub number: u64,
    pub at: WallTime,
    pub event: Event,
}

#[derive(Default)]
pub struct Notices {
    latest: Mutex<VecDeque<Notice>>,
    given: Notify,
}

impl Notices {
    /// Wakes no thread unless someone is waiting.
    pub fn add(&self, event: Event) {
        let now = since_1970();
        let mut latest = self.latest();
        let number = latest.back().map_or(0, |last| last.number + 1).max(now.as_micros() as u64);
        if latest.len() >= MAX_NOTICES {
            latest.pop_front();
        }
        latest.push_back(Notice { number, at: WallTime(0) + now, event });
        drop(latest);
        self.given.notify_waiters();
    }

    /// Takes back what an earlier process had, before any is added.
    pub fn restore(&self, notices: Vec<Notice>) {
        *self.latest() = notices.into();
    }

    pub fn last(&self) -> u64 {
        self.latest().back().map_or(0, |last| last.number)
    }

    /// Oldest first.
    pub fn after(&self, number: u64) -> Vec<Notice> {
        let latest = self.latest();
        latest.range(latest.partition_point(|notice| notice.number <= number)..).cloned().collect()
    }

    pub async fn given_after(&self, number: u64) {
        loop {
            let given = self.given.notified();
            if self.last() > number {
                return;
            }
            given.await;
        }
    }

    fn latest(&self) -> MutexGuard<'_, VecDeque<Notice>> {
        self.latest.lock().expect("nothing panics while it holds the notices")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_keeps_only_the_latest_and_each_has_its_own_number() {
        let notices = Notices::default();
        (0..3 * MAX_NOTICES).for_each(|_| notices.add(Event::StalePrice));
        let seen = notices.last();
        notices.add(Event::LossLimit);

        let all = notices.after(0);
        assert_eq!(all.len(), MAX_NOTICES);
        assert!(all.is_sorted_by(|earlier, later| earlier.number < later.number));
        assert_eq!(
            Vec::from_iter(notices.after(seen).into_iter().map(|notice| notice.event)),
            [Event::LossLimit]
        );
    }
}
