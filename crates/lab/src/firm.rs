//! A scenario's customer as a remittance firm: what it asks for, in a drill and in the simulator alike.

use std::time::Duration;

use tallow_engine::business::{FirmOrder, FirmQuote, Fixed, Id, PayeeDetails, USUAL_COVER};
use tallow_engine::{Minimum, Mode, Order};
use tallow_money::Total;

use crate::plan::Plan;
use crate::traffic::Payment;

pub const CLERK: &str = "lab";
pub const QUOTE_S: u32 = 20;
pub const UNCHECKED: &str = "its payee was not checked";
/// The budget is this part of the customer's float, beside the covers of what waits for payout.
const BUDGET_PART: u128 = 10;
/// One account may take half of a budget, and its traffic is uneven.
const COVER_ROOM: f64 = 4.0;
/// From this long after the traffic, a firm hands over whatever it still has without delay.
const CLOSING: Duration = Duration::from_secs(10);

const GIVEN_NAMES: [&str; 13] = [
    "Bruno",
    "María",
    "Ngozi",
    "Thị",
    "Олена",
    "Aarav",
    "Françoise",
    "Zeynep",
    "Kwame",
    "João",
    "Siti",
    "Łukasz",
    "Fatima",
];
const FAMILY_NAMES: [&str; 11] = [
    "Otieno",
    "Hernández",
    "Nguyễn",
    "Dela Cruz",
    "Коваль",
    "O'Brien",
    "Şahin",
    "Patel",
    "Diallo",
    "Müller",
    "Rahman",
];

/// No two of the first 20,000 nodes' customers have the same.
pub fn holder(node: usize) -> String {
    let given = |at: usize| GIVEN_NAMES[at % GIVEN_NAMES.len()];
    let family = |at: usize| FAMILY_NAMES[at % FAMILY_NAMES.len()];
    let second = node + 1 + node / (GIVEN_NAMES.len() * FAMILY_NAMES.len());
    [given(node), given(second), family(second), family(node)].join(" ")
}

/// The worth of the payments of this share of all traffic that wait for payout at one time.
fn waiting_usd(plan: &Plan, share: f64) -> f64 {
    let traffic = &plan.scenario.traffic;
    let packet_usd = plan.methods.iter().map(|method| method.mean_packet_usd(traffic)).fold(0.0, f64::max);
    let waits_s = (2.0 * traffic.payout_step_s).min((plan.end() + CLOSING).as_secs_f64());
    traffic.packets_per_s * plan.highest_surge() * share * packet_usd * waits_s
}

pub fn budget(plan: &Plan, node: usize) -> Total {
    let covers_usd = waiting_usd(plan, plan.demand.sends[node]) * f64::from(USUAL_COVER.0) / 1e6;
    Total(plan.float(node).0 / BUDGET_PART) + plan.home(node).worth(covers_usd * COVER_ROOM)
}

/// What a firm's node keeps at its hub beside its capital: the budget, and the money that waits for payout.
pub fn working_money(plan: &Plan, node: usize) -> Total {
    let home = plan.home(node);
    home.worth_at_least(home.in_usd(budget(plan, node)) + waiting_usd(plan, plan.demand.receives[node]))
}

/// When a firm takes a payout's next step, which has been possible since `at`.
pub fn next_step(plan: &Plan, at: Duration) -> Duration {
    (at + step(plan)).min(plan.end() + CLOSING).max(at)
}

fn step(plan: &Plan) -> Duration {
    Duration::from_secs_f64(plan.scenario.traffic.payout_step_s)
}

pub fn reference(id: Id) -> String {
    format!("MP-{:.8}", id.to_string())
}

impl Payment {
    /// The holder's name as this payer writes it: from any of its words on, and in any case.
    pub fn payee(&self) -> PayeeDetails {
        let holder = holder(self.receiver);
        let mut words = Vec::from_iter(holder.split(' '));
        let first = self.number % words.len() as u64;
        words.rotate_left(first as usize);
        let name = match self.number % 3 {
            0 => words.join(" "),
            1 => words.join(", ").to_uppercase(),
            _ => words.join(" ").to_lowercase(),
        };
        PayeeDetails { name, account: String::new() }
    }

    /// Whether both steps of its payout can take their time before the firms close.
    pub fn is_paid_out_in_run(&self, plan: &Plan) -> bool {
        self.due + 2 * step(plan) < plan.end() + CLOSING / 2
    }

    pub fn firm_order(&self, plan: &Plan) -> FirmOrder {
        let Order { account, key, from, amount, .. } = self.order(plan);
        let (to, fixed) = (plan.address(self.receiver), Fixed::Paid(amount));
        FirmOrder { account, key, from, to, fixed, expires_in_s: QUOTE_S, unfunded: false }
    }

    pub fn order_for(&self, plan: &Plan, quote: &FirmQuote) -> Order {
        let (minimum, quote) = (Minimum::Exact(quote.delivered), Some(quote.id.clone().into()));
        Order { mode: Mode::Atomic, minimum, quote, payee: Some(self.payee().into()), ..self.order(plan) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_node_has_a_holder_of_its_own() {
        assert_eq!(BTreeSet::from_iter((0..20_000).map(holder)).len(), 20_000);
    }
}
