//! What a lane of a short account gets ahead of its share, and what the other lanes may keep meanwhile.
//!
//! Where nobody else has a use for the money, a lane borrows what it needs. Otherwise it can only be advanced one
//! packet at a time, which its share repays.

use tallow_money::{Round, Total};

use super::allocator::Claim;
use super::money::{Claimant, Purse};
use super::outlook::Outlook;
use super::targets::{self, Demand, Tier};
use super::usage::Usage;
use super::{Credit, Row};

/// Advances put a lane ahead of the others by at most one part in this many of what it has had, or of its
/// part of the income.
const LEAD_PARTS: u128 = 4;

impl Credit {
    /// Returns each lane's share of all the money that there is.
    pub(super) fn lend(&mut self, outlook: &Outlook<'_>, rows: &mut [Row], purse: &mut Purse) -> Vec<Total> {
        if outlook.only_shares {
            let lender_waits = self
                .asking(outlook.now, outlook.books)
                .any(|(usage, _)| usage.lent > Total::ZERO && usage.had == Total::ZERO && !usage.refused);
            rows.iter_mut().for_each(|row| row.advance = self.advance(outlook, row, lender_waits));
        }
        let is_advancing = rows.iter().any(|row| row.advance > Total::ZERO);
        let demands = self.demands_when_short(outlook, is_advancing);
        let levels = targets::divide(outlook.sum, &demands);
        self.pay_advances(outlook, rows, purse);
        if !is_advancing {
            let need =
                |place: usize| (self.need(outlook, &rows[place], &demands[place], levels[place]), place);
            let mut needs = Vec::from_iter((0..rows.len()).map(need));
            // Bundles first: the last cent that one lacks is of more use than any other.
            needs.sort_by_key(|((is_for_bundle, _), _)| !is_for_bundle);
            for ((_, lack), place) in needs {
                // With only shares, lanes that do not ask still give back, but that is shared like income.
                rows[place].grant +=
                    purse.take(lack, if outlook.only_shares { Total::ZERO } else { purse.returned });
            }
        }
        levels
    }

    /// What makes up a stalled lane's packet, if it may have that now. No new money is advanced while a
    /// `lender_waits` that asks and has had none.
    fn advance(&self, outlook: &Outlook<'_>, row: &Row, lender_waits: bool) -> Total {
        let (usage, lane) = (&self.lanes[&row.id], &outlook.books[row.id]);
        let large = self.large_packet(lane);
        if !usage.is_stalled(outlook.now) {
            return Total::ZERO;
        }
        let packet = large.min(self.sizes.in_use());
        let top_up = |amount: Total| amount.round_to(self.decimals, Round::Up).min(row.want);
        let lack = top_up(packet).saturating_sub(usage.savings.sum);
        let lead = self.allocator.lead(Claimant::Lane(row.id)) + lack.saturating_sub(usage.unrepaid());
        let can_repay = lead.max(lack).0 <= usage.had.max(usage.part_of_income).0 / LEAD_PARTS;
        let is_needed = !usage.is_idle(outlook.now) && usage.credit < packet;
        if is_needed && can_repay && !lender_waits {
            return lack;
        }
        // What it gave up is its own, so a packet of that comes back whatever its weight.
        let own = top_up(large.min(self.sizes.within(self.sizes.narrowest)).saturating_sub(usage.credit));
        let may_keep = outlook.for_payouts == Total::ZERO || outlook.packets_go_round;
        let is_owed = own <= usage.lent && may_keep && !outlook.is_crowded_out(usage, large);
        if is_owed { own.saturating_sub(usage.savings.sum) } else { Total::ZERO }
    }

    /// Oldest first. Payouts keep their half of the income.
    fn pay_advances(&mut self, outlook: &Outlook<'_>, rows: &mut [Row], purse: &mut Purse) {
        let kept = purse.payouts.min(Total((purse.money - purse.returned).0 / 2));
        let mut queue = Vec::from_iter(rows.iter_mut().filter(|row| row.advance > Total::ZERO));
        queue.sort_by_key(|row| self.lanes[&row.id].stalls_at());
        for row in queue {
            let usage = &self.lanes[&row.id];
            row.grant = purse.take(row.advance, (purse.money - kept).round_to(self.decimals, Round::Down));
            let (want, weight) =
                (row.grant.saturating_sub(usage.unrepaid()), usage.weight(&outlook.books[row.id]));
            self.allocator.note_advance(Claim { key: Claimant::Lane(row.id), want, weight });
        }
    }

    fn demands_when_short(&self, outlook: &Outlook<'_>, is_advancing: bool) -> Vec<Demand> {
        let &Outlook { now, books, for_payouts, .. } = outlook;
        let floor = |lane: &_, usage: &_| outlook.floor(usage, self.large_packet(lane));
        let mut demands = self.demands(now, books, outlook.sum, floor);
        let is_refusing = self.lanes.values().any(|usage| usage.starved);
        let outflow: Total = self.lanes.values().map(Usage::outflow).sum();
        for (demand, (id, usage)) in demands.iter_mut().zip(&self.lanes) {
            if !books[*id].agreed {
                *demand = demand.at_most(Total::ZERO);
            }
            if is_refusing && usage.is_idle(now) {
                demand.levels[Tier::Spare as usize] = Total::ZERO;
            }
            // A lane that has its credit keeps it, until the bundle has come again.
            let level = demand.through(Tier::Customers);
            if usage.credit < level && level <= usage.credit + outlook.expected {
                demand.levels[Tier::Customers as usize] = Total::ZERO;
            }
            // With only shares, a lane that asks gives up credit for nothing but payouts and advances.
            if outlook.only_shares && for_payouts > Total::ZERO {
                demand.levels[Tier::Customers as usize] = Total::ZERO;
            } else if outlook.only_shares && !is_advancing && usage.asks(now, &books[*id]) {
                demand.held = demand.held.max(usage.credit);
            }
            // While money goes round, a lane's share adds up to a bundle. While it drains, lenders are not repaid.
            demand.turns[Tier::Traffic as usize].take_if(|turn| turn.level <= outflow || outlook.is_draining);
        }
        // No lane is left without its floor only so that another has it.
        let is_met = |(demand, usage): (&Demand, &Usage)| demand.through(Tier::Customers) <= usage.credit;
        if for_payouts == Total::ZERO && demands.iter().zip(self.lanes.values()).all(is_met) {
            for (demand, (id, usage)) in demands.iter_mut().zip(&self.lanes) {
                let lane = &books[*id];
                let floor = lane.credit_for(floor(lane, usage), self.decimals);
                demand.held = demand.held.max(lane.exposure().min(floor));
            }
        }
        demands
    }

    /// Whether a bundle waits for the lane, and what it would borrow to come no higher than `level`.
    fn need(&self, outlook: &Outlook<'_>, row: &Row, demand: &Demand, level: Total) -> (bool, Total) {
        let (usage, large) = (&self.lanes[&row.id], self.large_packet(&outlook.books[row.id]));
        let relayed = demand.turns[Tier::Traffic as usize].map(|turn| turn.level);
        let bundle =
            demand.through(Tier::Customers).max(relayed.filter(|it| *it <= level).unwrap_or_default());
        let alive = if outlook.is_crowded_out(usage, large) {
            // It claims no income, so only this brings back a floor that it has given up.
            let floor = outlook.floor(usage, large);
            (usage.lent > Total::ZERO && usage.credit + usage.credit < floor).then_some(floor)
        } else {
            (usage.is_stalled(outlook.now) && !outlook.only_bundles).then_some(large)
        };
        let most = level.saturating_sub(usage.credit).round_to(self.decimals, Round::Down);
        let lack = bundle.max(alive.unwrap_or_default()).saturating_sub(usage.credit);
        let lack = lack.round_to(self.decimals, Round::Up).min(most).min(row.want);
        (bundle > usage.credit, lack.saturating_sub(usage.savings.sum))
    }
}
