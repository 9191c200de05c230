//! When one copy of the log is written to, and whether it keeps up.

use std::time::Duration;

use tallow_wire::{Time, earliest};

/// A copy that has taken this long over a write loses its place to the next.
const LATE: Duration = Duration::from_millis(25);
/// On a busy machine all copies are slow, and more syncs would not help it. So a late one has also taken this many times
/// what the quickest mirror usually does, or as long as this.
const LATE_OVER_USUAL: u32 = 5;
const SURELY_LATE: Duration = Duration::from_millis(100);
/// The usual time is an average of about this many writes.
const RECENT: u32 = 16;
/// A copy that no commit waits for is written to this often, or once this much has gathered.
const LAZY: Duration = Duration::from_secs(1);
const LAZY_BYTES: usize = 256 << 10;
/// How long a late copy stays last in line. It outlasts `LAZY`, so a slow copy stays there.
const PENALTY: Duration = Duration::from_secs(3);
/// But only while it usually takes this many times what the quickest mirror does. One stall of a mirror would otherwise
/// have all its journals sync their own disks for that long, just when their machines are fullest.
const SLOW_OVER_USUAL: u32 = 2;

/// A round trip under this is not told apart from the waits of a busy machine.
const FAR: Duration = Duration::from_millis(50);
/// A longer one is an outage, not a distance.
const MAX_DISTANCE: Duration = Duration::from_secs(1);
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// A copy that lacks what is this old is shown as behind.
const BEHIND: Duration = Duration::from_secs(3);

const _: () = assert!(BEHIND.as_millis() > LAZY.as_millis() + MAX_DISTANCE.as_millis());

/// Best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Prompt,
    WasLate,
    /// With its round trip, in whole [`FAR`]s.
    Far(u128),
    Late,
}

#[derive(Default)]
pub struct Pace {
    /// Since when the copy has had a write in flight and made no progress.
    pub waiting_since: Option<Time>,
    durable_tip: u64,
    /// How long it takes to make progress, beyond its distance.
    pub usual: Duration,
    patience: Duration,
    late: bool,
    is_slow: bool,
    forgiven_at: Time,
    /// Since when there are batches that it has not been given.
    behind_since: Option<Time>,
    behind_bytes: usize,
    /// The last few, of which the least has the least waiting in it.
    round_trips: [Option<Duration>; 3],
    pinged_at: Time,
    /// As a mirror has said, if its disk is slow.
    pub sync_time: Duration,
    /// For how many writes in a row it has said so.
    slow_writes: u32,
}

/// Whether a copy gets, in good time, all that it is meant to hold: the log's last batch and the archive's length.
#[derive(Default)]
pub struct Backlog {
    /// What it lacked at some time.
    goal: Option<(Time, [u64; 2])>,
    met_last_goal: bool,
}

impl Backlog {
    pub fn caught_up() -> Self {
        Self { goal: None, met_last_goal: true }
    }

    pub fn observe(&mut self, now: Time, held: Option<[u64; 2]>, wanted: [u64; 2]) {
        let holds = |goal: [u64; 2]| held.is_some_and(|held| held[0] >= goal[0] && held[1] >= goal[1]);
        if holds(wanted) {
            (self.goal, self.met_last_goal) = (None, true);
            return;
        }
        if let Some((since, _)) = self.goal.take_if(|(_, goal)| holds(*goal)) {
            self.met_last_goal = now < since + BEHIND;
        }
        self.goal.get_or_insert((now, wanted));
    }

    pub fn is_short(&self, now: Time) -> bool {
        self.met_last_goal && self.goal.is_none_or(|(since, _)| now < since + BEHIND)
    }
}

impl Pace {
    /// `quickest` is the least [`Pace::usual`] of the mirrors.
    pub fn observe(&mut self, now: Time, durable_tip: u64, in_flight: bool, quickest: Duration) {
        self.patience = (quickest * LATE_OVER_USUAL).clamp(LATE, SURELY_LATE);
        let is_late = |pace: &Self| pace.late_at().is_some_and(|at| now >= at);
        if is_late(self) {
            self.forgiven_at = now + PENALTY;
        }
        if let Some(since) = self.waiting_since.filter(|_| durable_tip != self.durable_tip) {
            let took = now.since(since).saturating_sub(self.distance()).min(SURELY_LATE);
            self.usual = (self.usual * (RECENT - 1) + took) / RECENT;
            self.slow_writes = if self.sync_time.is_zero() { 0 } else { self.slow_writes.saturating_add(1) };
        }
        if durable_tip != self.durable_tip || !in_flight {
            (self.durable_tip, self.waiting_since) = (durable_tip, in_flight.then_some(now));
        }
        (self.late, self.is_slow) = (is_late(self), self.usual >= quickest * SLOW_OVER_USUAL);
    }

    pub fn late_at(&self) -> Option<Time> {
        self.waiting_since.map(|since| since + self.patience + self.distance())
    }

    pub fn health(&self, now: Time) -> Health {
        match self.late {
            true => Health::Late,
            false if self.distance() >= FAR => Health::Far(self.distance().as_millis() / FAR.as_millis()),
            false if now < self.forgiven_at && self.is_slow => Health::WasLate,
            false => Health::Prompt,
        }
    }

    /// What less work would not shorten: the round trip to a far mirror, and a slow one's sync with that in flight before it.
    pub fn distance(&self) -> Duration {
        let least = self.round_trips.iter().flatten().min();
        let round_trip = least.copied().filter(|least| *least >= FAR).unwrap_or_default();
        MAX_DISTANCE.min(round_trip + 2 * self.sync_time.min(MAX_DISTANCE))
    }

    /// A few slow syncs are no news for an operator.
    pub fn lasting_sync_time(&self) -> Option<Duration> {
        (self.slow_writes >= RECENT).then_some(self.sync_time)
    }

    /// A prompt copy is near, and costs no pings.
    pub fn wants_ping(&mut self, now: Time) -> bool {
        let may_be_far = now < self.forgiven_at || self.health(now) != Health::Prompt;
        let is_due = now >= self.pinged_at + PING_INTERVAL && may_be_far;
        if is_due {
            self.pinged_at = now;
        }
        is_due
    }

    pub fn measured(&mut self, round_trip: Duration) {
        self.round_trips.rotate_right(1);
        self.round_trips[0] = Some(round_trip);
    }

    pub fn fall_behind(&mut self, now: Time, bytes: usize) {
        self.behind_since.get_or_insert(now);
        self.behind_bytes += bytes;
    }

    pub fn is_due(&self, now: Time) -> bool {
        self.behind_bytes >= LAZY_BYTES || self.behind_since.is_some_and(|since| now >= since + LAZY)
    }

    pub fn caught_up(&mut self) {
        (self.behind_since, self.behind_bytes) = (None, 0);
    }

    pub fn wrote(&mut self, now: Time) {
        self.caught_up();
        self.waiting_since.get_or_insert(now);
    }

    /// A copy that is not `writable` causes a round by itself when it can take more.
    pub fn deadline(&self, committing: bool, writable: bool) -> Option<Time> {
        let turns_late = self.late_at().filter(|_| committing && !self.late);
        earliest([turns_late, self.behind_since.filter(|_| writable).map(|since| since + LAZY)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USUAL_MS: u64 = 5;

    fn health_after(last_writes_ms: &[u64]) -> Health {
        let (mut pace, mut now, quickest) = (Pace::default(), Time(0), Duration::from_millis(USUAL_MS));
        for (tip, took) in (1..).zip([USUAL_MS; 100].iter().chain(last_writes_ms)) {
            pace.wrote(now);
            now = now + Duration::from_millis(*took);
            pace.observe(now, tip, false, quickest);
        }
        pace.health(now)
    }

    #[test]
    fn a_copy_keeps_its_place_after_one_stall_and_loses_it_while_it_is_slow() {
        assert_eq!(health_after(&[40]), Health::Prompt);
        assert_eq!(health_after(&[40, USUAL_MS, 40, USUAL_MS, 40, USUAL_MS]), Health::WasLate);
    }
}
