//! What became of the payments.

use std::collections::BTreeMap;
use std::time::Duration;

pub const MAX_TRIES: usize = 10;

#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub payments: u64,
    /// Delivered at the first try, and within three, five and all tries.
    within_tries: [u64; 4],
    within_a_second: u64,
    hops: u64,
    pub finds: u64,
    pub finding: Duration,
}

/// By the second in which the payments were due.
pub type Timeline = BTreeMap<u64, Tally>;

pub fn merge(mut timeline: Timeline, other: Timeline) -> Timeline {
    other.into_iter().for_each(|(second, tally)| timeline.entry(second).or_default().add(tally));
    timeline
}

pub fn sum(timeline: &Timeline) -> Tally {
    let mut sum = Tally::default();
    timeline.values().for_each(|tally| sum.add(*tally));
    sum
}

impl Tally {
    pub fn has_retries(&self) -> bool {
        self.within_tries[0] < self.payments
    }

    pub fn deliver(&mut self, tries: usize, took: Duration, hops: usize) {
        for (count, most) in self.within_tries.iter_mut().zip([1, 3, 5, MAX_TRIES]) {
            *count += u64::from(tries <= most);
        }
        self.within_a_second += u64::from(took <= Duration::from_secs(1));
        self.hops += hops as u64;
    }

    fn add(&mut self, other: Self) {
        self.within_tries.iter_mut().zip(other.within_tries).for_each(|(count, more)| *count += more);
        self.payments += other.payments;
        self.within_a_second += other.within_a_second;
        self.hops += other.hops;
        self.finds += other.finds;
        self.finding += other.finding;
    }
}

impl std::fmt::Display for Tally {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let percent = |count: u64| 100.0 * count as f64 / self.payments as f64;
        let [first, three, five, all] = self.within_tries.map(percent);
        write!(f, "tries 1/3/5/{MAX_TRIES}: {first:6.2} {three:6.2} {five:6.2} {all:6.2}%")?;
        write!(f, "  in 1 s: {:6.2}%", percent(self.within_a_second))?;
        write!(f, "  hops: {:.2}", self.hops as f64 / self.within_tries[3] as f64)?;
        write!(f, "  find: {:.1?}", self.finding / self.finds.max(1) as u32)
    }
}
