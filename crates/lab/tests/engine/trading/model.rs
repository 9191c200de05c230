//! What each request of a business must do, with no network, journal or clock.

use std::collections::BTreeMap;

use tallow_engine::business::{Id, InvoiceState};
use tallow_money::{Name, Total};

/// A node, and an account there.
pub type Who = (usize, Name);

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
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub id: Id,
    pub from: Who,
    pub to: Who,
    pub amount: Total,
    pub invoice: Option<usize>,
    /// The operator has begun to return it.
    pub returning: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Bill {
    pub id: Id,
    pub owner: Who,
    pub amount: Total,
    pub state: InvoiceState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Refused,
    Failed,
    Paid { delivered: Total, fee: Total },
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

impl Model {
    pub fn of(&mut self, who: Who) -> &mut Customer {
        self.customers.entry(who).or_default()
    }

    /// Of a payment of `amount`, which for an invoice is the most that it may cost.
    pub fn outcome(&self, from: Who, to: Who, amount: Total, invoice: Option<usize>) -> Outcome {
        let (payer, bill) = (self.customers[&from], invoice.map(|index| self.bills[index]));
        let fee = payer.fee.map_or(Total::ZERO, |fixed| fixed + Total(amount.0.div_ceil(100)));
        if payer.closed || payer.frozen || payer.balance < amount || fee >= amount {
            Outcome::Refused
        } else if self.customers[&to].closed || bill.is_some_and(|it| it.state != InvoiceState::Open) {
            Outcome::Failed
        } else if let Some(Bill { amount, .. }) = bill {
            let on_top = |fixed: Total| Total(((amount + fixed).0 * 100).div_ceil(99) - amount.0);
            Outcome::Paid { delivered: amount, fee: payer.fee.map_or(Total::ZERO, on_top) }
        } else {
            Outcome::Paid { delivered: amount - fee, fee }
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
        self.reviews.iter().filter(|it| it.to == who && !it.returning).map(|it| it.amount).sum()
    }

    pub fn owed_by(&self, node: usize) -> Total {
        let balances = self.customers.iter().filter(|(who, _)| who.0 == node).map(|(_, it)| it.balance);
        balances.chain(self.reviews.iter().filter(|it| it.to.0 == node).map(|it| it.amount)).sum()
    }
}
