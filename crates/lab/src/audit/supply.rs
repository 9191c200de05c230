//! A hub's money, by its ledger and by its operator's record.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_ledger::{Balance, Hold, HoldId, Movement, Order};
use tallow_money::{Name, Total};
use tallow_wire::PublicKey;

use crate::plan::Plan;
use crate::shortage::Terms;

type AccountId = (PublicKey, Name);

/// The operator's own record of the money that it moved at one hub.
#[derive(Clone, Debug, Default)]
pub struct CashBook {
    deposited: BTreeMap<Name, Total>,
    /// By deposits, and by transfers from the operator's own account.
    given: BTreeMap<AccountId, Total>,
    swept: BTreeMap<AccountId, Total>,
}

/// All of one method's money. The first three are by its hub's ledger.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Supply {
    pub deposited: Total,
    pub withdrawn: Total,
    /// In accounts and holds.
    pub present: Total,
    /// The deposits that the operator ordered, if it has a record of them all.
    pub ordered: Option<Total>,
    /// The nodes whose accounts do not follow from the operator's record, the holds and the payouts.
    pub misbooked: Vec<usize>,
}

/// A hub's whole ledger, as it stood at one moment.
pub struct Ledger {
    pub balances: BTreeMap<AccountId, Balance>,
    pub holds: BTreeMap<HoldId, Hold>,
}

impl CashBook {
    /// Takes each order once, with what the hub says that it moved. Only a sweep's amount is the hub's to say.
    pub fn enter(&mut self, order: &Order, moved: Total) {
        let Order::Move { movement, .. } = *order else { return };
        match movement {
            Movement::Deposit { account, asset, amount } => {
                *self.deposited.entry(asset).or_default() += amount;
                *self.given.entry((account, asset)).or_default() += amount;
            }
            Movement::Transfer { to, asset, amount, .. }
            | Movement::TracedTransfer { to, asset, amount, .. }
            | Movement::Refund { to, asset, amount, .. } => {
                *self.given.entry((to, asset)).or_default() += amount
            }
            Movement::Withdraw { account, asset, amount } => {
                *self.swept.entry((account, asset)).or_default() += amount
            }
            Movement::Sweep { account, asset, .. } => {
                *self.swept.entry((account, asset)).or_default() += moved
            }
        }
    }
}

impl Ledger {
    pub fn new(
        balances: impl IntoIterator<Item = (AccountId, Balance)>,
        holds: impl IntoIterator<Item = (HoldId, Hold)>,
    ) -> Self {
        Self { balances: balances.into_iter().collect(), holds: holds.into_iter().collect() }
    }

    pub(super) fn available(&self, account: PublicKey, asset: Name) -> Total {
        self.balances.get(&(account, asset)).map_or(Total::ZERO, |balance| balance.available)
    }

    pub(super) fn hold(&self, plan: &Plan, lane: usize, payer_side: usize) -> Option<Hold> {
        let lane = &plan.lanes[lane];
        let [payer, payee] = [payer_side, 1 - payer_side].map(|side| plan.nodes[lane.ends[side]].key);
        self.holds.get(&HoldId { payer, payee, asset: plan.methods[lane.method].name.asset() }).copied()
    }

    /// `cash` must hold every order that the hub has carried out.
    pub(super) fn supply(&self, plan: &Plan, method: usize, cash: Option<&CashBook>) -> Supply {
        let (asset, mut supply) = (plan.methods[method].name.asset(), Supply::default());
        for (_, balance) in self.balances.iter().filter(|((_, held), _)| *held == asset) {
            supply.deposited += balance.deposited;
            supply.withdrawn += balance.withdrawn;
            supply.present += balance.available;
        }
        supply.present += self
            .holds
            .iter()
            .filter(|(id, _)| id.asset == asset)
            .map(|(_, hold)| hold.locked())
            .sum::<Total>();
        if let Some(cash) = cash {
            supply.ordered = Some(cash.deposited.get(&asset).copied().unwrap_or_default());
            // A node that is kept short withdraws its own money.
            let nodes = (0..plan.nodes.len()).filter(|&node| Terms::new(plan, node).is_none());
            supply.misbooked = nodes.filter(|&node| !self.adds_up(plan, node, method, cash)).collect();
        }
        supply
    }

    fn adds_up(&self, plan: &Plan, node: usize, method: usize, cash: &CashBook) -> bool {
        let (planned, asset) = (&plan.nodes[node], plan.methods[method].name.asset());
        let entry =
            |entries: &BTreeMap<_, Total>| entries.get(&(planned.key, asset)).copied().unwrap_or_default();
        let (mut came, mut went) = (entry(&cash.given), entry(&cash.swept));
        for &lane in planned.lanes.iter().filter(|&&lane| plan.lanes[lane].method == method) {
            let side = plan.lanes[lane].side(node);
            went += self.hold(plan, lane, side).unwrap_or_default().credit();
            came += self.hold(plan, lane, 1 - side).unwrap_or_default().captured;
        }
        if planned.home == method {
            went += self.available(plan.wallet(node), asset);
        }
        came == went + self.available(planned.key, asset)
    }
}
