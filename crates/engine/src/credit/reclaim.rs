//! Asks peers to release credit that lies above a limit, or that a payout or another lane needs.
//!
//! Only a payee can release. One that does not is counted out, and others are asked. What it withholds is stranded,
//! and it is asked for that until it has released or carried it.

use tallow_journal::Context;
use tallow_money::{Round, Total};
use tallow_wire::earliest;

use super::money::Shortage;
use super::usage::RELEASE_WITHIN;
use super::{Credit, Row};
use crate::books::{Books, Lane, LaneId};

impl Credit {
    /// Peers that are not connected are asked for what is `beyond_reach` of the others, so that the books show it.
    pub(super) fn ask_back(
        &mut self,
        cx: &mut Context<'_>,
        rows: &[Row],
        shortage: Option<Shortage>,
        beyond_reach: Total,
        books: &mut Books,
    ) -> Vec<(LaneId, Total)> {
        let (now, decimals) = (cx.now.time, self.decimals);
        let over_capital = self.committed(books).saturating_sub(self.capital.unwrap_or(Total::MAX));
        let lacking = over_capital + rows.iter().map(|row| row.lack).sum::<Total>();
        let is_refusing = self.lanes.values().any(|usage| usage.starved);
        // A draining account could never repay what idle lanes lent beyond the need, and they may wake.
        let takes_idle_credit = is_refusing && shortage.as_ref().is_some_and(|it| !it.is_draining);
        let (mut lacking, keeps) = match shortage {
            Some(shortage) => (shortage.lacking.max(lacking), shortage.levels),
            None => (lacking, vec![Total::MAX; rows.len()]),
        };
        if lacking > Total::ZERO {
            self.wake(now + RELEASE_WITHIN);
        }

        let (mut surpluses, mut asks) = (Vec::new(), Vec::new());
        for ((&id, usage), keep) in self.lanes.iter().zip(keeps) {
            lacking = lacking.saturating_sub(usage.coming_back(now));
            if now >= usage.next_ask() {
                let surplus = books[id].exposure().saturating_sub(keep.min(usage.target));
                surpluses.push((usage.is_idle(now), surplus, id));
            }
        }
        surpluses.sort_unstable_by(|a, b| b.cmp(a)); // Idle lanes lend first, since they miss it least.
        for (is_idle, surplus, id) in surpluses {
            let (lane, usage) = (&books[id], self.lanes.get_mut(&id).expect("it was just listed"));
            // Money is moved by the least that will do, since each lane in use needs its own. Capital is moved whole.
            let is_unused = if self.short { takes_idle_credit && is_idle } else { lacking > Total::ZERO };
            let spare = if is_unused { surplus } else { Total::ZERO };
            // Rounded up, or the last cent would be a third of a cent on each of three lanes.
            let needed = if lane.agreed { surplus.min(lacking) } else { beyond_reach.max(over_capital) };
            let amount = needed.max(lane.counters().withheld).round_to(decimals, Round::Up);
            let amount = amount.max(spare).max(overdue(lane));
            let amount = amount.min(lane.exposure() - lane.loss()).round_to(decimals, Round::Down);
            if amount == Total::ZERO {
                usage.drop_ask();
                continue;
            }
            if lane.agreed {
                lacking = lacking.saturating_sub(amount);
            }
            asks.push((id, lane.counters().hold_out.released + amount));
            if usage.ask_back(now, amount) {
                books.note_withheld(cx, id, amount);
            }
        }
        let owing = self
            .lanes
            .iter()
            .filter(|(id, usage)| now < usage.next_ask() || overdue(&books[**id]) >= Total::unit(decimals));
        self.due = earliest([self.due, owing.map(|(_, usage)| usage.next_ask()).min()]);
        asks
    }
}

/// What the peer holds above the lane's limit, now that it was lowered or the lane closed, or has withheld.
pub(super) fn overdue(lane: &Lane) -> Total {
    let above_limit = lane.exposure().saturating_sub(lane.allowed_hold());
    above_limit.max(lane.counters().withheld).min(lane.exposure() - lane.loss())
}
