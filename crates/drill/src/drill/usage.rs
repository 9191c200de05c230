//! Reads what this machine and the drill's processes spend the measured time on, from Linux's counters.

use std::collections::HashMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tallow_lab::plan::{Instance, WARM_UP};
use tallow_lab::timing::{Period, Threads, Ticks, Usage};
use tokio::task::spawn_blocking;

use crate::mesh::Mesh;

/// A thread that ends loses what it has used since the last reading.
const PERIOD: Duration = Duration::from_secs(5);
const SECTOR: u64 = 512;

/// By each thread's folder: its nanoseconds on a core, those that it waited for one, and its time slices.
type Counts = HashMap<PathBuf, [u64; 3]>;

/// Returns at the end of the measured time, or when the scenario loses this machine.
pub async fn watch(mesh: Arc<Mesh>) -> anyhow::Result<Usage> {
    let end = mesh.plan.loss_of(mesh.machine).map_or(mesh.plan.end(), |loss| loss.min(mesh.plan.end()));
    let (mut usage, mut counts, mut last) = (Usage::default(), Counts::new(), None);
    let mut at = mesh.clock.now().max(WARM_UP);
    while at <= end {
        mesh.clock.sleep_until(at).await;
        let mesh = mesh.clone();
        // The thread that applies the faults must not wait for a thousand files.
        let read = move || {
            let now = read_machine(mesh.clock.now().saturating_sub(WARM_UP));
            usage.periods.extend(last.zip(now).map(|(last, now)| between(last, now)));
            if mesh.sampling.is_some() {
                counts = read_processes(&mesh, &counts, &mut usage);
            }
            (usage, counts, now)
        };
        (usage, counts, last) = spawn_blocking(read).await?;
        at = if at < end { (at + PERIOD).min(end) } else { Duration::MAX };
    }
    Ok(usage)
}

/// Adds to `usage` all that was used since `earlier`, unless that is empty.
fn read_processes(mesh: &Mesh, earlier: &Counts, usage: &mut Usage) -> Counts {
    let children: Vec<(Instance, u32)> = mesh.children().ids().collect();
    let (mut counts, launcher) = (Counts::new(), (None, std::process::id()));
    for (instance, id) in children.into_iter().map(|(instance, id)| (Some(instance), id)).chain([launcher]) {
        for thread in fs::read_dir(format!("/proc/{id}/task")).into_iter().flatten().flatten() {
            let Some(now) = numbers(&read(thread.path().join("schedstat"))).first_chunk().copied() else {
                continue;
            };
            let before =
                earlier.get(&thread.path()).copied().unwrap_or(if earlier.is_empty() { now } else { [0; 3] });
            let [ran, waited, slices] = [0, 1, 2].map(|place| now[place].saturating_sub(before[place]));
            let [ran, waited] = [ran, waited].map(Duration::from_nanos);
            let is_main = thread.file_name() == *id.to_string();
            let (main_ran, main_waited) = if is_main { (ran, waited) } else { Default::default() };
            *instance.map_or(&mut usage.launcher, |it| usage.processes.entry(it).or_default()) +=
                Threads { ran, waited, slices, main_ran, main_waited };
            counts.insert(thread.path(), now);
        }
    }
    counts
}

/// The counters since the machine's boot, as a period of no length.
fn read_machine(from: Duration) -> Option<Period> {
    let cpus = tallow_server::cpu_columns()?;
    let sum = |columns: &[usize]| cpus.iter().flat_map(|cpu| columns.iter().map(|&it| cpu[it])).sum();
    let ticks = Ticks {
        computing: sum(&[0, 1]),
        kernel: sum(&[2, 5, 6]),
        idle: sum(&[3]),
        disk: sum(&[4]),
        stolen: sum(&[7]),
    };
    // Devices without hardware pass their writes on to these.
    let disks = fs::read_dir("/sys/block").into_iter().flatten().flatten().map(|disk| disk.path());
    let disks = disks.filter(|disk| disk.join("device").exists());
    let disks = Vec::from_iter(disks.map(|disk| numbers(&read(disk.join("stat")))));
    let disk = |column: usize| disks.iter().filter_map(|disk| disk.get(column)).sum::<u64>();
    let snmp = read("/proc/net/snmp");
    let mut lines = snmp.lines().filter(|line| line.starts_with("Tcp:")).map(str::split_whitespace);
    let tcp = HashMap::<_, _>::from_iter(lines.next()?.zip(lines.next()?));
    Some(Period {
        from,
        length: Duration::ZERO,
        ticks,
        cores: cpus.len(),
        disk_writes: disk(4),
        disk_bytes: disk(6) * SECTOR,
        segments: tcp.get("OutSegs")?.parse().ok()?,
        segments_resent: tcp.get("RetransSegs")?.parse().ok()?,
    })
}

fn between(earlier: Period, later: Period) -> Period {
    let grown = |count: fn(&Period) -> u64| count(&later).saturating_sub(count(&earlier));
    Period {
        length: later.from - earlier.from,
        ticks: later.ticks - earlier.ticks,
        disk_writes: grown(|it| it.disk_writes),
        disk_bytes: grown(|it| it.disk_bytes),
        segments: grown(|it| it.segments),
        segments_resent: grown(|it| it.segments_resent),
        ..earlier
    }
}

/// Empty if it has gone.
fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(path).unwrap_or_default()
}

fn numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}
