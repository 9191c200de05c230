//! Finds the sent remittances that an erasure must wait for. A status that came after it would have no name to verify with.

use std::time::Duration;

use tallow_journal::Context;
use tallow_wire::{NodeId, WallTime};

use super::lost_statuses::at_hand;
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::types::history::{Activity, Payment, PaymentOutcome};
use crate::types::request::{Refusal, Reply};

const ASKED_AT_ONCE: usize = 16;
/// A receiver tells its decision for only a day, so an older word than this is asked for again.
const FRESH_FOR: Duration = Duration::from_secs(5);

impl Payment {
    /// What is open at its `own` node is a review, which stops an erasure by itself.
    pub fn may_be_unclaimed(&self, own: NodeId, before: WallTime) -> bool {
        self.at < before
            && self.order.to.address().is_none_or(|to| to.node != own)
            && self.awaits_status()
            && self.outcome() == PaymentOutcome::Arrived
            && self.order.payee.iter().all(|it| !it.is_erased())
    }
}

impl Payments {
    /// Stays at its place while it waits for the store, or for a receiver's word.
    pub(crate) fn check_decided(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        before: WallTime,
        place: u64,
    ) -> Result<Reply, Refusal> {
        if !cx.journal.fetch_values(place) {
            return Ok(Reply::Place(Some(place)));
        }
        let own = host.parts.id;
        let is_open = |it: &Payment| it.may_be_unclaimed(own, before);
        let said_open = self.remittances.said_open.take().filter(|(_, at)| cx.now.time < *at + FRESH_FOR);
        let (values, mut next) = cx.journal.values_after(place).unzip();
        for value in values.unwrap_or_default() {
            let key = match Activity::open(&value, cx.journal.day_keys()) {
                Ok(Activity::Sent(it)) if is_open(&it) => it.order.entry_key(),
                _ => continue,
            };
            // The history also has the rows that later ones have replaced.
            match at_hand(cx, key) {
                Some(it) if !is_open(&it) => continue,
                Some(it) if said_open.is_some_and(|(open, _)| open == key) => {
                    return Err(Refusal::Invalid(format!(
                        "remittance {:?} of account {} is older than that, and still open at its receiver",
                        it.order.key, it.order.account
                    )));
                }
                Some(it) if self.remittances.asked.len() < ASKED_AT_ONCE => {
                    if let Some((_, recall)) = self.recall_of(host, &it) {
                        self.ask_for_word(cx, host, (key, &it), recall);
                    }
                }
                _ => {}
            }
            next = Some(place);
        }
        Ok(Reply::Place(next))
    }
}
