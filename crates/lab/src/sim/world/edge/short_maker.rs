//! A maker that the scenario keeps short may refuse a reimbursement for good.

use anyhow::Result;
use tallow_engine::business::Request as Business;
use tallow_engine::{Payment, PaymentState, prices};
use tallow_ledger::Movement;
use tallow_money::Round;

use super::Edge;
use crate::plan::Plan;
use crate::sim::world::desk::reply;

impl Edge<'_> {
    /// Pays in what the reimbursement needs, if that maker's books show that it owns less. Returns whether they do.
    pub(super) async fn fund_short_maker(&self, payment: &Payment) -> Result<bool> {
        let (stage, plan) = (self.stage, self.stage.plan());
        let Some((maker, place)) = refusing_maker(plan, payment, self.exit) else { return Ok(false) };
        let method = &plan.methods[place];
        let needed = method.worth(plan.most_paid_usd(payment.order.from, payment.in_doubt));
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
}

/// The maker that last refused a reimbursement for want of money, and the method that it was to pay out.
fn refusing_maker(plan: &Plan, payment: &Payment, exit: usize) -> Option<(usize, usize)> {
    let last = payment.attempt_log.iter().filter(|it| it.refused_by.is_some()).max_by_key(|it| it.last_at)?;
    let lacks_money = last.message == prices::Refusal::NoFunds.to_string();
    let id = last.refused_by.filter(|_| payment.state == PaymentState::Abandoned && lacks_money)?;
    let mut steps = payment.attempt_log.iter().flat_map(|it| it.route.windows(2));
    let swap = steps.rfind(|hops| hops[0].node == id && hops[0].method != hops[1].method);
    let paid = swap.map_or(plan.home(exit).name, |hops| hops[1].method);
    plan.nodes.iter().position(|it| it.id == id).zip(plan.methods.iter().position(|it| it.name == paid))
}
