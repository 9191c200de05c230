//! The bundles that follow from what is journalled of a payment.

use std::time::Duration;

use tallow_money::{Amount, Method, Ppm, Round, Total};
use tallow_wire::{NodeId, WallTime};

use crate::admission::CorridorId;
use crate::frame::{Hop, MAX_PARTS};
use crate::payments::envelope::{Envelope, Particulars, Pieces, SealedPart, StripeTerms, Terms, Try};
use crate::payments::plan::Plan;
use crate::payments::plan::fees::{fee_of, left_after};
pub(crate) use crate::store::{Attempt, Progress};
use crate::store::{Outside, Repeat, Stripe};
use crate::switch::MARGIN;
use crate::types::history::{News, Payment, PaymentState};
use crate::types::likeness::Mark;
use crate::types::order::{Minimum, Mode, Order};
use crate::types::origin::Origin;
use crate::types::payee::Payee;
use crate::types::request::MAX_TIMEOUT_S;

/// What the last hop gets. A node on the route that crashes has this long to come back.
const LAST_HOP_EXPIRY: Duration = Duration::from_secs(4);

/// Refusals may cut a piece to about one such part of the first.
pub(in crate::payments) const SMALLEST_CUT: u64 = 1_024;

/// How long a bundle that crosses this many links may take.
pub(in crate::payments) fn expiry(hops: usize) -> Duration {
    LAST_HOP_EXPIRY + MARGIN * hops as u32
}

/// As it would be at its start.
impl From<crate::types::request::WaitingPayment> for Payment {
    fn from(waiting: crate::types::request::WaitingPayment) -> Self {
        Progress::new(waiting.order, None, waiting.at).payment
    }
}

impl Progress {
    pub(in crate::payments) fn new(order: Order, outside: Option<Box<Outside>>, at: WallTime) -> Self {
        let minimum = match order.minimum {
            Minimum::Amount(minimum) | Minimum::Exact(minimum) => Some(minimum),
            Minimum::Slippage(_) => None,
        };
        let date = at + Duration::from_secs(order.timeout_s.into());
        let due = outside.as_ref().and_then(|outside| outside.details.due());
        let payment = Payment {
            is_for_due: due.is_some() && due == order.exact(),
            order,
            at,
            ended_at: None,
            state: PaymentState::Pending,
            minimum,
            sent: Total::ZERO,
            delivered: Total::ZERO,
            reported: None,
            in_doubt: Total::ZERO,
            written_off: Total::ZERO,
            packets: 0,
            attempts: 0,
            hops: 0,
            failure: None,
            outside_asset: None,
            status: None,
            id: None,
            fee: Total::ZERO,
            attempt_log: Vec::new(),
            cancelled: false,
            news: News::Ended,
            covered: false,
            taken_twice: None,
            arrival_seal: None,
            cost: None,
            unconfirmed: None,
            outcome: Default::default(),
            returned: None,
        };
        let (reached, told) = (Total::ZERO, Total::ZERO);
        let (receiver, attempts, charge, volley_end, worst_rate, is_stopped, is_disputed) =
            Default::default();
        Self {
            payment,
            receiver,
            attempts,
            reached,
            told,
            date,
            charge,
            outside,
            volley_end,
            worst_rate,
            is_stopped,
            is_disputed,
            is_remittance: false,
            cover: None,
            is_granted: false,
            max_fee: None,
            recall: None,
            voucher: None,
            repeat: Repeat::No,
            repeats_end: None,
            deadline: None,
        }
    }

    /// The last node on the payment's routes, and the method in which that node passes it on.
    pub(in crate::payments) fn exit(&self) -> (NodeId, Method) {
        match (&self.outside, &self.payment.order.to) {
            (Some(outside), _) => outside.exit,
            (None, Payee::Mesh(address)) => (address.node, address.method),
            (None, Payee::Outside(_)) => unreachable!("an outside payment is accepted only with its details"),
        }
    }

    pub(in crate::payments) fn corridor(&self) -> CorridorId {
        let (to, method) = self.exit();
        (self.payment.order.from, to, method)
    }

    /// Whether the receiver counts in the asset that this node's quotes end in.
    pub(in crate::payments) fn is_quoted(&self) -> bool {
        self.outside.as_ref().is_none_or(|outside| self.payment.outside_asset == Some(outside.exit.1.asset()))
    }

    /// The most that may leave the node.
    pub(in crate::payments) fn principal(&self) -> Total {
        self.net_amount() + self.subsidy()
    }

    /// The amount, less the operator's fee.
    pub(in crate::payments) fn net_amount(&self) -> Total {
        self.payment.order.amount - self.payment.fee
    }

    pub(in crate::payments) fn remaining(&self) -> Total {
        let cost = if self.repeat == Repeat::Completed { self.told } else { self.expected_cost() };
        cost.saturating_sub(self.payment.sent)
    }

    /// What the receiver may have taken beyond what the account has paid.
    pub(in crate::payments) fn doubt(&self) -> Total {
        self.reached.saturating_sub(self.payment.sent)
    }

    /// When it stops trying. An atomic payment's time counts from its last piece, since to stop it costs a round trip.
    pub(super) fn give_up_on(&self) -> WallTime {
        let after = |seconds: u32| self.payment.at + Duration::from_secs(seconds.into());
        if self.is_gathered() {
            self.date.min(after(MAX_TIMEOUT_S))
        } else if self.outside.is_some() || self.repeat == Repeat::Resumed {
            // Its time begins anew if it has waited for the operator's decision.
            self.date.max(after(self.payment.order.timeout_s))
        } else {
            after(self.payment.order.timeout_s)
        }
    }

    pub(in crate::payments) fn is_abandoned(&self) -> bool {
        self.payment.state == PaymentState::Abandoned
    }

    /// Whatever the time is.
    pub(in crate::payments) fn sends_no_more(&self) -> bool {
        self.payment.cancelled || self.is_stopped || self.is_abandoned() || self.remaining() == Total::ZERO
    }

    /// What the payment may still cost its account.
    pub(in crate::payments) fn reserved(&self) -> Total {
        let unspent = self.net_amount().saturating_sub(self.payment.sent);
        let in_doubt = || self.doubt().max(self.price_in_doubt()).min(unspent);
        self.payment.fee + if self.is_abandoned() { in_doubt() } else { unspent }
    }

    /// A firm quote that completes costs its whole amount, however little its bundles cost.
    pub(super) fn price_in_doubt(&self) -> Total {
        let Payment { order, sent, in_doubt, .. } = &self.payment;
        let may_complete =
            self.reached > self.told.min(*sent) || *in_doubt > Total::ZERO || self.remaining() == Total::ZERO;
        if may_complete && order.firm_quote().is_some() {
            self.net_amount().saturating_sub(*sent)
        } else {
            Total::ZERO
        }
    }

    /// The share of the minimum that falls to this much of the amount.
    pub(in crate::payments) fn least(&self, of: Total, round: Round) -> Total {
        self.payment.minimum.unwrap_or_default().share(of, self.limit(), round)
    }

    /// What has yet to arrive of an exact amount, at a Tallow address.
    pub(in crate::payments) fn lacking(&self) -> Option<Total> {
        self.payment
            .order
            .exact()
            .filter(|_| self.outside.is_none())
            .map(|exact| exact.saturating_sub(self.payment.delivered))
    }

    /// The least that the next bundles must deliver, and for how much. An `auto` payment may use what earlier ones
    /// delivered beyond their share.
    pub(super) fn rate_floor(&self) -> Option<(Total, Total)> {
        let Payment { minimum, sent, delivered, .. } = &self.payment;
        if self.mode() == Mode::Auto && self.outside.is_none() && self.told == *sent {
            return Some((minimum.as_ref()?.saturating_sub(*delivered), self.remaining()));
        }
        Some(((*minimum)?, self.limit()))
    }

    /// What is neither paid nor in flight.
    pub(in crate::payments) fn unsent(&self) -> Total {
        self.remaining().saturating_sub(self.attempts.iter().map(|attempt| attempt.value).sum())
    }

    /// The offset of the volley in flight, and the index that another stripe would have in it.
    pub(super) fn next_stripe(&self) -> Option<(Total, u32)> {
        let first = self.attempts.first()?;
        Some((first.offset, u32::from(first.stripe?.index) + self.payment.attempts - first.number))
    }

    /// The first plan, at the `lowest_fee` if that is lower than its own, is the quote under which a slippage sets the
    /// minimum. `None` if that quote overflows.
    pub(super) fn next_attempt(
        &mut self,
        plan: &Plan,
        lowest_fee: Option<Ppm>,
        is_stripe: bool,
    ) -> Option<Attempt> {
        if let (None, Minimum::Slippage(slippage)) = (self.payment.minimum, self.payment.order.minimum)
            && plan.value > Amount::ZERO
        {
            let fee = fee_of(&plan.path);
            let quote = plan.scaled(plan.credible, self.principal())?;
            let quote =
                quote.scale(left_after(lowest_fee.unwrap_or(fee).min(fee)), left_after(fee), Round::Down)?;
            let is_whole = self.mode() == Mode::Whole;
            let rounded = quote.saturating_sub(if is_whole {
                Total::ZERO
            } else {
                plan.allowance(self.principal(), SMALLEST_CUT)
            });
            self.payment.minimum =
                Some(quote.share(left_after(slippage), left_after(Ppm(0)), Round::Down).min(rounded));
        }
        let (floor, of) = self.rate_floor().unwrap_or((Total::ZERO, self.principal()));
        let exact = self.lacking().filter(|lacking| !is_stripe && plan.delivered.total() >= *lacking);
        let at_rate = self.hold_to_rate(plan);
        let share = |round| exact.unwrap_or_else(|| floor.share(plan.value.total(), of, round).max(at_rate));
        let (offset, index) = self.next_stripe().unwrap_or((self.payment.sent, 0));
        let stripe =
            is_stripe.then(|| Stripe { index: index as u8, least: share(Round::Up), date: self.date });
        let least = share(Round::Down).saturating_amount().min(plan.delivered);
        let route = plan.path.steps.iter().zip(&plan.amounts).map(|(step, expected)| Hop {
            node: step.node,
            method: step.method,
            least: expected.share(least, plan.delivered, Round::Down),
        });
        // What is lacking is unknown once a hop has cut the receiver's total from a Fulfill. A bundle that starts too
        // early is refused, and brings that total back.
        let offset = if self.lacking().is_some() && index == 0 { self.told } else { offset };
        let completes = exact.is_some();
        let number = self.payment.attempts;
        let attempt = Attempt {
            number,
            offset,
            value: plan.value,
            parts: plan.parts,
            route: route.collect(),
            stripe,
            completes,
        };
        Some(if self.outside.is_some() { attempt.into_packet() } else { attempt })
    }

    /// Each part's amount and data. The same attempt always gives the same bytes.
    pub(in crate::payments) fn seal(
        &self,
        (home, origin, in_series, mark): (NodeId, Option<Origin>, Option<Try>, Option<Mark>),
        envelope: &Envelope,
        attempt: &Attempt,
    ) -> Vec<(Amount, SealedPart)> {
        if let Some(outside) = &self.outside {
            return vec![(attempt.value, envelope.with_condition(outside.seal(self, envelope, attempt)))];
        }
        let order = &self.payment.order;
        let least = || {
            order
                .exact()
                .filter(|_| attempt.completes)
                .unwrap_or_else(|| self.least_after(attempt.value.total(), attempt.end(), Round::Up))
        };
        let last = attempt.end() == self.principal() || attempt.completes;
        let is_unsaid = !last && attempt.stripe.is_none() && order.exact().is_none();
        let terms = Terms {
            offset: attempt.offset,
            value: attempt.value,
            parts: attempt.parts,
            least: attempt.stripe.map_or_else(least, |stripe| stripe.least),
            last,
            date: attempt.stripe.map_or(self.date, |stripe| stripe.date),
            stripe: attempt.stripe.map(|Stripe { index, .. }| StripeTerms {
                volley: attempt.number - u32::from(index),
                index,
                amount: self.principal(),
            }),
            memo: order.memo.clone(),
            payee: order.payee.clone(),
            particulars: Particulars::of(home, order),
            whole: is_unsaid.then(|| self.principal()),
            origin,
            in_series,
            mark,
            counted: Some(self.payment.delivered)
                .filter(|it| attempt.value == Amount::ZERO && *it > Total::ZERO),
            pieces: self.is_gathered().then(|| Pieces {
                total: self.payment.minimum.unwrap_or_default(),
                timeout_s: order.timeout_s,
            }),
            recall: self.recall.as_deref().copied(),
            may_be_old_return: self.recall.is_some() && self.repeats_end.is_some(),
            voucher: self.recall.as_ref().and_then(|_| self.voucher.clone()),
        };
        let parts = u64::from(attempt.parts);
        // Hops round a bundle's sum, and then share it out, which can move a step from one packet to the next.
        let moved = (order.mode == Mode::Streamed).then(|| {
            let arriving = self.least(attempt.value.total(), Round::Up).0;
            let steps = attempt.route.iter().map(|hop| arriving.div_ceil(hop.least.0.max(1).into()));
            Total(if parts > 1 { steps.sum::<u128>() + 1 } else { 0 })
        });
        let seal = |index| {
            let amount = Amount(attempt.value.0 / parts + u64::from(index < attempt.value.0 % parts));
            let least = moved.map_or(Amount::ZERO, |moved| {
                self.least(amount.total(), Round::Down).saturating_sub(moved).saturating_amount()
            });
            let (sequence, terms) = (attempt.first_sequence() + index, (index == 0).then_some(&terms));
            (amount, envelope.with_condition(envelope.seal_part(sequence, least, terms)))
        };
        (0..parts).map(seal).collect()
    }

    /// Whether the attempt goes by itself to a Tallow address of this node, and over no link.
    pub(super) fn stays_home(&self, attempt: &Attempt) -> bool {
        self.outside.is_none() && attempt.route.is_empty() && attempt.stripe.is_none()
    }

    pub(super) fn launched(&mut self, attempt: Attempt) {
        let in_flight: Total = self.attempts.iter().map(|attempt| attempt.value).sum();
        let at_stake = self.payment.sent + in_flight + attempt.value;
        assert!(
            self.outside.is_some() || at_stake <= self.principal(),
            "a payment has no more in flight than is reserved"
        );
        // A stripe that was refused may arrive all the same, beside the one that replaces it. But of all the volleys
        // from one offset, the receiver takes only one.
        self.volley_end = attempt.stripe.map(|stripe| {
            let start =
                if stripe.index == 0 { attempt.offset } else { self.volley_end.unwrap_or(self.reached) };
            self.principal().min(start + attempt.value)
        });
        self.reached = self.reached.max(at_stake).max(self.volley_end.unwrap_or_default());
        self.payment.attempts = attempt.number + 1;
        if attempt.value > Amount::ZERO {
            self.payment.hops = attempt.route.len() as u8;
        }
        self.attempts.push(attempt);
    }
}

impl Attempt {
    pub fn end(&self) -> Total {
        self.offset + self.value
    }

    /// The STREAM sequence number of its first part.
    pub fn first_sequence(&self) -> u64 {
        u64::from(self.number) * MAX_PARTS as u64
    }
}
