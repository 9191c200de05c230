//! A receiver tells a status only until it has been recorded, and a restore may have lost that record. So for as long as
//! it expects repeats, a restored sender asks about each remittance in its history that has no final status.
//! One that names no payee has no status, so it only asks whether that has gone back.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_journal::{Context, EntryKey};
use tallow_wire::{Time, earliest};

use crate::containers::timers::Timers;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::notes::{Answer, Asker, Note};
use crate::store::Needs;
use crate::types::history::{Activity, Payment, PaymentState};
use crate::types::order::Order;

/// In this time it reads one stretch of the history, and sends so many notes.
const STEP: Duration = Duration::from_millis(20);
const NOTES_PER_STEP: usize = 2;
/// The reading pauses while so many have no answer.
const MAX_UNANSWERED: usize = 131_072;
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(60)];

/// Each kind has its own turns. Release 7ee4699c never answers for a plain one, and those must hold up no status.
#[derive(Debug, Default)]
pub(crate) struct LostStatuses([Questions; 2]);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    WithPayee,
    Plain,
}

impl Kind {
    /// None if there is nothing to ask.
    fn of(payment: &Payment) -> Option<Self> {
        let is_plain = payment.order.payee.is_none()
            && payment.order.is_remittance()
            && payment.returned.is_none()
            && matches!(payment.state, PaymentState::Complete | PaymentState::Abandoned);
        if is_plain { Some(Self::Plain) } else { payment.awaits_status().then_some(Self::WithPayee) }
    }
}

#[derive(Debug, Default)]
struct Questions {
    /// In the history, until all of it has been read.
    place: Option<u64>,
    /// By the payment's key, with the pause after its next question.
    unanswered: BTreeMap<EntryKey, Duration>,
    timers: Timers<EntryKey>,
    step_at: Time,
}

impl LostStatuses {
    /// From the start, so that no question waits out a pause that it had before.
    pub fn seek(&mut self) {
        *self = Self::default();
        self.0.iter_mut().for_each(|it| it.place = Some(0));
    }

    pub(in crate::payments) fn add(&mut self, now: Time, key: EntryKey, order: &Order) {
        if order.is_remittance() {
            self.of(if order.payee.is_some() { Kind::WithPayee } else { Kind::Plain }).add(now, key);
        }
    }

    pub(in crate::payments) fn deadline(&self) -> Option<Time> {
        earliest(self.0.each_ref().map(Questions::deadline))
    }

    fn of(&mut self, kind: Kind) -> &mut Questions {
        &mut self.0[kind as usize]
    }
}

impl Questions {
    fn add(&mut self, now: Time, key: EntryKey) {
        if self.unanswered.len() < 2 * MAX_UNANSWERED && self.unanswered.insert(key, PAUSES[0]).is_none() {
            self.timers.reset(&mut None, Some(now), key);
        }
    }

    fn place_to_read(&self) -> Option<u64> {
        self.place.filter(|_| self.unanswered.len() < MAX_UNANSWERED)
    }

    fn deadline(&self) -> Option<Time> {
        Some(self.place_to_read().map(|_| Time(0)).or(self.timers.next())?.max(self.step_at))
    }

    fn read_on(&mut self, cx: &mut Context<'_>, kind: Kind) {
        let Some(place) = self.place_to_read().filter(|place| cx.journal.fetch_values(*place)) else {
            return;
        };
        let (values, next) = cx.journal.values_after(place).unzip();
        self.place = next;
        for value in values.unwrap_or_default() {
            if let Ok(Activity::Sent(payment)) = Activity::open(&value, cx.journal.day_keys())
                && Kind::of(&payment) == Some(kind)
            {
                self.add(cx.now.time, payment.order.entry_key());
            }
        }
    }
}

impl Payments {
    pub(in crate::payments) fn ask_for_lost_statuses(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>) {
        self.ask_about_lost(cx, host, Kind::WithPayee);
        self.ask_about_lost(cx, host, Kind::Plain);
    }

    fn ask_about_lost(&mut self, cx: &mut Context<'_>, host: &mut Host<'_>, kind: Kind) {
        let now = cx.now.time;
        if self.lost_statuses.of(kind).deadline().is_none_or(|due| now < due) {
            return;
        }
        if !self.restore.expects_repeats(cx.now.wall) || host.parts.is_draining {
            self.lost_statuses = LostStatuses::default();
            return;
        }
        self.lost_statuses.of(kind).step_at = now + STEP;
        self.lost_statuses.of(kind).read_on(cx, kind);
        let mut notes = 0;
        while notes < NOTES_PER_STEP
            && let Some(key) = self.lost_statuses.of(kind).timers.pop_due(now)
        {
            let Some(pause) = self.lost_statuses.of(kind).unanswered.remove(&key) else { continue };
            if let Some(payment) = at_hand(cx, key) {
                // The history also has the rows that later ones have replaced.
                if Kind::of(&payment) != Some(kind) {
                    continue;
                }
                if let Some((to, recall)) = self.recall_of(host, &payment) {
                    let note = Note::Status { recall, cancels: false };
                    self.send_note(cx, host, payment.order.from, &to, note, Asker::LostStatus(key));
                }
            }
            self.lost_statuses.of(kind).unanswered.insert(key, (2 * pause).min(PAUSES[1]));
            self.lost_statuses.of(kind).timers.reset(&mut None, Some(now + pause), key);
            notes += 1;
        }
    }

    pub(in crate::payments) fn hear_lost_status(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        key: EntryKey,
        answer: Option<Answer>,
    ) {
        match answer {
            Some(Answer::Status(status)) if let Some(payment) = at_hand(cx, key) => {
                self.lost_statuses.of(Kind::WithPayee).unanswered.remove(&key);
                self.record_status(cx, host, (key, payment), *status);
            }
            Some(Answer::GoesBack(goes_back)) if let Some(payment) = at_hand(cx, key) => {
                self.lost_statuses.of(Kind::Plain).unanswered.remove(&key);
                if goes_back && Kind::of(&payment) == Some(Kind::Plain) && !self.sending.contains_key(&key) {
                    self.expect_return(cx, host, key, &payment);
                }
            }
            _ => {}
        }
    }
}

pub(in crate::payments) fn at_hand(cx: &mut Context<'_>, key: EntryKey) -> Option<Box<Payment>> {
    let mut needs = Needs::default();
    needs.payment(cx, key);
    let Activity::Sent(payment) = (!needs.is_in_store()).then(|| Activity::find(cx, &key))?? else {
        return None;
    };
    Some(payment)
}
