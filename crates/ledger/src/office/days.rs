//! Closing a day fixes every account as it is at that moment.
//!
//! The close itself writes one row. An account's figures are *cut* just before they next change, and until then the
//! present ones are those of the close. So an idle member costs nothing.

use std::collections::BTreeMap;

use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use tallow_journal::Context;
use tallow_money::{Name, Signed, Total};
use tallow_oversight::Refusal;
use tallow_wire::{PublicKey, WallTime};
use utoipa::ToSchema;

use super::statement::LINES_PER_PAGE;
use super::{AssetDay, Date, DayLine, DayStatement, Record};
use crate::ledger::Change;
use crate::store::office::{self, Closing, Cut, Figures, Remark};
use crate::store::rows;
use crate::{Hub, Line, Posting};

const DAYS_PER_PAGE: usize = 7;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Day {
    #[schema(value_type = String, format = Date)]
    pub day: Date,
    #[schema(value_type = Option<String>, format = Date)]
    pub previous: Option<Date>,
    pub closed_at: WallTime,
    pub assets: Vec<DayTotals>,
}

/// All that the operator owed in one asset at the close.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DayTotals {
    pub asset: Name,
    pub available: Total,
    pub in_holds: Total,
    pub pending_withdrawals: Total,
    /// Their sum, which the bank should show.
    pub owed: Total,
}

impl Hub {
    pub(super) fn close(&mut self, cx: &mut Context<'_>, day: Date) -> Result<Day, Refusal> {
        if let Some(closing) = office::closing(day).find(cx) {
            return Ok(shown(day, closing));
        }
        let (count, previous) = self.ledger.office.last_day.unzip();
        // It is already tomorrow somewhere. A later day is a slip, after which no other could be closed.
        let now = Timestamp::from_millisecond(cx.now.wall.0.cast_signed()).unwrap_or(Timestamp::MAX);
        let latest = now.to_zoned(TimeZone::UTC).date().tomorrow().unwrap_or(Date::MAX);
        let fault = match previous {
            Some(last) if day < last => Some(format!("{last} is closed, so no earlier day can be")),
            _ if day > latest => Some(format!("{day} has not begun")),
            _ => cx
                .journal
                .is_restoring()
                .then(|| "no day can be closed before `tallow restore --finish`".into()),
        };
        fault.map_or(Ok(()), |cause| Err(Refusal::Invalid(cause)))?;

        let mut totals = BTreeMap::<Name, [Total; 3]>::new();
        self.ledger
            .balances()
            .for_each(|((_, asset), it)| totals.entry(asset).or_default()[0] += it.available);
        self.ledger.holds().for_each(|(id, hold)| totals.entry(id.asset).or_default()[1] += hold.locked());
        totals.iter_mut().for_each(|(asset, sums)| sums[2] = self.owed(*asset));
        let closing = Closing { number: count.unwrap_or(0) + 1, previous, at: cx.now.wall, totals };
        office::closing(day).keep(cx, &closing);
        self.record(cx, Record::Closed(closing.number, day));
        self.exits.last_close = cx.journal.flush();
        Ok(shown(day, closing))
    }

    /// A start cannot tell what the backup has while its store is down.
    pub(crate) fn note_backed_up_day(&mut self, cx: &mut Context<'_>) {
        if let Some((_, day)) = self.ledger.office.last_day
            && self.ledger.office.backed_up_day != Some(day)
            && self.doubt(cx.now.time).is_none()
            && cx.journal.backed_up(self.exits.last_close) == tallow_journal::BackedUp::Yes
        {
            self.record(cx, Record::BackedUp(day));
        }
    }

    pub(super) fn days(&self, cx: &mut Context<'_>, from: Option<Date>) -> Vec<Day> {
        let mut find = |day: Option<Date>| Some(shown(day?, office::closing(day?).find(cx)?));
        let first = find(from.or(self.ledger.office.last_day.map(|(_, day)| day)));
        std::iter::successors(first, |day| find(day.previous)).take(DAYS_PER_PAGE).collect()
    }

    pub(crate) fn cut_before(&mut self, cx: &mut Context<'_>, change: &Change) {
        let parties = match *change {
            _ if self.ledger.office.last_day.is_none() => return,
            // Only this opens an account, whose cut then says that it had none.
            Change::Post(Posting { from: None, to: Some(to), .. }) => return self.cut(cx, to),
            Change::Post(Posting { from, to, .. }) => [from, to],
            Change::Hold(id, _) => [Some(id.payer), Some(id.payee)],
            Change::Advance(key, ..) => [Some(key), None],
            _ => return,
        };
        for key in parties.into_iter().flatten() {
            if self.ledger.account(key).is_some() {
                self.cut(cx, key);
            }
        }
    }

    pub(super) fn cut(&mut self, cx: &mut Context<'_>, key: PublicKey) {
        let (last, count) = self.ledger.office.cuts.get(&key).copied().unwrap_or_default();
        if let Some((day, _)) = self.ledger.office.last_day.filter(|(day, _)| last < *day) {
            office::cut(key, count).keep(cx, &self.present_cut(key, day));
            self.record(cx, Record::Cut(key, day, count + 1));
        }
    }

    fn present_cut(&self, key: PublicKey, day: u32) -> Cut {
        let summary = self.ledger.summary(key);
        let figures = |(asset, crate::Totals { funded, released, captured, available })| {
            (asset, Figures { available, funded, released, captured, in_holds: Total::ZERO })
        };
        let mut assets = BTreeMap::from_iter(summary.assets.into_iter().map(figures));
        for (id, hold) in self.ledger.holds_after(Some(key), None).filter(|(id, _)| id.payer == key) {
            assets.entry(id.asset).or_default().in_holds += hold.locked();
        }
        Cut { day, lines: summary.lines, name: self.name_of(key), assets }
    }

    /// The account as it was at the close of the day with this number.
    fn cut_at(&self, cx: &mut Context<'_>, key: PublicKey, day: u32) -> Result<Cut, Refusal> {
        let damaged = || Refusal::NotFound("the hub's history is damaged".into());
        let mut numbers = 0..self.ledger.office.cuts.get(&key).map_or(0, |(_, count)| *count);
        let mut first_since = None;
        while !numbers.is_empty() {
            let middle = numbers.start.midpoint(numbers.end);
            match office::cut(key, middle).find(cx).ok_or_else(damaged)? {
                cut if cut.day < day => numbers.start = middle + 1,
                cut => (numbers.end, first_since) = (middle, Some(cut)),
            }
        }
        Ok(first_since.unwrap_or_else(|| self.present_cut(key, day)))
    }

    pub(super) fn day_statement(
        &self,
        cx: &mut Context<'_>,
        member: PublicKey,
        day: Date,
        page: u64,
    ) -> Result<DayStatement, Refusal> {
        let Closing { number, previous, at: closed_at, .. } =
            office::closing(day).find(cx).ok_or_else(|| {
                let last = self
                    .ledger
                    .office
                    .last_day
                    .map(|(_, last)| format!(": the last that it has closed is {last}"));
                Refusal::NotFound(format!("the hub has not closed {day}{}", last.unwrap_or_default()))
            })?;
        let key =
            self.key.as_ref().ok_or_else(|| Refusal::Invalid("this hub has no key to sign with".into()))?;
        let opening = if number == 1 { Cut::default() } else { self.cut_at(cx, member, number - 1)? };
        let closing = self.cut_at(cx, member, number)?;
        if closing.lines == 0 {
            return Err(Refusal::NotFound(format!("the account was not open when {day} was closed")));
        }
        let of_asset = |(asset, end): (&Name, &Figures)| {
            between(*asset, opening.assets.get(asset).copied().unwrap_or_default(), *end)
        };
        let mut statement = DayStatement {
            hub: key.public(),
            hub_name: self.name,
            member,
            name: closing.name,
            day,
            previous,
            closed_at,
            assets: closing.assets.iter().map(of_asset).collect(),
            line_count: closing.lines - opening.lines,
            lines: Vec::new(),
            signatures: Vec::new(),
        };
        if page >= statement.pages() {
            return Err(Refusal::NotFound(format!("its pages are 0 to {}", statement.pages() - 1)));
        }
        for number in (opening.lines + page * LINES_PER_PAGE as u64 + 1..=closing.lines).take(LINES_PER_PAGE)
        {
            let line @ Line { at, posting, memo, .. } = rows::find_line(cx.journal, member, number)
                .ok_or_else(|| Refusal::NotFound(format!("the hub no longer has line {number}")))?;
            let ((amount, counterparty), remark) =
                (line.as_seen_by(member), office::remark(member, number).find(cx));
            let reference = remark.map(Remark::into_text);
            statement.lines.push(DayLine {
                number,
                at,
                asset: posting.asset,
                amount,
                counterparty,
                memo,
                reference,
            });
        }
        Ok(statement.signed(key, page))
    }
}

fn between(asset: Name, start: Figures, end: Figures) -> AssetDay {
    let (funded, released, captured) =
        (end.funded - start.funded, end.released - start.released, end.captured - start.captured);
    let lines = Signed::from(end.available + funded) - start.available - released - captured;
    AssetDay {
        asset,
        opening: start.available,
        lines,
        funded,
        released,
        captured,
        closing: end.available,
        in_holds: end.in_holds,
    }
}

fn shown(day: Date, Closing { previous, at, totals, .. }: Closing) -> Day {
    let totals = totals.into_iter().map(|(asset, sums @ [available, in_holds, pending_withdrawals])| {
        DayTotals { asset, available, in_holds, pending_withdrawals, owed: sums.into_iter().sum() }
    });
    Day { day, previous, closed_at: at, assets: totals.collect() }
}
