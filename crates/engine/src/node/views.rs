//! Gathers what the node shows of itself from its parts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use tallow_journal::Context;
use tallow_money::{Name, Total};
use tallow_wire::{NodeId, Time};

use super::Node;
use crate::books::{BindingLimit, LaneId, LimitName};
use crate::frame::BundleId;
use crate::link::Link;
use crate::prices::PricesView;
use crate::switch::CopyLimit;
use crate::types::address::Address;
use crate::types::request::Refusal;
use crate::types::view::{AccountView, LaneView, OwnFlight, PeerView, Status, Traffic};

const ACCOUNTS_PAGE: usize = 1_000;
const FETCHED_MAKERS: usize = 3;

type CreditLimit = Option<(LimitName, Total)>;

impl Node {
    /// What its searches for routes have cost so far.
    pub fn edges_searched(&self) -> u64 {
        self.routes.edges_searched()
    }

    /// The simulator charges less for these.
    pub fn overload_refusals(&self) -> u64 {
        self.payments.overload_refusals()
    }

    /// Whether this flight is open, and its payment has stopped waiting for it so as to send a second copy.
    pub fn is_overtaken(&self, id: BundleId) -> bool {
        self.switch.is_overtaken(id)
    }

    /// The id of the open flight that was made from a peer's bundle.
    pub fn forwards_as(&self, peer: NodeId, id: BundleId) -> Option<BundleId> {
        self.switch.forwards_as(self.links.find(peer)?, id)
    }

    /// Open and overdue.
    pub fn flight_ids(&self) -> impl Iterator<Item = BundleId> {
        self.switch.flight_ids()
    }

    pub fn own_flight(&self, id: BundleId) -> Option<OwnFlight> {
        self.switch.own_flight(&self.books, id)
    }

    /// Those of which any is used.
    pub fn copy_limits(&self) -> Vec<CopyLimit> {
        self.switch.claims.copies.view(&self.settings)
    }

    /// Whether payments wait for the node's window.
    pub fn has_backlog(&self) -> bool {
        self.payments.has_backlog()
    }

    /// The hubs of which one must answer before customers are served, since the books may have gone back.
    pub fn awaited_hubs(&self) -> Vec<Name> {
        self.funding.awaited_hubs()
    }

    pub fn down_hubs(&self) -> Vec<Name> {
        self.funding.down_hubs()
    }

    /// It may show what is not yet durable.
    pub fn status(&self, cx: &Context<'_>) -> Status {
        let open = || self.books.iter().filter(|(_, lane)| lane.open_limits().is_some());
        let peers_whose = |holds: &dyn Fn(&Link) -> bool| {
            let keys: BTreeSet<_> =
                self.links.iter().filter(|link| holds(link)).map(|link| link.key).collect();
            let peers = self.settings.peers.iter().filter(|(_, peer)| keys.contains(&peer.key));
            peers.map(|(name, _)| *name).collect()
        };
        Status {
            id: self.id,
            key: self.key,
            peers: self.settings.peers.len(),
            peers_up: self.links.iter().filter(|link| link.is_alive()).count(),
            lanes: open().count(),
            lanes_funded: open().filter(|(_, lane)| lane.sendable() > Total::ZERO).count(),
            known_nodes: self.routes.known_nodes(),
            pending_payments: self.payments.pending(),
            undecided_payments: self.payments.count_undecided(),
            lost_exits: self.payments.restore.problem(),
            pending_payouts: self.funding.pending_payouts(),
            unpaid_packets: self.switch.handed.unpaid.count,
            bundles_in_flight: self.switch.in_flight(),
            bundles_overdue: self.switch.overdue(),
            lost_balances: self.switch.claims.to_settle(),
            awaited_returns: self
                .payments
                .remittances
                .recourses
                .after(None)
                .filter(|(_, it)| it.is_awaited)
                .count(),
            budgets: self.accounts.budgets.all(),
            commit_lag_us: cx.journal.lag(cx.now.time).as_micros() as u64,
            traffic: Traffic {
                payments_complete: self.payments.complete,
                payments_incomplete: self.payments.incomplete,
                payment_failures: self.payments.failures.clone(),
                payments_bad: self.payments.bad,
                busy: self.gate.busy.iter().map(|(cause, count)| (cause.to_string(), *count)).collect(),
                payment_times: self.payments.times.clone(),
                phase_times: self.payments.phases.timings.clone().into(),
                ..self.switch.traffic().clone()
            },
            hub_accounts: self.funding.view(&self.books, &self.accounts),
            down_peers: peers_whose(&|link| link.conn().is_none()),
            peers_without_account: peers_whose(&|link| {
                link.lanes.iter().any(|(_, id)| self.books[*id].peer_lacks_account)
            }),
            hubs_without_account: self.funding.hubs_without_account(&self.books),
            hung_peers: peers_whose(&|link| link.is_hung(cx.now.time)),
            down_hubs: self.funding.down_hubs(),
            hung_hubs: self.funding.hung_hubs(cx.now.time),
            awaiting_approval: self.oversight.policy().map(|_| self.oversight.count_waiting(cx.now.wall)),
            feed_stalled: self.prices.is_feed_stalled(cx.now),
            maker_stops: self.prices.stops(),
            moves_due: self.treasury.moves_due(),
            binding_limits: self.binding_limits(cx.now.time),
            copy_limits: self.copy_limits(),
        }
    }

    fn binding_limits(&self, now: Time) -> Vec<BindingLimit> {
        let lanes = self.credit_limits().into_iter();
        lanes.flat_map(|(peer, id, credit)| self.books[id].binding_limits(now, peer, credit)).collect()
    }

    /// Each lane with its peer, and the limit that stops its top-ups, unless it is the hub or a want of money that does.
    pub(super) fn credit_limits(&self) -> Vec<(Name, LaneId, CreditLimit)> {
        let (accounts, mut found) = (self.funding.view(&self.books, &self.accounts), Vec::new());
        for (name, peer) in &self.settings.peers {
            for id in peer.lanes.keys().filter_map(|method| self.books.find(peer.key, *method)) {
                let lane = &self.books[id];
                let account = accounts.iter().find(|it| it.method == lane.method && it.hub_up && !it.short);
                let credit = account.map(|account| match account.capital {
                    Some(capital) if self.funding.is_below_limit(id, lane) => (LimitName::Capital, capital),
                    _ => (LimitName::Hold, lane.limits.map_or(Total::ZERO, |limits| limits.hold)),
                });
                found.push((*name, id, credit));
            }
        }
        found
    }

    /// An idle connection is otherwise tested only every 20 or 30 s, which keeps an unwatched node asleep.
    pub(super) fn probe(&mut self, cx: &mut Context<'_>) -> Status {
        self.links.probe(cx);
        self.funding.probe();
        self.status(cx)
    }

    /// A node that makes no prices otherwise holds some only while it pays.
    pub(super) fn fetch_prices(&mut self, cx: &Context<'_>) -> PricesView {
        for via in self.routes.nearest_makers(cx.now, FETCHED_MAKERS, &[], &self.settings.trusted_makers) {
            self.prices.fetch(cx.now, &via);
        }
        self.prices.view(cx.now)
    }

    pub(super) fn peer_views(&self) -> Vec<PeerView> {
        let names: BTreeMap<_, _> =
            self.settings.peers.iter().map(|(name, peer)| (peer.key, *name)).collect();
        let links = self.links.iter().filter(|link| link.wanted || !link.lanes.is_empty());
        let views = links.map(|link| PeerView {
            name: names.get(&link.key).copied(),
            key: link.key,
            id: link.node,
            up: link.conn().is_some(),
            frozen: link.frozen,
            frozen_at: link.frozen.then_some(link.frozen_at),
            answer_times: link.answer_times.clone(),
            lanes: link
                .lanes
                .iter()
                .map(|(_, id)| LaneView::of(&self.books, *id, self.funding.unreturned(&self.books[*id])))
                .collect(),
        });
        views.collect()
    }

    pub(super) fn account_view(&self, cx: &mut Context<'_>, name: Name) -> Result<AccountView, Refusal> {
        let account = self.account(name);
        let (closed, balances) = (account.is_err(), self.accounts.view(cx, name));
        let method = match account {
            Ok(account) => account.method,
            Err(_) if self.accounts.has_books(cx, name) => balances[0].method,
            Err(missing) => return Err(missing),
        };
        let address = Address { node: self.id, method, account: name };
        let (frozen, fee) =
            (self.accounts.policies.is_frozen(name), self.accounts.policies.fee(name).cloned().map(Box::new));
        Ok(AccountView {
            name,
            address,
            closed,
            frozen,
            frozen_at: self.accounts.policies.frozen_at(name),
            screened: self.accounts.policies.is_screened(name),
            screened_at: self.accounts.policies.screened_at(name),
            pays_out: self.accounts.policies.pays_out(name),
            holder: self.accounts.policies.holder(name).map(String::from),
            balances,
            fee,
        })
    }

    pub(super) fn account_views(&self, cx: &mut Context<'_>, after: Option<Name>) -> Vec<AccountView> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        let open = self.settings.accounts.names((start, Bound::Unbounded));
        let mut names: BTreeSet<_> = open.take(ACCOUNTS_PAGE).collect();
        let last = names.last().filter(|_| names.len() == ACCOUNTS_PAGE).copied();
        let booked = self.accounts.names_from(start).take_while(|name| last.is_none_or(|last| *name <= last));
        let closed = booked.filter(|name| !names.contains(name) && !self.accounts.is_settled(*name));
        names.extend(closed.take(ACCOUNTS_PAGE).collect::<Vec<_>>());
        names.into_iter().take(ACCOUNTS_PAGE).filter_map(|name| self.account_view(cx, name).ok()).collect()
    }
}
