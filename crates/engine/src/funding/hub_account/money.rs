//! Divides the hub balance between payouts and top-ups, so that the hub can carry out all that is ordered.

use std::mem;
use std::time::Duration;

use tallow_money::{Round, Total};
use tallow_wire::{Time, earliest};

use super::{HubAccount, Row};
use crate::books::{Lane, LaneId};
use crate::event::Event;
use crate::funding::Parts;
use crate::funding::allocator::{Allocator, Claim};
use crate::funding::outbox::Payable;
use crate::funding::targets::{self, Demand, Tier};
use crate::funding::usage::{RELEASE_WITHIN, Usage, largest_packet};

/// How often the operator is told of a shortage.
const REMIND_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claimant {
    Payouts,
    Lane(LaneId),
}

/// What the holds must give up while the account is short.
pub(super) struct Shortage {
    pub lacking: Total,
    /// Each lane's share of all the money that there is.
    pub levels: Vec<Total>,
}

impl HubAccount {
    pub(super) fn grant(
        &mut self,
        now: Time,
        rows: &mut [Row],
        payable: &Payable,
        parts: &mut Parts<'_>,
    ) -> Option<Shortage> {
        let (decimals, returned) = (self.decimals, mem::take(&mut self.returned));
        let mut money = self.outbox.spare(payable, self.balance.available);
        let [to_pay, payouts] = self.outbox.wants(payable).map(|want| want.round_to(decimals, Round::Up));
        let top_ups = rows.iter().map(|row| row.want).sum::<Total>();
        let was_short = mem::replace(&mut self.short, payouts + top_ups > money);
        if (self.short || payable.beyond_reach > Total::ZERO) && now >= self.next_reminder {
            self.next_reminder = now + REMIND_EVERY;
            parts.events.push(Event::AccountShort {
                method: self.method,
                balance: self.balance.available,
                wanted: to_pay + payable.beyond_reach + top_ups,
            });
        }
        if !self.short {
            self.allocator = Allocator::default();
            self.lanes.values_mut().for_each(|usage| usage.lent = Total::ZERO);
            self.supply.note_plenty();
            self.outbox.set_aside(payouts);
            rows.iter_mut().for_each(|row| row.grant = row.want);
            return None;
        }

        // Payouts come first, then the node's own customers. Holds give up only what income will not soon bring.
        let books = &*parts.books;
        let in_holds: Total = self.lanes().map(|id| books[id].exposure()).sum();
        let expected = self.supply.income(now);
        let for_payouts = to_pay.saturating_sub(expected).round_to(decimals, Round::Up);
        let sum = (money + in_holds).saturating_sub(for_payouts);
        let large = |lane: &Lane| self.sizes.within(largest_packet(lane)).large;
        // Idle lanes keep a large packet's credit only as far as half of the money, and one such packet, go round.
        let idle = self.lanes.iter().filter(|(id, usage)| usage.is_idle(now) && books[**id].agreed).count();
        // That packet gives way to a refused bundle that the other half could carry.
        let refused =
            self.lanes.values().map(|usage| usage.wanted_by_anyone(now).round_to(decimals, Round::Up));
        let refused = refused.filter(|bundle| bundle.0 <= sum.0 / 2).max();
        let most =
            refused.filter(|bundle| *bundle > Total::ZERO).map_or(u128::MAX, |bundle| sum.0 - bundle.0);
        let for_idle = |lane: &Lane| Total((sum.0 / 2 + large(lane).0).min(most) / idle.max(1) as u128);
        let is_crowded_out = |lane: &Lane, usage: &Usage| usage.is_idle(now) && large(lane) > for_idle(lane);
        // A thin relay's money comes back as it is spent, but cannot give every lane a large packet. Half of it then
        // goes where bundles are refused.
        let is_draining = !self.pays_its_way();
        let agreed = || self.lanes().map(|id| &books[id]).filter(|lane| lane.agreed);
        let is_thin = !is_draining
            && Usage::mostly_relay(self.lanes.values())
            && agreed().map(large).sum::<Total>() > sum
            && self.lanes.values().any(|usage| usage.wanted_by_anyone(now) > usage.wanted_by_customers(now));
        let most_floor = if is_thin { Total(sum.0 / 2 / agreed().count() as u128) } else { Total::MAX };
        let floor = |lane: &Lane, usage: &Usage| {
            most_floor.min(if is_crowded_out(lane, usage) { for_idle(lane) } else { large(lane) })
        };
        let mut demands = self.demands(now, books, sum, floor);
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
            if usage.credit < level && level <= usage.credit + expected {
                demand.levels[Tier::Customers as usize] = Total::ZERO;
            }
            // While money goes round, a lane's share adds up to a bundle. While it drains, lenders are not repaid.
            demand.turns[Tier::Traffic as usize].take_if(|turn| turn.level <= outflow || is_draining);
        }
        // No lane is left without its floor only so that another has it.
        let is_met = |(demand, usage): (&Demand, &Usage)| demand.through(Tier::Customers) <= usage.credit;
        if for_payouts == Total::ZERO && demands.iter().zip(self.lanes.values()).all(is_met) {
            for (demand, (id, usage)) in demands.iter_mut().zip(&self.lanes) {
                let lane = &books[*id];
                demand.held =
                    demand.held.max(lane.exposure().min(lane.credit_for(floor(lane, usage), decimals)));
            }
        }
        let fair = targets::divide(sum, &demands);

        // What peers gave back goes to those for whom it was asked.
        let mut returned = returned.min(money).round_to(decimals, Round::Down);
        let (mut lacking, paid) = (for_payouts, for_payouts.min(returned));
        self.outbox.set_aside(paid);
        (returned, money, lacking) = (returned - paid, money - paid, lacking - paid);
        let mut needs = Vec::new();
        for (place, ((id, usage), demand)) in self.lanes.iter().zip(&demands).enumerate() {
            let relayed = demand.turns[Tier::Traffic as usize].map(|turn| turn.level);
            let relayed = relayed.filter(|level| *level <= fair[place]).unwrap_or_default();
            let bundle = demand.through(Tier::Customers).max(relayed);
            // A lane that is ahead of its share lives on the income, if there is one, or loans would undo the weights.
            let packets = self.sizes.within(largest_packet(&books[*id]));
            let may_borrow = !self.supply.has_income(now, packets.large)
                || usage.can_afford(packets, |loan| self.allocator.lead_after(Claimant::Lane(*id), loan));
            let stalls_at = usage.stalls_at().filter(|_| may_borrow && !is_crowded_out(&books[*id], usage));
            let alive = if stalls_at.is_some_and(|at| at <= now) { packets.large } else { Total::ZERO };
            // An idle lane that is crowded out claims no income, so only this brings back a floor that it has given up.
            let floor = floor(&books[*id], usage);
            let is_stripped = is_crowded_out(&books[*id], usage)
                && self.allocator.is_behind(Claimant::Lane(*id))
                && usage.credit + usage.credit < floor;
            let alive = if is_stripped { floor } else { alive };
            let most = fair[place].saturating_sub(usage.credit).round_to(decimals, Round::Down);
            let lack = alive.max(bundle).saturating_sub(usage.credit).round_to(decimals, Round::Up);
            needs.push((bundle <= usage.credit, place, lack.min(most).min(rows[place].want)));
            self.due = earliest([self.due, stalls_at.filter(|at| *at > now)]);
        }
        needs.sort_unstable(); // Bundles first: the last cent that one lacks is of more use than any other.
        let mut loans = Total::ZERO;
        for (_, place, lack) in needs {
            let (id, grant) = (rows[place].id, lack.min(returned));
            rows[place].grant = grant;
            if grant > Total::ZERO {
                loans += grant.saturating_sub(self.lanes[&id].lent);
                self.allocator.note_borrowed(Claimant::Lane(id), self.lanes[&id].weight(&books[id]), grant);
            }
            (returned, money, lacking) = (returned - grant, money - grant, lacking + lack - grant);
        }
        if expected > Total::ZERO {
            self.due = earliest([self.due, Some(now + RELEASE_WITHIN)]);
        }

        if loans > Total::ZERO {
            let claim = |(row, usage): (&Row, &Usage)| {
                let lane = &books[row.id];
                let want =
                    if usage.asks(now, lane) { row.want } else { row.grant }.saturating_sub(usage.lent);
                Claim::plain(Claimant::Lane(row.id), want, usage.weight(lane))
            };
            self.allocator
                .note_loans(loans, &Vec::from_iter(rows.iter().zip(self.lanes.values()).map(claim)));
        }

        // The rest is shared by weight. Payouts weigh as much as all the lanes together, so neither can starve the other.
        let lanes = || rows.iter().zip(self.lanes.values()).filter(|(row, _)| row.want > Total::ZERO);
        let is_asked_for = lanes().any(|(row, usage)| usage.asks(now, &books[row.id]) && !usage.refused);
        let claim = |(row, usage): (&Row, &Usage)| {
            let (key, lane) = (Claimant::Lane(row.id), &books[row.id]);
            // A lane that is nearly full only catches up, while any other asks.
            let is_content = is_asked_for && !usage.asks(now, lane) && usage.stalls_at().is_none();
            let most = if is_content {
                self.allocator.deficit(key).round_to(decimals, Round::Down)
            } else {
                row.want
            };
            usage.claim(now, (key, &self.allocator), lane, (row.want.min(most), decimals), &self.sizes)
        };
        let is_contended = lanes().any(|(_, usage)| !usage.is_idle(now) && !usage.refused);
        // A thin relay's income comes only through the lanes that have just spent theirs, so it goes back to those.
        let is_dry = |row: &Row, usage: &Usage| usage.credit + usage.credit < floor(&books[row.id], usage);
        let has_dry = is_thin
            && lanes().any(|(row, usage)| is_dry(row, usage) && !usage.is_idle(now) && !usage.refused);
        let waiting = lanes().filter(|(row, usage)| {
            row.grant == Total::ZERO
                && (!has_dry || is_dry(row, usage))
                && !(is_contended && is_crowded_out(&books[row.id], usage))
        });
        let mut claims: Vec<_> = waiting.map(claim).collect();
        let weight = claims.iter().fold(0, |sum: u64, claim| sum.saturating_add(claim.weight));
        let want = payouts.saturating_sub(paid);
        claims.push(Claim { overdue: Duration::MAX, ..Claim::plain(Claimant::Payouts, want, weight) });
        // A thin relay's income is only its own money coming back, and what waits at the hub earns none.
        let coming = if is_thin { self.uncaptured } else { expected };
        let grants = self.allocator.allocate(money, coming, decimals, &claims);
        let granted: Total = grants.iter().map(|(_, grant)| *grant).sum();
        // What nobody claims is as good as given back: it goes to the next need first, and is no income then.
        let is_kept = granted < claims.iter().map(|claim| claim.want).sum();
        self.returned = if is_kept { returned.saturating_sub(granted) } else { money - granted };
        let income = (granted + self.returned).saturating_sub(returned);
        // The balance that a shortage begins with will not come again.
        let income = if was_short { income } else { Total::ZERO };
        for (claimant, grant) in grants {
            match claimant {
                Claimant::Payouts => self.outbox.set_aside(grant),
                Claimant::Lane(id) => {
                    rows[rows.binary_search_by_key(&id, |row| row.id).expect("it claimed")].grant += grant;
                }
            }
        }
        self.supply.note(now, income, rows.iter().map(|row| row.grant).sum(), weight);
        Some(Shortage { lacking, levels: fair })
    }
}
