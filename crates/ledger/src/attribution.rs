//! Counts a deposit for a node's customer as the node's, though it is booked through the operator's account.
//!
//! It follows each operator's statement, so that what earlier releases booked is counted as new deposits are. Nodes are
//! still told only of the money that came to their own account, which their books count as the operator's.

use tallow_journal::Context;
use tallow_money::{Name, Signed};
use tallow_wire::PublicKey;

use crate::ledger::{Change, Outside};
use crate::store::rows;
use crate::{Hub, Line, Posting};

const LINES_PER_ROUND: u64 = 1024;

impl Hub {
    /// An operator's key, and the lines of its statement after which and up to which it has yet to be followed.
    pub(crate) fn unattributed(&self) -> Option<(PublicKey, u64, u64)> {
        self.ledger.operators().iter().find_map(|key| {
            let (done, lines) = (self.ledger.attributed(*key), self.ledger.account(*key)?.lines);
            (done < lines).then_some((*key, done, lines))
        })
    }

    /// Does a round's share.
    pub(crate) fn attribute(&mut self, cx: &mut Context<'_>) {
        let Some((operator, done, lines)) = self.unattributed() else { return };
        let (last, mut before) =
            (lines.min(done + LINES_PER_ROUND), rows::find_line(cx.journal, operator, done));
        for number in done + 1..=last {
            let line = rows::find_line(cx.journal, operator, number);
            if let Some((node, asset, outside)) =
                before.zip(line).and_then(|pair| passed_through(operator, pair))
            {
                let back = Outside {
                    deposited: Signed::ZERO - outside.deposited,
                    withdrawn: Signed::ZERO - outside.withdrawn,
                };
                for change in
                    [Change::Attribute(node, asset, outside), Change::Attribute(operator, asset, back)]
                {
                    self.write(cx, change).expect("it moves no money");
                }
            }
            before = line;
        }
        self.write(cx, Change::Attributed(operator, last)).expect("it moves no money");
    }
}

/// Whose money these two lines took straight in or out through the operator's account, if any.
fn passed_through(operator: PublicKey, (first, second): (Line, Line)) -> Option<(PublicKey, Name, Outside)> {
    let Posting { asset, amount, .. } = first.posting;
    if (second.posting.asset, second.posting.amount) != (asset, amount) {
        return None;
    }
    let (node, outside) = match [first.posting.from, first.posting.to, second.posting.from, second.posting.to]
    {
        [None, _, Some(from), Some(node)] if from == operator => {
            (node, Outside { deposited: amount.into(), ..Outside::default() })
        }
        [Some(node), Some(to), _, None] if to == operator && first.key == second.key => {
            (node, Outside { withdrawn: amount.into(), ..Outside::default() })
        }
        _ => return None,
    };
    Some((node, asset, outside))
}
