//! Sees both holds of a closed lane go back, so that the operator may stop the node when the command ends.

use std::time::{Duration, Instant};

use tallow_engine::{LONGEST_EXPIRY, LaneView, PeerView, Status};
use tallow_money::{Method, Name, Total};

use super::remote::Node;

/// Beyond the time for which a node that has just started releases nothing.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL_EVERY: Duration = Duration::from_millis(200);

/// `removal` closes the lane in `method`, or else all the peer's lanes.
pub async fn close(
    node: &Node,
    name: Name,
    method: Option<Method>,
    removal: impl Future<Output = anyhow::Result<String>>,
) -> anyhow::Result<()> {
    let mut before = peers(node).await?;
    let mut lines = vec![removal.await?];
    // At a repeat the peer has lost its name, and may be any that has none.
    let known_as = before.iter().any(|peer| peer.name == Some(name)).then_some(name);
    before.retain(|peer| peer.name == known_as);
    let give_up = Instant::now() + LONGEST_EXPIRY + PATIENCE;
    for peer in before {
        lines.extend(await_holds(node, peer, method, give_up).await?);
    }
    node.say(lines.join("\n"))
}

/// Says what is left in them.
async fn await_holds(
    node: &Node,
    PeerView { name, key, up: peer_was_up, .. }: PeerView,
    method: Option<Method>,
    give_up: Instant,
) -> anyhow::Result<Vec<String>> {
    let name = name.map_or_else(|| format!("the removed peer {key}"), |name| name.to_string());
    let mut lines = Vec::new();
    let left = loop {
        let peer = peers(node).await?.into_iter().find(|peer| peer.key == key);
        let mut lanes = peer.map(|peer| peer.lanes).unwrap_or_default();
        lanes.retain(|lane| method.is_none_or(|method| method == lane.method));
        let hubs = node.get::<Status>("/v1/status").await?.hub_accounts;
        let can_move = |lane: &LaneView| {
            let is_owed = lane.unreturned_to_peer > Total::ZERO
                || (peer_was_up && lane.unreturned_to_node > Total::ZERO);
            is_owed && hubs.iter().any(|account| account.method == lane.method && account.hub_up)
        };
        if !lanes.iter().any(can_move) || Instant::now() >= give_up {
            break lanes;
        }
        tokio::time::sleep(POLL_EVERY).await;
    };
    for LaneView { method, unreturned_to_node: ours, unreturned_to_peer: theirs, .. } in left {
        if ours > Total::ZERO {
            lines.push(format!(
                "{ours} {method} of yours is left in the hold. Only {name} can release it, and is asked to whenever \
                 it connects to this node"
            ));
        }
        if theirs > Total::ZERO {
            lines.push(format!(
                "{theirs} {method} is left to go back to {name}. Keep this node running until the hub is up"
            ));
        }
    }
    Ok(lines)
}

async fn peers(node: &Node) -> anyhow::Result<Vec<PeerView>> {
    node.get("/v1/peers").await
}
