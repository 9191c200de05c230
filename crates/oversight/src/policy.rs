//! How much staff may move without a second person, and how much of that they have used.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_money::{Name, Total};
use tallow_wire::WallTime;
use utoipa::ToSchema;

const MAX_ASSETS: usize = 256;
const HOUR_MS: u64 = 3_600_000;

/// Each allowance is by asset, for all the operator's tokens together, in any 24 hours. An asset that is left out has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// Payments, payouts, withdrawals, refunds, and decisions on held money.
    pub moves: BTreeMap<Name, Total>,
    /// Credits at a node. At a hub, deposits and failed withdrawals.
    pub credits: BTreeMap<Name, Total>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purse {
    Moves,
    Credits,
}

/// What one allowance has been used for, by the hour since 1970.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Spending(BTreeMap<u64, Total>);

impl Policy {
    pub(crate) fn allowances(&self) -> impl Iterator<Item = (Purse, Name, Total)> {
        let purses = [(Purse::Moves, &self.moves), (Purse::Credits, &self.credits)];
        purses
            .into_iter()
            .flat_map(|(purse, all)| all.iter().map(move |(asset, most)| (purse, *asset, *most)))
    }

    pub(crate) fn allowance(&self, purse: Purse, asset: Name) -> Total {
        let all = if purse == Purse::Moves { &self.moves } else { &self.credits };
        all.get(&asset).copied().unwrap_or_default()
    }

    pub(crate) fn set(&mut self, purse: Purse, asset: Name, amount: Total) {
        if purse == Purse::Moves { &mut self.moves } else { &mut self.credits }.insert(asset, amount);
    }

    pub(crate) fn is_within(&self, other: &Self) -> bool {
        self.allowances().all(|(purse, asset, most)| most <= other.allowance(purse, asset))
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        let fits = self.moves.len().max(self.credits.len()) <= MAX_ASSETS;
        if fits { Ok(()) } else { Err(format!("a policy names at most {MAX_ASSETS} assets")) }
    }

    pub(crate) fn describe(&self) -> String {
        let verb = |purse| if purse == Purse::Moves { "move" } else { "credit" };
        let all = self.allowances().map(|(purse, asset, most)| format!("{} {most} {asset}", verb(purse)));
        match Vec::from_iter(all).join(", ").as_str() {
            "" => "no money moves without a second person".into(),
            all => format!("without a second person, in 24 hours: {all}"),
        }
    }
}

impl Spending {
    /// An hour counts until all of it is a day old. One that lies ahead is from a wrong clock, and counts as this one.
    pub fn as_of(&self, now: WallTime) -> Self {
        let (mut recent, present) = (Self::default(), now.0 / HOUR_MS);
        for (hour, amount) in self.0.range(present.saturating_sub(24)..) {
            *recent.0.entry(present.min(*hour)).or_default() += *amount;
        }
        recent
    }

    pub fn add(&mut self, now: WallTime, amount: Total) {
        *self.0.entry(now.0 / HOUR_MS).or_default() += amount;
    }

    pub fn take_back(&mut self, at: WallTime, amount: Total) {
        self.0.entry(at.0 / HOUR_MS).and_modify(|spent| *spent = spent.saturating_sub(amount));
    }

    pub fn total(&self) -> Total {
        self.0.values().copied().sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_counts_for_a_whole_day_whatever_the_clock_does() {
        let (mut spent, at) = (Spending::default(), |minutes: u64| WallTime(minutes * 60_000));
        spent.add(at(6_059), Total(5));
        assert_eq!([6_059 + 1_440, 6_060 + 1_440].map(|it| spent.as_of(at(it)).total().0), [5, 0]);
        let set_back = spent.as_of(at(0));
        assert_eq!([0, 1_500].map(|it| set_back.as_of(at(it)).total().0), [5, 0]);
    }
}
