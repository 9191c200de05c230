//! The demand that a node has turned away since it started, by what would have served it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Total};
use tallow_wire::{NodeId, WallTime};
use utoipa::ToSchema;

/// In each table. The entry with the fewest refusals gives way, since a customer can name any number of receivers.
const MAX_ENTRIES: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Lack {
    /// A limit of this node's lane with `peer`, as are the next four.
    Hold,
    Cap,
    CapIn,
    Count,
    Capital,
    /// This node's money: for that lane, or as a maker in `to`.
    Funds,
    /// This maker's terms, as is the next.
    PositionLimit,
    Depth,
    /// No lanes lead to `receiver` in `to`.
    Lane,
    /// Those that do are too small, or out of credit.
    RouteRoom,
    /// The makers on the way had too little room.
    MakerRoom,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct Obstacle {
    pub lack: Lack,
    /// That of the amounts.
    pub method: Method,
    pub to: Option<Method>,
    pub peer: Option<Name>,
    pub receiver: Option<NodeId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Refusals {
    /// The node's own payments and quotes count once each. What comes from a peer counts at each try.
    pub count: u64,
    pub amount: Total,
    pub largest: Total,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TurnedAway {
    #[serde(flatten)]
    pub obstacle: Obstacle,
    #[serde(flatten)]
    pub refusals: Refusals,
    pub last_at: WallTime,
    /// The highest that `binding_limits` has given for this limit.
    pub would_do: Option<Total>,
    /// What would have served it, in words.
    pub remedy: String,
}

#[derive(Debug, Default)]
pub(crate) struct Demand {
    entries: BTreeMap<Obstacle, (Refusals, WallTime, Option<Total>)>,
    /// With the entries that have given way.
    pub counts: BTreeMap<Lack, u64>,
}

impl Refusals {
    pub(crate) fn of(amount: Total) -> Self {
        Self { count: 1, amount, largest: amount }
    }

    pub(crate) fn add(&mut self, more: Self) {
        self.count += more.count;
        (self.amount, self.largest) =
            ((self.amount + more.amount).min(Total::MAX), self.largest.max(more.largest));
    }
}

impl Obstacle {
    pub(crate) fn new(lack: Lack, method: Method) -> Self {
        Self { lack, method, to: None, peer: None, receiver: None }
    }

    fn remedy(&self, largest: Total, would_do: Option<Total>) -> String {
        let (method, to) = (self.method, self.to.unwrap_or(self.method));
        let peer = self.peer.map(|peer| peer.to_string()).unwrap_or_default();
        let receiver = self.receiver.map(|node| node.to_string()).unwrap_or_default();
        let raised =
            |limit| would_do.map_or_else(|| format!("a higher {limit}"), |it| format!("a {limit} of {it}"));
        let on_lane = |limit| format!("{} on the lane with {peer}", raised(limit));
        match self.lack {
            Lack::Hold => on_lane("hold limit"),
            Lack::Cap => on_lane("cap"),
            Lack::CapIn => on_lane("cap_in"),
            Lack::Count => on_lane("count"),
            Lack::Capital => format!("{} in {method}", raised("capital")),
            Lack::Funds => format!("more of the node's own money in {to}"),
            Lack::PositionLimit => {
                format!("a hedge, or higher position limits in {} and {}", method.asset(), to.asset())
            }
            Lack::Depth => format!("a greater depth from {method} to {to}"),
            Lack::Lane => format!("a lane that leads to node {receiver} in {to}"),
            Lack::RouteRoom => {
                format!("a lane with room for {largest} {method}, towards node {receiver} in {to}")
            }
            Lack::MakerRoom => format!("a maker with room to change {largest} {method} into {to}"),
        }
    }
}

impl Demand {
    pub fn note(&mut self, now: WallTime, obstacle: Obstacle, refusals: Refusals, would_do: Option<Total>) {
        if self.entries.len() == MAX_ENTRIES && !self.entries.contains_key(&obstacle) {
            let least =
                self.entries.iter().min_by_key(|(_, (it, at, _))| (it.count, *at)).map(|(key, _)| *key);
            self.entries.remove(&least.expect("it is full"));
        }
        let (sums, last_at, enough) = self.entries.entry(obstacle).or_default();
        sums.add(refusals);
        (*last_at, *enough) = (now, would_do.max(*enough));
        *self.counts.entry(obstacle.lack).or_default() += refusals.count;
    }

    pub fn list(&self) -> impl Iterator<Item = TurnedAway> {
        self.entries.iter().map(|(&obstacle, &(refusals, last_at, would_do))| {
            let remedy = obstacle.remedy(refusals.largest, would_do);
            TurnedAway { obstacle, refusals, last_at, would_do, remedy }
        })
    }
}
