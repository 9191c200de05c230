//! Trades that a maker's operator has made outside the mesh.
//!
//! A hedge moves the positions at once. Its money may come to the hubs later, and must then not move them again.

use serde::{Deserialize, Serialize};
use tallow_money::{Name, Ppm, Round, Signed, Total};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use super::Prices;
use super::price::Price;
use super::risk::{Positions, Risk, value_of};
use super::settings::MakerSettings;

/// A price that is further from the maker's own is likelier a slip, such as a rate the wrong way up.
const LIKELY: Ppm = Ppm(100_000);
/// For each leg. Its value at any price then fits the maker's arithmetic, also when it is forced.
const MAX_AMOUNT: Total = Total::whole(1_000_000_000_000_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HedgeSide {
    Buy,
    Sell,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewHedge {
    /// The idempotency key, unless it is in the header.
    #[serde(default)]
    pub key: String,
    pub side: HedgeSide,
    pub amount: Total,
    pub asset: Name,
    /// What one unit of `asset` cost or brought, in `against`.
    pub price: Price,
    /// Defaults to the maker's unit.
    pub against: Option<Name>,
    /// Its money has already moved at the hubs, and the positions with it. So only its price counts.
    #[serde(default)]
    pub settled: bool,
    /// Takes a price over 10% from the maker's own, and an amount that puts the position past its limit.
    #[serde(default)]
    pub force: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Hedge {
    pub key: String,
    pub at: WallTime,
    pub side: HedgeSide,
    pub amount: Total,
    pub asset: Name,
    pub price: Price,
    pub against: Name,
    /// `amount` times `price`, in `against`.
    pub total: Total,
    pub settled: bool,
    /// How much better it was than the maker's mid prices, in `unit`. It is usually below zero.
    pub gain: Signed,
    pub unit: Name,
}

impl NewHedge {
    fn total(&self) -> Option<Total> {
        self.amount.scale(Total(self.price.steps()), Total(Price::STEPS), Round::Down)
    }

    /// The side that the maker gets.
    pub(crate) fn bought(&self, unit: Name) -> (Name, Total) {
        match self.side {
            HedgeSide::Buy => (self.asset, self.amount),
            HedgeSide::Sell => {
                (self.against.unwrap_or(unit), self.total().unwrap_or(Total::MAX).min(Total::MAX))
            }
        }
    }
}

impl Hedge {
    /// Whose history lists them. It is not a name that an account can have.
    pub const OWNER: &str = "#hedges";

    pub fn is_repeated_by(&self, new: &NewHedge) -> bool {
        (self.side, self.amount, self.asset, self.price) == (new.side, new.amount, new.asset, new.price)
            && self.settled == new.settled
            && new.against.is_none_or(|against| against == self.against)
    }
}

impl Prices {
    /// The next [`Prices::poll`] journals it. `ahead` is its money that has moved the asset's position already.
    pub fn hedge(&mut self, at: WallTime, new: NewHedge, ahead: Signed) -> Result<Hedge, String> {
        let settings = self.maker.settings.as_ref().ok_or("this node is not a maker")?;
        let hedge = self.maker.risk.hedge(settings, at, new, ahead)?;
        self.maker.reprice_at_once();
        Ok(hedge)
    }
}

impl Positions {
    /// The part of a hedge's side in the unit that counts. The unit's position only mirrors the others, so a side
    /// that would open more of one than they explain is money that has moved at the hub already.
    fn still_to_move(&self, unit: Name, change: i128) -> i128 {
        let others = self.assets.iter().filter(|(asset, _)| **asset != unit);
        let mirror = -others.filter_map(|(_, held)| Some(value_of(held.quantity, held.mark?))).sum::<i128>();
        let before = self.assets.get(&unit).map_or(0, |held| held.quantity);
        (before + change).clamp(before.min(mirror).min(0), before.max(mirror).max(0)) - before
    }
}

impl Risk {
    fn hedge(
        &mut self,
        settings: &MakerSettings,
        at: WallTime,
        new: NewHedge,
        ahead: Signed,
    ) -> Result<Hedge, String> {
        let total = new.total();
        let NewHedge { key, side, amount, asset, price, against, settled, force } = new;
        let against = against.unwrap_or(settings.unit);
        if asset == against {
            return Err(format!("{asset} cannot be hedged against itself: name another asset as `against`"));
        }
        let [mark, against_mark] =
            [self.mark_for_hedge(settings, asset)?, self.mark_for_hedge(settings, against)?];
        let total = total
            .filter(|total| *total > Total::ZERO && amount.max(*total) <= MAX_AMOUNT)
            .ok_or_else(|| format!("each side of a hedge must be above zero, and at most {MAX_AMOUNT}"))?;
        let sign = if side == HedgeSide::Buy { 1 } else { -1 };
        let [change, against_change] = [sign * Signed::from(amount).0, -sign * Signed::from(total).0];

        if let Some(mid) = mark.per(against_mark).filter(|mid| !force && !price.is_within(LIKELY, *mid)) {
            return Err(format!(
                "one {asset} is worth about {mid} {against}, not {price}: correct the price, or force the hedge"
            ));
        }
        let gain = value_of(change, mark) + value_of(against_change, against_mark);
        let change = change - ahead.0.clamp(change.min(0), change.max(0));

        let mut positions = self.positions.clone();
        let unit = positions.unit.unwrap_or(settings.unit);
        let mut legs = [(asset, change), (against, against_change)];
        legs.sort_by_key(|(asset, _)| *asset == unit);
        for (asset, change) in legs.into_iter().filter(|_| !settled) {
            let change = if asset == unit { positions.still_to_move(unit, change) } else { change };
            // A unit that is not traded has no position.
            let Some(held) = positions.assets.get_mut(&asset) else { continue };
            let (position, limit) = (self.position(asset), settings.position_limit(asset));
            if !force && (position + change).unsigned_abs() > limit.0.max(position.unsigned_abs()) {
                return Err(format!(
                    "it would take the position from {} to {} {asset}, past its limit of {limit}: correct the side or the amount, or force the hedge",
                    Signed(position),
                    Signed(position + change)
                ));
            }
            held.shift(change);
            *positions.desk.undelivered.entry(asset).or_default() += change;
        }
        // The next repricing finds the gain, as it finds a swap's spread, and so the loss budget counts it.
        let valued = if positions.assets.contains_key(&asset) { asset } else { against };
        positions.assets.entry(valued).or_default().value -= gain;
        positions.made().into_iter().for_each(|made| made.hedging += Signed(gain));
        (self.positions, self.unsaved) = (positions, true);
        Ok(Hedge { key, at, side, amount, asset, price, against, total, settled, gain: Signed(gain), unit })
    }

    fn mark_for_hedge(&self, settings: &MakerSettings, asset: Name) -> Result<Price, String> {
        let mark = self.mark(asset).or((self.positions.unit == Some(asset)).then_some(Price::ONE));
        mark.ok_or_else(|| match settings.position_limits.contains_key(&asset) {
            true => format!("this maker has had no price for {asset} yet"),
            false => format!("this maker does not trade {asset}"),
        })
    }
}
