//! Runs a drill and watches its widest node from outside: its rate, CPU, memory and disk, and how soon it answers
//! after each start. The node has one CPU to itself, and everything else has the others. It needs Linux and `taskset`.
//!
//! `cargo build --release --bin tallow --example one_node && target/release/examples/one_node scenarios/one-node.toml`

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rustix::param::{clock_ticks_per_second, page_size};
use tallow_engine::Status;
use tallow_server::api::Client;
use tallow_server::config::{Config, NodeConfig};
use tokio::time::sleep;

const NODE: &str = "node0";
const LINE_EVERY: Duration = Duration::from_secs(5);
/// The first is for a node that is starting. Asking more often than the second would add to what is measured.
const POLLS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(100));
/// CPU 1 is left idle, since it may be the other half of the node's core.
const FIRST_OTHER_CPU: usize = 2;
const MIB: f64 = (1 << 20) as f64;

/// One life of the node's process.
struct Life {
    pid: u32,
    linked: bool,
    packets: u64,
    /// When the last line was printed, with the packets and CPU seconds by then.
    mark: (Instant, u64, f64),
}

struct Watch {
    launcher: u32,
    folder: PathBuf,
    life: Option<Life>,
    earlier_packets: u64,
}

impl Watch {
    fn client(&self) -> anyhow::Result<Client> {
        let NodeConfig { api, .. } = NodeConfig::read(&self.folder.join("tallow.toml"))?;
        Ok(Client::new(&format!("http://{}", api.listen), api.admin_token.as_str())?)
    }

    fn find_node(&self) -> Option<u32> {
        let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", self.launcher)).ok()?;
        let is_node = |pid: &u32| {
            fs::read_to_string(format!("/proc/{pid}/cmdline"))
                .is_ok_and(|line| line.ends_with(&format!("/{NODE}\0")))
        };
        children.split_whitespace().filter_map(|pid| pid.parse().ok()).find(is_node)
    }

    fn note(&mut self, status: &Status) -> anyhow::Result<()> {
        let packets = status.traffic.packets_sent;
        if let Some(ended) = self.life.take_if(|life| stat(life.pid).is_err()) {
            self.earlier_packets += ended.packets;
        }
        if self.life.is_none() {
            let pid = self.find_node().context("the node is not among the drill's children")?;
            let Stat { age_s, cpu_s, .. } = stat(pid)?;
            println!("after {} packets: answers {age_s:.2} s after its start", self.earlier_packets);
            Command::new("taskset").args(["-apc", "0", &pid.to_string()]).stdout(Stdio::null()).status()?;
            self.life = Some(Life { pid, linked: false, packets, mark: (Instant::now(), packets, cpu_s) });
        }
        let life = self.life.as_mut().expect("it was just set");
        let Stat { age_s, cpu_s, resident_mib } = stat(life.pid)?;
        life.packets = packets;
        if !life.linked && status.peers_up == status.peers {
            life.linked = true;
            println!("all {} peers are up at {age_s:.2} s", status.peers);
        }
        let (since, packets_before, cpu_before) = life.mark;
        if since.elapsed() >= LINE_EVERY {
            let seconds = since.elapsed().as_secs_f64();
            println!(
                "{:7.0} packets/s, {:3.0}% CPU, {resident_mib:.0} MiB resident, {:.0} MiB on disk",
                (packets - packets_before) as f64 / seconds,
                100.0 * (cpu_s - cpu_before) / seconds,
                bytes_in(&self.folder.join("data")) as f64 / MIB,
            );
            life.mark = (Instant::now(), packets, cpu_s);
        }
        Ok(())
    }
}

struct Stat {
    age_s: f64,
    cpu_s: f64,
    resident_mib: f64,
}

fn stat(pid: u32) -> anyhow::Result<Stat> {
    let (line, uptime) =
        (fs::read_to_string(format!("/proc/{pid}/stat"))?, fs::read_to_string("/proc/uptime")?);
    let after_name = line.rsplit_once(')').context("no name")?.1;
    let word =
        |text: &str, at| anyhow::Ok(text.split_whitespace().nth(at).context("too short")?.parse::<f64>()?);
    // Numbered as in proc_pid_stat(5).
    let field = |number: usize| word(after_name, number - 3);
    let ticks = clock_ticks_per_second() as f64;
    Ok(Stat {
        age_s: word(&uptime, 0)? - field(22)? / ticks,
        cpu_s: (field(14)? + field(15)?) / ticks,
        resident_mib: field(24)? * page_size() as f64 / MIB,
    })
}

fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| bytes_in(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let cpus = std::thread::available_parallelism()?.get();
    ensure!(cpus > FIRST_OTHER_CPU, "this needs more than {FIRST_OTHER_CPU} CPUs");
    let scratch = tempfile::tempdir_in(std::env::var_os("TMPDIR").unwrap_or("/var/tmp".into()))?;
    let mut drill = Command::new("taskset")
        .args(["-c", &format!("{FIRST_OTHER_CPU}-{}", cpus - 1)])
        .arg(std::env::current_exe()?.with_file_name("../tallow"))
        .args(["drill".as_ref(), "--dir".as_ref(), scratch.path().as_os_str()])
        .args(std::env::args_os().skip(1))
        .spawn()
        .context("cannot run taskset")?;

    let folder = scratch.path().join(NODE);
    let (mut watch, mut client) =
        (Watch { launcher: drill.id(), folder, life: None, earlier_packets: 0 }, None);
    loop {
        if let Some(status) = drill.try_wait()? {
            ensure!(status.success(), "the drill failed");
            return Ok(());
        }
        client = client.or_else(|| watch.client().ok());
        let mut is_linked = false;
        if let Some(client) = &client
            && let Ok(status) = client.get::<Status>("/v1/status").await
        {
            watch.note(&status).unwrap_or_else(|error| eprintln!("a sample was missed: {error:#}"));
            is_linked = status.peers_up == status.peers;
        }
        sleep(if is_linked { POLLS.1 } else { POLLS.0 }).await;
    }
}
