//! The figures of a timed run, from all its machines.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Seen;
use super::journey::{Journey, Step, journeys};
use super::last::{LastMachine, busiest_threads, commonest, last_machines, traits};
use super::machines::{Period, Threads, Ticks};
use super::statistics::{Spread, at, grouped, mean, means, ms, per_s, quantile_ms, sorted};
use crate::plan::{Instance, Plan, Process, WARM_UP};
use crate::report::Histogram;

/// The least that a commit or a hop takes on these machines is taken to be this quantile of the followed ones.
const FLOOR: f64 = 0.001;
/// The sender's, the receiver's, and the sender's again. A relay's can run beside those.
const COMMITS_IN_TURN: f64 = 3.0;
const MAX_POINTS: f64 = 120.0;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timing {
    pub one_in: u64,
    pub followed: usize,
    /// `None` if no payment was followed all the way.
    pub limit: Option<Limit>,
    /// Of every payment, and not only the followed ones.
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub phases: Vec<PhaseRow>,
    /// The last is the worst.
    pub by_machine: Vec<(String, Spread)>,
    pub cores: Vec<CoreRow>,
    /// Each for the typical payment, and for the slowest 1%.
    pub traits: Vec<(String, [f64; 2])>,
    /// The commonest among the slowest 1%, with their percentages in the same two groups.
    pub commonest: Vec<(String, [f64; 2])>,
    pub last_machines: Vec<LastMachine>,
    /// With the percentages of the time for which each ran, and waited for a core.
    pub busiest_threads: Vec<(String, [f64; 2])>,
    pub timeline: Vec<Moment>,
}

/// The least that the median payment could take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Limit {
    pub ms: f64,
    /// If a remittance needed no trip of its own for its check and its quote.
    pub one_trip_ms: f64,
    pub commit_ms: f64,
    pub hop_ms: f64,
    /// The median direct round trip between a payment's ends.
    pub distance_ms: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhaseRow {
    pub phase: Step,
    /// The means of the middle fifth of the payments by their whole wait, and of the slowest 1%.
    pub typical_ms: f64,
    pub slowest_ms: f64,
    /// The mean of each machine's clients.
    pub by_machine_ms: Spread,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoreRow {
    pub role: String,
    pub running: f64,
    /// Threads that wait for a core, on average.
    pub waiting: Option<f64>,
    pub us_per_payment: f64,
    pub slices_per_payment: Option<f64>,
}

/// The payments that were due from `s` until the next moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    pub s: f64,
    /// In the order of the phases.
    pub mean_ms: Vec<f64>,
}

impl Timing {
    /// `None` unless the run was timed, and had payments.
    pub fn of(plan: &Plan, machines: &[(usize, Seen)]) -> Option<Self> {
        let one_in = machines.iter().find_map(|(_, seen)| seen.waits.sampling)?.one_in;
        let all = journeys(plan, machines);
        let count = Some(all.len()).filter(|&count| count > 0)?;
        let groups = [&all[count * 2 / 5..(count * 3).div_ceil(5)], &all[count * 99 / 100..]];
        let mut waits = Histogram::default();
        machines.iter().for_each(|(_, seen)| waits.merge(&seen.waits.all_us));
        let by_machine = grouped(&all, |journey| journey.machine);
        let phase = |phase| {
            let mean_of = |some: &Vec<&Journey<'_>>| mean(some.iter().map(|it| ms(it.time(phase))));
            let [typical_ms, slowest_ms] = means(groups, |it| ms(it.time(phase)));
            let by_machine_ms = Spread::of(by_machine.values().map(mean_of)).unwrap_or_default();
            PhaseRow { phase, typical_ms, slowest_ms, by_machine_ms }
        };
        Some(Self {
            one_in,
            followed: count,
            limit: Limit::of(plan, &all),
            p50_ms: quantile_ms(&waits, 0.5)?,
            p99_ms: quantile_ms(&waits, 0.99)?,
            phases: Step::ALL.map(phase).into(),
            by_machine: machine_rows(plan, machines, &all),
            cores: core_rows(machines, (count as u64 * one_in) as f64 / plan.scenario.traffic.seconds),
            traits: traits(plan, machines, groups),
            commonest: commonest(groups),
            last_machines: last_machines(plan, machines, &by_machine),
            busiest_threads: busiest_threads(machines),
            timeline: timeline(plan, &all),
        })
    }

    pub fn phase(&self, phase: Step) -> &PhaseRow {
        &self.phases[phase as usize]
    }
}

impl Limit {
    fn of(plan: &Plan, all: &[Journey<'_>]) -> Option<Self> {
        let traced = || all.iter().filter(|it| !it.route.is_empty());
        let commit_ms = at(&sorted(traced().map(|it| ms(it.time(Step::ReceiverCommit)))), FLOOR)?;
        let hop_ms = at(&sorted(traced().map(|it| ms(it.time(Step::Links)) / it.route.len() as f64)), FLOOR)?;
        let median = |of: &dyn Fn(&Journey<'_>) -> f64| at(&sorted(traced().map(of)), 0.5);
        let distance = |it: &Journey<'_>| {
            let [sender, receiver] = it.wait.payment.ends();
            ms(plan.round_trip(sender, receiver))
        };
        let trip_ms = median(&|it| distance(it).max(hop_ms * it.route.len() as f64))?;
        let one_trip_ms = COMMITS_IN_TURN * commit_ms + trip_ms;
        let quote_ms = if plan.scenario.traffic.remittances { commit_ms + trip_ms } else { 0.0 };
        Some(Self {
            ms: one_trip_ms + quote_ms,
            one_trip_ms,
            commit_ms,
            hop_ms,
            distance_ms: median(&distance)?,
        })
    }
}

fn machine_rows(plan: &Plan, machines: &[(usize, Seen)], all: &[Journey<'_>]) -> Vec<(String, Spread)> {
    let row = |name: &str, of: &dyn Fn(&Seen) -> Option<f64>| {
        Some((name.to_owned(), Spread::of(machines.iter().filter_map(|(_, seen)| of(seen)))?))
    };
    let share = |name, part: fn(&Ticks) -> u64| row(name, &|seen| Some(100.0 * seen.usage.share(part)?));
    let rate = |name, count: fn(&Period) -> u64| row(name, &|seen| seen.usage.per_s(count));
    let holds = Vec::from_iter(all.iter().flat_map(|it| &it.route));
    let holds = grouped(&holds, |(node, _)| plan.placement.machine_of(Process::Node(*node)));
    let hold = Spread::of(holds.values().map(|holds| mean(holds.iter().map(|(_, held)| ms(*held)))));
    let rows = [
        row("Its clients' p50, ms", &|seen| quantile_ms(&seen.waits.all_us, 0.5)),
        row("Its clients' p99, ms", &|seen| quantile_ms(&seen.waits.all_us, 0.99)),
        hold.map(|spread| ("A bundle's mean stay in one of its nodes, ms".into(), spread)),
        share("Computing, %", |it| it.computing),
        share("In the kernel: sending, waking and writing, %", |it| it.kernel),
        share("Waiting for a disk, %", |it| it.disk),
        share("Idle, %", |it| it.idle),
        share("Taken by the host, %", |it| it.stolen),
        row("Threads that wait for a core", &|seen| {
            per_s(&seen.usage, seen.usage.processes.values().map(|it| it.waited).sum())
        }),
        rate("Disk writes a second", |it| it.disk_writes),
        rate("Disk kB a second", |it| it.disk_bytes / 1000),
        rate("TCP segments a second", |it| it.segments),
        rate("Of those, sent again", |it| it.segments_resent),
    ];
    rows.into_iter().flatten().collect()
}

fn core_rows(machines: &[(usize, Seen)], payments_per_s: f64) -> Vec<CoreRow> {
    let role = |instance: &Instance| match (instance.process, instance.number) {
        (Process::Node(_), 1) => "Nodes' first instances",
        (Process::Node(_), _) => "Nodes' other instances",
        (Process::Hub(_), _) => "Hubs",
        (Process::Mirror(_), _) => "Mirrors and gateways",
    };
    let (mut roles, mut busy) = (BTreeMap::<_, [f64; 3]>::new(), 0.0);
    for usage in machines.iter().map(|(_, seen)| &seen.usage).filter(|usage| !usage.periods.is_empty()) {
        let processes = usage.processes.iter().map(|(instance, threads)| (role(instance), threads));
        for (role, Threads { ran, waited, slices, .. }) in processes.chain([("The load", &usage.launcher)]) {
            let used = [ran.as_secs_f64(), waited.as_secs_f64(), *slices as f64];
            roles
                .entry(role)
                .or_default()
                .iter_mut()
                .zip(used)
                .for_each(|(sum, it)| *sum += it / usage.seconds());
        }
        busy +=
            usage.periods[0].cores as f64 * usage.share(|it| it.computing + it.kernel).unwrap_or_default();
    }
    let row = |role: &str, running: f64| CoreRow {
        role: role.into(),
        running,
        us_per_payment: running * 1e6 / payments_per_s,
        ..CoreRow::default()
    };
    let mut rows = Vec::from_iter(roles.into_iter().map(|(role, [running, waiting, slices])| CoreRow {
        waiting: Some(waiting),
        slices_per_payment: Some(slices / payments_per_s),
        ..row(role, running)
    }));
    rows.sort_by(|a, b| b.running.total_cmp(&a.running));
    let rest = busy - rows.iter().map(|it| it.running).sum::<f64>();
    rows.extend((!rows.is_empty()).then(|| row("All else on those cores", rest.max(0.0))));
    rows
}

fn timeline(plan: &Plan, all: &[Journey<'_>]) -> Vec<Moment> {
    let step = (plan.scenario.traffic.seconds / MAX_POINTS).ceil();
    let points = grouped(all, |it| ((it.wait.payment.due - WARM_UP).as_secs_f64() / step) as u32);
    let moment = |(point, some): (u32, Vec<&Journey<'_>>)| Moment {
        s: f64::from(point) * step,
        mean_ms: Step::ALL.map(|step| mean(some.iter().map(|it| ms(it.time(step))))).into(),
    };
    points.into_iter().map(moment).collect()
}
