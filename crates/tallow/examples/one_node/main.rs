//! Finds what one node carries on a few CPUs, and how soon it answers after a crash. It needs Linux and `taskset`.
//!
//! It starts a scenario's network with `tallow up`, gives one node CPUs to itself, and has it relay, send or receive
//! payments as fast as they end. A drill would put a witness on those CPUs too.

mod process;
mod senders;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Parser;
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use tallow_drill::mesh::Listing;
use tallow_engine::Status;
use tallow_server::api::Client;
use tokio::time::sleep;

use process::{Cpus, Started, Usage, keep_cold, mib_in, pin};
use senders::{Role, Senders, Shape};

const WARM_UP: Duration = Duration::from_secs(2);
const LINE_EVERY: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(100);
const POLL_WHILE_STARTING: Duration = Duration::from_millis(5);
const MAX_START_TIME: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Options {
    /// Such as scenarios/one-node.toml
    scenario: PathBuf,
    #[arg(long, value_enum, default_value_t = Role::Relay)]
    role: Role,
    /// For the node
    #[arg(long, default_value_t = 1)]
    cpus: usize,
    /// The program to measure, if not the one that was built with this
    #[arg(long)]
    tallow: Option<PathBuf>,
    #[command(flatten)]
    shape: Shape,
    /// Measure for this long, after the last restart if there are any
    #[arg(long, default_value_t = 15)]
    seconds: u64,
    /// Kill the node under load and start it again, when it has forwarded each of these numbers of packets
    #[arg(long, value_delimiter = ',')]
    restart_after: Vec<u64>,
    /// Keep the index of the node's history out of the page cache
    #[arg(long)]
    cold: bool,
}

/// The part of a status that every release has.
#[derive(Deserialize)]
struct Counts {
    traffic: Traffic,
}

#[derive(Deserialize)]
struct Traffic {
    packets_sent: u64,
    packets_received: u64,
}

struct Subject {
    tallow: PathBuf,
    config: PathBuf,
    api: Client,
    pid: u32,
    cpus: String,
    role: Role,
    /// Once it has been restarted, it is no longer the launcher's to stop.
    restarted: Option<Started>,
    /// Packets that it forwarded in earlier lives.
    earlier: u64,
}

impl Subject {
    async fn status(&self) -> anyhow::Result<Status> {
        Ok(self.api.get("/v1/status").await?)
    }

    async fn forwarded(&self) -> anyhow::Result<u64> {
        let Counts { traffic } = self.api.get("/v1/status").await?;
        Ok(self.earlier
            + if self.role == Role::Receiver { traffic.packets_received } else { traffic.packets_sent })
    }

    /// Prints a line at each interval, until `is_over` says so of the packets forwarded.
    async fn watch(&self, senders: &Senders, is_over: impl Fn(u64) -> bool) -> anyhow::Result<()> {
        loop {
            let (since, first, before) = (Instant::now(), self.forwarded().await?, Usage::of(self.pid)?);
            let mut last = first;
            while since.elapsed() < LINE_EVERY {
                if is_over(last) {
                    return Ok(());
                }
                sleep(POLL).await;
                last = self.forwarded().await?;
            }
            let (seconds, after) = (since.elapsed().as_secs_f64(), Usage::of(self.pid)?);
            println!(
                "{:.0}/s, CPU {:.0}%, {}, memory {:.0} MiB, disk {:.0} MiB, {}",
                (last - first) as f64 / seconds,
                100.0 * (after.cpu_s - before.cpu_s) / seconds,
                after.describe_each(&before, last - first),
                after.resident_mib,
                mib_in(&self.config.with_file_name("data")),
                senders.take_tally(),
            );
        }
    }

    async fn restart(&mut self) -> anyhow::Result<()> {
        self.earlier = self.forwarded().await?;
        kill_process(Pid::from_raw(self.pid.try_into()?).context("no process")?, Signal::KILL)?;
        // Its ports and its lock are free once it has gone.
        sleep(POLL).await;
        let (since, mut node) = (Instant::now(), Command::new("taskset"));
        node.args(["-c", &self.cpus])
            .arg(&self.tallow)
            .args(["node", "--log=error", "--config"])
            .arg(&self.config);
        self.pid = self.restarted.insert(Started(node.spawn()?)).0.id();
        let answers = self.wait_until(since, |_| true).await?;
        let forwards = self.wait_until(since, |status| status.traffic.packets_sent > 0).await?;
        let linked = self.wait_until(since, |status| status.peers_up == status.peers).await?;
        let [answers, forwards, linked] = [answers, forwards, linked].map(|span| span.as_millis());
        println!(
            "after {} packets: answers in {answers} ms, forwards by {forwards} ms, has all its peers by {linked} ms",
            self.earlier
        );
        Ok(())
    }

    async fn wait_until(&self, since: Instant, holds: impl Fn(Status) -> bool) -> anyhow::Result<Duration> {
        while !self.status().await.is_ok_and(&holds) {
            ensure!(since.elapsed() < MAX_START_TIME, "the node has not come back");
            sleep(POLL_WHILE_STARTING).await;
        }
        Ok(since.elapsed())
    }
}

async fn up(tallow: &Path, scenario: &Path, dir: &Path) -> anyhow::Result<(Started, Listing)> {
    let mut command = Command::new(tallow);
    command.arg("up").arg(scenario).arg("--dir").arg(dir).stdout(Stdio::null());
    let mut launcher = Started(command.spawn().context("build tallow in the same profile first")?);
    loop {
        if let Some(listing) =
            fs::read(Listing::path(dir)).ok().and_then(|text| serde_json::from_slice(&text).ok())
        {
            return Ok((launcher, listing));
        }
        ensure!(launcher.0.try_wait()?.is_none(), "the network did not start");
        sleep(POLL).await;
    }
}

#[tokio::main(worker_threads = 4)]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let cpus = Cpus::divide(options.cpus)?;
    pin(std::process::id(), &cpus.others)?;
    let scratch = tempfile::tempdir_in(std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()))?;
    let tallow = options.tallow.unwrap_or(std::env::current_exe()?.with_file_name("../tallow"));
    let (_launcher, listing) = up(&tallow, &options.scenario, scratch.path()).await?;

    let (role, listed) = (options.role, &listing.nodes[options.role.place(&listing)]);
    let (config, pid) = (listed.process.config.clone(), listed.process.pid.context("the node has stopped")?);
    let api = Client::new(&listed.api, &listed.admin_token)?;
    let mut node = Subject { tallow, config, api, pid, cpus: cpus.node, role, restarted: None, earlier: 0 };
    pin(pid, &node.cpus)?;
    if options.cold {
        let index = node.config.with_file_name("data/history");
        std::thread::spawn(move || keep_cold(&index));
    }

    let senders = Senders::start(&listing, role, options.shape)?;
    for packets in options.restart_after {
        node.watch(&senders, |forwarded| forwarded >= packets).await?;
        node.restart().await?;
    }
    sleep(WARM_UP).await;
    println!("warming up: {}", senders.take_tally());
    // The last interval ends a little after its time.
    let end = Instant::now() + Duration::from_secs(options.seconds + 1);
    node.watch(&senders, |_| Instant::now() >= end).await
}
