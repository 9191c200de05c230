//! A scenario's customer as a remittance firm: what it asks for, in a drill and in the simulator alike.

use tallow_engine::business::{FirmOrder, FirmQuote, Fixed, Id, PayeeDetails};
use tallow_engine::{Minimum, Mode, Order};
use tallow_money::Total;

use crate::plan::Plan;
use crate::traffic::Payment;

pub const HOLDER: &str = "Bruno Otieno";
pub const CLERK: &str = "lab";
pub const QUOTE_S: u32 = 20;
/// The budget is this part of the customer's float.
const BUDGET_PART: u128 = 10;

pub fn payee() -> PayeeDetails {
    PayeeDetails { name: HOLDER.into(), account: String::new() }
}

pub fn budget(plan: &Plan, node: usize) -> Total {
    Total(plan.float(node).0 / BUDGET_PART)
}

pub fn reference(id: Id) -> String {
    format!("MP-{:.8}", id.to_string())
}

impl Payment {
    pub fn firm_order(&self, plan: &Plan) -> FirmOrder {
        let Order { account, key, from, amount, .. } = self.order(plan);
        let (to, fixed) = (plan.address(self.receiver), Fixed::Paid(amount));
        FirmOrder { account, key, from, to, fixed, expires_in_s: QUOTE_S, unfunded: false }
    }

    pub fn order_for(&self, plan: &Plan, quote: &FirmQuote) -> Order {
        let (minimum, quote) = (Minimum::Exact(quote.delivered), Some(quote.id.clone().into()));
        Order { mode: Mode::Atomic, minimum, quote, payee: Some(payee().into()), ..self.order(plan) }
    }
}
