//! Whole networks from one command: `up`, `down`, `demo`, `drill` and `merge`.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use tallow_drill::drill::{self, Record};
use tallow_drill::mesh::{self, Folder, Listing, Site};
use tallow_lab::report::Report;
use tallow_lab::scenario::{self, Scenario};
use tallow_wire::WallTime;
use tracing::Level;

use crate::output::print;

const DIR: &str = "tallow-net";

/// What `up` starts unless it is told otherwise. The traffic only sizes the limits.
const USUAL_NETWORK: &str = "\
[network]
nodes = 12
hubs = 3
methods = 4
countries = 4
peers = [3, 200]
maker_share = 0.25

[traffic]
seconds = 60
packets_per_s = 2000
";

#[derive(Subcommand)]
pub enum LabCommand {
    /// Show a remittance, a refused swap and a crash on a small network, and audit it
    Demo,
    /// Start a whole network with play money, and keep it up until Ctrl-C or `tallow down`
    Up(Up),
    /// Stop the network that `tallow up` started, and keep its books
    Down {
        /// The network's folder
        #[arg(long, default_value = DIR)]
        dir: PathBuf,
    },
    /// Run a scenario on real processes, and audit it
    Drill(Drill),
    /// Make one report from the records of a drill on several machines
    Merge {
        /// One from each machine
        #[arg(required = true, value_name = "RECORD")]
        records: Vec<PathBuf>,
        #[command(flatten)]
        files: ReportFiles,
    },
    /// One process of a drill
    #[command(hide = true)]
    Drilled {
        folder: PathBuf,
        #[arg(long, env = "TALLOW_LOG", default_value = "info")]
        log: Level,
    },
}

#[derive(Args)]
pub struct Up {
    /// A scenario file. Its network is started, without its traffic and events
    scenario: Option<PathBuf>,
    /// Where the keys, configs, books and net.json are kept
    #[arg(long, default_value = DIR)]
    dir: PathBuf,
    /// How many nodes [default: 12]
    #[arg(long)]
    nodes: Option<usize>,
    /// How many hubs [default: 3]
    #[arg(long)]
    hubs: Option<usize>,
    /// How many methods [default: 4]
    #[arg(long)]
    methods: Option<usize>,
    /// How many countries [default: 4]
    #[arg(long)]
    countries: Option<usize>,
    #[command(flatten)]
    edits: Edits,
    #[command(flatten)]
    machines: Machines,
}

#[derive(Args)]
#[command(mut_arg("hosts", |hosts| hosts.conflicts_with_all(["report", "html"])))]
pub struct Drill {
    /// A scenario file
    scenario: PathBuf,
    #[command(flatten)]
    files: ReportFiles,
    /// Write this machine's record here, for `tallow merge`
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Keep the processes' data and logs in this folder, in place of an earlier drill's
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Offer this many packets a second, whatever the file says
    #[arg(long)]
    rate: Option<f64>,
    /// Measure for this long, whatever the file says
    #[arg(long)]
    seconds: Option<f64>,
    /// Start no earlier than this, so that faults from outside can be timed
    #[arg(long, value_name = "UNIX_SECONDS", requires = "hosts")]
    start_at: Option<u32>,
    /// Leave a machine that the scenario loses running, to be destroyed from outside. Otherwise it freezes itself
    #[arg(long, requires = "hosts")]
    real_losses: bool,
    /// Follow a sample of the payments, and show where the time goes. With --hosts, `tallow merge` shows it
    #[arg(long)]
    timing: bool,
    #[command(flatten)]
    edits: Edits,
    #[command(flatten)]
    machines: Machines,
}

#[derive(Args)]
pub struct ReportFiles {
    /// Write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the report here, as one page with plots
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

#[derive(Args)]
struct Edits {
    /// Use this seed
    #[arg(long)]
    seed: Option<u64>,
    /// Change any key of the scenario, such as network.mirrors=3
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

#[derive(Args)]
#[command(next_help_heading = "Several machines")]
struct Machines {
    /// Every machine, in the same order on each, as HOST or HOST:FIRST_PORT
    #[arg(long, value_delimiter = ',', requires = "index")]
    hosts: Vec<String>,
    /// This machine's place in --hosts, from 0
    #[arg(long, requires = "hosts")]
    index: Option<usize>,
    /// The first of the ports to use [default: 7000 with --hosts, and otherwise any that are free]
    #[arg(long)]
    port: Option<u16>,
    /// The hosts, in order, fall into this many equal groups that are far apart. Mirrors stay in their group
    #[arg(long, requires = "hosts")]
    regions: Option<NonZeroUsize>,
}

impl LabCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Demo => verdict(&drill::demo()?),
            Self::Up(up) => up.run(),
            Self::Down { dir } => down(&dir),
            Self::Drill(drill) => drill.run(),
            Self::Merge { records, files } => {
                let records = records.iter().map(|path| Record::read(path)).collect::<Result<_, _>>()?;
                publish(&drill::merge(records)?, "Drill on several machines", &files)
            }
            Self::Drilled { folder, log } => {
                tallow_server::start_logs(log, false, tallow_server::queued_stderr);
                drill::run_drilled(&folder)
            }
        }
    }
}

impl Up {
    fn run(self) -> anyhow::Result<()> {
        let sizes = [
            ("nodes", self.nodes),
            ("hubs", self.hubs),
            ("methods", self.methods),
            ("countries", self.countries),
        ];
        let sizes = sizes.into_iter().filter_map(|(key, size)| Some(format!("network.{key}={}", size?)));
        let edits = self.edits.and(sizes);
        let text = self.scenario.as_deref().map_or(Ok(USUAL_NETWORK.into()), read_scenario)?;
        let asked = (self.scenario.is_some() || !edits.is_empty()).then(|| scenario::edit(&text, &edits));
        mesh::up(&self.dir, asked.transpose()?, text, &self.machines.site(), |listing| {
            print(welcome(listing, &self.dir)).ok();
        })
    }
}

/// It signals only the launcher. A process that was started by hand is its owner's to stop.
fn down(dir: &Path) -> anyhow::Result<()> {
    let had_launcher = mesh::down(dir)?;
    // One that is exiting has lost its command line, and may still have its lock.
    let is_exiting = |id| std::fs::read(format!("/proc/{id}/cmdline")).is_ok_and(|line| line.is_empty());
    let running =
        Folder::running(dir).into_iter().filter(|(_, id)| !id.is_some_and(is_exiting)).map(|(name, id)| {
            match id {
                Some(id) => format!("\n  {name}: stop it with `kill {id}`"),
                None => format!("\n  {name}"),
            }
        });
    let (running, shown) = (running.collect::<String>(), dir.display());
    ensure!(
        running.is_empty(),
        "these are still running in {shown}, since `tallow up` did not start them:{running}"
    );
    if had_launcher {
        print("The network is down. Its books are kept.")
    } else {
        print(format_args!("No network is running in {shown}."))
    }
}

fn welcome(Listing { nodes, hubs, mirrors, map, .. }: &Listing, dir: &Path) -> String {
    let (list, shown) = (Listing::path(dir), dir.display());
    let mut text =
        format!("Ready: {} nodes, {} hubs and {} mirrors.\n", nodes.len(), hubs.len(), mirrors.len());
    text += &format!("{} lists their endpoints and tokens.\n", list.display());
    text += &format!("The live map leads to each node's console: {map}\n");
    if let [.., from, to] = &nodes[..] {
        let (config, asset) = (from.process.config.display(), from.account.method.asset());
        text += &format!("\n  tallow status -c {config}\n");
        text += &format!("  tallow pay -c {config} {} 100 {asset}\n\n", to.account.address);
    }
    text + &format!("Stop it with Ctrl-C, or with `tallow down --dir {shown}`.")
}

impl Drill {
    fn run(self) -> anyhow::Result<()> {
        let traffic = [("packets_per_s", self.rate), ("seconds", self.seconds)].into_iter();
        let edits =
            self.edits.and(traffic.filter_map(|(key, value)| Some(format!("traffic.{key}={:?}", value?))));
        let text = scenario::edit(&read_scenario(&self.scenario)?, &edits)?;
        let start_at = self.start_at.map(|seconds| WallTime(0) + Duration::from_secs(seconds.into()));
        let site =
            Site { start_at, real_losses: self.real_losses, is_timed: self.timing, ..self.machines.site() };
        let is_alone = site.machines() == 1;
        ensure!(
            is_alone || (self.record.is_some() && self.dir.is_some()),
            "with --hosts, give --record and --dir"
        );
        for path in self.record.iter().chain(&self.files.report).chain(&self.files.html) {
            let folder = std::path::absolute(path)?.with_file_name("");
            ensure!(folder.is_dir(), "cannot write {}: its folder does not exist", path.display());
        }

        let say = |at: Duration, step: &str| eprintln!("{:>7.1} s  {step}", at.as_secs_f64());
        let (record, report) = drill::drill(&text, &site, self.dir.as_deref(), say)?;
        self.record.map(|path| record.write(&path)).transpose()?;
        if is_alone {
            return publish(&report, &format!("Drill of {}", self.scenario.display()), &self.files);
        }
        let Report { offered, fulfilled, .. } = report;
        print(format_args!(
            "This machine's senders had {fulfilled} of {offered} packets fulfilled. `tallow merge` makes the report."
        ))
    }
}

impl Edits {
    fn and(self, others: impl Iterator<Item = String>) -> Vec<String> {
        others.chain(self.seed.map(|seed| format!("seed={seed}"))).chain(self.set).collect()
    }
}

impl Machines {
    fn site(self) -> Site {
        Site {
            hosts: self.hosts,
            index: self.index.unwrap_or_default(),
            port: self.port,
            regions: self.regions,
            ..Site::default()
        }
    }
}

/// The text of a file that holds a valid scenario.
pub fn read_scenario(path: &Path) -> anyhow::Result<String> {
    let text =
        tallow_server::config::read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    text.parse::<Scenario>().with_context(|| format!("in {}", path.display()))?;
    Ok(text)
}

impl ReportFiles {
    pub fn write(&self, report: &Report, title: &str) -> anyhow::Result<()> {
        let write = |path: &Path, text| {
            fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
        };
        if let Some(path) = &self.report {
            write(path, serde_json::to_string_pretty(report)? + "\n")?;
        }
        self.html.as_deref().map_or(Ok(()), |path| write(path, tallow_drill::report_page(report, title)))
    }
}

/// Writes and prints a report, and fails if the audit did.
fn publish(report: &Report, title: &str, files: &ReportFiles) -> anyhow::Result<()> {
    files.write(report, title)?;
    report.timing.iter().try_for_each(print)?;
    print(report)?;
    verdict(report)
}

fn verdict(report: &Report) -> anyhow::Result<()> {
    ensure!(report.audit.violations.is_empty(), "the audit found violations");
    Ok(())
}
