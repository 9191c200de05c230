//! Sends to any STREAM receiver: first an empty packet that asks for its asset, then one packet at a time.
//!
//! The minimum never comes from a probe, since whoever is on the path could set that. It is the caller's own,
//! or lies under this node's quote if the receiver counts in the asset in which the payment leaves the mesh.

use tallow_ilp::Code;
use tallow_ilp::stream::{Frame, Kind, Packet};
use tallow_journal::Context;
use tallow_money::{Amount, Name, Ppm, Round, SCALE, Total};
use tallow_wire::Time;

use super::StreamDetails;
use crate::frame::Rejection;
use crate::node::Node;
use crate::payee::Payee;
use crate::payments::envelope::Envelope;
use crate::payments::plan::Plan;
use crate::payments::progress::Attempt;
use crate::payments::sending::{PROMPT_RETRIES, Sending};
use crate::payments::{Outcome, Progress, lesson};
use crate::request::{Minimum, Order, Refusal};
use crate::routes;
use crate::store::Outside;

/// An amount in the receiver's units must fit 64 bits, which at a finer scale is less than one whole unit.
const FINEST_SCALE: u8 = 19;
/// Room at the receiver for less than one such part of the payment is not worth a packet.
const DUST: u128 = 1_000_000;

impl Outside {
    /// The least that must arrive is counted over the whole payment, so no packet fails for rounding alone.
    pub(in crate::payments) fn seal(
        &self,
        progress: &Progress,
        envelope: &Envelope,
        attempt: &Attempt,
    ) -> Vec<u8> {
        let frames = match self.scale {
            // The empty address says that this end receives nothing.
            None => vec![
                Frame::ConnectionNewAddress { address: String::new() },
                Frame::ConnectionMaxData { max_offset: 0 },
            ],
            Some(_) => vec![Frame::StreamMoney { stream: 1, shares: 1 }],
        };
        let amount = rescale(least(progress, attempt).0, SCALE, self.scale.unwrap_or(SCALE), Round::Up);
        envelope.seal(&Packet { kind: Kind::Prepare, sequence: sequence(attempt), amount, frames })
    }

    /// What arrived, by the receiver's own word, in billionths of its asset.
    fn arrived(&self, reply: &Packet) -> Amount {
        Amount(rescale(reply.amount, self.scale.unwrap_or(SCALE), SCALE, Round::Down))
    }
}

impl Attempt {
    /// The first of the attempt's parts, alone. What the hops expect is left out: it is in the receiver's asset.
    pub(in crate::payments) fn into_packet(mut self) -> Self {
        self.route.iter_mut().for_each(|hop| hop.least = Amount::ZERO);
        Self { value: Amount(self.value.0.div_ceil(self.parts.into())), parts: 1, ..self }
    }
}

fn sequence(attempt: &Attempt) -> u64 {
    u64::from(attempt.number) + 1
}

fn least(progress: &Progress, attempt: &Attempt) -> Amount {
    progress.least(attempt.end(), Round::Up).saturating_sub(progress.payment.delivered).saturating_amount()
}

/// Saturates, so a minimum that is too large for the receiver's units is never met.
fn rescale(amount: u64, from: u8, to: u8, round: Round) -> u64 {
    let ten_to = |power: u8| 10u128.pow(power.into());
    let scaled = u128::from(amount) * ten_to(to.saturating_sub(from));
    round.divide(scaled, ten_to(from.saturating_sub(to))).try_into().unwrap_or(u64::MAX)
}

impl Node {
    pub(in crate::payments) fn outside_of(
        &self,
        order: &Order,
        details: Option<StreamDetails>,
    ) -> Result<Option<Box<Outside>>, Refusal> {
        let Payee::Outside(_) = order.to else { return Ok(None) };
        let details =
            details.ok_or_else(|| Refusal::Invalid("an outside receiver needs a shared secret".into()))?;
        let unreachable = || Refusal::Unreachable(format!("no route covers {}", details.destination));
        let exit = self.exit_for(order.account, &details.destination).ok_or_else(unreachable)?;
        Ok(Some(Box::new(Outside { details, exit, scale: None })))
    }

    pub(in crate::payments) fn absorb_outside(
        &mut self,
        cx: &mut Context<'_>,
        sending: &mut Sending,
        (since, envelope, plan): (Time, &Envelope, Option<Plan>),
        attempt: &Attempt,
        outcome: &Outcome,
    ) {
        let now = cx.now.time;
        let reply = match outcome {
            Outcome::Fulfilled(data) => envelope.open(Kind::Fulfill, sequence(attempt), data),
            Outcome::Rejected(rejection) => {
                envelope.open(Kind::Reject, sequence(attempt), &rejection.reject.data)
            }
        };
        let mut taught = routes::Outcome::Delivered { shortfall: Ppm(0), took: now.since(since) };
        match (outcome, &reply) {
            (Outcome::Rejected(rejection), None) => {
                sending.refused_outside(now, attempt, plan.as_ref(), rejection);
                self.refetch_price(cx, plan.as_ref(), rejection);
                taught = lesson(rejection);
            }
            _ if attempt.value == Amount::ZERO => sending.greeted(now, reply.as_ref()),
            (Outcome::Fulfilled(_), _) => {
                self.spend(sending, attempt.end());
                sending.paid_outside(now, attempt, reply.as_ref());
                sending.record(cx);
            }
            (Outcome::Rejected(_), Some(reply)) => sending.declined(now, attempt, plan.as_ref(), reply),
        }
        self.end_try(now, sending, outcome.rejection().filter(|_| reply.is_none()));
        // What the other network finds wrong for good is no fault of the route to it.
        let is_final = matches!(taught, routes::Outcome::Refused { kind: routes::Refusal::Other, .. });
        if let Some(plan) = plan.filter(|_| !is_final) {
            self.routes.report(cx.now, &plan.path, taught);
        }
    }
}

impl Sending {
    fn outside(&mut self) -> &mut Outside {
        self.progress.outside.as_mut().expect("only a payment to an outside receiver gets here")
    }

    fn greeted(&mut self, now: Time, reply: Option<&Packet>) {
        let details = reply.into_iter().flat_map(|reply| &reply.frames).find_map(|frame| match frame {
            Frame::ConnectionAssetDetails { code, scale: scale @ ..=FINEST_SCALE } => {
                Some((code.parse::<Name>().ok()?, *scale))
            }
            _ => None,
        });
        let Some((asset, scale)) = details else {
            return self.fail(
                now,
                None,
                Code::F07_CANNOT_RECEIVE,
                "the receiver did not say what asset it counts in",
            );
        };
        self.progress.payment.outside_asset = Some(asset);
        if !self.progress.is_quoted() && matches!(self.progress.payment.order.minimum, Minimum::Slippage(_)) {
            let cause =
                format!("the receiver counts in {asset}, for which this node has no quote: give a minimum");
            return self.stop(now, Code::F00_BAD_REQUEST, cause);
        }
        (self.outside().scale, self.setbacks) = (Some(scale), 0);
    }

    fn paid_outside(&mut self, now: Time, attempt: &Attempt, reply: Option<&Packet>) {
        // A hop can strip the reply, but the receiver has still accepted the minimum.
        let least = least(&self.progress, attempt);
        let arrived = reply.map_or(least, |reply| self.outside().arrived(reply));
        let Progress { payment, told, .. } = &mut self.progress;
        payment.delivered = (payment.delivered + arrived).min(Total::MAX);
        payment.packets += 1;
        *told = payment.sent;
        (self.setbacks, self.window) = (0, Amount(self.window.0.saturating_mul(2)));
        if arrived < least {
            self.stop(
                now,
                Code::F04_INSUFFICIENT_DESTINATION_AMOUNT,
                "the receiver took less than the minimum",
            );
        }
    }

    /// The receiver itself has turned the packet away.
    fn declined(&mut self, now: Time, attempt: &Attempt, plan: Option<&Plan>, reply: &Packet) {
        let room = reply.frames.iter().find_map(|frame| match frame {
            Frame::StreamMaxMoney { stream: 1, receive_max, total_received } => {
                Some(receive_max.saturating_sub(*total_received))
            }
            _ => None,
        });
        if self.outside().arrived(reply) < least(&self.progress, attempt) {
            let cause = "less than the minimum reached the receiver";
            return self.fail(now, plan, Code::F04_INSUFFICIENT_DESTINATION_AMOUNT, cause);
        }
        let fits = |room| attempt.value.share(Amount(room), Amount(reply.amount), Round::Down);
        let smaller = room.filter(|room| *room < reply.amount).map(fits);
        if let Some(packet) =
            smaller.filter(|packet| packet.total().0 > self.progress.payment.order.amount.0 / DUST)
        {
            self.packet = packet;
        }
        self.fail(now, None, Code::F07_CANNOT_RECEIVE, "the receiver takes no more");
    }

    fn refused_outside(&mut self, now: Time, attempt: &Attempt, plan: Option<&Plan>, rejection: &Rejection) {
        let (reject, half) = (&rejection.reject, Amount(attempt.value.0.div_ceil(2)));
        match reject.code {
            Code::F08_AMOUNT_TOO_LARGE if attempt.value.0 > 1 => {
                let limit = reject.limit().filter(|(received, largest)| largest < received);
                let share =
                    |(received, largest)| attempt.value.share(Amount(largest), Amount(received), Round::Down);
                self.packet = limit.map_or(half, share).max(Amount(1));
                self.set_back(now, None, rejection);
            }
            code if code.is_temporary() || code == Code::R00_TRANSFER_TIMED_OUT => {
                // A smaller packet is no help against a limit on their number.
                if code == Code::T04_INSUFFICIENT_LIQUIDITY {
                    self.narrow(attempt.value, rejection);
                }
                self.set_back(now, plan.map(|plan| plan.path.clone()), rejection);
            }
            code => self.fail(now, plan, code, &reject.message),
        }
    }

    /// Any hop may be lying, so even a final Reject gets a few more tries, on other routes.
    fn fail(&mut self, now: Time, plan: Option<&Plan>, code: Code, cause: &str) {
        self.set_back(now, plan.map(|plan| plan.path.clone()), &Rejection::new(code, cause));
        if self.setbacks > 2 * PROMPT_RETRIES {
            self.give_up(now);
        }
    }

    fn stop(&mut self, now: Time, code: Code, cause: impl Into<String>) {
        self.set_back(now, None, &Rejection::new(code, cause));
        self.give_up(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minimum_is_never_lowered_by_a_change_of_scale() {
        assert_eq!(rescale(1_010_000_001, SCALE, 2, Round::Up), 102);
        assert_eq!(rescale(101, 2, SCALE, Round::Down), 1_010_000_000);
        assert_eq!(rescale(1_999, 12, SCALE, Round::Down), 1);
        assert_eq!(rescale(u64::MAX, SCALE, FINEST_SCALE, Round::Up), u64::MAX);
    }
}
