//! How long a lost machine's processes were out, and which takeovers nothing called for.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Histogram;
use crate::plan::{Instance, Plan, Process, Target, WARM_UP};
use crate::scenario::Fault;

/// An instance made its first commit as the primary, at this time on the run's clock.
pub type Start = (Duration, Instance);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Failover {
    pub p50: Option<f64>,
    pub max: Option<f64>,
}

/// A host that the scenario loses, and that left no record. Times are in seconds, as an event's `at_s` is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LostMachine {
    pub machine: usize,
    pub planned_s: f64,
    pub last_heard_s: f64,
}

impl LostMachine {
    pub fn new(machine: usize, planned: Duration, last_heard: Duration) -> Self {
        let [planned_s, last_heard_s] =
            [planned, last_heard].map(|at| at.as_secs_f64() - WARM_UP.as_secs_f64());
        Self { machine, planned_s, last_heard_s }
    }
}

pub fn list_takeovers(starts: &[Start]) -> BTreeMap<String, Vec<f64>> {
    let (mut serving, mut takeovers) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
    for (at, Instance { process, number }) in starts {
        if serving.insert(process, number).is_some_and(|before| before != number) {
            takeovers.entry(process.to_string()).or_default().push(at.as_secs_f64() - WARM_UP.as_secs_f64());
        }
    }
    takeovers
}

/// Also returns the needless takeovers. `starts` are in the order in which they happened.
pub fn judge_takeovers(plan: &Plan, starts: &[Start]) -> (Failover, u64) {
    let mut by_process = BTreeMap::<Process, Vec<Start>>::new();
    starts.iter().for_each(|start| by_process.entry(start.1.process).or_default().push(*start));
    let (mut outages, mut needless) = (Histogram::default(), 0);
    for starts in by_process.values() {
        for (place, &(since, primary)) in starts.iter().enumerate() {
            let next = starts.get(place + 1);
            let until = next.map_or(Duration::MAX, |(at, _)| *at);
            let own = plan.schedule.episodes(Target::Instance(primary)).iter();
            for frozen in own.filter(|it| it.fault == Fault::Pause && (since..until).contains(&it.from)) {
                outages.add((until.min(frozen.until) - frozen.from).as_millis() as i64, 1);
            }
            let was_struck =
                plan.schedule.episodes_of(primary).iter().any(|it| it.from <= until && it.until > since);
            needless += u64::from(next.is_some_and(|(_, next)| *next != primary) && !was_struck);
        }
    }
    let quantile = |share| outages.quantile(share).map(|ms| ms as f64);
    (Failover { p50: quantile(0.5), max: quantile(1.0) }, needless)
}
