//! A queue of refunds on the disk, for those that find no room in memory and must not be added up.

use tallow_journal::{Context, Entry, EntryKey, Urgency};
use tallow_money::Method;

use super::codec::{read_whole, with_written};
use super::{FundingRecord, Record, Spill, entry_key};
use crate::types::history::{Payout, own_account};

impl Spill {
    pub fn is_empty(&self) -> bool {
        self.first == self.end
    }

    pub fn push(&mut self, cx: &mut Context<'_>, refund: &Payout) {
        let (key, value) = (key_of(refund.method, self.end), with_written(refund, <[u8]>::to_vec));
        cx.journal.archive(Entry { key, owner: String::new(), at: cx.now.wall, value });
        (self.end, self.total) = (self.end + 1, self.total + refund.amount);
        self.record(cx, refund.method);
    }

    pub fn pop_if(
        &mut self,
        cx: &mut Context<'_>,
        method: Method,
        fits: impl Fn(&Payout) -> bool,
    ) -> Option<Payout> {
        if self.is_empty() {
            return None;
        }
        let value = cx.journal.find(&key_of(method, self.first)).expect("a row commits with its number");
        let refund = Some(read_whole(&value).expect("the history holds what we wrote")).filter(fits)?;
        (self.first, self.total) = (self.first + 1, self.total - refund.amount);
        self.record(cx, method);
        Some(refund)
    }

    fn record(&self, cx: &mut Context<'_>, method: Method) {
        Record::Funding(FundingRecord::Spill(method, *self)).append(cx, Urgency::Now);
    }
}

fn key_of(method: Method, number: u64) -> EntryKey {
    entry_key("spill", own_account(), &format!("{method} {number}"))
}
