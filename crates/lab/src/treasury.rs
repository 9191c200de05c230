//! The world outside the mesh, which keeps senders, receivers and makers at their opening balances.
//!
//! A customer's money comes in by a transfer at its home hub: its float first, and then, each round, exactly
//! what its traffic offered. What it holds above its float is paid out to its wallet. A node's own money is
//! brought back to where it opened by deposits and withdrawals. So the hubs' ledgers alone show what every
//! customer put in and got out.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_ledger::{Balance, Hold, HoldId, Movement, Order};
use tallow_money::{Name, Round, Total};
use tallow_wire::{PublicKey, encode, sha256};

use crate::firm;
use crate::hostile::war_chest;
use crate::plan::{Plan, Process, WARM_UP, customer};
use crate::traffic::Traffic;

/// A node's money is left alone while it is within one part in this many of where it opened.
const TOLERANCE: u128 = 1000;

/// The longest between two readings of what lies in a hub's holds.
pub const READING_PERIOD: Duration = Duration::from_secs(2);

type AccountId = (PublicKey, Name);

/// The operator of one hub. All its orders may be sent again, and after a crash it can start over.
pub struct Treasury {
    operator: PublicKey,
    accounts: BTreeMap<AccountId, Account>,
    /// By node: what its customer has been given, for the customers whose home method is at this hub.
    credited: BTreeMap<usize, Total>,
    traffic: Traffic,
    refills: u32,
    /// Those in the measured time.
    readings: Vec<Funds>,
}

/// The money that nodes have at one hub.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Funds {
    /// In holds.
    pub locked_usd: f64,
    /// In holds and accounts, with what they keep for their customers.
    pub all_usd: f64,
}

struct Account {
    node: usize,
    method: usize,
    /// What it is kept at, counting what is locked in the holds that it pays into.
    worth: Total,
    /// The same after the traffic, when even a node that is short must be able to pay its customer out.
    closing_worth: Total,
}

impl Account {
    fn new(plan: &Plan, node: usize, method: usize) -> Self {
        let float = if method == plan.nodes[node].home { plan.float(node) } else { Total::ZERO };
        let opening = opening_money(plan, node, method);
        let enough = opening.max(plan.capital(node, method)) + float;
        // A node that is meant to be short does not get to fund holds from its customer's float.
        let worth = if plan.scenario.network.funding < 1.0 { opening } else { enough };
        // The customer is left with more than its float once payouts stop, and a maker may not sell that money.
        let closing_worth = if plan.nodes[node].is_maker() { enough + float } else { enough };
        Self { node, method, worth, closing_worth }
    }
}

/// A maker that must have room for a world's scripts also has the money to pay them out.
fn opening_money(plan: &Plan, node: usize, method: usize) -> Total {
    let scripts_usd = if plan.nodes[node].is_maker() { plan.scripts_usd } else { 0.0 };
    let is_firm = plan.scenario.traffic.remittances && method == plan.nodes[node].home;
    plan.opening_balance(node, method)
        + if is_firm { firm::working_money(plan, node) } else { Total::ZERO }
        + war_chest(plan, node, method)
        + plan.methods[method].worth(scripts_usd)
}

impl Treasury {
    pub fn new(plan: &Plan, hub: usize) -> Self {
        let mut accounts = BTreeMap::new();
        for (node, planned) in plan.nodes.iter().enumerate() {
            for method in plan.methods_of(node).into_iter().filter(|&method| plan.methods[method].hub == hub)
            {
                let account = Account::new(plan, node, method);
                accounts.insert((planned.key, plan.methods[method].name.asset()), account);
            }
        }
        let customers = (0..plan.nodes.len()).filter(|&node| plan.home(node).hub == hub);
        Self {
            operator: plan.treasury_key().public(),
            accounts,
            credited: customers.clone().map(|node| (node, plan.float(node))).collect(),
            traffic: Traffic::new(plan, customers),
            refills: 0,
            readings: Vec::new(),
        }
    }

    /// The node has been paid this by a script, so it is no surplus.
    pub fn leave(&mut self, plan: &Plan, node: usize, method: usize, amount: Total) {
        let id = (plan.nodes[node].key, plan.methods[method].name.asset());
        let account = self.accounts.get_mut(&id).expect("that method is at this hub");
        account.worth += amount;
        account.closing_worth += amount;
    }

    /// Opens every account and wallet, and gives nodes and customers their money.
    pub fn opening(&self, plan: &Plan) -> Vec<Order> {
        let mut orders = Vec::new();
        for (&(account, asset), &Account { node, method, .. }) in &self.accounts {
            let amount = opening_money(plan, node, method);
            orders.push(order("opening", (node, method), Movement::Deposit { account, asset, amount }));
        }
        for &node in self.credited.keys() {
            let (account, asset) = (plan.wallet(node), plan.home(node).name.asset());
            orders.push(order("wallet", node, Movement::Deposit { account, asset, amount: Total::ZERO }));
        }
        orders.extend(self.credit(
            plan,
            0,
            &self.credited.keys().map(|&node| (node, plan.float(node))).collect(),
        ));
        orders
    }

    /// Gives customers what their traffic offered in each period that is over by `at`. They must all be
    /// carried out, in order, for [`Treasury::credited`] to be true.
    pub fn refills(&mut self, plan: &Plan, at: Duration) -> Vec<Order> {
        let mut orders = Vec::new();
        let end_of = |refill: u32| plan.treasury_period().saturating_mul(refill);
        while self.traffic.next_due().is_some() && end_of(self.refills + 1) <= at {
            self.refills += 1;
            let mut offered = BTreeMap::<_, Total>::new();
            while let Some(payment) = self.traffic.pop(plan, end_of(self.refills)) {
                *offered.entry(payment.sender).or_default() += payment.amount();
                *self.credited.entry(payment.sender).or_default() += payment.amount();
            }
            orders.extend(self.credit(plan, self.refills, &offered));
        }
        orders
    }

    /// Brings each node's money back to where it opened, given the hub's whole ledger.
    pub fn restore(
        &self,
        plan: &Plan,
        at: Duration,
        balances: impl IntoIterator<Item = (AccountId, Balance)>,
        holds: impl IntoIterator<Item = (HoldId, Hold)>,
    ) -> Vec<Order> {
        let mut worth: BTreeMap<_, _> =
            balances.into_iter().map(|(id, balance)| (id, balance.available)).collect();
        for (id, hold) in holds {
            *worth.entry((id.payer, id.asset)).or_default() += hold.locked();
        }
        let movement = |(&(account, asset), opened): (&AccountId, &Account)| {
            let now = *worth.get(&(account, asset))?;
            let wanted = if at < plan.end() { opened.worth } else { opened.closing_worth };
            let gap =
                Total(now.0.abs_diff(wanted.0)).round_to(plan.methods[opened.method].decimals, Round::Down);
            let is_short = plan.schedule.condition(Process::Node(opened.node), at).short.is_some();
            let movement = if now < wanted {
                Movement::Deposit { account, asset, amount: gap }
            } else {
                Movement::Sweep { account, asset, most: gap, leave: Total::ZERO }
            };
            (gap.0 > wanted.0 / TOLERANCE && !is_short)
                .then(|| order("restore", (at, opened.node, opened.method), movement))
        };
        self.accounts.iter().filter_map(movement).collect()
    }

    /// Takes a reading of the hub's ledger. One that falls outside the measured time counts only while there is
    /// no other, so that even the shortest run has one.
    pub fn observe(
        &mut self,
        plan: &Plan,
        at: Duration,
        balances: impl IntoIterator<Item = (AccountId, Balance)>,
        holds: impl IntoIterator<Item = (HoldId, Hold)>,
    ) {
        if at < WARM_UP || at > plan.end() && !self.readings.is_empty() {
            return;
        }
        let usd = |id, amount| Some(plan.methods[self.accounts.get(&id)?.method].in_usd(amount));
        let locked = holds.into_iter().filter_map(|(id, hold)| usd((id.payer, id.asset), hold.locked()));
        let locked_usd: f64 = locked.sum();
        let available_usd: f64 = balances.into_iter().filter_map(|(id, it)| usd(id, it.available)).sum();
        self.readings.push(Funds { locked_usd, all_usd: locked_usd + available_usd });
    }

    pub fn mean_funds(&self) -> Option<Funds> {
        let readings = &self.readings;
        let mean = |part: fn(&Funds) -> f64| readings.iter().map(part).sum::<f64>() / readings.len() as f64;
        (!readings.is_empty())
            .then(|| Funds { locked_usd: mean(|it| it.locked_usd), all_usd: mean(|it| it.all_usd) })
    }

    /// By node: all that its customer has been given.
    pub fn credited(&self) -> &BTreeMap<usize, Total> {
        &self.credited
    }

    fn credit(&self, plan: &Plan, refill: u32, amounts: &BTreeMap<usize, Total>) -> Vec<Order> {
        let (mut needed, mut transfers) = (BTreeMap::<_, Total>::new(), Vec::new());
        for (&node, &amount) in amounts.iter().filter(|(_, amount)| **amount > Total::ZERO) {
            let (to, asset) = (plan.nodes[node].key, plan.home(node).name.asset());
            *needed.entry(asset).or_default() += amount;
            transfers.push(order(
                "credit",
                (refill, node),
                Movement::Transfer { to, asset, amount, memo: Some(customer()) },
            ));
        }
        let deposit = |(asset, amount)| {
            order("cash", (refill, asset), Movement::Deposit { account: self.operator, asset, amount })
        };
        needed.into_iter().map(deposit).chain(transfers).collect()
    }
}

/// The next payout that brings a customer's balance towards `keep`, if the hub can move any. It is at most half
/// the float: the node's account is swept down to little more than that, and a larger one would wait for ever.
pub fn surplus(plan: &Plan, node: usize, balance: Total, keep: Total) -> Option<Total> {
    let amount = balance.saturating_sub(keep).min(Total(plan.float(node).0 / 2));
    Some(amount.round_to(plan.home(node).decimals, Round::Down)).filter(|&amount| amount > Total::ZERO)
}

pub(crate) fn order(purpose: &str, what: impl Serialize, movement: Movement) -> Order {
    let key = *sha256(&encode(&(purpose, what))).first_chunk().expect("a hash is longer than a key");
    Order::Move { key, movement }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::tests::{MEDIUM, plan};

    #[test]
    fn payouts_keep_up_with_every_receiver_and_fit_in_what_its_node_is_left() {
        let plan = plan(MEDIUM, "", 1);
        let (mut traffic, mut received_usd) = (Traffic::new(&plan, 0..300), [0.0; 300]);
        while let Some(payment) = traffic.pop(&plan, plan.treasury_period()) {
            received_usd[payment.receiver] += plan.home(payment.sender).in_usd(payment.amount());
        }
        for (node, usd) in received_usd.into_iter().enumerate() {
            let (home, largest) =
                (plan.nodes[node].home, surplus(&plan, node, Total::MAX, Total::ZERO).unwrap());
            assert!(plan.home(node).in_usd(largest) > usd, "node{node} falls behind");
            assert!(largest + plan.capital(node, home) < Account::new(&plan, node, home).worth);
        }
    }

    #[test]
    fn a_treasury_that_starts_over_gives_the_same_orders() {
        let plan = plan(MEDIUM, "", 1);
        let (mut steady, mut restarted) = (Treasury::new(&plan, 1), Treasury::new(&plan, 1));
        let mut orders: Vec<_> =
            (0..20).flat_map(|s| steady.refills(&plan, Duration::from_secs(s))).collect();
        orders.extend(steady.refills(&plan, Duration::MAX));
        assert!(orders.len() > 100);
        assert_eq!(restarted.refills(&plan, Duration::MAX), orders);
        assert_eq!(restarted.credited(), steady.credited());
    }
}
