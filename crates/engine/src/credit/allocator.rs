//! Divides too little money among claims, by weighted max-min fairness over time.
//!
//! Picture each claim as a vessel as wide as its weight. The money is poured in to one common level, and a
//! vessel that is full takes no more, so wanting more gains nothing. Credit divides though packets do not,
//! so every share is paid at once. A claim keeps a lead or deficit for an advance, and for what was rounded.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use tallow_money::{Round, Total};

/// Levels are money for each unit of weight, in fixed point. [`Total::MAX`] leaves room for this many bits.
const FRACTION_BITS: u32 = 24;

#[derive(Clone, Copy, Debug)]
pub struct Claim<K> {
    pub key: K,
    pub want: Total,
    pub weight: u64,
}

#[derive(Clone, Debug)]
pub struct Allocator<K> {
    /// Empty while money is ample.
    leads: BTreeMap<K, Lead>,
}

/// How far a claim stands above the common level, at the weight that it had. Below zero is a deficit.
#[derive(Clone, Copy, Debug, Default)]
struct Lead {
    height: i128,
    weight: i128,
}

/// The operator's weight for a peer, times the size of its lane. Only ratios matter, so the low bits go.
pub fn weight(by_operator: u16, size: Total) -> u64 {
    u64::try_from((size.0 >> 10).max(1) * u128::from(by_operator)).unwrap_or(u64::MAX)
}

fn fixed(amount: Total) -> i128 {
    amount.min(Total::MAX).0.cast_signed() << FRACTION_BITS
}

impl<K> Default for Allocator<K> {
    fn default() -> Self {
        Self { leads: BTreeMap::new() }
    }
}

impl Lead {
    /// In fixed point. This is what carries over when the weight changes: at one height, a cent's deficit at a
    /// weight of one would be a fortune at a lane's weight.
    fn money(self) -> i128 {
        let most = fixed(Total::MAX);
        self.height.saturating_mul(self.weight).clamp(-most, most)
    }
}

impl<K> Claim<K> {
    fn weight(&self) -> i128 {
        self.weight.max(1).into()
    }

    /// How far `amount` raises this claim.
    fn rise(&self, amount: Total) -> i128 {
        (fixed(amount) + self.weight() - 1) / self.weight()
    }

    /// What it takes to raise this claim by `rise`, or to fill it.
    fn fill(&self, rise: i128) -> Total {
        Total((rise.max(0).saturating_mul(self.weight()) >> FRACTION_BITS).cast_unsigned()).min(self.want)
    }
}

impl<K: Copy + Ord> Allocator<K> {
    /// Each grant is a multiple of the hub's unit, as `want` must be.
    pub fn allocate(&mut self, money: Total, decimals: u8, claims: &[Claim<K>]) -> Vec<(K, Total)> {
        let claims = claims.iter().filter(|claim| claim.want > Total::ZERO);
        let mut take_lead = |key| self.leads.remove(&key).unwrap_or_default().money();
        let mut turns: Vec<_> = claims.map(|claim| (take_lead(claim.key) / claim.weight(), claim)).collect();
        if turns.iter().map(|(_, claim)| claim.want).sum::<Total>() <= money {
            self.raise_level(i128::MAX);
            return turns.iter().map(|(_, claim)| (claim.key, claim.want)).collect();
        }
        let level = level_of(money, &turns);
        let share = |(lead, claim): &(i128, &Claim<K>)| {
            (claim.key, claim.fill(level - lead).round_to(decimals, Round::Down))
        };
        let mut grants = Vec::from_iter(turns.iter().map(share));
        round_up(money, Total::unit(decimals), &turns, &mut grants);
        for ((lead, claim), (_, grant)) in turns.iter_mut().zip(&grants) {
            *lead += claim.rise(*grant);
            if *grant == claim.want {
                *lead = level.max(*lead); // A claim that is met saves up no deficit.
            }
        }

        let risen = level.max(0);
        self.raise_level(risen);
        for (lead, claim) in turns {
            self.leads.insert(claim.key, Lead { height: lead - risen, weight: claim.weight() });
        }
        grants
    }

    /// How far a claim is ahead of its share.
    pub fn lead(&self, key: K) -> Total {
        let lead = self.leads.get(&key).map_or(0, |lead| lead.money());
        Total((lead.max(0) >> FRACTION_BITS).cast_unsigned())
    }

    /// The claim was met out of turn, so its share goes to the others until they have caught up.
    pub fn note_advance(&mut self, claim: Claim<K>) {
        let lead = self.leads.entry(claim.key).or_default();
        let height = lead.money() / claim.weight() + claim.rise(claim.want);
        *lead = Lead { height, weight: claim.weight() };
    }

    /// For the claims that are absent. They save up no deficit.
    fn raise_level(&mut self, rise: i128) {
        self.leads.retain(|_, lead| {
            lead.height -= rise.min(lead.height.max(0));
            lead.height != 0
        });
    }

    pub fn forget(&mut self, key: K) {
        self.leads.remove(&key);
    }
}

/// Gives out the units that rounding down has left of `money`. Each goes to the claim that is first to earn half of
/// it, since one unit may be many times a light claim's share.
fn round_up<K>(money: Total, unit: Total, turns: &[(i128, &Claim<K>)], grants: &mut [(K, Total)]) {
    let next = |place: usize, grant: Total| {
        let (lead, claim) = turns[place];
        (grant + unit <= claim.want)
            .then(|| Reverse((lead + claim.rise(grant) + claim.rise(unit) / 2, place)))
    };
    let mut queue = BinaryHeap::from_iter((0..turns.len()).filter_map(|place| next(place, grants[place].1)));
    let left = money - grants.iter().map(|(_, grant)| *grant).sum::<Total>();
    // Enormous weights make the level coarse, and what that leaves waits for the next time.
    for _ in 0..(left.0 / unit.0).min(turns.len() as u128) {
        let Some(Reverse((_, place))) = queue.pop() else { return };
        grants[place].1 += unit;
        queue.extend(next(place, grants[place].1));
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

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn claim(key: usize, want: u64, weight: u64) -> Claim<usize> {
        Claim { key, want: Total::whole(want), weight }
    }

    /// What each claim has after `rounds` of `income`, and the most rounds that any went without a grant.
    fn run(claims: &[Claim<usize>], income: u64, rounds: usize) -> (Vec<u128>, usize) {
        let (mut allocator, mut money) = (Allocator::default(), Total::ZERO);
        let (mut got, mut last, mut longest) = (vec![0; claims.len()], vec![0; claims.len()], 0);
        for round in 0..rounds {
            money += Total::whole(income);
            for (key, grant) in allocator.allocate(money, 0, claims) {
                money -= grant;
                got[key] += grant.0 / Total::whole(1).0;
                last[key] = round;
            }
            longest = longest.max(round - last.iter().min().unwrap());
        }
        (got, longest)
    }

    #[test]
    fn f1_small_wants_are_met_and_the_rest_is_split_by_weight() {
        let claims = [claim(0, 10, 1), claim(1, 1000, 1), claim(2, 1000, 2)];
        assert_eq!(run(&claims, 100, 100).0, [1000, 3000, 6000]);
    }

    #[test]
    fn f1_asking_for_more_gains_nothing() {
        let got = |want| run(&[claim(0, want, 1), claim(1, 200, 1), claim(2, 200, 1)], 90, 50).0;
        assert_eq!(got(200), got(2_000_000_000));
    }

    #[test]
    fn f1_with_too_little_for_everyone_200_lanes_take_turns_by_weight() {
        let claims: Vec<_> = (0..200).map(|key| claim(key, 1000, if key < 10 { 5 } else { 1 })).collect();
        let (got, longest) = run(&claims, 240, 1000); // One for each unit of weight, each round.
        for (claim, got) in claims.iter().zip(got) {
            assert!(got.abs_diff(u128::from(claim.weight) * 1000) <= 1, "{claim:?} got {got}");
        }
        assert!(longest <= 1, "a lane waited {longest} rounds for its share");
    }

    #[test]
    fn f1_an_advance_is_paid_back_also_to_a_claim_that_comes_later() {
        for (money, shares) in [(40, &[10, 30][..]), (70, &[10, 30, 30])] {
            let mut allocator = Allocator::default();
            allocator.note_advance(claim(0, 20, 1));
            let claims = Vec::from_iter((0..shares.len()).map(|key| claim(key, 99, 1)));
            let shares = Vec::from_iter(shares.iter().map(|share| Total::whole(*share)).enumerate());
            assert_eq!(allocator.allocate(Total::whole(money), 0, &claims), shares);
        }
    }

    #[test]
    fn f1_a_crumb_of_deficit_stays_a_crumb_when_the_weight_grows() {
        let mut allocator = Allocator::default();
        allocator.allocate("10.5".parse().unwrap(), 0, &[claim(0, 99, 1)]);
        let grants = allocator.allocate(Total::whole(20), 0, &[0, 1].map(|key| claim(key, 99, 1 << 20)));
        assert_eq!(grants, [(0, Total::whole(10)), (1, Total::whole(10))]);
    }

    #[test]
    fn grants_never_exceed_the_money_or_a_want_at_any_size() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..200 {
            let (mut allocator, decimals) = (Allocator::default(), random.random_range(0..=9));
            let bits = random.random_range(30..=100);
            let mut amount = || Total(random.random_range(0..1 << bits)).round_to(decimals, Round::Down);
            for round in 0..20 {
                let weights =
                    [0, 1, 1 << 20, u64::MAX].into_iter().cycle().skip(round / 3).take(4).enumerate();
                let claims: Vec<_> =
                    weights.map(|(key, weight)| Claim { key, want: amount(), weight }).collect();
                let money = amount();
                let grants = allocator.allocate(money, decimals, &claims);
                assert!(grants.iter().map(|(_, grant)| *grant).sum::<Total>() <= money);
                for (key, grant) in grants {
                    assert!(grant <= claims[key].want && grant == grant.round_to(decimals, Round::Down));
                }
            }
        }
    }
}
