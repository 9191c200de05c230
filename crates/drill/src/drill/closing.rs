//! Customers' payouts, and the end of a drill: all is paid out and settled, and the evidence is collected.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures_util::{StreamExt, stream};
use tallow_engine::{Payout, PeerView, Status};
use tallow_lab::audit::Evidence;
use tallow_lab::firm::QUOTE_S;
use tallow_lab::hostile::Brief;
use tallow_lab::plan::{PlannedMethod, Process, customer};
use tallow_lab::treasury::surplus;
use tallow_money::{Round, Total};
use tallow_server::api::{Freeze, NewPayout};
use tokio::time::sleep;

use crate::mesh::{Mesh, Stage};

const AT_ONCE: usize = 16;
const PAUSE: Duration = Duration::from_millis(200);
/// For each step. What has not happened by then is for the audit to judge.
const PATIENCE: Duration = Duration::from_secs(30);

/// Each period, pays out what a customer has above its float. Nodes take turns within the period.
pub async fn keep_paying_out(mesh: Arc<Mesh>, node: usize) {
    let (plan, period) = (&mesh.plan, mesh.plan.treasury_period());
    let mut at = period.mul_f64(node as f64 / plan.nodes.len() as f64);
    loop {
        at = (at + period).max(mesh.clock.now());
        if at >= plan.end() {
            return;
        }
        mesh.clock.sleep_until(at).await;
        // One that fails leaves more for the next.
        pay_out(&mesh, node, plan.float(node)).await.ok();
    }
}

/// Says whether there was anything to pay out.
async fn pay_out(mesh: &Mesh, node: usize, keep: Total) -> anyhow::Result<bool> {
    let balance = mesh.balance(node).await?.map_or(Total::ZERO, |it| it.balance.saturating_sub(it.reserved));
    let Some(amount) = surplus(&mesh.plan, node, balance, keep) else { return Ok(false) };
    let asked_at = mesh.clock.now();
    let payout = NewPayout {
        key: asked_at.as_micros().to_string(),
        method: None,
        amount,
        to: mesh.plan.wallet(node),
        memo: None,
    };
    let path = format!("/v1/accounts/{}/payouts", customer());
    mesh.ask(node, |api| api.post::<Payout>(&path, &payout)).await?;
    mesh.payouts.lock().expect("no holder panics").entry(node).or_default().confirm(asked_at, amount);
    Ok(true)
}

/// Tries `step` on each node until it succeeds or patience runs out. Gives the results, and the last errors.
pub async fn on_each<T>(
    mut nodes: Vec<usize>,
    step: impl AsyncFn(usize) -> anyhow::Result<T>,
) -> (BTreeMap<usize, T>, BTreeMap<usize, anyhow::Error>) {
    let (mut results, deadline) = (BTreeMap::new(), Instant::now() + PATIENCE);
    loop {
        // A few nodes that hang can use up all the patience in one pass, which must not be the others' last.
        let is_last = Instant::now() > deadline;
        let mut tries = stream::iter(nodes).map(async |node| (node, step(node).await)).buffered(AT_ONCE);
        let mut errors = BTreeMap::new();
        while let Some((node, tried)) = tries.next().await {
            match tried {
                Ok(result) => drop(results.insert(node, result)),
                Err(error) => drop(errors.insert(node, error)),
            }
        }
        if errors.is_empty() || is_last {
            return (results, errors);
        }
        nodes = errors.into_keys().collect();
        sleep(PAUSE).await;
    }
}

/// Nothing can settle at a hub whose machine never came back, and its ledger is not audited.
fn is_lost(mesh: &Mesh, method: &PlannedMethod) -> bool {
    mesh.roll.is_gone(mesh.plan.host_of_clients(Process::Hub(method.hub)))
}

/// No firm quote is open after `quotes_end`.
async fn is_paid_out(mesh: &Mesh, node: usize, quotes_end: Duration) -> anyhow::Result<()> {
    if is_lost(mesh, mesh.plan.home(node)) {
        return Ok(());
    }
    if mesh.plan.scenario.traffic.remittances {
        super::remittances::are_settled(mesh, node, quotes_end).await?;
    }
    ensure!(!pay_out(mesh, node, Total::ZERO).await?, "its customer still has money to pay out");
    let status: Status = mesh.ask(node, |api| api.get("/v1/status")).await?;
    ensure!(status.pending_payouts == 0, "{} payouts are still pending", status.pending_payouts);
    Ok(())
}

pub async fn books(mesh: &Mesh, node: usize) -> anyhow::Result<Vec<PeerView>> {
    mesh.ask(node, |api| api.get("/v1/peers")).await
}

/// It has captured what it earned, and its honest peers that are up have answered for every flight.
async fn is_at_rest(mesh: &Mesh, node: usize) -> anyhow::Result<()> {
    let (peers, hostile) = (books(mesh, node).await?, Brief::new(&mesh.plan, node).hostile);
    for lane in
        peers.iter().filter(|peer| peer.up && !hostile.contains(&peer.key)).flat_map(|peer| &peer.lanes)
    {
        ensure!(lane.flying_out.value + lane.overdue.value == Total::ZERO);
    }
    for lane in peers.iter().flat_map(|peer| &peer.lanes) {
        let method = mesh.plan.methods.iter().find(|method| method.name == lane.method);
        let method = method.context("an unplanned lane")?;
        let due = lane.counters.earned.round_to(method.decimals, Round::Down);
        ensure!(lane.counters.hold_in.captured >= due || is_lost(mesh, method));
    }
    Ok(())
}

async fn freeze(mesh: &Mesh, node: usize, frozen: bool) -> anyhow::Result<()> {
    let (path, freeze) = (format!("/v1/accounts/{}/freeze", customer()), Freeze { frozen });
    mesh.ask(node, |api| api.put(&path, &freeze)).await
}

async fn has_landed(mesh: &Mesh, node: usize) -> anyhow::Result<()> {
    let peers = books(mesh, node).await?;
    let mut lanes = peers.iter().flat_map(|peer| &peer.lanes);
    ensure!(lanes.all(|lane| lane.flying_out.value == Total::ZERO), "it still has money in flight");
    Ok(())
}

/// Books are read one by one, and witnesses and hubs later still, so they agree only if no money moves meanwhile. But
/// payments that the drill has given up on go on. A freeze stops those for good. Gives the nodes that did not stop.
async fn stop_payments(mesh: &Mesh) -> BTreeMap<usize, anyhow::Error> {
    let (frozen, mut failed) = on_each(mesh.nodes().collect(), async |node| {
        freeze(mesh, node, true).await?;
        has_landed(mesh, node).await
    })
    .await;
    mesh.roll.meet(Stage::Frozen).await;
    // Until now, a node may have been relaying for others.
    let (_, flying) = on_each(frozen.into_keys().collect(), async |node| {
        has_landed(mesh, node).await?;
        freeze(mesh, node, false).await
    })
    .await;
    mesh.roll.meet(Stage::Landed).await;
    failed.extend(flying);
    failed
}

/// Empties every customer's account into its wallet, waits for the nodes to come to rest,
/// and takes down their books and balances. Gives the honest nodes that did not get that far, and why.
pub async fn settle(mesh: &Mesh, evidence: &mut Evidence) -> Vec<String> {
    let mut failed = stop_payments(mesh).await;
    let quotes_end = mesh.clock.now() + Duration::from_secs(QUOTE_S.into()) + PAUSE;
    let (paid, unpaid) =
        on_each(mesh.nodes().collect(), async |node| is_paid_out(mesh, node, quotes_end).await).await;
    failed.extend(unpaid);
    let nodes = Vec::from_iter(paid.into_keys());
    on_each(nodes.clone(), async |node| is_at_rest(mesh, node).await).await;
    let (statements, silent) = on_each(nodes, async |node| {
        is_paid_out(mesh, node, quotes_end).await?;
        let status: Status = mesh.ask(node, |api| api.get("/v1/status")).await?;
        Ok((books(mesh, node).await?, mesh.balance(node).await?, status.copy_limits))
    })
    .await;
    for (node, (books, balance, copy_limits)) in statements {
        evidence.add_copies(&mesh.plan, node, &copy_limits);
        evidence.add_books(&mesh.plan, node, &books);
        // What a hostile peer never answers for stays reserved, and is still the customer's.
        let brief = Brief::new(&mesh.plan, node);
        let lanes = books.iter().filter(|peer| !brief.is_honest(peer.key)).flat_map(|peer| &peer.lanes);
        let most_usd: f64 = lanes.map(|lane| mesh.plan.most_paid_usd(lane.method, lane.overdue.value)).sum();
        let left = balance.map(|it| {
            let is_held_up = mesh.plan.home(node).in_usd(it.overdue) <= most_usd;
            it.balance.saturating_sub(if is_held_up { it.reserved - it.overdue } else { it.reserved })
        });
        evidence.customer(node).balance = Some(left.unwrap_or_default());
    }
    evidence.payouts = std::mem::take(&mut mesh.payouts.lock().expect("no holder panics"));
    failed.extend(silent);
    failed.retain(|&node, _| !mesh.plan.schedule.is_hostile(node));
    failed.into_iter().map(|(node, error)| format!("P6: node{node} did not pay out: {error:#}")).collect()
}
