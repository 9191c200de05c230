//! Shares a short account's money by weight, and says when each lane's share is paid.

use tallow_money::{Round, Total};
use tallow_wire::{Time, earliest};

use super::allocator::Claim;
use super::money::{Claimant, Purse};
use super::outlook::Outlook;
use super::usage::Usage;
use super::{Credit, Row};
use crate::books::Books;

pub(super) struct Shared {
    /// Of all the lanes that claimed.
    pub weight: u64,
    pub is_all_met: bool,
}

impl Credit {
    /// Payouts weigh as much as all the lanes together, so neither can starve the other. The lanes' half repays
    /// lenders before it gives any lane new money.
    pub(super) fn share(&mut self, outlook: &Outlook<'_>, rows: &mut [Row], purse: &mut Purse) -> Shared {
        let (mut claims, owed) = self.claims(outlook, rows, purse.money);
        let wanted = |claims: &[Claim<Claimant>]| claims.iter().map(|claim| claim.want).sum::<Total>();
        let weight = claims.iter().fold(0, |sum: u64, claim| sum.saturating_add(claim.weight));
        let is_all_met = purse.payouts + wanted(&claims) <= purse.money;

        let for_lanes = purse.money - purse.payouts.min(Total(purse.money.0 / 2));
        let mut grants = self.repayments.allocate(for_lanes, self.decimals, &owed);
        for (key, grant) in &grants {
            let place = claims.binary_search_by_key(key, |claim| claim.key).expect("it claimed");
            claims[place].want -= *grant;
        }
        let left = purse.money - grants.iter().map(|(_, grant)| *grant).sum::<Total>();
        if for_lanes < wanted(&owed) {
            grants.push((Claimant::Payouts, purse.payouts.min(left.round_to(self.decimals, Round::Down))));
        } else {
            claims.push(Claim { key: Claimant::Payouts, want: purse.payouts, weight });
            grants.extend(self.allocator.allocate(left, self.decimals, &claims));
        }
        for (claimant, grant) in grants {
            purse.take(grant, grant);
            match claimant {
                Claimant::Payouts => purse.set_aside += grant,
                Claimant::Lane(id) => {
                    rows[rows.binary_search_by_key(&id, |row| row.id).expect("it claimed")].grant += grant;
                }
            }
        }
        Shared { weight, is_all_met }
    }

    /// The lanes' claims, in order of their keys, and the parts of those that are repaid first.
    fn claims(
        &self,
        outlook: &Outlook<'_>,
        rows: &[Row],
        money: Total,
    ) -> (Vec<Claim<Claimant>>, Vec<Claim<Claimant>>) {
        let &Outlook { now, books, .. } = outlook;
        let lanes = || rows.iter().zip(self.lanes.values()).filter(|(row, _)| row.want > Total::ZERO);
        let in_use = || lanes().filter(|(_, usage)| !usage.is_idle(now) && !usage.refused);
        let is_asked_for = lanes().any(|(row, usage)| usage.asks(now, &books[row.id]) && !usage.refused);
        let is_contended = in_use().next().is_some();
        // A thin relay's income comes only through the lanes that have just spent theirs, so it goes back to those.
        let is_dry = |(row, usage): (&Row, &Usage)| {
            usage.credit + usage.credit < outlook.floor(usage, self.large_packet(&books[row.id]))
        };
        let has_dry = outlook.is_thin && in_use().any(is_dry);
        // Shares of the first money might leave every lane short of a packet, with no traffic to earn more.
        let is_unused = !self.lanes.values().any(Usage::was_ever_used);
        let mut first_money = is_unused.then(|| money.round_to(self.decimals, Round::Down));

        let (mut claims, mut owed) = (Vec::new(), Vec::new());
        for (row, usage) in lanes().filter(|&it| !has_dry || is_dry(it)) {
            let lane = &books[row.id];
            let (large, asks, is_cramped) =
                (self.large_packet(lane), usage.asks(now, lane), usage.stalls_at().is_some());
            if is_contended && outlook.is_crowded_out(usage, large) {
                continue;
            }
            let want = if is_asked_for && !asks && !is_cramped {
                Total::ZERO
            } else if usage.is_idle(now) {
                // Only enough to carry its next packet.
                row.want.min(large.saturating_sub(usage.credit).round_to(self.decimals, Round::Up))
            } else {
                row.want
            };
            let want =
                want.saturating_sub(usage.savings.sum + row.grant).min(first_money.unwrap_or(Total::MAX));
            first_money = first_money.map(|left| left - want);
            let claim = Claim { key: Claimant::Lane(row.id), want, weight: usage.weight(lane) };
            claims.push(claim);
            // A lender that only lacks its next packet goes first too, unless payouts would ask that straight back.
            if !usage.refused && (asks || (is_cramped && outlook.for_payouts == Total::ZERO)) {
                owed.push(Claim { want: want.min(usage.unrepaid().saturating_sub(row.grant)), ..claim });
            }
        }
        (claims, owed)
    }

    /// The lanes that ask, with their weights.
    pub(super) fn asking(&self, now: Time, books: &Books) -> impl Iterator<Item = (&Usage, f64)> {
        let lanes = self.lanes.iter().map(|(id, usage)| (usage, &books[*id]));
        lanes
            .filter(move |(usage, lane)| usage.asks(now, lane))
            .map(|(usage, lane)| (usage, usage.weight(lane) as f64))
    }

    /// Counts for each lane that asks its part of the lanes' `income`, whoever got that.
    pub(super) fn note_income(&mut self, outlook: &Outlook<'_>, income: Total) {
        let all: f64 = self.asking(outlook.now, outlook.books).map(|(_, weight)| weight).sum();
        for (id, usage) in &mut self.lanes {
            let lane = &outlook.books[*id];
            if usage.asks(outlook.now, lane) {
                let part = Total((income.0 as f64 * usage.weight(lane) as f64 / all) as u128);
                usage.part_of_income += part;
            }
        }
    }

    /// Holds back the grants that `coming` money will make up to a packet, and pays those that have added up.
    pub(super) fn save(&mut self, outlook: &Outlook<'_>, rows: &mut [Row], coming: Total) {
        let now = outlook.now;
        for row in rows {
            let large = self.large_packet(&outlook.books[row.id]);
            let packet = large.min(self.sizes.in_use());
            let usage = self.lanes.get_mut(&row.id).expect("it has a row");
            let is_pressed = usage.credit < large || usage.wanted_by_anyone(now) > Total::ZERO;
            let saves = is_pressed && !usage.is_idle(now) && !usage.refused && !row.has_borrowed;
            let goal = if row.advance > Total::ZERO {
                usage.savings.sum + row.advance
            } else if saves && packet <= usage.savings.sum + coming {
                packet.min(row.want)
            } else {
                Total::ZERO
            };
            if row.has_borrowed {
                usage.savings.extend();
            }
            row.grant = usage.savings.add(now, row.grant, goal);
            self.due = earliest([self.due, usage.savings.due, usage.stalls_at().filter(|at| *at > now)]);
        }
    }
}
