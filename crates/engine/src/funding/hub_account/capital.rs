//! Each lane's target, and how much of the way there the capital lets it go.

use tallow_money::{Round, Total};
use tallow_wire::{Time, earliest};

use super::money::Claimant;
use super::{FIRST_RETRY, HubAccount, Row, TOP_UP_AFTER, is_low};
use crate::books::{Books, Lane};
use crate::funding::targets::{self, Demand, Tier};
use crate::funding::usage::Usage;

impl HubAccount {
    /// Each lane's demand on `sum`. No floor is under `least_floor`.
    pub(super) fn demands(
        &self,
        now: Time,
        books: &Books,
        sum: Total,
        least_floor: impl Fn(&Lane, &Usage) -> Total,
    ) -> Vec<Demand> {
        let floor = targets::floor(sum, self.lanes().filter(|id| books[*id].open_limits().is_some()).count());
        let lanes = self.lanes.iter().map(|(id, usage)| (&books[*id], usage));
        lanes
            .map(|(lane, usage)| usage.demand(now, lane, floor.max(least_floor(lane, usage)), self.decimals))
            .collect()
    }

    /// Sets each lane's target, and says how much of the way there the capital lets it go now.
    pub(super) fn wants(&mut self, now: Time, books: &Books) -> Vec<Row> {
        let all = self.top_up_all_at.take_if(|at| *at <= now).is_some();
        if all {
            let retrying =
                self.lanes.iter().any(|(id, usage)| usage.refused && books[*id].room() > Total::ZERO);
            self.retry_after = if retrying { TOP_UP_AFTER.min(self.retry_after * 2) } else { FIRST_RETRY };
            // There may be no money for this try, and so no refusal to call for the next.
            self.top_up_all_at = retrying.then_some(now + self.retry_after);
        }
        let capital = self.capital.unwrap_or(Total::MAX);
        let mut demands = self.demands(now, books, capital, |_, _| Total::ZERO);
        let targets = targets::divide(capital, &demands);

        // The second division starts from what each lane really has, so it gives out only capital that is free.
        let mut rows = Vec::with_capacity(targets.len());
        for (((&id, usage), demand), target) in self.lanes.iter_mut().zip(&mut demands).zip(targets) {
            // What a lane only keeps is no reason to fund it again.
            usage.target = target.min(demand.through(Tier::Spare));
            let spare_from = usage.spare_from().filter(|from| now < *from && self.capital.is_some());
            self.top_up_all_at = earliest([self.top_up_all_at, spare_from]);
            let needs_more = self.allocator.is_behind(Claimant::Lane(id))
                || usage.is_awaited(now)
                || is_low(usage, &books[id], self.capital, self.short);
            let is_due = all || (!usage.refused && needs_more);
            let most = if is_due { usage.target } else { usage.target.min(demand.through(Tier::Floor)) };
            *demand = Demand { held: books[id].committed(), ..demand.at_most(most) };
            rows.push(Row { id, is_due, want: Total::ZERO, grant: Total::ZERO, lack: Total::ZERO });
        }
        let levels = targets::divide(capital, &demands);
        for ((row, demand), level) in
            rows.iter_mut().zip(demands).zip(levels).filter(|((row, _), _)| row.is_due)
        {
            let (lane, usage) = (&books[row.id], &self.lanes[&row.id]);
            let level = level.min(usage.target);
            let total = lane.counters().owed + lane.counters().hold_out.released + level;
            let want = total.saturating_sub(lane.counters().hold_out.funded).min(lane.room());
            row.want = want.round_to(self.decimals, Round::Down);
            if level < demand.through(Tier::Traffic) {
                row.lack = usage.target - level;
            }
        }
        rows
    }
}
