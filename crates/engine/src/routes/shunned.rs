//! Links and makers that have just refused, for searches that have no memory of their own.
//!
//! A payment remembers the paths that it has tried. A client's packet and a probe do not, and the tolls that a refusal
//! leaves are smaller than many a fee. So these keep off what has refused, whatever the other way costs.

use std::time::Duration;

use rustc_hash::FxHashMap;
use tallow_wire::{NodeId, Time};

use super::cost::Cost;
use super::graph::{Graph, Hop};
use super::room::NO_FIT;

/// The time doubles, from the first to the second, while each next try is refused too.
const SPANS: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(2));
/// A refusal this long after the last span has ended is a first one again.
const MEMORY: Duration = Duration::from_secs(10);

/// From one node to the next, or from a maker to itself for its conversions.
pub(super) type Link = (NodeId, NodeId);

#[derive(Default)]
pub(super) struct Shunned {
    /// Until when, and for how long that was.
    links: FxHashMap<Link, (Time, Duration)>,
    swept_at: Time,
}

impl Shunned {
    pub fn refuse(&mut self, now: Time, link: Link) {
        if now >= self.swept_at + MEMORY {
            self.links.retain(|_, (until, _)| now < *until + MEMORY);
            self.swept_at = now;
        }
        let span = match self.links.get(&link) {
            // Refusals that come together have one cause.
            Some((until, _)) if now < *until => return,
            Some((until, span)) if now < *until + MEMORY => SPANS.1.min(*span * 2),
            _ => SPANS.0,
        };
        self.links.insert(link, (now + span, span));
    }

    pub fn clear(&mut self, link: Link) {
        self.links.remove(&link);
    }

    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    pub fn contains(&self, now: Time, link: Link) -> bool {
        self.links.get(&link).is_some_and(|(until, _)| now < *until)
    }

    pub fn toll(&self, now: Time, graph: &Graph, hop: Hop) -> Cost {
        let id = |vertex| graph.node(graph.owner(vertex)).id;
        if self.contains(now, (id(hop.from), id(hop.to))) { NO_FIT } else { 0 }
    }
}
