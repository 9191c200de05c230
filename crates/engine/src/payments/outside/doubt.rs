//! Finds out whether a packet has reached an outside receiver, if its answer was lost or is only a hop's word.
//!
//! Such a receiver takes a packet as often as it is sent, so no more money leaves until this is known. A packet has
//! *arrived* if it was fulfilled, or if a total that only this payment moves has grown by it. It was *refused* if the
//! receiver or a hop says that it turned it down, and no total contradicts that. Any other is *in doubt*, and its payment
//! is abandoned for the operator to settle. Only a Tallow node's own receiver can show that such a packet did not arrive:
//! another may restart and forget it, or book it after its expiry.

use std::collections::BTreeSet;
use std::time::Duration;

use tallow_ilp::Code;
use tallow_ilp::stream::Packet;
use tallow_journal::{Context, EntryKey};
use tallow_money::{Amount, Round, Total};
use tallow_wire::{Time, sha256};

use super::packets;
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::Progress;
use crate::payments::host::Host;
use crate::payments::send::progress::Attempt;
use crate::payments::send::sending::Sending;
use crate::payments::send::wait::Wait;
use crate::store::{Outside, Stage};
use crate::switch::{LONGEST_EXPIRY, MARGIN};
use crate::types::address::{Address, INVITATION_MARK};
use crate::types::history::{Failure, Payment};
use crate::types::request::Refusal;

/// However short a payment's timeout, a packet has time to expire and be asked about before it is reported.
const MIN_INQUIRY: Duration = LONGEST_EXPIRY.saturating_mul(2);

/// For so long after its expiry, a receiver is asked whether it has booked a packet after all.
const LATE_BOOKING: Duration = LONGEST_EXPIRY;

/// A packet brings at most one such part more than was expected of it.
const WINDFALL: u128 = 20;

/// After these, a reimbursement that is overdue is reported, and goes on being offered.
const MAX_REIMBURSEMENT_TRIES: u32 = 12;

/// In place of what a packet brought, when only the operator says that it arrived.
const UNTOLD: u64 = 0;

const CARRIER_UNPAID: &str = "a packet has arrived, and the connector that carried it cannot be paid yet: a charge lets it be paid less";
/// It stays as the cause once the payment has ended, so it must be true then too.
const CHARGE_HELD_UP: &str = "the operator has charged a packet in doubt, and the charge had to wait for a way to pay the connector that carried it";
const RECEIVER_SILENT: &str = "the receiver has not said whether it arrived";
const NEXT_HOP_SILENT: &str =
    "the answer to a packet was lost, and the next hop has not said whether it arrived";
const NOT_SHOWN: &str = "the receiver's total does not show that it arrived";
const FORGOTTEN: &str = "the node was restored while it was pending, and the lost books may have paid it";
const CLEARED: &str = "the answer to a packet was lost, and the payment stopped while that was in doubt";

/// The payments that have not ended, by the hash of their receiver's address.
#[derive(Debug, Default)]
pub(in crate::payments) struct Connections(BTreeSet<([u8; 32], EntryKey)>);

impl Connections {
    pub fn insert(&mut self, progress: &Progress, key: EntryKey) {
        self.0.extend(progress.outside.as_ref().map(|outside| (outside.connection(), key)));
    }

    pub fn remove(&mut self, progress: &Progress, key: EntryKey) {
        if let Some(outside) = &progress.outside {
            self.0.remove(&(outside.connection(), key));
        }
    }

    fn first_on(&self, connection: [u8; 32]) -> Option<EntryKey> {
        let (found, key) = self.0.range((connection, EntryKey::default())..).next()?;
        (*found == connection).then_some(*key)
    }
}

impl Outside {
    fn connection(&self) -> [u8; 32] {
        sha256(self.details.destination.as_bytes())
    }

    /// Whether its packets reach the receiver through an account's ILP client, and not at a Tallow node's own receiver.
    pub(super) fn has_carrier(&self) -> bool {
        self.tallow_receiver().is_none()
    }

    pub(in crate::payments) fn tallow_receiver(&self) -> Option<Address> {
        let (to, rest) = Address::split(&self.details.destination)?;
        rest.starts_with(INVITATION_MARK).then_some(to)
    }

    fn share(&mut self) {
        (self.is_shared, self.total) = (true, None);
    }

    /// What must be known before more is sent or the payment ends, after a Reject that is not the receiver's own.
    pub(super) fn stage_after(&self, attempt: &Attempt, rejection: &Rejection) -> Stage {
        let is_from_outside = usize::from(rejection.distance) > attempt.route.len();
        let is_in_doubt = match rejection.reject.code {
            Code::R00_TRANSFER_TIMED_OUT | Code::F05_WRONG_CONDITION => true,
            // The last node says these of its client's broken answer.
            Code::T00_INTERNAL_ERROR | Code::F00_BAD_REQUEST => is_from_outside,
            _ => is_from_outside && rejection.is_vague_outside(),
        };
        match self.total {
            _ if is_in_doubt => Stage::Asking,
            // Only this node's own refusal is more than hearsay.
            Some(_) if rejection.distance > 0 => Stage::Checking,
            _ => Stage::Paying,
        }
    }

    /// A total that has once not added up settles nothing any more.
    pub(super) fn check_total(&mut self, reply: &Packet) {
        self.total = self.total.filter(|known| packets::total(reply).is_none_or(|total| total == *known));
    }

    /// By how much the receiver's total has grown, in its units. `None` if it has fallen, or is not known.
    fn growth(&self, reply: &Packet) -> Option<u64> {
        packets::total(reply)?.checked_sub(self.total?)
    }

    /// How the doubt arose, and the `sequel` that keeps it open.
    fn cause(&self, sequel: &str) -> String {
        match self.stage {
            Stage::Checking => format!("a hop said that it refused a packet, but {sequel}"),
            _ => format!("the answer to a packet was lost, and {sequel}"),
        }
    }

    /// What a total that settles nothing does say. The operator decides by these words.
    fn describe_total(&self, reply: &Packet) -> String {
        let why = if self.details.may_be_shared {
            "others may pay with the same details"
        } else {
            "that is not what the packet should bring"
        };
        match self.growth(reply) {
            Some(0) => NOT_SHOWN.into(),
            Some(grown) => {
                format!("the receiver's total has grown by {}, though {why}", self.in_billionths(grown))
            }
            None => "the receiver's total is missing or no longer adds up".into(),
        }
    }

    fn is_asking(&self) -> bool {
        matches!(self.stage, Stage::Checking | Stage::Asking | Stage::AskingByName)
    }
}

impl Payment {
    /// It ends with nothing in doubt, and must no longer say that something is.
    pub(in crate::payments) fn outlive_doubt(&mut self) {
        self.failure = Some(if self.cancelled { Failure::cancelled() } else { doubt_for(CLEARED) });
    }
}

fn doubt_for(cause: &str) -> Failure {
    Failure::new(Code::R00_TRANSFER_TIMED_OUT, cause)
}

/// What the receiver's reply says of the packet in doubt.
enum Finding {
    /// With this much, in the receiver's units.
    Arrived(u64),
    Lost,
    NotYetKnown,
    Unanswerable,
}

impl Sending {
    /// An attempt in the journal may have been in flight at the crash. Only one with money is waited for.
    pub(in crate::payments) fn recover_outside(&mut self, now: Time) {
        // No clock says how long ago the last run sent it.
        self.packet_expires = now + LONGEST_EXPIRY + MARGIN;
        let is_probing = self.progress.needs_rate();
        let Progress { outside: Some(outside), attempts, reached, payment, .. } = &mut self.progress else {
            return;
        };
        attempts.retain(|attempt| attempt.value > Amount::ZERO);
        // What this node's own receiver has not taken cannot arrive later.
        if !outside.has_carrier() && attempts.first().is_some_and(|attempt| attempt.route.is_empty()) {
            self.packet_expires = now;
        }
        if outside.stage == Stage::Forgotten {
            return;
        }
        if is_probing {
            *reached = payment.sent;
            return;
        }
        if outside.nonce.is_none() {
            // Version 1 did not lower it after a Reject.
            *reached = attempts.first().map_or(payment.sent, Attempt::end);
        }
        if !attempts.is_empty() && !matches!(outside.stage, Stage::Reimbursing(_)) {
            outside.stage = Stage::Asking;
        }
    }

    /// An earlier report may have said that the receiver was silent. Returns whether the words have changed.
    fn restate_doubt(&mut self, cause: &str) -> bool {
        let is_outdated = self.outside().has_reported_doubt
            && self.progress.payment.failure.as_ref().is_none_or(|it| it.message != cause);
        if is_outdated {
            self.progress.payment.failure = Some(doubt_for(cause));
        }
        is_outdated
    }

    fn overdue_at(&self) -> Time {
        self.give_up_at.max(self.taken_at + MIN_INQUIRY)
    }

    /// `asked_at` is when the question left.
    fn read_total(&mut self, asked_at: Time, reply: &Packet) -> Finding {
        let least = self.progress.least_to_reach(self.progress.reached);
        let most = self.progress.most_in_doubt(least);
        // This node's own receiver takes a packet in the round that sends it, or never.
        let has_left = self.progress.payment.hops > 0 || self.outside().has_carrier();
        let expires = self.packet_expires;
        let outside = self.outside();
        let growth = outside.growth(reply);
        let is_refused_among_others = outside.stage == Stage::Checking && outside.details.may_be_shared;
        match growth {
            Some(0) if outside.stage == Stage::Checking || !has_left => Finding::Lost,
            // The receiver takes no less than the packet's minimum, so this is others' money and the refusal stands.
            Some(grown) if is_refused_among_others && outside.in_billionths(grown) < least => {
                outside.total = packets::total(reply);
                Finding::Lost
            }
            // Another payer may have brought just as much, or have closed the connection, which begins the total again.
            _ if outside.details.may_be_shared => Finding::Unanswerable,
            Some(0) if !outside.has_carrier() && asked_at >= expires => Finding::Lost,
            Some(0) if asked_at < expires + LATE_BOOKING => Finding::NotYetKnown,
            Some(grown @ 1..) if (least..=most).contains(&outside.in_billionths(grown)) => {
                Finding::Arrived(grown)
            }
            _ => Finding::Unanswerable,
        }
    }
}

impl Payments {
    /// Payments that overlap on one connection move one total, so it tells none of them anything.
    pub(in crate::payments) fn join_connection(
        &mut self,
        cx: &mut Context<'_>,
        new: &mut Progress,
    ) -> Result<(), Refusal> {
        let Some(outside) = &mut new.outside else { return Ok(()) };
        let Some(first) = self.connections.first_on(outside.connection()) else { return Ok(()) };
        let first = self.sending.get_mut(&first).expect("a payment that ends leaves its connection");
        if first.outside().is_asking() && !first.progress.is_abandoned() {
            return Err(Refusal::Busy("another payment is finding out what this receiver has taken"));
        }
        outside.share();
        if !first.outside().is_shared {
            first.outside().share();
            first.record(cx);
        }
        Ok(())
    }

    /// Such a receiver cannot be asked what the lost books paid.
    pub(in crate::payments) fn report_forgotten(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) {
        sending.outside().stage = Stage::Forgotten;
        self.report_doubt(cx, host, sending.key, sending, FORGOTTEN);
    }

    /// Comes before each step. Returns false if only the operator can end the payment.
    pub(in crate::payments) fn review_outside(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
    ) -> bool {
        let now = cx.now.time;
        let Some(Outside { stage, total, .. }) = sending.progress.outside.as_deref() else {
            return true;
        };
        let is_unanswerable = total.is_none() || *stage == Stage::Unanswerable;
        let is_overdue = now >= sending.overdue_at();
        let is_stuck = is_overdue && sending.setbacks > MAX_REIMBURSEMENT_TRIES;
        let dust = host.parts.settings.dust_of(sending.progress.payment.order.from.asset());
        match *stage {
            Stage::Paying if sending.is_closing(now) && sending.progress.owes_close() => {
                sending.outside().stage = Stage::Closing;
            }
            Stage::Paying => sending.probe_if_unsure(),
            Stage::Closed => {}
            Stage::Closing => {
                sending.outside().stage = Stage::Closed;
                sending.give_up(now);
            }
            // It may round to nothing on every route. The last node goes on listing it.
            Stage::Reimbursing(arrived)
                if is_stuck && (1..dust.total().0).contains(&sending.progress.doubt().0) =>
            {
                self.settle_arrival(cx, host, sending, arrived);
                return self.review_outside(cx, host, key, sending);
            }
            Stage::Reimbursing(arrived) if is_stuck => {
                let cause = if arrived == UNTOLD { CHARGE_HELD_UP } else { CARRIER_UNPAID };
                self.report_doubt(cx, host, key, sending, cause);
                if sending.restate_doubt(cause) {
                    sending.record(cx);
                }
            }
            Stage::Reimbursing(_) => {}
            Stage::Forgotten | Stage::Undecided => return false,
            Stage::Checking | Stage::Asking | Stage::AskingByName | Stage::Unanswerable => {
                if is_unanswerable || is_overdue {
                    let cause = sending.outside().cause(RECEIVER_SILENT);
                    self.report_doubt(cx, host, key, sending, &cause);
                }
                if is_unanswerable {
                    return false;
                }
            }
        }
        true
    }

    /// Its packet has outlived its expiry, and waits for a next hop that may never answer.
    pub(in crate::payments) fn await_next_hop(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
    ) -> Wait {
        // Nothing fulfils a probe.
        if sending.progress.needs_rate() {
            sending.stop_asking(cx, host);
            return Wait::Flights(Some(cx.now.time + MARGIN));
        }
        if cx.now.time < sending.overdue_at() {
            return Wait::Overdue(Some(sending.overdue_at()));
        }
        self.report_doubt(cx, host, key, sending, NEXT_HOP_SILENT);
        Wait::Overdue(None)
    }

    fn report_doubt(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        sending: &mut Sending,
        cause: &str,
    ) {
        if !sending.progress.is_abandoned() {
            (sending.progress.payment.failure, sending.outside().has_reported_doubt) = (None, true);
            sending.set_back(cx.now.time, None, &Rejection::new(Code::R00_TRANSFER_TIMED_OUT, cause));
            sending.reserve_only_doubt(host);
            self.publish_doubt(cx, host, key, sending);
        }
    }

    /// The receiver has answered a question about its total.
    pub(super) fn hear_total(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        since: Time,
        reply: &Packet,
    ) {
        match sending.read_total(since, reply) {
            Finding::Arrived(arrived) if sending.outside().has_carrier() => {
                sending.reimburse(arrived);
                sending.record(cx);
            }
            Finding::Arrived(arrived) => self.settle_arrival(cx, host, sending, arrived),
            Finding::Lost => {
                if sending.outside().stage != Stage::Checking {
                    sending.setbacks = 0;
                }
                self.dismiss_doubt(cx, host, sending);
            }
            Finding::NotYetKnown => sending.setbacks += 1,
            Finding::Unanswerable => {
                let outside = sending.outside();
                let cause = outside.cause(&format!("{}: ask the receiver", outside.describe_total(reply)));
                outside.stage = Stage::Unanswerable;
                self.report_doubt(cx, host, sending.key, sending, &cause);
                sending.restate_doubt(&cause);
                sending.record(cx);
            }
        }
    }

    /// The packet in doubt brought this much, in the receiver's units.
    pub(super) fn settle_arrival(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        arrived: u64,
    ) {
        self.charge_doubt(cx, host, sending);
        sending.outside().is_insisted = false;
        sending.count_arrival(cx.now.time, arrived);
        sending.record(cx);
    }

    /// A packet of this much was fulfilled too late to count, so it has arrived and its carrier has been paid.
    pub(in crate::payments) fn settle_late_packet(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
        value: Total,
    ) {
        let (until, stage) = (sending.progress.payment.sent + value, sending.outside().stage);
        self.charge_until(cx, host, sending, until);
        let (amount, total) = sending.late_reply.take().unzip();
        match stage {
            // It was one piece of a reimbursement.
            _ if sending.progress.doubt() > Total::ZERO => {}
            Stage::Reimbursing(arrived) => self.settle_arrival(cx, host, sending, arrived),
            _ => sending.count_packet(cx.now.time, amount, total.flatten()),
        }
    }

    /// The operator charges what nobody is to be offered. What the receiver has confirmed counts as delivered.
    pub(in crate::payments) fn charge_for_good(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) {
        match sending.progress.outside.as_ref().map(|it| it.stage) {
            Some(Stage::Reimbursing(arrived)) => self.settle_arrival(cx, host, sending, arrived),
            _ => self.charge_doubt(cx, host, sending),
        }
    }

    /// The last packet did not arrive. That is journalled, or a restart would doubt it again.
    pub(super) fn dismiss_doubt(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, sending: &mut Sending) {
        sending.outside().stage = Stage::Paying;
        let progress = &mut sending.progress;
        (progress.reached, progress.payment.in_doubt) = (progress.payment.sent, Total::ZERO);
        sending.hold(host);
        sending.record(cx);
    }

    /// The account pays for what was in doubt. The node keeps it, against what the packet cost in drift.
    pub(in crate::payments) fn charge_doubt(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) {
        self.charge_until(cx, host, sending, sending.progress.reached);
    }
}

impl Progress {
    /// Whether an outside receiver is being asked what the last packet brought, and may say.
    pub(in crate::payments) fn awaits_total(&self) -> bool {
        self.outside.as_ref().is_some_and(|it| it.is_asking() && it.total.is_some())
    }

    /// Whether it has money out on a lane for an outside receiver, who may be the customer itself.
    pub(in crate::payments) fn has_packet_out(&self) -> bool {
        self.outside.as_ref().is_some_and(|it| !matches!(it.stage, Stage::Reimbursing(_)))
            && self.attempts.iter().any(|it| it.value > Amount::ZERO && !it.route.is_empty())
    }

    /// Whether the carrier of the packet in doubt is being offered its money.
    pub(in crate::payments) fn is_offering(&self) -> bool {
        self.doubt() > Total::ZERO
            && self.outside.as_ref().is_some_and(|it| matches!(it.stage, Stage::Reimbursing(_)))
    }

    /// Whether the operator wants the carrier paid, however little reaches it.
    pub(super) fn is_insisted(&self) -> bool {
        self.outside.as_ref().is_some_and(|it| it.is_insisted)
    }
}

impl Sending {
    /// The operator says that the packet in doubt arrived. Returns whether its carrier is now to be offered the money.
    pub(in crate::payments) fn begin_reimbursing(&mut self) -> bool {
        let is_owed =
            |it: &Outside| it.has_carrier() && !matches!(it.stage, Stage::Reimbursing(_) | Stage::Forgotten);
        let begins =
            self.progress.doubt() > Total::ZERO && self.progress.outside.as_deref().is_some_and(is_owed);
        if begins {
            self.reimburse(UNTOLD);
        }
        begins
    }

    /// What the receiver has confirmed is delivered, whoever pays for it.
    pub(in crate::payments) fn count_confirmed(&mut self, now: Time) {
        if let Some(Stage::Reimbursing(arrived)) = self.progress.outside.as_ref().map(|it| it.stage) {
            self.count_arrival(now, arrived);
        }
    }

    fn count_arrival(&mut self, now: Time, arrived: u64) {
        if arrived != UNTOLD {
            let total = self.outside().total.map(|known| known + arrived);
            self.count_packet(now, Some(arrived), total);
        }
    }

    /// The operator charges a payment whose carrier is being offered the money already.
    pub(in crate::payments) fn insist_on_offer(&mut self) {
        (self.outside().is_insisted, self.setbacks) = (true, 0);
        self.avoid.clear();
    }

    /// The packet's route did carry it, and another would bring the carrier less.
    fn reimburse(&mut self, arrived: u64) {
        (self.outside().stage, self.setbacks) = (Stage::Reimbursing(arrived), 0);
        self.avoid.clear();
    }
}

impl Progress {
    /// The most that the packet in doubt can have brought, by its quote or else by the rate of earlier packets.
    /// Its own minimum, `least`, is above those if a probe has shown a better rate.
    fn most_in_doubt(&self, least: Total) -> Total {
        let Payment { sent, delivered, .. } = self.payment;
        let quoted = self.outside.as_ref().map(|outside| outside.expected.total());
        let expected = match quoted.filter(|quoted| self.is_quoted() && *quoted > Total::ZERO) {
            None if delivered > Total::ZERO => delivered.scale(self.doubt(), sent, Round::Up),
            quoted => quoted,
        };
        expected.map(|it| it.max(least)).map_or(Total::MAX, |it| Total(it.0 + it.0 / WINDFALL))
    }

    /// The operator has charged the packet in doubt, and its carrier has been offered the money.
    pub(in crate::payments) fn is_charged(&self) -> bool {
        self.doubt() == Total::ZERO
            && self.outside.as_ref().is_some_and(|it| it.stage == Stage::Reimbursing(UNTOLD))
    }

    /// A connection from a pointer is the payment's own to close. One that the caller gave may be used again.
    fn owes_close(&self) -> bool {
        let is_own = |outside: &Outside| {
            !outside.is_shared && self.payment.order.to.to_string() != outside.details.destination
        };
        self.payment.sent > Total::ZERO && self.outside.as_deref().is_some_and(is_own)
    }

    /// Whether its close may be repeated after its end. On an address that others pay, that would reset their total.
    pub(in crate::payments) fn may_close_late(&self) -> bool {
        let is_alone = |it: &Outside| !(it.has_carrier() || it.is_shared || it.details.may_be_shared);
        self.owes_close() && self.outside.as_deref().is_some_and(is_alone)
    }

    /// What the next bundle may carry, while a packet to an outside receiver is not accounted for.
    pub(in crate::payments) fn value_while_in_doubt(&self) -> Option<Total> {
        let outside = self.outside.as_ref().filter(|_| self.doubt() > Total::ZERO)?;
        Some(if let Stage::Reimbursing(_) = outside.stage { self.doubt() } else { Total::ZERO })
    }

    /// Whether an outside receiver is still to be asked or told something before the payment ends.
    pub(in crate::payments) fn has_unfinished_business(&self) -> bool {
        self.outside.as_ref().is_some_and(|outside| match outside.stage {
            Stage::Paying => self.doubt() > Total::ZERO || self.owes_close(),
            Stage::Closed => false,
            Stage::Reimbursing(_) => !self.is_charged(),
            _ => true,
        })
    }
}
