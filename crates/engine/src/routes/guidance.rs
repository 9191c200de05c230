//! Who keeps the whole table, once the network is too large for every node to.
//!
//! A *guide* is a node with many peers. Its table may grow, and others ask it the way. A node *rests* once most of its
//! peers need no table from it: it then keeps only what it has asked for. In a small network none of this is sent.

use serde::{Deserialize, Serialize};

use super::table::Table;

/// A question is passed on no further.
const MAX_DISTANCE: u8 = 8;

/// What a node tells its peers of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Guidance {
    /// The links from it to a guide that holds more than a small node can.
    pub distance: Option<u8>,
    /// It is a guide, and has seen for itself that the real network is far too large for a small node.
    pub is_vast: bool,
    /// It is such a guide, has two of them among its peers, or rests.
    pub needs_no_table: bool,
    pub rests: bool,
}

impl Guidance {
    /// `heard` is from the peers that are connected. `has_old_peer`: one of them can only list a table.
    pub fn of(table: &Table, heard: impl Iterator<Item = Self> + Clone, has_old_peer: bool) -> Self {
        if table.is_beyond_small_nodes() {
            let is_vast = table.is_vast();
            return Self { distance: Some(0), is_vast, needs_no_table: is_vast, rests: false };
        }
        let guided = heard.filter(|it| it.distance.is_some_and(|distance| distance < MAX_DISTANCE));
        let count = |holds: fn(&Self) -> bool| guided.clone().filter(holds).count();
        let is_served = count(|it| it.is_vast) >= 2;
        // No few peers can make a node rest, but for those that it depends on anyway.
        let rests = 2 * count(|it| it.needs_no_table) > table.peers && !table.is_guide() && !has_old_peer;
        let is_believed = is_served || is_partial(table, guided.clone());
        let distance = guided.filter_map(|it| it.distance).min().filter(|_| is_believed).map(|near| near + 1);
        Self { distance, is_vast: false, needs_no_table: rests || is_served, rests }
    }

    /// Whether it passes questions on to its peers.
    pub fn is_guided(&self) -> bool {
        self.distance.is_some_and(|distance| distance > 0)
    }

    /// Whether it pulls from that peer. A node that rests only takes its farther peers' news towards the guides.
    pub fn follows(&self, peer: Option<Self>) -> bool {
        !self.rests || peer.is_some_and(|peer| peer.distance > self.distance)
    }
}

/// Whether the table may lack what guides know. If not, nobody is told whom the node pays.
pub(super) fn is_partial(table: &Table, heard: impl Iterator<Item = Guidance>) -> bool {
    table.prunings() > 0 || 2 * heard.filter(|it| it.distance.is_some()).count() >= table.peers
}
