//! The figures of a timed run, from all its machines.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Seen;
use super::journey::{Journey, Step, journeys};
use super::machines::{Period, Threads, Ticks, Usage};
use super::waits::Ending;
use crate::plan::{Episode, Instance, Plan, Process, WARM_UP};
use crate::report::Histogram;
use crate::scenario::Fault;

/// The least that a commit or a hop takes on these machines is taken to be this quantile of the followed ones.
const FLOOR: f64 = 0.001;
/// The sender's, the receiver's, and the sender's again. A relay's can run beside those.
const COMMITS_IN_TURN: f64 = 3.0;
/// How many of the last machines, the busiest threads and the like are named.
const NAMED: usize = 4;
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

/// What half of the machines, 90% of them, and all are at or under.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spread {
    pub half: f64,
    pub most: f64,
    pub last: f64,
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

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LastMachine {
    pub machine: usize,
    pub p99_ms: f64,
    /// Where its own slowest tenth spent most.
    pub longest_phase: Step,
    /// Its clients' payments, over the mean of all machines.
    pub load: f64,
    pub stolen_share: Option<f64>,
    pub idle_share: Option<f64>,
    pub faults: Vec<String>,
}

/// The payments that were due from `s` until the next moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    pub s: f64,
    /// In the order of the phases.
    pub mean_ms: Vec<f64>,
}

impl Spread {
    pub fn of(values: impl Iterator<Item = f64>) -> Option<Self> {
        let values = sorted(values);
        Some(Self { half: at(&values, 0.5)?, most: at(&values, 0.9)?, last: at(&values, 1.0)? })
    }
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

fn traits(plan: &Plan, machines: &[(usize, Seen)], groups: [&[Journey<'_>]; 2]) -> Vec<(String, [f64; 2])> {
    let mut busiest = Vec::from_iter(0..plan.nodes.len());
    busiest.sort_by(|&a, &b| plan.demand.sends[b].total_cmp(&plan.demand.sends[a]));
    busiest.truncate(3);
    let stolen =
        machines.iter().filter_map(|(machine, seen)| Some((*machine, seen.usage.share(|it| it.stolen)?)));
    let most_stolen = stolen.max_by(|a, b| a.1.total_cmp(&b.1)).filter(|_| machines.len() > 1).map(|it| it.0);
    let met = |it: &Journey<'_>, node: usize, is_meant: fn(&Fault) -> bool| {
        let (from, until) = (it.wait.payment.due, it.wait.payment.due + it.wait.took);
        let mut episodes =
            plan.instances_of(Process::Node(node)).flat_map(|it| plan.schedule.episodes_of(it));
        episodes.any(|episode| episode.from < until && from < episode.until && is_meant(&episode.fault))
    };
    let is_outage = |fault: &Fault| matches!(fault, Fault::Kill(_) | Fault::Pause | Fault::Cut { .. });
    let nodes = |it: &Journey<'_>| {
        let ends = [it.wait.payment.sender, it.wait.payment.receiver];
        Vec::from_iter(it.route.iter().map(|(node, _)| *node).chain(ends))
    };
    let row = |name: &str, of: &dyn Fn(&Journey<'_>) -> f64| (name.to_owned(), means(groups, of));
    let share = |name, holds: &dyn Fn(&Journey<'_>) -> bool| row(name, &|it| percent(holds(it)));
    let waited = |name, step| share(name, &|it| !it.time(step).is_zero());
    vec![
        row("Bundles sent", &|it| it.wait.bundles.into()),
        row("Amount, USD", &|it| plan.home(it.wait.payment.sender).in_usd(it.wait.payment.amount())),
        share("Did not arrive in full, %", &|it| it.wait.ending != Ending::Complete),
        waited("Sent again by its client, %", Step::ClientRetries),
        waited("Stopped to fetch a price, %", Step::Price),
        waited("Waited for room on a lane, %", Step::Lane),
        waited("Waited in another line, %", Step::Line),
        share("From the three busiest senders, %", &|it| busiest.contains(&it.wait.payment.sender)),
        share("An instance of its sender was down, %", &|it| met(it, it.wait.payment.sender, is_outage)),
        share("An instance of its receiver was down, %", &|it| met(it, it.wait.payment.receiver, is_outage)),
        share("Met a node with a limping instance, %", &|it| {
            nodes(it).into_iter().any(|node| met(it, node, |fault| matches!(fault, Fault::Limp(_))))
        }),
        share("Met the machine whose host took most, %", &|it| {
            nodes(it)
                .into_iter()
                .any(|node| Some(plan.placement.machine_of(Process::Node(node))) == most_stolen)
        }),
    ]
}

fn commonest(groups @ [_, slowest]: [&[Journey<'_>]; 2]) -> Vec<(String, [f64; 2])> {
    let kinds: [fn(&Journey<'_>) -> Option<String>; 4] = [
        |it| Some(format!("Refused: {}", it.wait.setback.as_ref()?)),
        |it| Some(format!("From {}", it.wait.payment.ends()[0])),
        |it| Some(format!("To {}", it.wait.payment.ends()[1])),
        |it| {
            let (node, _) = it.route.iter().max_by_key(|(_, held)| *held)?;
            Some(format!("Its last bundle stayed longest in {}", Process::Node(*node)))
        },
    ];
    let rows = |kind: fn(&Journey<'_>) -> Option<String>| {
        let counts = grouped(slowest, kind).into_iter();
        let mut names = Vec::from_iter(counts.filter_map(|(name, some)| Some((name?, some.len()))));
        names.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        names.into_iter().take(NAMED).map(move |(name, _)| {
            let shares = means(groups, |it| percent(kind(it).as_ref() == Some(&name)));
            (name, shares)
        })
    };
    kinds.into_iter().flat_map(rows).collect()
}

fn last_machines(
    plan: &Plan,
    machines: &[(usize, Seen)],
    journeys: &BTreeMap<usize, Vec<&Journey<'_>>>,
) -> Vec<LastMachine> {
    let usual = mean(journeys.values().map(|some| some.len() as f64));
    let describe = |(machine, seen): &(usize, Seen)| {
        let own = journeys.get(machine)?;
        let slowest = &own[own.len() * 9 / 10..];
        let episodes = plan.instances_on(*machine).flat_map(|it| plan.schedule.episodes_of(it));
        let mut faults = Vec::from_iter(episodes.filter_map(|it| name_of(&it)).map(String::from));
        faults.sort();
        faults.dedup();
        Some(LastMachine {
            machine: *machine,
            p99_ms: quantile_ms(&seen.waits.all_us, 0.99)?,
            longest_phase: (Step::ALL.into_iter())
                .max_by_key(|step| slowest.iter().map(|it| it.time(*step)).sum::<Duration>())?,
            load: own.len() as f64 / usual,
            stolen_share: seen.usage.share(|it| it.stolen),
            idle_share: seen.usage.share(|it| it.idle),
            faults,
        })
    };
    let mut last = Vec::from_iter(machines.iter().filter_map(describe));
    last.sort_by(|a, b| b.p99_ms.total_cmp(&a.p99_ms));
    last.truncate(NAMED);
    last
}

fn name_of(episode: &Episode) -> Option<&'static str> {
    Some(match episode.fault {
        // That is a standby which has yet to be started.
        Fault::Kill(_) if episode.from.is_zero() => return None,
        Fault::Kill(_) => "kills",
        Fault::Pause => "pauses",
        Fault::Cut { .. } => "cuts",
        Fault::Limp(_) => "a limp",
        Fault::Steal { .. } => "lost cores",
        Fault::DiskSlow { .. } | Fault::DiskFull => "disks",
        _ => return None,
    })
}

fn busiest_threads(machines: &[(usize, Seen)]) -> Vec<(String, [f64; 2])> {
    let mut all = Vec::new();
    for (machine, Seen { usage, .. }) in machines {
        for (instance, threads) in &usage.processes {
            let shares =
                [threads.main_ran, threads.main_waited].map(|it| 100.0 * per_s(usage, it).unwrap_or(0.0));
            all.push((format!("{instance} on machine {machine}"), shares));
        }
    }
    all.sort_by(|a, b| b.1[0].total_cmp(&a.1[0]));
    all.truncate(2 * NAMED);
    all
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

/// Each group keeps the order.
fn grouped<T, K: Ord>(items: &[T], key: impl Fn(&T) -> K) -> BTreeMap<K, Vec<&T>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    items.iter().for_each(|item| groups.entry(key(item)).or_default().push(item));
    groups
}

fn means(groups: [&[Journey<'_>]; 2], of: impl Fn(&Journey<'_>) -> f64) -> [f64; 2] {
    groups.map(|group| mean(group.iter().map(&of)))
}

fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len().max(1);
    values.sum::<f64>() / count as f64
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values
}

/// The least value that this share of all are at or under.
fn at(sorted: &[f64], share: f64) -> Option<f64> {
    sorted.get(((sorted.len() as f64 * share).ceil() as usize).saturating_sub(1)).copied()
}

fn quantile_ms(micros: &Histogram, share: f64) -> Option<f64> {
    micros.quantile(share).map(|micros| micros as f64 / 1e3)
}

fn per_s(usage: &Usage, time: Duration) -> Option<f64> {
    Some(time.as_secs_f64() / usage.seconds()).filter(|it| it.is_finite())
}

fn percent(holds: bool) -> f64 {
    100.0 * f64::from(holds)
}

fn ms(time: Duration) -> f64 {
    time.as_secs_f64() * 1e3
}
