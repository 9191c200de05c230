//! The node's running totals as they stood at the end of each quarter of an hour in which they changed.
//!
//! Income for a period is the difference of two of those, so periods that adjoin add up exactly.
//!
//! When the clock goes back, either it is wrong now or it was before. So nothing that is closed is overwritten: the node
//! waits for a clock that is up to a day behind, and otherwise keeps the totals from there on under other keys.
//!
//! A clock that was wrong also leapt forward: before it went back if it was ahead, and afterwards if it was behind.
//! An outage looks like a leap too, so the one is believed that has the clock wrong for less time.

use std::ops::RangeInclusive;

use tallow_journal::{Context, Entry, EntryKey, Urgency};
use tallow_wire::WallTime;

use super::codec::{Stored, read_whole, with_written};
use super::{Periods, Record, entry_key};
use crate::business::Standing;
use crate::types::history::own_account;

/// Every time zone's midnight falls on a multiple of this.
const PERIOD_MS: u64 = 15 * 60_000;
const PERIODS_A_DAY: u64 = 96;
const MAX_TURNS: usize = 256;

/// The times that the clock went far back, oldest first. Each hides what was closed earlier from its `first` period on.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Turns {
    pub standing: Vec<Turn>,
    /// The one that the clock last came back from, and the period that it had reached.
    pub undone: Option<(Turn, u64)>,
    pub count: u32,
    /// Those of over a day that undid no turn, from and to. Each is longer than all that came after it.
    pub leaps: Vec<(u64, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Turn {
    /// Part of its keys. Zero stands for the time before any turn.
    pub number: u32,
    pub first: u64,
    /// The period that the clock left, and how far it went back, less its leaps since.
    pub from: u64,
    pub length: u64,
    /// How long the clock had been ahead, if an earlier leap can explain the turn.
    pub ahead_for: Option<u64>,
}

impl Turn {
    /// Whether that leap shows that the clock has been behind since this turn.
    fn is_undone_by(&self, from: u64, to: u64) -> bool {
        let Some(behind_for) = to.checked_sub(self.from).filter(|_| from < self.from) else { return false };
        2 * (to - from) >= self.length && self.ahead_for.is_none_or(|ahead_for| behind_for <= ahead_for)
    }
}

impl Turns {
    fn find(cx: &mut Context<'_>) -> Self {
        find(cx, key_of("turns", 0, 0)).unwrap_or_default()
    }

    /// The period that is current once the clock has moved from `current` to `to`.
    fn follow(&mut self, current: u64, to: u64) -> u64 {
        if let Some(oldest) = self.standing.iter().position(|turn| turn.is_undone_by(current, to)) {
            self.undone = Some((self.standing[oldest], current));
            self.standing.truncate(oldest);
        } else if is_far_back(to, current) {
            self.standing.iter_mut().for_each(|turn| turn.length = turn.length.saturating_sub(to - current));
            self.leaps.retain(|(from, end)| end - from > to - current);
            self.leaps.truncate(MAX_TURNS - 1);
            self.leaps.push((current, to));
        } else if is_far_back(current, to) {
            self.turn(current, to);
            return to;
        }
        current.max(to)
    }

    fn turn(&mut self, from: u64, to: u64) {
        if self.standing.len() == MAX_TURNS {
            return;
        }
        self.count += 1;
        let length = from - to;
        // Both lengths are rounded to periods.
        let leap = self.leaps.iter().rfind(|(start, end)| end - start + 1 >= length);
        let ahead_for = leap.map(|(start, _)| to.saturating_sub(*start));
        let new = Turn { number: self.count, first: to, from, length, ahead_for };
        // Or it was the leap that undid the last turn which was wrong.
        let resumed = self.undone.take().filter(|(turn, reached)| (*reached..turn.from).contains(&to));
        self.standing.push(resumed.map_or(new, |(turn, _)| Turn { from, length, ..turn }));
    }
}

impl Periods {
    /// What the totals already hold belongs to no period.
    pub fn begin(cx: &mut Context<'_>, totals: &Standing) -> Self {
        let first = number(cx.now.wall).max(1);
        if !totals.earnings.is_empty() {
            write_totals(cx, 0, first - 1, totals);
        }
        Self { first, current: first }.recorded(cx)
    }

    pub fn is_over(&self, now: WallTime) -> bool {
        let period = number(now).max(self.first);
        period > self.current || is_far_back(self.current, period)
    }

    pub fn close(self, cx: &mut Context<'_>, totals: &Standing) -> Self {
        let mut turns = Turns::find(cx);
        if *totals != self.totals_before(cx, self.current + 1) {
            write_totals(cx, turns.standing.last().map_or(0, |turn| turn.number), self.current, totals);
        }
        let before = turns.clone();
        let current = turns.follow(self.current, number(cx.now.wall).max(self.first));
        if turns != before {
            write(cx, key_of("turns", 0, 0), &turns);
        }
        Self { current, ..self }.recorded(cx)
    }

    /// The first and the last moment of the current one.
    pub fn span(&self) -> RangeInclusive<WallTime> {
        WallTime(self.current * PERIOD_MS)..=WallTime((self.current + 1) * PERIOD_MS - 1)
    }

    /// Each end of a period as it is rounded, with the totals then. `live` are the totals now.
    pub fn ends(
        &self,
        cx: &mut Context<'_>,
        period: [WallTime; 2],
        live: &Standing,
    ) -> [(WallTime, Standing); 2] {
        period.map(|time| match number(time).max(self.first) {
            _ if time > cx.now.wall => (cx.now.wall, live.clone()),
            period => (WallTime(period * PERIOD_MS), self.totals_before(cx, period)),
        })
    }

    /// It looks at that day's periods, and then at each earlier day's last.
    fn totals_before(&self, cx: &mut Context<'_>, mut period: u64) -> Standing {
        let origin = Turn { first: self.first - 1, ..Turn::default() };
        for turn in Turns::find(cx).standing.into_iter().rev().chain([origin]) {
            if period <= turn.first {
                continue;
            }
            let day = period / PERIODS_A_DAY;
            let periods = (day * PERIODS_A_DAY..period).rev().map(|it| key_of("period", turn.number, it));
            let days = (turn.first / PERIODS_A_DAY..day).rev().map(|it| key_of("day", turn.number, it));
            if let Some(totals) = periods.chain(days).find_map(|key| find(cx, key)) {
                return totals;
            }
            period = turn.first;
        }
        Standing::default()
    }

    fn recorded(self, cx: &mut Context<'_>) -> Self {
        Record::Periods(self).append_alone(cx, Urgency::Soon);
        self
    }
}

fn number(time: WallTime) -> u64 {
    time.0 / PERIOD_MS
}

fn is_far_back(from: u64, to: u64) -> bool {
    to + PERIODS_A_DAY < from
}

fn write_totals(cx: &mut Context<'_>, turn: u32, period: u64, totals: &Standing) {
    write(cx, key_of("period", turn, period), totals);
    write(cx, key_of("day", turn, period / PERIODS_A_DAY), totals);
}

fn write<'a>(cx: &mut Context<'_>, key: EntryKey, value: &impl Stored<'a>) {
    let value = with_written(value, <[u8]>::to_vec);
    // It has no owner, so no history or stream of events lists it.
    cx.journal.archive(Entry { key, owner: String::new(), at: cx.now.wall, value });
}

fn find<T: for<'a> Stored<'a>>(cx: &mut Context<'_>, key: EntryKey) -> Option<T> {
    cx.journal.find(&key).map(|value| read_whole(&value).expect("the history holds what we wrote"))
}

fn key_of(unit: &str, turn: u32, number: u64) -> EntryKey {
    let name = if turn == 0 { format!("{unit} {number}") } else { format!("{unit} {number} in turn {turn}") };
    entry_key("income", own_account(), &name)
}
