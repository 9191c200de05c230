//! What operators see of prices: ladders, their age, the maker's risk, and counts.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, Method, Name, Signed, Total};
use tallow_wire::{NodeId, Now};
use utoipa::ToSchema;

use super::board::{MILLION, RUNGS, Refusal, Shape, Sides};
use super::cache::Rejection;
use super::price::Price;
use super::risk::{Risk, positive, worth};
use super::settings::MakerSettings;
use super::snapshot::{Held, millis};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PricesView {
    /// This node's own first, if it has one.
    pub snapshots: Vec<SnapshotView>,
    pub risk: Option<RiskView>,
    pub subscribers: usize,
    pub counters: Counters,
}

/// Since the process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = PriceCounters)]
pub struct Counters {
    pub published: u64,
    pub accepted: u64,
    pub rejected: BTreeMap<Rejection, u64>,
    pub asks_sent: u64,
    /// Peers' requests that looped, or were over a link's budget.
    pub asks_dropped: u64,
    pub swaps_refused: BTreeMap<Refusal, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotView {
    pub maker: NodeId,
    pub unit: Name,
    pub sequence: u64,
    /// Since the feed reading behind it.
    pub age_ms: u32,
    /// Zero once it has expired.
    pub left_ms: u32,
    pub ladders: Vec<LadderView>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LadderView {
    pub method: Method,
    pub mid: Option<Price>,
    /// Best first.
    pub bids: Vec<Rung>,
    pub asks: Vec<Rung>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rung {
    pub price: Price,
    /// In the maker's unit.
    pub value: Amount,
}

/// All values are in the maker's unit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RiskView {
    pub unit: Name,
    pub loss: Total,
    pub loss_budget: Total,
    /// The most that wrong prices can cost until positions are next worked off: the budget, and every position
    /// limit at the last price. A position that is past its limit counts whole.
    pub bound: Total,
    /// The operator has pulled all quotes.
    pub paused: bool,
    /// Every asset that has a limit or an open position.
    pub positions: Vec<PositionView>,
    /// What swaps at par have brought to each hub, less what they have paid there.
    #[serde(default)]
    pub shifted: BTreeMap<Method, tallow_money::Signed>,
}

/// Quantities of the asset itself. At most one of `long` and `short` is above zero.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PositionView {
    pub asset: Name,
    pub long: Total,
    pub short: Total,
    pub limit: Total,
    /// What hedges have bought and has yet to be deposited. Below zero, it has yet to be withdrawn.
    #[serde(default)]
    pub undelivered: Signed,
    /// Hedges of opposite sides await this much more in each direction. It cancels out in `undelivered`.
    #[serde(default)]
    pub opposed: Total,
}

impl Counters {
    pub(super) fn reject(&mut self, why: Rejection) {
        *self.rejected.entry(why).or_default() += 1;
    }
}

impl SnapshotView {
    pub(super) fn new(now: Now, held: &Held, used: &[Sides]) -> Self {
        let (head, board) = (&held.snapshot.head, &held.snapshot.board);
        let ladders = board.ladders.iter().enumerate().map(|(index, ladder)| {
            let used = used.get(index).copied().unwrap_or_default();
            let [bid, ask] = board.spreads(ladder);
            let side = |spread, used, depth, price: fn(u128, u128) -> u128| {
                ladder.mid.map_or(Vec::new(), |mid| {
                    rungs(&Shape { spread, ..board.shape }, mid, used, depth, price)
                })
            };
            LadderView {
                method: ladder.method,
                mid: ladder.mid,
                bids: side(bid, used.bid, board.depth(ladder).bid, |mid, kept| mid * kept / MILLION),
                asks: side(ask, used.ask, board.depth(ladder).ask, |mid, kept| {
                    (mid * MILLION).div_ceil(kept)
                }),
            }
        });
        Self {
            maker: head.maker.node_id(),
            unit: board.unit,
            sequence: head.sequence,
            age_ms: millis(now.wall.since(head.read_at)),
            left_ms: millis(held.left(now.time)),
            ladders: ladders.collect(),
        }
    }
}

/// What is left of one side. `price` gets the mid price and the millionths of a swap that the rung passes on.
fn rungs(shape: &Shape, mid: Price, used: Amount, depth: Amount, price: fn(u128, u128) -> u128) -> Vec<Rung> {
    let edge = |rung: u32| Amount(shape.rung.0.saturating_mul(rung.into())).max(used).min(depth);
    let rung = |rung: u32| {
        let value = edge(rung + 1).saturating_sub(edge(rung));
        let price = Price::from_steps(price(mid.steps(), MILLION - shape.offset(shape.spread, rung)))?;
        (value > Amount::ZERO).then_some(Rung { price, value })
    };
    (0..RUNGS).filter_map(rung).collect()
}

impl RiskView {
    pub(super) fn new(settings: &MakerSettings, risk: &Risk) -> Self {
        let open =
            risk.positions.assets.iter().filter(|(_, held)| held.quantity != 0).map(|(asset, _)| asset);
        let assets: BTreeSet<_> = settings.position_limits.keys().chain(open).copied().collect();
        let position = |asset| {
            let limit = settings.position_limit(asset);
            let quantity = risk.position(asset);
            let undelivered = risk.positions.desk.undelivered_of(asset);
            let opposed = positive(risk.positions.desk.opposed_of(asset));
            PositionView {
                asset,
                long: positive(quantity),
                short: positive(-quantity),
                limit,
                undelivered,
                opposed,
            }
        };
        let positions = Vec::from_iter(assets.into_iter().map(position));
        let at_stake =
            |it: &PositionView| Some(worth(it.limit.max(it.long).max(it.short), risk.mark(it.asset)?));
        Self {
            unit: settings.unit,
            loss: risk.positions.loss,
            loss_budget: settings.loss_budget,
            bound: settings.loss_budget + positions.iter().filter_map(at_stake).sum::<Total>(),
            shifted: risk.positions.shifted.iter().map(|(at, it)| (*at, tallow_money::Signed(*it))).collect(),
            paused: risk.positions.is_paused,
            positions,
        }
    }
}
