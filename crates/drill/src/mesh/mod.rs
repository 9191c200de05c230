//! A plan as real processes. Each machine launches its own share: one process for each node, hub and mirror.

mod children;
mod clock;
mod folder;
mod layout;
mod map;
mod ready;
mod roll;
mod up;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Context;
pub use children::{Children, CpuTime, tether};
pub use clock::{RunClock, wall_time};
pub use folder::{Folder, ProcessFolder};
pub use layout::{Layout, Site};
use rayon::prelude::*;
pub use roll::{LastWords, Roll, Stage};
use tallow_engine::{AccountView, BalanceView};
use tallow_lab::audit::Payouts;
use tallow_lab::market::Market;
use tallow_lab::plan::{Instance, Plan, Process, customer};
use tallow_lab::timing::Sampling;
use tallow_ledger::Order;
use tallow_money::Total;
use tallow_server::HubClient;
use tallow_server::api::{Client, ClientError};
use tallow_server::config::write_key;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{MissedTickBehavior, interval, timeout};
pub use up::{Listing, down, up};

/// A paused or overloaded process is asked again later.
const SLOWEST_ANSWER: Duration = Duration::from_secs(5);

/// What a child is started with.
pub type Arguments = fn(Process, &ProcessFolder) -> Vec<OsString>;

pub struct Mesh {
    pub plan: Plan,
    pub market: Market,
    pub machine: usize,
    /// Set in a timed drill.
    pub sampling: Option<Sampling>,
    pub clock: RunClock,
    pub roll: Roll,
    children: Mutex<Children>,
    pub layout: Layout,
    pub folder: Folder,
    /// By node: the payouts that it confirmed to its customer.
    pub payouts: Mutex<BTreeMap<usize, Payouts>>,
    arguments: Arguments,
    /// For the nodes whose customers are here, with their admin tokens.
    apis: BTreeMap<usize, Client>,
}

impl Mesh {
    /// It writes and starts nothing yet. `text` is the plan's scenario.
    pub fn new(
        plan: Plan,
        text: &str,
        site: &Site,
        mut folder: Folder,
        arguments: Arguments,
    ) -> anyhow::Result<Self> {
        tallow_server::raise_open_file_limit();
        let (layout, clock) = (Layout::new(&plan, site)?, RunClock::default());
        let roll = Roll::call(site, text, clock.clone())?;
        if plan.nodes_move() {
            folder.share_secret(&roll.run());
        }
        let mut apis = BTreeMap::new();
        for node in plan.customers_on(site.index) {
            apis.insert(node, Client::new(&layout.api_urls(node), &folder.admin_token(node))?);
        }
        Ok(Self {
            market: Market::new(&plan),
            machine: site.index,
            sampling: site.is_timed.then(|| Sampling::of(&plan)),
            roll,
            children: Mutex::default(),
            payouts: Mutex::default(),
            plan,
            clock,
            layout,
            folder,
            arguments,
            apis,
        })
    }

    pub fn configure(&self) -> anyhow::Result<()> {
        std::fs::remove_file(self.folder.operator_key()).ok();
        write_key(&self.folder.operator_key(), &self.plan.treasury_key())?;
        let processes: Vec<_> = self.instances().collect();
        processes
            .into_par_iter()
            .try_for_each(|process| self.folder.configure(&self.plan, &self.layout, process))
    }

    /// This machine's, in the order to start them in.
    pub fn processes(&self) -> impl Iterator<Item = Process> {
        self.plan.processes_on(self.machine)
    }

    /// The same, with the standbys.
    pub fn instances(&self) -> impl Iterator<Item = Instance> {
        self.plan.instances_on(self.machine)
    }

    /// Those whose customers are here.
    pub fn nodes(&self) -> impl Iterator<Item = usize> {
        self.apis.keys().copied()
    }

    /// Those whose first instances are here.
    pub fn own_nodes(&self) -> impl Iterator<Item = usize> {
        self.plan.nodes_on(self.machine)
    }

    /// Those whose treasuries are here.
    pub fn hubs(&self) -> impl Iterator<Item = usize> {
        (0..self.plan.hubs.len()).filter(|&hub| self.plan.host_of_clients(Process::Hub(hub)) == self.machine)
    }

    pub fn children(&self) -> MutexGuard<'_, Children> {
        self.children.lock().expect("no holder panics")
    }

    pub fn start(&self, instance: Instance) -> anyhow::Result<()> {
        let folder = self.folder.of(instance);
        let child = children::spawn(instance, &(self.arguments)(instance.process, &folder), &folder.log())?;
        self.children().add(instance, child);
        Ok(())
    }

    /// Starts every process, and the makers' feeds. Nodes wait for `accounts_open`, but only a little:
    /// they cope with a hub that is late.
    pub async fn launch(self: &Arc<Self>, accounts_open: impl Future) -> anyhow::Result<()> {
        // Further standbys wait for a machine to be lost.
        let first = self.instances().filter(|instance| instance.number <= 2);
        let (nodes, others): (Vec<_>, Vec<_>) = first.partition(|it| matches!(it.process, Process::Node(_)));
        others.into_iter().try_for_each(|process| self.start(process))?;
        timeout(SLOWEST_ANSWER, accounts_open).await.ok();
        // One thread would get ever less of the machine, while those that it has started dial the rest in vain.
        for some in nodes.chunks(rayon::current_num_threads() * 4) {
            some.into_par_iter().try_for_each(|node| self.start(*node))?;
            tokio::task::yield_now().await;
        }
        for maker in self.nodes().filter(|&node| self.plan.nodes[node].is_maker()) {
            tokio::spawn(self.clone().feed(maker));
        }
        self.roll.reach(Stage::Launched);
        Ok(())
    }

    /// As the hub's operator. It blocks.
    pub fn hub_client(&self, hub: usize) -> anyhow::Result<HubClient> {
        let endpoint = self.plan.endpoint(Process::Hub(hub), &|process| self.layout.address(process));
        Ok(HubClient::new(&self.plan.treasury_key(), endpoint, SLOWEST_ANSWER)?)
    }

    /// One request to a node whose customer is here, as its operator.
    pub async fn ask<'a, T, F: Future<Output = Result<T, ClientError>>>(
        &'a self,
        node: usize,
        request: impl FnOnce(&'a Client) -> F,
    ) -> anyhow::Result<T> {
        Ok(timeout(SLOWEST_ANSWER, request(&self.apis[&node])).await??)
    }

    /// What a node's customer has in its home method, if it has ever had any.
    pub async fn balance(&self, node: usize) -> anyhow::Result<Option<BalanceView>> {
        let path = format!("/v1/accounts/{}", customer());
        let account: AccountView = self.ask(node, |api| api.get(&path)).await?;
        Ok(account.balances.into_iter().find(|balance| balance.method == self.plan.home(node).name))
    }

    /// Posts the market to a maker. A reading that it misses is simply missed, as from any feed.
    async fn feed(self: Arc<Self>, maker: usize) {
        let mut ticks = interval(Duration::from_millis(self.plan.scenario.prices.reprice_ms.into()));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            ticks.tick().await;
            let at = self.clock.now();
            let read_at = self.plan.schedule.condition(Process::Node(maker), at).skewed(wall_time());
            if let Some(reading) = self.market.reading(&self.plan, maker, at, read_at) {
                self.ask(maker, |api| api.post::<()>("/v1/feed", &reading)).await.ok();
            }
        }
    }
}

/// Has a hub carry out orders that must all stand, and gives what each moved.
pub fn carry_out(hub: &mut HubClient, orders: &[Order]) -> Result<Vec<Total>, tallow_server::HubError> {
    hub.orders(orders)?.into_iter().map(|outcome| Ok(outcome?)).collect()
}

/// Runs `work` on this thread. Ctrl-C and SIGTERM end it early, with `None`.
pub fn until_interrupted<T>(
    runtime: &tokio::runtime::Runtime,
    work: impl Future<Output = T>,
) -> anyhow::Result<Option<T>> {
    runtime.block_on(async {
        let listen = |kind| signal(kind).context("cannot listen for signals");
        let (mut interrupt, mut terminate) =
            (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);
        tokio::select! {
            done = work => Ok(Some(done)),
            _ = interrupt.recv() => Ok(None),
            _ = terminate.recv() => Ok(None),
        }
    })
}

pub fn runtime() -> std::io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()
}
