//! Peers that swallowed bundles have long stopped, so no payment may still wait for them.

use anyhow::{Result, ensure};
use tallow_engine::{PaymentState, Reply, Request};
use tallow_money::Total;

use super::stage::{SECOND, Stage};
use crate::scenario::Act;

pub async fn play(stage: Stage) -> Result<()> {
    let plan = stage.plan();
    let swallows =
        |node| [Act::Stall, Act::StallMoney].iter().any(|it| plan.schedule.ever_performs(node, *it));
    let ways =
        plan.lanes.iter().flat_map(|lane| lane.ends.map(|node| (node, lane.peer_of(node), lane.method)));
    let waiting = Vec::from_iter(ways.filter(|&(node, peer, method)| {
        let overdue = stage.mesh().node(node).layer.overdue(plan.nodes[peer].key, plan.methods[method].name);
        swallows(peer) && overdue > Total::ZERO
    }));
    for &node in stage.act.nodes.iter().filter(|_| !waiting.is_empty()) {
        check_pending(&stage, node).await?;
    }
    Ok(())
}

/// A payment to an honest node ends by its timeout.
async fn check_pending(stage: &Stage, node: usize) -> Result<()> {
    let request = Request::Pending { account: None, after: None, limit: usize::MAX };
    let Reply::Pending(payments, _) = stage.must(node, request).await? else {
        unreachable!("it lists payments")
    };
    for payment in payments.into_iter().filter(|it| it.state == PaymentState::Pending) {
        let is_honest = |id| stage.act.nodes.iter().any(|it| stage.plan().nodes[*it].id == id);
        let is_late = stage.wall(node).since(payment.at) > SECOND * payment.order.timeout_s;
        let must_end = is_late && payment.order.to.address().is_none_or(|to| is_honest(to.node));
        ensure!(!must_end, "node{node} is past the timeout of {payment:?}");
    }
    Ok(())
}
