//! A scenario on real processes, sockets and disks, on one machine or several.
//!
//! Each machine launches its share, offers its own nodes' payments, runs the treasury at its own hubs, applies
//! the faults that fall on it, and ends with a [`Record`].

mod backend;
mod cast;
mod churn;
mod closing;
mod cores;
mod cues;
mod demo;
mod distance;
mod faults;
mod gauges;
mod load;
mod losses;
mod meter;
mod notes;
mod pipe;
mod progress;
mod record;
mod remittances;
mod treasurer;
mod usage;
mod witnesses;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
pub use cast::run_drilled;
pub use demo::demo;
pub use record::{Record, merge};
use tallow_engine::Account;
use tallow_engine::business::Role;
use tallow_lab::plan::{HEALING, Process, WARM_UP, customer};
use tallow_lab::report::{Gauges, Report};
use tallow_server::api::ClientError;
use tallow_server::config::{Config, NodeConfig};
use tallow_server::signed;
use tallow_wire::WallTime;
use tokio::time::sleep;

use crate::mesh::{Folder, Mesh, Site, Stage, runtime, until_interrupted, wall_time};
use cast::Script;
use faults::Faults;
use notes::Notes;
use treasurer::Treasurer;

/// How long a machine listens for a run that is under way, before it takes part in a new one.
const LISTEN: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(20);
const MAX_REFILL_TIME: Duration = Duration::from_secs(30);
const MAX_LISTED: usize = 20;

/// Takes the time since the drill began, and what it does next.
pub type Say = fn(Duration, &str);

/// Runs this machine's share of a scenario, given as its text. Without `dir` it works in a folder that it
/// deletes afterwards. It tells `say` how far it has got. The report covers only this machine.
pub fn drill(scenario: &str, site: &Site, dir: Option<&Path>, say: Say) -> anyhow::Result<(Record, Report)> {
    conduct(scenario, site, dir, say, async |_, _| Ok(()))
}

/// `prelude` has the network to itself once that is ready, and adds its own payments to the record.
fn conduct(
    scenario: &str,
    site: &Site,
    dir: Option<&Path>,
    say: Say,
    prelude: impl AsyncFnOnce(&Mesh, &mut Record) -> anyhow::Result<()>,
) -> anyhow::Result<(Record, Report)> {
    let began = Instant::now();
    site.check()?;
    let plan = site.plan(scenario.parse()?);
    site.check_regions(plan.scenario.network.regions)?;
    let scratch = dir.is_none().then(scratch_folder).transpose()?;
    let dir = dir.or(scratch.as_ref().map(|scratch| scratch.path())).expect("one of the two is set");
    let mesh = Arc::new(Mesh::new(plan, scenario, site, Folder::lock(dir)?, cast::arguments)?);

    losses::announce(&mesh.plan, site, |loss| say(began.elapsed(), loss));

    let (machines, regions, real_losses) = (site.machines(), site.regions(), site.real_losses);
    let run = record::Run { scenario: scenario.into(), machines, regions, real_losses, start: WallTime(0) };
    let cores = std::thread::available_parallelism()?.get();
    let record = Record { run, machine: site.index, cores, ..Record::default() };
    let drill =
        Drill { mesh: mesh.clone(), notes: Notes::in_run(dir), treasurers: Vec::new(), record, began, say };
    let outcome = until_interrupted(&runtime()?, drill.run(prelude));
    mesh.children().kill_all();
    let record = outcome?.context("interrupted")??;
    Ok((record.clone(), record::report(&mesh.plan, vec![record])))
}

/// `/tmp` is often kept in memory, where a sync costs nothing.
fn scratch_folder() -> anyhow::Result<tempfile::TempDir> {
    let within = std::env::var_os("TMPDIR").map_or_else(|| PathBuf::from("/var/tmp"), PathBuf::from);
    let made = tempfile::Builder::new().prefix("tallow-drill-").tempdir_in(&within);
    made.with_context(|| format!("cannot make a folder in {}: set TMPDIR", within.display()))
}

struct Drill {
    mesh: Arc<Mesh>,
    notes: Notes,
    treasurers: Vec<Treasurer>,
    record: Record,
    began: Instant,
    say: Say,
}

impl Drill {
    async fn run(
        mut self,
        prelude: impl AsyncFnOnce(&Mesh, &mut Record) -> anyhow::Result<()>,
    ) -> anyhow::Result<Record> {
        let (mesh, under_way) = (self.mesh.clone(), self.find_run().await);
        if under_way.is_none() || under_way != self.notes.start_of(mesh.roll.run()) {
            mesh.folder.clear()?;
        }
        let rejoined = match under_way {
            Some(start) => Some(self.rejoin(start).await?),
            None => {
                self.launch().await?;
                mesh.ready().await?;
                prelude(&mesh, &mut self.record).await?;
                if mesh.plan.scenario.traffic.remittances {
                    remittances::open_firms(&mesh).await?;
                }
                self.set_start(mesh.agree_on_start().await?)?;
                self.record.start_up = Some(self.began.elapsed());
                None
            }
        };

        let mut faults = Faults::new(&mesh);
        if let Some(loss) = mesh.plan.loss_of(mesh.machine) {
            tokio::spawn(losses::keep_leaving_words(mesh.clone(), self.record.cores));
            if self.record.run.real_losses {
                faults.stop_at(loss);
            }
        }
        tokio::select! {
            failed = faults.apply() => match failed? {},
            done = self.traffic_and_settlement(rejoined) => done?,
        }
        // Now, because standbys take over as the other machines stop their nodes.
        self.record.starts = cast::starts(&mesh);
        let lives = witnesses::Lives::list(&mesh);
        self.record.last_words = mesh.roll.last_words();
        // Another machine's customers may still need the instances that are here.
        tokio::select! {
            failed = faults.apply() => match failed? {},
            () = mesh.roll.meet(Stage::Settled) => {}
        }
        self.say("collecting the evidence");
        self.record.violations.extend(faults.violations());
        mesh.children()
            .kill(&Vec::from_iter(mesh.instances().filter(|it| matches!(it.process, Process::Node(_)))));
        self.record.seen.notes = cast::timing_notes(&mesh);
        witnesses::hear(&mesh, lives, &mut self.record)?;
        self.record.evidence.senders_heard.extend(mesh.nodes());
        self.read_ledgers().await
    }

    fn say(&self, step: &str) {
        (self.say)(self.began.elapsed(), step);
    }

    /// The start of the run that this machine was part of when it stopped, if that is still going on.
    async fn find_run(&self) -> Option<WallTime> {
        let Mesh { plan, roll, .. } = &*self.mesh;
        if plan.placement.machines() == 1 {
            return None;
        }
        sleep(LISTEN).await;
        // When all machines lost power together, there is nobody to hear.
        let noted = self.notes.start_of(roll.run()).filter(|&start| wall_time() < start + plan.end());
        roll.start_heard().or(noted)
    }

    async fn rejoin(&mut self, start: WallTime) -> anyhow::Result<Duration> {
        self.say(&format!("rejoining the run, {:.1?} after its start", wall_time().since(start)));
        self.set_start(start)?;
        self.record.has_rejoined = true;
        witnesses::dismiss(&self.mesh);
        self.launch().await?;
        for node in self.mesh.nodes() {
            tokio::spawn(renew_token(self.mesh.clone(), node));
        }
        Ok(self.mesh.clock.now())
    }

    async fn launch(&mut self) -> anyhow::Result<()> {
        let mesh = &self.mesh;
        self.say(&format!("starting {} processes", mesh.instances().count()));
        mesh.configure()?;
        let churn = mesh.plan.churn();
        for instance in mesh.instances() {
            Script::new(mesh, &churn, instance).write(&mesh.folder.of(instance))?;
        }
        self.treasurers = mesh.hubs().map(|hub| Treasurer::spawn(mesh, hub)).collect::<Result<_, _>>()?;
        mesh.launch(until(|| mesh.clock.is_set() || self.treasurers.iter().all(Treasurer::has_opened))).await
    }

    fn set_start(&mut self, start: WallTime) -> anyhow::Result<()> {
        self.mesh.roll.set_start(start);
        self.record.run.start = start;
        if self.mesh.plan.placement.machines() > 1 {
            self.say(&format!("the run starts at Unix time {:.3}", start.0 as f64 / 1e3));
        }
        self.notes.set_start(self.mesh.roll.run(), start)
    }

    async fn traffic_and_settlement(&mut self, rejoined: Option<Duration>) -> anyhow::Result<()> {
        let mesh = self.mesh.clone();
        self.say("offering traffic");
        let mut threads = load::offer(&mesh, rejoined)?;
        for node in mesh.nodes() {
            tokio::spawn(closing::keep_paying_out(mesh.clone(), node));
        }
        churn::begin(&mesh);
        let usage = tokio::spawn(usage::watch(mesh.clone()));
        self.measure(rejoined.is_some()).await;
        self.record.seen.usage = usage.await??;
        self.say("waiting for the last answers");
        for thread in &mut threads {
            let progress = thread.progress().await?;
            self.record.tally.merge(&progress.tally);
            self.record.evidence.merge(progress.evidence);
            self.record.seen.waits.merge(progress.waits);
        }

        let healed = mesh.plan.schedule.changes().last().map_or(Duration::ZERO, |&(at, _)| at);
        mesh.clock.sleep_until(healed.min(mesh.plan.end() + HEALING)).await;
        tokio::time::timeout(MAX_REFILL_TIME, until(|| self.treasurers.iter().all(Treasurer::has_refilled)))
            .await
            .ok();
        mesh.roll.meet(Stage::Drained).await;
        // Until now, their backends had other machines' remittances to pay out.
        drop(threads);
        self.say("paying out and settling");
        let unsettled = closing::settle(&mesh, &mut self.record.evidence).await;
        self.record.violations.extend(unsettled.into_iter().take(MAX_LISTED));
        Ok(())
    }

    /// Returns at the end of the measured time.
    async fn measure(&mut self, rejoined: bool) {
        let mesh = &self.mesh;
        mesh.clock.sleep_until(WARM_UP).await;
        let before = mesh.children().cpu_time().filter(|_| !rejoined);
        let second = async {
            mesh.clock.sleep_until(Gauges::first_at(mesh.plan.scenario.traffic.seconds)).await;
            self.record.gauges[0] = gauges::read(mesh).await;
            std::future::pending().await
        };
        tokio::select! {
            () = second => {}
            () = mesh.clock.sleep_until(mesh.plan.end()) => {}
        }
        if let Some((after, before)) = mesh.children().cpu_time().zip(before) {
            self.record.cpu_time = Some(after.all.saturating_sub(before.all));
            self.record.load_time = Some(after.launcher.saturating_sub(before.launcher));
        }
        for (all, own) in
            mesh.own_nodes().filter_map(|node| mesh.children().resident_kib(Process::Node(node)))
        {
            self.record.node_rss_kib.add(all as i64, 1);
            self.record.node_own_kib.add(own as i64, 1);
        }
        self.record.gauges[1] = gauges::read(mesh).await;
    }

    /// The ledgers are still once every machine's nodes have stopped. Mirrors stay until all are read.
    async fn read_ledgers(mut self) -> anyhow::Result<Record> {
        self.mesh.roll.meet(Stage::Stopped).await;
        for treasurer in self.treasurers {
            match tokio::task::spawn_blocking(|| treasurer.close()).await? {
                Ok(ledger) => self.record.evidence.merge(ledger),
                Err(error) => self.record.violations.push(format!("{error:#}")),
            }
        }
        self.record.violations.extend(Faults::new(&self.mesh).violations());
        self.mesh.roll.meet(Stage::Recorded).await;
        self.mesh.roll.linger().await;
        Ok(self.record)
    }
}

/// A machine that lost its disk draws new tokens, while a node that its mirrors restore keeps the old ones.
async fn renew_token(mesh: Arc<Mesh>, node: usize) {
    let (path, token) = (format!("/v1/accounts/{}", customer()), mesh.folder.customer_token(node));
    let settings = mesh.plan.node_settings(node, &|process| mesh.layout.address(process), &token);
    let Account { method, largest_packet, .. } = settings.accounts[&customer()];
    let terms = serde_json::json!({ "method": method, "largest_packet": largest_packet, "token": token });
    let config = mesh.folder.of(Process::Node(node)).config();
    while let Err(error) = mesh.ask(node, |api| api.put::<serde_json::Value>(&path, &terms)).await {
        if error.downcast_ref().is_some_and(ClientError::is_unauthorized) {
            let config = config.clone();
            tokio::task::spawn_blocking(move || reset_admin_token(&config)).await.ok();
        }
        sleep(POLL).await;
    }
}

fn reset_admin_token(config: &Path) -> anyhow::Result<()> {
    let NodeConfig { process, api, .. } = NodeConfig::read(config)?;
    signed::send(&process, &signed::Order::ResetTokens(vec![(Role::Admin, Some(api.admin_token))]))
}

async fn until(holds: impl Fn() -> bool) {
    while !holds() {
        sleep(POLL).await;
    }
}
