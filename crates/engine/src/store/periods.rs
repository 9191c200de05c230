//! The node's running totals as they stood at the end of each quarter of an hour in which they changed.
//!
//! Income for a period is the difference of two of those, so periods that adjoin add up exactly.

use tallow_journal::{Context, Entry, EntryKey, Urgency};
use tallow_money::Method;
use tallow_wire::WallTime;

use super::codec::{read_whole, with_written};
use super::{Periods, Record, entry_key};
use crate::business::{Earnings, Income, IncomeStatement, Totals};
use crate::history::own_account;

/// Every time zone's midnight falls on a multiple of this.
const PERIOD_MS: u64 = 15 * 60_000;
const PERIODS_A_DAY: u64 = 96;

impl Periods {
    /// What the totals already hold belongs to no period.
    pub fn begin(cx: &mut Context<'_>, totals: &Totals) -> Self {
        let first = number(cx.now.wall).max(1);
        if !totals.is_empty() {
            write(cx, first - 1, totals);
        }
        Self { first, current: first }.recorded(cx)
    }

    pub fn is_over(&self, now: WallTime) -> bool {
        number(now).max(self.first) != self.current
    }

    pub fn close(self, cx: &mut Context<'_>, totals: &Totals) -> Self {
        if *totals != self.totals_before(cx, self.current + 1) {
            write(cx, self.current, totals);
        }
        Self { current: number(cx.now.wall).max(self.first), ..self }.recorded(cx)
    }

    /// `live` are the totals now.
    pub fn statement(&self, cx: &mut Context<'_>, period: [WallTime; 2], live: &Totals) -> IncomeStatement {
        let [(since, before), (until, after)] = period.map(|time| match number(time).max(self.first) {
            _ if time > cx.now.wall => (cx.now.wall, live.clone()),
            period => (WallTime(period * PERIOD_MS), self.totals_before(cx, period)),
        });
        let income = |(method, total): (&Method, &Earnings)| {
            let earnings = *total - before.get(method).copied().unwrap_or_default();
            Income { method: *method, earnings, net_income: earnings.net() }
        };
        IncomeStatement { since, until, methods: after.iter().map(income).collect() }
    }

    /// It looks at that day's periods, and then at each earlier day's last.
    fn totals_before(&self, cx: &mut Context<'_>, period: u64) -> Totals {
        let day = period / PERIODS_A_DAY;
        let periods = (day * PERIODS_A_DAY..period).rev().map(|period| key_of("period", period));
        let days = ((self.first - 1) / PERIODS_A_DAY..day).rev().map(|day| key_of("day", day));
        let found = periods.chain(days).find_map(|key| cx.journal.find(&key));
        found.map(|value| read_whole(&value).expect("the history holds what we wrote")).unwrap_or_default()
    }

    fn recorded(self, cx: &mut Context<'_>) -> Self {
        Record::Periods(self).append_alone(cx, Urgency::Soon);
        self
    }
}

fn number(time: WallTime) -> u64 {
    time.0 / PERIOD_MS
}

fn write(cx: &mut Context<'_>, period: u64, totals: &Totals) {
    for key in [key_of("period", period), key_of("day", period / PERIODS_A_DAY)] {
        let value = with_written(totals, <[u8]>::to_vec);
        // It has no owner, so no history or stream of events lists it.
        cx.journal.archive(Entry { key, owner: String::new(), at: cx.now.wall, value });
    }
}

fn key_of(unit: &str, number: u64) -> EntryKey {
    entry_key("income", own_account(), &format!("{unit} {number}"))
}
