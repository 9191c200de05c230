//! One account at one hub, in one asset: which lanes need settling, and the orders that settle them.
//!
//! Orders are computed from the books each time, so none can be lost: whatever a crash or a refusal leaves
//! undone is found again. Only lanes that have changed are looked at.

use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::mem;
use std::time::Duration;

use tallow_journal::Context;
use tallow_ledger::{Balance, Order};
use tallow_money::{Method, Round, Total};
use tallow_wire::{Time, earliest};

use super::Parts;
use super::allocator::{Allocator, Claim};
use super::loans::Loan;
use super::need::PacketSizes;
use super::outbox::Outbox;
use super::reserve::Supply;
use super::watch::{Watch, largest_packet, room, top_up};
use crate::books::{Books, Lane, LaneId};
use crate::event::Event;
use crate::history::Payout;
use crate::view::{HubAccountView, PayoutWait};

/// How long earnings stay in a hold while the account has money enough.
const CAPTURE_AFTER: Duration = Duration::from_secs(2);
/// How long a top-up of under a quarter of the hold limit waits. Each one wakes the peer.
const TOP_UP_AFTER: Duration = Duration::from_secs(10);
/// The first wait after the hub refuses a top-up. It doubles up to [`TOP_UP_AFTER`].
const FIRST_RETRY: Duration = Duration::from_millis(250);
/// How often peers are asked to release, and how often the operator is told of a shortage.
const REMIND_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Claimant {
    Payouts,
    Lane(LaneId),
}

/// Lanes that wait for one timer, so that they share a batch.
#[derive(Default)]
struct Agenda {
    lanes: BTreeSet<LaneId>,
    due: Option<Time>,
}

pub struct Purse {
    pub method: Method,
    /// As the hub last reported them.
    pub balance: Balance,
    pub decimals: u8,
    has_heard: bool,
    pub outbox: Outbox,
    watches: BTreeMap<LaneId, Watch>,
    sizes: PacketSizes,
    supply: Supply,
    allocator: Allocator<Claimant>,
    /// Captures and releases.
    to_collect: Agenda,
    /// Top-ups that are wanted now. While the account is short they stay here, with no timer.
    to_fund: Agenda,
    to_fund_later: Agenda,
    /// Lanes whose peer holds more than their limit allows, now that it was lowered or the lane closed.
    to_reclaim: Agenda,
    /// Lanes that will draw on their reserves.
    to_draw: Agenda,
    /// Lanes that have too little left in their reserves for that.
    to_borrow: Agenda,
    retry_after: Duration,
    short: bool,
    next_reminder: Time,
}

impl Agenda {
    fn add(&mut self, id: LaneId, due: Time) {
        self.lanes.insert(id);
        self.wake(due);
    }

    fn wake(&mut self, due: Time) {
        self.due = earliest([self.due, Some(due)]);
    }

    fn take(&mut self) -> BTreeSet<LaneId> {
        mem::take(self).lanes
    }

    fn take_if_due(&mut self, now: Time) -> BTreeSet<LaneId> {
        if self.due.is_some_and(|due| due <= now) { self.take() } else { BTreeSet::new() }
    }
}

impl Purse {
    pub fn new(method: Method, decimals: u8) -> Self {
        Self {
            method,
            balance: Balance::default(),
            decimals,
            has_heard: false,
            outbox: Outbox::default(),
            watches: BTreeMap::new(),
            sizes: PacketSizes::default(),
            supply: Supply::default(),
            allocator: Allocator::default(),
            to_collect: Agenda::default(),
            to_fund: Agenda::default(),
            to_fund_later: Agenda::default(),
            to_reclaim: Agenda::default(),
            to_draw: Agenda::default(),
            to_borrow: Agenda::default(),
            retry_after: FIRST_RETRY,
            short: false,
            next_reminder: Time(0),
        }
    }

    pub fn due(&self) -> Option<Time> {
        let agendas = [
            &self.to_collect,
            &self.to_fund,
            &self.to_fund_later,
            &self.to_reclaim,
            &self.to_draw,
            &self.to_borrow,
        ];
        earliest(agendas.map(|agenda| agenda.due))
    }

    pub fn watch(&self, id: LaneId) -> Option<&Watch> {
        self.watches.get(&id)
    }

    pub fn forget(&mut self, id: LaneId) {
        self.watches.remove(&id);
        let Self { to_collect, to_fund, to_fund_later, to_reclaim, to_draw, to_borrow, .. } = self;
        for agenda in [to_collect, to_fund, to_fund_later, to_reclaim, to_draw, to_borrow] {
            agenda.lanes.remove(&id);
        }
    }

    pub fn lanes(&self) -> impl Iterator<Item = LaneId> {
        self.watches.keys().copied()
    }

    pub fn view(&self, hub_up: bool) -> HubAccountView {
        HubAccountView {
            method: self.method,
            hub_up,
            available: self.balance.available,
            owed_in_payouts: self.outbox.total(),
            short: self.short,
        }
    }

    pub fn wait_of(&self, payout: &Payout) -> PayoutWait {
        self.outbox.wait_of(payout, self.balance.available, self.short)
    }

    pub fn on_balance(&mut self, now: Time, balance: Balance) {
        (self.balance, self.has_heard) = (balance, true);
        self.reconsider(now);
    }

    /// Money has arrived or a payout was queued, so those who wait may now be served.
    pub fn reconsider(&mut self, now: Time) {
        if !self.to_fund.lanes.is_empty() || !self.outbox.is_empty() {
            self.to_fund.wake(now);
        }
    }

    /// Notes what a lane needs, and by when. It runs for every busy lane in every round.
    pub fn review(&mut self, now: Time, id: LaneId, parts: &mut Parts<'_>) {
        let starved = mem::take(&mut parts.books[id].starved);
        let lane = &parts.books[id];
        let watch = self.watches.entry(id).or_insert_with(|| Watch::new(lane));
        watch.observe(now, lane, starved, &mut self.sizes);
        watch.warn(lane, parts.events);
        let loan = watch.take_release(lane);

        let counters = lane.counters();
        let uncaptured =
            counters.earned.saturating_sub(counters.hold_in.captured) >= Total::unit(self.decimals);
        if uncaptured || watch.to_release > Total::ZERO || counters.released > counters.hold_in.released {
            self.to_collect.add(id, if self.short && uncaptured { now } else { now + CAPTURE_AFTER });
        }

        let want = room(lane);
        let threshold = lane.open_limits().map_or(Total::ZERO, |limits| Total(limits.hold.0 / 4));
        if want < Total::unit(self.decimals) {
            if is_overfunded(lane, self.decimals) && !self.to_reclaim.lanes.contains(&id) {
                self.to_reclaim.add(id, now);
            }
        } else if (starved || want >= threshold) && !watch.refused {
            self.to_fund.add(id, now);
        } else {
            self.to_fund_later.add(id, now + TOP_UP_AFTER);
        }
        if let Some(Loan { to, amount }) = loan {
            self.watches.entry(to).and_modify(|borrower| borrower.take_loan(amount));
        }
        self.ration(now, id, &mut parts.books[id], starved);
    }

    /// While the account is short, a lane that cannot live on its share keeps a reserve, and any may borrow.
    fn ration(&mut self, now: Time, id: LaneId, lane: &mut Lane, starved: bool) {
        let watch = self.watches.get_mut(&id).expect("it has been reviewed");
        // A burst would be over before the next batch finds the account short.
        if !self.short && (!self.has_heard || room(lane) <= self.balance.available) {
            watch.loans.observe(now, false, starved);
            return watch.stop_rationing(lane);
        }
        let large = self.sizes.within(largest_packet(lane)).large;
        if self.supply.is_ample(now, watch.weight(now, lane), large) {
            watch.stop_rationing(lane);
        } else if let Some(next_draw) = watch.ration(now, lane, large, starved) {
            self.to_draw.add(id, next_draw);
        }
        watch.loans.observe(now, watch.credit < lane.reserved + large, starved);
        if let Some(at) = watch.loan_due(lane, large) {
            self.to_borrow.add(id, at);
        }
    }

    /// Asks for a loan for each lane whose time has come, from the lanes that can best spare one.
    fn borrow(&mut self, now: Time, parts: &mut Parts<'_>) {
        let borrowers = self.to_borrow.take_if_due(now);
        if borrowers.is_empty() || !self.short {
            return;
        }
        let packets = |id| self.sizes.within(largest_packet(&parts.books[id]));
        let mut lenders: BinaryHeap<_> = (self.watches.iter())
            .map(|(id, watch)| (watch.loans.spare(now, parts.books[*id].sendable(), packets(*id).large), *id))
            .collect();
        for id in borrowers {
            let watch = self.watches.get_mut(&id).expect("a lane on an agenda is watched");
            let Some(due) = watch.loan_due(&parts.books[id], packets(id).large) else { continue };
            if now < due {
                self.to_borrow.add(id, due);
                continue;
            }
            self.to_borrow.add(id, watch.loans.tried(now));
            let loan = Loan::new(id, watch.credit, packets(id), self.decimals);
            if let Some(richest) = lenders.peek_mut().filter(|richest| richest.0 >= loan.amount) {
                let (_, lender) = PeekMut::pop(richest);
                parts.ask_release.push((lender, loan.amount));
                self.watches.entry(lender).and_modify(|watch| watch.loans.ask(now, loan));
            }
        }
    }

    pub fn asked_to_release(&mut self, now: Time, id: LaneId, most: Total) {
        if let Some(watch) = self.watches.get_mut(&id) {
            (watch.to_release, watch.postponed) = (watch.to_release.max(most), false);
            self.to_collect.add(id, now);
        }
    }

    /// The hub's answer to a top-up. One that is refused for a lasting reason is tried ever less often.
    pub fn topped_up(&mut self, now: Time, id: LaneId, lasting_refusal: bool) {
        let Some(watch) = self.watches.get_mut(&id) else { return };
        watch.refused = lasting_refusal;
        if lasting_refusal {
            self.to_fund.lanes.remove(&id);
            self.to_fund_later.add(id, now + self.retry_after);
        }
    }

    /// Rule 5. What is under the hub's unit stays in the counters until it adds up.
    pub fn collect(
        &mut self,
        cx: &mut Context<'_>,
        books: &mut Books,
        may_release: bool,
        orders: &mut Vec<Order>,
    ) {
        let asset = self.method.asset();
        for id in self.to_collect.take() {
            let watch = self.watches.get_mut(&id).expect("a lane on an agenda is watched");
            if watch.to_release > Total::ZERO && may_release {
                let amount = books[id].unused().min(watch.to_release);
                books.release(cx, id, amount.round_to(self.decimals, Round::Down));
                // A closed lane's last packets may yet be rejected, and leave more unused.
                if books[id].limits.is_some() || books[id].flying_in.count == 0 {
                    watch.to_release = Total::ZERO;
                }
            }
            watch.postponed = watch.to_release > Total::ZERO && !may_release;
            if watch.to_release > Total::ZERO {
                self.to_collect.add(id, cx.now.time + CAPTURE_AFTER);
            }
            let (payer, counters) = (books[id].peer, books[id].counters());
            let earned = counters.earned.round_to(self.decimals, Round::Down);
            if earned > counters.hold_in.captured {
                orders.push(Order::Capture { payer, asset, total: earned });
            }
            if counters.released > counters.hold_in.released {
                orders.push(Order::Release { payer, asset, total: counters.released });
            }
        }
    }

    /// Rule 1, and the payouts' share. It spends only money that the hub has reported, so the hub can carry it all out.
    pub fn spend(&mut self, now: Time, parts: &mut Parts<'_>, orders: &mut Vec<Order>) {
        self.promote_late_top_ups(now);
        let mut waiting = self.to_fund.take();
        waiting.retain(|id| top_up(&parts.books[*id], self.decimals) > Total::ZERO);

        for (claimant, grant) in self.grants(now, &waiting, parts) {
            let Claimant::Lane(id) = claimant else {
                self.outbox.set_aside(grant);
                continue;
            };
            let lane = &parts.books[id];
            let total = lane.counters().hold_out.funded + grant;
            assert!(total <= lane.fund_limit(), "a top-up breaks rule 1");
            orders.push(Order::Fund { payee: lane.peer, asset: self.method.asset(), total });
            self.watches.entry(id).and_modify(|watch| watch.granted(grant, lane, &self.sizes, self.short));
            if grant == top_up(lane, self.decimals) {
                waiting.remove(&id);
            }
        }
        self.to_fund.lanes = waiting;

        for id in self.to_draw.take_if_due(now) {
            self.ration(now, id, &mut parts.books[id], false);
        }
        self.borrow(now, parts);
        for id in self.to_reclaim.take_if_due(now) {
            if is_overfunded(&parts.books[id], self.decimals) {
                parts.ask_release.push((id, Total::MAX));
                self.to_reclaim.add(id, now + REMIND_EVERY);
            }
        }
    }

    fn promote_late_top_ups(&mut self, now: Time) {
        let late = self.to_fund_later.take_if_due(now);
        if !late.is_empty() {
            let retrying = late.iter().any(|id| self.watches[id].refused);
            self.retry_after = if retrying { TOP_UP_AFTER.min(self.retry_after * 2) } else { FIRST_RETRY };
            self.to_fund.lanes.extend(late);
        }
    }

    fn grants(
        &mut self,
        now: Time,
        waiting: &BTreeSet<LaneId>,
        parts: &mut Parts<'_>,
    ) -> Vec<(Claimant, Total)> {
        let money = self.outbox.spare(self.balance.available);
        let payouts = self.outbox.want().round_to(self.decimals, Round::Up);
        let wanted =
            payouts + waiting.iter().map(|id| top_up(&parts.books[*id], self.decimals)).sum::<Total>();
        self.short = wanted > money;

        let mut claims: Vec<_> = (waiting.iter().map(|id| (*id, &parts.books[*id])))
            .map(|(id, lane)| {
                let turn = (Claimant::Lane(id), &self.allocator);
                let claim = self.watches[&id].claim(now, turn, lane, self.decimals, &self.sizes);
                if self.short { claim } else { Claim { want: top_up(lane, self.decimals), ..claim } }
            })
            .collect();
        // Payouts weigh as much as all the lanes together, so neither side can starve the other.
        let weight = claims.iter().fold(0, |sum: u64, claim| sum.saturating_add(claim.weight));
        claims.push(Claim {
            key: Claimant::Payouts,
            want: payouts,
            least: Total::ZERO,
            weight,
            overdue: Duration::MAX,
        });

        if self.short && now >= self.next_reminder {
            self.next_reminder = now + REMIND_EVERY;
            let (method, balance) = (self.method, self.balance.available);
            parts.events.push(Event::AccountShort { method, balance, wanted });
            if claims.iter().map(|claim| claim.want).sum::<Total>() > money {
                self.ask_idle_peers_to_release(now, parts);
            }
        }
        let grants = self.allocator.allocate(money, self.decimals, &claims);
        if self.short {
            let to_lanes = grants.iter().filter(|(claimant, _)| *claimant != Claimant::Payouts);
            self.supply.note(now, to_lanes.map(|(_, grant)| *grant).sum(), weight);
        }
        grants
    }

    fn ask_idle_peers_to_release(&self, now: Time, parts: &mut Parts<'_>) {
        for (id, watch) in &self.watches {
            // The lane is given one packet's worth again afterwards, so less than two frees too little.
            let kept = largest_packet(&parts.books[*id]);
            if watch.is_idle(now) && watch.credit > kept + kept {
                parts.ask_release.push((*id, Total::MAX));
            }
        }
    }
}

fn is_overfunded(lane: &Lane, decimals: u8) -> bool {
    let hold_limit = lane.limits.map_or(Total::ZERO, |limits| limits.hold);
    lane.exposure() >= hold_limit + Total::unit(decimals)
}
