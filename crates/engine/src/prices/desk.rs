//! What a maker keeps beside its positions: its open trades, what its hedges have yet to move, and what it has made.

use std::collections::BTreeMap;

use tallow_money::{Method, Name, Signed, Total};

use super::Prices;
use super::price::Price;
use super::risk::{Holding, Positions, value_of};
use super::trades::Trades;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Desk {
    pub trades: Option<Trades>,
    /// What hedges have bought and has yet to be deposited. Below zero, it has yet to be withdrawn.
    pub undelivered: BTreeMap<Name, i128>,
    /// What has yet to move in both directions, for hedges of opposite sides. It cancels out in `undelivered`.
    pub opposed: BTreeMap<Name, i128>,
    /// Each asset's last few hedges, each for as long as any of it may be undelivered. The oldest is first.
    pub undoable: Vec<Undoable>,
    /// By the unit that the maker had at the time.
    pub made: BTreeMap<Name, Made>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Undoable {
    pub asset: Name,
    /// The unit, if that is one of the two.
    pub against: Name,
    /// In each of them, with their signs.
    pub sides: (i128, i128),
    /// The unit's position before it, the one that the other assets explained after it, and how far it moved that.
    pub before: i128,
    pub mirror: i128,
    pub counted: i128,
}

/// Running totals, in one unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Made {
    /// All that valuing the positions has found: the other two, and the market's moves.
    pub all: Signed,
    pub spread: Signed,
    pub hedging: Signed,
}

/// What a maker has made by some moment, and its prices then.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Valuation {
    pub made: BTreeMap<Name, Made>,
    /// All in one unit.
    pub prices: BTreeMap<Name, Price>,
}

/// In an asset that is traded.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Position {
    pub quantity: Signed,
    /// In the maker's unit.
    pub value: Signed,
    pub limit: Total,
    pub undelivered: Signed,
}

impl Desk {
    pub(super) fn undelivered_of(&self, asset: Name) -> Signed {
        Signed(self.undelivered.get(&asset).copied().unwrap_or_default())
    }

    pub(super) fn opposed_of(&self, asset: Name) -> i128 {
        self.opposed.get(&asset).copied().unwrap_or_default()
    }

    /// What has yet to be withdrawn, which is below zero, and what has yet to be deposited.
    pub(super) fn awaited(&self, asset: Name) -> (i128, i128) {
        let (net, opposed) = (self.undelivered_of(asset).0, self.opposed_of(asset));
        (net.min(0) - opposed, net.max(0) + opposed)
    }

    /// Awaits `new` in place of `old`, each in its own direction. What has moved of `old` already has to move back.
    pub(super) fn revise(&mut self, asset: Name, (old, new): (i128, i128)) {
        if old == new {
            return;
        }
        let (out, into) = self.awaited(asset);
        let (out, into) = (out + new.min(0) - old.min(0), into + new.max(0) - old.max(0));
        self.undelivered.insert(asset, into + out);
        self.opposed.insert(asset, into.min(-out));
        self.opposed.retain(|_, it| *it > 0);
    }

    /// Returns the part of a deposit or withdrawal that hedges have counted already.
    pub(super) fn deliver(&mut self, asset: Name, change: i128) -> i128 {
        let (out, into) = self.awaited(asset);
        let delivered = change.clamp(out, into);
        self.revise(asset, (delivered, 0));
        // Money does not say which hedge it delivers, or whether it delivers any.
        let (out, into) = self.awaited(asset);
        self.undoable.retain(|it| it.asset != asset || it.sides.0.clamp(out, into) != 0);
        delivered
    }

    /// Whether this is all that is awaited in its direction for hedges that are not listed as undoable. Only the sum is
    /// left of those: the older ones, and those of release 7ee4699c.
    pub(super) fn is_unlisted_sum(&self, asset: Name, amount: i128) -> bool {
        let sides = self.undoable.iter().flat_map(|it| [(it.asset, it.sides.0), (it.against, it.sides.1)]);
        let listed: i128 =
            sides.filter(|it| it.0 == asset && (it.1 > 0) == (amount > 0)).map(|it| it.1).sum();
        let (out, into) = self.awaited(asset);
        amount != 0 && listed + amount == if amount > 0 { into } else { out }
    }
}

impl Positions {
    pub(super) fn made(&mut self) -> Option<&mut Made> {
        Some(self.desk.made.entry(self.unit?).or_default())
    }
}

impl Prices {
    /// The maker's unit, or the last that it had.
    pub fn unit(&self) -> Option<Name> {
        self.maker.risk.positions.unit
    }

    pub(crate) fn positions(&self) -> BTreeMap<Name, Position> {
        let (Some(settings), risk) = (&self.maker.settings, &self.maker.risk) else { return BTreeMap::new() };
        let position = |asset| {
            let quantity = risk.position(asset);
            let value = Signed(risk.mark(asset).map_or(0, |mark| value_of(quantity, mark)));
            let (limit, undelivered) =
                (settings.position_limit(asset), risk.positions.desk.undelivered_of(asset));
            (asset, Position { quantity: Signed(quantity), value, limit, undelivered })
        };
        settings.methods.iter().map(Method::asset).map(position).collect()
    }

    /// With what the next repricing would find if no price moved.
    pub(crate) fn valuation(&self) -> Valuation {
        let Positions { unit, assets, desk, .. } = &self.maker.risk.positions;
        let Some(unit) = *unit else { return Valuation::default() };
        let unvalued = |held: &Holding| Some(value_of(held.quantity, held.mark?) - held.value);
        let mut made = desk.made.clone();
        made.entry(unit).or_default().all += Signed(assets.values().filter_map(unvalued).sum());
        let marks = assets.iter().filter_map(|(asset, held)| Some((*asset, held.mark?)));
        Valuation { made, prices: marks.chain([(unit, Price::ONE)]).collect() }
    }
}
