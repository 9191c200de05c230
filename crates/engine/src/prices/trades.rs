//! A maker's trades: its swaps, summed by second and pair.
//!
//! A swap only adds to sums in memory, as its replay does again. So it costs no record of its own, and the sums that
//! become rows of the history have each swap once.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Total};
use tallow_wire::{Now, Time, WallTime};
use utoipa::ToSchema;

use super::Prices;
use super::risk::{Fill, worth};

const SECOND_MS: u64 = 1000;

/// Swaps of one pair that were fulfilled in one second. `bought`, `sold` and `spread` add up to those of the income.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Trade {
    /// From 1. Only a restore leaves a gap.
    pub number: u64,
    /// The start of that second.
    pub at: WallTime,
    pub from: Method,
    pub to: Method,
    /// How many bundles it sums.
    pub swaps: u64,
    /// What the maker took in `from`, after any fee for forwarding.
    pub bought: Total,
    /// What that was worth in `to`, at the mid prices.
    pub sold: Total,
    /// What the maker kept of `sold`. It paid out the rest.
    pub spread: Total,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Trades {
    /// The number that the next row follows.
    pub listed: u64,
    /// The second of the open sums, or else of the last row.
    pub at: WallTime,
    pub open: BTreeMap<(Method, Method), OpenTrade>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct OpenTrade {
    pub swaps: u64,
    pub bought: Total,
    pub sold: Total,
    pub spread: Total,
}

impl Trade {
    /// Whose history lists them. It is not a name that an account can have.
    pub const OWNER: &str = "#trades";

    pub fn paid(&self) -> Total {
        self.sold.saturating_sub(self.spread)
    }
}

impl Trades {
    pub(super) fn add(&mut self, fill: &Fill) {
        let open = self.open.entry((fill.from, fill.to)).or_default();
        open.swaps += 1;
        open.bought += fill.taken;
        open.sold += fill.given.total() + fill.spread;
        open.spread += fill.spread;
    }

    /// Dates sums that have just been opened, and gives the end of their second.
    pub(super) fn date(&mut self, now: Now) -> Time {
        let past_ms = now.wall.0 % SECOND_MS;
        self.at = self.at.max(WallTime(now.wall.0 - past_ms));
        now.time + Duration::from_millis(SECOND_MS - past_ms)
    }
}

impl Prices {
    /// Call it at each start. Before the first, no swap is summed: an earlier release's log has only its last ones.
    pub fn begin_trades(&mut self) {
        let risk = &mut self.maker.risk;
        risk.unsaved |= risk.positions.desk.trades.is_none();
        risk.positions.desk.trades.get_or_insert_default();
        self.maker.trades_due = Some(Time(0));
    }

    pub fn last_trade(&self) -> u64 {
        self.maker.risk.positions.desk.trades.as_ref().map_or(0, |trades| trades.listed)
    }

    /// What [`Prices::last_trade`] will be once the open ones are closed.
    pub(crate) fn last_open_trade(&self) -> u64 {
        self.maker.risk.positions.desk.trades.as_ref().map_or(0, |it| it.listed + it.open.len() as u64)
    }

    pub(crate) fn number_trades_after(&mut self, number: u64) {
        self.maker.risk.positions.desk.trades.get_or_insert_default().listed = number;
        self.maker.risk.unsaved = true;
    }

    pub fn are_trades_due(&self, now: Time) -> bool {
        self.maker.trades_due.is_some_and(|due| due <= now)
    }

    /// Archive them in the round whose [`Prices::poll`] comes next. Whatever the clock did, they are dated within the
    /// `period` whose income has them.
    pub fn close_trades(&mut self, period: RangeInclusive<WallTime>) -> Vec<Trade> {
        self.maker.trades_due = None;
        let risk = &mut self.maker.risk;
        let Some(trades) = risk.positions.desk.trades.as_mut().filter(|it| !it.open.is_empty()) else {
            return Vec::new();
        };
        trades.at = trades.at.clamp(*period.start(), *period.end());
        let closed =
            Vec::from_iter(std::mem::take(&mut trades.open).into_iter().map(|((from, to), open)| {
                let OpenTrade { swaps, bought, sold, spread } = open;
                trades.listed += 1;
                Trade { number: trades.listed, at: trades.at, from, to, swaps, bought, sold, spread }
            }));
        for trade in &closed {
            let value = risk.mark(trade.to.asset()).map_or(Total::ZERO, |mark| worth(trade.spread, mark));
            risk.positions.made().into_iter().for_each(|made| made.spread += value);
        }
        risk.unsaved = true;
        closed
    }
}
