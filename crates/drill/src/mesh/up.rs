//! A network that stays up for people and programs to use, with play money and no traffic of its own.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tallow_engine::{Address, Peer, Settings};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::{Scenario, Standbys};
use tallow_lab::treasury::Treasury;
use tallow_money::{Method, Name};
use tallow_server::HubError;
use tallow_server::config::write_private;
use tallow_wire::{NodeId, PublicKey};

use super::{Folder, Mesh, ProcessFolder, Site, carry_out, runtime, until_interrupted};

const SCENARIO: &str = "scenario.toml";
const WATCH: Duration = Duration::from_millis(500);
/// Nodes get this long to drain. One that is killed then loses nothing that it confirmed.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(5);
const MAX_STOP_TIME: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(20);

/// `net.json`, which exists only while the network is up. It lists the processes of one machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    pub version: u32,
    /// May deposit, withdraw and read at every hub.
    pub operator_key_file: PathBuf,
    /// A link to the live map, with its token.
    pub map: String,
    pub methods: Vec<ListedMethod>,
    pub nodes: Vec<ListedNode>,
    pub hubs: Vec<ListedHub>,
    pub mirrors: Vec<ListedProcess>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedMethod {
    pub name: Method,
    pub decimals: u8,
    /// The opening price.
    pub usd: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedProcess {
    pub name: Name,
    pub key: PublicKey,
    pub address: String,
    pub config: PathBuf,
    pub pid: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedHub {
    #[serde(flatten)]
    pub process: ListedProcess,
    /// As it appears in methods.
    pub hub: Name,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedNode {
    #[serde(flatten)]
    pub process: ListedProcess,
    pub id: NodeId,
    pub country: usize,
    pub maker: bool,
    pub peers: Vec<Name>,
    pub methods: Vec<Method>,
    pub api: String,
    pub admin_token: String,
    pub account: ListedAccount,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedAccount {
    pub name: Name,
    pub token: String,
    pub method: Method,
    pub address: Address,
    /// An open account at the method's hub, for payouts.
    pub wallet: PublicKey,
}

impl Listing {
    pub fn path(dir: &Path) -> PathBuf {
        dir.join("net.json")
    }

    fn of(mesh: &Mesh, map: String) -> Self {
        let Mesh { plan, layout, folder, .. } = mesh;
        let listed = |process: Process| ListedProcess {
            name: process.name(),
            key: plan.public_key(process),
            address: layout.address(process),
            config: folder.of(process).config(),
            pid: mesh.children().id(process),
        };
        let node = |node: usize| ListedNode {
            process: listed(Process::Node(node)),
            id: plan.nodes[node].id,
            country: plan.nodes[node].country,
            maker: plan.nodes[node].is_maker(),
            peers: plan.nodes[node].peers.iter().map(|&peer| Process::Node(peer).name()).collect(),
            methods: plan.methods_of(node).into_iter().map(|method| plan.methods[method].name).collect(),
            api: format!("http://{}", layout.api(node)),
            admin_token: folder.admin_token(node),
            account: ListedAccount {
                name: customer(),
                token: folder.customer_token(node),
                method: plan.home(node).name,
                address: plan.address(node),
                wallet: plan.wallet(node),
            },
        };
        Self {
            version: 1,
            operator_key_file: folder.operator_key(),
            map,
            methods: plan
                .methods
                .iter()
                .map(|m| ListedMethod { name: m.name, decimals: m.decimals, usd: m.usd })
                .collect(),
            nodes: mesh.nodes().map(node).collect(),
            hubs: mesh
                .hubs()
                .map(|hub| ListedHub { process: listed(Process::Hub(hub)), hub: plan.hubs[hub].name })
                .collect(),
            mirrors: mesh
                .processes()
                .filter(|process| matches!(process, Process::Mirror(_)))
                .map(listed)
                .collect(),
        }
    }
}

/// Runs a network in `dir` until Ctrl-C or [`down`]. A folder that has been used brings back its own network,
/// with its books. A new one gets `asked`, or else `usual`. Both are the text of a scenario.
pub fn up(
    dir: &Path,
    asked: Option<String>,
    usual: String,
    site: &Site,
    on_ready: impl FnOnce(&Listing),
) -> anyhow::Result<()> {
    site.check()?;
    let folder = Folder::lock(dir)?;
    let (text, mut scenario) = choose_scenario(&folder, asked, usual)?;
    scenario.network.standbys.get_or_insert(Standbys::None);
    let plan = site.plan(Scenario { events: Vec::new(), ..scenario });
    let mesh = Arc::new(Mesh::new(plan, &text, site, folder, arguments)?);
    let (runtime, listing) = (runtime()?, Listing::path(mesh.folder.path()));
    fs::remove_file(&listing).ok();

    let outcome = until_interrupted(&runtime, serve(&mesh, on_ready));
    fs::remove_file(&listing).ok();
    stop(&mesh);
    runtime.shutdown_background();
    outcome?.unwrap_or(Ok(()))
}

fn choose_scenario(
    folder: &Folder,
    asked: Option<String>,
    usual: String,
) -> anyhow::Result<(String, Scenario)> {
    let path = folder.path().join(SCENARIO);
    let Ok(kept) = fs::read_to_string(&path) else {
        let text = asked.unwrap_or(usual);
        let scenario = text.parse()?;
        write_private(&path, &text)?;
        return Ok((text, scenario));
    };
    let scenario: Scenario = kept.parse()?;
    if let Some(asked) = asked {
        let shown = folder.path().display();
        ensure!(
            asked.parse::<Scenario>()? == scenario,
            "{shown} holds the books of another network: name a new folder"
        );
    }
    Ok((kept, scenario))
}

/// The same commands that an operator runs.
fn arguments(process: Process, folder: &ProcessFolder) -> Vec<std::ffi::OsString> {
    vec![process.role().into(), "--config".into(), folder.config().into()]
}

async fn serve(mesh: &Arc<Mesh>, on_ready: impl FnOnce(&Listing)) -> anyhow::Result<()> {
    mesh.configure()?;
    let mut opening = tokio::task::spawn_blocking({
        let mesh = mesh.clone();
        move || mesh.hubs().try_for_each(|hub| open_accounts(&mesh, hub))
    });
    let mut opened = None;
    mesh.launch(async { opened = Some((&mut opening).await) }).await?;
    opened.transpose()?.transpose()?;
    tokio::try_join!(mesh.ready(), try_join_all(mesh.nodes().map(|node| readdress(mesh, node))))?;
    mesh.roll.set_start(mesh.agree_on_start().await?);

    let listing = Listing::of(mesh, super::map::serve(mesh.clone()).await?);
    write_private(&Listing::path(mesh.folder.path()), &serde_json::to_string_pretty(&listing)?)?;
    on_ready(&listing);
    loop {
        tokio::time::sleep(WATCH).await;
        for (process, status) in mesh.children().reap() {
            let (log, config) = (mesh.folder.of(process).log(), mesh.folder.of(process).config());
            eprintln!("{process} stopped ({status}): see {}", log.display());
            eprintln!("  to start it again: tallow {} --config {}", process.process.role(), config.display());
        }
    }
}

/// A network that comes back may have other ports than its journals know.
async fn readdress(mesh: &Mesh, node: usize) -> anyhow::Result<()> {
    let planned = mesh.folder.of(Process::Node(node)).planned_settings()?;
    let known: Settings = loop {
        match mesh.ask(node, |api| api.get("/v1/settings?accounts=false")).await {
            Ok(known) => break known,
            Err(_) => tokio::time::sleep(WATCH).await,
        }
    };
    for (name, hub) in planned.hubs {
        if known.hubs.get(&name).is_some_and(|old| old.key == hub.key && *old != hub) {
            let path = format!("/v1/hubs/{name}");
            mesh.ask(node, |api| api.put::<()>(&path, &hub)).await?;
        }
    }
    for (name, Peer { key, address, .. }) in planned.peers {
        if let Some(old) = known.peers.get(&name).filter(|old| old.key == key && old.address != address) {
            let (path, peer) = (format!("/v1/peers/{name}"), Peer { address, ..old.clone() });
            mesh.ask(node, |api| api.put::<()>(&path, &peer)).await?;
        }
    }
    Ok(())
}

/// The orders have the same keys every time, so a network that comes back gets no more money.
fn open_accounts(mesh: &Mesh, hub: usize) -> anyhow::Result<()> {
    let (mut client, orders) = (mesh.hub_client(hub)?, Treasury::new(&mesh.plan, hub).opening(&mesh.plan));
    loop {
        match carry_out(&mut client, &orders) {
            // A hub that has restarted with its mirrors takes no orders until its nodes have called.
            Err(HubError::Unreachable(_) | HubError::Refused(tallow_ledger::Refusal::Busy)) => {}
            done => return done.map(drop).with_context(|| format!("cannot open the accounts at hub{hub}")),
        }
    }
}

/// Nodes drain first, while their hubs and mirrors are still there.
fn stop(mesh: &Mesh) {
    let (mut children, deadline) = (mesh.children(), Instant::now() + MAX_DRAIN_TIME);
    let nodes = || mesh.instances().filter(|it| matches!(it.process, Process::Node(_)));
    nodes().for_each(|node| children.signal(node, Signal::TERM));
    while nodes().any(|node| children.id(node).is_some()) && Instant::now() < deadline {
        thread::sleep(POLL);
        children.reap();
    }
    children.kill_all();
}

/// Stops the network that runs in `dir`, and says whether there was one. Its books stay.
pub fn down(dir: &Path) -> anyhow::Result<bool> {
    let Some(launcher) = Folder::holder(dir)?.and_then(Pid::from_raw) else { return Ok(false) };
    kill_process(launcher, Signal::TERM).context("cannot signal the launcher")?;
    let deadline = Instant::now() + MAX_STOP_TIME;
    while Folder::holder(dir)?.is_some() {
        ensure!(Instant::now() < deadline, "the launcher has not stopped after {MAX_STOP_TIME:?}");
        thread::sleep(POLL);
    }
    Ok(true)
}
