//! What the audit works from. Each machine of a drill collects its share, and the shares merge.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_engine::books::Counters;
use tallow_engine::{CopyLimit, Minimum, Mode, PaymentState, PeerView};
use tallow_ledger::Hold;
use tallow_money::{Method, Round, Total};
use tallow_wire::{PublicKey, WallTime};

use super::{CashBook, Ledger, Payouts, Supply, floor};
use crate::market::Market;
use crate::plan::Plan;
use crate::report::Histogram;
use crate::scenario::Act;
use crate::shortage::Split;
use crate::traffic::Payment;
use crate::treasury::{Funds, Treasury};
use crate::witness::{LaneTally, PriceTally, Witness};

/// A lane of the plan, and one of its two sides.
pub type LaneEnd = (usize, usize);

/// Whatever is missing here is not audited.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    /// By method.
    pub supplies: BTreeMap<usize, Supply>,
    /// By the end that pays into each. One that was never funded is left out.
    pub holds: BTreeMap<LaneEnd, Hold>,
    /// The nodes whose witnesses were heard for all of their lives. A lane that one has no tally for was idle.
    pub witnessed: BTreeSet<usize>,
    /// Those of any other node cover only some of its lives.
    pub tallies: BTreeMap<LaneEnd, LaneTally>,
    /// The nodes that showed their books. What a node claims can only count against it.
    pub questioned: BTreeSet<usize>,
    pub claims: BTreeMap<LaneEnd, Claim>,
    /// The nodes for whose customers every answer is here.
    pub senders_heard: BTreeSet<usize>,
    /// By node.
    pub customers: BTreeMap<usize, Customer>,
    /// By node: what its other customers paid it, and what they got. Only a simulated world has any.
    pub others: BTreeMap<usize, (Total, Total)>,
    pub payouts: BTreeMap<usize, Payouts>,
    pub prices: BTreeMap<usize, PriceRecord>,
    /// By hub: the means over the measured time.
    pub funds: BTreeMap<usize, Funds>,
    pub settlement_lags_ms: Histogram,
    pub split: Split,
    /// By hostile node.
    pub tries: BTreeMap<usize, BTreeMap<Act, u64>>,
    pub swaps_below_minimum: u64,
    /// Answers that contradict their orders or earlier answers, such as a whole payment that arrived in part.
    pub wrong_answers: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claim {
    pub owed: Total,
    /// Flights whose sources have paid on the peer's notice, and that it has yet to answer for.
    pub due: Total,
    pub earned: Total,
    /// Flights that the peer fulfilled after their sources had stopped waiting.
    pub lost: Total,
    /// What its operator has taken off the lane's loss.
    pub written_off: Total,
}

/// One node's customer, in the node's home method.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Customer {
    /// What the hub confirmed was transferred to the node for this customer.
    pub credited: Total,
    /// What the customer was told that it paid.
    pub sent: Total,
    /// What other customers were told that it got.
    pub received: Total,
    /// The most that payments with no final answer can have taken from it.
    pub doubtful_sent: Total,
    /// What such payments to it were worth at the opening prices.
    pub doubtful_usd: f64,
    /// Its payments to hostile receivers that got a second copy, which its node may have paid for.
    pub copied: Total,
    /// What its node said at the end that it had paid for second copies.
    pub taken_twice: Option<Total>,
    /// How often its node sent a copy past the limit then in force. Only a simulation sees that.
    pub copies_over_limit: u32,
    /// What honest customers paid to it beyond the floor of what it said had arrived.
    pub overpaid_usd: f64,
    /// What its node said at the end, once no payout was pending.
    pub balance: Option<Total>,
    /// What its own account at the hub held after that.
    pub wallet: Option<Total>,
}

impl Evidence {
    pub fn customer(&mut self, node: usize) -> &mut Customer {
        self.customers.entry(node).or_default()
    }

    pub fn payouts(&mut self, node: usize) -> &mut Payouts {
        self.payouts.entry(node).or_default()
    }

    /// Takes what the treasury at one hub did and saw. All its orders must have been carried out.
    pub fn add_treasury(&mut self, hub: usize, treasury: &Treasury) {
        for (&node, &credited) in treasury.credited() {
            self.customer(node).credited = credited;
        }
        self.funds.extend(treasury.mean_funds().map(|funds| (hub, funds)));
    }

    /// What a node's witness saw at one end of a lane, if it was heard.
    pub(super) fn tally(&self, node: usize, end: LaneEnd) -> Option<LaneTally> {
        self.witnessed.contains(&node).then(|| self.tallies.get(&end).copied().unwrap_or_default())
    }

    /// What a node's books say of one end of a lane, if it showed them.
    pub(super) fn claim(&self, node: usize, end: LaneEnd) -> Option<Claim> {
        self.questioned.contains(&node).then(|| self.claims.get(&end).copied().unwrap_or_default())
    }

    /// Takes a payment that has no final answer.
    pub fn add_doubt(&mut self, plan: &Plan, payment: &Payment) {
        let usd = plan.home(payment.sender).in_usd(payment.amount());
        self.customer(payment.sender).doubtful_sent += payment.amount();
        self.customer(payment.receiver).doubtful_usd += usd;
    }

    /// Takes the last answer to an order, once. It came at `at`, on the run's clock.
    pub fn add_payment(
        &mut self,
        plan: &Plan,
        market: &Market,
        payment: &Payment,
        at: Duration,
        told: &tallow_engine::Payment,
    ) {
        use PaymentState::{Abandoned, Complete, Failed, Partial, Pending, Returned, Returning};
        let &tallow_engine::Payment { state, sent, delivered, minimum, .. } = told;
        let (amount, order) = (payment.amount().total(), payment.order(plan));
        let restored = told.returned.as_ref().and_then(|it| it.restored);
        let comes_back = (order.mode == Mode::Atomic || plan.scenario.traffic.remittances)
            && state == if restored.is_some() { Returned } else { Returning }
            && delivered == Total::ZERO
            && (restored.unwrap_or_default().max(Total(1))..=amount).contains(&sent);
        if plan.schedule.is_hostile(payment.receiver) && told.was_copied() {
            self.customer(payment.sender).copied += amount;
        }
        if matches!(state, Pending | Abandoned) || (state == Returning && comes_back) {
            return self.add_doubt(plan, payment);
        }
        self.customer(payment.sender).sent += sent.saturating_sub(restored.unwrap_or_default());
        self.customer(payment.receiver).received += delivered;
        if plan.schedule.is_hostile(payment.sender) || comes_back {
            return;
        }

        let stated =
            minimum.map_or(Total::ZERO, |minimum| minimum.share(sent.min(amount), amount, Round::Down));
        let shortfall_usd = floor::shortfall_usd(plan, market, payment, at, [sent, delivered]);
        self.customer(payment.receiver).overpaid_usd += shortfall_usd;
        if delivered < stated || shortfall_usd > 0.0 {
            tracing::debug!(?told, "a payment arrived under its minimum");
            self.swaps_below_minimum += 1;
        }
        let fits = match state {
            Complete => match order.minimum {
                Minimum::Exact(exact) => delivered == exact && sent <= amount,
                _ => sent == amount,
            },
            Partial => sent < amount && !order.mode.is_all_or_nothing(),
            Returning | Returned => false,
            Failed | Pending | Abandoned => sent == Total::ZERO && delivered == Total::ZERO,
        };
        if !fits {
            tracing::debug!(?told, "a payment's amounts contradict its order or its state");
            self.wrong_answers += 1;
        }
    }

    /// Takes a hub's ledger once no payout is under way, and its operator's record if that is whole.
    pub fn add_ledger(&mut self, plan: &Plan, hub: usize, ledger: &Ledger, cash: Option<&CashBook>) {
        for node in (0..plan.nodes.len()).filter(|&node| plan.home(node).hub == hub) {
            self.customer(node).wallet =
                Some(ledger.available(plan.wallet(node), plan.home(node).name.asset()));
        }
        self.add_money(plan, hub, ledger, cash);
    }

    /// The part of [`Evidence::add_ledger`] that means something while payouts are under way.
    pub fn add_money(&mut self, plan: &Plan, hub: usize, ledger: &Ledger, cash: Option<&CashBook>) {
        let is_here = |method: usize| plan.methods[method].hub == hub;
        for method in (0..plan.methods.len()).filter(|&method| is_here(method)) {
            self.supplies.insert(method, ledger.supply(plan, method, cash));
        }
        for lane in (0..plan.lanes.len()).filter(|&lane| is_here(plan.lanes[lane].method)) {
            self.holds.extend((0..2).filter_map(|side| Some(((lane, side), ledger.hold(plan, lane, side)?))));
        }
    }

    /// Only a witness that saw all of its node's lives may be added.
    pub fn add_witness(&mut self, plan: &Plan, node: usize, witness: &Witness) {
        self.witnessed.insert(node);
        self.settlement_lags_ms.merge(witness.settlement_lags_ms());
        self.senders_heard.insert(node);
        if witness.accounts.copies_over_limit > 0 {
            self.customer(node).copies_over_limit = witness.accounts.copies_over_limit;
        }
        self.tries.extend(plan.schedule.is_hostile(node).then(|| (node, witness.tries().clone())));
        self.tallies.extend(busy_ends(plan, node, witness.tallies()));
    }

    /// Takes what a witness saw of prices. `epoch` is the wall time at which the run's clock started.
    pub fn add_prices(
        &mut self,
        plan: &Plan,
        market: &Market,
        epoch: WallTime,
        node: usize,
        witness: &Witness,
    ) {
        self.prices.insert(node, PriceRecord::new(plan, market, epoch, witness));
    }

    /// Takes a node's answer to `Request::Peers`.
    pub fn add_books(&mut self, plan: &Plan, node: usize, peers: &[PeerView]) {
        let lanes = peers.iter().flat_map(|peer| peer.lanes.iter().map(|lane| (peer.key, lane)));
        self.add_counters(plan, node, lanes.map(|(peer, lane)| (peer, lane.method, lane.counters)));
    }

    /// What is still at risk once all has landed was paid for a payment that has not ended.
    pub fn add_copies(&mut self, plan: &Plan, node: usize, limits: &[CopyLimit]) {
        let own = limits.iter().filter(|it| it.asset == plan.home(node).name.asset());
        self.customer(node).taken_twice = Some(own.map(|it| it.lost + it.at_risk).sum());
    }

    pub fn add_counters(
        &mut self,
        plan: &Plan,
        node: usize,
        lanes: impl Iterator<Item = (PublicKey, Method, Counters)>,
    ) {
        self.questioned.insert(node);
        let ends = ends_of(plan, node);
        for (peer, method, counters) in lanes {
            let claim = Claim {
                owed: counters.owed - counters.written_off,
                due: counters.due,
                earned: counters.earned,
                lost: counters.lost,
                written_off: counters.written_off,
            };
            let end = ends.get(&(peer, method)).filter(|_| claim != Claim::default());
            self.claims.extend(end.map(|end| (*end, claim)));
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.settlement_lags_ms.merge(&other.settlement_lags_ms);
        self.split.merge(other.split);
        self.tries.extend(other.tries);
        self.supplies.extend(other.supplies);
        self.holds.extend(other.holds);
        self.witnessed.extend(other.witnessed);
        self.senders_heard.extend(other.senders_heard);
        self.tallies.extend(other.tallies);
        self.questioned.extend(other.questioned);
        self.claims.extend(other.claims);
        self.prices.extend(other.prices);
        self.funds.extend(other.funds);
        other.payouts.into_iter().for_each(|(node, theirs)| self.payouts(node).merge(theirs));
        for (node, theirs) in other.customers {
            let ours = self.customer(node);
            ours.credited += theirs.credited;
            ours.sent += theirs.sent;
            ours.received += theirs.received;
            ours.doubtful_sent += theirs.doubtful_sent;
            ours.copied += theirs.copied;
            ours.copies_over_limit += theirs.copies_over_limit;
            ours.taken_twice = ours.taken_twice.or(theirs.taken_twice);
            ours.doubtful_usd += theirs.doubtful_usd;
            ours.overpaid_usd += theirs.overpaid_usd;
            ours.balance = ours.balance.or(theirs.balance);
            ours.wallet = ours.wallet.or(theirs.wallet);
        }
        self.swaps_below_minimum += other.swaps_below_minimum;
        self.wrong_answers += other.wrong_answers;
    }
}

pub(super) fn busy_ends(
    plan: &Plan,
    node: usize,
    tallies: impl Iterator<Item = (PublicKey, Method, LaneTally)>,
) -> BTreeMap<LaneEnd, LaneTally> {
    let (ends, busy) = (ends_of(plan, node), tallies.filter(|(.., tally)| *tally != LaneTally::default()));
    busy.map(|(peer, method, tally)| (ends[&(peer, method)], tally)).collect()
}

fn ends_of(plan: &Plan, node: usize) -> BTreeMap<(PublicKey, Method), LaneEnd> {
    let end = |&place: &usize| {
        let lane = &plan.lanes[place];
        ((plan.nodes[lane.peer_of(node)].key, plan.methods[lane.method].name), (place, lane.side(node)))
    };
    plan.nodes[node].lanes.iter().map(end).collect()
}

/// What one node's witness saw of prices.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PriceRecord {
    pub tally: PriceTally,
    /// The most that its swaps lost over any stretch of the run, each at the true prices of its second.
    pub loss_usd: f64,
}

impl PriceRecord {
    /// `epoch` is the wall time at which the run's clock started.
    pub(super) fn new(plan: &Plan, market: &Market, epoch: WallTime, witness: &Witness) -> Self {
        let methods: BTreeMap<_, _> = plan.methods.iter().zip(0..).map(|(it, at)| (it.name, at)).collect();
        let mut gains = BTreeMap::<Duration, f64>::new();
        for (wall, method, net) in witness.swapped() {
            let at = wall.since(epoch);
            *gains.entry(at).or_default() += net * market.usd(methods[&method], at);
        }
        let losses = gains.values().scan(0.0, |loss: &mut f64, gain| {
            *loss = (*loss - gain).max(0.0);
            Some(*loss)
        });
        Self { tally: witness.price_tally(), loss_usd: losses.fold(0.0, f64::max) }
    }
}
