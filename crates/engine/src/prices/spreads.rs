//! How far each side of a ladder lies from the mid price: the feed's own spread, the maker's, and its lean.
//!
//! A lean never moves the mid price, by which followers price and senders confirm. Nor does it take a side past the
//! feed's price, so no run of swaps gains anything from it.

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Ppm, Round, Signed, Total};
use utoipa::ToSchema;

use super::board::{Board, Ladder, Leaning, MILLION, Shape};
use super::price::Price;
use super::risk::{positive, worth};
use super::settings::MakerSettings;
use super::source::Mids;

/// A position within one such part of its limit moves no price, so flows that balance pay what they were quoted.
const LEVEL_PART: u128 = 4;

/// One asset's own spreads. A side that is left out has the maker's `spread_ppm`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Spreads {
    /// When the maker takes the asset.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bid_ppm: Option<Ppm>,
    /// When it gives it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ask_ppm: Option<Ppm>,
}

impl MakerSettings {
    /// To the best bid and to the best ask, with no position.
    pub(super) fn spreads_of(&self, asset: Name) -> [Ppm; 2] {
        let Spreads { bid_ppm, ask_ppm } = self.spreads.get(&asset).copied().unwrap_or_default();
        [bid_ppm, ask_ppm].map(|own| own.unwrap_or(self.spread_ppm))
    }

    /// The same as they are quoted.
    pub(super) fn quoted_spreads(&self, asset: Name, position: i128, mids: &Mids) -> [Ppm; 2] {
        let (own, feed, lean) = (
            self.spreads_of(asset),
            feed_spreads(asset, mids),
            lean(self.lean_ppm, self.position_limit(asset), position),
        );
        [(0, lean), (1, -lean)].map(|(side, lean)| {
            let spread = feed[side] + positive(i128::from(own[side].0) + lean).0;
            Ppm(spread.min(Shape::widest_spread(self.step_ppm)) as u32)
        })
    }
}

impl Board {
    /// How much dearer the last of `total` may be than the first, since its pieces move the maker's positions.
    pub(super) fn lean_after(&self, (from, to): (Method, Method), total: Total) -> Option<Ppm> {
        let (bid, ask) = (&self.ladders[self.find(from).ok()?], &self.ladders[self.find(to).ok()?]);
        let value = if from.asset() == to.asset() { 0 } else { Signed::from(worth(total, bid.mid?)).0 };
        let rise = |ladder: &Ladder, change: i128| {
            let Some(Leaning { limit, most }) = ladder.leaning else { return 0 };
            let position = i128::from(limit.0) - i128::from(ladder.room.bid.0);
            let rise =
                lean(most, limit.total(), position + change).abs_diff(lean(most, limit.total(), position));
            // The maker rounds its own.
            rise as u32 + u32::from(rise > 0)
        };
        Some(Ppm(rise(bid, value) + rise(ask, -value)))
    }
}

/// In millionths, with the position's sign.
fn lean(most: Ppm, limit: Total, position: i128) -> i128 {
    let level = Total(limit.0 / LEVEL_PART);
    let beyond = Total(position.unsigned_abs()).min(limit).saturating_sub(level);
    Total(most.0.into()).share(beyond, limit - level, Round::Down).0 as i128 * position.signum()
}

/// In millionths, rounded in the maker's favour.
fn feed_spreads(asset: Name, mids: &Mids) -> [u128; 2] {
    let gap = |low: Price, high: Price| MILLION - low.steps() * MILLION / high.steps();
    let given = mids.prices.get(&asset).zip(mids.sides.get(&asset));
    given.map_or([0; 2], |(mid, sides)| [gap(sides.bid, *mid), gap(*mid, sides.ask)])
}
