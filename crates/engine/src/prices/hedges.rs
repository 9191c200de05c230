//! Trades that a maker's operator has made outside the mesh.
//!
//! A hedge moves the positions at once. Its money may come to the hubs later, and must then not move them again.

use std::cmp::max_by_key;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_money::{Name, Ppm, Round, Signed, Total};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use super::Prices;
use super::desk::Undoable;
use super::early::Early;
use super::price::Price;
use super::risk::{Holding, Positions, Risk, value_of};
use super::settings::MakerSettings;

/// A price that is further from the maker's own is likelier a slip, such as a rate the wrong way up.
const LIKELY: Ppm = Ppm(100_000);
/// For each leg. Its value at any price then fits the maker's arithmetic, also when it is forced.
const MAX_AMOUNT: Total = Total::whole(1_000_000_000_000_000);
/// For each asset. They are part of the maker's record, which is written often.
const MOST_UNDOABLE: usize = 8;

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

    /// What it adds to `asset`, and to the other one.
    pub(crate) fn sides(&self, unit: Name) -> [(Name, i128); 2] {
        let sign = if self.side == HedgeSide::Buy { 1 } else { -1 };
        let [amount, total] =
            [self.amount, self.total().unwrap_or(Total::MAX)].map(|it| Signed::from(it.min(Total::MAX)).0);
        [(self.asset, sign * amount), (self.against.unwrap_or(unit), -sign * total)]
    }

    /// The side that the maker gets.
    pub(crate) fn bought(&self, unit: Name) -> (Name, Total) {
        let (asset, change) = self.sides(unit)[usize::from(self.side == HedgeSide::Sell)];
        (asset, Total(change.unsigned_abs()))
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
    /// The next [`Prices::poll`] journals it. `ahead` is its money that has moved the asset's position since its warning.
    /// `early` is what has moved of each [side](NewHedge::sides) while it waited for approval.
    pub(crate) fn hedge(
        &mut self,
        at: WallTime,
        new: NewHedge,
        ahead: Signed,
        early: [Early; 2],
    ) -> Result<Hedge, String> {
        let settings = self.maker.settings.as_ref().ok_or("this node is not a maker")?;
        let hedge = self.maker.risk.hedge(settings, at, new, ahead, early)?;
        self.maker.reprice_at_once();
        Ok(hedge)
    }
}

impl Undoable {
    /// The part of its side in the unit that counts. The unit's position only mirrors the others, so a side that would
    /// open more of one than they explain is money that has moved at the hub already.
    fn still_to_move(&self) -> i128 {
        let Self { sides: (_, change), before, mirror, .. } = *self;
        (before + change).clamp(before.min(mirror).min(0), before.max(mirror).max(0)) - before
    }
}

/// What a hedge has counted in an asset, and what it counts now.
type Recount = (i128, i128);

impl Positions {
    /// How a hedge moves the positions in its two assets. The exact opposite of an undelivered one takes that back.
    fn count(&mut self, unit: Name, mut legs: [(Name, i128); 2]) -> [(Name, Vec<Recount>); 2] {
        legs.sort_by_key(|(asset, _)| (*asset == unit, *asset));
        let [(asset, other), (against, change)] = legs;
        let before = self.assets.get(&unit).map_or(0, |held| held.quantity);
        let undoable = &mut self.desk.undoable;
        let opposite = (asset, against, (-other, -change));
        if let Some(place) = undoable.iter().rposition(|it| (it.asset, it.against, it.sides) == opposite) {
            let undone = undoable.remove(place);
            let recounts =
                if against == unit { self.undo(undone, place, before) } else { vec![(-change, 0)] };
            return [(asset, vec![(-other, 0)]), (against, recounts)];
        }
        let others = self.assets.iter().filter(|(name, _)| **name != unit);
        let value = |(name, held): (&Name, &Holding)| {
            Some(value_of(held.quantity + if *name == asset { other } else { 0 }, held.mark?))
        };
        let mirror = -others.filter_map(value).sum::<i128>();
        let mut hedge = Undoable { asset, against, sides: (other, change), before, mirror, counted: 0 };
        if against == unit {
            hedge.counted = hedge.still_to_move();
        }
        let counted = if against == unit { hedge.counted } else { change };
        if self.desk.is_unlisted_sum(asset, -other) {
            return [(asset, vec![(-other, 0)]), (against, vec![(-counted, 0)])];
        }
        let undoable = &mut self.desk.undoable;
        let own = Vec::from_iter((0..undoable.len()).filter(|place| undoable[*place].asset == asset));
        if own.len() >= MOST_UNDOABLE {
            undoable.remove(own[0]);
        }
        undoable.push(hedge);
        [(asset, vec![(0, other)]), (against, vec![(0, counted)])]
    }

    /// Takes back what a hedge counted in the unit, and counts those from `place` on as they would have been without it.
    fn undo(&mut self, undone: Undoable, place: usize, held: i128) -> Vec<Recount> {
        let Undoable { asset, against: unit, sides: (other, change), before, counted, .. } = undone;
        let later = &mut self.desk.undoable[place..];
        // Its opposite may be a deal of its own, which closes what swaps have opened since.
        let flat = if change < 0 { before.min(0) } else { before.max(0) };
        let unhedged = up_to(-change, flat - held + later.iter().map(|it| it.counted).sum::<i128>());
        // Later hedges may have closed other swaps, so it never counts less than closes the position as it stands.
        let closes = max_by_key(unhedged, up_to(-change, flat - held), |it| it.abs());
        if unhedged.abs() > counted.abs() {
            return vec![(-closes, 0)];
        }
        let worth =
            self.assets.get(&asset).and_then(|held| held.mark).map_or(0, |mark| value_of(other, mark));
        let (mut moved, mut recounted) = (-counted, later.to_vec());
        for hedge in recounted.iter_mut().filter(|it| it.against == unit) {
            (hedge.before, hedge.mirror) = (hedge.before + moved, hedge.mirror + worth);
            let anew = hedge.still_to_move();
            moved += anew - std::mem::replace(&mut hedge.counted, anew);
        }
        if closes.abs() > counted.abs().max(moved.abs()) {
            return vec![(-closes, 0)];
        }
        let recounts = later.iter().zip(&recounted).map(|(old, new)| (old.counted, new.counted));
        let recounts = recounts.chain([(counted, 0)]).collect();
        later.copy_from_slice(&recounted);
        recounts
    }
}

/// As much of `amount` as lies between zero and `end`.
pub(super) fn up_to(amount: i128, end: i128) -> i128 {
    amount.clamp(end.min(0), end.max(0))
}

impl Risk {
    fn hedge(
        &mut self,
        settings: &MakerSettings,
        at: WallTime,
        new: NewHedge,
        ahead: Signed,
        early: [Early; 2],
    ) -> Result<Hedge, String> {
        let (total, [(asset, change), (against, against_change)]) = (new.total(), new.sides(settings.unit));
        let NewHedge { key, side, amount, price, settled, force, .. } = new;
        if asset == against {
            return Err(format!("{asset} cannot be hedged against itself: name another asset as `against`"));
        }
        let [mark, against_mark] =
            [self.mark_for_hedge(settings, asset)?, self.mark_for_hedge(settings, against)?];
        let total = total
            .filter(|total| *total > Total::ZERO && amount.max(*total) <= MAX_AMOUNT)
            .ok_or_else(|| format!("each side of a hedge must be above zero, and at most {MAX_AMOUNT}"))?;

        if let Some(mid) = mark.per(against_mark).filter(|mid| !force && !price.is_within(LIKELY, *mid)) {
            return Err(format!(
                "one {asset} is worth about {mid} {against}, not {price}: correct the price, or force the hedge"
            ));
        }
        let gain = value_of(change, mark) + value_of(against_change, against_mark);
        let change = change - up_to(up_to(ahead.0 - early[0].worked_off, ahead.0), change);

        let (mut positions, mut cover) = (self.positions.clone(), self.cover.clone());
        // It counts as if it had come first, and its early money after it.
        let early = BTreeMap::from([(asset, early[0]), (against, early[1])]);
        for (asset, early) in &early {
            positions.assets.entry(*asset).and_modify(|held| held.shift(-early.worked_off));
        }
        let unit = positions.unit.unwrap_or(settings.unit);
        let counts = (!settled).then(|| positions.count(unit, [(asset, change), (against, against_change)]));
        for (asset, recounts) in counts.into_iter().flatten() {
            let change: i128 = recounts.iter().map(|(old, new)| new - old).sum();
            // A unit that is not traded has no position.
            let Some(held) = positions.assets.get_mut(&asset) else { continue };
            recounts.into_iter().for_each(|it| positions.desk.revise(asset, it));
            let early = early[&asset];
            let delivered = if early.total() == 0 {
                early
            } else {
                early.part(positions.desk.deliver(asset, early.total()))
            };
            let change = change - delivered.worked_off;
            held.shift(change + early.worked_off);
            if delivered.spare != 0 {
                let (deposits, withdrawals) = cover.entry(asset).or_default();
                if delivered.spare > 0 { deposits } else { withdrawals }.use_spare(delivered.spare.abs());
            }
            let (position, limit) = (self.position(asset), settings.position_limit(asset));
            if !force && (position + change).unsigned_abs() > limit.0.max(position.unsigned_abs()) {
                return Err(format!(
                    "it would take the position from {} to {} {asset}, past its limit of {limit}: correct the side or the amount, or force the hedge",
                    Signed(position),
                    Signed(position + change)
                ));
            }
        }
        // The next repricing finds the gain, as it finds a swap's spread, and so the loss budget counts it.
        let valued = if positions.assets.contains_key(&asset) { asset } else { against };
        positions.assets.entry(valued).or_default().value -= gain;
        positions.made().into_iter().for_each(|made| made.hedging += Signed(gain));
        self.is_cover_unsaved |= cover != self.cover;
        (self.positions, self.cover, self.unsaved) = (positions, cover, true);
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

#[cfg(test)]
mod tests {
    use tallow_money::{Amount, Method};

    use super::super::risk::OwnMoney;
    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Step {
        /// Customers pay in so many dollars for the asset.
        Swap(&'static str, i128),
        /// A deposit, or below zero a withdrawal.
        Hub(&'static str, i128),
        /// Of the first asset for the second. Below zero it is a sale.
        Buy(&'static str, &'static str, i128),
    }
    use Step::*;

    /// The positions in euros and in dollars, and then what is undelivered of each. All prices are 1.
    fn after(steps: &[Step]) -> [i128; 4] {
        let [(eur, eur_out, eur_in), (usd, usd_out, usd_in), _] = desk_after(steps);
        [eur, usd, eur_out + eur_in, usd_out + usd_in]
    }

    /// The position, and what is awaited in each direction: in euros, in dollars and in shillings.
    fn desk_after(steps: &[Step]) -> [(i128, i128, i128); 3] {
        let (mut risk, one) = (Risk::default(), Signed::from(Total::whole(1)).0);
        let method = |asset| format!("{asset}@york").parse::<Method>().unwrap();
        let (name, assets) = (|asset| method(asset).asset(), ["USD", "EUR", "KES"]);
        let limits = assets.map(|it| (name(it), Total::MAX)).into();
        let settings =
            MakerSettings::new(name("USD"), assets.map(method).into(), Amount::MAX, Total::MAX, limits);
        risk.positions.assets =
            assets.map(|it| (name(it), Holding { mark: Some(Price::ONE), ..Holding::default() })).into();
        risk.note_traded(WallTime(0), &settings);
        for step in steps {
            match *step {
                Swap(asset, amount) => {
                    for (asset, change) in [("USD", amount), (asset, -amount)] {
                        risk.positions.assets.entry(name(asset)).or_default().shift(change * one);
                    }
                }
                Hub(asset, amount) => {
                    let (method, change, totals) = (method(asset), amount * one, Default::default());
                    risk.rebalance(OwnMoney { method, change, at: WallTime(1), totals });
                }
                Buy(asset, against, amount) => {
                    let new = NewHedge {
                        key: String::new(),
                        side: if amount > 0 { HedgeSide::Buy } else { HedgeSide::Sell },
                        amount: Total((amount * one).unsigned_abs()),
                        asset: name(asset),
                        price: Price::ONE,
                        against: Some(name(against)),
                        settled: false,
                        force: true,
                    };
                    risk.hedge(&settings, WallTime(1), new, Signed::ZERO, Default::default()).unwrap();
                }
            }
        }
        ["EUR", "USD", "KES"].map(name).map(|asset| {
            let (out, into) = risk.positions.desk.awaited(asset);
            (risk.position(asset) / one, out / one, into / one)
        })
    }

    const PAID: [Step; 3] = [Swap("EUR", 800), Hub("USD", -800), Buy("EUR", "USD", 800)];

    fn histories() -> impl Iterator<Item = [Step; 3]> {
        let steps = [300, 800, -300, -800].map(|it| {
            [
                Swap("EUR", it),
                Swap("KES", it),
                Hub("USD", it),
                Hub("EUR", it),
                Buy("EUR", "USD", it),
                Buy("KES", "USD", it),
            ]
        });
        let steps = steps.concat();
        (0..steps.len().pow(3))
            .map(move |index| [0, 1, 2].map(|place| steps[index / steps.len().pow(place) % steps.len()]))
    }

    #[test]
    fn a_hedge_and_its_opposite_change_nothing_after_any_three_steps() {
        for history in histories() {
            for (asset, against, amount) in
                [("EUR", "USD", 500), ("EUR", "USD", -500), ("USD", "EUR", 2000), ("KES", "EUR", 500)]
            {
                let slip = [amount, -amount].map(|it| Buy(asset, against, it));
                assert_eq!(
                    desk_after(&[&history[..], &slip].concat()),
                    desk_after(&history),
                    "{history:?}, {slip:?}"
                );
            }
        }
    }

    #[test]
    fn a_slip_is_undone_after_the_right_hedges_too() {
        let rights: [&[Step]; 4] = [
            &[Buy("EUR", "USD", 50)],
            &[Buy("EUR", "USD", -700)],
            &[Buy("KES", "USD", 500)],
            &[Buy("EUR", "USD", 400), Buy("KES", "USD", -200), Buy("EUR", "KES", 100)],
        ];
        for history in histories() {
            for (right, amount) in rights.into_iter().flat_map(|it| [(it, 500), (it, -500)]) {
                let [slip, undo] = [amount, -amount].map(|it| [Buy("EUR", "USD", it)]);
                let mended = [&history[..], &slip, right, &undo].concat();
                assert_eq!(desk_after(&mended), desk_after(&[&history, right].concat()), "{mended:?}");
            }
        }
    }

    #[test]
    fn two_slips_are_undone_in_either_order() {
        for history in histories() {
            for amounts in [[500, 900, -500, -900], [500, 900, -900, -500], [-500, 900, 500, -900]] {
                let mended = [&history[..], &amounts.map(|it| Buy("EUR", "USD", it))].concat();
                assert_eq!(desk_after(&mended), desk_after(&history), "{mended:?}");
            }
        }
    }

    #[test]
    fn an_opposite_counts_in_full_if_it_closes_a_position_or_the_purchase_has_come() {
        let then = |steps: &[Step]| after(&[&PAID, steps, &[Buy("EUR", "USD", -800)]].concat());
        assert_eq!(then(&[Swap("EUR", 100)]), [-900, 100, 0, 0]);
        assert_eq!(then(&[Swap("EUR", -800)]), [0, 0, 0, 800]);
        assert_eq!(then(&[Swap("EUR", -800), Buy("EUR", "USD", -400)]), [-400, 400, -400, 1200]);
        assert_eq!(then(&[Hub("EUR", 800)]), [-800, 800, -800, 800]);
    }

    #[test]
    fn a_deal_that_flattens_counts_in_full_whatever_was_hedged_since_its_opposite() {
        for asset in ["EUR", "KES"] {
            for amount in [100, 300, 900, 2000, -100, -300, -900, -2000] {
                let (swap, hedge) = (Swap(asset, amount), Buy(asset, "USD", amount));
                let back = Swap("EUR", -800);
                for since in
                    [[swap, hedge, back], [hedge, swap, back], [back, swap, hedge], [swap, back, hedge]]
                {
                    let history = [&PAID[..], &since, &[Buy("EUR", "USD", -800)]].concat();
                    assert_eq!(after(&history)[..2], [0, 0], "{history:?}");
                }
            }
        }
    }

    #[test]
    fn a_slip_is_undone_after_the_right_hedge_is_delivered() {
        let right = [Buy("EUR", "USD", 80), Hub("EUR", 30), Hub("EUR", 50)];
        let mended = [&PAID[..], &right, &[Buy("EUR", "USD", -800)]].concat();
        assert_eq!(desk_after(&mended), desk_after(&[&PAID[..2], &right].concat()));
    }

    #[test]
    fn a_slip_is_undone_after_other_money_has_moved() {
        for right in [0, 80, 8000] {
            let hedge = Vec::from_iter((right > 0).then_some(Buy("EUR", "USD", right)));
            let rest = [Hub("EUR", right + 1), Buy("EUR", "USD", -800)];
            let [euros, ..] = desk_after(&[&[Buy("EUR", "USD", 800)], &hedge[..], &rest].concat());
            assert_eq!(euros, (right, -1, 0));
        }
    }

    #[test]
    fn a_slip_is_undone_after_it_has_left_the_list() {
        for sign in [1, -1] {
            let rights = [Buy("EUR", "USD", 10 * sign); MOST_UNDOABLE];
            let [slip, undo] = [800, -800].map(|it| [Buy("EUR", "USD", it * sign)]);
            assert_eq!(desk_after(&[&slip[..], &rights, &undo].concat()), desk_after(&rights));
        }
    }

    /// The model adds up swaps and deals. Each side of a deal is delivered at any later time, whole or in parts.
    #[test]
    fn random_deals_slips_and_deliveries_leave_the_positions_that_swaps_and_deals_add_up_to() {
        let assets = ["EUR", "USD", "KES"];
        for seed in 0..2000u32 {
            let mut dice =
                (0u32..).flat_map(|it| tallow_wire::sha256(&[seed, it].map(u32::to_le_bytes).concat()));
            let mut roll = |sides: usize| usize::from(dice.next().unwrap()) % sides;
            let (mut steps, mut held, mut owed, mut slips) = (vec![], [0; 3], vec![], vec![]);
            for turn in 0..24 {
                // No two are alike, so that only a slip has an opposite.
                let amount = (100 * roll(9) as i128 + 100 + turn) * [1, -1][roll(2)];
                let (asset, against) = [(0, 1), (1, 0), (2, 1), (0, 2)][roll(4)];
                let mut trade = |sign: i128, [first, second]: [usize; 2]| {
                    (held[first], held[second]) = (held[first] + sign * amount, held[second] - sign * amount);
                };
                match roll(6) {
                    0 => {
                        let asset = 2 * roll(2);
                        trade(-1, [asset, 1]);
                        steps.push(Swap(assets[asset], amount));
                    }
                    kind @ 1..=2 => {
                        trade(1, [asset, against]);
                        steps.push(Buy(assets[asset], assets[against], amount));
                        if kind == 1 || roll(2) == 0 {
                            owed.extend([(asset, amount), (against, -amount)]);
                        } else {
                            slips.push((turn, asset, against, amount));
                        }
                    }
                    _ if !owed.is_empty() => {
                        let (asset, left) = owed.swap_remove(roll(owed.len()));
                        let rest = left / 2 * roll(2) as i128;
                        owed.extend((rest != 0).then_some((asset, rest)));
                        steps.push(Hub(assets[asset], left - rest));
                    }
                    _ => {}
                }
                // Before as many more hedges can have come as the desk keeps.
                for (_, asset, against, amount) in slips.extract_if(.., |it| turn == it.0 + 7 || roll(3) == 0)
                {
                    (held[asset], held[against]) = (held[asset] - amount, held[against] + amount);
                    steps.push(Buy(assets[asset], assets[against], -amount));
                }
                let expected = [0, 1, 2].map(|asset| {
                    let slipped = slips.iter().flat_map(|it| [(it.1, it.3), (it.2, -it.3)]);
                    let sides = owed.iter().copied().chain(slipped).filter(|it| it.0 == asset);
                    sides.fold((held[asset], 0, 0), |sum, (_, it)| {
                        (sum.0, sum.1 + it.min(0), sum.2 + it.max(0))
                    })
                });
                assert_eq!(desk_after(&steps), expected, "{steps:?}");
            }
        }
    }

    #[test]
    fn a_hedge_that_follows_an_undoing_is_a_new_one() {
        let then = [Buy("EUR", "USD", -800), Swap("EUR", 800), Buy("EUR", "USD", 800)];
        assert_eq!(after(&[PAID, then].concat()), [-800, 0, 800, -800]);
    }
}
