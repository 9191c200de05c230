//! When a payment may try, and what the end of each try says about the mesh.
//!
//! Four mechanisms keep an overload from feeding itself:
//!
//! - a congestion window for each corridor, which is also its circuit breaker ([`super::corridor`]), and one for
//!   the whole node ([`super::node_window`]);
//! - one retry budget, which deliveries earn;
//! - one admission test, on how long payments have waited ([`super::line`]) or commits have been late ([`super::lag`]);
//! - one batching rule, so that a backlog never takes a whole round.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Name, Total};
use tallow_wire::Time;

use super::corridor::{Corridor, CorridorId, LASTING, MIN_PAUSE};
use super::line::{Line, MAX_DELAY};
use super::sending::{Bottleneck, Closure, PROMPT_RETRIES, Sending};
use crate::books::{LaneId, Load};
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::routes::Path;
use crate::store::Party;
use crate::types::request::{Mode, Refusal};

/// From one line, in one round.
const MAX_BATCH: usize = 256;
/// Every new payment may have to pass that line.
const MAX_NODE_BATCH: usize = 4 * MAX_BATCH;
/// So many refusals take about as long as one try.
const REFUSALS_PER_TRY: usize = 32;
/// In one round, of the payments that end at this node. Each takes some microseconds to seal and open.
const MAX_OWN_PARTS: usize = 1_024;
/// In the retry budget. Another route may have room, but a busy hop means that there are too many tries already.
pub(super) const RETRY_COST: u32 = 1;
pub(super) const BUSY_RETRY_COST: u32 = 8;
/// A hop may only feign a slow disk, so no more of a payment's retries in a row are free.
const MAX_WAIVED_RETRIES: u32 = 8;
/// Refusals narrow a corridor once they have held up one payment for this long. Each try waits for a commit at every hop
/// before the one that refuses it, so a hiccup alone can take half of this. At a distance, a few tries for room take longer.
const HELD_UP: Duration = LASTING.saturating_mul(2);
/// How long a payment may wait to begin on a crawling corridor, where each of its tries will take as long again.
const CRAWL_WAIT: Duration = Duration::from_secs(2);
const EARNED_BY_DELIVERY: u32 = 2;
/// How long the payment at the front of a line sleeps, unless room comes sooner.
const RECHECK: Duration = MIN_PAUSE.saturating_mul(2);
const SWEEP: Duration = Duration::from_secs(30);
const OVERLOADED: Refusal = Refusal::Busy("the node's machine is overloaded");

impl Payments {
    /// In an overload most orders end here, so it needs nothing but their account. One with no place in the line may
    /// make it twice as long.
    pub(super) fn check_window(&mut self, now: Time, account: Name) -> Result<(), Refusal> {
        if let Some(longest) = self.window.longest_line(now)
            && let Some(line) = self.lines.get(&Bottleneck::Node)
            && line.len() >= if line.has(account) { longest } else { 2 * longest }
        {
            self.window.refuse(now);
            return Err(OVERLOADED);
        }
        Ok(())
    }

    /// While new payments are refused, so are those that have long waited to begin. They would wait out the overload.
    pub(super) fn shed_unsent(&mut self, cx: &Context<'_>, host: &mut Host<'_>) {
        let now = cx.now.time;
        if now < self.shed_at + MAX_DELAY || !self.window.is_refusing(now) {
            return;
        }
        self.shed_at = now;
        let longest = self.window.patience() + MAX_DELAY;
        for it in self.sending.values_mut() {
            it.has_met_outage |=
                matches!(it.place, Some((Bottleneck::Silence(id), _)) if self.corridors[&id].is_cut_off());
        }
        let is_stale = |it: &Sending| it.is_untouched() && !it.has_met_outage && now >= it.taken_at + longest;
        let mut stale =
            Vec::from_iter(self.sending.values().filter(|it| is_stale(it)).map(|it| (it.taken_at, it.key)));
        stale.sort_unstable();
        for (_, key) in stale.into_iter().take(REFUSALS_PER_TRY * MAX_BATCH) {
            let sending = self.sending.remove(&key).expect("just listed");
            self.refuse(cx, host, key, *sending, OVERLOADED);
        }
    }

    /// Refuses a new payment that would only add to a backlog of the whole node.
    pub(super) fn check_load(&mut self, cx: &Context<'_>, sending: &Sending) -> Result<(), Refusal> {
        let now = cx.now.time;

        if self.journal_lag.is_overloaded(now, crate::switch::lag(cx, self.window.is_machine_full)) {
            return Err(Refusal::Busy("the node's journal is behind"));
        }
        let retries = self.lines.get(&Bottleneck::Retries);
        // A payment that will need no retry adds nothing to their backlog, and earns it budget.
        let is_clear = || self.corridors.get(&sending.progress.corridor()).is_some_and(|it| it.is_clear(now));
        if retries.is_some_and(|line| line.is_overloaded(now, sending.progress.payment.order.account))
            && !is_clear()
        {
            return Err(Refusal::Busy("the mesh is overloaded"));
        }
        Ok(())
    }

    /// What the payment must wait for before its next try, if anything.
    pub(super) fn bottleneck(&mut self, now: Time, sending: &mut Sending) -> Option<Bottleneck> {
        let (id, is_closing) = (sending.progress.corridor(), sending.is_closing(now));
        if is_closing {
            self.give_up_place(now, sending);
            sending.begin_closing();
        }
        let corridor = self.corridors.entry(id).or_default();
        // What is in doubt already may as well look for another route.
        let is_prompt =
            sending.progress.payment.attempts > 0 && (1..=PROMPT_RETRIES).contains(&sending.setbacks);
        if corridor.probe_at().is_some()
            && !is_prompt
            && !sending.closure.step(Closure::AskingAsProbe, Closure::Asking)
        {
            return Some(Bottleneck::Silence(id));
        }
        // A refusal must cost next to nothing, so it does not wait for another search to find the same lane.
        if let Some((lane, _)) = corridor.full_lane.filter(|(_, at)| now < *at + RECHECK)
            && is_refused(now, self.lines.get(&Bottleneck::Lane(lane)), sending)
        {
            return Some(Bottleneck::Lane(lane));
        }
        sending.waive_retry(corridor);
        let leaves = id.1 != self.secrets.home;
        if !sending.has_place && !is_closing {
            if sending.progress.payment.attempts == 0 && !corridor.has_room(now, sending.progress.remaining())
            {
                return Some(Bottleneck::Window(id));
            }
            let has_turn = matches!(sending.place, Some((Bottleneck::Node, _)))
                || !self.lines.contains_key(&Bottleneck::Node);
            if leaves && sending.progress.payment.attempts == 0 && !(has_turn && self.window.has_room(now)) {
                return Some(Bottleneck::Node);
            }
            corridor.enter();
            sending.has_place = true;
        }
        if leaves && !is_closing && sending.admitted_at.is_none() {
            sending.crowd = self.window.enter(now);
            sending.admitted_at = Some(now);
        }
        if sending.retry_cost > 0 {
            if self.lines.contains_key(&Bottleneck::Retries)
                || !self.retry_budget.take_many(now, sending.retry_cost)
            {
                return Some(Bottleneck::Retries);
            }
            sending.retry_paid = std::mem::take(&mut sending.retry_cost);
        }
        None
    }

    /// Whether a payment that ends at this node must wait for a [`Bottleneck::Turn`]. Its first bundle is part of
    /// its request, which has had a turn already.
    pub(super) fn needs_turn(&self, now: Time, sending: &Sending) -> bool {
        let line = self.lines.get(&Bottleneck::Turn);
        let has_turn = matches!(sending.place, Some((Bottleneck::Turn, _))) || sending.is_closing(now);
        let is_crowded = line.is_some() || self.own_parts >= MAX_OWN_PARTS;
        is_refused(now, line, sending) || (sending.progress.payment.attempts > 0 && is_crowded && !has_turn)
    }

    /// Has the payments that wait for a lane look for a route again, since the lane is about to be forgotten.
    pub(crate) fn leave_lane(&mut self, now: Time, lane: LaneId) {
        while let Some((_, key)) = self.lines.get(&Bottleneck::Lane(lane)).and_then(Line::front) {
            let sending = self.sending.remove(&key).expect("a payment that ends leaves its line");
            self.park(key, sending, Some(now));
        }
    }

    /// The lanes of this node that are kept for payments ahead of this one.
    pub(in crate::payments) fn taken_lanes(&self, sending: &Sending) -> Vec<LaneId> {
        let taken = |(bottleneck, line): (&Bottleneck, &Line)| match bottleneck {
            Bottleneck::Lane(lane) => Some((*lane, line.front().map(|(place, _)| (*bottleneck, place)))),
            _ => None,
        };
        let lines = self.lines.iter().map_while(taken);
        lines.filter(|(_, front)| *front != sending.place).map(|(lane, _)| lane).collect()
    }

    /// Puts the payment in a line, unless it is new and the line is a backlog.
    pub(super) fn wait_in(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        mut sending: Box<Sending>,
        bottleneck: Bottleneck,
    ) {
        let (now, account) = (cx.now.time, sending.progress.payment.order.account);
        sending.stopwatch.begin(now, bottleneck.phase());
        self.leave_window(now, &mut sending);
        if sending.place.is_none_or(|(waits_for, _)| waits_for != bottleneck) {
            self.leave_line(&mut sending);
            sending.note_full_lane(now, host, bottleneck);
            let line = self.lines.get(&bottleneck);

            let is_shut =
                matches!(bottleneck, Bottleneck::Silence(id) if self.corridors[&id].is_shut_by_load(now));
            if is_refused(now, line, &sending) || (is_shut && line.is_some() && is_new(now, &sending)) {
                return self.turn_away(cx, host, key, *sending);
            }
            sending.was_crowded_out = match bottleneck {
                Bottleneck::Silence(_) => false,
                Bottleneck::Lane(_) => sending.was_crowded_out || line.is_some(),
                Bottleneck::Window(_) | Bottleneck::Node | Bottleneck::Retries | Bottleneck::Turn => true,
            };
            sending.note_wait(bottleneck);
            let line = self
                .lines
                .entry(bottleneck)
                .or_insert_with(|| Line::new(now, matches!(bottleneck, Bottleneck::Lane(_))));
            let (cost, began_at) = match bottleneck {
                // Accounts share the budget itself, whatever their retries are worth and however young they are.
                Bottleneck::Retries => (Total(sending.retry_cost.into()), None),
                // A bundle takes as long, however little it is worth.
                Bottleneck::Turn => (Total(1), None),
                // A window counts payments, so an account's small ones must not all go before another's large one.
                Bottleneck::Window(_) | Bottleneck::Silence(_) | Bottleneck::Node => {
                    (Total(1), sending.began_at)
                }
                Bottleneck::Lane(_) => {
                    (sending.next_value(now).min(sending.progress.remaining()), sending.began_at)
                }
            };
            sending.place = Some((bottleneck, line.join(now, key, account, cost, began_at)));
        }
        let wake_at =
            if now < sending.give_up_at { sending.give_up_at } else { now + sending.spread(SWEEP / 4, &key) };
        self.retries.reset(&mut sending.retry_at, Some(wake_at), key);
        self.sending.insert(key, sending);
    }

    /// The lane to wait for, now that `lane` has had no room for `load`. Nobody waits in a line that has stopped: the
    /// room may never come, and smaller bundles may fit.
    pub(super) fn choose_lane(
        &mut self,
        now: Time,
        host: &mut Host<'_>,
        sending: &mut Sending,
        (lane, load): (LaneId, Load),
    ) -> Option<LaneId> {
        self.corridors.entry(sending.progress.corridor()).or_default().full_lane = Some((lane, now));
        let lane = match sending.place {
            Some((Bottleneck::Lane(own), _)) if own != lane && !has_room(now, host, own, sending) => own,
            _ => {
                sending.load = load;
                lane
            }
        };
        let Some(line) = self.lines.get_mut(&Bottleneck::Lane(lane)) else {
            return (!sending.has_stopped_a_line).then_some(lane);
        };
        let is_front = line.front().map(|(place, _)| (Bottleneck::Lane(lane), place)) == sending.place;
        if is_front {
            line.wake_at = Some(now + RECHECK);
        }
        let has_stopped = is_front && line.is_stopped(now);
        sending.has_stopped_a_line |= has_stopped;
        (!has_stopped).then_some(lane)
    }

    pub(super) fn leave_line(&mut self, sending: &mut Sending) {
        let Some((bottleneck, place)) = sending.place.take() else { return };
        let line = self.lines.get_mut(&bottleneck).expect("a line lasts while a payment is in it");
        line.leave(place);
        if line.front().is_none() {
            self.lines.remove(&bottleneck);
        }
    }

    pub(super) fn note_movement(&mut self, now: Time, bottleneck: Bottleneck) {
        if let Some(line) = self.lines.get_mut(&bottleneck) {
            line.note_movement(now);
        }
    }

    /// A payment has left the line for a lane. If it took another, the next in line may well find room there too.
    pub(super) fn note_departure(&mut self, now: Time, lane: LaneId, sending: &Sending, host: &Host<'_>) {
        let Some(line) = self.lines.get_mut(&Bottleneck::Lane(lane)) else { return };
        line.note_movement(now);
        let (lane, plan) =
            (&host.parts.books[lane], sending.flights().first().and_then(|it| it.plan.as_ref()));
        let first = plan.and_then(|plan| plan.path.steps.first());
        if first.is_some_and(|step| (step.node, step.method) != (lane.peer.node_id(), lane.method)) {
            line.wake_at = Some(now);
        }
    }

    /// Lets the payments at the front of each line try, for as long as what they wait for is there.
    pub(super) fn serve_lines(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        let now = cx.now.time;
        let is_behind = self.journal_lag.watch(now, crate::switch::lag(cx, self.window.is_machine_full))
            || host.parts.is_draining;
        for bottleneck in self.lines.keys().copied().collect::<Vec<_>>() {
            let wake_at = if is_behind { Some(now + RECHECK) } else { self.serve(cx, host, bottleneck) };
            if let Some(line) = self.lines.get_mut(&bottleneck) {
                line.wake_at = wake_at;
            }
        }
        if now >= self.swept_at + SWEEP {
            self.corridors
                .retain(|id, corridor| !corridor.is_idle(now - SWEEP) || has_line(&self.lines, *id));
            self.hub_outages.sweep(now);
            self.refused_dust.sweep(now);
            self.swept_at = now;
        }
    }

    /// Returns when to come back, if nothing happens before.
    fn serve(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, bottleneck: Bottleneck) -> Option<Time> {
        let now = cx.now.time;
        let mut left =
            REFUSALS_PER_TRY * if bottleneck == Bottleneck::Node { MAX_NODE_BATCH } else { MAX_BATCH };
        while left >= REFUSALS_PER_TRY {
            let line = self.lines.get(&bottleneck)?;
            let front @ (_, key) = line.front()?;
            // A backlog that came in quickly and leaves slowly would let its payments begin late, and end in part.
            let sending = &self.sending[&key];
            let is_stale = match bottleneck {
                Bottleneck::Node => {
                    self.window.longest_line(now).is_some_and(|longest| line.len() > 2 * longest)
                }
                // One that has had a setback of its own must fail with that reason.
                Bottleneck::Window(id) | Bottleneck::Silence(id)
                    if self.corridors[&id].is_crawling(now)
                        && sending.setbacks == 0
                        && now >= sending.taken_at + CRAWL_WAIT =>
                {
                    true
                }
                Bottleneck::Window(id) if self.corridors[&id].is_busy() => {
                    line.wait_of_front(now) >= MAX_DELAY
                }
                Bottleneck::Window(_) => {
                    line.wait_of_front(now) >= MAX_DELAY * 2 && sending.progress.mode() != Mode::Whole
                }
                _ => false,
            };
            if is_stale && sending.is_untouched() {
                let sending = self.sending.remove(&key).expect("just found");
                self.turn_away(cx, host, key, *sending);
                left -= 1;
                continue;
            }
            left -= REFUSALS_PER_TRY;
            if let Err(wake_at) = self.take_turn(cx, host, bottleneck, key) {
                return wake_at;
            }
            let sending = self.sending.remove(&key).expect("a payment that ends leaves its line");
            self.advance(cx, host, key, sending);
            if self.lines.get(&bottleneck)?.front() == Some(front) {
                return Some(now + RECHECK);
            }
        }
        Some(now)
    }

    /// Whether the payment at the front may try now, or else when to ask again.
    fn take_turn(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        bottleneck: Bottleneck,
        key: EntryKey,
    ) -> Result<(), Option<Time>> {
        let now = cx.now.time;
        let sending = self.sending.get_mut(&key).expect("a payment that ends leaves its line");
        match bottleneck {
            Bottleneck::Lane(lane) => {
                let wake_at = self.lines[&bottleneck].wake_at.unwrap_or(now + RECHECK);
                if has_room(now, host, lane, sending) {
                    return Ok(());
                }
                if now < wake_at {
                    return Err(Some(wake_at));
                }
                // Neither a top-up nor a bundle's end will make room for it, so less may have to do.
                if host.parts.books[lane].flying_out.count == 0 {
                    sending.halve(sending.tried_value);
                }
            }
            Bottleneck::Window(id) if !self.corridors[&id].has_room(now, sending.progress.remaining()) => {
                return Err(None);
            }
            Bottleneck::Node if !self.window.has_room(now) => return Err(None),
            Bottleneck::Node => {
                let line = self.lines.get_mut(&bottleneck).expect("it is being served");
                line.note_movement(now);
                self.window.note_wait(now, line.wait_of_front(now));
            }
            Bottleneck::Window(_) => {}
            Bottleneck::Turn if self.own_parts >= MAX_OWN_PARTS => return Err(Some(now)),
            Bottleneck::Turn => self.note_movement(now, bottleneck),
            Bottleneck::Silence(id) => {
                if self.corridors[&id].probe_at().is_some_and(|at| at <= now) {
                    // A closing is worth nothing either, so it is its own probe.
                    if sending.is_closing(now) {
                        sending.begin_closing();
                        sending.closure.step(Closure::Asking, Closure::AskingAsProbe);
                        self.corridors.entry(id).or_default().probed(now, self.window.probe_delay(now));
                        return Ok(());
                    }
                    self.probe(cx, host, id, &key);
                }
                return self.corridors[&id].probe_at().map_or(Ok(()), |at| Err(Some(at)));
            }
            Bottleneck::Retries => {
                // Other retries may be waiting out an outage, which refuses nothing.
                if sending.retry_cost == BUSY_RETRY_COST {
                    self.lines.get_mut(&bottleneck).expect("it is being served").note_movement(now);
                }
                if let Some(corridor) = self.corridors.get(&sending.progress.corridor()) {
                    sending.waive_retry(corridor);
                }
                if !self.retry_budget.take_many(now, sending.retry_cost) {
                    return Err(Some(now + RECHECK));
                }
                sending.retry_paid = std::mem::take(&mut sending.retry_cost);
            }
        }
        Ok(())
    }

    /// `rejection` is why the try did not reach the receiver, if it did not.
    pub(in crate::payments) fn end_try(
        &mut self,
        now: Time,
        sending: &mut Sending,
        rejection: Option<&Rejection>,
    ) {
        let id = sending.progress.corridor();
        // What another network refuses says nothing of the way to it.
        let is_inside =
            |rejection: &&Rejection| sending.progress.outside.is_none() || rejection.distance < sending.hops;
        let Some(code) = rejection.filter(is_inside).map(|rejection| rejection.reject.code) else {
            (sending.failing_since, sending.met_busy) = (None, false);
            return self.note_answer(now, id);
        };
        let corridor = self.corridors.entry(id).or_default();
        let (is_busy, since) = (is_busy(code), *sending.failing_since.get_or_insert(now));
        sending.met_busy = is_busy;
        sending.retry_cost = if is_busy { BUSY_RETRY_COST } else { RETRY_COST };
        corridor.note_refusal(now, sending.tried_at, code);
        if is_unreachable(code) {
            corridor.unanswered(now, sending.tried_at, false);
        } else if now >= since + if is_busy { HELD_UP } else { HELD_UP.max(sending.patience * 2) } {
            if is_busy {
                corridor.unanswered(now, since, true);
            }
            corridor.congested(now, if is_busy { Total::ZERO } else { sending.tried_value.total() });
        } else if is_busy && corridor.has_queue(now) {
            corridor.congested(now, Total::ZERO);
        }
        if is_busy {
            self.note_movement(now, Bottleneck::Window(id));
        }
    }

    pub(super) fn note_answer(&mut self, now: Time, id: CorridorId) {
        // A window that is still opening is no reason to refuse anything.
        if self.corridors.get(&id).is_some_and(|corridor| corridor.is_congested(now)) {
            self.note_movement(now, Bottleneck::Window(id));
        }
        let is_waited_for = has_line(&self.lines, id);
        let corridor = self.corridors.entry(id).or_default();
        corridor.answered(now, is_waited_for);
        corridor.note_backlog(is_waited_for);
    }

    pub(super) fn note_distance(&mut self, now: Time, sending: &Sending, took: Duration) {
        let corridor = self.corridors.entry(sending.progress.corridor()).or_default();
        self.window.note_distance(now, corridor.distance.watch(now, took, sending.crowd));
    }

    pub(super) fn note_round_trip(&mut self, now: Time, id: CorridorId, path: &Path, took: Duration) {
        let corridor = self.corridors.entry(id).or_default();
        corridor.timed(now, path, took);
        if corridor.is_busy()
            && corridor.is_congested(now)
            && let Some(line) = self.lines.get_mut(&Bottleneck::Window(id))
        {
            line.allow_for(now, took);
        }
    }

    /// A retry that delivers costs nothing, so a backlog drains at the rate at which it gets through.
    pub(super) fn note_delivery(&mut self, sending: &mut Sending) {
        self.retry_budget.earn(EARNED_BY_DELIVERY + std::mem::take(&mut sending.retry_paid));
    }

    pub(super) fn leave_window(&mut self, now: Time, sending: &mut Sending) {
        if let Some(since) = sending.admitted_at.take() {
            self.window.leave();
            if sending.progress.payment.attempts > 0 && since < now {
                self.window.time(now, now.since(since));
            }
        }
    }

    pub(in crate::payments) fn give_up_place(&mut self, now: Time, sending: &mut Sending) {
        if !sending.is_flying() || now >= sending.tried_at + self.window.patience() {
            self.leave_window(now, sending);
        }
        if std::mem::take(&mut sending.has_place) {
            self.corridors.get_mut(&sending.progress.corridor()).expect("it is in use").leave();
        }
    }
}

impl Sending {
    /// A hop with a slow disk takes any number of bundles between two commits, and none during one. So those that it has
    /// refused must go together when the corridor opens. At the budget's pace, the first would shut out the rest again.
    fn waive_retry(&mut self, corridor: &Corridor) {
        if self.setbacks <= MAX_WAIVED_RETRIES && corridor.has_awaited_disk(self.tried_at) {
            self.retry_cost = 0;
        }
    }

    /// To close is no retry, so it does not wait behind its account's.
    fn begin_closing(&mut self) {
        if self.closure.step(Closure::Unasked, Closure::Asking) {
            self.retry_cost = 0;
        }
    }
}

fn has_line(lines: &BTreeMap<Bottleneck, Line>, id: CorridorId) -> bool {
    [Bottleneck::Window(id), Bottleneck::Silence(id)].iter().any(|of| lines.contains_key(of))
}

fn is_new(now: Time, sending: &Sending) -> bool {
    sending.is_untouched() && now < sending.taken_at + MAX_DELAY
}

fn is_refused(now: Time, line: Option<&Line>, sending: &Sending) -> bool {
    let account = sending.progress.payment.order.account;
    sending.place.is_none()
        && is_new(now, sending)
        && line.is_some_and(|line| line.is_overloaded(now, account))
}

fn has_room(now: Time, host: &mut Host<'_>, lane: LaneId, sending: &Sending) -> bool {
    let order = &sending.progress.payment.order;
    let from = Party::Account(order.account, order.from);
    host.switch.check_room(now, host.parts.books, from, lane, sending.load).is_ok()
}

pub(super) fn is_busy(code: Code) -> bool {
    matches!(code, Code::T02_PEER_BUSY | Code::T03_CONNECTOR_BUSY)
}

pub(super) fn is_unreachable(code: Code) -> bool {
    matches!(code, Code::T00_INTERNAL_ERROR | Code::T01_PEER_UNREACHABLE | Code::R00_TRANSFER_TIMED_OUT)
}
