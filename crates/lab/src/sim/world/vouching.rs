//! A node needs its operator's word only if each of its hubs has accepted a loss since they last met.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::{select, try_join_all};
use tallow_engine::books::Lane;
use tallow_engine::{Engine, Request};
use tallow_ledger::HoldId;
use tallow_money::Name;

use super::stage::Stage;
use crate::plan::Process;
use crate::scenario::Act;

const LOOK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Contacts {
    /// Each node, with a hub that has accepted a loss since the node last had it up.
    parted: RefCell<BTreeSet<(usize, usize)>>,
    /// The epoch and time of each meeting that has yet to be committed, and that a crash would undo.
    met: RefCell<BTreeMap<(usize, usize), (u64, Duration)>>,
    restored_hubs: RefCell<BTreeSet<usize>>,
}

fn memberships(stage: &Stage) -> impl Iterator<Item = (usize, usize)> {
    let plan = stage.plan();
    (0..plan.nodes.len()).flat_map(move |node| plan.hubs_of(node).into_iter().map(move |hub| (node, hub)))
}

/// A node that has only pretended to fund a hold takes that hub to have gone back, and hears it no more.
pub fn disowns(stage: &Stage, node: usize, hub: Name) -> bool {
    let (plan, mesh) = (stage.plan(), stage.mesh());
    let (engine, payer) = (mesh.node(node).node(), plan.nodes[node].key);
    let is_pretended = |lane: &Lane| {
        let id = HoldId { payer, payee: lane.peer, asset: lane.method.asset() };
        let ledger = mesh.ledger(plan.method(lane.method).hub);
        ledger.is_some_and(|it| it.hold(&id).funded < lane.counters().hold_out.funded)
    };
    plan.schedule.ever_performs(node, Act::NeverFund)
        && engine.down_hubs().contains(&hub)
        && engine.books().iter().any(|(_, lane)| lane.method.hub() == hub && is_pretended(lane))
}

impl Contacts {
    /// A node's loss may take with it that it has met a restored hub.
    pub fn note_loss(&self, stage: &Stage, process: Process) {
        let mut restored = self.restored_hubs.borrow_mut();
        if let Process::Hub(hub) = process {
            restored.insert(hub);
        }
        for pair @ (node, hub) in memberships(stage) {
            if restored.contains(&hub) && [Process::Node(node), Process::Hub(hub)].contains(&process) {
                self.parted.borrow_mut().insert(pair);
                self.met.borrow_mut().remove(&pair);
            }
        }
    }

    pub async fn watch_during(&self, stage: &Stage, work: impl Future<Output = Result<()>>) -> Result<()> {
        select(pin!(work), pin!(self.watch(stage))).await.factor_first().0
    }

    async fn watch(&self, stage: &Stage) -> Result<()> {
        let mut were_up = BTreeMap::new();
        loop {
            for pair @ (node, hub) in memberships(stage) {
                let (now, mesh, mut met) = (stage.now(), stage.mesh(), self.met.borrow_mut());
                let is_up = mesh.is_ready(Process::Node(node))
                    && !mesh.node(node).node().down_hubs().contains(&stage.plan().hubs[hub].name);
                let journal = mesh.journal_status(mesh.primary(Process::Node(node))).unwrap_or_default();
                // The node may not have heard yet that its connection is one to a hub that is gone.
                let conn = mesh.conn_between(Process::Node(node), Process::Hub(hub)).filter(|_| is_up);
                if were_up.insert(pair, conn).is_some_and(|before| before != conn) && conn.is_some() {
                    met.insert(pair, (journal.epoch, now));
                }
                if met
                    .get(&pair)
                    .is_some_and(|&(epoch, at)| epoch == journal.epoch && at + journal.lag <= now)
                {
                    met.remove(&pair);
                    self.parted.borrow_mut().remove(&pair);
                }
            }
            stage.sleep(LOOK_EVERY).await;
        }
    }

    pub async fn vouch_where_needed(&self, stage: &Stage) -> Result<()> {
        stage.await_healing().await;
        try_join_all((0..stage.plan().nodes.len()).map(|node| self.end_doubt(stage, node))).await.map(drop)
    }

    async fn end_doubt(&self, stage: &Stage, node: usize) -> Result<()> {
        let (process, plan) = (Process::Node(node), stage.plan());
        let is_parted = |name: &_| {
            self.parted.borrow().iter().any(|&(member, hub)| member == node && plan.hubs[hub].name == *name)
        };
        let limit = stage.limit();
        // Only a primary that commits answers. One that the last fault has stalled may be about to yield.
        stage.must(node, Request::Status).await?;
        let look = async || {
            let mesh = stage.mesh();
            let awaited = mesh.is_ready(process).then(|| mesh.node(node).node().awaited_hubs());
            drop(mesh);
            Ok(awaited.filter(|hubs| hubs.iter().all(|hub| is_parted(hub) || disowns(stage, node, *hub))))
        };
        let what = format!("{process} answered, and waited for no hub that can end its doubt");
        if stage.until_limit(limit, &what, look).await?.is_empty() {
            return Ok(());
        }
        let primary = stage.mesh().primary(process);
        stage.mesh().vouch(primary);
        let answer = async || Ok(stage.mesh().take_vouch_answer(primary));
        ensure!(
            stage.until(&format!("{process} took its vouch"), answer).await?,
            "{process} needed no vouch"
        );
        Ok(())
    }
}
