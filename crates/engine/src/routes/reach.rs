//! Tells which makers could convert for a payment. A node hears the prices of others too.

use std::collections::BTreeSet;
use std::sync::Arc;

use tallow_money::Method;
use tallow_wire::NodeId;

use super::Want;
use super::graph::{Graph, NodeIndex, VertexIndex};

/// The announced lanes. It can be kept while the routes offer paths.
pub struct Reach {
    pub(super) graph: Arc<Graph>,
    pub(super) home: NodeId,
}

impl Reach {
    /// The makers to which lanes lead in `from`, and from which they lead on to the receiver in `to`.
    pub fn makers(&self, want: &Want<'_>, (from, to): (Method, Method)) -> BTreeSet<NodeId> {
        let graph = &self.graph;
        let (Some(source), Some(target)) =
            (graph.port(self.home, want.from), graph.port(want.to, want.to_method))
        else {
            return BTreeSet::new();
        };
        let takers = self.reached(source, graph.owner(target), (from, to));
        let givers = self.reached(target, graph.owner(source), (to, from));
        takers.intersection(&givers).map(|maker| graph.node(*maker).id).collect()
    }

    /// The makers that are reached in `method` before anything is converted to `other`. No way passes the far `end`.
    fn reached(
        &self,
        start: VertexIndex,
        end: NodeIndex,
        (method, other): (Method, Method),
    ) -> BTreeSet<NodeIndex> {
        let graph = &self.graph;
        let (mut is_seen, mut open) = (vec![false; graph.vertex_count()], vec![start]);
        let mut makers = BTreeSet::new();
        while let Some(vertex) = open.pop() {
            if std::mem::replace(&mut is_seen[vertex as usize], true) {
                continue;
            }
            let (node, is_converter) = (graph.owner(vertex), graph.is_converter(vertex));
            if !is_converter && graph.method(vertex) == method && graph.is_maker(node) {
                makers.insert(node);
            }
            let is_end = node == end && end != graph.owner(start);
            let hops = graph.hops_from(vertex).filter(|hop| match is_converter {
                true => graph.method(hop.to) != other,
                false => !(is_end && graph.is_lane(*hop)),
            });
            open.extend(hops.map(|hop| hop.to));
        }
        makers
    }
}
