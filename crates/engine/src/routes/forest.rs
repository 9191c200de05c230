//! The trees that a node keeps, and when to grow them again.
//!
//! Each method that it pays in has a plain tree, which is grown without tolls and lasts. Once searching round the
//! tolls has cost one size of payment as much as a new tree would, that size gets a tree with the tolls in it. So a
//! quiet node only searches, and a busy one mostly reads branches off a recent tree.

use std::time::Duration;

use tallow_wire::Time;

use super::graph::{Graph, VertexIndex};
use super::tree::{Tolls, Tree};

const MAX_SOURCES: usize = 32;
/// How long a tree that was grown with tolls is kept. They fade, and it does not.
const TOLLED_LIFE: Duration = Duration::from_secs(1);
/// How long such a tree is kept at least, for each edge of the graph. It is some thirty times what growing takes,
/// and so bounds the share of time spent on it.
const MIN_LIFE_PER_EDGE: Duration = Duration::from_micros(2);

/// Payments whose amounts are within a factor of four, and so meet much the same tolls.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct SizeClass {
    power: u32,
    pub divisible: bool,
}

/// How well a tree knows the tolls of the moment.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Age {
    Plain,
    /// As well as a tree can: it is too soon to grow another.
    Young,
    Old,
}

#[derive(Default)]
pub(super) struct Forest {
    /// The one used last is last.
    sources: Vec<Source>,
}

struct Source {
    plain: Tree,
    classes: Vec<Class>,
}

struct Class {
    size: SizeClass,
    tolled: Option<Tree>,
    /// When its tree was last grown or dropped.
    since: Time,
    /// The edges that searches have looked at since then.
    work: usize,
}

impl SizeClass {
    pub fn of(amount: f32, divisible: bool) -> Self {
        Self { power: (amount as u64).checked_ilog2().unwrap_or(0) / 2, divisible }
    }

    /// The middle of the class.
    pub fn amount(self) -> f32 {
        (2u64 << (2 * self.power)) as f32
    }
}

impl Forest {
    /// The tree to start from, its age, and where to count the work of searching beyond it. `tolls` are those of the class.
    /// Without them it is the plain tree.
    pub fn tree(
        &mut self,
        now: Time,
        graph: &Graph,
        port: VertexIndex,
        size: SizeClass,
        tolls: Option<&impl Tolls>,
    ) -> (&Tree, Age, &mut usize) {
        let source = match self.sources.iter().rposition(|source| source.plain.source == port) {
            Some(place) => self.sources.remove(place),
            None => Source { plain: Tree::grow(graph, port, &|_| 0), classes: Vec::new() },
        };
        if self.sources.len() == MAX_SOURCES {
            self.sources.remove(0);
        }
        let Source { plain, classes } = self.sources.push_mut(source);
        for class in classes.iter_mut().filter(|class| class.since + TOLLED_LIFE <= now) {
            (class.tolled, class.since, class.work) = (None, now, 0);
        }
        let class = match classes.iter().position(|class| class.size == size) {
            Some(place) => &mut classes[place],
            None => classes.push_mut(Class { size, tolled: None, since: now, work: 0 }),
        };
        let Some(tolls) = tolls else { return (plain, Age::Plain, &mut class.work) };
        let is_young =
            class.tolled.is_some() && now < class.since + MIN_LIFE_PER_EDGE * graph.edge_count() as u32;
        if class.work > graph.edge_count() && !is_young {
            (class.tolled, class.since, class.work) = (Some(Tree::grow(graph, port, tolls)), now, 0);
        }
        let age = match class.tolled {
            None => Age::Plain,
            Some(_) if is_young || class.since == now => Age::Young,
            Some(_) => Age::Old,
        };
        (class.tolled.as_ref().unwrap_or(plain), age, &mut class.work)
    }
}
