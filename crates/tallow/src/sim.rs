//! `tallow sim`: a scenario, or many random ones, in the deterministic simulator.

use std::collections::BTreeMap;
use std::io::Write;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use clap::Args;
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use tallow_lab::plan::Plan;
use tallow_lab::scenario;
use tallow_lab::sim::{self, Draw, Hardware, Options, Outcome, World};
use tracing::Level;

use crate::lab::{ReportFiles, read_scenario};
use crate::output::print;

#[derive(Args)]
pub struct Sim {
    /// A scenario file. Without one, a world is drawn from the seed
    file: Option<PathBuf>,
    /// Replaces the file's seed, or chooses the first random scenario
    #[arg(long)]
    seed: Option<u64>,
    /// Run this many random worlds, on all cores
    #[arg(long, value_name = "COUNT", conflicts_with_all = ["file", "report", "html", "log"])]
    seeds: Option<u64>,
    /// Run one seed of a sweep
    #[arg(long, hide = true, conflicts_with_all = ["file", "seeds", "report", "html", "log"])]
    verdict: bool,
    /// Draw a few seconds of dense traffic, with no business, ILP clients or rollbacks
    #[arg(long, conflicts_with = "file")]
    short: bool,
    /// Change any key of the file, such as traffic.seconds=10
    #[arg(long, value_name = "KEY=VALUE", requires = "file")]
    set: Vec<String>,
    /// The cores that all processes share [default: 32, and 256 for 3,000 nodes]
    #[arg(long, requires = "file")]
    cores: Option<NonZeroUsize>,
    /// Make each frame cost the node that reads it this much more
    #[arg(long, value_name = "MICROSECONDS", default_value_t = 0, requires = "file")]
    frame_us: u16,
    /// Limit each line between two honest nodes to this many kilobits a second
    #[arg(long, value_name = "KBIT", requires = "file")]
    line_kbit: Option<NonZeroU32>,
    #[command(flatten)]
    files: ReportFiles,
    /// Log the simulated processes: `debug` adds faults and failed payments, `trace` every frame
    #[arg(long, value_name = "LEVEL")]
    log: Option<Level>,
}

impl Sim {
    pub fn run(self) -> anyhow::Result<()> {
        if let Some(count) = self.seeds {
            return sweep(self.seed.unwrap_or(1), count, self.short);
        }
        if self.verdict {
            return Verdict::print(self.seed.unwrap_or(1), self.short);
        }
        if let Some(level) = self.log {
            tallow_server::start_logs(level, false, std::io::stderr);
        }
        let Outcome { report, fingerprint, rounds, cores_busy, in_flight_at_kills_usd: in_flight, .. } =
            match &self.file {
                Some(file) => {
                    let edits = Vec::from_iter(
                        self.seed.map(|seed| format!("seed={seed}")).into_iter().chain(self.set),
                    );
                    let frame = Duration::from_micros(self.frame_us.into());
                    play(
                        file,
                        &edits,
                        Hardware {
                            frame,
                            cores: self.cores,
                            line_kbit: self.line_kbit,
                            ..Hardware::default()
                        },
                    )?
                }
                None if self.short => show(&Draw::new(self.seed.unwrap_or(1)))?.run(),
                None => {
                    let world = World::new(self.seed.unwrap_or(1));
                    show(&world.draw)?;
                    world.run()
                }
            };
        let subject = self
            .file
            .map_or_else(|| format!("seed {}", self.seed.unwrap_or(1)), |file| file.display().to_string());
        self.files.write(&report, &format!("Simulation of {subject}"))?;
        print(&report)?;
        if let Some(drift) = report.audit.drift_usd.filter(|_| in_flight > 0.0) {
            let share = 100.0 * drift / in_flight;
            print(format_args!(
                "kills     {in_flight:.2} USD was in flight, and the drift is {share:.3}% of that"
            ))?;
        }
        print(format_args!(
            "replay    {rounds} rounds, {cores_busy:.1} cores busy, fingerprint {fingerprint:08x}"
        ))?;
        ensure!(report.audit.violations.is_empty(), "the audit found violations");
        Ok(())
    }
}

fn show(draw: &Draw) -> anyhow::Result<&Draw> {
    print(format_args!("{}\n# {:?}\n", draw.scenario, draw.options)).map(|()| draw)
}

fn play(file: &Path, edits: &[String], hardware: Hardware) -> anyhow::Result<Outcome> {
    let text = scenario::edit(&read_scenario(file)?, edits)?;
    let options = Options { hardware, ..Options::default() };
    let plan = Plan::new(text.parse()?, 1);
    sim::run(&plan, options).map_err(|cause| anyhow!(cause))
}

/// What a sweep needs to know of one seed.
#[derive(Default, Serialize, Deserialize)]
struct Verdict {
    violation: Option<String>,
    fulfilled: u64,
    counts: BTreeMap<String, u64>,
}

impl Verdict {
    fn print(seed: u64, is_short: bool) -> anyhow::Result<()> {
        let run = move || if is_short { Draw::new(seed).run() } else { World::new(seed).run() };
        // A panic names its thread.
        let outcome = thread::Builder::new().name(format!("seed {seed}")).spawn(run)?.join();
        let Outcome { report, counts, .. } = outcome.map_err(|_| anyhow!("seed {seed} panicked"))?;
        print(serde_json::to_string(&Self {
            violation: report.audit.violations.into_iter().next(),
            fulfilled: report.fulfilled,
            counts: counts.into_iter().map(|(what, count)| (what.into(), count)).collect(),
        })?)
    }

    /// From a process of its own, since a panic aborts this program.
    fn fetch(program: &Path, seed: u64, is_short: bool) -> anyhow::Result<Self> {
        let mut command = Command::new(program);
        command.args(["sim", "--verdict", "--seed", &seed.to_string()]).args(is_short.then_some("--short"));
        let output = command.output().context("cannot start it")?;
        // In one piece, since the others write there too.
        std::io::stderr().write_all(&output.stderr)?;
        ensure!(output.status.success(), "it crashed, with {}", output.status);
        Ok(serde_json::from_slice(&output.stdout)?)
    }
}

fn sweep(first: u64, count: u64, is_short: bool) -> anyhow::Result<()> {
    let (program, progress) = (std::env::current_exe()?, ProgressBar::new(count));
    let [failed, fulfilled] = [0, 0].map(AtomicU64::new);
    let sums = Mutex::new(BTreeMap::<String, u64>::new());
    let run = |seed| {
        Verdict::fetch(&program, seed, is_short)
            .unwrap_or_else(|error| Verdict { violation: Some(format!("{error:#}")), ..Verdict::default() })
    };
    sim::sweep(first..first.saturating_add(count), run, |seed, verdict| {
        let mut sums = sums.lock().expect("adding cannot panic");
        verdict.counts.into_iter().for_each(|(what, count)| *sums.entry(what).or_default() += count);
        fulfilled.fetch_add(verdict.fulfilled, Ordering::Relaxed);
        if let Some(violation) = verdict.violation {
            failed.fetch_add(1, Ordering::Relaxed);
            progress.suspend(|| _ = print(format_args!("seed {seed}: {violation}")));
        }
        progress.inc(1);
    });
    progress.finish_and_clear();
    let [failed, fulfilled] = [failed, fulfilled].map(AtomicU64::into_inner);
    for (what, sum) in sums.into_inner().expect("adding cannot panic") {
        print(format_args!("{sum:>10} {what}"))?;
    }
    let flag = if is_short { " --short" } else { "" };
    ensure!(
        failed == 0,
        "{failed} of {count} seeds broke a promise: replay one with `tallow sim{flag} --seed N`"
    );
    print(format_args!("{count} seeds, {fulfilled} packets fulfilled, no violation"))
}
