//! Why the last payments and the last machines were last.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Seen;
use super::journey::{Journey, Step};
use super::statistics::{grouped, mean, means, per_s, percent, quantile_ms};
use super::waits::Ending;
use crate::plan::{Episode, Plan, Process};
use crate::scenario::Fault;

/// How many of the last machines, the busiest threads and the like are named.
const NAMED: usize = 4;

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

pub(super) fn traits(
    plan: &Plan,
    machines: &[(usize, Seen)],
    groups: [&[Journey<'_>]; 2],
) -> Vec<(String, [f64; 2])> {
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

pub(super) fn commonest(groups @ [_, slowest]: [&[Journey<'_>]; 2]) -> Vec<(String, [f64; 2])> {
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

pub(super) fn last_machines(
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

pub(super) fn busiest_threads(machines: &[(usize, Seen)]) -> Vec<(String, [f64; 2])> {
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
