//! What prices need from the rest of the node, and what they give it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_journal::Urgency;
use tallow_money::{Method, Name, Total};
use tallow_wire::NodeId;

use super::anchors::Anchor;
use super::risk::{Cover, Positions};

pub trait Port {
    fn send(&mut self, peer: NodeId, bytes: &[u8]);

    /// What was just sent to `peer` is a question. A port that watches its links then calls `Prices::set_silent`.
    fn expect_reply(&mut self, _peer: NodeId) {}
    fn append(&mut self, urgency: Urgency, record: Record);
    /// Journals the record at once, and hands it to `Prices::on_durable` when it is on disk.
    fn commit(&mut self, record: Record);
    /// From a peer of this node to the maker, over any lanes. It keeps off the ways that have `failed`.
    fn route_to(&mut self, maker: NodeId, failed: &[Vec<NodeId>]) -> Option<Vec<NodeId>>;
    /// Routes to up to `count` other makers, spread over this node's peers, and to the nearest that it trusts.
    /// Those from other peers go round `route`.
    fn nearest_makers(&mut self, count: usize, route: &[NodeId]) -> Vec<Vec<NodeId>>;
    /// The node's own money in a method: all that it could pay out, less what it owes its customers.
    fn own_funds(&self, method: Method) -> Total;
    /// Whether grave changes take two people.
    fn has_policy(&self) -> bool {
        false
    }
    fn event(&mut self, event: PriceEvent);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// This node has signed no snapshot with a higher sequence number.
    Reserved(u64),
    Seen {
        maker: NodeId,
        sequence: u64,
    },
    /// Replaces all earlier ones, and the fills before it.
    Positions(Positions),
    /// Replaces all earlier ones.
    Cover(BTreeMap<Name, (Cover, Cover)>),
    /// Replaces all earlier ones.
    Anchors(BTreeMap<Name, Anchor>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PriceEvent {
    /// A fetch has ended and the maker's snapshot is live, or its quotes can now be vetted.
    Arrived { maker: NodeId },
    /// A fetch has ended without one. The maker has no price, or a node on the way withheld it.
    Failed { maker: NodeId },
    /// This node's own price has expired, and it has stopped converting.
    Stale,
    /// This node has stopped converting one asset.
    Halted { asset: Name, reason: Halt },
    /// This node has used up its loss budget, and has stopped converting.
    LossLimit,
}

/// Why a maker does not trade an asset, while it has live prices for others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Halt {
    /// Its feed has no usable price for it, or too few of the makers that it follows agree on one.
    NoPrice,
    /// The price has moved beyond the band, and has not yet held still.
    UnconfirmedMove,
    /// Under a policy, the price has moved by over 10% in a day, and the maker has not been resumed since.
    UnapprovedMove,
}
