//! A node's balance sheet must always follow from its lanes' counters, and at rest from the hub's ledger and its accounts.

use anyhow::{Result, ensure};
use futures_util::future::{try_join_all, try_join3};
use tallow_engine::business::{BalanceSheet, Request as Business};
use tallow_engine::{AccountView, Engine, PeerView, Request, own_account};
use tallow_ledger::HoldId;
use tallow_money::{Method, Total};

use super::desk::reply;
use super::stage::Stage;
use crate::hostile::Brief;

pub async fn play(stage: Stage) -> Result<()> {
    while let Some(node) = stage.any_of(&stage.act.nodes).filter(|_| !stage.is_over()) {
        let peers = || stage.must(node, Request::Peers);
        let (before, sheets, after) = try_join3(peers(), stage.must(node, Business::Books), peers()).await?;
        let (before, after) = (reply!(Peers, before), reply!(Peers, after));
        for sheet in reply!(Books, sheets) {
            let (had, owed) = sides(&after, sheet.method);
            if sides(&before, sheet.method) == (had, owed) {
                let is_right =
                    sheet.in_holds + sheet.stranded + sheet.uncaptured + owed == had + sheet.owed_to_peers;
                ensure!(is_right, "node{node}'s lanes have {had}, and owe {owed}: {sheet:?}");
                stage.count("balance sheets read in passing");
            }
        }
        stage.sleep(stage.millis(&[20, 200, 1_000])).await;
    }
    Ok(())
}

/// What the lanes have put in holds or may capture, and what they owe.
fn sides(peers: &[PeerView], method: Method) -> (Total, Total) {
    let (mut had, mut owed) = (Total::ZERO, Total::ZERO);
    for lane in peers.iter().flat_map(|peer| &peer.lanes).filter(|it| it.method == method) {
        let it = &lane.counters;
        let earned = it.earned.min(it.hold_in.funded.saturating_sub(it.released));
        had += it.hold_out.credit() + earned.saturating_sub(it.hold_in.captured);
        owed += it.owed + it.due;
    }
    (had, owed)
}

pub async fn check(stage: Stage) -> Result<()> {
    let honest = (0..stage.plan().nodes.len()).filter(|node| !stage.plan().schedule.is_hostile(*node));
    try_join_all(honest.map(|node| stage.eventually(async move |stage| check_node(stage, node).await)))
        .await
        .map(drop)
}

async fn check_node(stage: &Stage, node: usize) -> Result<()> {
    let peers = reply!(Peers, stage.must(node, Request::Peers).await?);
    // The audit holds each lane's drift to its lost flights.
    if stage.is_prompt() {
        stage.count("nodes that crashes must have cost nothing");
        let lost = peers
            .iter()
            .flat_map(|peer| &peer.lanes)
            .find(|lane| lane.counters.lost + lane.loss > Total::ZERO);
        ensure!(lost.is_none(), "nothing had to expire, and node{node} has a loss: {lost:?}");
    }
    let mut accounts = reply!(Accounts, stage.must(node, Request::Accounts { after: None }).await?);
    check_unanswered(stage, node, &accounts, &peers)?;
    let own =
        Vec::from_iter(accounts.extract_if(.., |it| it.name == own_account()).flat_map(|it| it.balances));
    let reviews = reply!(Reviews, stage.must(node, Business::Reviews { after: None, limit: 1_000 }).await?);
    for sheet in reply!(Books, stage.must(node, Business::Books).await?) {
        check_holds(stage, node, &sheet, &peers)?;
        let listed =
            accounts.iter().flat_map(|it: &AccountView| &it.balances).filter(|it| it.method == sheet.method);
        let listed: Total = listed.map(|it| it.balance + it.held).sum();
        // What is on its way back is in no customer's account.
        let returning = reviews.iter().filter(|it| it.method == sheet.method);
        let returning = returning.filter(|it| it.state != tallow_engine::business::ReviewState::Held);
        let apart = own.iter().filter(|it| it.method == sheet.method).map(|it| it.reserved + it.held);
        let most = listed + apart.sum::<Total>() + returning.map(|it| it.amount).sum::<Total>();
        ensure!(
            (listed..=most).contains(&sheet.owed_to_customers),
            "node{node}'s accounts have {listed}: {sheet:?}"
        );
    }
    Ok(())
}

fn check_holds(stage: &Stage, node: usize, sheet: &BalanceSheet, peers: &[PeerView]) -> Result<()> {
    let (plan, mesh, brief) = (stage.plan(), stage.mesh(), Brief::new(stage.plan(), node));
    let (own, asset) = (plan.nodes[node].key, sheet.method.asset());
    let method = plan.method(sheet.method);
    let Some(ledger) = mesh.ledger(method.hub) else { anyhow::bail!("the hub of {} is down", sheet.method) };
    let available = ledger.balances().find(|(id, _)| *id == (own, asset)).map(|(_, it)| it.available);
    ensure!(
        sheet.reconciled && sheet.at_hub == available,
        "node{node} has {available:?} at the hub: {sheet:?}"
    );

    let (mut credit, mut owed) = (Total::ZERO, Total::ZERO);
    for (peer, lane) in peers.iter().flat_map(|peer| peer.lanes.iter().map(move |lane| (peer.key, lane))) {
        if lane.method == sheet.method {
            let [out, into] =
                [(own, peer), (peer, own)].map(|(payer, payee)| ledger.hold(&HoldId { payer, payee, asset }));
            let is_answered = lane.counters.due == Total::ZERO;
            ensure!(is_answered || !brief.is_honest(peer), "node{node} still awaits an answer: {lane:?}");
            (credit, owed) = (credit + out.credit(), owed + lane.counters.owed + lane.counters.due);
            // Otherwise it could never capture what it earns next.
            ensure!(into.captured <= lane.counters.earned, "node{node} has captured {into:?} on {lane:?}");
            let due = lane.counters.earned.min(into.credit());
            ensure!(due < into.captured + method.unit(), "node{node} leaves {due} in {into:?}: {lane:?}");
        }
    }
    let is_right = sheet.in_holds + sheet.stranded + owed == credit + sheet.owed_to_peers;
    ensure!(is_right, "node{node} has put {credit} in holds, and owes {owed}: {sheet:?}");
    Ok(())
}

/// No customer's money is held for a flight that no lane has, or that was not its own.
fn check_unanswered(stage: &Stage, node: usize, accounts: &[AccountView], peers: &[PeerView]) -> Result<()> {
    let (plan, brief) = (stage.plan(), Brief::new(stage.plan(), node));
    let (mut overdue, mut lost, mut taken) = (0.0, 0.0, 0.0);
    for (peer, lane) in peers.iter().flat_map(|peer| peer.lanes.iter().map(move |lane| (peer.key, lane))) {
        ensure!(
            lane.overdue.count == 0 || !brief.is_honest(peer),
            "node{node} still awaits an answer: {lane:?}"
        );
        overdue += plan.most_paid_usd(lane.method, lane.overdue.value);
        lost += plan.most_paid_usd(lane.method, lane.counters.lost + lane.counters.written_off);
        let forgiven = stage.forgiven((node, peer, lane.method)).min(lane.counters.written_off);
        let mut unexplained = lane.loss.saturating_sub(lane.counters.lost) + forgiven;
        // One that is open again may have lost more since.
        if lane.limits.is_some() {
            let tally =
                stage.mesh().node(node).layer.tallies().find(|it| (it.0, it.1) == (peer, lane.method));
            unexplained = unexplained.min(tally.map_or(Total::ZERO, |(.., it)| it.judged_value));
        }
        taken += plan.most_paid_usd(lane.method, unexplained);
    }
    for (name, it) in accounts.iter().flat_map(|account| account.balances.iter().map(|it| (account.name, it)))
    {
        let (mesh, balance) = (stage.mesh(), (name, it.method));
        let (engine, [late, cut_off]) =
            (mesh.node(node).node(), mesh.node(node).layer.accounts.most_held(name, it.method));
        let own = engine.flight_ids().filter_map(|id| engine.own_flight(id));
        let open: Total = own.filter(|it| it.balance == balance).map(|it| it.taken).sum();
        ensure!(
            it.overdue <= open && it.lost <= late && it.unanswered <= cut_off,
            "{name} at node{node} has {it:?}, for flights of {open} open, {late} late and {cut_off} cut off"
        );
        overdue -= plan.method(it.method).in_usd(it.overdue);
        lost -= plan.method(it.method).in_usd(it.lost);
        let is_explained = plan.method(it.method).in_usd(it.unanswered) <= taken;
        ensure!(
            overdue >= 0.0 && lost >= 0.0 && is_explained,
            "{name} at node{node} has {it:?}, beside {peers:?}"
        );
    }
    Ok(())
}
