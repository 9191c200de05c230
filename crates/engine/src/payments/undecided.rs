//! Payments to outside receivers that are asked for during a restore.
//!
//! The backup has those that left Tallow, unless its store was down, and nothing shows whether it was. So each may repeat
//! one that the lost books paid. It neither goes nor fails, also after the restore, until the operator says which it is.

use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use tallow_ilp::Code;
use tallow_journal::Context;

use super::Payments;
use super::host::Host;
use super::sending::Sending;
use crate::business::Id;
use crate::failure::{Failure, UNDECIDED};
use crate::request::{Doubt, Order, PendingCursor, Refusal, Reply, Ticket};
use crate::store::Stage;

const PAGE: usize = 256;

impl Payments {
    pub(crate) fn count_undecided(&self) -> usize {
        self.undecided.len()
    }

    pub(super) fn await_decision(&mut self, cx: &mut Context<'_>, sending: &mut Sending) {
        let code = Code::T04_INSUFFICIENT_LIQUIDITY.to_string();
        sending.progress.payment.failure = Some(Failure { code, message: UNDECIDED.into() });
        sending.outside().stage = Stage::Undecided;
        sending.record(cx);
        self.undecided.insert(sending.cursor());
    }

    pub(crate) fn list_undecided(&self, after: Option<PendingCursor>) -> Reply {
        let mut places = self.undecided.range((after.map_or(Unbounded, Excluded), Unbounded));
        let page = Vec::from_iter(places.by_ref().take(PAGE));
        let next = places.next().and(page.last()).map(|last| **last);
        Reply::Pending(page.iter().map(|place| self.sending[&place.2].progress.shown()).collect(), next)
    }

    pub(crate) fn decide(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        ticket: Ticket,
        id: Id,
        was_paid: bool,
    ) -> Result<Option<Reply>, Refusal> {
        let Some(sending) = self.sending.get_mut(&id.bytes).filter(|it| it.is_undecided()) else {
            return Err(Refusal::NotFound(format!("no payment {id} waits for a decision")));
        };
        let Order { account, key, timeout_s, .. } = sending.progress.payment.order.clone();
        if was_paid {
            return self.abandon(cx, host, ticket, (account, &key), Doubt::Charge);
        }
        if cx.journal.is_restoring() {
            return Err(Refusal::Invalid("nothing leaves Tallow before `tallow restore --finish`".into()));
        }
        self.undecided.remove(&sending.cursor());
        sending.outside().stage = Stage::Paying;
        if !sending.progress.sends_no_more() {
            // It has not been tried yet.
            sending.give_up_at = cx.now.time + Duration::from_secs(timeout_s.into());
            sending.progress.payment.failure = None;
        }
        (sending.taken_at, sending.taken_on) = (cx.now.time, cx.now.wall);
        sending.record(cx);
        self.wake(cx.now.time, id.bytes);
        self.find(cx, account, &key).map(Some)
    }

    /// One that is abandoned instead has all of its amount in doubt.
    pub(super) fn doubt_if_undecided(&mut self, sending: &mut Sending) {
        if self.undecided.remove(&sending.cursor()) {
            sending.outside().stage = Stage::Forgotten;
            (sending.progress.reached, sending.progress.payment.failure) =
                (sending.progress.principal(), None);
        }
    }
}

impl Sending {
    pub(super) fn is_undecided(&self) -> bool {
        self.progress.outside.as_ref().is_some_and(|outside| outside.stage == Stage::Undecided)
    }

    pub(super) fn cursor(&self) -> PendingCursor {
        PendingCursor(self.progress.payment.order.account, self.progress.payment.at, self.key)
    }
}

impl Order {
    /// What [`Request::Decide`](crate::Request::Decide) calls it. Unlike its key, it is safe in a shell or a spreadsheet.
    pub fn decision_id(&self) -> Id {
        Id { bytes: self.entry_key() }
    }
}
