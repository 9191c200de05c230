//! A maker that the scenario keeps short, or that scripts have filled, may refuse a reimbursement for good.

use anyhow::Result;
use tallow_engine::business::Request as Business;
use tallow_engine::{Engine, Payment, PaymentState, prices};
use tallow_ledger::Movement;
use tallow_money::{Round, Total};
use tallow_wire::{NodeId, Now};

use super::Edge;
use crate::plan::{Plan, Process};
use crate::sim::world::desk::reply;

impl Edge<'_> {
    /// Pays in what the reimbursement needs, if that maker's books show that it owns less. Returns whether they do.
    pub(super) async fn fund_short_maker(&self, payment: &Payment) -> Result<bool> {
        let (stage, plan) = (self.stage, self.stage.plan());
        let Some((maker, place)) = refusing_maker(plan, payment, self.exit) else { return Ok(false) };
        let method = &plan.methods[place];
        let needed = method.worth_at_least(plan.most_paid_usd(payment.order.from, payment.in_doubt));
        let sheets = reply!(Books, stage.must(maker, Business::Books).await?);
        let short =
            sheets.iter().find(|it| it.method == method.name && it.equity.is_some_and(|own| own < needed));
        let Some(sheet) = short else { return Ok(false) };
        let amount = (needed + sheet.unbacked.unwrap_or_default()).round_to(method.decimals, Round::Up);
        let (account, asset) = (plan.nodes[maker].key, method.name.asset());
        stage.move_at_hub(method.hub, Movement::Deposit { account, asset, amount });
        stage.raise_worth(maker, place, amount);
        stage.count("short makers funded");
        Ok(true)
    }

    /// What scripts' customers sell to their own node shows the treasury no surplus. If that node's position has no room
    /// for the reimbursement, its operator takes that much out. Returns whether it has none.
    pub(super) fn relieve_own_maker(&self, payment: &Payment) -> bool {
        let (stage, node) = (self.stage, self.payer.0);
        let (home, own, process) = (stage.plan().home(node), &stage.plan().nodes[node], Process::Node(node));
        let (asset, wall, is_ready) = (home.name.asset(), stage.wall(node), stage.mesh().is_ready(process));
        let now = Now { time: stage.mesh().now(), wall };
        let view = is_ready.then(|| stage.mesh().node(node).node().prices().view(now));
        let mut positions = view.and_then(|it| it.risk).into_iter().flat_map(|it| it.positions);
        let is_full = refuser(payment, prices::Refusal::PositionLimit) == Some(own.id)
            && positions.any(|it| it.asset == asset && it.long + payment.in_doubt > it.limit);
        if is_full {
            let most = payment.in_doubt.round_to(home.decimals, Round::Up);
            stage
                .move_at_hub(home.hub, Movement::Sweep { account: own.key, asset, most, leave: Total::ZERO });
            stage.count("full makers relieved");
        }
        is_full
    }
}

/// The node that last refused a reimbursement, if it gave this cause.
fn refuser(payment: &Payment, cause: prices::Refusal) -> Option<NodeId> {
    let last = payment.attempt_log.iter().filter(|it| it.refused_by.is_some()).max_by_key(|it| it.last_at)?;
    last.refused_by.filter(|_| payment.state == PaymentState::Abandoned && last.message == cause.to_string())
}

/// The maker that last refused a reimbursement for want of money, and the method that it was to pay out.
fn refusing_maker(plan: &Plan, payment: &Payment, exit: usize) -> Option<(usize, usize)> {
    let id = refuser(payment, prices::Refusal::NoFunds)?;
    let mut steps = payment.attempt_log.iter().flat_map(|it| it.route.windows(2));
    let swap = steps.rfind(|hops| hops[0].node == id && hops[0].method != hops[1].method);
    let paid = swap.map_or(plan.home(exit).name, |hops| hops[1].method);
    plan.nodes.iter().position(|it| it.id == id).zip(plan.methods.iter().position(|it| it.name == paid))
}
