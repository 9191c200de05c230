//! Keeps the queue on a line short, so that a Fulfill does not miss its deadline behind other frames.
//!
//! Most of that queue is out of sight, in sockets and routers. But a Pong shows that all before its Ping has arrived,
//! and how long that took.

use std::collections::VecDeque;
use std::time::Duration;

use tallow_wire::Time;

use super::reserve::Reserve;
use crate::store::Party;

/// How long a frame may wait behind others: a quarter of a hop's margin.
const LONGEST_WAIT: Duration = Duration::from_millis(125);
const FIRST_BYTES: usize = 256 << 10;
/// What may be in the line until a burst has shown its rate: 1.5 s at 512 kbit/s.
const UNTRIED_BYTES: usize = 96 << 10;
const MIN_BYTES: usize = 16 << 10;
/// Half of what a connection may have waiting.
const MAX_BYTES: usize = 4 << 20;
const MARKERS_PER_WINDOW: usize = 4;
/// The reserve is one such part of the window.
const RESERVE: usize = 4;

#[derive(Debug)]
pub(super) struct Window {
    /// What may be on its way before the link takes no new bundles.
    bytes: usize,
    /// What the line is known to carry in time. Light traffic shows nothing of that.
    tried: usize,
    sent: usize,
    arrived: usize,
    reserve: Reserve,
    /// One for each Pong that is owed.
    marks: VecDeque<Mark>,
    quickest: Duration,
    /// When the last Pong came, what was ahead of its Ping, and how long it took.
    last_pong: (Time, usize, Duration),
}

#[derive(Debug)]
struct Mark {
    at: Time,
    sent: usize,
    /// What was on its way when the Ping left.
    ahead: usize,
    /// The Ping was sent only for the window's sake.
    is_marker: bool,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            bytes: FIRST_BYTES,
            tried: UNTRIED_BYTES,
            sent: 0,
            arrived: 0,
            reserve: Reserve::default(),
            marks: VecDeque::new(),
            quickest: Duration::MAX,
            last_pong: Default::default(),
        }
    }
}

impl Window {
    pub fn is_full(&self) -> bool {
        self.is_full_with(0)
    }

    pub fn is_full_with(&self, more: usize) -> bool {
        self.sent - self.arrived + more >= self.bytes
    }

    /// Whether there is room for a new bundle, behind `promised` bytes that have yet to leave.
    pub fn admits(&self, promised: usize, from: Party, bytes: usize) -> bool {
        !self.is_full_with(promised) || self.reserve.allows(self.bytes / RESERVE, from, bytes)
    }

    pub fn admit(&mut self, promised: usize, from: Party, bytes: usize) {
        if self.is_full_with(promised) {
            self.reserve.take(self.sent + promised, from, bytes);
        }
    }

    /// Even the half as much again that is kept for Fulfills with money is in use.
    pub fn is_overfull(&self) -> bool {
        self.sent - self.arrived >= self.bytes + self.reserve.used + self.bytes / 2
    }

    /// Another bundle would hold up the Fulfills behind it, even one that has been admitted.
    pub fn is_line_full(&self) -> bool {
        self.sent - self.arrived >= self.tried.min(self.bytes + self.bytes / RESERVE)
    }

    /// At most how long a frame would now wait in the line.
    pub fn queue(&self, now: Time) -> Duration {
        let Some(oldest) = self.marks.iter().find(|mark| mark.is_marker) else { return Duration::ZERO };
        let (came_at, _, took) = self.last_pong;
        let lately = if now < came_at + took { took } else { Duration::ZERO };
        now.since(oldest.at).max(lately).saturating_sub(self.quickest)
    }

    pub fn count(&mut self, frame: &[u8]) {
        self.sent += frame.len();
    }

    /// A full window always has a Pong to come.
    pub fn wants_marker(&self) -> bool {
        let marked = self.marks.back().map_or(self.arrived, |mark| mark.sent);
        let spacing = (self.bytes / MARKERS_PER_WINDOW).min(self.tried * 2 / 3);
        self.marks.len() < 2 * MARKERS_PER_WINDOW && self.sent - marked >= spacing
    }

    pub fn pinged(&mut self, at: Time, is_marker: bool) {
        self.marks.push_back(Mark { at, sent: self.sent, ahead: self.sent - self.arrived, is_marker });
    }

    /// Returns whether the Pong answers a marker.
    pub fn ponged(&mut self, now: Time) -> bool {
        let Some(mark) = self.marks.pop_front() else { return false };
        let (took, was_tried) = (now.since(mark.at), self.is_line_full());
        // Of two Pings that were out together, one far behind the other, the difference shows how much was queueing.
        let (came_at, ahead, first) = std::mem::replace(&mut self.last_pong, (now, mark.ahead, took));
        if mark.at < came_at && mark.ahead > ahead + ahead / 2 {
            let queued = took.saturating_sub(first).mul_f64(ahead as f64 / (mark.ahead - ahead) as f64);
            self.quickest = self.quickest.max(first.saturating_sub(queued));
        }
        // A Ping with so little ahead of it shows the distance, which may have grown.
        let is_unqueued = self.bytes == MIN_BYTES && mark.ahead <= 2 * MIN_BYTES;
        (self.arrived, self.quickest) = (mark.sent, if is_unqueued { took } else { self.quickest.min(took) });
        self.reserve.give_back(self.arrived);
        let allowed = self.quickest + LONGEST_WAIT;
        let carried = mark.ahead as u128 * allowed.as_micros() / took.as_micros().max(1);
        if took > allowed {
            self.tried = (self.tried / 2).max(UNTRIED_BYTES);
        } else if was_tried {
            self.tried = (2 * self.tried).min(2 * MAX_BYTES);
        }
        // One late Pong may only mean that the peer was busy.
        let least = if took > allowed { self.bytes / 2 } else { self.bytes };
        self.bytes = (carried.min(MAX_BYTES as u128) as usize).max(least).max(MIN_BYTES);
        mark.is_marker
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills a line for 10 s, whose first round trip took 40 ms. Gives the longest queue in ms, and the bytes of the last second.
    fn flood(bytes_per_ms: u64, round_trip_ms: u64, from_ms: u64) -> (u64, u64) {
        let (mut window, mut pongs) = (Window::default(), VecDeque::from([40]));
        window.pinged(Time(0), false);
        let (mut free_at, mut longest, mut carried) = (0, 0, 0);
        for ms in 0..10_000 {
            while pongs.pop_front_if(|at| *at <= ms).is_some() {
                window.ponged(Time(ms * 1_000));
            }
            free_at = u64::max(free_at, ms * bytes_per_ms);
            loop {
                if window.wants_marker() {
                    window.pinged(Time(ms * 1_000), true);
                    pongs.push_back(free_at / bytes_per_ms + round_trip_ms);
                }
                if window.is_full() {
                    break;
                }
                window.count(&[0; 1_000]);
                free_at += 1_000;
                carried += 1_000 * u64::from(ms >= 9_000);
            }
            longest = longest.max((free_at / bytes_per_ms - ms) * u64::from(ms >= from_ms));
        }
        (longest, carried)
    }

    #[test]
    fn a_flooded_line_is_kept_busy_and_its_queue_well_within_the_margin() {
        for (bytes_per_ms, from_ms) in [(125, 5_000), (1_000, 0), (20_000, 0)] {
            let (longest_ms, carried) = flood(bytes_per_ms, 40, from_ms);
            assert!(
                longest_ms < 300 && carried > bytes_per_ms * 900,
                "{bytes_per_ms}: {longest_ms}, {carried}"
            );
        }
    }

    #[test]
    fn a_line_whose_round_trip_has_grown_is_kept_busy_again() {
        let (longest_ms, carried) = flood(1_000, 240, 0);
        assert!(longest_ms < 300 && carried > 900_000, "{longest_ms}, {carried}");
    }

    #[test]
    fn two_parties_that_take_all_they_can_leave_room_for_a_third_and_for_fulfills() {
        let [one, other, third] = [0, 1, 2].map(|lane| Party::Lane(crate::books::LaneId(lane)));
        for size in [100, 8_000, 40_000] {
            let mut window = Window::default();
            for round in 0..3 {
                for from in [one, other, one] {
                    while window.admits(0, from, size) {
                        window.admit(0, from, size);
                        window.count(&vec![0; size]);
                    }
                }
                assert!(window.admits(0, third, 4_000) && !window.is_overfull(), "{size}");
                window.pinged(Time(round), true);
                window.ponged(Time(round + 1));
                assert_eq!(window.reserve.used, 0);
            }
        }
    }

    #[test]
    fn only_a_burst_that_arrives_in_time_lets_more_into_the_line() {
        let mut window = Window::default();
        let mut fits_after = |second: u64, bytes: usize, took_ms: u64| {
            window.count(&vec![0; bytes]);
            window.pinged(Time(second * 1_000_000), true);
            window.ponged(Time(second * 1_000_000 + took_ms * 1_000));
            window.tried / UNTRIED_BYTES
        };
        let (light, burst) = (UNTRIED_BYTES * 2 / 3, UNTRIED_BYTES);
        assert_eq!(
            [fits_after(0, light, 10), fits_after(1, burst, 1_500), fits_after(3, burst, 10)],
            [1, 1, 2]
        );
    }

    #[test]
    fn one_burst_shows_that_the_round_trip_has_grown() {
        let mut window = Window::default();
        window.pinged(Time(0), false);
        window.ponged(Time(10_000));
        for second in 1..=8 {
            for _ in 0..140 {
                assert!(!window.is_full(), "burst {second}");
                window.count(&[0; 1_000]);
                if window.wants_marker() {
                    window.pinged(Time(second * 1_000_000), true);
                }
            }
            while window.ponged(Time(second * 1_000_000 + 200_000)) {}
        }
    }
}
