//! Divides too little money among claims, by weighted max-min fairness over time.
//!
//! Picture each claim as a vessel as wide as its weight. The money is poured in to one common level, and a
//! vessel that is full takes no more, so wanting more gains nothing. A share too small to use is not paid:
//! claims take turns at a usable grant, and each keeps its lead or deficit against the level for next time.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tallow_money::{Round, Total};

/// Levels are money for each unit of weight, in fixed point. [`Total::MAX`] leaves room for this many bits.
const FRACTION_BITS: u32 = 24;

#[derive(Clone, Copy, Debug)]
pub struct Claim<K> {
    pub key: K,
    pub want: Total,
    /// No grant is smaller, unless it meets the whole want or is all that is left.
    pub least: Total,
    /// The claim whose turn is next takes what is left if it is this much. Any does if no income would make it enough.
    pub usable: Total,
    pub weight: u64,
    /// The claim that is most overdue goes first. Its grant still counts against its share.
    pub overdue: Duration,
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
    /// One that can use any amount.
    pub fn plain(key: K, want: Total, weight: u64) -> Self {
        Self { key, want, least: Total::ZERO, usable: Total::ZERO, weight, overdue: Duration::ZERO }
    }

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
    /// How much more than its share a claim would have had, after one more grant.
    pub fn lead_after(&self, key: K, grant: Total) -> Total {
        let lead = self.leads.get(&key).map_or(0, |lead| lead.money());
        Total(grant.0.saturating_add_signed(lead >> FRACTION_BITS))
    }

    /// Money that a claim gives back no longer counts as its share, so it is the first to be given more.
    pub fn note_returned(&mut self, key: K, weight: u64, amount: Total) {
        self.add_to_lead(key, weight, -fixed(amount));
    }

    /// Money that a claim was given out of others' counts as its share, like any grant.
    pub fn note_borrowed(&mut self, key: K, weight: u64, amount: Total) {
        self.add_to_lead(key, weight, fixed(amount));
    }

    /// Each claim has a share in what any has borrowed. Otherwise one that comes later would be repaid for that loan.
    pub fn note_loans(&mut self, sum: Total, claims: &[Claim<K>]) {
        let level = level_of(sum, &Vec::from_iter(claims.iter().map(|claim| (0, claim))));
        claims.iter().for_each(|claim| self.add_to_lead(claim.key, claim.weight, -fixed(claim.fill(level))));
    }

    fn add_to_lead(&mut self, key: K, weight: u64, money: i128) {
        let (lead, weight) = (self.leads.entry(key).or_default(), weight.max(1).into());
        *lead = Lead { height: (lead.money() + money) / weight, weight };
    }

    pub fn is_behind(&self, key: K) -> bool {
        self.leads.get(&key).is_some_and(|lead| lead.height < 0)
    }

    /// How much less than its share a claim has had.
    pub fn deficit(&self, key: K) -> Total {
        let lead = self.leads.get(&key).map_or(0, |lead| lead.money());
        Total((lead >> FRACTION_BITS).min(0).unsigned_abs())
    }

    /// Grants in order of turn, each a multiple of the hub's unit, as `want` and `least` must be. `coming` is the
    /// income that is expected soon.
    pub fn allocate(
        &mut self,
        money: Total,
        coming: Total,
        decimals: u8,
        claims: &[Claim<K>],
    ) -> Vec<(K, Total)> {
        let claims = claims.iter().filter(|claim| claim.want > Total::ZERO);
        let mut take_lead = |key| self.leads.remove(&key).unwrap_or_default().money();
        let mut turns: Vec<_> = claims.map(|claim| (take_lead(claim.key) / claim.weight(), claim)).collect();
        if turns.iter().map(|(_, claim)| claim.want).sum::<Total>() <= money {
            self.raise_level(i128::MAX);
            return turns.iter().map(|(_, claim)| (claim.key, claim.want)).collect();
        }
        // A turn comes when half of it is earned, so a light claim is as often behind its share as ahead.
        turns.sort_by_key(|(lead, claim)| {
            (Reverse(claim.overdue), lead + claim.rise(claim.least.min(claim.want)) / 2, claim.key)
        });
        let level = level_of(money, &turns);

        let (mut left, mut grants) = (money.round_to(decimals, Round::Down), Vec::new());
        let mut is_next = true;
        for (lead, claim) in &mut turns {
            let least = claim.least.max(Total::unit(decimals)).min(claim.want);
            let lack = if is_next { claim.usable.min(least) } else { least }.saturating_sub(left);
            is_next &= claim.least == Total::ZERO;
            if left == Total::ZERO || (lack > Total::ZERO && lack <= coming) {
                break; // The rest is kept for this claim, or smaller ones would pass it for ever.
            }
            let grant = claim.fill(level - *lead).round_to(decimals, Round::Up).max(least).min(left);
            left -= grant;
            grants.push((claim.key, grant));
            *lead += claim.rise(grant);
            if grant == claim.want {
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

    /// For the claims that are absent. They save up no deficit, but keep what they had: most lend while idle.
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

    fn claim(key: usize, want: u64, least: u64, weight: u64) -> Claim<usize> {
        let (want, least) = (Total::whole(want), Total::whole(least));
        Claim { key, want, least, usable: least, weight, overdue: Duration::ZERO }
    }

    /// What each claim has after `rounds` of `income`, and the most rounds that any went without a grant.
    fn run(claims: &[Claim<usize>], income: u64, rounds: usize) -> (Vec<u128>, usize) {
        let (mut allocator, mut money) = (Allocator::default(), Total::ZERO);
        let (mut got, mut last, mut longest) = (vec![0; claims.len()], vec![0; claims.len()], 0);
        for round in 0..rounds {
            money += Total::whole(income);
            for (key, grant) in allocator.allocate(money, Total::MAX, 0, claims) {
                assert!(grant >= claims[key].least.min(claims[key].want), "a grant is too small to use");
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
        let claims = [claim(0, 10, 1, 1), claim(1, 1000, 1, 1), claim(2, 1000, 1, 2)];
        assert_eq!(run(&claims, 100, 100).0, [1000, 3000, 6000]);
    }

    #[test]
    fn f1_asking_for_more_gains_nothing() {
        let got = |want| run(&[claim(0, want, 5, 1), claim(1, 200, 5, 1), claim(2, 200, 5, 1)], 90, 50).0;
        assert_eq!(got(200), got(2_000_000_000));
    }

    #[test]
    fn f1_with_too_little_for_everyone_200_lanes_take_turns_by_weight() {
        let claims: Vec<_> = (0..200).map(|key| claim(key, 1000, 20, if key < 10 { 5 } else { 1 })).collect();
        let (got, longest) = run(&claims, 240, 1000); // One for each unit of weight, each round.
        for (claim, got) in claims.iter().zip(got) {
            assert!(got.abs_diff(u128::from(claim.weight) * 1000) <= 20, "{claim:?} got {got}");
        }
        assert!(longest <= 22, "a lane waited {longest} rounds for a turn that is due every 20");
    }

    #[test]
    fn f1_small_grants_do_not_pass_a_large_one_for_ever() {
        let (got, _) = run(&[claim(0, 500, 500, 1), claim(1, 500, 1, 1)], 10, 1000);
        assert!(got[0].abs_diff(got[1]) <= 500, "{got:?}");
    }

    #[test]
    fn money_is_kept_for_a_grant_only_if_income_will_make_it_up() {
        let (money, claims) = (Total::whole(80), [claim(0, 1000, 100, 1)]);
        let grants = |coming| Allocator::default().allocate(money, Total::whole(coming), 0, &claims);
        assert_eq!([19, 20].map(grants), [vec![(0, money)], vec![]]);
    }

    #[test]
    fn f1_a_claim_is_repaid_what_it_gave_back_before_the_rest_is_shared() {
        let (mut allocator, claims) = (Allocator::default(), [0, 1].map(|key| claim(key, 99, 1, 1)));
        allocator.note_returned(1, 1, Total::whole(10));
        let grants = allocator.allocate(Total::whole(30), Total::MAX, 0, &claims);
        assert_eq!(grants, [(1, Total::whole(20)), (0, Total::whole(10))]);
    }

    #[test]
    fn f1_a_claim_is_still_owed_what_it_gave_back_while_it_wanted_nothing() {
        for want_meanwhile in [5, 99] {
            let (mut allocator, money) = (Allocator::default(), Total::whole(30));
            allocator.note_returned(1, 1, Total::whole(10));
            allocator.allocate(money, Total::MAX, 0, &[claim(0, want_meanwhile, 1, 1)]);
            let grants = allocator.allocate(money, Total::MAX, 0, &[0, 1].map(|key| claim(key, 99, 1, 1)));
            assert_eq!(grants, [(1, Total::whole(20)), (0, Total::whole(10))]);
        }
    }

    #[test]
    fn f1_a_claim_that_comes_after_a_loan_is_owed_no_part_of_it() {
        let (mut allocator, claims) = (Allocator::default(), [0, 1, 2].map(|key| claim(key, 999, 1, 1)));
        allocator.note_borrowed(0, 1, Total::whole(60));
        allocator.note_loans(Total::whole(60), &claims[..2]);
        let grants = allocator.allocate(Total::whole(40), Total::MAX, 0, &claims);
        assert_eq!(grants, [(1, Total::whole(35)), (2, Total::whole(5))]);
    }

    #[test]
    fn an_overdue_claim_goes_first_and_pays_it_back() {
        let (mut allocator, money) = (Allocator::default(), Total::whole(20));
        let mut turn = |seconds| {
            let overdue = Duration::from_secs(seconds);
            allocator.allocate(
                money,
                Total::MAX,
                0,
                &[claim(0, 99, 20, 1), Claim { overdue, ..claim(1, 99, 20, 1) }],
            )[0]
            .0
        };
        assert_eq!([1, 1, 0, 0].map(&mut turn), [1, 1, 0, 0]);
    }

    #[test]
    fn f1_a_crumb_of_deficit_stays_a_crumb_when_the_weight_grows() {
        let mut allocator = Allocator::default();
        allocator.allocate("10.5".parse().unwrap(), Total::MAX, 0, &[claim(0, 99, 1, 1)]);
        let grants = allocator.allocate(
            Total::whole(20),
            Total::MAX,
            0,
            &[0, 1].map(|key| claim(key, 99, 1, 1 << 20)),
        );
        assert_eq!(grants, [(0, Total::whole(11)), (1, Total::whole(9))]);
    }

    #[test]
    fn f1_a_light_claim_does_not_take_a_whole_turn_before_it_has_earned_any() {
        let claims = [claim(0, 99, 20, 1), claim(1, 99, 20, 9)];
        assert_eq!([2, 10].map(|rounds| run(&claims, 20, rounds).0), [[0, 40], [20, 180]]);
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
                let claims: Vec<_> = weights
                    .map(|(key, weight)| Claim {
                        key,
                        want: amount(),
                        least: amount(),
                        usable: amount(),
                        weight,
                        overdue: Duration::from_secs(weight % 3),
                    })
                    .collect();
                let money = amount();
                let grants = allocator.allocate(money, amount(), decimals, &claims);
                assert!(grants.iter().map(|(_, grant)| *grant).sum::<Total>() <= money);
                for (key, grant) in grants {
                    assert!(grant <= claims[key].want && grant == grant.round_to(decimals, Round::Down));
                }
            }
        }
    }
}
