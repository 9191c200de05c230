//! Divides too little money among claims, by weighted max-min fairness over time.
//!
//! Picture each claim as a vessel as wide as its weight. The money is poured in to one common level, and a
//! vessel that is full takes no more, so wanting more gains nothing. A share too small to use is not paid:
//! claims take turns at a usable grant, and each keeps its lead or deficit against the level for next time.

use std::collections::BTreeMap;

use tallow_money::{Round, Total};

/// Levels are money for each unit of weight, in fixed point. [`Total::MAX`] leaves room for this many bits.
const FRACTION_BITS: u32 = 24;

#[derive(Clone, Copy, Debug)]
pub struct Claim<K> {
    pub key: K,
    pub want: Total,
    /// No grant is smaller, unless it meets the whole want.
    pub least: Total,
    pub weight: u64,
    /// It has waited too long, so its turn comes first. The grant still counts against its share.
    pub overdue: bool,
}

#[derive(Clone, Debug)]
pub struct Allocator<K> {
    /// How far each claim stands above the common level. Below zero is a deficit. Empty while money is ample.
    leads: BTreeMap<K, i128>,
}

impl<K> Default for Allocator<K> {
    fn default() -> Self {
        Self { leads: BTreeMap::new() }
    }
}

impl<K> Claim<K> {
    fn weight(&self) -> i128 {
        self.weight.max(1).into()
    }

    /// How far `amount` raises this claim.
    fn rise(&self, amount: Total) -> i128 {
        let scaled = amount.min(Total::MAX).0.cast_signed() << FRACTION_BITS;
        (scaled + self.weight() - 1) / self.weight()
    }

    /// What it takes to raise this claim by `rise`, or to fill it.
    fn fill(&self, rise: i128) -> Total {
        Total((rise.max(0).saturating_mul(self.weight()) >> FRACTION_BITS).cast_unsigned()).min(self.want)
    }
}

impl<K: Copy + Ord> Allocator<K> {
    /// Grants in order of turn, each a multiple of the hub's unit, as `want` and `least` must be.
    pub fn allocate(&mut self, money: Total, decimals: u8, claims: &[Claim<K>]) -> Vec<(K, Total)> {
        let claims = claims.iter().filter(|claim| claim.want > Total::ZERO);
        if claims.clone().map(|claim| claim.want).sum::<Total>() <= money {
            self.leads.clear();
            return claims.map(|claim| (claim.key, claim.want)).collect();
        }
        let mut turns: Vec<_> =
            claims.map(|claim| (self.leads.remove(&claim.key).unwrap_or(0), claim)).collect();
        turns.sort_by_key(|(lead, claim)| (!claim.overdue, *lead, claim.key));
        let level = level_of(money, &turns);

        let (mut left, mut grants) = (money.round_to(decimals, Round::Down), Vec::new());
        for (lead, claim) in &mut turns {
            let least = claim.least.max(Total::unit(decimals)).min(claim.want);
            if left < least {
                break; // The rest is kept for this claim, or smaller ones would pass it for ever.
            }
            let grant = claim.fill(level - *lead).round_to(decimals, Round::Down).max(least).min(left);
            left -= grant;
            grants.push((claim.key, grant));
            *lead += claim.rise(grant);
            if grant == claim.want {
                *lead = level.max(*lead); // A claim that is met saves up no deficit.
            }
        }

        let risen = level.max(0);
        self.leads.retain(|_, lead| {
            *lead -= risen;
            *lead > 0 // Nor does one that is absent.
        });
        self.leads.extend(turns.iter().map(|(lead, claim)| (claim.key, lead - risen)));
        grants
    }
}

/// The highest level to which `money` raises every claim. It cannot fill them all.
fn level_of<K>(money: Total, turns: &[(i128, &Claim<K>)]) -> i128 {
    let cost = |level: i128| turns.iter().map(|(lead, claim)| claim.fill(level - lead)).sum::<Total>();
    let mut low = turns.iter().map(|(lead, _)| *lead).min().unwrap_or(0);
    let mut high = turns.iter().map(|(lead, claim)| lead + claim.rise(claim.want)).max().unwrap_or(0);
    while high - low > 1 {
        let middle = low.midpoint(high);
        if cost(middle) <= money { low = middle } else { high = middle }
    }
    low
}
