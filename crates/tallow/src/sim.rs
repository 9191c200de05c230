//! `tallow sim`: a scenario, or many random ones, in the deterministic simulator.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{anyhow, ensure};
use clap::Args;
use indicatif::ProgressBar;
use tallow_lab::plan::Plan;
use tallow_lab::scenario;
use tallow_lab::sim::{self, Counts, Draw, Hardware, Options, Outcome, World};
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

fn sweep(first: u64, count: u64, is_short: bool) -> anyhow::Result<()> {
    let progress = ProgressBar::new(count);
    let [failed, fulfilled] = [0, 0].map(AtomicU64::new);
    let sums = Mutex::new(Counts::new());
    let run: fn(u64) -> Outcome =
        if is_short { |seed| Draw::new(seed).run() } else { |seed| World::new(seed).run() };
    sim::sweep(first..first.saturating_add(count), run, |seed, Outcome { report, counts, .. }| {
        let mut sums = sums.lock().expect("a panic ends the sweep");
        counts.into_iter().for_each(|(what, count)| *sums.entry(what).or_default() += count);
        fulfilled.fetch_add(report.fulfilled, Ordering::Relaxed);
        if let Some(violation) = report.audit.violations.first() {
            failed.fetch_add(1, Ordering::Relaxed);
            progress.suspend(|| _ = print(format_args!("seed {seed}: {violation}")));
        }
        progress.inc(1);
    });
    progress.finish_and_clear();
    let [failed, fulfilled] = [failed, fulfilled].map(AtomicU64::into_inner);
    for (what, sum) in sums.into_inner().expect("a panic ends the sweep") {
        print(format_args!("{sum:>10} {what}"))?;
    }
    let flag = if is_short { " --short" } else { "" };
    ensure!(
        failed == 0,
        "{failed} of {count} seeds broke a promise: replay one with `tallow sim{flag} --seed N`"
    );
    print(format_args!("{count} seeds, {fulfilled} packets fulfilled, no violation"))
}
