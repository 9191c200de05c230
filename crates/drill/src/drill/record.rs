//! What one machine saw of a drill, and the report that all the machines' records make.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use miniz_oxide::deflate::compress_to_vec_zlib;
use miniz_oxide::inflate::decompress_to_vec_zlib_with_limit;
use serde::{Deserialize, Serialize};
use tallow_lab::audit::{Evidence, Life, conclude};
use tallow_lab::plan::{Instance, Plan, Process};
use tallow_lab::report::{
    Cpu, Gauges, Histogram, LostMachine, Memory, Report, Tally, judge_takeovers, list_takeovers,
};
use tallow_lab::timing::{Seen, Stolen, Timing};
use tallow_wire::{WallTime, decode, encode};

use crate::mesh::LastWords;

const HEADER: &[u8] = b"tallow drill record 8\n";
const COMPRESSION: u8 = 6;
const LARGEST: usize = 1 << 30;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub run: Run,
    pub machine: usize,
    pub tally: Tally,
    pub evidence: Evidence,
    /// By node, where nodes may move between hosts.
    pub lives: BTreeMap<usize, Vec<Life>>,
    pub has_rejoined: bool,
    /// What went wrong that the evidence does not show.
    pub violations: Vec<String>,
    /// When each instance first committed as a primary.
    pub starts: Vec<(WallTime, Instance)>,
    /// By machine, from those that the scenario loses.
    pub last_words: BTreeMap<usize, LastWords>,
    pub cores: usize,
    /// Neither is known on a machine that rejoined. The CPU time covers the measured time.
    pub start_up: Option<Duration>,
    pub cpu_time: Option<Duration>,
    /// The shares of it that went to the launcher, and to the witnesses.
    pub load_time: Option<Duration>,
    pub witness_time: Option<Duration>,
    pub node_rss_kib: Histogram,
    pub node_own_kib: Histogram,
    pub gauges: [Gauges; 2],
    pub seen: Seen,
}

/// The same in every record of one run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub scenario: String,
    pub machines: usize,
    pub regions: usize,
    pub real_losses: bool,
    pub start: WallTime,
}

impl Record {
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let bytes = [HEADER, &compress_to_vec_zlib(&encode(self), COMPRESSION)].concat();
        fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let read = || {
            let bytes = fs::read(path)?;
            let packed = bytes.strip_prefix(HEADER).context("it is not a drill record of this version")?;
            let body = decompress_to_vec_zlib_with_limit(packed, LARGEST).ok().context("it is damaged")?;
            anyhow::Ok(decode(&body)?)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }
}

/// The report of a run. A machine that left no record is listed in `missed`, and the rest is audited without it.
pub fn merge(records: Vec<Record>) -> anyhow::Result<Report> {
    let run = &records.first().context("there are no records")?.run;
    ensure!(records.iter().all(|record| record.run == *run), "the records are not all of one run");
    for machine in 0..run.machines {
        let count = records.iter().filter(|record| record.machine == machine).count();
        ensure!(count <= 1, "{count} of the records are from machine {machine}");
    }
    let mut plan = Plan::new(run.scenario.parse()?, run.machines).in_regions(run.regions);
    let spared =
        records.iter().map(|record| record.machine).filter(|&machine| plan.loss_of(machine).is_some());
    let spared = Vec::from_iter(spared.filter(|_| run.real_losses));
    let lost_machines = retime(&mut plan, &records);
    let mut report = Report { lost_machines, ..report(&plan, records) };
    if !spared.is_empty() {
        report.missed.push(format!("machines {spared:?} were to be destroyed, and ran to the end"));
    }
    Ok(report)
}

pub fn report(plan: &Plan, records: Vec<Record>) -> Report {
    let machines = 0..plan.placement.machines();
    let mut absent: Vec<_> =
        machines.filter(|&machine| records.iter().all(|record| record.machine != machine)).collect();
    // Any of these may have taken over. A machine that was destroyed by plan has told its takeovers in its beacons.
    let unplanned = absent.iter().filter(|machine| plan.loss_of(**machine).is_none());
    let rejoined = records.iter().filter(|record| record.has_rejoined).map(|record| &record.machine);
    let mut unheard =
        Vec::from_iter(unplanned.chain(rejoined).flat_map(|machine| plan.instances_on(*machine)));
    unheard.extend(absent.iter().flat_map(|machine| plan.processes_on(*machine)).map(Instance::from));
    let start_up = records.iter().filter_map(|record| record.start_up).max();
    let sum = |time: fn(&Record) -> Option<Duration>| {
        records.iter().map(time).sum::<Option<Duration>>().filter(|_| absent.is_empty())
    };
    let cpu_time = sum(|record| record.cpu_time);
    let (load_time, witness_time) = (sum(|record| record.load_time), sum(|record| record.witness_time));
    let mut all = Record::default();
    for (machine, words) in last_words(&records) {
        all.cores += words.cores;
        unheard.extend(words.starts.iter().map(|(_, instance)| instance));
        all.starts.extend(words.starts);
        let had_clients =
            |process| !matches!(process, Process::Mirror(_)) && plan.host_of_clients(process) == machine;
        absent.retain(|&other| other != machine || plan.processes().any(had_clients));
    }
    let mut seen = Vec::new();
    for record in records {
        seen.push((record.machine, record.seen));
        all.tally.merge(&record.tally);
        all.evidence.merge(record.evidence);
        record.lives.into_iter().for_each(|(node, lives)| all.lives.entry(node).or_default().extend(lives));
        all.violations.extend(record.violations);
        all.cores += record.cores;
        all.starts.extend(record.starts);
        all.run.start = record.run.start;
        all.node_rss_kib.merge(&record.node_rss_kib);
        all.node_own_kib.merge(&record.node_own_kib);
        all.gauges.iter_mut().zip(record.gauges).for_each(|(all, one)| all.merge(one));
    }

    let hops = Some(all.tally.hops()).filter(|&hops| hops > 0);
    let mut report = Report {
        processes: Some(plan.instances().count()),
        cores: Some(all.cores),
        start_up_s: start_up.map(|time| time.as_secs_f64()),
        cpu_us_per_hop: cpu_time.zip(hops).map(|(time, hops)| time.as_secs_f64() * 1e6 / hops as f64),
        stolen_share: Stolen::of(&seen),
        timing: Timing::of(plan, &seen),
        node_rss_mib: memory(&all.node_rss_kib),
        node_own_mib: memory(&all.node_own_kib),
        ..all.tally.report(plan.scenario.traffic.seconds)
    };
    let complete = Some(report.payments.complete).filter(|&complete| complete > 0);
    let [cpu, load, witness] =
        [cpu_time, load_time, witness_time].map(|time| Some(time?.as_secs_f64() * 1e6 / complete? as f64));
    let mesh = cpu.zip(load).zip(witness).map(|((cpu, load), witness)| cpu - load - witness);
    report.cpu_us_per_payment = Cpu { all: cpu, mesh, load, witness };
    all.starts.sort_unstable();
    let starts = Vec::from_iter(all.starts.iter().map(|(at, instance)| (at.since(all.run.start), *instance)));
    (report.failover_ms, report.needless_takeovers) = judge_takeovers(plan, &starts);
    report.takeovers_s = list_takeovers(&starts);
    for (node, lives) in all.lives {
        let are_all = unheard.iter().all(|instance| instance.process != Process::Node(node));
        all.evidence.add_lives(plan, node, lives, are_all);
    }
    conclude(plan, &all.evidence, &mut report);
    report.audit.violations.extend(all.violations);
    report.judge(&plan.scenario.expect);
    report.compare_tenths(plan.scenario.traffic.seconds, &all.tally, all.gauges);
    if !absent.is_empty() {
        report.missed.push(format!(
            "machines {absent:?} left no record, so their senders and hubs are not in this report"
        ));
    }
    report
}

fn memory(kib: &Histogram) -> Memory {
    let mib = |share| kib.quantile(share).map(|kib| kib as f64 / 1024.0);
    Memory { p50: mib(0.5), max: mib(1.0) }
}

/// By machine: the latest that any other heard from one that left no record.
fn last_words(records: &[Record]) -> BTreeMap<usize, LastWords> {
    let mut heard = Vec::from_iter(records.iter().flat_map(|record| record.last_words.clone()));
    heard.retain(|(machine, _)| records.iter().all(|record| record.machine != *machine));
    heard.sort_by_key(|(_, words)| words.at);
    heard.into_iter().collect()
}

/// Moves each loss in the plan to the machine's last beacon, unless it had frozen itself before that.
fn retime(plan: &mut Plan, records: &[Record]) -> Vec<LostMachine> {
    let (run, mut lost) = (&records[0].run, Vec::new());
    for (machine, words) in last_words(records) {
        let Some(planned) = plan.loss_of(machine) else { continue };
        let (heard, instances) = (words.at.since(run.start), Vec::from_iter(plan.instances_on(machine)));
        let at = if run.real_losses { heard } else { heard.min(planned) };
        plan.schedule.move_loss(machine, &instances, at);
        lost.push(LostMachine::new(machine, planned, heard));
    }
    lost
}
