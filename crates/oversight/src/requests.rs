//! The requests about tokens, the policy and approvals, which a node and a hub answer alike.

use serde::{Deserialize, Serialize};
use tallow_journal::Context;
use tallow_money::Name;
use utoipa::ToSchema;

use crate::state::{Record, key_of};
use crate::waiting::{Deed, Kept, Waiting};
use crate::{
    Approval, ApprovalState, Caller, Keeper, Meaning, NamedToken, Need, Notice, Oversight, Policy, Refusal,
    Role, Roles, Who,
};

const PAGE: usize = 100;
const OWN_REQUEST: &str = "nobody may approve their own request";
const INHERITED: &str = "it waited in the backup, and may have been rejected or cancelled since. Only if you had approved it \
    before the restore, repeat that with `tallow approve --again`, or `again=true`. Otherwise it must be asked for again";

/// The first two are stored while they wait.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    SetToken {
        name: Name,
        token: NamedToken,
        /// Its holder made it, so the caller has seen only its hash.
        is_unseen: bool,
    },
    SetPolicy(Option<Policy>),
    RevokeToken(Name),
    /// Answers [`Reply::Tokens`].
    Tokens,
    /// Answers [`Reply::Overview`].
    Overview {
        after: Option<Name>,
        /// Lists the rows of this file instead.
        file: Option<Name>,
    },
    /// This and the rest answer [`Reply::Approval`].
    Approval(Name),
    Approve(Name),
    Reject(Name),
    /// Its approver says that it repeats an approval which a restore has lost.
    ApproveAgain(Name),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Tokens(Vec<(Name, Roles)>),
    Overview(Box<Overview>),
    Approval(Box<Approval>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = ApprovalPage)]
pub struct Overview {
    /// Without one, nothing waits for a second person.
    pub policy: Option<Policy>,
    /// What is left of each of its allowances.
    pub left: Policy,
    pub approvers: Vec<Name>,
    /// Oldest first.
    pub waiting: Vec<Approval>,
    /// The `after` of the next page.
    pub next: Option<Name>,
    /// The latest requests that have ended, and uses of `secret.key`. Newest first.
    pub recent: Vec<Notice>,
}

pub enum Served {
    Reply(Reply),
    /// The caller may approve this request of the host's. The host calls [`Oversight::check_meaning`], carries it out, and
    /// calls [`Oversight::approve`], all in this round.
    Approving(Name, Vec<u8>),
}

impl Request {
    pub fn only_reads(&self) -> bool {
        matches!(self, Self::Tokens | Self::Overview { .. } | Self::Approval(_))
    }
}

impl<K: Keeper> Oversight<K> {
    pub fn serve(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        request: Request,
    ) -> Result<Served, Refusal> {
        self.expire(cx);
        let need = self.need(&request);
        self.check(caller, need.who)?;
        self.check_own(&request)?;
        let pass = self.judge_deed(cx, caller, need, || Some(Deed::Own(request.clone())))?;
        self.spend(cx, pass);
        self.carry_out(cx, caller, request)
    }

    fn need(&self, request: &Request) -> Need {
        match *request {
            Request::Tokens | Request::Overview { .. } | Request::Approval(_) => Need::NOTHING,
            Request::Approve(_) | Request::ApproveAgain(_) => Need::one(Role::Approver),
            Request::Reject(_) => Need::ANYBODY,
            Request::RevokeToken(_) => Need::one(Who::Admin),
            Request::SetToken { name, token: NamedToken { hash, roles }, .. } => {
                let old = self.staff().get(name);
                let details =
                    [format!("ask {name} in person whether this is the hash of their own token: {hash}")];
                let replaced = old.map(|old| format!("it replaces a token with the roles: {}", old.roles));
                let meaning = Meaning::with(
                    format!("Give {name} a token with the roles: {roles}"),
                    details.into_iter().chain(replaced),
                );
                let is_lower = old.is_some_and(|old| old.hash == hash && old.roles.has_all(roles));
                // With its other roles gone, it could post prices.
                let is_lower = is_lower
                    && (roles != Roles::of(&[Role::Feed]) || old.is_some_and(|it| it.roles == roles));
                Need::two(Who::Admin, meaning).unless(is_lower || roles == Roles::NONE)
            }
            Request::SetPolicy(ref new) => {
                let words =
                    |it: Option<&Policy>| it.map_or("nothing needs a second person".into(), Policy::describe);
                let details =
                    [format!("now: {}", words(self.policy())), format!("then: {}", words(new.as_ref()))];
                let summary = if new.is_some() { "Change the policy" } else { "End the policy" };
                let is_lower = new.as_ref().zip(self.policy()).is_some_and(|(new, old)| new.is_within(old));
                Need::two(Who::AdminOrApprover, Meaning::with(summary, details)).unless(is_lower)
            }
        }
    }

    fn check_own(&self, request: &Request) -> Result<(), Refusal> {
        match *request {
            // Or whoever hands it over would have two.
            Request::SetToken { token: NamedToken { roles, .. }, is_unseen: false, .. }
                if roles.has(Role::Approver) || (self.policy().is_some() && roles != Roles::NONE) =>
            {
                Err("only its holder may see that token: have them run `tallow token new`, and give its hash"
                    .into())
            }
            Request::SetToken { name, token, .. } => self.staff().check_new(name, token),
            Request::SetPolicy(Some(_)) if self.policy().is_none() && self.approvers().is_empty() => {
                Err("nobody could approve anything: first add a token with the role approver".into())
            }
            Request::SetPolicy(Some(ref policy)) => policy.check(),
            _ => Ok(()),
        }
        .map_err(Refusal::Invalid)
    }

    fn carry_out(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        request: Request,
    ) -> Result<Served, Refusal> {
        let shown = |approval: Approval| Reply::Approval(approval.into());
        let roles = self.roles_of(caller).unwrap_or_default();
        Ok(Served::Reply(match request {
            Request::SetToken { name, token, .. } => {
                self.set_token(cx, name, Some(token));
                Reply::Done
            }
            Request::RevokeToken(name) => {
                self.set_token(cx, name, None);
                Reply::Done
            }
            Request::SetPolicy(policy) => {
                self.set_policy(cx, policy);
                Reply::Done
            }
            Request::Tokens => {
                Reply::Tokens(self.staff().iter().map(|(name, it)| (name, it.roles)).collect())
            }
            Request::Overview { after, file } => {
                Reply::Overview(self.overview(cx, after, file, roles)?.into())
            }
            Request::Approval(id) => shown(self.find(cx, id, roles)?),
            Request::Approve(id) if self.waiting.awaits_lost_decision(id) => {
                return Err(Refusal::Invalid(INHERITED.into()));
            }
            Request::Approve(id) | Request::ApproveAgain(id) if let Some(file) = self.waiting.file(id) => {
                shown(self.decide_file(cx, caller, file, ApprovalState::Approved)?)
            }
            Request::Reject(id) if let Some(file) = self.waiting.file(id) => {
                shown(self.decide_file(cx, caller, file, ApprovalState::Rejected)?)
            }
            Request::Reject(id) if self.waiting.get(id).is_some() => {
                shown(self.reject(cx, id, caller.name()))
            }
            Request::Reject(id) => shown(self.repeat(cx, id, ApprovalState::Rejected)?),
            Request::Approve(id) | Request::ApproveAgain(id) => match self.waiting.get(id).cloned() {
                None => shown(self.repeat(cx, id, ApprovalState::Approved)?),
                Some(waiting) if waiting.caller.name() == caller.name() => {
                    return Err(Refusal::Forbidden(OWN_REQUEST.into()));
                }
                Some(Waiting { deed: Deed::Hosts(request), .. }) => {
                    return Ok(Served::Approving(id, request));
                }
                Some(Waiting { deed: Deed::Own(request), caller: asker, .. }) => {
                    self.check_meaning(cx, id, &self.need(&request))?;
                    self.check_own(&request)?;
                    let approved = self.approve(cx, id, caller);
                    self.carry_out(cx, asker, request)?;
                    approved
                }
            },
        }))
    }

    fn decide_file(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        mut file: Approval,
        state: ApprovalState,
    ) -> Result<Approval, Refusal> {
        let (approves, decided_by) = (state == ApprovalState::Approved, caller.name());
        if approves && file.by == decided_by {
            return Err(Refusal::Forbidden(OWN_REQUEST.into()));
        }
        for id in Vec::from_iter(self.waiting.rows(file.id, None).into_iter().flatten().map(|row| row.id)) {
            if approves {
                self.write(cx, Record::Cleared(id, decided_by));
                self.write(cx, Record::ApprovedIn(id, file.id));
            } else {
                self.end(cx, id, state, decided_by);
            }
        }
        // Rows that were refused in their turn wait again under the same id.
        if let Some(Notice::Approval(Approval { decided_by: Some(first), summary, .. })) =
            K::find(cx, &key_of(file.id))
        {
            file.details
                .insert(0, format!("these rows were left unpaid of what {first} approved: {summary}"));
        }
        let ended = Approval { state, decided_by, ended_at: Some(cx.now.wall), ..file };
        self.note_ended(cx, &ended);
        Ok(ended)
    }

    /// The host's request that waits under this id.
    pub fn request(&self, id: Name) -> Option<Kept<'_>> {
        self.waiting.get(id)?.kept()
    }

    /// The same, or the rows of the file with this id.
    pub fn requests_under(&self, id: Name) -> impl Iterator<Item = Kept<'_>> {
        self.waiting.rows(id, None).into_iter().flatten().filter_map(Waiting::kept).chain(self.request(id))
    }

    /// The host's requests that wait, by id.
    pub fn requests(&self, after: Option<Name>) -> impl Iterator<Item = Kept<'_>> {
        self.waiting.after(after).filter_map(Waiting::kept)
    }

    /// The rows of files that came with a restore, and that no repeat has reached.
    pub fn inherited_rows(&self) -> impl Iterator<Item = Kept<'_>> {
        self.requests(None).filter(|it| it.meaning.row.is_some() && self.waiting.awaits_lost_decision(it.id))
    }

    /// Each [file](crate::Row) that has approved rows left.
    pub fn approved_files(&self) -> impl Iterator<Item = &str> {
        self.waiting.queues()
    }

    /// The host carries it out when it has room, and then calls [`Oversight::end_row`].
    pub fn next_row(&self, file: &str) -> Option<Kept<'_>> {
        self.waiting.first_cleared(file)?.kept()
    }

    /// One that was refused waits for another approval.
    pub fn end_row(&mut self, cx: &mut Context<'_>, id: Name, is_done: bool) {
        match self.waiting.get(id).map(|row| row.cleared_by) {
            Some(approver) if is_done => _ = self.end(cx, id, ApprovalState::Approved, approver),
            Some(_) => self.write(cx, Record::Cleared(id, None)),
            None => {}
        }
    }

    /// Ends the request, unless it would still do just what its approver was shown.
    pub fn check_meaning(&mut self, cx: &mut Context<'_>, id: Name, need: &Need) -> Result<(), Refusal> {
        // Release 7ee4699c let several hedges or write-offs wait under one key.
        let key = need.meaning().and_then(|now| now.key.as_ref());
        if key.is_none_or(|key| self.rejection_of(cx, &key.scope).is_none())
            && need
                .meaning()
                .zip(self.waiting.get(id))
                .is_some_and(|(now, shown)| now.reads_as(&shown.meaning))
        {
            return Ok(());
        }
        self.give_up(cx, &[id], ApprovalState::Stale);
        Err(Refusal::Invalid(
            "things have changed, and it would no longer do what it says: if it is still wanted, it must be asked for again".into(),
        ))
    }

    /// Comes before the approval of a file. Ends the rows that could never be carried out, and tells the approver.
    pub fn check_rows(
        &mut self,
        cx: &mut Context<'_>,
        approver: Caller,
        id: Name,
        is_stale: impl Fn(&[u8]) -> bool,
    ) -> Result<(), Refusal> {
        self.check(approver, Role::Approver.into())?;
        self.expire(cx);
        let rows = self.waiting.rows(id, None).into_iter().flatten().filter_map(Waiting::kept);
        let stale = Vec::from_iter(rows.filter(|row| is_stale(row.request)).map(|row| row.id));
        let Some(file) = stale.first().and_then(|_| self.waiting.file(id)) else { return Ok(()) };
        self.give_up(cx, &stale, ApprovalState::Stale);
        if self.waiting.rows(id, None).is_none() {
            self.note_ended(
                cx,
                &Approval { state: ApprovalState::Stale, ended_at: Some(cx.now.wall), ..file },
            );
        }
        Err(Refusal::Invalid(format!(
            "nothing was approved: {} of its rows went stale, and must be asked for again if still wanted. Any others go on waiting",
            stale.len()
        )))
    }

    pub fn approve(&mut self, cx: &mut Context<'_>, id: Name, approver: Caller) -> Reply {
        Reply::Approval(self.end(cx, id, ApprovalState::Approved, approver.name()).into())
    }

    /// For a request that waits.
    pub fn reject(&mut self, cx: &mut Context<'_>, id: Name, by: Option<Name>) -> Approval {
        self.end(cx, id, ApprovalState::Rejected, by)
    }

    fn find(&self, cx: &mut Context<'_>, id: Name, roles: Roles) -> Result<Approval, Refusal> {
        let waiting = self
            .waiting
            .get(id)
            .map(|it| it.shown_to(roles))
            .or_else(|| self.waiting.file(id))
            .map(Notice::Approval);
        match waiting.or_else(|| K::find(cx, &key_of(id))) {
            Some(Notice::Approval(mut approval)) => {
                if self.waiting.awaits_lost_decision(id) {
                    approval.details.insert(0, INHERITED.into());
                }
                Ok(approval)
            }
            _ => Err(Refusal::NotFound(format!("there is no approval {id}"))),
        }
    }

    fn repeat(&self, cx: &mut Context<'_>, id: Name, decision: ApprovalState) -> Result<Approval, Refusal> {
        match self.find(cx, id, Roles::NONE)? {
            ended if ended.state == decision => Ok(ended),
            ended => Err(Refusal::Invalid(format!("it has already ended as {}", ended.state))),
        }
    }

    fn approvers(&self) -> Vec<Name> {
        self.staff().iter().filter(|(_, it)| it.roles.has(Role::Approver)).map(|(name, _)| name).collect()
    }

    fn overview(
        &mut self,
        cx: &mut Context<'_>,
        after: Option<Name>,
        file: Option<Name>,
        roles: Roles,
    ) -> Result<Overview, Refusal> {
        let (policy, mut left) = (self.policy().cloned(), Policy::default());
        for (purse, asset, _) in policy.iter().flat_map(Policy::allowances) {
            left.set(purse, asset, self.left(cx, purse, asset));
        }
        let mut rest: Box<dyn Iterator<Item = Approval>> = match file {
            Some(id) => {
                let gone = || Refusal::NotFound(format!("{id} is no file that waits, or it has changed"));
                Box::new(self.waiting.rows(id, after).ok_or_else(gone)?.map(|it| it.shown_to(roles)))
            }
            None => Box::new(self.waiting.listed(after, roles)),
        };
        let mut waiting = Vec::from_iter(rest.by_ref().take(PAGE));
        let next = rest.next().and(waiting.last()).map(|last| last.id);
        // Ids of one second are in no order.
        waiting.sort_by_key(|approval| approval.at);
        let (approvers, recent) = (self.approvers(), self.recent.clone().into());
        Ok(Overview { policy, left, approvers, waiting, next, recent })
    }
}
