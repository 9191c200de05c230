//! Asks peers to release credit that lies above a limit, or that a payout or another lane needs.
//!
//! Only a payee can release. One that does not is counted out for a while, and others are asked.

use tallow_money::{Round, Total};
use tallow_wire::{Time, earliest};

use super::money::Shortage;
use super::{HubAccount, Row};
use crate::books::Lane;
use crate::funding::Parts;
use crate::funding::usage::RELEASE_WITHIN;

impl HubAccount {
    pub(super) fn ask_back(
        &mut self,
        now: Time,
        rows: &[Row],
        shortage: Option<Shortage>,
        parts: &mut Parts<'_>,
    ) {
        let books = &*parts.books;
        let over_capital = self.committed(books).saturating_sub(self.capital.unwrap_or(Total::MAX));
        let lacking = over_capital + rows.iter().map(|row| row.lack).sum::<Total>();
        let is_refusing = self.lanes.values().any(|usage| usage.starved);
        let (mut lacking, keeps) = match shortage {
            Some(shortage) => (shortage.lacking.max(lacking), shortage.levels),
            None => (lacking, vec![Total::MAX; rows.len()]),
        };
        if lacking > Total::ZERO {
            self.wake(now + RELEASE_WITHIN);
        }

        let mut surpluses = Vec::new();
        for ((&id, usage), keep) in self.lanes.iter_mut().zip(keeps) {
            lacking = lacking.saturating_sub(usage.coming_back(now));
            let surplus = books[id].exposure().saturating_sub(keep.min(usage.target));
            match surplus.round_to(self.decimals, Round::Down) {
                _ if now < usage.next_ask() => {}
                Total::ZERO => usage.drop_ask(),
                surplus => surpluses.push((surplus, id)),
            }
        }
        surpluses.sort_unstable_by(|a, b| b.cmp(a));
        for (surplus, id) in surpluses {
            let usage = self.lanes.get_mut(&id).expect("it was just listed");
            // Money is moved by the least that will do, since each lane in use needs its own. Capital is moved whole.
            let is_unused =
                if self.short { is_refusing && usage.is_idle(now) } else { lacking > Total::ZERO };
            let amount = if is_unused { surplus } else { surplus.min(lacking) }.max(excess(&books[id]));
            if amount >= Total::unit(self.decimals) {
                lacking = lacking.saturating_sub(amount);
                parts.ask_release.push((id, usage.ask_back(now, amount)));
            }
        }
        let overfunded =
            self.lanes.iter().filter(|(id, _)| excess(&books[**id]) >= Total::unit(self.decimals));
        self.due = earliest([self.due, overfunded.map(|(_, usage)| usage.next_ask()).min()]);
    }
}

/// What the peer holds above the lane's limit, now that it was lowered or the lane closed.
pub(super) fn excess(lane: &Lane) -> Total {
    let hold_limit = lane.limits.map_or(Total::ZERO, |limits| limits.hold);
    lane.exposure().saturating_sub(hold_limit.max(lane.loss()))
}
