//! A maker's trades in the history, where each is found by its number.

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallow_journal::EntryKey;
use tallow_wire::WallTime;
use utoipa::ToSchema;

use super::{Numbering, entry_key};
use crate::prices::Trade;
use crate::types::history::{Activity, own_account};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TradePage {
    /// Oldest first.
    pub trades: Vec<Trade>,
    /// The `after` of the next page. It is absent if there are no more now.
    pub next: Option<u64>,
}

impl Trade {
    pub(crate) fn entry_key(number: u64) -> EntryKey {
        entry_key("trade", own_account(), &number.to_string())
    }
}

impl TradePage {
    /// Up to `limit` of the trades in a period, from those after the number `after` and up to `last`. `find` looks a
    /// key up in the history.
    pub fn read(
        mut find: impl FnMut(&EntryKey) -> io::Result<Option<Vec<u8>>>,
        (after, last): (u64, u64),
        period: Range<WallTime>,
        limit: usize,
    ) -> io::Result<Self> {
        let numbering = Numbering::of_trades(&mut find)?;
        let [mut after, last] = [after, last].map(|number| numbering.count_to(number));
        let key_of = |count| Trade::entry_key(numbering.number_of(count));
        let mut get = |count| match find(&key_of(count))?.map(|value| Activity::read(&value)) {
            Some(Ok(Activity::Trade(trade))) => Ok(Some(trade)),
            Some(Err(error)) => Err(io::Error::other(error)),
            _ => Ok(None),
        };
        // Dates rise with the numbers, and only the oldest rows can be gone.
        let mut most = last;
        while after < most {
            let middle = after + (most - after).div_ceil(2);
            match get(middle)? {
                Some(trade) if trade.at >= period.start => most = middle - 1,
                _ => after = middle,
            }
        }
        let (mut trades, end) = (Vec::new(), last.min(after.saturating_add(limit as u64)));
        for before in after..end {
            match get(before + 1)? {
                Some(trade) if trade.at >= period.end => return Ok(Self { trades, next: None }),
                trade => trades.extend(trade),
            }
        }
        Ok(Self { trades, next: (end < last).then(|| numbering.number_of(end)) })
    }
}
