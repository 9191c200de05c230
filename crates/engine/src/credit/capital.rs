//! Each lane's target, and how much of the way there the capital lets it go.

use tallow_money::{Round, Total};
use tallow_wire::{Time, earliest};

use super::targets::{self, Demand, Tier};
use super::usage::Usage;
use super::{Credit, FIRST_RETRY, Row, TOP_UP_AFTER, is_low};
use crate::books::{Books, Lane, LaneId};

impl Credit {
    /// Each lane's demand on `sum`. No floor is under `least_floor`.
    pub(super) fn demands(
        &self,
        now: Time,
        books: &Books,
        sum: Total,
        least_floor: impl Fn(&Lane, &Usage) -> Total,
    ) -> Vec<Demand> {
        let floor = self.even_floor(books, sum);
        let lanes = self.lanes.iter().map(|(id, usage)| (&books[*id], usage));
        lanes
            .map(|(lane, usage)| usage.demand(now, lane, floor.max(least_floor(lane, usage)), self.decimals))
            .collect()
    }

    /// A lane shares in a short account only while it is well under its target. So that must be no less than its part
    /// of the capital by weight, though the lane be new, or others hold more than theirs.
    fn raise_to_parts(&self, capital: Total, books: &Books, demands: &mut [Demand], targets: &mut [Total]) {
        let floor = self.even_floor(books, capital);
        let by_weight = |(id, demand): (LaneId, &Demand)| {
            let hold = books[id].open_limits().map_or(Total::ZERO, |limits| limits.hold);
            let levels = [Total::ZERO, floor.min(hold), Total::ZERO, hold];
            Demand { levels, weight: demand.weight, ..Demand::default() }
        };
        let parts = targets::divide(capital, &Vec::from_iter(self.lanes().zip(&*demands).map(by_weight)));
        for (place, _) in self.lanes.values().enumerate().filter(|(_, usage)| usage.was_ever_used()) {
            let spare = &mut demands[place].levels[Tier::Spare as usize];
            (*spare, targets[place]) = (parts[place].max(*spare), parts[place].max(targets[place]));
        }
    }

    fn even_floor(&self, books: &Books, sum: Total) -> Total {
        targets::floor(sum, self.lanes().filter(|id| books[*id].open_limits().is_some()).count())
    }

    /// Sets each lane's target, and says how much of the way there the capital lets it go now.
    pub(super) fn wants(&mut self, now: Time, books: &Books, balance: Total) -> Vec<Row> {
        let all = self.top_up_all_at.take_if(|at| *at <= now).is_some();
        if all {
            let retrying =
                self.lanes.iter().any(|(id, usage)| usage.refused && books[*id].room() > Total::ZERO);
            self.retry_after = if retrying { TOP_UP_AFTER.min(self.retry_after * 2) } else { FIRST_RETRY };
            // There may be no money for this try, and so no refusal to call for the next.
            self.top_up_all_at = retrying.then_some(now + self.retry_after);
        }
        let capital = self.capital.unwrap_or(Total::MAX);
        let room = self.lanes().map(|id| books[id].room()).sum::<Total>();
        self.lacks_capital = room.min(capital.saturating_sub(self.committed(books))) > balance;
        let is_tight = self.is_tight();
        let mut demands = self.demands(now, books, capital, |_, _| Total::ZERO);
        let mut targets = targets::divide(capital, &demands);
        if is_tight && self.capital.is_some() {
            self.raise_to_parts(capital, books, &mut demands, &mut targets);
        }

        // The second division starts from what each lane really has, so it gives out only capital that is free.
        let mut rows = Vec::with_capacity(targets.len());
        for (((&id, usage), demand), target) in self.lanes.iter_mut().zip(&mut demands).zip(targets) {
            // What a lane only keeps is no reason to fund it again.
            usage.target = target.min(demand.through(Tier::Spare));
            let spare_from = usage.spare_from().filter(|from| now < *from && self.capital.is_some());
            self.top_up_all_at = earliest([self.top_up_all_at, spare_from]);
            let needs_more = usage.lent > Total::ZERO
                || usage.is_awaited(now)
                || is_low(usage, &books[id], self.capital, is_tight);
            let is_due = all || (!usage.refused && needs_more);
            let most = if is_due { usage.target } else { usage.target.min(demand.through(Tier::Floor)) };
            *demand = Demand { held: books[id].committed(), ..demand.at_most(most) };
            let [want, grant, advance, lack] = [Total::ZERO; 4];
            rows.push(Row { id, is_due, want, grant, advance, has_borrowed: false, lack });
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
