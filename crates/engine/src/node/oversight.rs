//! Every request that comes with an operator's token passes through here, and is judged by what it [needs](needs).

mod changes;
mod needs;

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_oversight::{Caller, Keeper, Notice, Served};

use super::Node;
use crate::business::Tokens;
use crate::history::Activity;
use crate::request::{Output, Refusal, Reply, Request, Ticket};
use crate::store::Record;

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
                let request = Request::from_stored(&stored);
                let need = self.need(cx, &request)?;
                self.oversight.check_meaning(cx, id, &need)?;
                self.serve(cx, Ticket::APPROVED, request)?;
                Ok(self.oversight.approve(cx, id, caller))
            }
        }
    }
}
