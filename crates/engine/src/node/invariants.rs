//! What must be true of a node between any two rounds. It takes time in proportion to the state, so only tests ask.

use std::collections::BTreeSet;
use std::fmt;

use tallow_journal::Machine;

use super::Node;
use crate::prices;
use crate::recount::Recount;
use crate::store::{FundingRecord, HubProgress, Record};
use crate::types::history::Payment;

impl Node {
    /// Adds up reserves, loads, flights, positions and money from their sources, and names the first total that differs.
    pub fn check_invariants(&self) -> Result<(), String> {
        let mut sums = Recount::default();
        self.switch.recount(&mut sums)?;
        self.payments.recount(&mut sums)?;
        self.books.check(&sums)?;
        self.accounts.check(&sums)?;
        self.prices.check(&sums)?;
        self.recount_money()
    }

    /// `replayed` has been given every record that this node replayed or has appended. Both must then write the
    /// same checkpoint, but for what a restart is meant to forget.
    pub fn check_replay(&self, replayed: &Self) -> Result<(), String> {
        let [live, replayed] = [self, replayed].map(|node| {
            let mut records = BTreeSet::new();
            node.checkpoint(&mut |record| records.extend(Lasting::of(record)));
            records
        });
        match (replayed.difference(&live).next(), live.difference(&replayed).next()) {
            (None, None) => Ok(()),
            (gained, lost) => Err(format!("a replay would have {gained:?} in place of {lost:?}")),
        }
    }
}

/// A checkpoint's record, without what changes in memory and is journalled only with the next change that matters.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Lasting {
    Record(Vec<u8>),
    /// What its tries and its receiver have shown is found out again, so this is only what its account is charged.
    Payment(String),
}

impl Lasting {
    fn of(bytes: &[u8]) -> Option<Self> {
        let record = match Record::read(bytes).expect("it was just written") {
            // A replay keeps answers that the peer has had, and fees that a lower one has replaced.
            Record::Kept(..) | Record::LowFee(_) => return None,
            Record::Funding(FundingRecord::Progress(_, it)) if it == HubProgress::default() => return None,
            Record::Funding(FundingRecord::Progress(hub, it)) => {
                Record::Funding(FundingRecord::Progress(hub, HubProgress { confirmed: 0, mark: None, ..it }))
            }
            Record::Prices(prices::Record::Positions(mut it)) => {
                it.assets.retain(|_, held| (held.quantity, held.value) != (0, 0));
                it.assets.values_mut().for_each(|held| held.mark = None);
                Record::Prices(prices::Record::Positions(it))
            }
            Record::Payment(it) => {
                let Payment { order, state, sent, written_off, fee, cancelled, .. } = &it.payment;
                return Some(Self::Payment(format!(
                    "{}/{}: {state:?}, cancelled: {cancelled}, {sent} sent, {written_off} written off, a fee of {fee}",
                    order.account, order.key
                )));
            }
            _ => return Some(Self::Record(bytes.into())),
        };
        Some(Self::Record(record.with_bytes(<[u8]>::to_vec)))
    }
}

impl fmt::Debug for Lasting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Record(bytes) => Record::read(bytes).fmt(f),
            Self::Payment(words) => f.write_str(words),
        }
    }
}
