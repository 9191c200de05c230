//! A node works on while its backup's store is slow or down, and is destroyed. What is repeated after its restore moves no money
//! again, and what it confirmed as revoked stays so.

use anyhow::{Result, ensure};
use tallow_engine::business::Request as Business;
use tallow_engine::{
    Account, Change, Minimum, Mode, Order, Payment, PaymentState, Reply, Request, key_of_try,
};
use tallow_money::{Name, Total};

use super::backups::Vault;
use super::desk::reply;
use super::lost_business::LostBusiness;
use super::stage::{SECOND, Stage};
use crate::plan::{Process, customer};

pub struct LostWindow {
    node: usize,
    frozen: Option<Name>,
    pub business: Option<LostBusiness>,
    /// A row's own key, which has failed, and its second try, which has arrived.
    row: Option<(String, Box<Payment>)>,
}

impl LostWindow {
    /// It leaves the store slow or down.
    pub async fn fill(stage: &Stage, vault: &Vault<'_>) -> Option<Self> {
        // The others are destroyed with a store that works.
        let (Process::Node(node), false) = (vault.process, stage.once_in(3)) else { return None };
        let business = LostBusiness::open(stage, node).await;
        let frozen = freeze(stage, node).await;
        // Its confirmation shows that the backup has all that came before.
        let mut business = business.filter(|_| frozen.is_some());
        if let Some(business) = business.as_mut().filter(|_| !stage.once_in(4)) {
            business.replace_token(stage).await;
        }
        if stage.once_in(3) { &vault.is_slow } else { &vault.is_down }.set(true);
        if let Some(business) = &mut business {
            business.transact(stage).await;
            business.replace_token(stage).await;
        }
        Some(Self { node, frozen, business, row: pay_at_second_try(stage, node).await })
    }

    /// Before the restore is finished, or after.
    pub async fn repeat(&self, stage: &Stage) -> Result<()> {
        if let Some(account) = self.frozen {
            let view = reply!(Account, stage.must(self.node, Request::Account(account)).await?);
            ensure!(view.frozen, "a restore has undone the freeze of {account}");
            stage.count("freezes that outlasted a restore");
        }
        if let Some(business) = &self.business {
            business.repeat(stage).await?;
        }
        let Some((key, paid)) = &self.row else { return Ok(()) };
        if let Some(first) = pay(stage, self.node, Order { key: key.clone(), ..paid.order.clone() }).await {
            ensure!(first.sent == Total::ZERO, "{first:?} was sent, though {paid:?} had arrived");
        }
        let request = Request::Pay { order: paid.order.clone(), wait: 4 * SECOND };
        let again =
            stage.await_end(self.node, *reply!(Payment, stage.must(self.node, request).await?)).await?;
        // A hop may have cut the receiver's total from the first answer.
        let is_same = again.delivered == paid.delivered || stage.has_hostile_nodes();
        ensure!(again.state == PaymentState::Complete && is_same, "{paid:?} was repeated as {again:?}");
        stage.count("lost payments repeated");
        Ok(())
    }
}

async fn freeze(stage: &Stage, node: usize) -> Option<Name> {
    let primary = stage.mesh().primary(Process::Node(node));
    stage.mesh().journal_status(primary).filter(|it| it.is_backed_up && !it.is_changing)?;
    let account = stage.name("suspect");
    let terms = Account::new(stage.plan().home(node).name, account.as_str());
    stage.ask_once(node, Request::Change(Change::Account(account, Some(terms)))).await?.ok()?;
    stage.ask_once(node, Business::Freeze { account, frozen: true }).await?.ok().map(|_| account)
}

async fn pay_at_second_try(stage: &Stage, node: usize) -> Option<(String, Box<Payment>)> {
    let to = stage.any_of(&stage.act.nodes).filter(|to| !stage.act.put_back.contains(&Process::Node(*to)))?;
    let (plan, key, amount) = (stage.plan(), format!("row at {:?}", stage.now()), stage.of_hold(node, 0.01));
    let order = Order::new(customer(), &key, plan.home(node).name, plan.address(to), amount);
    let order = Order { mode: stage.one_of(&[Mode::Auto, Mode::Whole, Mode::Atomic]), timeout_s: 3, ..order };
    let greedy = Order { minimum: Minimum::Amount(Total::whole(1_000_000_000)), ..order.clone() };
    pay(stage, node, greedy).await.filter(|it| it.state == PaymentState::Failed)?;
    let minimum = stage.minimum(node, to, amount).unwrap_or(order.minimum);
    let paid = pay(stage, node, Order { key: key_of_try(&key, 2), minimum, ..order }).await?;
    (paid.state == PaymentState::Complete).then_some((key, paid))
}

async fn pay(stage: &Stage, node: usize, order: Order) -> Option<Box<Payment>> {
    match stage.ask_once(node, Request::Pay { order, wait: 4 * SECOND }).await? {
        Ok(Reply::Payment(payment)) => Some(payment),
        _ => None,
    }
}
