//! What an operator does to a running node. All of it is journalled, and nothing else changes a limit.

mod api_tokens;
mod apply;
mod learned;
mod past;
mod policies;
mod removed;
mod retired;
mod rules;
mod seed;
mod seen;
mod terms;

use std::borrow::Cow;
use std::collections::BTreeMap;

use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Name, Total};
use tallow_wire::{Endpoint, PublicKey, WallTime};

pub(crate) use self::apply::Applications;
pub(crate) use self::learned::RouteOrigins;
use self::past::Past;
pub(crate) use self::removed::RemovedPeers;
pub(crate) use self::seed::Unstarted;
pub(super) use self::seen::taker_name;
use crate::accounts::Cause;
use crate::books::{Lane, LaneId};
use crate::node::Node;
use crate::settings::{Account, Change, Peer, Settings};
use crate::store::{Memo, Record, Side, entry_key};
use crate::types::history::own_account;
use crate::types::request::{Output, Refusal, check_key};

impl Node {
    pub(super) fn change(&mut self, cx: &mut Context<'_>, change: Change) -> Result<(), Refusal> {
        self.check_not_closed(cx, &self.settings, &change)?;
        self.check_and_make(cx, change)
    }

    /// The account gets back the balances, the history and the keys that it had when it was closed.
    pub(super) fn reopen(
        &mut self,
        cx: &mut Context<'_>,
        name: Name,
        account: Account,
    ) -> Result<(), Refusal> {
        self.check_and_make(cx, Change::Account(name, Some(account)))
    }

    fn check_and_make(&mut self, cx: &mut Context<'_>, change: Change) -> Result<(), Refusal> {
        self.check_change(cx, &self.settings, &change)?;
        self.make(cx, change);
        Ok(())
    }

    /// Adds to the settings' own checks those that need the node's key and books.
    pub(super) fn check_change(
        &self,
        cx: &mut Context<'_>,
        settings: &Settings,
        change: &Change,
    ) -> Result<(), Refusal> {
        settings.check_change(change).map_err(Refusal::Invalid)?;
        rules::check_new_address(settings, change)?;
        self.check_new_name(cx, settings, change)?;
        self.check_new_token(cx, settings, change)?;
        self.check_new_methods(settings, change)?;
        let cause = match change {
            Change::Policy(account, policy) => return self.check_policy(settings, *account, policy),
            Change::PeerFrozen(name, _) if !settings.peers.contains_key(name) => {
                format!("frozen_peers.{name}: there is no peer of that name")
            }
            Change::Peer(name, Some(peer)) if peer.key == self.key => {
                format!("peer {name} has this node's own key")
            }
            // A fee is owed whatever its collector holds.
            Change::Account(name, Some(Account { ceiling: Some(_), .. }))
                if settings.accounts.get(name).is_none_or(|known| known.ceiling.is_none())
                    && self.fee_payers_to(*name).next().is_some() =>
            {
                format!("account {name} collects fees, so it cannot have a ceiling")
            }
            Change::Account(name, None)
                if settings.accounts.contains_key(name)
                    && let Some(payer) = self.fee_payers_to(*name).filter(|payer| payer != name).min() =>
            {
                format!(
                    "account {name} collects the fees of {payer}, so it cannot be closed: \
                     remove or redirect that fee, and let the payments and firm quotes that it was charged on end"
                )
            }
            Change::Maker(Some(maker)) if maker.follow.contains(&self.id) => {
                "a maker cannot follow itself".into()
            }
            Change::Hub(name, None)
                if settings.hubs.contains_key(name) && self.lanes_at(*name).next().is_some() =>
            {
                format!(
                    "hub {name} has lanes, so it cannot be removed. If it is lost, see `tallow retire-hub`"
                )
            }
            Change::Hub(name, Some(hub))
                if self.funding.retired_key(*name).is_some_and(|key| key != hub.key) =>
            {
                format!("the books still have a retired hub named {name}: join this one under another name")
            }
            // Its statement would be read again from the start.
            Change::Hub(name, Some(hub))
                if let Some(old) = self.funding.retired_as(hub.key).filter(|old| old != name)
                    && settings.hubs.get(name).is_none_or(|known| known.key != hub.key) =>
            {
                format!("this hub was retired as {old}, and can be joined again only under that name")
            }
            Change::Hub(name, hub) if settings.loses_hub(*name, hub.as_ref()) && self.has_money_at(*name) => {
                format!(
                    "hub {name} keeps this node's money, so only its address can change. If it is lost, see `tallow retire-hub`"
                )
            }
            _ => return Ok(()),
        };
        Err(Refusal::Invalid(cause))
    }

    /// A pending payment keeps the fee that it was accepted with.
    fn fee_payers_to(&self, collector: Name) -> impl Iterator<Item = Name> {
        self.accounts.policies.payers_to(collector).chain(self.payments.payers_to(collector))
    }

    fn lanes_at(&self, hub: Name) -> impl Iterator<Item = &Lane> {
        self.books.iter().map(|(_, lane)| lane).filter(move |lane| lane.method.hub() == hub)
    }

    /// Holds, payouts and statement lines would all be wrong at another hub. Until there are any, a mistyped
    /// key can be put right.
    fn has_money_at(&self, hub: Name) -> bool {
        self.funding.has_dealt_with(hub) || self.lanes_at(hub).any(|lane| !lane.is_blank())
    }

    fn make(&mut self, cx: &mut Context<'_>, change: Change) {
        self.count_change(cx, &change);
        for prefix in self.routes_revoked_by(&change) {
            self.enact(cx, Change::Route(prefix, None));
        }
        // Also when one is added: a removed one may have left some, in its last moment or in an earlier release.
        if let Change::Webhook(name, webhook) = &change
            && webhook.is_some() != self.settings.webhooks.contains_key(name)
        {
            self.bookmarks.clear(cx, &crate::Webhook::bookmarks_of(*name));
        }
        self.enact(cx, change);
    }

    fn enact(&mut self, cx: &mut Context<'_>, change: Change) {
        let change = match change {
            Change::Policy(account, policy) => return self.enact_policy(cx, account, policy),
            Change::PeerFrozen(peer, frozen) => {
                return self.freeze_key(cx, self.settings.peers[&peer].key, frozen);
            }
            other => other,
        };
        if let Change::Account(name, Some(_)) = change
            && !self.settings.accounts.contains_key(&name)
        {
            self.payments.finish_stopping(cx, name);
        }
        Record::Change(Cow::Borrowed(&change)).append(cx, Urgency::Now);
        self.note_past(cx, &change);
        let mut removed = None;
        match &change {
            Change::Hub(name, hub) => self.funding.set_hub(cx, *name, hub.as_ref()),
            Change::Route(prefix, gateway) => self.note_origin(cx, prefix.clone(), gateway.map(|_| false)),
            Change::Peer(_, Some(peer)) => dial(cx, peer),
            Change::Peer(name, None) => removed = self.settings.peers.get(name).map(|peer| peer.key),
            Change::Account(name, None) => {
                self.accounts.close(*name);
                self.payments.stop_all(cx, *name, crate::types::cause::ACCOUNT_CLOSED);
            }
            _ => {}
        }
        let peers = self.peers_affected_by(&change);
        let account = if let Change::Account(name, _) = change { Some(name) } else { None };
        let is_webhook = matches!(change, Change::Webhook(..));
        self.apply(change);
        if is_webhook {
            self.gate.output(cx, Output::Webhooks(self.settings.webhooks.clone()));
        }
        if let Some(name) = account {
            self.gate.output(cx, Output::Account(name, self.settings.accounts.get_shared(&name)));
        }
        peers.into_iter().for_each(|peer| self.restate_lanes(cx, peer));
        if let Some(peer) = removed {
            self.begin_parting(cx, peer);
        }
        self.announcer.reconsider(cx.now.time);
    }

    /// Brings the links, the books and the prices into line with a change. Replay comes here too.
    pub(super) fn apply(&mut self, change: Change) {
        if matches!(change, Change::Band(..) | Change::Maker(_)) {
            self.treasury.note_change(&self.settings, &change);
            self.auditor.hurry();
        }
        let name = match &change {
            Change::Peer(name, _) | Change::Lane(name, ..) => Some(*name),
            Change::Maker(maker) => {
                self.prices.configure(maker.clone());
                None
            }
            Change::Capital(method, capital) => {
                self.funding.set_capital(*method, *capital);
                None
            }
            Change::Relays(relays) => {
                self.routes.set_relays(relays.clone());
                None
            }
            Change::Subscribe(makers) => {
                self.prices.subscribe(makers.iter().copied());
                None
            }
            _ => None,
        };
        let before = name.and_then(|name| self.settings.peers.get(&name)).map(|peer| peer.key);
        self.settings.apply(change);
        let peer = name.and_then(|name| self.settings.peers.get(&name)).cloned();
        let Some(key) = peer.as_ref().map(|peer| peer.key).or(before) else { return };

        let link = self.links.find_or_add(key);
        self.links[link].wanted = peer.is_some();
        for method in peer.iter().flat_map(|peer| peer.lanes.keys()) {
            self.lane(key, *method);
        }
        for &(method, id) in &self.links[link].lanes {
            self.books.set_limits(id, peer.as_ref().and_then(|peer| peer.lanes.get(&method)).copied());
            let lane = &mut self.books[id];
            lane.weight = peer.as_ref().map_or(1, |peer| peer.weight);
            lane.frozen = self.links[link].frozen;
            self.books.touch(id);
        }
    }

    pub(super) fn lane(&mut self, peer: PublicKey, method: Method) -> LaneId {
        let (lane, link) = (self.books.find_or_add(peer, method), self.links.find_or_add(peer));
        if self.links[link].lane(method).is_none() {
            self.links[link].lanes.push((method, lane));
        }
        lane
    }

    /// Does at start what [`Node::make`] did when each setting was new.
    pub(super) fn connect_all(&mut self, cx: &mut Context<'_>) {
        self.settings.hubs.iter().for_each(|(name, hub)| self.funding.set_hub(cx, *name, Some(hub)));
        self.settings.peers.values().for_each(|peer| dial(cx, peer));
        let removed = self.links.iter().filter(|link| !link.wanted).map(|link| link.key);
        Vec::from_iter(removed).into_iter().for_each(|peer| self.begin_parting(cx, peer));
        self.gate.pass(Output::Accounts(self.settings.accounts.clone()));
        self.gate.pass(Output::Webhooks(self.settings.webhooks.clone()));
    }

    /// No command reaches a node that waits for a hub, which may have moved. Only the hub can answer with its key.
    pub(super) fn seek_hubs(&self, cx: &mut Context<'_>, addresses: &BTreeMap<Name, String>) {
        for name in self.funding.awaited_hubs() {
            if let Some((hub, other)) = self.settings.hubs.get(&name).zip(addresses.get(&name))
                && hub.address != *other
            {
                cx.net.keep(&Endpoint { key: hub.key, address: format!("{},{other}", hub.address) });
            }
        }
    }

    pub(super) fn freeze(&mut self, cx: &mut Context<'_>, name: Name, frozen: bool) -> Result<(), Refusal> {
        let key = self.peer(name)?.key;
        self.count_change(cx, &Change::PeerFrozen(name, frozen));
        self.freeze_key(cx, key, frozen);
        Ok(())
    }

    fn freeze_key(&mut self, cx: &mut Context<'_>, key: PublicKey, frozen: bool) {
        Record::Frozen(key, frozen, cx.now.wall).append(cx, Urgency::Now);
        self.set_frozen(key, frozen, cx.now.wall);
        self.announcer.reconsider(cx.now.time);
    }

    pub(super) fn set_frozen(&mut self, peer: PublicKey, frozen: bool, at: WallTime) {
        let link = self.links.find_or_add(peer);
        (self.links[link].frozen, self.links[link].frozen_at) = (frozen, at);
        for &(_, lane) in &self.links[link].lanes {
            self.books[lane].frozen = frozen;
            self.books.touch(lane);
        }
    }

    pub(super) fn write_off(
        &mut self,
        cx: &mut Context<'_>,
        key: Option<String>,
        name: Name,
        method: Method,
        amount: Total,
    ) -> Result<(), Refusal> {
        key.as_deref().map(check_key).transpose()?;
        let terms = (name, (method, amount));
        let memo = key.as_deref().map(|key| Memo::new(entry_key("write-off", own_account(), key)));
        if let Some((key, first)) = key.zip(memo.as_ref().and_then(|memo| memo.find(cx))) {
            return if terms == first { Ok(()) } else { Err(Refusal::KeyReused(key)) };
        }
        let lane = self.known_lane(cx, name, method)?;
        let loss = self.books.cost(lane);
        if amount > loss {
            return Err(Refusal::Invalid(format!("the known loss on this lane is only {loss}")));
        }
        let net = self.books.net(method);
        self.books.write_off(cx, lane, amount);
        let lost = net - self.books.net(method);
        self.accounts.post(cx, Side::Equity, Side::Lanes, (method, lost), Cause::WriteOff);
        memo.inspect(|memo| memo.write(cx, &terms));
        Ok(())
    }

    /// Lost books may have earned more than they had captured, and then only the peer knows how much.
    pub(super) fn claim(
        &mut self,
        cx: &mut Context<'_>,
        key: String,
        name: Name,
        method: Method,
        owed: Total,
    ) -> Result<(), Refusal> {
        check_key(&key)?;
        let (terms, memo) = ((name, (method, owed)), Memo::new(entry_key("claim", own_account(), &key)));
        if let Some(first) = memo.find(cx) {
            return if terms == first { Ok(()) } else { Err(Refusal::KeyReused(key)) };
        }
        if cx.journal.restored_in() == 0 {
            return Err(Refusal::Invalid(
                "the node has never been restored, so its books lack nothing that a peer has paid".into(),
            ));
        }
        let lane = self.known_lane(cx, name, method)?;
        let missing = owed.saturating_sub(self.books[lane].counters().earned);
        let unused = self.books[lane].unused();
        if missing > unused {
            return Err(Refusal::Invalid(format!(
                "that is {missing} more than the lane has earned, and the peer's hold has only {unused} left"
            )));
        }
        self.books.claim(cx, lane, missing);
        self.books.note_found((method, missing.into()));
        self.accounts.post(cx, Side::Lanes, Side::Equity, (method, missing), Cause::LostRecords);
        memo.write(cx, &terms);
        Ok(())
    }

    /// Even one that is closed, or whose peer is removed.
    fn known_lane(&self, cx: &mut Context<'_>, name: Name, method: Method) -> Result<LaneId, Refusal> {
        let removed = |unknown| Memo::new(Past::PeerKey(name).key()).find(cx).ok_or(unknown);
        let lane = self.books.find(self.peer(name).map(|peer| peer.key).or_else(removed)?, method);
        lane.ok_or_else(|| Refusal::NotFound(format!("there is no lane {method} with peer {name}")))
    }

    pub(super) fn account(&self, name: Name) -> Result<&Account, Refusal> {
        self.settings.accounts.get(&name).ok_or_else(|| Refusal::no_account(name))
    }

    pub(super) fn peer(&self, name: Name) -> Result<&Peer, Refusal> {
        self.settings
            .peers
            .get(&name)
            .ok_or_else(|| Refusal::NotFound(format!("there is no peer named {name}")))
    }
}

fn dial(cx: &mut Context<'_>, peer: &Peer) {
    match peer.address.clone() {
        Some(address) => cx.net.keep(&Endpoint { key: peer.key, address }),
        None => cx.net.forget(peer.key),
    }
}
