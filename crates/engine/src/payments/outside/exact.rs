//! Makes an exact amount arrive at an outside receiver, or no more than its bill lacks.
//!
//! Only the receiver can say what a packet brings, so the first is a probe that it must decline. Each answer gives the total
//! that will have been sent when all has arrived. The packet that reaches it must bring all that is still due, or is declined.
//! Each other packet must keep about the rate, so that one whose reply is lost or false counts for nearly all that it brought.
//!
//! Where the mesh carries a payment all the way, the rate is the plan's. Beyond it nobody has announced one, and a hop that
//! spoils the probe gains no more than the order's amount allows.

use tallow_ilp::stream::Packet;
use tallow_journal::Context;
use tallow_money::{Amount, Round, SCALE, Total};

use crate::payments::Progress;
use crate::payments::host::Host;
use crate::payments::plan::exact::Exact;
use crate::payments::plan::{Plan, Shipment, Stuck};
use crate::payments::send::progress::Attempt;
use crate::payments::send::sending::Sending;
use crate::payments::send::totals::less_slippage;
use crate::routes::MAX_PATH_STEPS;
use crate::types::address::Address;
use crate::types::order::Mode;

/// Packets that differ by less than one such part get the same rate.
const SAME_SIZE: u128 = 1_000_000;

/// A payment probes its last packet for being too large at most this often, since a hop can spoil every answer.
const MAX_LAST_PROBES: u8 = 8;

/// What a packet of `value` brought or would have brought, in the receiver's units.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::payments) struct Sample {
    value: Total,
    arrived: Total,
    /// What it was to bring to the last node, in that node's asset.
    handed: Total,
    /// How many of the payment's last packets have been probed so far.
    probes: u8,
    /// By how much, in all, those with money were too small.
    lacked: Total,
    /// A packet that was smaller by this has brought just the same, so a connector rounds to a larger unit.
    plateau: Total,
    /// What the receiver would still take, by its last reply.
    pub(super) room: Option<Amount>,
}

impl Sample {
    pub(super) fn of(attempt: &Attempt, reply: &Packet) -> Self {
        Self { value: attempt.value.total(), arrived: Amount(reply.amount).total(), ..Self::default() }
    }

    /// The value that brings `due`, if this packet brought less and the larger one enough. Unlike a rate, the line
    /// between the two holds behind a flat fee. Both were rounded down by less than a unit, so every point on it is too.
    fn toward(self, larger: Self, due: Total) -> Option<Total> {
        let is_between = self.arrived < due && due <= larger.arrived && self.value < larger.value;
        let more = || {
            (larger.value - self.value).share(due - self.arrived, larger.arrived - self.arrived, Round::Up)
        };
        is_between.then(|| self.value + more())
    }

    /// The value to try next, if a connector has rounded away the change since the `earlier` packet. A rate would only
    /// repeat that change.
    fn past_rounding(self, earlier: Self, due: Total, is_probe: bool) -> Option<Total> {
        if self.arrived < due {
            // The plateau is narrower than the connector's unit, so a step of its width skips none.
            (self.plateau > Total::ZERO).then(|| self.value + self.plateau)
        } else {
            // It was cut by what the earlier one brought too much, so that is less than the unit.
            (is_probe && self.arrived == earlier.arrived && self.value < earlier.value).then_some(self.value)
        }
    }
}

impl Progress {
    /// The payment ends once this has arrived.
    pub(super) fn goal(&self) -> Option<Total> {
        self.payment.order.exact().or_else(|| self.outside.as_ref()?.details.due())
    }

    /// What will have left the node when the payment is complete, as far as is known.
    pub(in crate::payments) fn expected_cost(&self) -> Total {
        match (self.goal(), &self.outside) {
            (Some(_), None) if self.payment.sent > Total::ZERO && self.mode() == Mode::Whole => {
                self.payment.sent
            }
            (Some(wanted), _) if self.payment.delivered >= wanted => self.payment.sent,
            (_, Some(outside)) => outside.cost.map_or(self.limit(), |cost| cost.min(self.limit())),
            (_, None) => self.principal(),
        }
    }

    /// What the makers need room for before the first money goes to an outside receiver. A probe needs none.
    pub(in crate::payments) fn unbegun_cost(&self) -> Option<Total> {
        let is_unbegun = self.payment.sent == Total::ZERO && self.doubt() == Total::ZERO;
        (is_unbegun && self.outside.is_some())
            .then(|| if self.needs_rate() { Total::ZERO } else { self.expected_cost() })
    }

    pub(super) fn needs_rate(&self) -> bool {
        self.outside.as_ref().is_some_and(|it| it.needs_probe || (it.cost.is_none() && self.goal().is_some()))
    }

    /// What must have arrived once `sent` has left.
    pub(super) fn least_delivered(&self, sent: Total) -> Total {
        let is_last = self.outside.as_ref().and_then(|it| it.cost).is_some_and(|cost| sent >= cost);
        let at_rate = self.payment.delivered + self.at_worst_rate(sent.saturating_sub(self.told));
        match self.goal() {
            Some(goal) if is_last => goal,
            Some(goal) => self.least(sent, Round::Up).max(at_rate.min(goal)),
            None => self.least(sent, Round::Up),
        }
    }

    /// Even at the minimum's rate, half of this brings one of the receiver's units.
    fn surely_wide_packet(&self) -> Amount {
        // A quote gives the rate itself, and [`Host::in_whole_units`] goes by that.
        let units = self
            .outside
            .as_ref()
            .filter(|_| !self.is_quoted())
            .map_or(Total::ZERO, |outside| outside.in_billionths(2));
        let minimum = self.payment.minimum.unwrap_or_default();
        self.limit().scale(units, minimum, Round::Up).unwrap_or_default().saturating_amount()
    }

    /// Whether it goes to a Tallow node's own receiver, and nobody outside the mesh carries it.
    pub(super) fn ends_in_mesh(&self) -> bool {
        self.outside.as_ref().is_some_and(|outside| {
            let node = Address::split(&outside.details.destination).map(|(address, _)| address.node);
            self.is_quoted() && !outside.has_carrier() && node == Some(outside.exit.0)
        })
    }

    /// What a new packet toward a goal should bring for the plan's value.
    pub(in crate::payments) fn foreseen_outside(&self, plan: &Plan) -> Option<Total> {
        let due = self.goal().filter(|_| self.doubt() == Total::ZERO)?.saturating_sub(self.payment.delivered);
        if self.ends_in_mesh() {
            return Some(plan.delivered.total());
        }
        let rest = self.outside.as_ref()?.cost?.saturating_sub(self.payment.sent);
        plan.value.total().scale(due, rest, Round::Down)
    }

    /// Whether a hop has kept more of the last packet toward a goal than it has announced.
    pub(super) fn was_skimmed(&self, reply: &Packet) -> bool {
        let Some(outside) = self.outside.as_ref().filter(|_| self.ends_in_mesh()) else { return false };
        self.goal().is_some() && outside.in_billionths(reply.amount) < less_slippage(outside.expected.total())
    }

    /// What would bring all that is due, if that lies between this packet and the `earlier` one.
    pub(super) fn rest_between(&self, sample: Sample, earlier: Sample) -> Option<Total> {
        let due = self.outside.as_ref()?.in_own_units(self.goal()?.saturating_sub(self.payment.delivered));
        sample.toward(earlier, due.total())
    }

    /// Estimates the cost again, from what a packet brought or would have brought.
    fn learn_rate(&mut self, sample: Sample, earlier: Sample) {
        let between = self.rest_between(sample, earlier);
        let (principal, is_probe) = (self.principal(), self.needs_rate());
        let (Some(wanted), Some(outside)) = (self.goal(), &mut self.outside) else { return };
        let due = outside.in_own_units(wanted.saturating_sub(self.payment.delivered)).total();
        let Sample { value, arrived, .. } = sample;
        // A packet that brings nothing was too small to show the rate.
        let rest = value.scale(due, arrived, Round::Up).unwrap_or(value + value);
        // Through a maker's ladder the line asks too much, and the rate is nearer.
        let rest = between.map_or(rest, |between| between.min(rest));
        let rest = sample.past_rounding(earlier, due, is_probe).map_or(rest, |past| past.max(rest));
        // The minimum is a rate, which also holds for a bill that takes only a part of the amount.
        let most = self.payment.minimum.filter(|minimum| *minimum > wanted);
        let most = most.map_or(Total::MAX, |minimum| principal.share(wanted, minimum, Round::Up));
        let converts = self.payment.outside_asset != Some(self.payment.order.from.asset());
        outside.cost = Some((self.payment.sent + rest.min(Total::MAX)).min(most));
        // A smaller packet takes less of a maker's ladder, so it gets a better rate and would bring too much.
        let is_smaller = Total::ZERO < rest && rest.0 < value.0 - value.0 / SAME_SIZE;
        outside.needs_probe = converts && is_smaller;
    }

    /// Ends the payment if its least unit would bring more than is lacking, and more than the receiver has `room` for.
    pub(super) fn waive_rest(&mut self, attempt: &Attempt, reply: &Packet, room: Amount) {
        let (Some(wanted), Some(outside)) = (self.goal(), &mut self.outside) else { return };
        let due = outside.in_own_units(wanted.saturating_sub(self.payment.delivered));
        if u128::from(due.max(room).0) * u128::from(attempt.value.0) < reply.amount.into() {
            outside.cost = Some(self.payment.sent);
            self.lower_minimum();
        }
    }

    /// All has arrived that was wanted, so the payment is not short.
    pub(super) fn lower_minimum(&mut self) {
        self.payment.minimum = self.payment.minimum.min(Some(self.payment.delivered));
    }
}

impl Sending {
    /// How far a lack of room may narrow packets. At the rate that the receiver has shown, half of this brings one of
    /// its units. Until it has shown one, narrow packets are probes, and need no limit.
    pub(in crate::payments) fn narrowest_packet(&self) -> Amount {
        let shown = self.sample.value.scale(Total(2), self.sample.arrived, Round::Up);
        shown.unwrap_or_default().saturating_amount().min(self.progress.surely_wide_packet())
    }

    /// Whether packets have become so narrow that, for all that is known, the next would bring nothing.
    pub(super) fn may_bring_nothing(&self) -> bool {
        self.sample.arrived == Total::ZERO
            && self.window.total() < self.progress.unsent()
            && self.window < self.progress.surely_wide_packet()
    }

    /// A receiver that counts in cents shows its rate rounded down. A last packet that was larger than this one would
    /// multiply that error and bring too much, so most of such a rest goes first.
    /// But one that was itself meant as the last has shown the rate at about that size. A flat fee leaves it a little
    /// short, and would do so to every piece.
    pub(super) fn learn_rate(&mut self, attempt: &Attempt, reply: &Packet) {
        let was_last = attempt.end() >= self.progress.expected_cost();
        let Sample { value, arrived, .. } = Sample::of(attempt, reply);
        let is_level = was_last && arrived == self.sample.arrived && self.outside().has_carrier();
        let plateau = if is_level && value >= self.sample.value {
            self.sample.plateau + (value - self.sample.value)
        } else {
            Total::ZERO
        };
        let sample =
            Sample { value, arrived, plateau, handed: self.outside().expected.total(), ..self.sample };
        let earlier = std::mem::replace(&mut self.sample, sample);
        self.progress.learn_rate(sample, earlier);
        let (rest, is_quoted) = (self.progress.unsent(), self.progress.is_quoted());
        // The receiver's room was worked out from the rate too.
        if plateau > Total::ZERO && self.sample.room.is_some_and(|room| room.total() > arrived) {
            self.room = self.room.max((value + plateau).saturating_amount());
        }
        let outside = self.outside();
        let came_whole = is_quoted && outside.in_billionths(reply.amount) == outside.expected.total();
        let is_rounded = outside.scale.is_some_and(|scale| scale < SCALE) && !came_whole;
        if is_rounded && !was_last && self.progress.goal().is_some() && rest > attempt.value.total() {
            let parts = if reply.amount == 1 { 2 } else { 3 };
            self.room = self.room.min(Total(rest.0 - rest.0 / parts).saturating_amount());
        }
        // A flat fee makes a smaller packet's rate too low, so a last packet that goes by it would bring too much.
        let is_guess = !is_rounded && !came_whole && self.progress.rest_between(sample, earlier).is_none();
        let is_last =
            self.progress.goal().is_some() && rest <= self.packet.min(self.window).min(self.room).total();
        if is_guess
            && is_last
            && rest > sample.value
            && sample.probes < MAX_LAST_PROBES
            && self.outside().has_carrier()
        {
            (self.outside().needs_probe, self.sample.probes) = (true, sample.probes + 1);
        }
        self.has_rate = true;
    }

    /// The next packet is that of [`Host::plan_no_surplus`], and the last.
    pub(in crate::payments) fn end_with(&mut self, plan: &Plan) {
        self.outside().cost = Some(self.progress.payment.sent + plan.value);
        // The sample now stands for this route.
        let value = self.sample.handed.scale(plan.value.total(), plan.delivered.total(), Round::Down);
        self.sample.value = value.unwrap_or(self.sample.value);
    }

    /// The last packet fell short. A price that keeps falling would leave each try as short as the one before, so the next
    /// also adds what all earlier ones lacked.
    pub(super) fn lead_the_price(&mut self, attempt: &Attempt) {
        let (cost, limit) = (self.progress.expected_cost(), self.progress.limit());
        if self.progress.ends_in_mesh()
            && self.progress.payment.order.exact().is_some()
            && attempt.end() < cost
            && cost < limit
        {
            let lead = self.sample.lacked.min(limit - cost);
            self.sample.lacked += cost - attempt.end();
            self.outside().cost = Some(cost + lead);
            self.room = (self.room.total() + lead).saturating_amount();
        }
    }

    /// Without the limit that [`Self::learn_rate`] sets, only a probe can show that a packet will not bring too much.
    pub(super) fn probe_if_unsure(&mut self) {
        let is_between_packets = self.progress.attempts.is_empty() && self.progress.doubt() == Total::ZERO;
        let is_unsure = !self.has_rate && self.progress.goal().is_some() && is_between_packets;
        // After a restart nothing says what the route cost that showed the rate.
        let has_sample = self.sample.value > Total::ZERO;
        let (is_narrow, has_goal) = (self.may_bring_nothing(), self.progress.goal().is_some());
        let outside = self.outside();
        if is_between_packets {
            outside.needs_probe = is_narrow || (has_goal && outside.needs_probe);
        }
        outside.needs_probe |= is_unsure && outside.scale.is_some_and(|scale| scale < SCALE || !has_sample);
    }
}

impl Host<'_> {
    /// A maker converts at its present price, which a snapshot may trail by seconds, and a connector takes all that comes.
    /// So each maker is asked again before the last packet, and before the one that shows the rate for it.
    pub(in crate::payments) fn renew_prices(
        &mut self,
        cx: &Context<'_>,
        sending: &mut Sending,
        plan: &Plan,
    ) -> Result<(), Stuck> {
        let (progress, packet) = (&sending.progress, plan.first_packet().total());
        let is_carried = progress.outside.as_ref().is_some_and(|outside| outside.has_carrier());
        let is_near_goal =
            progress.goal().is_some() && packet > Total::ZERO && progress.unsent() <= packet + packet;
        if !(is_carried && is_near_goal && progress.doubt() == Total::ZERO) {
            return Ok(());
        }
        for (maker, ..) in plan.swaps(progress.exit().1) {
            if sending.renewed.contains(&maker) {
                continue;
            }
            sending.renewed.push(maker);
            let before = plan.path.steps.iter().map(|step| step.node).take_while(|node| *node != maker);
            if self.parts.prices.fetch_latest(cx.now, &Vec::from_iter(before.chain([maker]))) {
                // The payment has a route, so this is no wandering.
                sending.fetches = 0;
                return Err(Stuck::Unpriced(maker, plan.path.clone()));
            }
        }
        Ok(())
    }

    /// The rate was learnt on one route, at one price. On a cheaper one the same value would bring too much, so the last
    /// packet is planned for what must reach the last node.
    pub(in crate::payments) fn plan_no_surplus(
        &mut self,
        cx: &Context<'_>,
        sending: &Sending,
        shipment: &Shipment<'_>,
        plan: &Plan,
    ) -> Option<Result<Plan, Stuck>> {
        let (progress, sample) = (&sending.progress, sending.sample);
        let rest = progress.outside.as_ref()?.cost?.saturating_sub(progress.payment.sent);
        let wanted = rest.scale(sample.handed, sample.value, Round::Down)?;
        let packet = plan.first_packet();
        // Rounding says nothing of a rate.
        let rounding = Total(rest.0.div_ceil(sample.value.0) * MAX_PATH_STEPS as u128);
        let is_over =
            plan.delivered.share(packet, plan.value.max(Amount(1)), Round::Down).total() > wanted + rounding;
        let is_paying = !progress.needs_rate() && progress.doubt() == Total::ZERO;
        (is_over && is_paying && wanted > Total::ZERO && !plan.is_dust())
            .then(|| self.plan_exactly(cx, shipment, plan, Exact { wanted, most: packet.total() }))
    }

    /// A receiver that counts in cents rounds each packet down, so only the last may bring a part of one. None may bring
    /// less than one while any is due, since some receivers fulfil a packet of nothing whatever its minimum.
    pub(in crate::payments) fn in_whole_units(
        &mut self,
        cx: &Context<'_>,
        progress: &Progress,
        shipment: &Shipment<'_>,
        plan: Plan,
    ) -> Result<Plan, Stuck> {
        let scale = progress.outside.as_ref().and_then(|it| it.scale).filter(|scale| *scale < SCALE);
        let packet = plan.first_packet();
        let Some(scale) = scale.filter(|_| packet > Amount::ZERO && progress.is_quoted()) else {
            return Ok(plan);
        };
        let wanted =
            plan.delivered.share(packet, plan.value, Round::Down).total().round_to(scale, Round::Down);
        let is_inner = packet.total() < progress.unsent();
        if wanted == Total::ZERO && !progress.needs_rate() {
            let most = progress.unsent().min(shipment.packet.total());
            if is_inner || progress.least_to_reach(progress.payment.sent + packet) > Total::ZERO {
                return self.plan_exactly(cx, shipment, &plan, Exact { wanted: Total::unit(scale), most });
            }
        }
        if !is_inner || wanted == Total::ZERO {
            return Ok(plan);
        }
        Ok(self.plan_exactly(cx, shipment, &plan, Exact { wanted, most: packet.total() }).unwrap_or(plan))
    }

    fn plan_exactly(
        &mut self,
        cx: &Context<'_>,
        shipment: &Shipment<'_>,
        like: &Plan,
        exact: Exact,
    ) -> Result<Plan, Stuck> {
        let (value, proven) = (exact.most, Some(&like.path));
        self.plan(cx, &Shipment { value, exact: Some(exact), proven, divisible: false, ..*shipment })
    }
}

impl Plan {
    fn first_packet(&self) -> Amount {
        Amount(self.value.0.div_ceil(self.parts.into()))
    }
}
