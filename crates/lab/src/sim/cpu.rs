//! What work costs, and the cores that all processes share. `journal/lab-truth.md` compares it with drills.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

use tallow_scheduler::Ticks;
use tallow_wire::Time;

use super::network::HostId;

/// The kernel counts in ticks of this length.
const TICK: Duration = Duration::from_millis(10);

/// CPU time, the kernel's included.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// Waking a process for a round, however little that carries.
    pub round: Duration,
    /// One read from a socket, and one write to it.
    pub read: Duration,
    pub write: Duration,
    /// Dealing with one frame, and with each KiB of frames.
    pub frame: Duration,
    pub kib: Duration,
    pub request: Duration,
    /// Each edge that a search for a route looks at.
    pub edge: Duration,
    /// These two take a core, but not the thread that runs the rounds: serving and making a request, and a sync.
    pub api: Duration,
    pub sync: Duration,
    /// In place of `request`, and again of `api`, for a payment that an overloaded node refuses.
    pub refusal: Duration,
}

impl Costs {
    pub const MEASURED: Self = Self {
        round: Duration::from_micros(50),
        read: Duration::from_micros(15),
        write: Duration::from_micros(30),
        frame: Duration::from_micros(8),
        kib: Duration::from_micros(20),
        request: Duration::from_micros(60),
        edge: Duration::from_nanos(50),
        api: Duration::from_micros(100),
        sync: Duration::from_micros(130),
        refusal: Duration::from_micros(3),
    };
}

/// All the cores. A process that is confined to a few waits for those too.
pub struct Processors {
    all: Cores,
    /// By their first core and their count.
    few: BTreeMap<(usize, usize), Cores>,
    confined: BTreeMap<HostId, (usize, usize)>,
}

impl Processors {
    pub fn new(count: usize) -> Self {
        Self { all: Cores::new(count), few: BTreeMap::new(), confined: BTreeMap::new() }
    }

    pub fn count(&self) -> usize {
        self.all.free_at.len()
    }

    pub fn confine(&mut self, host: HostId, to: Option<Range<usize>>) {
        self.confined.remove(&host);
        self.confined.extend(to.map(|cores| (host, (cores.start, cores.len()))));
    }

    /// Returns when the work starts.
    pub fn take(&mut self, host: HostId, now: Time, cost: Duration) -> Time {
        let start = self.all.take(now, cost);
        self.few_of(host).map_or(start, |few| start.max(few.take(now, cost)))
    }

    pub fn spent(&self) -> Duration {
        self.all.spent
    }

    pub fn wait_for_disk(&mut self, time: Duration) {
        self.all.synced += time;
    }

    pub fn ticks(&mut self, host: HostId, now: Time) -> Ticks {
        let of_few = self.few_of(host).map(|few| few.ticks(now));
        of_few.unwrap_or_else(|| self.all.ticks(now))
    }

    fn few_of(&mut self, host: HostId) -> Option<&mut Cores> {
        let &few @ (_, count) = self.confined.get(&host)?;
        Some(self.few.entry(few).or_insert_with(|| Cores::new(count)))
    }
}

/// Work is served in the order in which it comes, by the first core that is free.
struct Cores {
    free_at: BinaryHeap<Reverse<Time>>,
    spent: Duration,
    /// The sum of all waits for a disk.
    synced: Duration,
    last: Reading,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    at: Time,
    worked: Duration,
    synced: Duration,
    ticks: Ticks,
}

impl Cores {
    fn new(count: usize) -> Self {
        let (spent, synced, last) = Default::default();
        Self { free_at: vec![Reverse(Time(0)); count].into(), spent, synced, last }
    }

    /// Returns when the work starts.
    fn take(&mut self, now: Time, cost: Duration) -> Time {
        if cost.is_zero() {
            return now;
        }
        let mut core = self.free_at.peek_mut().expect("there is a core");
        let start = core.0.max(now);
        core.0 = start + cost;
        self.spent += cost;
        start
    }

    /// As on Linux, a core is not idle while a thread that ran there waits for a disk. Waits fall on cores at random.
    fn ticks(&mut self, now: Time) -> Ticks {
        let Reading { at, worked: worked_before, synced, ticks } = self.last;
        if now >= at + TICK {
            let worked =
                self.spent - self.free_at.iter().map(|free_at| free_at.0.since(now)).sum::<Duration>();
            let all = now.since(at) * self.free_at.len() as u32;
            let without_waits = (-(self.synced - synced).div_duration_f64(all)).exp();
            let idle = all.saturating_sub(worked - worked_before).mul_f64(without_waits);
            let ticks =
                Ticks { idle: ticks.idle + idle.as_micros() as u64, all: ticks.all + all.as_micros() as u64 };
            self.last = Reading { at: now, worked, synced: self.synced, ticks };
        }
        self.last.ticks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_waits_for_a_core_and_only_time_that_has_passed_counts_as_busy() {
        let mut cores = Cores::new(2);
        let starts = [100, 300, 50].map(|us| cores.take(Time(1000), Duration::from_micros(us)));
        assert_eq!(starts, [Time(1000), Time(1000), Time(1100)]);
        cores.take(Time(9000), TICK);
        assert_eq!(cores.ticks(Time(10_000)), Ticks { idle: 18_550, all: 20_000 });
    }
}
