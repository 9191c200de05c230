//! Statements, read from the history's rows. Each row that moves money carries the balance that it left.

#[cfg(test)]
mod tests;

use std::io;

use serde::{Deserialize, Serialize};
use tallow_engine::business::Sight;
use tallow_engine::statement::{Booking, Kind};
use tallow_engine::{Activity, HistoryRow, own_account};
use tallow_journal::Entry;
use tallow_money::{Method, Name, Signed, Total};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use crate::storage::HistoryReader;

/// A page ends early after reading this many rows.
const MAX_ROWS: usize = 50_000;

/// One change of a balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Transaction {
    /// When it was booked. A payment is booked when it ends.
    pub at: WallTime,
    pub account: Name,
    pub method: Method,
    pub kind: Kind,
    /// Its key, or a receipt's id.
    pub reference: String,
    pub description: String,
    pub counterparty: String,
    /// Below zero if money left the account.
    pub amount: Signed,
    /// The part of `amount` that was the operator's fee.
    pub fee: Total,
    /// Afterwards. In the list of all accounts, what the first release booked has none.
    pub balance: Option<Signed>,
}

/// How far a statement has been read, from its end backwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bookmark {
    pub opening: Signed,
    pub closing: Signed,
    /// The account's last row before the period. Any other place would tell its owner of others' business.
    pub earlier: Option<u64>,
    /// The row to go on with. The balance and the time are those at which the lines so far begin.
    pub row: Option<u64>,
    pub balance: Signed,
    pub at: WallTime,
    /// The first release's rows have been reached, so `balance` is their sum.
    pub is_summed: bool,
}

/// One account's rows in one method.
pub struct Ledger<'a> {
    pub history: &'a HistoryReader,
    pub account: Name,
    pub method: Method,
    pub sight: Sight,
}

/// What a row did to a balance.
struct Change {
    activity: Activity,
    amount: Signed,
    balance: Option<Signed>,
}

impl Change {
    /// Of the first release's rows, a receipt's stand each for what it added, and otherwise the last for all.
    fn of(history: &HistoryReader, offset: u64, entry: &Entry, sight: Sight) -> io::Result<Option<Self>> {
        let HistoryRow { activity, booking, .. } =
            HistoryRow::open(&entry.value, &history.day_keys()).map_err(io::Error::other)?;
        let is_old = |entry: &Entry| HistoryRow::predates_bookings(&entry.value);
        let (amount, balance) = match booking {
            Some(Booking { change, balance }) => (change, Some(balance)),
            None if is_old(entry) && activity.kind() == Kind::Received => {
                let earlier = history.replaced_by(offset)?.map(|earlier| Activity::read(&earlier.value));
                let before = earlier.transpose().map_err(io::Error::other)?.map(|it| it.total_change());
                (activity.total_change() - before.unwrap_or_default(), None)
            }
            None if is_old(entry) && history.is_last_version((offset, entry), is_old)? => {
                (activity.total_change(), None)
            }
            None => return Ok(None),
        };
        Ok(Some(Self { activity: sight.of(activity.into_owned()), amount, balance }))
    }
}

impl Ledger<'_> {
    pub fn open(&self, since: WallTime, until: WallTime) -> io::Result<Bookmark> {
        let owner = self.account.as_str();
        let start = self.history.place_of(since)?;
        let row = self.history.last_before(owner, self.history.place_of(until)?.max(start))?;
        let earlier = self.history.last_before(owner, start)?;
        let opening = self.balance_after(earlier)?;
        let closing = self.balance_after(row)?;
        Ok(Bookmark { opening, closing, earlier, row, balance: closing, at: until, is_summed: false })
    }

    /// About `limit` lines, newest first, and where the next page begins.
    pub fn page(&self, mut mark: Bookmark, limit: usize) -> io::Result<(Vec<Transaction>, Option<Bookmark>)> {
        let (mut lines, mut chain) = (Vec::<Transaction>::new(), self.history.chain(mark.row));
        let (mut last_key, mut rows) = (None, 0);
        while chain.next > mark.earlier {
            if lines.len() >= limit || rows == MAX_ROWS {
                return Ok((lines, Some(Bookmark { row: chain.next, ..mark })));
            }
            rows += 1;
            let (offset, entry) = chain.next().expect("there is a next row")?;
            let Some(change) = self.change(offset, &entry)? else { continue };
            let after = match change.balance {
                Some(balance) => balance,
                // Packets cannot be dated among those rows, so all of them stand after the last.
                None if !std::mem::replace(&mut mark.is_summed, true) => self.balance_after(Some(offset))?,
                None => mark.balance,
            };
            if let Some(packets) = self.packets(mark.at, after, mark.balance) {
                lines.push(packets);
                last_key = None;
            }
            (mark.balance, mark.at) = (after - change.amount, entry.at);
            if change.amount == Signed::ZERO {
                continue;
            }
            let is_same = last_key.replace(entry.key) == Some(entry.key);
            match lines.last_mut() {
                // A payment that came in pieces has a row for each.
                Some(line) if is_same && line.kind == Kind::Received => line.amount += change.amount,
                _ => lines.push(self.line(entry.at, &change.activity, change.amount, Some(after))),
            }
        }
        lines.extend(self.packets(mark.at, mark.opening, mark.balance));
        Ok((lines, None))
    }

    fn balance_after(&self, row: Option<u64>) -> io::Result<Signed> {
        let mut sum = Signed::ZERO;
        for row in self.history.chain(row) {
            let (offset, entry) = row?;
            match self.change(offset, &entry)? {
                Some(Change { balance: Some(balance), .. }) => return Ok(balance),
                Some(Change { amount, .. }) => sum += amount,
                None => {}
            }
        }
        Ok(sum)
    }

    fn change(&self, offset: u64, entry: &Entry) -> io::Result<Option<Change>> {
        let is_ours = |change: &Change| change.activity.balance() == Some((self.account, self.method));
        Ok(Change::of(self.history, offset, entry, self.sight)?.filter(is_ours))
    }

    /// Only packets move a balance between two rows.
    fn packets(&self, at: WallTime, before: Signed, after: Signed) -> Option<Transaction> {
        let packets = Activity::Packets(self.account, self.method);
        (before != after).then(|| self.line(at, &packets, after - before, Some(after)))
    }

    fn line(&self, at: WallTime, what: &Activity, amount: Signed, balance: Option<Signed>) -> Transaction {
        Transaction {
            at,
            account: self.account,
            method: self.method,
            kind: what.kind(),
            reference: what.reference(),
            description: what.description().into(),
            counterparty: what.counterparty(),
            amount,
            fee: if let Activity::Sent(payment) = what { payment.fee } else { Total::ZERO },
            balance,
        }
    }
}

/// About `limit` of all accounts' lines between two places in the history, oldest first, and the next page's place.
pub fn of_all_accounts(
    history: &HistoryReader,
    (mut place, end): (u64, u64),
    limit: usize,
    sight: Sight,
) -> io::Result<(Vec<Transaction>, Option<u64>)> {
    let (mut lines, mut rows, own) = (Vec::new(), 0, own_account());
    while place < end {
        for (entry, next) in history.after(place, None)?.entries {
            if place >= end || lines.len() >= limit || rows == MAX_ROWS {
                return Ok((lines, (place < end).then_some(place)));
            }
            let offset = std::mem::replace(&mut place, next);
            rows += 1;
            if entry.owner.parse::<Name>().is_ok_and(|owner| owner != own)
                && let Some(Change { activity, amount, balance }) =
                    Change::of(history, offset, &entry, sight)?
                && let Some((account, method)) = activity.balance()
            {
                let ledger = Ledger { history, account, method, sight };
                if let Some(balance) = balance {
                    let before = ledger.balance_after(history.previous(offset)?)?;
                    lines.extend(ledger.packets(entry.at, before, balance - amount));
                }
                lines.extend(
                    (amount != Signed::ZERO).then(|| ledger.line(entry.at, &activity, amount, balance)),
                );
            }
        }
    }
    Ok((lines, None))
}
