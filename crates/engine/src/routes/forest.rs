//! The trees that a node keeps, one for each method that it pays in, and when to grow them again.
//!
//! A tree is grown without tolls, so that it lasts. Once searching round the tolls has cost as much as a new
//! tree would, it is grown again with them in it. So a quiet node only searches, and a busy one mostly reads
//! branches off a recent tree.

use std::time::Duration;

use tallow_wire::Time;

use super::graph::{Graph, VertexIndex};
use super::tree::{Tolls, Tree};

const MOST_TREES: usize = 32;
/// How long a tree that was grown with tolls is used. They fade, and it does not.
const TOLLED_LIFE: Duration = Duration::from_secs(1);
/// How long the tolls in a tree stand for the present ones, for each edge of the graph. It is some thirty
/// times what growing takes, and so bounds the share of time spent on it.
const TRUSTED_PER_EDGE: Duration = Duration::from_micros(1);

#[derive(Default)]
pub(super) struct Forest {
    /// The one used last is last.
    trees: Vec<Kept>,
}

pub(super) struct Kept {
    pub tree: Tree,
    /// When it was grown, if that was with tolls.
    tolled: Option<Time>,
    /// The edges that searches have looked at where the tree's own branch would not do.
    pub work: usize,
}

impl Kept {
    /// Whether its branches may be taken without a look at the tolls of the moment.
    pub fn is_trusted(&self, now: Time, graph: &Graph) -> bool {
        self.tolled.is_some_and(|grown| now < grown + TRUSTED_PER_EDGE * graph.edge_count() as u32)
    }
}

impl Forest {
    pub fn tree(&mut self, now: Time, graph: &Graph, source: VertexIndex, tolls: &impl Tolls) -> &mut Kept {
        let place = self.trees.iter().rposition(|kept| kept.tree.source == source);
        let kept = match place.map(|place| self.trees.remove(place)) {
            Some(kept) if kept.work > graph.edge_count() && !kept.is_trusted(now, graph) => {
                Kept { tree: Tree::grow(graph, source, tolls), tolled: Some(now), work: 0 }
            }
            Some(kept) if kept.tolled.is_none_or(|grown| now < grown + TOLLED_LIFE) => kept,
            _ => Kept { tree: Tree::grow(graph, source, &|_| 0), tolled: None, work: 0 },
        };
        if self.trees.len() == MOST_TREES {
            self.trees.remove(0);
        }
        self.trees.push_mut(kept)
    }
}
