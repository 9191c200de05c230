//! A maker's positions and loss: the two limits that hold whatever its prices say.
//!
//! A position is what swaps brought in less what they paid out, counted in the asset itself. Each repricing
//! values the positions again. The loss is how far that has left the maker under its best result.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, Method, Name, Total};
use utoipa::ToSchema;

use super::{MakerSettings, Price, Refusal};

/// One conversion that a maker has agreed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    pub from: Method,
    pub to: Method,
    pub taken: Amount,
    pub given: Amount,
    /// What `taken` was worth in the maker's unit.
    pub value: Amount,
    /// The snapshot whose depth it took.
    pub sequence: u64,
}

/// An operator's word that lets a stopped maker go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Adjustment {
    /// Accepts the loss so far, and starts the budget again.
    ResetLoss,
    /// The position in this asset has been covered elsewhere.
    ClearPosition(Name),
}

/// The journalled part of a maker's risk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Positions {
    pub(crate) unit: Option<Name>,
    pub(crate) loss: Total,
    pub(crate) assets: BTreeMap<Name, Holding>,
    /// The outside deposits and withdrawals that have been counted.
    pub(crate) flows: BTreeMap<Method, (Total, Total)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holding {
    /// Negative when short.
    pub quantity: i128,
    /// What it stands at in the maker's unit.
    pub value: i128,
    /// The last price believed.
    pub mark: Option<Price>,
}

/// An amount of one asset in each direction.
#[derive(Clone, Copy, Default)]
pub(super) struct InOut {
    pub inward: Total,
    pub outward: Total,
}

#[derive(Default)]
pub(super) struct Risk {
    pub positions: Positions,
    /// Fills that are neither settled nor cancelled. Any of them may fail, so the two directions never net.
    pending: BTreeMap<Name, InOut>,
    /// Whether `positions` has changed in a way that replaying fills would not repeat.
    pub unsaved: bool,
}

fn signed(total: Total) -> i128 {
    total.0.try_into().unwrap_or(i128::MAX)
}

pub(super) fn positive(number: i128) -> Total {
    Total(number.try_into().unwrap_or(0)).min(Total::MAX)
}

fn value_of(quantity: i128, price: Price) -> i128 {
    quantity.saturating_mul(price.steps() as i128) / Price::STEPS as i128
}

/// What `quantity` of an asset is worth in the maker's unit.
pub(super) fn worth(quantity: Total, price: Price) -> Total {
    positive(value_of(signed(quantity), price))
}

impl Holding {
    /// Money from outside only ever shrinks a position: the rest of it is the operator's own capital.
    fn work_off(&mut self, change: i128) {
        let (least, most) = (self.quantity.min(0), self.quantity.max(0));
        self.quantity = self.quantity.saturating_add(change).clamp(least, most);
        self.value = self.mark.map_or(0, |mark| value_of(self.quantity, mark));
    }
}

impl Risk {
    /// Values in another unit mean nothing, so the loss starts again and positions wait for their next price.
    pub fn count_in(&mut self, unit: Name) {
        if self.positions.unit.replace(unit).is_some_and(|old| old != unit) {
            self.positions.loss = Total::ZERO;
            self.positions.assets.values_mut().for_each(|held| held.mark = None);
        }
    }

    pub fn is_over_budget(&self, settings: &MakerSettings) -> bool {
        self.positions.loss >= settings.loss_budget
    }

    pub fn mark(&self, asset: Name) -> Option<Price> {
        self.positions.assets.get(&asset)?.mark
    }

    /// How much more of an asset the maker may take and give.
    pub fn room(&self, settings: &MakerSettings, asset: Name) -> InOut {
        let limit = signed(settings.position_limit(asset));
        let quantity = self.positions.assets.get(&asset).map_or(0, |held| held.quantity);
        let pending = self.pending.get(&asset).copied().unwrap_or_default();
        InOut {
            inward: positive(limit - quantity).saturating_sub(pending.inward),
            outward: positive(limit + quantity).saturating_sub(pending.outward),
        }
    }

    pub fn check(&self, settings: &MakerSettings, fill: &Fill) -> Result<(), Refusal> {
        let (from, to) = (fill.from.asset(), fill.to.asset());
        if self.is_over_budget(settings) {
            return Err(Refusal::LossLimit);
        }
        let fits = fill.taken.total() <= self.room(settings, from).inward
            && fill.given.total() <= self.room(settings, to).outward;
        if fits { Ok(()) } else { Err(Refusal::PositionLimit) }
    }

    pub fn reserve(&mut self, fill: &Fill) {
        self.pending.entry(fill.from.asset()).or_default().inward += fill.taken;
        self.pending.entry(fill.to.asset()).or_default().outward += fill.given;
    }

    pub fn release(&mut self, fill: &Fill) {
        self.pending.entry(fill.from.asset()).or_default().inward -= fill.taken;
        self.pending.entry(fill.to.asset()).or_default().outward -= fill.given;
    }

    /// Both legs are booked at one value, so the spread shows as a gain when they are next valued.
    pub fn book(&mut self, fill: &Fill) {
        for (method, amount, sign) in [(fill.from, fill.taken, 1), (fill.to, fill.given, -1)] {
            let held = self.positions.assets.entry(method.asset()).or_default();
            held.quantity += sign * i128::from(amount.0);
            held.value += sign * i128::from(fill.value.0);
        }
    }

    /// Values the positions at new prices, then counts what came and went outside the mesh.
    pub fn revalue(
        &mut self,
        settings: &MakerSettings,
        mids: &BTreeMap<Name, Price>,
        outside_flow: impl Fn(Method) -> (Total, Total),
    ) {
        let before = self.positions.clone();
        let Positions { loss, assets, flows, .. } = &mut self.positions;
        let mut lost = signed(*loss);
        for (asset, mid) in mids.iter().filter(|(asset, _)| settings.position_limits.contains_key(asset)) {
            let held = assets.entry(*asset).or_default();
            let value = value_of(held.quantity, *mid);
            lost += held.mark.map_or(0, |_| held.value - value);
            (held.value, held.mark) = (value, Some(*mid));
        }
        *loss = positive(lost);

        for method in settings.methods.iter().filter(|method| mids.contains_key(&method.asset())) {
            let (deposited, withdrawn) = outside_flow(*method);
            let counted = flows.entry(*method).or_default();
            let change =
                signed(deposited.saturating_sub(counted.0)) - signed(withdrawn.saturating_sub(counted.1));
            *counted = (deposited.max(counted.0), withdrawn.max(counted.1));
            assets.entry(method.asset()).or_default().work_off(change);
        }
        self.unsaved |= self.positions.differs_beyond_marks(&before);
    }

    pub fn adjust(&mut self, adjustment: Adjustment) {
        match adjustment {
            Adjustment::ResetLoss => self.positions.loss = Total::ZERO,
            Adjustment::ClearPosition(asset) => {
                if let Some(held) = self.positions.assets.get_mut(&asset) {
                    held.work_off(-held.quantity);
                }
            }
        }
        self.unsaved = true;
    }
}

impl Positions {
    /// A maker with nothing open writes nothing, however its prices move.
    fn differs_beyond_marks(&self, other: &Self) -> bool {
        let open = |held: &Holding| (held.quantity, held.value, held.mark.is_some());
        (self.loss, &self.flows) != (other.loss, &other.flows)
            || !self.assets.values().map(open).eq(other.assets.values().map(open))
    }
}
