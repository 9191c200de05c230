//! Deposits for accounts that the node does not have, on their way back to the hub accounts that sent them.
//!
//! A refund is a payout of [`own_account`], so it is paid exactly once. Only a few are in the outbox at a time.
//! The rest wait here, added up by sender, so that a flood of them neither grows the node nor crowds out
//! customers' payouts.

use std::collections::VecDeque;

use tallow_money::Total;

use crate::history::{Payout, PayoutState, own_account};

const MOST_IN_OUTBOX: usize = 16;
pub const MOST_WAITING: usize = 4_096;

#[derive(Default)]
pub struct Refunds {
    /// Oldest first, and one for each sender.
    waiting: VecDeque<Payout>,
    in_outbox: usize,
}

impl Refunds {
    pub fn iter(&self) -> impl Iterator<Item = &Payout> {
        self.waiting.iter()
    }

    /// What will be waiting for the sender, with this refund. `None` if there is no room for it.
    pub fn added_up(&self, refund: Payout) -> Option<Payout> {
        match self.iter().find(|earlier| earlier.to == refund.to) {
            Some(earlier) => {
                let amount = earlier.amount + refund.amount;
                (amount <= Total::MAX).then(|| Payout { amount, ..earlier.clone() })
            }
            None => (self.waiting.len() < MOST_WAITING).then_some(refund),
        }
    }

    pub fn replay(&mut self, refund: Payout) {
        match self.waiting.iter_mut().find(|earlier| earlier.to == refund.to) {
            Some(earlier) => *earlier = refund,
            None => self.waiting.push_back(refund),
        }
    }

    /// Notes a payout that enters or leaves the outbox.
    pub fn follow(&mut self, payout: &Payout) {
        if payout.account != own_account() {
            return;
        }
        if payout.state == PayoutState::Pending {
            self.waiting.pop_front_if(|refund| refund.key == payout.key);
            self.in_outbox += 1;
        } else {
            self.in_outbox -= 1;
        }
    }

    /// The one that may enter the outbox now.
    pub fn next(&self) -> Option<Payout> {
        self.waiting.front().filter(|_| self.in_outbox < MOST_IN_OUTBOX).cloned()
    }
}
