//! Payments from or to a method whose hub is down, once the credit there runs out.
//!
//! Any hop may say that this is why it refused. That is hearsay, and only keeps payments from beginning in pieces until
//! their ends have been asked. A payment is given up on the word of one of its own ends, which could stop it anyway.

use std::time::Duration;

use foldhash::HashMap;
use tallow_journal::Context;
use tallow_money::{Amount, Method, Name, Total};
use tallow_wire::{NodeId, Time};

use super::sending::Sending;
use crate::admission::CorridorId;
use crate::books::Full;
use crate::frame::Rejection;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::payments::notes::{Asker, Note};
use crate::payments::plan::Stuck;
use crate::routes::Path;

/// A shorter outage is waited out.
const LONG_OUTAGE: Duration = Duration::from_secs(3);
const HEARSAY_LASTS: Duration = Duration::from_secs(10);
/// A receiver's word counts for this long, and is waited for as long. So does an amount that found no credit.
const WORD_LASTS: Duration = Duration::from_secs(2);
const ASKS_EVERY: Duration = Duration::from_millis(250);
/// Nodes dial a hub each second. So one that is still down this long after an order was down when that came.
const REDIALLED: Duration = Duration::from_millis(1_150);
const POLL: Duration = Duration::from_millis(100);
/// After so many refusals a payment takes only routes that avoid the hub. After one more, it has none.
const DRY_TRIES: u8 = 3;

#[derive(Debug, Default)]
pub(in crate::payments) struct HubOutages {
    /// When a lane at each hub was last said to be dry.
    hearsay: HashMap<Name, Time>,
    corridors: HashMap<CorridorId, Findings>,
}

#[derive(Debug, Default)]
struct Findings {
    asks_at: Time,
    /// When the receiver answered, and for how long its hub had been down.
    word: Option<(Time, Option<Duration>)>,
    /// When a payment was given up, and its amount.
    given_up: Option<(Time, Total)>,
}

/// For a payment that can find no credit at this hub.
pub(super) enum OutageDecision {
    /// The hub may have come back.
    Waits(Time),
    Ends(Name),
}

/// What one payment has met.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::payments) struct OutageRefusals {
    /// Whether the hubs of its two ends count as dry, and whether the last refusal named each.
    is_dry: [bool; 2],
    is_named: [bool; 2],
    tries: u8,
    since: Time,
}

impl OutageRefusals {
    pub fn note(&mut self, now: Time, (from, _, to): CorridorId, rejection: &Rejection) {
        let named = rejection.down_hub.as_deref();
        self.is_named = [from, to].map(|method| named.is_some_and(|hub| *hub == method.hub()));
        if self.is_named != [false; 2] {
            self.since = if self.tries == 0 { now } else { self.since };
            self.tries = self.tries.saturating_add(1);
        }
    }

    /// The dry hub for which the path will not do, if it would carry only a piece of the payment or has been tried enough.
    pub fn obstacle(&self, path: &Path, ends: [Method; 2], is_piece: bool) -> Option<Name> {
        let dry = ends
            .into_iter()
            .zip(self.is_dry)
            .filter(|(_, is_dry)| *is_dry && (is_piece || self.tries >= DRY_TRIES));
        dry.map(|(method, _)| method.hub())
            .find(|hub| path.steps.iter().any(|step| step.method.hub() == *hub))
    }
}

impl Stuck {
    pub fn is_dry(&self) -> bool {
        matches!(self, Self::ForNow(it) | Self::AtFirstLane(.., it) if it.down_hub.is_some())
    }
}

impl HubOutages {
    pub fn hear(&mut self, now: Time, corridor: CorridorId, outage: Option<Duration>) {
        self.corridors.entry(corridor).or_default().word = Some((now, outage));
    }

    pub fn sweep(&mut self, now: Time) {
        self.hearsay.retain(|_, at| now < *at + HEARSAY_LASTS);
        self.corridors.retain(|_, it| now < it.asks_at + WORD_LASTS);
    }
}

impl Payments {
    /// Comes before each try.
    pub(super) fn review_hubs(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &mut Sending,
    ) -> Option<OutageDecision> {
        let (now, id @ (from, receiver, to)) = (cx.now.time, sending.progress.corridor());
        let is_named = std::mem::take(&mut sending.outage_refusals.is_named);
        // Half a remittance is worse than a late one.
        let is_unbegun =
            !sending.is_part_paid() && !sending.is_closing(now) && sending.progress.outside.is_none();
        let amount = sending.progress.remaining();
        sending.outage_refusals.is_dry = [false; 2];
        for (end, (node, hub)) in [(host.parts.id, from.hub()), (receiver, to.hub())].into_iter().enumerate()
        {
            if is_named[end] {
                self.hub_outages.hearsay.insert(hub, now);
            }
            let books = &*host.parts.books;
            let lacks_credit = || {
                books.outages.of(now, hub).is_some()
                    && books.in_method(from).map(|it| it.sendable()).sum::<Total>() < amount
            };
            let is_said = self.hub_outages.hearsay.get(&hub).is_some_and(|at| now < *at + HEARSAY_LASTS);
            if !is_unbegun || !(is_said || end == 0 && lacks_credit()) {
                continue;
            }
            let Some((known_at, outage)) = self.outage_at(cx, host, sending, (node, hub)) else { continue };
            (sending.outage_refusals.is_dry[end], sending.window) = (true, Amount::MAX);
            if sending.outage_refusals.tries <= DRY_TRIES && is_named[end] {
                // These are few, and the budget is for payments that can arrive.
                sending.seat.waive_retry();
            }
            if outage >= LONG_OUTAGE {
                let given_up = &mut self.hub_outages.corridors.entry(id).or_default().given_up;
                if sending.outage_refusals.tries > DRY_TRIES && is_named[end] {
                    *given_up = Some((now, amount));
                }
                let is_known = given_up.is_some_and(|(at, least)| now < at + WORD_LASTS && least <= amount);
                if is_known || sending.outage_refusals.tries > DRY_TRIES {
                    sending.set_back_unlogged(now, None, &Full::Dry(hub).into());
                    (sending.outage_refusals.tries, sending.outage_refusals.is_named, sending.setbacks) =
                        (u8::MAX, [false; 2], 0);
                    let sure_at = sending.taken_at + REDIALLED;
                    let wake_at = sure_at.max(now + POLL).min(sending.give_up_at);
                    return Some(if known_at >= sure_at {
                        OutageDecision::Ends(hub)
                    } else {
                        OutageDecision::Waits(wake_at)
                    });
                }
            }
        }
        None
    }

    /// When an end of the payment was without its hub, and for how long it had been. That is zero while the receiver is being asked.
    fn outage_at(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        sending: &Sending,
        (node, hub): (NodeId, Name),
    ) -> Option<(Time, Duration)> {
        if node == host.parts.id {
            let outages = &host.parts.books.outages;
            return Some((outages.last_known(cx.now.time, hub), outages.of(cx.now.time, hub)?));
        }
        let (now, id, OutageRefusals { tries, since, .. }) =
            (cx.now.time, sending.progress.corridor(), sending.outage_refusals);
        let to = sending
            .progress
            .payment
            .order
            .to
            .address()
            .filter(|_| host.knows_remittances(node) == Some(true))?;
        let findings = self.hub_outages.corridors.entry(id).or_default();
        let word = findings.word.filter(|(at, _)| now < *at + WORD_LASTS);
        if tries > 0 && now >= findings.asks_at {
            findings.asks_at = now + ASKS_EVERY;
            self.send_note(cx, host, id.0, to, Note::Outage, Asker::HubOutage(id));
        }
        match word {
            Some((at, outage)) => Some((at, outage?)),
            None => (tries == 0 || now < since + WORD_LASTS).then_some((now, Duration::ZERO)),
        }
    }
}

impl Host<'_> {
    /// A receiver takes no first piece of a payment for which all its lanes have too little credit, and can get no more.
    pub(in crate::payments) fn check_credit_for(
        &self,
        now: Time,
        method: Method,
        whole: impl FnOnce() -> Total,
    ) -> Result<(), Rejection> {
        let books = &*self.parts.books;
        let is_dry = books.outages.of(now, method.hub()).is_some()
            && books.in_method(method).map(|it| it.unused()).sum::<Total>() < whole();
        if is_dry { Err(Full::Dry(method.hub()).into()) } else { Ok(()) }
    }
}
