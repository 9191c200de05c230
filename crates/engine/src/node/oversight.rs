//! Every request that comes with an operator's token passes through here, and is judged by what it [needs](needs).

mod changes;
mod needs;
mod old_rejections;
mod rows;

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_money::Name;
use tallow_oversight::{self as oversight, Approval, Caller, Keeper, Notice, Served};
use tallow_wire::WallTime;

pub(super) use self::rows::Turns;
use super::Node;
use crate::business::{Action, Remit, Tokens};
use crate::store::{Memo, Record, entry_key};
use crate::types::history::{Activity, own_account};
use crate::types::payee::StreamDetails;
use crate::types::request::{Output, Refusal, Reply, Request, Ticket};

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

    fn read(value: &[u8]) -> Option<Notice> {
        if let Activity::Oversight(notice) = Activity::read(value).ok()? { Some(*notice) } else { None }
    }

    fn keep_rejection(cx: &mut Context<'_>, key: EntryKey, id: Name) {
        Memo::new(key).write(cx, &id);
    }

    fn find_rejection(cx: &mut Context<'_>, key: EntryKey) -> Option<Name> {
        Memo::new(key).find(cx)
    }

    fn restate(request: &[u8]) -> Option<Vec<u8>> {
        Request::from_stored(request).to_stored()
    }

    fn key_of(request: &[u8]) -> Option<(String, EntryKey)> {
        Request::from_stored(request).key().map(|(key, row)| (key.into(), row))
    }

    /// A quote that is not firm counts as of the time of asking.
    fn deadline_of(request: &[u8]) -> Option<WallTime> {
        let request = Request::from_stored(request);
        request.order()?.quote.as_ref().filter(|quote| quote.is_firm).map(|quote| quote.expires_at)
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
            Request::Oversight(request) => self.oversee(cx, caller, request, None).map(Some),
            Request::ApproveResolved(approval, details) => {
                self.oversee(cx, caller, approval, Some(details)).map(Some)
            }
            // It is judged once its changes have been found.
            Request::Apply(proposal) => {
                self.oversight.check(caller, changes::SETTERS)?;
                self.begin_applying(cx, ticket, *proposal, Some(caller)).map(|()| None)
            }
            request => {
                let pass = self.judge(cx, caller, &request)?;
                self.payments.allowance = pass.spent_at(cx.now.wall).map(Box::new);
                let reply = match request {
                    Request::Remit(account, request) => {
                        self.on_remit(cx, ticket, (Some(caller), account), request)
                    }
                    request => self.serve(cx, ticket, request),
                };
                self.payments.allowance = None;
                let reply = reply?;
                if !matches!(reply, Some(Reply::Unresolved(_))) {
                    self.oversight.spend(cx, pass);
                }
                self.give_back_allowances(cx);
                Ok(reply)
            }
        }
    }

    pub(super) fn give_back_allowances(&mut self, cx: &mut Context<'_>) {
        self.payments.unspent.drain(..).for_each(|spent| self.oversight.give_back(cx, spent));
    }

    pub(super) fn judge(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        request: &Request,
    ) -> Result<oversight::Pass, Refusal> {
        let need = self.need(cx, request)?;
        Ok(self.oversight.judge(cx, caller, need, || request.to_stored())?)
    }

    /// The request that waits under this id takes the way of a direct one. `resolved` is what its URL has just said.
    fn carry_out(
        &mut self,
        cx: &mut Context<'_>,
        id: Name,
        resolved: Option<Box<StreamDetails>>,
    ) -> Result<Option<Reply>, Refusal> {
        self.payments.restore.serve_as_of(self.oversight.request(id).map(|kept| kept.at));
        let outcome = self.serve_approved(cx, id, resolved);
        self.payments.restore.serve_as_of(None);
        outcome
    }

    fn serve_approved(
        &mut self,
        cx: &mut Context<'_>,
        id: Name,
        resolved: Option<Box<StreamDetails>>,
    ) -> Result<Option<Reply>, Refusal> {
        let kept = self.oversight.request(id).expect("it waits");
        let (asker, mut request) = (kept.caller, Request::from_stored(kept.request));
        let need = self.need(cx, &request)?;
        self.oversight.check_meaning(cx, id, &need)?;
        if let Request::PayUrl { details, .. } = &mut request {
            *details = resolved;
        }
        let Request::Changes { changes, follows, digest } = request else {
            return self.serve(cx, Ticket::APPROVED, request);
        };
        let is_as_compared = follows == Some(self.versions.current);
        self.make_all(cx, Some(asker), changes)?;
        if let Some(compared) = follows {
            self.note_applied(cx, digest, if is_as_compared { self.versions.current } else { compared });
        }
        Ok(None)
    }

    /// Asks the receiver now, since the asker may have made no check, or gone on after a failed one.
    pub(super) fn check_waiting(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        id: Name,
    ) -> Result<Option<Reply>, Refusal> {
        let request = self.oversight.request(id).map(|it| Request::from_stored(it.request));
        let order = request.as_ref().and_then(Request::order).filter(|it| it.payee.is_some());
        let Some((order, &to)) = order.and_then(|it| Some((it, it.to.address()?))) else {
            return Ok(Some(Reply::Done));
        };
        let check = Remit::Check { from: order.from, to, payee: order.payee.as_deref().cloned() };
        self.on_remit(cx, ticket, (None, order.account), check)
    }

    /// What waits under this id, with when it was asked for.
    fn waiting_under(&self, id: Name) -> impl Iterator<Item = (Request, WallTime)> {
        self.oversight.requests_under(id).map(|it| (Request::from_stored(it.request), it.at))
    }

    fn oversee(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        request: oversight::Request,
        resolved: Option<Box<StreamDetails>>,
    ) -> Result<Reply, Refusal> {
        if let oversight::Request::SetToken { token, .. } = request {
            self.oversight.check(caller, oversight::Who::Admin)?;
            if self.oversight.staff().iter().all(|(_, known)| known.hash != token.hash) {
                self.check_not_revoked(cx, token.hash)?;
            }
        }
        if let oversight::Request::Approve(id) | oversight::Request::ApproveAgain(id) = request {
            // Version 4 made rows of payments to URLs, but nobody can ask a URL when a row's turn comes.
            let is_stale = |row: &[u8]| matches!(Request::from_stored(row), Request::PayUrl { .. });
            self.oversight.check_rows(cx, caller, id, is_stale)?;
        }
        let (only_reads, approves) = (
            request.only_reads(),
            matches!(request, oversight::Request::Approve(_) | oversight::Request::ApproveAgain(_)),
        );
        let rejected = match request {
            oversight::Request::Reject(id) => Vec::from_iter(self.waiting_under(id)),
            _ => Vec::new(),
        };
        let again = if let oversight::Request::ApproveAgain(id) = request { Some(id) } else { None };
        let served = self.oversight.serve(cx, caller, request);
        if let (Some(id), Err(oversight::Refusal::NotFound(_))) = (again, &served) {
            self.note_unknown_approval(cx, id);
        }
        let reply = match served? {
            Served::Reply(reply) if only_reads => reply,
            Served::Reply(reply) => {
                self.gate.output(cx, Output::Tokens(self.tokens()));
                reply
            }
            // If it is refused now, it goes on waiting.
            Served::Approving(id, _) => match self.carry_out(cx, id, resolved)? {
                Some(unresolved @ Reply::Unresolved(_)) => return Ok(unresolved),
                _ => self.oversight.approve(cx, id, caller),
            },
        };
        for (request, at) in rejected {
            request.note_rejection(cx);
            if let Some(order) = request.order().filter(|_| self.payments.restore.expects_repeats(at)) {
                self.ask_if_lost(cx, order, at, true);
            }
        }
        if approves
            && let oversight::Reply::Approval(approval) = &reply
            && approval.ended_at == Some(cx.now.wall)
        {
            note_action(cx, approval);
        }
        Ok(Reply::Oversight(reply))
    }
}

/// The asker's own action says only that it had to wait.
fn note_action(cx: &mut Context<'_>, Approval { id, by, summary, decided_by, .. }: &Approval) {
    // What is left of a file may be approved again under its id.
    let key = entry_key("approved", own_account(), &format!("{id} {}", cx.now.wall.0));
    if let (Some(approver), None) = (decided_by, cx.journal.find(&key)) {
        let request = format!("approved by {approver} as {id}");
        let action = Action { at: cx.now.wall, by: *by, request, body: summary.clone(), error: None };
        Activity::Action(action.into()).archive(cx, key);
    }
}
