//! What each request of a business must do, with no network, journal or clock.

use std::collections::BTreeMap;

use tallow_engine::business::{Id, InvoiceState};
use tallow_money::Total;
use tallow_wire::WallTime;

use crate::sim::world::desk::Who;

#[derive(Clone, Copy, Debug, Default)]
pub struct Customer {
    pub balance: Total,
    pub closed: bool,
    pub frozen: bool,
    pub screened: bool,
    /// The fixed part. It comes with a share of 1%.
    pub fee: Option<Total>,
}

/// A payment that has reached an account, or its review.
#[derive(Clone, Debug)]
pub struct Arrival {
    pub id: Id,
    pub from: Who,
    pub to: Who,
    pub amount: Total,
    pub invoice: Option<usize>,
    /// Those that have ended, of its refund or its return. A review that has one is returning.
    pub tries: Vec<Try>,
}

#[derive(Clone, Copy, Debug)]
pub struct Try {
    pub to: Who,
    pub sent: Total,
    pub written_off: Total,
}

#[derive(Clone, Copy, Debug)]
pub struct Bill {
    pub id: Id,
    pub owner: Who,
    pub amount: Total,
    /// Never `Expired`, which only the clock says.
    pub state: InvoiceState,
    pub expires_at: WallTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Refused,
    Failed,
    /// Unless a fault stops it.
    Paid,
    /// Paid or failed.
    Taken,
}

#[derive(Default)]
pub struct Model {
    pub customers: BTreeMap<Who, Customer>,
    /// Those that have not been refunded.
    pub receipts: Vec<Arrival>,
    /// Those that are held or returning.
    pub reviews: Vec<Arrival>,
    pub bills: Vec<Bill>,
}

impl Customer {
    /// Taken from `amount`.
    pub fn fee_of(&self, amount: Total) -> Total {
        self.fee.map_or(Total::ZERO, |fixed| fixed + Total(amount.0.div_ceil(100)))
    }

    /// Added to what an exact payment has cost.
    pub fn fee_on(&self, cost: Total) -> Total {
        self.fee.map_or(Total::ZERO, |fixed| Total(((cost + fixed).0 * 100).div_ceil(99) - cost.0))
    }
}

impl Arrival {
    /// What has yet to go back.
    pub fn unsent(&self) -> Total {
        self.amount - self.tries.iter().map(|it| it.sent).sum::<Total>()
    }

    /// What was written off may have arrived, so it goes again only to another address.
    pub fn left_for(&self, to: Who) -> Total {
        self.unsent()
            .saturating_sub(self.tries.iter().filter(|it| it.to == to).map(|it| it.written_off).sum())
    }
}

impl Bill {
    pub fn state_at(&self, now: WallTime) -> InvoiceState {
        if self.state == InvoiceState::Open && now >= self.expires_at {
            InvoiceState::Expired
        } else {
            self.state
        }
    }
}

impl Model {
    pub fn of(&mut self, who: Who) -> &mut Customer {
        self.customers.entry(who).or_default()
    }

    /// Of a payment of `amount`, which for an invoice is the most that it may cost.
    pub fn outcome(&self, from: Who, to: Who, amount: Total, invoice: Option<usize>) -> Outcome {
        let (payer, bill) = (self.customers[&from], invoice.map(|index| self.bills[index]));
        if payer.closed || payer.frozen || payer.balance < amount || payer.fee_of(amount) >= amount {
            Outcome::Refused
        } else if self.customers[&to].closed || bill.is_some_and(|it| it.state != InvoiceState::Open) {
            Outcome::Failed
        } else {
            Outcome::Paid
        }
    }

    pub fn arrive(&mut self, arrival: Arrival) {
        if self.customers[&arrival.to].screened {
            self.mark(arrival.invoice, InvoiceState::Processing);
            self.reviews.push(arrival);
        } else {
            self.credit(arrival);
        }
    }

    pub fn credit(&mut self, arrival: Arrival) {
        self.of(arrival.to).balance += arrival.amount;
        self.mark(arrival.invoice, InvoiceState::Paid);
        self.receipts.push(arrival);
    }

    pub fn mark(&mut self, invoice: Option<usize>, state: InvoiceState) {
        if let Some(index) = invoice {
            self.bills[index].state = state;
        }
    }

    pub fn held_for(&self, who: Who) -> Total {
        self.reviews.iter().filter(|it| it.to == who && it.tries.is_empty()).map(|it| it.amount).sum()
    }
}
