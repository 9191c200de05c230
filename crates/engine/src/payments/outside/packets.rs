//! What a sender says to an outside receiver, and what it reads in the replies.

use std::time::Duration;

use tallow_ilp::stream::{ErrorCode, Frame, Kind, Packet};
use tallow_money::{Amount, Ppm, Round, SCALE, Total};
use tallow_wire::{Time, hmac};

use crate::frame::{Handover, PacketId, Part};
use crate::payments::Progress;
use crate::payments::envelope::{Envelope, aim_frame, unpaid_frame};
use crate::payments::plan::Plan;
use crate::payments::plan::fees::left_after;
use crate::payments::send::progress::Attempt;
use crate::payments::send::sending::Sending;
use crate::store::{Outside, Stage};
use crate::switch::{LONGEST_EXPIRY, LONGEST_SWAP_EXPIRY, MARGIN};
use crate::switch::{LateFulfill, Outcome, Switch, owed_data};
use crate::types::history::Payment;
use crate::types::order::DEFAULT_SLIPPAGE;

/// The one stream on which this node sends.
const STREAM: u64 = 1;
/// A connection must end before its sequence numbers reach twice this.
const MAX_FIRST_SEQUENCE: u64 = 1 << 30;
/// A payment that is paid does not wait long to say so.
const CLOSE_EXPIRY: Duration = Duration::from_secs(4);

impl Outside {
    pub(in crate::payments) fn seal(
        &self,
        progress: &Progress,
        envelope: &Envelope,
        attempt: &Attempt,
    ) -> Vec<u8> {
        if matches!(self.stage, Stage::Reimbursing(_)) {
            return self.offer(progress, attempt);
        }
        let money = Frame::StreamMoney { stream: STREAM, shares: 1 };
        let frames = match self.stage {
            _ if attempt.value > Amount::ZERO => [money].into_iter().chain(self.aim.map(aim_frame)).collect(),
            Stage::Paying => vec![
                Frame::ConnectionNewAddress { address: progress.own_address().into() },
                Frame::ConnectionMaxData { max_offset: 0 },
                Frame::ConnectionAssetDetails {
                    code: progress.payment.order.from.asset().to_string(),
                    scale: SCALE,
                },
                money,
            ],
            Stage::Checking | Stage::Asking | Stage::AskingByName => vec![money],
            Stage::Unanswerable | Stage::Reimbursing(_) | Stage::Forgotten | Stage::Undecided => Vec::new(),
            Stage::Closing | Stage::Closed => {
                let close = Frame::ConnectionClose { code: ErrorCode::NO_ERROR, message: String::new() };
                let unpaid = (!self.has_carrier()).then(|| unpaid_frame(progress.undelivered()));
                unpaid.into_iter().chain([close]).collect()
            }
        };
        let Amount(amount) = match attempt.value {
            Amount::ZERO => Amount::ZERO,
            _ if progress.needs_rate() => Amount::MAX,
            _ => self.in_own_units(progress.least_to_reach(attempt.end())),
        };
        let packet = Packet { kind: Kind::Prepare, sequence: self.sequence(attempt.number), amount, frames };
        envelope.seal(self.nonce.map(u64::to_le_bytes).as_ref().map_or(&[], |nonce| nonce), &packet)
    }

    /// The data of a reimbursement. A piece answers only for its own part of the packet.
    pub(super) fn offer(&self, progress: &Progress, attempt: &Attempt) -> Vec<u8> {
        let packet = progress.reached.saturating_sub(progress.told).max(attempt.value.total());
        let share =
            Ppm(left_after(self.shortfall).share(attempt.value.total(), packet, Round::Down).0 as u32);
        owed_data(DEFAULT_SLIPPAGE.take_from(self.expected), attempt.number, share)
    }

    /// The receiver's reply, unless a hop has dropped or replaced it.
    pub(super) fn open(&self, envelope: &Envelope, attempt: &Attempt, outcome: &Outcome) -> Option<Packet> {
        match outcome {
            Outcome::Fulfilled(data) => envelope.open(Kind::Fulfill, self.sequence(attempt.number), data),
            Outcome::Rejected(rejection) => {
                envelope.open(Kind::Reject, self.sequence(attempt.number), &rejection.reject.data)
            }
        }
    }

    /// Each payment starts elsewhere, so that no hop can pass off a reply to an earlier one with the same secret.
    fn sequence(&self, number: u32) -> u64 {
        self.nonce.unwrap_or(0) % MAX_FIRST_SEQUENCE + u64::from(number) + 1
    }

    /// Rounded up.
    pub(super) fn in_own_units(&self, amount: Total) -> Amount {
        rescale(amount, SCALE, self.scale.unwrap_or(SCALE), Round::Up).saturating_amount()
    }

    /// An amount in the receiver's units, in billionths of its asset.
    pub(super) fn in_billionths(&self, amount: u64) -> Total {
        rescale(Amount(amount).total(), self.scale.unwrap_or(SCALE), SCALE, Round::Down)
    }
}

impl Progress {
    /// The empty address says that this end receives nothing. Receivers on interledger-rs cannot read a packet that has
    /// it, so after a final Reject they get one that leads nowhere.
    fn own_address(&self) -> &'static str {
        let was_refused = self.payment.failure.as_ref().is_some_and(|it| it.code.starts_with('F'));
        if was_refused { "private.send-only" } else { "" }
    }

    /// What an exact amount lacks, or else what the rest would bring at the rate so far.
    fn undelivered(&self) -> Total {
        let Payment { order, minimum, sent, delivered, .. } = &self.payment;
        match order.exact().and(*minimum) {
            Some(wanted) => wanted.saturating_sub(*delivered),
            None => delivered.scale(self.remaining(), *sent, Round::Up).unwrap_or(Total::MAX),
        }
    }

    /// What must still arrive for `sent` to reach this. It is counted over the whole payment, so no packet fails
    /// for rounding alone.
    pub(super) fn least_to_reach(&self, sent: Total) -> Total {
        self.least_delivered(sent).saturating_sub(self.payment.delivered)
    }

    /// For the bundle whose first part is `sealed`. `None` if it needs the last node's key, and that is not known.
    pub(in crate::payments) fn handover(
        &mut self,
        switch: &Switch,
        sealed: &mut Part<'_>,
    ) -> Option<Handover> {
        if sealed.amount > Amount::ZERO && self.needs_rate() {
            // Nothing fulfils a probe, so it is never in doubt.
            sealed.condition = hmac(&sealed.condition, b"probe");
        }
        let Some(outside) = &mut self.outside else { return Some(Handover::Repeatable) };
        if let Stage::Reimbursing(_) = outside.stage {
            let packet = (outside.last_packet, outside.details.destination.as_str());
            return switch.seal_owed(&self.receiver?, packet, sealed);
        }
        if sealed.amount > Amount::ZERO {
            outside.last_packet = PacketId::of(&sealed.condition);
        }
        Some(Handover::Once)
    }

    /// Notes what a new attempt should bring to the last node.
    pub(in crate::payments) fn expect(&mut self, plan: &Plan, attempt: &Attempt) {
        if let Some(outside) = self.outside.as_mut().filter(|_| attempt.value > Amount::ZERO) {
            outside.expected = plan.delivered.share(attempt.value, plan.value, Round::Down);
        }
    }
}

impl Sending {
    /// Keeps what an outside receiver said in a Fulfill that came too late.
    pub(in crate::payments) fn read_late_reply(&mut self, LateFulfill { number, data }: &LateFulfill) {
        let Some(outside) = &self.progress.outside else { return };
        let reply =
            Envelope::new(outside.details.secret).open(Kind::Fulfill, outside.sequence(*number), data);
        self.late_reply = reply.map(|reply| (reply.amount, total(&reply)));
    }

    /// The rest of the payment's goal or of the receiver's room, whichever is less. Zero if neither is known.
    pub(super) fn aim(&self) -> Amount {
        let due = self.progress.goal().map(|goal| goal.saturating_sub(self.progress.payment.delivered));
        due.map(Total::saturating_amount).into_iter().chain(self.sample.room).min().unwrap_or_default()
    }

    /// Readies an outside payment for an attempt, and says how long to wait for its answer.
    pub(in crate::payments) fn begin_packet(
        &mut self,
        now: Time,
        attempt: &Attempt,
        nonce: impl FnOnce() -> u64,
    ) -> Option<Time> {
        let aim = self.aim();
        let (outside, from) = (self.progress.outside.as_mut()?, self.progress.payment.order.from);
        outside.nonce.get_or_insert_with(nonce);
        outside.aim = (!outside.has_carrier()).then_some(aim);
        // Each connector of another network takes about a second, so the packet gets all the time there is.
        let mut methods = attempt.route.iter().map(|hop| hop.method).chain([outside.exit.1]);
        let lifetime = match methods.position(|method| method != from) {
            _ if outside.stage == Stage::Closing => CLOSE_EXPIRY + MARGIN * attempt.route.len() as u32,
            Some(hops_to_maker) => LONGEST_SWAP_EXPIRY + MARGIN * hops_to_maker as u32,
            None => LONGEST_EXPIRY,
        } + MARGIN;
        if attempt.value > Amount::ZERO {
            self.packet_expires = now + lifetime;
        }
        Some(now + lifetime)
    }
}

impl Attempt {
    /// The first of the attempt's parts, alone. What the hops expect is left out: it is in the receiver's asset.
    pub(in crate::payments) fn into_packet(mut self) -> Self {
        self.route.iter_mut().for_each(|hop| hop.least = Amount::ZERO);
        Self { value: Amount(self.value.0.div_ceil(self.parts.into())), parts: 1, ..self }
    }
}

/// The receiver's limit for the stream, and its total so far.
fn window(reply: &Packet) -> Option<(u64, u64)> {
    reply.frames.iter().find_map(|frame| match frame {
        Frame::StreamMaxMoney { stream: STREAM, receive_max, total_received } => {
            Some((*receive_max, *total_received))
        }
        _ => None,
    })
}

/// What the receiver would still take, in its own units.
pub(super) fn room(reply: &Packet) -> Amount {
    window(reply).map_or(Amount::MAX, |(limit, total)| Amount(limit.saturating_sub(total)))
}

pub(super) fn total(reply: &Packet) -> Option<u64> {
    window(reply).map(|(_, total)| total)
}

pub(super) fn asset(reply: &Packet) -> Option<(&str, u8)> {
    reply.frames.iter().find_map(|frame| match frame {
        Frame::ConnectionAssetDetails { code, scale } => Some((code.as_str(), *scale)),
        _ => None,
    })
}

/// The receiver's reason, if it has closed the stream or the connection.
pub(super) fn closing(reply: &Packet) -> Option<&str> {
    reply.frames.iter().find_map(|frame| match frame {
        Frame::ConnectionClose { message, .. } | Frame::StreamClose { stream: STREAM, message, .. } => {
            Some(message.as_str())
        }
        _ => None,
    })
}

/// Saturates, so a minimum that is too large for the receiver's units is never met.
fn rescale(amount: Total, from: u8, to: u8, round: Round) -> Total {
    let ten_to = |power: u8| Total(10u128.pow(power.into()));
    amount.scale(ten_to(to), ten_to(from), round).unwrap_or(Total::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_minimum_is_never_lowered_by_a_change_of_scale() {
        assert_eq!(rescale(Total(1_010_000_001), SCALE, 2, Round::Up), Total(102));
        assert_eq!(rescale(Total(101), 2, SCALE, Round::Down), Total(1_010_000_000));
        assert_eq!(rescale(Total(1_999), 12, SCALE, Round::Down), Total(1));
        assert_eq!(rescale(Total::MAX, SCALE, 19, Round::Up), Total::MAX);
    }
}
