//! A maker's positions and loss: the two limits that hold whatever its prices say.
//!
//! A position is what swaps brought in less what they paid out, counted in the asset itself. Each repricing
//! values the positions again. The loss is how far that has left the maker under its best result.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, Method, Name, Round, Signed, Total};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use super::board::Refusal;
use super::desk::Desk;
use super::price::Price;
use super::settings::MakerSettings;

/// One conversion that a maker has agreed to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fill {
    pub from: Method,
    pub to: Method,
    pub taken: Amount,
    pub given: Amount,
    /// What `taken` was worth in the maker's unit.
    pub value: Amount,
    /// The snapshot whose depth it took, or zero.
    pub sequence: u64,
    /// How much more than `given` the mid prices would have given.
    pub spread: Amount,
}

impl Fill {
    /// As much of it as took `taken`.
    pub(crate) fn part(self, taken: Amount) -> Self {
        let [given, value, spread] =
            [self.given, self.value, self.spread].map(|it| it.share(taken, self.taken, Round::Down));
        Self { taken, given, value, spread, ..self }
    }
}

/// An operator's word that stops a maker, or lets a stopped one go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Adjustment {
    /// Accepts the loss so far, and starts the budget again.
    ResetLoss,
    /// The position in this asset has been covered elsewhere.
    ClearPosition(Name),
    /// Pulls all quotes. The terms, the positions and the loss stay.
    Pause,
    Resume,
}

/// The node's own money, and no customer's, that came into its hub account or left it.
#[derive(Clone, Copy, Debug)]
pub struct OwnMoney {
    pub method: Method,
    pub change: i128,
    /// The hub's date.
    pub at: WallTime,
    /// All that the account ever had deposited and withdrawn, by now.
    pub totals: (Total, Total),
}

/// What such money did, with its sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Rebalanced {
    /// Set against the operator's credits.
    pub banked: i128,
    /// Set against its hedges.
    pub delivered: i128,
    pub worked_off: i128,
}

impl Rebalanced {
    fn parts(&mut self) -> [&mut i128; 3] {
        [&mut self.banked, &mut self.delivered, &mut self.worked_off]
    }

    fn size(self) -> i128 {
        (self.banked + self.delivered + self.worked_off).abs()
    }
}

/// The journalled part of a maker's risk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Positions {
    pub(crate) unit: Option<Name>,
    pub(crate) loss: Total,
    pub(crate) assets: BTreeMap<Name, Holding>,
    pub(crate) desk: Box<Desk>,
    /// When each method was first traded. Money that moved in it before then was capital, and covers no position.
    pub(crate) traded_since: BTreeMap<Method, WallTime>,
    pub(crate) is_paused: bool,
    /// What the operator has credited to customers and not yet paid in at a hub, by asset. That money covers no position.
    /// Below zero, it is what was paid in for credits that have been reversed, and has yet to be taken out.
    pub(crate) unbanked: BTreeMap<Name, i128>,
    /// The hub's totals of deposits and withdrawals, as far as the first release counted them. It had no `traded_since`.
    pub(crate) counted: BTreeMap<Method, (Total, Total)>,
    /// What swaps at par have brought to each hub, less what they have paid there.
    pub(crate) shifted: BTreeMap<Method, i128>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Holding {
    /// Negative when short.
    pub quantity: i128,
    /// What it stands at in the maker's unit.
    pub value: i128,
    /// The last price believed.
    pub mark: Option<Price>,
}

/// Money that moved one way at the hubs, and was taken for the maker's own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cover {
    pub worked_off: i128,
    /// What has come since the last of that, and found no position.
    pub spare: i128,
    /// What spare money has done in place of withdrawals that came back.
    pub taken_over: Rebalanced,
}

impl Cover {
    fn add(&mut self, amount: i128, worked_off: i128) {
        let spare = if worked_off > 0 { 0 } else { self.spare };
        self.spare = spare.saturating_add(amount - worked_off);
        self.worked_off = self.worked_off.saturating_add(worked_off);
    }

    /// So much of the spare money has turned out to deliver a hedge.
    pub(super) fn use_spare(&mut self, amount: i128) {
        self.spare = (self.spare - amount).max(0);
        self.worked_off = self.worked_off.saturating_add(amount);
    }

    /// How much of the work is undone if the latest `amount` of the money was a customer's.
    fn undone_by(self, amount: i128) -> i128 {
        amount.saturating_sub(self.spare).min(self.worked_off).max(0)
    }
}

/// An amount of one asset in each direction.
#[derive(Clone, Copy, Default)]
pub(super) struct InOut {
    pub inward: Total,
    pub outward: Total,
}

/// Swaps that may yet fail, so that the two directions never net.
#[derive(Default)]
pub(super) struct Unsettled {
    pub assets: BTreeMap<Name, InOut>,
    pub paid_out: BTreeMap<Method, Total>,
}

impl Unsettled {
    pub fn add(&mut self, (from, to): (Method, Method), (taken, given): (Total, Total)) {
        self.assets.entry(from.asset()).or_default().inward += taken;
        self.assets.entry(to.asset()).or_default().outward += given;
        *self.paid_out.entry(to).or_default() += given;
    }

    pub fn of(&self, asset: Name) -> InOut {
        self.assets.get(&asset).copied().unwrap_or_default()
    }

    pub fn paid_out(&self, method: Method) -> Total {
        self.paid_out.get(&method).copied().unwrap_or_default()
    }
}

#[derive(Default)]
pub(super) struct Risk {
    pub positions: Positions,
    /// Fills that are neither settled nor cancelled.
    pub pending: Unsettled,
    /// The maker's own money when it last looked, less what fills have paid out since.
    pub funds: BTreeMap<Method, Total>,
    /// Whether `positions` has changed in a way that replaying fills would not repeat.
    pub unsaved: bool,
    /// What deposits and what withdrawals have done, by asset. A credit or a reversal may yet show them to be a customer's.
    pub cover: BTreeMap<Name, (Cover, Cover)>,
    /// It changes seldom, so it is journalled apart from `positions`, which each repricing may write.
    pub is_cover_unsaved: bool,
}

fn signed(total: Total) -> i128 {
    total.0.try_into().unwrap_or(i128::MAX)
}

pub(super) fn positive(number: i128) -> Total {
    Total(number.try_into().unwrap_or(0)).min(Total::MAX)
}

pub(super) fn value_of(quantity: i128, price: Price) -> i128 {
    quantity.saturating_mul(price.steps() as i128) / Price::STEPS as i128
}

/// What `quantity` of an asset is worth in the maker's unit.
pub(super) fn worth(quantity: Total, price: Price) -> Total {
    positive(value_of(signed(quantity), price))
}

impl Holding {
    /// Money from outside only ever shrinks a position: the rest of it is the operator's own capital.
    /// Returns the part that counted.
    fn work_off(&mut self, change: i128) -> i128 {
        let (least, most) = (self.quantity.min(0), self.quantity.max(0));
        let counted = self.quantity.saturating_add(change).clamp(least, most) - self.quantity;
        self.shift(counted);
        counted
    }

    pub(super) fn shift(&mut self, change: i128) {
        let quantity = self.quantity + change;
        // At the last price, so that what recent fills have gained or lost is still counted.
        let value_at_mark = |quantity| self.mark.map_or(0, |mark| value_of(quantity, mark));
        self.value += value_at_mark(quantity) - value_at_mark(self.quantity);
        self.quantity = quantity;
    }
}

impl Risk {
    /// Converts the loss and the values after a change of unit. `mids` are prices in the new unit. Without them
    /// it may find no rate, and then leaves the work to the next repricing.
    pub fn count_in(&mut self, unit: Name, mids: Option<&BTreeMap<Name, Price>>) {
        let old = *self.positions.unit.get_or_insert(unit);
        if old == unit {
            return;
        }
        let mut known = [(unit, Price::ONE)]
            .into_iter()
            .chain(mids.into_iter().flatten().map(|(asset, mid)| (*asset, *mid)));
        let in_old_unit = |asset| if asset == old { Some(Price::ONE) } else { self.mark(asset) };
        let Positions { loss, .. } = self.positions;
        match known.find_map(|(asset, mid)| mid.per(in_old_unit(asset)?)) {
            Some(rate) => {
                self.positions.loss = worth(loss, rate);
                for held in self.positions.assets.values_mut() {
                    held.value = value_of(held.value, rate);
                    held.mark = held
                        .mark
                        .and_then(|mark| Price::from_steps(mark.steps() * rate.steps() / Price::STEPS));
                }
            }
            None if mids.is_none() => return,
            // The two units have no asset in common, so the loss stays at its figure.
            None => self.positions.assets.values_mut().for_each(|held| held.mark = None),
        }
        self.positions.desk.undoable.clear();
        (self.positions.unit, self.unsaved) = (Some(unit), true);
    }

    pub fn note_traded(&mut self, now: WallTime, settings: &MakerSettings) {
        let before = self.positions.traded_since.len();
        settings
            .methods
            .iter()
            .for_each(|method| _ = self.positions.traded_since.entry(*method).or_insert(now));
        self.unsaved |= self.positions.traded_since.len() > before;
    }

    /// Counts the maker's own money, which came or went outside the mesh.
    pub fn rebalance(&mut self, OwnMoney { method, change, at, totals }: OwnMoney) -> Rebalanced {
        let Positions { traded_since, counted, .. } = &mut self.positions;
        let mut amount = Total(change.unsigned_abs());
        if traded_since.get(&method).is_some_and(|since| *since <= at) {
            counted.remove(&method);
        } else if let Some((deposited, withdrawn)) = counted.get_mut(&method) {
            let (counted, total) = if change > 0 { (deposited, totals.0) } else { (withdrawn, totals.1) };
            amount = amount.min(total.saturating_sub(*counted));
            *counted += amount;
        } else {
            return Rebalanced::default();
        }
        let change = signed(amount) * change.signum();
        let done = self.positions.set_against(method.asset(), change);
        let (deposits, withdrawals) = self.cover.entry(method.asset()).or_default();
        let cover = if change > 0 { deposits } else { withdrawals };
        cover.add((change - done.banked).abs(), (done.delivered + done.worked_off).abs());
        self.is_cover_unsaved = true;
        self.unsaved = true;
        done
    }

    /// A withdrawal has come back, so it never left. Later ones that found nothing to do take its work over.
    /// Returns how far the position has moved.
    pub fn undo(&mut self, method: Method, amount: Total, mut done: Rebalanced) -> i128 {
        let asset = method.asset();
        let (deposits, mut cover) = self.cover.get(&asset).copied().unwrap_or_default();
        let mut idle = (signed(amount) - done.size()).max(0);
        // It may have taken work over itself.
        for (own, taken_over) in done.parts().into_iter().zip(cover.taken_over.parts()).rev() {
            let part = idle.min(-*taken_over);
            (*own, *taken_over, idle) = (*own - part, *taken_over + part, idle - part);
        }
        self.note_credit(method, done.banked);
        self.positions.desk.revise(asset, (0, done.delivered));
        if let Some(held) = self.positions.assets.get_mut(&asset) {
            held.shift(-done.worked_off);
        }
        let spare = (cover.spare - idle).max(0);
        let mut again = self.positions.set_against(asset, -spare.min(done.size()));
        cover.taken_over.parts().into_iter().zip(again.parts()).for_each(|(sum, part)| *sum += *part);
        cover.spare = spare - again.size();
        cover.worked_off =
            (cover.worked_off + done.delivered + done.worked_off).max(0) - again.delivered - again.worked_off;
        self.cover.insert(asset, (deposits, cover));
        (self.is_cover_unsaved, self.unsaved) = (true, true);
        again.worked_off - done.worked_off
    }

    pub fn note_lost_swaps(&mut self, settings: &MakerSettings, method: Method, change: i128) {
        if !settings.methods.contains(&method) {
            return;
        }
        self.positions.assets.entry(method.asset()).or_default().shift(change);
        if settings.is_at_par() {
            *self.positions.shifted.entry(method).or_default() += change;
        }
        // What came in may be a customer's receipt, which the operator will credit.
        if change > 0 {
            self.cover.entry(method.asset()).or_default().0.add(change, change);
            self.is_cover_unsaved = true;
        }
        self.unsaved = true;
    }

    pub fn note_credit(&mut self, method: Method, change: i128) {
        if self.positions.traded_since.contains_key(&method) {
            let unbanked = self.positions.unbanked.entry(method.asset()).or_default();
            (*unbanked, self.unsaved) = (unbanked.saturating_add(change), true);
        }
    }

    pub fn payable(&self, method: Method) -> Total {
        self.funds.get(&method).copied().unwrap_or_default().saturating_sub(self.promised(method))
    }

    pub fn promised(&self, method: Method) -> Total {
        self.pending.paid_out(method)
    }

    pub fn is_over_budget(&self, settings: &MakerSettings) -> bool {
        self.positions.loss >= settings.loss_budget
    }

    pub fn mark(&self, asset: Name) -> Option<Price> {
        self.positions.assets.get(&asset)?.mark
    }

    /// The least and the most that a position can be. Nothing says whether a credit's money is yet to come, or has come
    /// and was taken for the maker's own. Each limit holds in both cases, so the order of the two does not matter.
    pub fn span(&self, asset: Name) -> (i128, i128) {
        let quantity = self.positions.assets.get(&asset).map_or(0, |held| held.quantity);
        let unbanked = self.positions.unbanked.get(&asset).copied().unwrap_or_default();
        let (deposits, withdrawals) = self.cover.get(&asset).copied().unwrap_or_default();
        (quantity - deposits.undone_by(unbanked), quantity + withdrawals.undone_by(unbanked.saturating_neg()))
    }

    /// The end of that span which is further from zero.
    pub fn position(&self, asset: Name) -> i128 {
        let (least, most) = self.span(asset);
        if most > -least { most } else { least }
    }

    /// How much more of an asset the maker may take and give.
    pub fn room(&self, settings: &MakerSettings, asset: Name) -> InOut {
        let limit = signed(settings.position_limit(asset));
        let (least, most) = self.span(asset);
        let pending = self.pending.of(asset);
        InOut {
            inward: positive(limit - most).saturating_sub(pending.inward),
            outward: positive(limit + least).saturating_sub(pending.outward),
        }
    }

    /// A swap at par leaves the asset's position as it is, so there the limit holds for each hub.
    pub fn room_in(&self, settings: &MakerSettings, method: Method) -> InOut {
        let InOut { inward, outward } = self.room(settings, method.asset());
        let shifted =
            self.positions.shifted.get(&method).copied().filter(|_| settings.is_at_par()).unwrap_or(0);
        InOut {
            inward: inward.saturating_sub(positive(shifted)),
            outward: outward.saturating_sub(positive(-shifted)),
        }
    }

    pub fn check(&self, settings: &MakerSettings, fill: &Fill) -> Result<(), Refusal> {
        if self.is_over_budget(settings) {
            return Err(Refusal::LossLimit);
        }
        if self.positions.is_paused {
            return Err(Refusal::Paused);
        }
        let fits = fill.taken.total() <= self.room_in(settings, fill.from).inward
            && fill.given.total() <= self.room_in(settings, fill.to).outward;
        if fits { Ok(()) } else { Err(Refusal::PositionLimit) }
    }

    pub fn reserve(&mut self, fill: &Fill) {
        self.pending.add((fill.from, fill.to), (fill.taken.total(), fill.given.total()));
    }

    pub fn release(&mut self, fill: &Fill) {
        let Unsettled { assets, paid_out } = &mut self.pending;
        assets.entry(fill.from.asset()).or_default().inward -= fill.taken;
        assets.entry(fill.to.asset()).or_default().outward -= fill.given;
        *paid_out.entry(fill.to).or_default() -= fill.given;
    }

    /// Both legs are booked at one value, so the spread shows as a gain when they are next valued.
    pub fn book(&mut self, fill: &Fill) {
        self.positions.desk.trades.iter_mut().for_each(|trades| trades.add(fill));
        self.move_positions(fill);
    }

    pub fn move_positions(&mut self, fill: &Fill) {
        self.funds.entry(fill.to).and_modify(|funds| *funds = funds.saturating_sub(fill.given.total()));
        for (method, amount, sign) in [(fill.from, fill.taken, 1), (fill.to, fill.given, -1)] {
            let held = self.positions.assets.entry(method.asset()).or_default();
            held.quantity += sign * i128::from(amount.0);
            held.value += sign * i128::from(fill.value.0);
            if fill.from.asset() == fill.to.asset() && fill.taken == fill.given {
                *self.positions.shifted.entry(method).or_default() += sign * i128::from(amount.0);
            }
        }
    }

    /// Values the positions at new prices, those in assets that are no longer traded too.
    pub fn revalue(&mut self, settings: &MakerSettings, mids: &BTreeMap<Name, Price>) {
        let before = self.positions.clone();
        let Positions { loss, assets, .. } = &mut self.positions;
        let mut lost = signed(*loss);
        for (asset, mid) in mids {
            if !settings.position_limits.contains_key(asset) && !assets.contains_key(asset) {
                continue;
            }
            let held = assets.entry(*asset).or_default();
            let value = value_of(held.quantity, *mid);
            lost += held.mark.map_or(0, |_| held.value - value);
            (held.value, held.mark) = (value, Some(*mid));
        }
        let gain = Signed(signed(std::mem::replace(loss, positive(lost))) - lost);
        if gain != Signed::ZERO {
            self.positions.made().into_iter().for_each(|made| made.all += gain);
        }
        self.unsaved |= self.positions.differs_beyond_marks(&before);
    }

    pub fn adjust(&mut self, adjustment: Adjustment) {
        match adjustment {
            Adjustment::ResetLoss => self.positions.loss = Total::ZERO,
            Adjustment::Pause => self.positions.is_paused = true,
            Adjustment::Resume => self.positions.is_paused = false,
            Adjustment::ClearPosition(asset) => {
                self.positions.desk.undelivered.remove(&asset);
                self.positions.desk.opposed.remove(&asset);
                self.positions.desk.undoable.clear();
                self.positions.unbanked.remove(&asset);
                self.positions.shifted.retain(|method, _| method.asset() != asset);
                self.is_cover_unsaved |= self.cover.remove(&asset).is_some();
                if let Some(held) = self.positions.assets.get_mut(&asset) {
                    held.work_off(-held.quantity);
                }
            }
        }
        self.unsaved = true;
    }
}

impl Positions {
    fn set_against(&mut self, asset: Name, change: i128) -> Rebalanced {
        let mut done = Rebalanced::default();
        if let Some(unbanked) = self.unbanked.get_mut(&asset) {
            done.banked = change.clamp((*unbanked).min(0), (*unbanked).max(0));
            *unbanked -= done.banked;
        }
        done.delivered = self.desk.deliver(asset, change - done.banked);
        if let Some(held) = self.assets.get_mut(&asset) {
            done.worked_off = held.work_off(change - done.banked - done.delivered);
        }
        done
    }

    /// A maker with nothing open writes nothing, however its prices move.
    fn differs_beyond_marks(&self, other: &Self) -> bool {
        let open = |held: &Holding| (held.quantity, held.value, held.mark.is_some());
        self.loss != other.loss || !self.assets.values().map(open).eq(other.assets.values().map(open))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_the_first_release_only_deposits_that_it_had_not_counted_work_a_position_off() {
        let (mut risk, method): (_, Method) = (Risk::default(), "KES@york".parse().unwrap());
        risk.positions.assets.insert(method.asset(), Holding { quantity: -50, ..Holding::default() });
        risk.positions.counted.insert(method, (Total(200), Total::ZERO));
        risk.positions.traded_since.insert(method, WallTime(9));
        for change in [200, 20] {
            risk.rebalance(OwnMoney { method, change, at: WallTime(1), totals: (Total(220), Total::ZERO) });
        }
        assert_eq!(risk.positions.assets[&method.asset()].quantity, -30);
    }

    #[test]
    fn what_withdrawals_have_done_depends_only_on_what_stays_out() {
        let (method, amounts): (Method, _) = ("USD@york".parse().unwrap(), [900, 500, 700]);
        let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
        for (order, is_hedged) in orders.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let (mut risk, asset, hedged) = (Risk::default(), method.asset(), 900 * i128::from(is_hedged));
            risk.positions.assets.insert(asset, Holding { quantity: 900 - hedged, ..Holding::default() });
            risk.positions.desk.undelivered.insert(asset, -hedged);
            risk.positions.traded_since.insert(method, WallTime(0));
            let done = amounts.map(|amount: i128| {
                risk.rebalance(OwnMoney {
                    method,
                    change: -amount,
                    at: WallTime(1),
                    totals: Default::default(),
                })
            });
            let mut out: i128 = amounts.iter().sum();
            for back in order {
                risk.undo(method, Total(amounts[back].unsigned_abs()), done[back]);
                out -= amounts[back];
                let left = (900 - out).max(0);
                let seen = (risk.position(asset), -risk.positions.desk.undelivered[&asset]);
                assert_eq!(seen, if is_hedged { (0, left) } else { (left, 0) }, "{order:?}");
            }
        }
    }
}
