//! Every request that comes with an operator's token passes through here, and is judged by what it [needs](needs).

mod changes;
mod needs;

use std::time::Duration;

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_money::Name;
use tallow_oversight::{Caller, Keeper, Notice, Served};
use tallow_wire::Time;

use super::Node;
use crate::business::Tokens;
use crate::history::Activity;
use crate::request::{Output, Refusal, Reply, Request, Ticket};
use crate::store::Record;

const ROWS_PER_TURN: usize = 64;
/// Beyond this many pending payments, an account gets only one more row of a file after each [`LONG_PAUSE`].
const ROWS_IN_FLIGHT: usize = 256;
const PAUSE: Duration = Duration::from_millis(5);
const LONG_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct InJournal;

impl Keeper for InJournal {
    fn append(cx: &mut Context<'_>, record: &[u8]) {
        Record::Oversight(record).append(cx, Urgency::Now);
    }

    fn archive(cx: &mut Context<'_>, key: EntryKey, notice: Notice) {
        Activity::Oversight(notice.into()).archive(cx, key);
    }

    fn find(cx: &mut Context<'_>, key: &EntryKey) -> Option<Notice> {
        if let Activity::Oversight(notice) = Activity::find(cx, key)? { Some(*notice) } else { None }
    }
}

impl Node {
    pub(super) fn tokens(&self) -> Tokens {
        let (named, has_policy) = (self.oversight.staff().clone(), self.oversight.policy().is_some());
        Tokens { named, api: self.api_tokens, has_policy }
    }

    pub(super) fn serve_for(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        caller: Caller,
        request: Request,
    ) -> Result<Option<Reply>, Refusal> {
        match request {
            Request::Defaulted(mut request) => {
                self.recall_method(cx, &mut request);
                self.serve_for(cx, ticket, caller, *request)
            }
            Request::Oversight(request) => {
                self.oversee(cx, caller, request).map(|it| Some(Reply::Oversight(it)))
            }
            // It is judged once its changes have been found.
            Request::Apply(proposal) => {
                self.oversight.check(caller, changes::SETTERS)?;
                self.begin_applying(cx, ticket, *proposal, Some(caller)).map(|()| None)
            }
            request => {
                let pass = self.judge(cx, caller, &request)?;
                self.serve(cx, ticket, request).inspect(|_| self.oversight.spend(cx, pass))
            }
        }
    }

    pub(super) fn judge(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        request: &Request,
    ) -> Result<tallow_oversight::Pass, Refusal> {
        let need = self.need(cx, request)?;
        Ok(self.oversight.judge(cx, caller, need, || request.to_stored())?)
    }

    fn carry_out(&mut self, cx: &mut Context<'_>, id: Name, request: Request) -> Result<(), Refusal> {
        let need = self.need(cx, &request)?;
        self.oversight.check_meaning(cx, id, &need)?;
        self.serve(cx, Ticket::APPROVED, request).map(drop)
    }

    pub(super) fn next_row_at(&self) -> Option<Time> {
        self.oversight.next_row().map(|_| self.rows_resume_at)
    }

    /// All at once, the payments of a large file would use up their time in the queue.
    pub(super) fn pay_approved_rows(&mut self, cx: &mut Context<'_>) {
        if self.next_row_at().is_none_or(|at| cx.now.time < at) {
            return;
        }
        self.rows_resume_at = cx.now.time + PAUSE;
        for _ in 0..ROWS_PER_TURN {
            let Some((id, stored)) = self.oversight.next_row() else { return };
            let request = Request::from_stored(stored);
            if self.awaits_store(cx, &request) {
                self.rows_resume_at = cx.now.time + LONG_PAUSE;
                return;
            }
            let is_crowded = matches!(&request, Request::Pay { order, .. } | Request::PayOutside { order, .. }
                if self.payments.pending_of(order.account) >= ROWS_IN_FLIGHT);
            let outcome = self.carry_out(cx, id, request);
            let is_busy = matches!(outcome, Err(Refusal::Busy(_)));
            if !is_busy {
                self.oversight.end_row(cx, id, outcome.is_ok());
            }
            if is_busy || is_crowded {
                self.rows_resume_at = cx.now.time + LONG_PAUSE;
                return;
            }
        }
    }

    fn oversee(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        request: tallow_oversight::Request,
    ) -> Result<tallow_oversight::Reply, Refusal> {
        let only_reads = request.only_reads();
        match self.oversight.serve(cx, caller, request)? {
            Served::Reply(reply) if only_reads => Ok(reply),
            Served::Reply(reply) => {
                self.gate.output(cx, Output::Tokens(self.tokens()));
                Ok(reply)
            }
            // If it is refused now, it goes on waiting.
            Served::Approving(id, stored) => {
                self.carry_out(cx, id, Request::from_stored(&stored))?;
                Ok(self.oversight.approve(cx, id, caller))
            }
        }
    }
}
