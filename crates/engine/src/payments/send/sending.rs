//! A payment that has not ended: what it has learnt so far, and what it should try next.

use std::borrow::Cow;
use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::{Context, EntryKey, Position, Urgency};
use tallow_money::{Amount, Ppm, Round, Total};
use tallow_oversight::Spent;
use tallow_wire::{NodeId, Now, Time, WallTime};

use super::hub_outages::OutageRefusals;
use super::repeats::LostSwap;
use super::wait::Waiting;
use crate::admission::{Bottleneck, CorridorId, MAX_PAUSE, MIN_PAUSE, PROMPT_RETRIES, Seat};
use crate::books::{LaneId, Load};
use crate::containers::lazy_set::Spot;
use crate::containers::timers::Timer;
use crate::frame::Rejection;
use crate::payments::Progress;
use crate::payments::envelope::Envelope;
use crate::payments::host::Host;
use crate::payments::outside::{Grain, Sample};
use crate::payments::plan::fees::combined;
use crate::payments::plan::lowest_fees::LowestFees;
use crate::payments::plan::{Flight, Shipment};
use crate::routes::{Outcome, Path, Refusal, Want};
use crate::store::Record;
use crate::switch::{MAX_LAG, Unsettled, lesson};
use crate::types::history::{Failure, Payment, PaymentState};
use crate::types::phases::Stopwatch;
use crate::types::request::{Minimum, Mode, Ticket};

const MAX_MESSAGE: usize = 200;
/// A bundle or a packet shrinks to no less than one such part of the largest that was refused, so no liar can make dust of it.
const MAX_NARROWING: u64 = 256;
const MAX_AVOIDED: usize = 8;

#[derive(Debug)]
pub(in crate::payments) struct Sending {
    pub progress: Progress,
    recorded: bool,
    /// It goes back if the payment is refused after all.
    pub allowance: Option<Box<Spent>>,
    /// What the backup must have before it sends anything.
    pub ordered_at: Option<Position>,
    /// What a hub must have by then. After a restart it gets another, which only counts it twice.
    pub exit_number: Option<u32>,
    pub waiting: Waiting,
    flights: Vec<Flight>,
    /// Set when it is taken on.
    pub key: EntryKey,
    /// What it has set aside of its account. The switch holds `unsettled` besides.
    pub held: Total,
    pub unsettled: Unsettled,
    /// What an outside receiver said of a lost packet: the amount that it brought, and the total then.
    pub late_reply: Option<(u64, Option<u64>)>,
    /// The ILP address and the keys, once something has been sent.
    pub envelope: Option<Box<(String, Envelope)>>,
    pub waiters: Vec<(Timer, Ticket)>,
    /// The one among them that is the operator's charge.
    pub charged_by: Option<Ticket>,
    /// It is booked by these figures, with no swap.
    pub lost_swap: Option<LostSwap>,
    /// In the list of pending payments.
    pub spot: Spot,
    pub stopwatch: Stopwatch,
    pub taken_at: Time,
    /// The same moment on the wall clock.
    pub taken_on: WallTime,
    pub tried_at: Time,
    pub tried_value: Amount,
    /// How long its last try could take before it was overdue.
    pub patience: Duration,
    /// How long the bundle took whose outcome is being absorbed.
    pub answered_in: Option<Duration>,
    pub largest_piece: Amount,
    /// The links that the last try had to cross.
    pub hops: u8,
    pub began_at: Option<Time>,
    /// Of makers' snapshots, since the payment last moved.
    pub fetches: u32,
    /// The makers that have been asked for their latest price since its last packet left.
    pub renewed: Vec<NodeId>,
    /// From then on, the payment only tries to close.
    pub give_up_at: Time,
    /// The receiver will take nothing more.
    is_closed: bool,
    /// An outside receiver has answered its close.
    pub has_closed_stream: bool,
    /// The receiver has asked for a later date.
    pub redated: bool,
    /// Tries in a row that moved nothing.
    pub setbacks: u32,
    /// Those of them that an outside payment was told not to repeat.
    pub final_rejects: u32,
    pub seat: Seat,
    /// The room that it needs on the lane that it waits for.
    pub load: Load,
    has_met_full_lane: bool,
    pub outage_refusals: OutageRefusals,
    pub avoid: Vec<Path>,
    /// The relay that seems to sit on an overtaken piece, and when that expires. A wait for room elsewhere is shorter.
    pub stalled_at: Option<(NodeId, Time)>,
    /// A probe has just come back on this route.
    pub proven: Option<Path>,
    /// The largest bundle and the largest part that the routes have not refused.
    pub window: Amount,
    pub packet: Amount,
    /// The most that an outside receiver has room for, by its last reply.
    pub room: Amount,
    /// Such a receiver has shown its rate in this run, and `room` still follows from that.
    pub has_rate: bool,
    pub grain: Grain,
    /// What its last reply showed.
    pub sample: Sample,
    /// After this, the last packet with money can no longer reach an outside receiver.
    pub packet_expires: Time,
    narrowest: Amount,
    pub smallest_packet: Amount,
    /// The limits that routes have named, which would make dust of a payment to an outside receiver.
    tiny_limits: Vec<Amount>,
}

impl Sending {
    pub fn new(progress: Progress) -> Self {
        Self {
            packet: progress.payment.order.packet.unwrap_or(Amount::MAX),
            progress,
            recorded: false,
            allowance: None,
            ordered_at: None,
            exit_number: None,
            waiting: Waiting::default(),
            flights: Vec::new(),
            key: EntryKey::default(),
            held: Total::ZERO,
            unsettled: Unsettled::default(),
            late_reply: None,
            envelope: None,
            waiters: Vec::new(),
            charged_by: None,
            lost_swap: None,
            spot: Spot::default(),
            stopwatch: Stopwatch::default(),
            taken_at: Time(0),
            taken_on: WallTime(0),
            tried_at: Time(0),
            tried_value: Amount::ZERO,
            patience: Duration::ZERO,
            answered_in: None,
            largest_piece: Amount::ZERO,
            hops: 0,
            began_at: None,
            fetches: 0,
            renewed: Vec::new(),
            give_up_at: Time(0),
            is_closed: false,
            has_closed_stream: false,
            redated: false,
            setbacks: 0,
            final_rejects: 0,
            seat: Seat::default(),
            load: Load::default(),
            has_met_full_lane: false,
            outage_refusals: OutageRefusals::default(),
            avoid: Vec::new(),
            stalled_at: None,
            proven: None,
            window: Amount::MAX,
            room: Amount::MAX,
            has_rate: false,
            grain: Grain::default(),
            sample: Sample::default(),
            packet_expires: Time(0),
            narrowest: Amount::ZERO,
            smallest_packet: Amount::ZERO,
            tiny_limits: Vec::new(),
        }
    }

    pub fn replayed(progress: Progress) -> Self {
        Self { recorded: true, ..Self::new(progress) }
    }

    pub fn flights(&self) -> &[Flight] {
        &self.flights
    }

    pub fn is_flying(&self) -> bool {
        !self.flights.is_empty()
    }

    pub fn take_off(&mut self, flight: Flight) {
        // Most payments have only one, where a plain push would make room for four.
        self.flights.reserve_exact(usize::from(self.flights.is_empty()));
        self.flights.push(flight);
    }

    /// The attempt with this number has had its outcome.
    pub fn land(&mut self, number: u32) -> Option<Flight> {
        self.flights.extract_if(.., |flight| flight.number == number).next()
    }

    pub fn record(&mut self, cx: &mut Context<'_>) -> Position {
        self.recorded = true;
        Record::Payment(Cow::Borrowed(&self.progress)).append(cx, Urgency::Now)
    }

    /// Once a caller has been told of a payment, no crash may forget it.
    pub fn report(&mut self, cx: &mut Context<'_>) -> Payment {
        if !self.recorded {
            self.record(cx);
        }
        self.progress.shown()
    }

    /// Nothing was sent and nobody has been told of it, so it can still be refused, and leave its key free.
    pub fn is_untouched(&self) -> bool {
        !self.recorded
    }

    pub fn is_part_paid(&self) -> bool {
        self.progress.payment.sent > Total::ZERO
    }

    /// The reason to give, if the payment's time runs out before it has a better one.
    pub fn note_wait(&mut self, bottleneck: Bottleneck) {
        let (code, message) = match bottleneck {
            Bottleneck::Silence(_) => (Code::T01_PEER_UNREACHABLE, "the receiver is not answering"),
            Bottleneck::Lane(_) => (Code::T04_INSUFFICIENT_LIQUIDITY, "the node's own lanes have no room"),
            _ => (Code::T03_CONNECTOR_BUSY, "the routes to the receiver are congested"),
        };
        let Progress { payment, is_stopped, .. } = &mut self.progress;
        if payment.failure.is_none()
            || (payment.attempts == 0 && !*is_stopped && code == Code::T01_PEER_UNREACHABLE)
        {
            payment.failure = Some(Failure::new(code, message));
        }
    }

    /// Tells the first lane that the payment waits for how much it holds up.
    pub fn note_full_lane(&mut self, now: Time, host: &mut Host<'_>, bottleneck: Bottleneck) {
        if let Bottleneck::Lane(lane) = bottleneck
            && !std::mem::replace(&mut self.has_met_full_lane, true)
        {
            let lane = &mut host.parts.books[lane];
            let is_converted = lane.method != self.progress.payment.order.from;
            let all = if is_converted { self.load.value } else { self.progress.unsent() };
            // One that is refused at once has made no plan.
            let next = if self.load.count == 0 { Load { value: all, count: 1 } } else { self.load };
            lane.note_no_room(now, next, all);
        }
    }

    pub fn set_back(&mut self, now: Time, path: Option<Path>, rejection: &Rejection) {
        self.log_attempt(now, path.as_ref(), Some(rejection));
        self.set_back_unlogged(now, path.as_ref(), rejection);
        if let Some(path) = path {
            self.keep_off(path);
        }
    }

    /// The path says only who refused.
    pub fn set_back_unlogged(&mut self, now: Time, path: Option<&Path>, rejection: &Rejection) {
        self.setbacks += 1;
        self.outage_refusals.note(now, self.progress.corridor(), rejection);
        // Trouble in closing is not why the payment fell short.
        if !self.is_closing(now) || self.progress.payment.failure.is_none() {
            self.progress.payment.failure = Some(self.failure_of(path, rejection));
        }
    }

    pub(super) fn keep_off(&mut self, path: Path) {
        self.avoid.drain(..(self.avoid.len() + 1).saturating_sub(MAX_AVOIDED));
        self.avoid.push(path);
    }

    /// After a lane had no room for `value`, a payment that may be divided tries half as much.
    pub fn narrow(&mut self, value: Amount, rejection: &Rejection) {
        let is_full = matches!(lesson(rejection), Outcome::Refused { kind: Refusal::Full, .. });
        if is_full {
            self.halve(value);
        }
    }

    pub fn halve(&mut self, value: Amount) {
        if value > Amount::ZERO && self.progress.mode() != Mode::Whole {
            self.narrowest = self.narrowest.max(Amount(value.0.div_ceil(MAX_NARROWING)));
            self.window = Amount(value.0.div_ceil(2)).max(self.narrowest).max(self.narrowest_packet());
        }
    }

    /// Packets of the present width bring an outside receiver nothing.
    pub fn outgrow_window(&mut self) {
        self.window = Amount(self.window.0.saturating_mul(2));
        self.narrowest = self.window;
    }

    /// A hop has refused packets of `part` as too large.
    pub fn shrink_packet(&mut self, part: Amount, allowed: Amount) {
        self.smallest_packet = self.smallest_packet.max(Amount(part.0.div_ceil(MAX_NARROWING)));
        self.packet = allowed.max(self.smallest_packet);
    }

    /// After an F08 for an outside packet of `value`. A connector's limit may be tiny, but so may a liar's, so that
    /// is believed only once other routes have been tried.
    pub fn fit_packet(&mut self, value: Amount, path: Option<&Path>, rejection: &Rejection) {
        let limit = rejection.reject.limit().filter(|(received, largest)| largest < received);
        let share = |(received, largest)| value.share(Amount(largest), Amount(received), Round::Down);
        let mut allowed = limit.map_or(Amount(value.0.div_ceil(2)), share).max(Amount(1));
        self.smallest_packet = self.smallest_packet.max(Amount(value.0.div_ceil(MAX_NARROWING)));
        if let Some(path) = path.filter(|_| allowed < self.smallest_packet) {
            if self.tiny_limits.len() < PROMPT_RETRIES as usize {
                self.tiny_limits.push(allowed);
                return self.keep_off(path.clone());
            }
            allowed = self.tiny_limits.drain(..).fold(allowed, Amount::max);
            self.smallest_packet = Amount::ZERO;
            self.avoid.clear();
        }
        self.packet = allowed;
    }

    /// A bundle has arrived. Small pieces waste a short lane's time, so they grow by all that prompt retries can undo.
    pub fn widen(&mut self) {
        self.window = Amount(self.window.0.saturating_mul(1 << PROMPT_RETRIES));
    }

    /// Whether other routes have narrowed its bundles, and they have yet to grow back on this one. Going back now would
    /// narrow them again, faster than they grow.
    pub fn is_regrowing_on(&self, path: &Path) -> bool {
        let largest_refused = Amount(self.narrowest.0.saturating_mul(MAX_NARROWING)).total();
        !self.avoid.contains(path) && self.window.total() < largest_refused.min(self.progress.remaining())
    }

    /// An avoided route may be the only one that is good enough, and a narrow bundle may lose too much to
    /// rounding. The hop that shrank its packets may have lied. Returns whether there was any of that to forget.
    pub fn start_afresh(&mut self) -> bool {
        let was_narrow =
            std::mem::replace(&mut self.window, Amount::MAX) < self.progress.remaining().saturating_amount();
        let was_shrunk = std::mem::take(&mut self.smallest_packet) > Amount::ZERO;
        if was_shrunk {
            self.packet = self.progress.payment.order.packet.unwrap_or(Amount::MAX);
        }
        !std::mem::take(&mut self.avoid).is_empty() || was_narrow || was_shrunk
    }

    /// What is left goes in even steps of at most `largest`, so that the last is not dust.
    pub fn next_step(&self, largest: Amount) -> Total {
        let left = self.progress.unsent().0;
        Total(left.div_ceil(left.div_ceil(largest.min(self.window).0.into()).max(1)))
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs(self.progress.payment.order.timeout_s.into())
    }

    /// With what is left of its time, if an earlier run began it.
    pub fn start_clock(&mut self, cx: &Context<'_>) {
        let recorded = cx.journal.boot().zip(self.progress.deadline).and_then(|(boot, at)| boot.read(at));
        let left = recorded.map_or(self.progress.give_up_on().since(cx.now.wall), |at| at.since(cx.now.time));
        self.give_up_in(cx, left);
    }

    pub fn give_up_in(&mut self, cx: &Context<'_>, left: Duration) {
        self.give_up_at = cx.now.time + left.min(self.timeout());
        self.progress.deadline = cx.journal.boot().map(|boot| boot.write(self.give_up_at));
    }

    /// A piece has arrived. That never costs it time, though the wall clock has stepped.
    pub fn renew_timeout(&mut self, cx: &Context<'_>) {
        let Now { time, wall } = cx.now;
        if self.progress.is_gathered() && !self.is_closing(time) {
            self.progress.date = self.progress.date.max(wall + self.timeout());
            self.give_up_in(cx, self.progress.give_up_on().since(wall).max(self.give_up_at.since(time)));
        }
    }

    /// The next record says so, or a restart would take the answer to its closing for a new cause.
    pub fn give_up(&mut self, now: Time) {
        self.progress.is_stopped = true;
        self.give_up_at = self.give_up_at.min(now);
    }

    pub fn close(&mut self) {
        self.is_closed = true;
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn is_closing(&self, now: Time) -> bool {
        now >= self.give_up_at || self.progress.sends_no_more()
    }

    /// How the payment has ended, if its account is exact. It has not fallen short while a flight may yet be fulfilled,
    /// unless a return waits for its end. That flight then stays reserved, as it does after a complete payment.
    pub fn final_state(&self, now: Time) -> Option<PaymentState> {
        self.state_by_receiver(now).filter(|state| {
            matches!(state, PaymentState::Complete | PaymentState::Returning)
                || self.unsettled.overdue == Total::ZERO
        })
    }

    /// How it has ended, by all but its overdue flights.
    pub fn state_by_receiver(&self, now: Time) -> Option<PaymentState> {
        let Progress { payment, told, reached, outside, .. } = &self.progress;
        if self.progress.has_unfinished_business() || !self.progress.attempts.is_empty() {
            return None;
        }
        // If nothing of an abandoned payment can have arrived, the receiver has no receipt to close.
        let is_void = self.progress.is_abandoned() && *reached == Total::ZERO;
        let needs_closing = (payment.attempts > 0 || *reached > Total::ZERO) && outside.is_none() && !is_void;
        let is_short =
            self.progress.is_disputed || (outside.is_some() && Some(payment.delivered) < payment.minimum);
        if self.progress.remaining() == Total::ZERO
            && (*told == payment.sent || self.is_closed())
            && !is_short
        {
            Some(PaymentState::Complete)
        } else if self.is_closed() || (!needs_closing && self.is_closing(now)) {
            Some(self.short_state())
        } else {
            None
        }
    }

    /// How it ends if nothing more arrives.
    pub fn short_state(&self) -> PaymentState {
        if self.progress.payment.sent == Total::ZERO {
            PaymentState::Failed
        } else if self.progress.is_gathered() {
            PaymentState::Returning
        } else {
            PaymentState::Partial
        }
    }

    /// How long to wait before the next step.
    pub fn pause(&self, now: Time, key: &EntryKey) -> Duration {
        if self.setbacks <= PROMPT_RETRIES || self.state_by_receiver(now).is_some() {
            return Duration::ZERO;
        }

        // A hop that is busy is this far behind, so it is no use to ask it sooner.
        let first = if self.seat.has_met_busy() { MAX_LAG } else { MIN_PAUSE };
        let pause = (first * (1 << (self.setbacks - PROMPT_RETRIES - 1).min(16))).min(MAX_PAUSE);
        self.spread(pause, key)
    }

    /// Half to all of `pause`. The key is a hash, so payments that failed together do not retry together.
    pub fn spread(&self, pause: Duration, key: &EntryKey) -> Duration {
        pause / 2 + pause * u32::from(key[self.setbacks as usize % key.len()]) / 512
    }

    pub fn want(&self) -> Want<'_> {
        let (to, to_method) = self.progress.exit();
        Want { from: self.progress.payment.order.from, to, to_method, avoid: &self.avoid }
    }

    /// What the payment's slippage is measured from, until its minimum is set.
    pub fn lowest_fee(&self, now: Time, fees: &LowestFees) -> Option<Ppm> {
        let minimum = self.progress.payment.minimum;
        let bundle =
            if self.progress.mode() == Mode::Whole { self.progress.principal() } else { Total::ZERO };
        minimum.is_none().then(|| fees.lowest(now, &self.want(), bundle))?
    }

    /// What the next bundle should carry.
    pub fn next_value(&self, now: Time) -> Total {
        let divisible = self.progress.mode() != Mode::Whole;
        match (self.is_closing(now), divisible) {
            _ if let Some(value) = self.progress.value_while_in_doubt() => value,
            (true, _) => Total::ZERO,
            // An outside receiver is first asked for its scale, and then gets one packet at a time.
            _ if let Some(outside) = &self.progress.outside => {
                outside.scale.map_or(Total::ZERO, |_| self.next_step(self.packet).min(self.room.total()))
            }
            (false, true) => self.next_step(Amount::MAX),
            (false, false) => self.progress.remaining(),
        }
    }

    pub fn shipment<'a>(
        &'a self,
        now: Time,
        lowest_fee: Option<Ppm>,
        taken_lanes: &'a [LaneId],
    ) -> Shipment<'a> {
        let (payment, value) = (&self.progress.payment, self.next_value(now));
        let order = &payment.order;
        Shipment {
            want: self.want(),
            proven: self.proven.as_ref(),
            account: Some(order.account),
            value,
            divisible: self.progress.mode() != Mode::Whole,
            // The amount of an exact payment is only the most that it may cost.
            unbegun: Some(self.progress.principal())
                .filter(|amount| self.progress.unsent() == *amount && order.exact().is_none()),
            unbegun_cost: self.progress.unbegun_cost(),
            exact: None,
            packet: self.packet,
            taken_lanes: if value > Total::ZERO { taken_lanes } else { &[] },
            flights: self.flights(),
            slippage: if let Minimum::Slippage(slippage) = order.minimum { Some(slippage) } else { None },
            sets_minimum: payment.minimum.is_none(),
            is_underwritten: self.progress.subsidy() > Total::ZERO
                && value > Total::ZERO
                && !self.progress.lacks_only_a_crumb(),
            outage_refusals: self.outage_refusals,
            is_wide: self.final_rejects > 0,
            keeps_off: self
                .stalled_at
                .filter(|(_, until)| now < *until && value > Total::ZERO)
                .map(|(relay, _)| relay),
            own_account: order.to.address().map(|to| to.account).filter(|to| *to == order.account),
            minimum: self.progress.rate_floor().filter(|_| self.progress.is_quoted()),
            max_fee: match (order.minimum, lowest_fee) {
                (Minimum::Slippage(slippage), Some(fee)) if value > Total::ZERO => combined([fee, slippage]),
                _ if let Some(fee) = self.progress.max_fee.filter(|_| value > Total::ZERO) => fee,
                _ => Ppm::WHOLE,
            },
        }
    }
}

/// A worthless packet in flight.
#[derive(Debug)]
pub(in crate::payments) struct Probe {
    pub corridor: CorridorId,
    pub path: Path,
    pub since: Time,
    pub overdue: Timer,
    /// The payment that would take this route.
    pub waiter: EntryKey,
}

pub(super) fn message_of(rejection: &Rejection) -> &str {
    let message = &rejection.reject.message;
    &message[..message.floor_char_boundary(MAX_MESSAGE)]
}
