//! The node's side of its hubs: top-ups, captures, releases, payouts and customers' deposits.
//!
//! It promises that credit is only ever what a hub has reported, that no order leaves before the counters
//! behind it are durable, and that a settlement may be late but happens exactly once. A hub that has lost
//! what it confirmed counts as down.
//!
//! `Funding` has a `Teller` for each hub, which has a `Purse` for each asset, which has a `Watch` for
//! each lane. When money is short the purse asks the [`allocator`], and thinly funded lanes keep a `Reserve`
//! and take `Loans`.

pub mod allocator;
mod deposits;
mod loans;
pub mod need;
mod outbox;
mod purse;
mod refunds;
mod reserve;
mod rollback;
mod session;
mod teller;
#[cfg(test)]
mod tests;
mod watch;

use std::collections::BTreeMap;

use tallow_journal::{Context, Urgency};
use tallow_money::{Method, Name, Round, Total};
use tallow_wire::{Endpoint, NetEvent, PublicKey, Time, WallTime, earliest};

use self::purse::Purse;
use self::teller::{Identity, Teller};
use crate::accounts::Accounts;
use crate::books::{Books, Lane, LaneId};
use crate::event::Event;
use crate::history::{Activity, Payout, PayoutState};
use crate::request::{Refusal, check_key};
use crate::settings::Account;
use crate::store::{FundingRecord as Record, HubProgress};
use crate::switch::LONGEST_EXPIRY;
use crate::view::{HubAccountView, PayoutWait};

/// What funding touches of the rest of the node.
pub(crate) struct Parts<'a> {
    pub books: &'a mut Books,
    pub accounts: &'a mut Accounts,
    /// The accounts that are open, which a transfer's memo may name.
    pub customers: &'a BTreeMap<Name, Account>,
    pub events: &'a mut Vec<Event>,
    /// Lanes whose peer should be asked to release its unused credit, up to this much.
    pub ask_release: &'a mut Vec<(LaneId, Total)>,
}

#[derive(Default)]
pub(crate) struct Funding {
    tellers: BTreeMap<Name, Teller>,
    identity: Option<Identity>,
    has_seen_lanes: bool,
    asked_to_release: Vec<(LaneId, Total)>,
}

impl Record {
    fn append(self, cx: &mut Context<'_>, urgency: Urgency) {
        crate::store::Record::Funding(self).append(cx, urgency);
    }
}

impl Funding {
    pub fn replay(&mut self, record: Record) {
        match record {
            Record::Progress(hub, progress) => self.teller(hub).progress = progress,
            Record::Payout(payout) => {
                self.teller(payout.method.hub())
                    .with_purse(payout.method, |purse| purse.outbox.replay(payout));
            }
            Record::Refund(refund) => {
                self.teller(refund.method.hub())
                    .with_purse(refund.method, |purse| purse.outbox.refunds.replay(refund));
            }
        }
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record> {
        let progress = self.tellers.iter().map(|(hub, teller)| Record::Progress(*hub, teller.progress));
        progress.chain(self.purses().flat_map(|purse| purse.outbox.checkpoint()))
    }

    pub fn start(&mut self, cx: &mut Context<'_>, own: PublicKey) {
        self.identity = Some(Identity { key: own, settled_in_at: cx.now.time + LONGEST_EXPIRY });
    }

    pub fn set_hub(&mut self, cx: &mut Context<'_>, hub: Name, endpoint: Option<&Endpoint>) {
        let teller = self.teller(hub);
        let key = endpoint.map(|endpoint| endpoint.key);
        if let Some(old) = std::mem::replace(&mut teller.key, key).filter(|old| Some(*old) != key) {
            cx.net.forget(old);
            teller.close(cx);
        }
        if let Some(endpoint) = endpoint {
            cx.net.keep(endpoint);
        }
    }

    /// Returns whether the event was about a hub.
    pub fn on_net(&mut self, cx: &mut Context<'_>, event: NetEvent<'_>, parts: &mut Parts<'_>) -> bool {
        let teller = self.tellers.values_mut().find(|teller| match event {
            NetEvent::Up(_, key) => teller.key == Some(key),
            NetEvent::Frame(conn, _) | NetEvent::Down(conn) => teller.conn() == Some(conn),
        });
        let Some((teller, identity)) = teller.zip(self.identity) else { return false };
        match event {
            NetEvent::Up(conn, _) => teller.up(cx.now.time, conn),
            NetEvent::Frame(_, bytes) => teller.on_frame(cx, identity.key, bytes, parts),
            NetEvent::Down(_) => teller.down(cx.now.time, parts),
        }
        true
    }

    pub fn asked_to_release(&mut self, lane: LaneId, most: Total) {
        self.asked_to_release.push((lane, most));
    }

    pub fn end_round(&mut self, cx: &mut Context<'_>, parts: &mut Parts<'_>) {
        let Some(identity) = self.identity else { return };
        let now = cx.now.time;
        if !std::mem::replace(&mut self.has_seen_lanes, true) {
            let lanes: Vec<_> = parts.books.iter().map(|(id, _)| id).collect();
            lanes.into_iter().for_each(|id| parts.books.touch(id));
        }
        while let Some(id) = parts.books.pop_changed() {
            self.teller(parts.books[id].method.hub()).review(now, id, parts);
        }
        while let Some((id, most)) = self.asked_to_release.pop() {
            let method = parts.books[id].method;
            self.teller(method.hub()).with_purse(method, |purse| purse.asked_to_release(now, id, most));
        }
        self.tellers.values_mut().for_each(|teller| teller.end_round(cx, identity, parts));
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest(self.tellers.values().map(Teller::deadline))
    }

    pub fn halted(&self) -> Option<&str> {
        self.tellers.values().find_map(|teller| teller.halted.as_deref())
    }

    /// Takes the amount from the customer and queues it for the hub, or gives the state of the payout that
    /// already has this key.
    pub fn payout(
        &mut self,
        cx: &mut Context<'_>,
        parts: &mut Parts<'_>,
        payout: Payout,
    ) -> Result<Payout, Refusal> {
        check_key(&payout.key)?;
        let Payout { account, method, amount, to, memo, .. } = payout;
        if let Some(Activity::Payout(known)) = Activity::find(cx, &outbox::key_of(&payout)) {
            let same = (known.method, known.amount, known.to, known.memo) == (method, amount, to, memo);
            return if same { Ok(known) } else { Err(Refusal::KeyReused(payout.key)) };
        }
        self.check_payout(account, method, amount)?;
        let available = parts.accounts.available(account, method);
        if amount > available {
            return Err(Refusal::Insufficient { method, available, needed: amount });
        }
        let payout = Payout { state: PayoutState::Pending, ..payout };
        parts.accounts.debit(cx, account, method, amount);
        self.teller(method.hub()).with_purse(method, |purse| {
            purse.outbox.write(cx, &payout);
            purse.reconsider(cx.now.time);
        });
        Ok(payout)
    }

    /// The decimals to which the method's hub keeps it, once the hub has said.
    pub fn decimals_of(&self, method: Method) -> Result<Option<u8>, Refusal> {
        let (hub, asset) = (method.hub(), method.asset());
        let Some(teller) = self.tellers.get(&hub).filter(|teller| teller.key.is_some()) else {
            return Err(Refusal::Invalid(format!("this node has no hub named {hub}")));
        };
        let not_kept = || Refusal::Invalid(format!("hub {hub} does not keep {asset}"));
        teller.decimals.as_ref().map(|kept| kept.get(&asset).copied().ok_or_else(not_kept)).transpose()
    }

    fn check_payout(&self, account: Name, method: Method, amount: Total) -> Result<(), Refusal> {
        let (hub, asset, decimals) = (method.hub(), method.asset(), self.decimals_of(method)?);
        if self.purse(method).is_some_and(|purse| !purse.outbox.has_room_for(account)) {
            return Err(Refusal::Busy("too many payouts are waiting for the hub"));
        }
        let cause = match decimals {
            _ if amount == Total::ZERO => "the amount must be above zero".into(),
            Some(decimals) if amount.round_to(decimals, Round::Down) != amount => {
                format!("hub {hub} keeps {asset} to {decimals} decimals, and amounts are never rounded")
            }
            _ => return Ok(()),
        };
        Err(Refusal::Invalid(cause))
    }

    pub fn view(&self) -> Vec<HubAccountView> {
        let accounts = self
            .tellers
            .values()
            .flat_map(|teller| teller.purses.values().map(|purse| purse.view(teller.is_up())));
        accounts.collect()
    }

    /// Whether the hub was ever sent an order, or has shown a statement.
    pub fn has_dealt_with(&self, hub: Name) -> bool {
        self.tellers.get(&hub).is_some_and(|teller| teller.progress != HubProgress::default())
    }

    /// Whether the books show all that this node has ordered at the hub, with no order under way.
    pub fn knows_all_holds(&self, hub: Name) -> bool {
        self.tellers.get(&hub).is_none_or(Teller::knows_all_holds)
    }

    pub fn forget(&mut self, lane: LaneId, method: Method) {
        self.teller(method.hub()).purses.entry(method.asset()).and_modify(|purse| purse.forget(lane));
    }

    /// Why a payout is pending, if it is.
    pub fn wait_of(&self, payout: &Payout) -> Option<PayoutWait> {
        let purse = self.purse(payout.method).filter(|_| payout.state == PayoutState::Pending)?;
        let hub_up = self.tellers[&payout.method.hub()].is_up();
        Some(if hub_up { purse.wait_of(payout) } else { PayoutWait::HubConnection })
    }

    /// What the hubs' statements have shown of the node's own money since the last call: how much came in or went
    /// out, and when. It is journalled as read in this round.
    pub fn take_own_money(&mut self) -> impl Iterator<Item = (Method, i128, WallTime)> {
        self.tellers.values_mut().flat_map(|teller| teller.own_money.drain(..))
    }

    pub fn pending_payouts(&self) -> usize {
        self.purses().map(|purse| purse.outbox.len()).sum()
    }

    /// What is free in the hub account, and what payouts and refunds are waiting for.
    pub fn available_and_owed(&self, method: Method) -> (Total, Total) {
        self.purse(method).map(|purse| (purse.balance.available, purse.outbox.total())).unwrap_or_default()
    }

    pub fn weight(&self, now: Time, id: LaneId, lane: &Lane) -> u64 {
        self.purse(lane.method).and_then(|purse| purse.watch(id)).map_or(0, |watch| watch.weight(now, lane))
    }

    fn teller(&mut self, hub: Name) -> &mut Teller {
        self.tellers.entry(hub).or_insert_with(|| Teller::new(hub))
    }

    fn purse(&self, method: Method) -> Option<&Purse> {
        self.tellers.get(&method.hub())?.purses.get(&method.asset())
    }

    fn purses(&self) -> impl Iterator<Item = &Purse> {
        self.tellers.values().flat_map(|teller| teller.purses.values())
    }
}
