//! Tells from a corridor's round trips that a queue stands on its route.
//!
//! The queue is what a round trip takes beyond the fastest, as in Vegas. It must last, as in CoDel.
//!
//! A refusal waits in the same queues as a delivery, but for no commit. So a prompt one tells a slow disk from a queue.

use std::time::Duration;

use tallow_wire::{NodeId, Time};

use super::corridor::{LASTING, MAX_PAUSE};
use crate::routes::Path;
use crate::switch::MAX_LAG;

/// How long the fastest round trip counts under congestion, when each later one may include the queue. Otherwise it is
/// [`MAX_PAUSE`], so that a route which has simply become slower is soon taken as it is.
const KEPT_IN_CONGESTION: Duration = Duration::from_secs(30);
/// A refusal is prompt if it takes no more than this beyond the quickest delivery.
const PROMPT: Duration = MAX_LAG.checked_div(4).unwrap();

#[derive(Debug, Default)]
pub(super) struct Queueing {
    fastest: Option<RoundTrip>,
    late_since: Option<Time>,
    quickest_ever: Option<Duration>,
    /// The last refusal for a late commit was prompt.
    pub has_slow_disk: bool,
}

#[derive(Debug)]
struct RoundTrip {
    path: Path,
    took: Duration,
    at: Time,
}

impl Queueing {
    /// Takes one more round trip, and returns whether a queue stands.
    pub fn watch(&mut self, now: Time, path: &Path, took: Duration, is_congested: bool) -> bool {
        self.quickest_ever = Some(self.quickest_ever.map_or(took, |it| it.min(took)));
        let kept = if is_congested { KEPT_IN_CONGESTION } else { MAX_PAUSE };
        let Some(fastest) = self.fastest.as_ref().filter(|it| it.took <= took && now < it.at + kept) else {
            (self.fastest, self.late_since) = (Some(RoundTrip { path: path.clone(), took, at: now }), None);
            return false;
        };
        // A commit may have to wait for the one before.
        let unqueued = fastest.took * if self.has_slow_disk { 2 } else { 1 };
        // Another route may just be longer.
        let is_late = took > unqueued + MAX_LAG && stops(path).eq(stops(&fastest.path));
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        self.stands(now)
    }

    /// A hop has refused a try because its commits are late.
    pub fn refused(&mut self, took: Duration) {
        self.has_slow_disk = took <= self.quickest_ever.unwrap_or_default() + PROMPT;
        if self.has_slow_disk {
            self.measure_anew();
        }
    }

    pub fn measure_anew(&mut self) {
        (self.fastest, self.late_since) = (None, None);
    }

    pub fn stands(&self, now: Time) -> bool {
        self.late_since.is_some_and(|since| now >= since + LASTING)
    }
}

/// Without the hints, which change while the route stays the same.
fn stops(path: &Path) -> impl Iterator<Item = NodeId> {
    path.steps.iter().map(|step| step.node)
}

#[cfg(test)]
mod tests {
    use tallow_money::{Amount, Ppm};

    use super::*;
    use crate::routes::Step;

    /// What each of these round trips shows, at so many milliseconds after one of 20 on the default path.
    fn after_a_fast_one<const N: usize>(
        path: &Path,
        is_congested: bool,
        trips: [(u64, u64); N],
    ) -> [bool; N] {
        let (mut queueing, ms) = (Queueing::default(), Duration::from_millis);
        queueing.watch(Time(0), &Path::default(), ms(20), false);
        trips.map(|(at, took)| queueing.watch(Time(0) + ms(at), path, ms(took), is_congested))
    }

    #[test]
    fn only_lateness_that_lasts_is_a_queue() {
        let trips = [(100, 200), (300, 100), (400, 200), (600, 200), (700, 200), (800, 100)];
        assert_eq!(
            after_a_fast_one(&Path::default(), true, trips),
            [false, false, false, false, true, false]
        );
    }

    #[test]
    fn a_prompt_refusal_shows_that_a_slower_relay_has_no_queue() {
        let stands_after = |refusal_ms| {
            let (mut queueing, ms) = (Queueing::default(), Duration::from_millis);
            queueing.watch(Time(0), &Path::default(), ms(20), false);
            queueing.refused(ms(refusal_ms));
            [(400, 320), (1_000, 620), (1_600, 620), (2_500, 900), (3_400, 900)]
                .map(|(at, took)| queueing.watch(Time(0) + ms(at), &Path::default(), ms(took), true))
        };
        assert_eq!(stands_after(10), [false, false, false, false, true]);
        assert_eq!(stands_after(300), [false, true, true, true, true]);
    }

    #[test]
    fn a_longer_route_and_one_that_has_become_slower_are_no_queue() {
        let (node, method, most) = (NodeId([1; 16]), "USD@hub".parse().unwrap(), Amount::MAX);
        let step = Step { node, method, fee: Ppm(0), largest_packet: most, largest_bundle: most };
        let detour = Path { steps: [step].into() };
        let trips = [(100, 200), (2_000, 200), (31_000, 200), (32_000, 200)];
        assert_eq!(after_a_fast_one(&detour, true, trips), [false; 4]);
        assert_eq!(after_a_fast_one(&Path::default(), false, trips), [false; 4]);
        assert_eq!(after_a_fast_one(&Path::default(), true, trips), [false, true, false, false]);
    }
}
