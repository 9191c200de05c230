//! What befalls a node's old history just before its site is destroyed: an erasure, the loss of its store, or its return
//! to the mirrors.

use std::time::Duration;

use anyhow::{Result, ensure};
use tallow_engine::business::Payer;
use tallow_engine::{Order, Refusal, Request};
use tallow_journal::backup::Extent;

use super::backups::Vault;
use super::rollbacks::{accept_loss, finish, set};
use super::stage::{SECOND, Stage};
use crate::plan::{Process, customer};
use crate::scenario::Disk;

const NAME: &str = "Amina";

/// A payment whose payer has been erased.
pub struct Erased(usize, String);

pub async fn play(stage: &Stage, vault: &Vault<'_>) -> Result<Option<Erased>> {
    let Process::Node(node) = vault.process else { return Ok(None) };
    match stage.within(0..4) {
        0 => return erase(stage, vault, node).await,
        1 => lose_store(stage, vault, node).await?,
        2 if vault.can_be_left() && stage.plan().scenario.network.mirrors > 0 => {
            refill_mirrors(stage, vault, node).await?
        }
        _ => {}
    }
    Ok(None)
}

async fn erase(stage: &Stage, vault: &Vault<'_>, node: usize) -> Result<Option<Erased>> {
    let (plan, key) = (stage.plan(), format!("named {:?}", stage.now()));
    let order =
        Order::new(customer(), &key, plan.home(node).name, plan.address(node), stage.of_hold(node, 0.01));
    let payer = Some(Payer { name: NAME.into(), ..Payer::default() }.into());
    if stage.insist(node, Request::Pay { order: Order { payer, ..order }, wait: SECOND }).await?.is_err() {
        return Ok(None);
    }
    stage.jump(Duration::from_secs(86_400));
    let primary = stage.mesh().primary(vault.process);
    if !stage.mesh().erase(primary) {
        return Ok(None);
    }
    stage.tell(format_args!("node{node} has erased its personal details"));
    vault.await_new_point().await?;
    Ok(Some(Erased(node, key)))
}

impl Erased {
    pub async fn check(self, stage: &Stage) -> Result<()> {
        let order = stage.read_payment(self.0, customer(), &self.1).await?.order;
        ensure!(
            order.payer.as_ref().is_some_and(|it| it.name != NAME),
            "a restore has brought back {order:?}"
        );
        stage.count("erasures that outlasted a restore");
        Ok(())
    }
}

async fn lose_store(stage: &Stage, vault: &Vault<'_>, node: usize) -> Result<()> {
    let (key, method) = (format!("before the loss at {:?}", stage.now()), stage.plan().home(node).name);
    let order = Order::new(customer(), &key, method, stage.plan().address(node), stage.of_hold(node, 0.01));
    let is_used = stage.insist(node, Request::Pay { order: order.clone(), wait: SECOND }).await?.is_ok();
    let is_whole = stage.once_in(2);
    if is_whole {
        stage.tell(format_args!("the store of {} is lost", vault.process));
        vault.lose();
    } else {
        vault.await_new_point().await?;
        vault.lose_an_object();
    }
    if stage.plan().scenario.network.mirrors > 1 && (!is_whole || stage.once_in(2)) {
        stage.touch(vault.process);
        lose_disks(stage, node).await?;
        stage.count("stores lost along with a disk");
    }
    stage.eventually(async |_| vault.verify().await).await?;
    stage.count("lost stores filled again");
    if is_used {
        let order = Order { amount: order.amount + order.amount, ..order };
        let answer = stage.insist(node, Request::Pay { order, wait: SECOND }).await?;
        ensure!(matches!(answer, Err(Refusal::KeyReused(_))), "the used key {key} got {answer:?}");
    }
    Ok(())
}

/// As the manual says.
async fn refill_mirrors(stage: &Stage, vault: &Vault<'_>, node: usize) -> Result<()> {
    let process = vault.process;
    stage.tell(format_args!("{process} fetches its whole history back"));
    stage.touch(process);
    vault.retains.set(false);
    vault.await_new_point().await?;
    accept_loss(stage, process, Some((vault, Extent::History))).await?;
    finish(stage, process).await?;
    super::lost_exits::end_repeats(stage, process).await?;
    let is_free = async || {
        let primary = stage.mesh().primary(process);
        let status =
            stage.mesh().journal_status(primary).filter(|it| it.waiting_for.is_none() && !it.is_changing);
        Ok(status.and_then(|it| it.backup).filter(|it| !it.needs_store))
    };
    stage.until(&format!("{process} needed its store no more"), is_free).await?;
    vault.lose();
    lose_disks(stage, node).await?;
    stage.count("mirrors refilled");
    stage.eventually(async |_| vault.verify().await).await
}

/// The node must come back from its mirrors alone.
async fn lose_disks(stage: &Stage, node: usize) -> Result<()> {
    let instances = Vec::from_iter(stage.plan().instances_of(Process::Node(node)));
    set(stage, &instances, Some(Disk::Empty));
    set(stage, &instances, None);
    stage.must(node, Request::Status).await.map(drop)
}
