//! Times commits on real sockets and files, with a thread for each journal and each mirror, and nothing else to do:
//!
//! `cargo run --release -p tallow-server --example commits -- FOLDER JOURNALS PER_SECOND COPIES`
//!
//! Each journal appends `PER_SECOND` records. `COPIES` is `none`, `own-disk`, `mirrors` or `three`.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context as _, bail};
use tallow_journal::{
    Checkpoint, Context, Eager, Gate, Io, JournalSettings, Machine, Mirror, Process, Service, Sizes, Urgency,
};
use tallow_net::{Sockets, Transport};
use tallow_server::storage::{DataFolder, ThreadedDisk};
use tallow_wire::{Endpoint, Malformed, NetEvent, Now, SecretKey, Time, earliest, sha256};

const MIRRORS: usize = 6;
const RECORD: [u8; 500] = [7; 500];
const WARM: Time = Time(4_000_000);
const END: Time = Time(9_000_000);

/// Appends on an open loop, and notes how long after it was due each record is durable.
struct Ticker {
    gap: Duration,
    next: Time,
    waiting: Gate<Time>,
    delays: Vec<Duration>,
}

impl Machine for Ticker {
    fn replay(&mut self, _: &[u8]) -> Result<(), Malformed> {
        Ok(())
    }

    fn checkpoint(&self, out: &mut Checkpoint<'_>) {
        out(&[0; 20_000]);
    }

    fn start(&mut self, cx: &mut Context<'_>) {
        self.next = cx.now.time;
    }

    fn on_net(&mut self, _: &mut Context<'_>, _: NetEvent<'_>) {}

    fn end_round(&mut self, cx: &mut Context<'_>) {
        while let Some(due) = self.waiting.release(cx.journal.committed()) {
            self.delays.extend((due >= WARM).then(|| cx.now.time.since(due)));
        }
        while self.next <= cx.now.time {
            self.waiting.hold(cx.journal.append(Urgency::Now, &RECORD), self.next);
            self.next = self.next + self.gap;
        }
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.next)
    }
}

fn drive(
    service: &mut impl Service,
    mut net: Sockets,
    data: &DataFolder,
    began: Instant,
) -> anyhow::Result<()> {
    let waker = net.waker();
    let disk = &mut ThreadedDisk::new(Arc::new(data.files()), move || waker.wake_by_ref());
    let clock = || Now { time: Time(0) + began.elapsed(), ..Now::default() };
    service.start(&mut Io { now: clock(), net: &mut net, disk });
    while clock().time < END {
        service.end_round(&mut Io { now: clock(), net: &mut net, disk });
        if let Some(cause) = service.halted() {
            bail!("{cause}");
        }
        net.flush();
        net.wait(earliest([service.deadline(), Some(END)]).map(|deadline| deadline.since(clock().time)))?;
        let now = clock();
        net.deliver(&mut |net, event| service.on_net(&mut Io { now, net, disk }, event));
    }
    Ok(())
}

fn key(name: &str, index: usize) -> SecretKey {
    SecretKey::from_seed(sha256(format!("{name} {index}").as_bytes()))
}

fn spawn_mirror(folder: &Path, index: usize, journals: usize, began: Instant) -> anyhow::Result<Endpoint> {
    let (own, data) = (key("mirror", index), DataFolder::lock(&folder.join(format!("mirror-{index}")))?);
    let net = Sockets::new(&own, Some(SocketAddr::from(([127, 0, 0, 1], 0))))?;
    let address = net.address().context("a mirror listens")?.to_string();
    let mut mirror = Mirror::new((0..journals).map(|index| key("journal", index).public()), Sizes::REAL);
    thread::spawn(move || drive(&mut mirror, net, &data, began).expect("a mirror runs to the end"));
    Ok(Endpoint { key: own.public(), address })
}

/// Returns each record's delay.
fn run_journal(
    folder: &Path,
    settings: JournalSettings,
    gap: Duration,
    began: Instant,
) -> anyhow::Result<Vec<Duration>> {
    let data = DataFolder::lock(&folder.join(settings.key.public().to_string()))?;
    let net = Sockets::new(&settings.key, None)?;
    let ticker = Ticker { gap, next: Time(0), waiting: Gate::default(), delays: Vec::new() };
    let mut process = Process::new(settings, ticker, Box::new(data.history(Default::default())?));
    drive(&mut process, net, &data, began)?;
    Ok(std::mem::take(&mut process.machine_mut().delays))
}

fn cpu_seconds() -> anyhow::Result<f64> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(13).take(2).map(str::parse::<f64>).sum::<Result<f64, _>>()?;
    Ok(ticks / 100.0)
}

fn main() -> anyhow::Result<()> {
    let [_, parent, journals, rate, copies] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("give a folder, a number of journals, records a second for each, and the copies");
    };
    let (count, eager) = match copies.as_str() {
        "none" => (0, Eager::OwnDisk),
        "own-disk" => (2, Eager::OwnDisk),
        "mirrors" => (2, Eager::Mirrors),
        "three" => (3, Eager::Mirrors),
        other => bail!("{other} is not none, own-disk, mirrors or three"),
    };
    let (scratch, journals) = (tempfile::tempdir_in(parent)?, journals.parse()?);
    let (gap, began) = (Duration::from_secs(1) / rate.parse::<u32>()?, Instant::now());
    let mirrors = (0..MIRRORS).map(|index| spawn_mirror(scratch.path(), index, journals, began));
    let mirrors = mirrors.collect::<anyhow::Result<Vec<_>>>()?;
    let spawn_journal = |index: usize| {
        let chosen = mirrors.iter().cycle().skip(index % MIRRORS).take(count).cloned().collect();
        let settings = JournalSettings { eager, ..JournalSettings::new(key("journal", index), chosen, 0) };
        let folder = scratch.path().to_owned();
        thread::spawn(move || run_journal(&folder, settings, gap, began))
    };
    let threads: Vec<_> = (0..journals).map(spawn_journal).collect();

    thread::sleep(WARM.since(Time(0) + began.elapsed()));
    let cpu_when_warm = cpu_seconds()?;
    let mut delays = Vec::new();
    for thread in threads {
        delays.extend(thread.join().expect("a journal does not panic")?);
    }
    let cores = (cpu_seconds()? - cpu_when_warm) / END.since(WARM).as_secs_f64();
    delays.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| delays[delays.len() * percent / 100]);
    println!("{copies}: {} records, p50 {p50:.1?}, p99 {p99:.1?}, {cores:.2} cores", delays.len());
    Ok(())
}
