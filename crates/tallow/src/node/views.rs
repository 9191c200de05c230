//! What a node shows of itself.

use std::pin::pin;

use futures_util::TryStreamExt;
use tallow_engine::prices::{PricesView, RiskView, Rung};
use tallow_engine::{AccountView, LaneView, PeerView};
use tallow_server::api::Health;

use super::accounts;
use super::remote::Node;
use crate::output::{columns, or_dash, row, table};

pub async fn status(node: &Node) -> anyhow::Result<()> {
    let health: Health = node.get("/v1/status").await?;
    let (status, mirrors) = (&health.status, &health.journal.mirrors);
    let caught_up = mirrors.iter().filter(|mirror| mirror.connected && mirror.caught_up);
    let traffic = &status.traffic;
    let rejected: Vec<_> = traffic.rejected.iter().map(|(code, count)| format!("{count} {code}")).collect();
    let mut pending = format!("{} payments, {} payouts", status.pending_payments, status.pending_payouts);
    for (count, what) in [
        (status.unpaid_packets, "unpaid packets (see `tallow unpaid list`)"),
        (status.bundles_overdue, "overdue bundles (see `tallow exposure`)"),
        (status.awaited_returns, "payments yet to come back (see `tallow returns`)"),
        (status.lost_balances, "balances with lost packets (see `tallow accounts`)"),
    ] {
        if count > 0 {
            pending += &format!(", {count} {what}");
        }
    }
    let text = columns(
        [
            row!["Node", status.id],
            row!["Key", status.key],
            row!["Version", or_dash(health.journal.version.as_ref())],
            row!["Peers", format!("{} of {} up", status.peers_up, status.peers)],
            row!["Lanes", format!("{} of {} funded", status.lanes_funded, status.lanes)],
            row!["Mirrors", format!("{} of {} caught up", caught_up.count(), mirrors.len())],
            row!["Known nodes", status.known_nodes],
            row!["Pending", pending],
            row![
                "Payments",
                format!("{} complete, {} not", traffic.payments_complete, traffic.payments_incomplete)
            ],
            row!["Packets", format!("{} sent, {} received", traffic.packets_sent, traffic.packets_received)],
            row!["Rejected", or_dash((!rejected.is_empty()).then(|| rejected.join(", ")))],
        ]
        .into_iter()
        .chain(crate::standby::rows(&health.journal))
        .chain(crate::backup::rows(&health.journal)),
    );
    let problems = health.problems.iter().map(|problem| format!("\nProblem: {problem}"));
    node.format.show(&health, |_| text + &problems.collect::<String>())
}

pub async fn balance(node: &Node) -> anyhow::Result<()> {
    let account: AccountView = node.get(&node.account_path("")).await?;
    node.format.show(&account, |account| table(accounts::HEADER, accounts::rows(account)))
}

pub async fn accounts(node: &Node) -> anyhow::Result<()> {
    let (mut pages, mut listing) = (pin!(accounts::pages(node)), node.format.listing(accounts::HEADER));
    while listing.has_reader()
        && let Some(page) = pages.try_next().await?
    {
        page.iter().try_for_each(|account| listing.add(account, || accounts::rows(account)))?;
    }
    listing.finish([])
}

pub async fn peers(node: &Node) -> anyhow::Result<()> {
    node.format.show(&node.get::<Vec<PeerView>>("/v1/peers").await?, |peers| {
        let rows = peers.iter().map(|peer| {
            let link = if peer.up { "up" } else { "down" };
            let open = peer.lanes.iter().filter(|lane| lane.limits.is_some());
            let lanes: Vec<_> = open.map(|lane| lane.method.as_str()).collect();
            row![or_dash(peer.name), peer.id, link, if peer.frozen { "yes" } else { "no" }, lanes.join(" ")]
        });
        table(["peer", "node", "link", "frozen", "lanes"], rows)
    })
}

pub async fn exposure(node: &Node) -> anyhow::Result<()> {
    let header = ["peer", "hub", "asset", "bound", "exposure", "loss", "overdue"];
    show_lanes(node, header, |peer, lane| {
        row![
            peer,
            lane.method.hub(),
            lane.method.asset(),
            lane.bound,
            lane.exposure,
            lane.loss,
            lane.overdue.value
        ]
    })
    .await
}

pub async fn holds(node: &Node) -> anyhow::Result<()> {
    let header =
        ["peer", "method", "hold limit", "cap", "can send", "can receive", "flying out", "flying in"];
    show_lanes(node, header, |peer, lane| {
        let (hold, cap) = lane.limits.map(|limits| (limits.hold, limits.cap)).unzip();
        let (out, inward) = (lane.flying_out.value, lane.flying_in.value);
        row![peer, lane.method, or_dash(hold), or_dash(cap), lane.sendable, lane.receivable, out, inward]
    })
    .await
}

pub async fn prices(node: &Node) -> anyhow::Result<()> {
    node.format.show(&node.get::<PricesView>("/v1/prices").await?, |prices| {
        let best = |side: &[Rung]| or_dash(side.first().map(|rung| rung.price));
        let rows = prices.snapshots.iter().flat_map(|snapshot| {
            let age =
                format!("{} ms{}", snapshot.age_ms, if snapshot.left_ms == 0 { ", expired" } else { "" });
            snapshot.ladders.iter().map(move |ladder| {
                row![
                    snapshot.maker,
                    ladder.method,
                    best(&ladder.bids),
                    best(&ladder.asks),
                    snapshot.unit,
                    age
                ]
            })
        });
        let ladders = table(["maker", "method", "bid", "ask", "in", "age"], rows);
        ladders + &prices.risk.as_ref().map(risk).unwrap_or_default()
    })
}

fn risk(RiskView { unit, loss, loss_budget, paused, positions, .. }: &RiskView) -> String {
    let rows =
        positions.iter().map(|it| row![it.asset, it.long, it.short, it.limit, it.undelivered, it.opposed]);
    let positions = table(["asset", "long", "short", "limit", "undelivered", "opposed"], rows);
    let paused = if *paused { "Its quotes are pulled, until `tallow maker resume`.\n\n" } else { "" };
    format!("\n\nThis maker has lost {loss} of its budget of {loss_budget} {unit}.\n\n{paused}{positions}")
}

async fn show_lanes<const N: usize>(
    node: &Node,
    header: [&str; N],
    cells: impl Fn(String, &LaneView) -> [String; N],
) -> anyhow::Result<()> {
    node.format.show(&node.get::<Vec<PeerView>>("/v1/peers").await?, |peers| {
        table(header, lanes(peers).map(|(peer, lane)| cells(peer, lane)))
    })
}

/// Each lane with its peer's name, or its id if the peer was removed. A peer's lanes on one hub come together.
pub fn lanes(peers: &[PeerView]) -> impl Iterator<Item = (String, &LaneView)> {
    peers.iter().flat_map(|peer| {
        let name = peer.name.map_or_else(|| peer.id.to_string(), |name| name.to_string());
        let mut lanes: Vec<_> = peer.lanes.iter().collect();
        lanes.sort_by_key(|lane| (lane.method.hub(), lane.method));
        lanes.into_iter().map(move |lane| (name.clone(), lane))
    })
}
