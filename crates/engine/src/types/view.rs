//! What a node shows of itself.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, Method, Name, Signed, Total};
use tallow_wire::{NodeId, PublicKey, Timings};
use utoipa::ToSchema;

use crate::books::{Books, Charge, Counters, LaneId, Load};
use crate::business::FeeSchedule;
use crate::types::address::Address;
use crate::types::history::{Credit, Payout};

use crate::settings::Limits;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub id: NodeId,
    pub key: PublicKey,
    pub peers: usize,
    pub peers_up: usize,
    /// Open lanes, and those of them that have credit to send on.
    pub lanes: usize,
    pub lanes_funded: usize,
    /// Nodes in the route table, this one included.
    pub known_nodes: usize,
    pub pending_payments: usize,
    /// Those of them that may repeat what a restore has lost, and wait for the operator.
    #[serde(default)]
    pub undecided_payments: usize,
    /// Set while outside payments or retries that a finished restore has lost may yet be repeated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lost_exits: Option<String>,
    pub pending_payouts: usize,
    /// Packets that an ILP client may have taken without being paid.
    #[serde(default)]
    pub unpaid_packets: usize,
    pub bundles_in_flight: usize,
    /// Bundles that have passed their deadlines, and that their next hops have yet to answer.
    #[serde(default)]
    pub bundles_overdue: usize,
    /// Customers' balances with lost packets, which the operator must charge or write off.
    #[serde(default)]
    pub lost_balances: usize,
    /// Payments whose money a receiver has yet to send back.
    #[serde(default)]
    pub awaited_returns: usize,
    #[serde(default)]
    pub budgets: Vec<crate::business::Budget>,
    pub commit_lag_us: u64,
    pub traffic: Traffic,
    pub hub_accounts: Vec<HubAccountView>,
    /// Peers that have no connection.
    pub down_peers: Vec<Name>,
    /// Peers that have left a ping or a request unanswered for over a second, and have not been heard since.
    pub hung_peers: Vec<Name>,
    /// Peers whose holds cannot be funded, since they have no account at the hub.
    #[serde(default)]
    pub peers_without_account: Vec<Name>,
    /// Hubs at which this node has lanes and no account, so that it can be paid nothing there.
    #[serde(default)]
    pub hubs_without_account: Vec<Name>,
    /// Hubs that have no connection, or have gone back.
    #[serde(default)]
    pub down_hubs: Vec<Name>,
    /// Hubs that are connected, and have left a request unanswered for over a second.
    pub hung_hubs: Vec<Name>,
    /// This node is a maker, and has no reading of prices that is fresh enough to trade on.
    pub feed_stalled: bool,
    /// Under a policy: the requests that wait for a second person.
    #[serde(default)]
    pub awaiting_approval: Option<usize>,
    /// Whatever else makes this maker refuse swaps, in sentences.
    #[serde(default)]
    pub maker_stops: Vec<String>,
    /// What the treasury asks the operator to move, in sentences.
    #[serde(default)]
    pub moves_due: Vec<String>,
    /// The limits that have held traffic back in the last seconds.
    #[serde(default)]
    pub binding_limits: Vec<crate::books::BindingLimit>,
    /// The assets in which second copies have cost anything, or may.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub copy_limits: Vec<crate::switch::CopyLimit>,
}

/// This node's own money in one method, as the hub last reported it. What it has put into holds is in the lanes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HubAccountView {
    pub method: Method,
    pub hub_up: bool,
    pub available: Total,
    /// Payouts that wait for money, or for the hub.
    #[serde(deserialize_with = "tallow_money::read_sum")]
    pub owed_in_payouts: Total,
    /// It cannot give every lane its top-up.
    pub short: bool,
    /// The operator's limit on `committed`.
    pub capital: Option<Total>,
    /// What is in holds or on its way there, beyond what the peers are owed.
    pub committed: Total,
    /// The part of that which peers have taken beyond their due, or do not release.
    pub stranded: Total,
    /// What the account lacks by statement lines that the hub has lost, less what other members have yet to pay again.
    /// Below zero if it has too much.
    #[serde(default)]
    pub to_make_good: Signed,
    /// Payouts and withdrawals that the hub has lost, or may have, and that the node has yet to make again.
    #[serde(default, deserialize_with = "tallow_money::read_sum")]
    pub to_repeat: Total,
    /// What other members have yet to pay again, as far as `to_make_good` leaves it out.
    #[serde(default, deserialize_with = "tallow_money::read_sum")]
    pub owed_by_members: Total,
    /// Reviews that hold no money, and tell the operator of something on the hub's statement.
    #[serde(default)]
    pub notices: usize,
}

impl HubAccountView {
    pub fn problems(&self) -> impl Iterator<Item = String> + use<> {
        let Self { method, to_make_good, to_repeat, owed_by_members, notices, .. } = *self;
        let problems = [
            (to_make_good != Signed::ZERO).then(|| describe_loss(method, to_make_good.0)),
            (to_repeat > Total::ZERO).then(|| {
                format!(
                    "the node has yet to repeat {to_repeat} {method} of payouts and withdrawals after the hub's restore. Do \
                     not have those made good: it orders them once their payees have accounts, and the money is free at the hub"
                )
            }),
            (owed_by_members > Total::ZERO)
                .then(|| format!("other members have yet to repeat {owed_by_members} {method} that the hub has lost")),
            (notices > 0).then(|| format!("the statement in {method} needs your decision: see `tallow review list`")),
        ];
        problems.into_iter().flatten()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CreditView {
    #[serde(flatten)]
    pub credit: Credit,
    /// It has been taken back, and its key credits nothing more.
    #[serde(default)]
    pub reversed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PayoutView {
    #[serde(flatten)]
    pub payout: Payout,
    /// Why it is pending, if it is.
    pub waits_for: Option<PayoutWait>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PayoutWait {
    /// The node cannot reach the hub.
    HubConnection,
    /// Nothing holds it up: it is in a batch, or will be in one shortly.
    HubAnswer,
    /// The node's account at the hub is short.
    Funds,
    /// The account is short, and the same customer has an older payout.
    EarlierPayout,
    /// The hub has been restored. Its operator has yet to finish that, or to repeat a deposit that this needs.
    HubRestore,
    /// The node has been restored. It goes if it is asked for again, and is returned when the restore is finished.
    Repeat,
}

/// Counts since the process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Traffic {
    /// Fulfilled packets that this node passed on, or sent for its customers.
    pub packets_sent: u64,
    /// Fulfilled packets that ended at this node.
    pub packets_received: u64,
    /// Bundles that this node refused or let expire, by ILP code.
    pub rejected: BTreeMap<String, u64>,
    /// Bundles of this node's own customers that came back rejected, by any node.
    pub own_rejected: CodeCounts,
    pub payments_complete: u64,
    pub payments_incomplete: u64,
    /// Why those payments stopped. One that found no route is here, though it sent no bundle.
    pub payment_failures: CodeCounts,
    /// Payments that ended without arriving in full within 5 s.
    #[serde(default)]
    pub payments_bad: u64,
    /// Requests that were refused as `busy`, by the message.
    #[serde(default)]
    pub busy: BTreeMap<String, u64>,
    /// From each payment's order to its end. Only the metrics show it.
    #[serde(skip)]
    pub payment_times: Timings,
    /// The same for each [`crate::PaymentPhase`], in their order.
    #[serde(skip)]
    pub phase_times: Vec<Timings>,
}

/// Counts by ILP code. Other nodes choose the codes, so those beyond the first 64 count as `other`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CodeCounts(pub BTreeMap<String, u64>);

impl CodeCounts {
    const MAX_CODES: usize = 64;

    pub(crate) fn add(&mut self, code: String) {
        let has_room = self.0.len() < Self::MAX_CODES || self.0.contains_key(&code);
        *self.0.entry(if has_room { code } else { "other".into() }).or_default() += 1;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PeerView {
    /// A peer that was removed has no name, and is listed while it still has lanes in the books.
    pub name: Option<Name>,
    pub key: PublicKey,
    pub id: NodeId,
    pub up: bool,
    pub frozen: bool,
    /// When the freeze was last ordered, or 0 if an earlier release did that. Give it as `was` to lift it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frozen_at: Option<tallow_wire::WallTime>,
    pub lanes: Vec<LaneView>,
    /// How long bundles were out with it. Only the metrics show it.
    #[serde(skip)]
    pub answer_times: Timings,
}

/// One asset on one hub. The bound for a peer on a hub is the sum of its lanes there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LaneView {
    pub method: Method,
    /// `None` once the lane is closed.
    pub limits: Option<Limits>,
    /// The peer is connected, and has said that it has the lane open at the same hub. Only then is it funded.
    pub agreed: bool,
    /// The most that the peer can cost: the hold limit plus `cap_in`. What was funded under a higher limit
    /// stays exposed until it is spent or released, and the bound shows that too.
    pub bound: Total,
    /// What the peer could take beyond what it is owed, with any top-up that the hub has yet to answer.
    pub exposure: Total,
    /// What it has taken beyond what it is owed, and what its packets are blamed for on other lanes.
    pub loss: Total,
    /// What its packets have cost on other lanes, or may have. The same money is in those lanes' `loss`.
    #[serde(default)]
    pub charges: Vec<Charge>,
    pub sendable: Total,
    pub receivable: Total,
    /// On a closed lane, what has yet to go back at the hub: to this node, and to the peer.
    pub unreturned_to_node: Total,
    pub unreturned_to_peer: Total,
    pub flying_out: Load,
    pub flying_in: Load,
    /// Bundles out on it that have passed their deadlines. They keep their credit until the peer answers.
    #[serde(default)]
    pub overdue: Load,
    pub counters: Counters,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountView {
    pub name: Name,
    /// In the account's home method. A closed account has none, and this names one that it has held.
    pub address: Address,
    /// It takes no money and pays none. It is listed until its balances are zero and its payments have ended.
    pub closed: bool,
    /// Nothing leaves it until the operator says so.
    pub frozen: bool,
    /// When the freeze was last ordered, or 0 if an earlier release did that. Give it as `was` to lift it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub frozen_at: Option<tallow_wire::WallTime>,
    /// What arrives is held until the operator releases or returns it.
    #[serde(default)]
    pub screened: bool,
    /// When the screening was last ordered, or 0 if an earlier release did that. Give it as `was` to lift it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub screened_at: Option<tallow_wire::WallTime>,
    /// What arrives waits until the account has paid it out, or returned it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pays_out: bool,
    /// The name that payers' checks are held against.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holder: Option<String>,
    pub balances: Vec<BalanceView>,
    /// What it pays the operator for each payment.
    pub fee: Option<Box<FeeSchedule>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalanceView {
    pub method: Method,
    pub balance: Total,
    /// How far the balance is below zero.
    pub overdrawn: Total,
    /// What screening keeps apart. It is not in `balance`.
    #[serde(default)]
    pub held: Total,
    /// The part of `held` that waits for the account to pay it out, if any does. The rest waits for the operator.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub to_pay_out: Option<Total>,
    /// Set aside for payments and packets that have not ended.
    pub reserved: Total,
    /// The part of `reserved` for packets whose next hop has not answered in time. It is free again if they failed.
    #[serde(default)]
    pub overdue: Total,
    /// The part for packets that were fulfilled too late. The operator charges it or writes it off.
    #[serde(default)]
    pub lost: Total,
    /// The part for packets whose lane closed without an answer, after its peer took money that no Fulfill explains.
    /// They may not have arrived. The operator settles it as it does `lost`.
    #[serde(default)]
    pub unanswered: Total,
}

impl LaneView {
    pub(crate) fn of(
        books: &Books,
        id: LaneId,
        (unreturned_to_node, unreturned_to_peer): (Total, Total),
    ) -> Self {
        let (lane, loss) = (&books[id], books.cost(id));
        Self {
            method: lane.method,
            limits: lane.limits,
            agreed: lane.agreed,
            bound: lane.limits.map_or(Total::ZERO, |limits| limits.bound()).max(lane.committed()).max(loss),
            exposure: lane.committed(),
            loss,
            charges: books.charges(id),
            sendable: lane.sendable(),
            receivable: lane.unused(),
            unreturned_to_node,
            unreturned_to_peer,
            flying_out: lane.flying_out,
            flying_in: lane.flying_in,
            overdue: lane.overdue,
            counters: *lane.counters(),
        }
    }
}

/// For the operator.
pub(crate) fn describe_loss(method: Method, missing: i128) -> String {
    let (amount, less) = (Total(missing.unsigned_abs()), if missing > 0 { "less" } else { "more" });
    format!(
        "the hub has lost records, so the node has {amount} {method} {less} there than its books say. Have the lost \
         deposits and payouts repeated, or ask the hub's operator to correct it under a key that begins with `make-good:`"
    )
}

/// A bundle that the node has sent for one of its accounts. Only the lab asks.
#[derive(Clone, Copy, Debug)]
pub struct OwnFlight {
    pub balance: (Name, Method),
    pub taken: Amount,
    pub lane: (PublicKey, Method),
}
