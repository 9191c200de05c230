//! Credit for one large packet, moved from a lane that has plenty to one that has run out.
//!
//! A thin account may have no money for a lane whose reserve is spent, while hundreds lie unused in its other
//! holds. Only a payee can release, so the richest lane's peer is asked to, and the starved lane has first call
//! on what comes back. It is a small amount each time, so no lane is stripped to feed a busier one.

use std::time::Duration;

use tallow_money::{Round, Total};
use tallow_wire::Time;

use super::need::Packets;
use crate::books::LaneId;

/// How long a lane is starved before it borrows. The release and the top-up then take up to three batches.
const BORROW_AFTER: Duration = Duration::from_millis(1800);
/// How long it waits before it looks for a lender again.
const RETRY_AFTER: Duration = Duration::from_millis(600);
/// How long a peer that has not released is left alone.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// A lender keeps credit for this many large packets, and twice as many while it is pressed.
const LENDER_KEEPS: u128 = 4;
/// How long a lane counts as pressed after it was starved or refused a packet.
const PRESSED_FOR: Duration = Duration::from_secs(5);

/// One lane's part in loans, as a borrower and as a lender.
#[derive(Default)]
pub struct Loans {
    /// Set while the lane is starved.
    pub borrow_at: Option<Time>,
    pressed_until: Time,
    /// What its peer has been asked for, and has not yet released.
    asked: Option<(Time, Loan)>,
}

#[derive(Clone, Copy)]
pub struct Loan {
    pub to: LaneId,
    pub amount: Total,
}

impl Loan {
    /// What the lane lacks, and a little for the packets that it sends meanwhile.
    pub fn new(to: LaneId, credit: Total, packets: Packets, decimals: u8) -> Self {
        let amount = packets.large.saturating_sub(credit.saturating_sub(packets.ordinary));
        Self { to, amount: amount.round_to(decimals, Round::Up) }
    }
}

impl Loans {
    /// A lane is `starved` while it lacks a large packet's credit outside its reserve.
    pub fn observe(&mut self, now: Time, starved: bool, refused: bool) {
        self.borrow_at = starved.then(|| self.borrow_at.unwrap_or(now + BORROW_AFTER));
        if starved || refused {
            self.pressed_until = now + PRESSED_FOR;
        }
    }

    /// Returns when to try again.
    pub fn tried(&mut self, now: Time) -> Time {
        *self.borrow_at.insert(now + RETRY_AFTER)
    }

    /// How much of `credit` the lane could lend now.
    pub fn spare(&self, now: Time, credit: Total, large: Total) -> Total {
        if self.asked.is_some_and(|(at, _)| now < at + ASK_AGAIN_AFTER) {
            return Total::ZERO;
        }
        let packets = if now < self.pressed_until { 2 * LENDER_KEEPS } else { LENDER_KEEPS };
        credit.saturating_sub(Total(large.0 * packets))
    }

    pub fn ask(&mut self, now: Time, loan: Loan) {
        self.asked = Some((now, loan));
    }

    /// The part of a release that was asked for as a loan.
    pub fn released(&mut self, amount: Total) -> Option<Loan> {
        let (_, loan) = self.asked.take_if(|_| amount > Total::ZERO)?;
        Some(Loan { amount: loan.amount.min(amount), ..loan })
    }
}
