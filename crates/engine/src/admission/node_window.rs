//! A limit on all of the node's payments in the mesh. Its one signal is how long they take.
//!
//! By Little's law it is their recent rate times a target delay. So it grows while they are quicker than the target, and
//! shrinks while they are slower, and a surge cannot bring in much work before its delay shows. Payments beyond it wait.
//! They are refused only once the delay has stayed at the target. See `journal/node-window.md`.

use std::time::Duration;

use tallow_wire::Time;

use super::distance::{LONGEST_DISTANCE, Reading};
use crate::switch::EXTRA_TIME;

/// The queue that is tolerated: so many times the usual delay, and at least so long. All times here are in seconds.
const QUEUE_OVER_USUAL: f32 = 1.5;
const LEAST_QUEUE: f32 = 0.22;
/// Payments are late at this share of the target.
const LATE: f32 = 0.75;
/// How long each average remembers.
const DELAY_MEMORY: f32 = 0.2;
const RATE_MEMORY: f32 = 1.0;
/// On a full machine a longer delay may be a queue, so it becomes usual this slowly, and only up to a limit.
const USUAL_MEMORY: f32 = 4.0;
const LONGEST_LEARNT: f32 = 0.25;
/// Distance counts as so many round trips of a far link.
const USUAL_TRIPS: f32 = 2.0;
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// The rate that need not be earned: with cores to spare, and without.
const FREE_RATE: [f32; 2] = [1_000.0, 40.0];
/// Without, it lasts as if the usual delay were at most this, or the slowest machine would give the most free places.
const FREE_USUAL: f32 = 0.08;
/// With cores to spare, a node with less than this rate may begin with a burst, such as a payroll.
const QUIET_RATE: f32 = 10.0;
const BURST: usize = 2_048;
const BURST_LASTS: Duration = Duration::from_secs(1);
/// On a full machine the bursts of many nodes would be a surge. So each waits, and has this much longer to open the window.
const BURST_WAITS: Duration = Duration::from_secs(2);
/// In an overload, a line that lasts this long keeps the window full.
const SHORT_LINE: f32 = 0.05;
const OVERLOAD_LASTS: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct NodeWindow {
    under_way: usize,
    /// Otherwise delay is distance or a disk's doing, and fewer payments would not help.
    pub is_machine_full: bool,
    /// The averages below are as of the last payment that left.
    left_at: Time,
    rate: f32,
    refusal_rate: f32,
    /// For how long payments have lately kept their places, and do with no queue.
    recent: f32,
    usual: f32,
    /// As Pings show it, and as the corridors in use do.
    distance: f32,
    route_distance: f32,
    measure_at: Time,
    late_since: Option<Time>,
    burst_until: Time,
    overloaded_until: Time,
    pub refusals: u64,
}

impl NodeWindow {
    fn target(&self) -> f32 {
        self.target_for(self.usual)
    }

    fn target_for(&self, usual: f32) -> f32 {
        let usual = usual.max(self.distance).max(self.route_distance);
        usual + (QUEUE_OVER_USUAL * usual).max(LEAST_QUEUE)
    }

    pub fn measure_distance(&mut self, now: Time, round_trip: impl FnOnce() -> Duration) {
        if now >= self.measure_at {
            self.distance = (USUAL_TRIPS * round_trip().as_secs_f32()).min(LONGEST_DISTANCE);
            self.measure_at = now + MEASURE_EVERY;
        }
    }

    pub(super) fn note_distance(&mut self, now: Time, reading: Reading) {
        let kept = (1.0 - self.weight(now)).powi(reading.trips.into());
        self.route_distance = reading.seconds + (self.route_distance - reading.seconds) * kept;
    }

    pub fn has_room(&self, now: Time) -> bool {
        // Where most senders are light, their free rates alone are an overload.
        let free =
            FREE_RATE[usize::from(self.is_machine_full)] * (self.target() / self.recent).min(1.0).powi(4);
        let usual = if self.is_machine_full { self.usual.min(FREE_USUAL) } else { self.usual };
        (self.under_way as f32) < free * self.target_for(usual) + self.rate(now) * self.target()
            || (now < self.burst_until && self.under_way < BURST && !self.is_machine_full)
    }

    /// That no payment comes back is no sign of recovery.
    pub fn is_congested(&self, now: Time) -> bool {
        let is_waiting = self.is_machine_full && self.under_way > 0;
        self.late_since.is_some() && (is_waiting || now < self.left_at + OVERLOAD_LASTS)
    }

    fn in_overload(&self, now: Time, time: Duration) -> Duration {
        if self.is_congested(now) || self.is_refusing(now) { time } else { Duration::ZERO }
    }

    /// How long a try must go unanswered before that counts against its route. In an overload all routes are late,
    /// and to probe them all would feed it.
    pub fn grace(&self, now: Time) -> Duration {
        self.extra_time(now)
    }

    /// A probe takes no place, but costs the mesh as much as a payment.
    pub fn probe_delay(&self, now: Time) -> Duration {
        self.in_overload(now, self.patience())
    }

    /// What a bundle gets beyond its usual life. In an overload it waits at every hop, which a relay must not pay for.
    pub fn extra_time(&self, now: Time) -> Duration {
        self.in_overload(now, EXTRA_TIME)
    }

    /// How many payments may wait for a place, if that is limited.
    pub fn longest_line(&self, now: Time) -> Option<usize> {
        // Each refusal renews the overload, so a short line would outlast the lateness that called for it.
        let hope = || if self.late_since.is_some() { self.hope() } else { 1.0 };
        let wait = || SHORT_LINE.max(self.target() * hope());
        self.is_refusing(now).then(|| ((FREE_RATE[1] + self.rate) * wait()) as usize)
    }

    /// Near 1 while patience may spare the few that are refused. If they are many, it would only make the rest slower.
    fn hope(&self) -> f32 {
        ((1.0 + self.rate) / (1.0 + self.rate + self.refusal_rate)).powi(4)
    }

    pub fn is_refusing(&self, now: Time) -> bool {
        now < self.overloaded_until || (self.was_overloaded() && self.is_congested(now))
    }

    /// When the last payment left.
    pub fn was_overloaded(&self) -> bool {
        self.left_at < self.overloaded_until
    }

    /// An overload lasts for as long as it turns payments away.
    pub fn refuse(&mut self, now: Time) {
        (self.overloaded_until, self.refusals) = (now + OVERLOAD_LASTS, self.refusals + 1);
        self.refusal_rate += RATE_MEMORY.recip();
    }

    /// A sender whose own thread is the limit has its queue here, and not in the mesh.
    pub fn note_wait(&mut self, now: Time, in_line: Duration) {
        let is_burst = now < self.burst_until + BURST_WAITS;
        if self.is_machine_full && !is_burst && in_line.as_secs_f32() >= 2.0 * self.target() {
            self.overloaded_until = now + OVERLOAD_LASTS;
        }
    }

    /// For how long a payment with no answer keeps its place. A stalling peer must not fill the window, nor may a queue open it.
    pub fn patience(&self) -> Duration {
        Duration::from_secs_f32(self.target() * if self.is_machine_full { 2.0 } else { 1.0 })
    }

    pub fn under_way(&self) -> usize {
        self.under_way
    }

    /// Returns how many are now under way.
    pub fn enter(&mut self, now: Time) -> usize {
        if self.under_way == 0 && self.rate(now) < QUIET_RATE {
            self.burst_until = now + BURST_LASTS;
        }
        if !self.is_congested(now) {
            self.late_since = None;
        }
        self.under_way += 1;
        self.under_way
    }

    pub fn leave(&mut self) {
        self.under_way -= 1;
    }

    /// A payment has kept its place for so long.
    pub fn time(&mut self, now: Time, took: Duration) {
        // A long stream says no more than any late payment does.
        let took = took.as_secs_f32().min(2.0 * self.target());
        self.recent += (took - self.recent) * self.weight(now);
        let usual = self.usual;
        let (goal, memory) = if self.is_machine_full && self.recent > usual {
            (self.recent.min(usual.max(LONGEST_LEARNT)), USUAL_MEMORY / self.hope())
        } else {
            (self.recent, RATE_MEMORY)
        };
        self.usual = goal + (usual - goal) * self.kept(now, memory);
        self.refusal_rate *= self.kept(now, RATE_MEMORY);
        (self.rate, self.left_at) = (self.rate(now) + RATE_MEMORY.recip(), now);

        let is_late = self.is_machine_full && self.recent >= LATE * self.target();
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        if self.late_since.is_some_and(|since| now.since(since).as_secs_f32() >= self.target() / 2.0) {
            self.overloaded_until = now + OVERLOAD_LASTS;
        }
    }

    /// Of one payment, in an average of delays.
    fn weight(&self, now: Time) -> f32 {
        (1.0 - self.kept(now, DELAY_MEMORY)).clamp(1.0 / (self.under_way + 4) as f32, 0.25)
    }

    fn rate(&self, now: Time) -> f32 {
        self.rate * self.kept(now, RATE_MEMORY)
    }

    /// How much of an average is left by now.
    fn kept(&self, now: Time, memory: f32) -> f32 {
        (-now.since(self.left_at).as_secs_f32() / memory).exp()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::admission::distance::Distance;

    /// It ends one payment in each millisecond.
    #[derive(Default)]
    struct Mesh {
        window: NodeWindow,
        now: Time,
        line: usize,
        link_ms: u64,
        distance: Distance,
        under_way: VecDeque<(Time, usize)>,
    }

    #[derive(Debug, Default)]
    struct Outcome {
        arrived: u64,
        refused: u64,
        longest_ms: u128,
    }

    impl Mesh {
        fn new(is_machine_full: bool) -> Self {
            Self { window: NodeWindow { is_machine_full, ..NodeWindow::default() }, ..Self::default() }
        }

        fn offer(&mut self, seconds: u64, per_second: u64, distance_ms: u64) -> Outcome {
            let (mut outcome, ms) = (Outcome::default(), Duration::from_millis);
            for tick in 0..seconds * 1_000 {
                let now = self.now + ms(tick);
                self.window.measure_distance(now, || ms(self.link_ms));
                if let Some((since, crowd)) =
                    self.under_way.pop_front_if(|(since, _)| *since + ms(distance_ms) <= now)
                {
                    self.window.note_distance(now, self.distance.watch(now, now.since(since), crowd));
                    self.window.leave();
                    self.window.time(now, now.since(since));
                    outcome.arrived += 1;
                    outcome.longest_ms = outcome.longest_ms.max(now.since(since).as_millis());
                }
                for _ in tick * per_second / 1_000..(tick + 1) * per_second / 1_000 {
                    if self.window.longest_line(now).is_some_and(|longest| self.line >= longest) {
                        self.window.refuse(now);
                        outcome.refused += 1;
                    } else {
                        self.line += 1;
                    }
                }
                while self.line > 0 && self.window.has_room(now) {
                    self.line -= 1;
                    self.under_way.push_back((now, self.window.enter(now)));
                }
            }
            self.now = self.now + ms(seconds * 1_000);
            outcome
        }
    }

    #[test]
    fn a_surge_of_a_minute_adds_under_a_second_and_keeps_the_mesh_full() {
        for distance in [10, 50, 300] {
            let mut mesh = Mesh { link_ms: distance / 2, ..Mesh::new(true) };
            mesh.offer(10, 500, distance);
            let surge = mesh.offer(60, 10_000, distance);
            assert!(surge.longest_ms < u128::from(distance) + 1_000 && surge.arrived > 59_000, "{surge:?}");
        }
    }

    #[test]
    fn a_queue_never_becomes_the_usual_delay_however_mild_or_early_the_surge() {
        for per_second in [1_050, 1_200, 1_500, 10_000] {
            let surge = Mesh::new(true).offer(60, per_second, 10);
            assert!(surge.longest_ms < 800 && surge.arrived > 59_000, "{per_second}: {surge:?}");
        }
    }

    #[test]
    fn a_full_machine_that_keeps_up_refuses_nothing_however_far_its_payments_go() {
        for (distance, link_ms) in [(10, 5), (400, 200), (400, 5), (1_500, 750), (1_500, 5)] {
            let mut mesh = Mesh { link_ms, ..Mesh::new(true) };
            let refused = [300, 950].map(|rate| mesh.offer(20, rate, distance).refused);
            assert_eq!((refused, mesh.line), ([0, 0], 0), "{distance} {link_ms}");
        }
    }

    #[test]
    fn nor_for_long_once_its_payments_go_much_further() {
        for link_ms in [200, 5] {
            let mut mesh = Mesh { link_ms, ..Mesh::new(true) };
            mesh.offer(10, 500, 10);
            mesh.offer(5, 500, 600);
            assert_eq!(mesh.offer(5, 500, 600).refused, 0, "{link_ms}");
        }
    }

    #[test]
    fn it_opens_again_after_a_shortage() {
        for stays_full in [true, false] {
            let mut mesh = Mesh::new(true);
            mesh.offer(10, 500, 10);
            let shortage = mesh.offer(20, 10_000, 2_000);
            assert!(shortage.arrived < 2_000, "{shortage:?}");
            (mesh.window.is_machine_full, mesh.line) = (stays_full, 0);
            mesh.offer(1, 900, 10);
            assert_eq!(mesh.offer(5, 900, 10).refused, 0);
        }
    }

    #[test]
    fn an_overload_lasts_while_nothing_comes_back_but_not_through_a_rest() {
        let mut mesh = Mesh::new(true);
        mesh.offer(20, 10_000, 2_000);
        let (window, later) = (&mut mesh.window, mesh.now + OVERLOAD_LASTS * 2);
        assert!(window.is_refusing(later) && !window.grace(later).is_zero());
        (0..window.under_way).for_each(|_| window.leave());
        window.enter(later);
        assert!(!window.is_refusing(later) && window.grace(later).is_zero());
    }

    #[test]
    fn a_slower_full_machine_gives_no_more_free_places() {
        let places = |usual| {
            let mut window = NodeWindow { is_machine_full: true, usual, ..NodeWindow::default() };
            std::iter::from_fn(|| window.has_room(Time(0)).then(|| window.enter(Time(0)))).count()
        };
        assert_eq!(places(0.35), places(0.1));
    }

    #[test]
    fn delay_with_cores_to_spare_refuses_nothing() {
        let mut mesh = Mesh::new(false);
        let refused = [10, 2_000].map(|distance| mesh.offer(60, 900, distance).refused);
        assert_eq!((refused, mesh.line), ([0, 0], 0));
    }
}
