//! Bounds how fast strangers can grow this node's history without paying for it.
//!
//! Every receipt is kept for good, and so is the closing of a payment that brought nothing. Those that are worth
//! less than their asset's `dust` come out of one allowance, which mostly grows with the receipts that are not.

use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, Urgency};
use tallow_money::Method;
use tallow_wire::{Budget, Time, WallTime};

use super::allowance::Allowance;
use crate::frame::Rejection;
use crate::node::Node;
use crate::record::Record;
use crate::switch::{Passage, Upstream};

const FREE: Budget = Budget::new(1, 10_000);
const MOST_EARNED: u32 = 100_000;
/// A sender's clock may be this far behind before the closing of others' payments can close its own.
const SKEW: Duration = Duration::from_secs(30);

#[derive(Debug)]
pub(crate) struct Dust {
    allowance: Allowance,
    /// A payment that has no receipt is closed if its sender gives up by then.
    pub closed_until: WallTime,
}

impl Dust {
    pub fn new() -> Self {
        Self { allowance: Allowance::new(FREE, 1, MOST_EARNED), closed_until: WallTime(0) }
    }
}

impl Node {
    /// Whether the history has room for the receipt of what `passage` gives in `method`.
    pub(super) fn afford_receipt(
        &mut self,
        cx: &Context<'_>,
        passage: &Passage,
        method: Method,
    ) -> Result<(), Rejection> {
        let allowance = &mut self.payments.dust.allowance;
        if passage.given >= self.settings.dust_of(method.asset()) {
            allowance.earn(1);
            return Ok(());
        }
        // This node has written more for its own customer's payment already.
        let is_own = matches!(passage.upstream, Upstream::Payment { .. });
        if is_own || allowance.take(cx.now.time) { Ok(()) } else { Err(no_room()) }
    }

    /// Closes a payment that has no receipt, and returns whether that takes one. Once the allowance is spent, all
    /// that are long overdue are closed at a stroke, so a flood can delay an honest closing but not prevent it.
    pub(super) fn close_unseen(
        &mut self,
        cx: &mut Context<'_>,
        gives_up: WallTime,
    ) -> Result<bool, Rejection> {
        if self.payments.dust.allowance.take(cx.now.time) {
            return Ok(true);
        }
        if cx.now.wall.since(gives_up) < SKEW {
            return Err(no_room());
        }
        self.payments.dust.closed_until = gives_up;
        Record::ClosedUntil(gives_up).append(cx, Urgency::Now);
        Ok(false)
    }
}

fn no_room() -> Rejection {
    Rejection::new(Code::T05_RATE_LIMITED, "the receiver has had too many payments of next to nothing")
}
