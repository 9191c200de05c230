//! Which deposits the node's lost books had sent back.
//!
//! A refund comes later on the statement than its deposit. So the lines that those books may have acted on are read
//! once ahead, before any of them is booked. It takes only the statement, and begins anew on each connection.

use std::collections::{BTreeMap, BTreeSet};

use tallow_ledger::{Line, MovementKey, Posting, Trace};
use tallow_money::{Name, Total};
use tallow_wire::PublicKey;

use super::refunds::Row;
use crate::business::key_of_line;
use crate::store::{DoubtedLines, entry_key};
use crate::types::history::own_account;

/// With the asset.
type Sender = (PublicKey, Name);

#[derive(Default)]
pub struct LostRefunds {
    unread: DoubtedLines,
    /// Transfers with a memo that have not gone back so far, by line.
    transfers: BTreeMap<(Sender, u64), (Name, Total)>,
    /// Their lines, by the key that a refund would have.
    by_refund: BTreeMap<(Sender, MovementKey), (u64, Row)>,
    /// The same by their own keys, which a refund's trace names whatever the lost books called the line.
    traced: BTreeMap<(Sender, MovementKey), (u64, Row)>,
    found: BTreeSet<u64>,
}

impl LostRefunds {
    pub fn among(unread: DoubtedLines) -> Self {
        Self { unread, ..Self::default() }
    }

    /// The line after which it has yet to read.
    pub fn next(&self) -> Option<u64> {
        (self.unread.after < self.unread.last).then_some(self.unread.after)
    }

    /// Whether the line is a deposit that went back, or its refund.
    pub fn contains(&self, line: u64) -> bool {
        self.found.contains(&line)
    }

    pub fn read(&mut self, own: PublicKey, (hub, rewinds): (Name, u32), lines: &[Line]) {
        for line in lines {
            self.unread.after = line.number;
            let Posting { from: Some(from), to: Some(to), asset, amount } = line.posting else { continue };
            if to != own {
                self.note_refund((to, asset), line);
            } else if let Some(memo) = line.memo {
                let (sender, number) = ((from, asset), line.number);
                self.transfers.insert((sender, number), (memo, amount));
                for row in [Row::WithMemo(memo), Row::WithAnyMemo] {
                    let key = entry_key("payout", own_account(), &row.key(key_of_line(hub, rewinds, number)));
                    self.by_refund.insert((sender, key), (number, row));
                }
                self.traced.extend(line.trace.map(|_| ((sender, line.key), (number, Row::WithMemo(memo)))));
            }
        }
        if self.next().is_none() {
            (self.transfers, self.by_refund, self.traced) = Default::default();
        }
    }

    fn note_refund(&mut self, sender: Sender, line: &Line) {
        let first = match line.trace {
            Some(Trace::Returns(key)) => self.traced.remove(&(sender, key)),
            _ => self.by_refund.remove(&(sender, line.key)),
        };
        let Some((first, row)) = first else { return };
        let mut rest = line.posting.amount;
        // An earlier release added up whatever waited.
        for row in [row, Row::WithAnyMemo] {
            let mut taken = Vec::new();
            for (&(_, number), &(memo, amount)) in
                self.transfers.range((sender, first)..(sender, line.number))
            {
                if rest == Total::ZERO {
                    break;
                }
                if row.takes(memo) && amount <= rest {
                    taken.push(number);
                    rest -= amount;
                }
            }
            for number in taken {
                self.transfers.remove(&(sender, number));
                self.found.extend([number, line.number]);
            }
        }
    }
}
