//! What the lanes that only one end announces say of paths that the graph lacks.

use foldhash::HashSet;
use tallow_money::Method;

use super::{Graph, LOOSE, NodeIndex};

/// With more loose lanes than this, anything may be missing, and they are not looked at.
const MAX_LOOSE: usize = 4_096;

#[derive(Default)]
pub(in crate::routes) struct Gaps {
    /// A lane leads to a node whose own announcement has not come. Tables are not journalled, so that is how a node
    /// looks that has been down since the others restarted, and all that lies behind it is unknown.
    pub has_unheard: bool,
    /// Such nodes may join two known ones, since anything may lie behind each.
    pub has_unheard_relay: bool,
    /// A lane between two known ports is half open. That is how a freeze looks, which may have ended already.
    pub has_half_open: bool,
    /// The ports that other half-open lanes would add.
    pub closed_ports: HashSet<(NodeIndex, Method)>,
}

impl Graph {
    pub fn gaps(&self) -> &Gaps {
        self.gaps.get_or_init(|| match self.loose {
            0 => Gaps::default(),
            1..=MAX_LOOSE => self.find_gaps(),
            _ => Gaps { has_unheard: true, has_unheard_relay: true, ..Gaps::default() },
        })
    }

    fn find_gaps(&self) -> Gaps {
        let (mut gaps, mut named_by) = (Gaps::default(), None);
        for (claim, node) in self.claims.iter().zip(0..).filter(|(claim, _)| claim.loose > 0) {
            for port in self.ports(node) {
                let (vertex, method) = (self.vertices[port as usize], self.method(port));
                let edges = self.edges[vertex.places()].iter().zip(usize::from(vertex.first_lane)..);
                for id in
                    edges.filter(|(edge, _)| edge.to == LOOSE).map(|(_, lane)| claim.lanes.get(lane).peer)
                {
                    match self.node_index(id) {
                        None => gaps.has_unheard_relay |= *named_by.get_or_insert(node) != node,
                        Some(peer) if self.port_of(peer, method).is_some() => {
                            gaps.has_half_open |= peer != node
                        }
                        Some(peer) => _ = gaps.closed_ports.insert((peer, method)),
                    }
                }
            }
        }
        Gaps { has_unheard: named_by.is_some(), ..gaps }
    }
}
