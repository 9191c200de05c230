//! The tokens, the policy and the waiting requests, and the judgement of each new request by them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::marker::PhantomData;

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use tallow_journal::{Context, EntryKey};
use tallow_money::{Name, Total};
use tallow_wire::{Malformed, TokenHash, WallTime, decode, encode, sha256};

use crate::need::Weight;
use crate::policy::Spending;
use crate::waiting::{Deed, Kept, Table, Waiting, identity};
use crate::{
    Approval, ApprovalState, Caller, KeyUse, Meaning, NamedToken, Need, Notice, Policy, Purse, Refusal, Role,
    Roles, Staff, Who,
};

/// Of one request with its description.
const MAX_BYTES: usize = 128 << 10;
/// What one token may have waiting, so that none can crowd out another's.
const MAX_WAITING: usize = 20_000;
const MAX_WAITING_BYTES: usize = 32 << 20;
/// The host's history has all of the ended ones, whole.
pub(crate) const MAX_RECENT: usize = 50;
const MAX_RECENT_DETAILS: usize = 20;
const VERSION: u8 = 2;

/// How the host stores things.
pub trait Keeper {
    /// The host gives it back to [`Oversight::replay`].
    fn append(cx: &mut Context<'_>, record: &[u8]);
    fn archive(cx: &mut Context<'_>, key: EntryKey, notice: Notice);
    fn find(cx: &mut Context<'_>, key: &EntryKey) -> Option<Notice>;
    /// `None` for any other row of the history.
    fn read(value: &[u8]) -> Option<Notice>;
    /// These two are for a row that no history lists, which has the id of a rejected request.
    fn keep_rejection(cx: &mut Context<'_>, key: EntryKey, id: Name);
    fn find_rejection(cx: &mut Context<'_>, key: EntryKey) -> Option<Name>;
    /// A stored request as this release would store it, if the host's bytes differ between releases.
    fn restate(_request: &[u8]) -> Option<Vec<u8>> {
        None
    }
    /// The idempotency key of a stored request, and its scope, if an earlier release may have left them out of its meaning.
    fn key_of(_request: &[u8]) -> Option<(String, EntryKey)> {
        None
    }
    /// From when a stored request could no longer be carried out.
    fn deadline_of(_request: &[u8]) -> Option<WallTime> {
        None
    }
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Oversight<K> {
    admin: Option<TokenHash>,
    staff: Staff,
    policy: Option<Policy>,
    spent: BTreeMap<(Purse, Name), Spending>,
    pub(crate) waiting: Table,
    pub(crate) recent: VecDeque<Notice>,
    /// How many ids have been given out.
    pub(crate) issued: u64,
    /// Until some key has been rejected, no request has to look for its own in the history.
    has_rejected: bool,
    keeper: PhantomData<K>,
}

/// A stored format, with all that it holds: an enum may only gain variants at its end.
#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    Token(Name, Option<NamedToken>),
    Policy(Option<Policy>),
    Spent(Purse, Name, Spending),
    Waits(Box<Waiting>),
    Cleared(Name, Option<Name>),
    Ended(Name),
    Notice(Notice),
    Issued(u64),
    Admin(Option<TokenHash>),
    Revoked(TokenHash),
    HasRejected,
    /// A row, and its file or the mark that stands for it.
    ApprovedIn(Name, Name),
    /// See [`Oversight::start`].
    Inherited(Name, bool),
}

/// What has become of an idempotency key whose request the host has not carried out.
pub enum KeyState<'a> {
    Free,
    /// For its approval, or after that for its turn.
    Waits(Kept<'a>),
    /// For good, as the approval with this id.
    Rejected(Name),
}

/// Leave to carry a request out. If that succeeds, give it to [`Oversight::spend`].
#[must_use]
pub struct Pass(Option<(Purse, Name, Total)>);

/// What a pass took from an allowance, and when.
#[derive(Debug)]
pub struct Spent((Purse, Name, Total), WallTime);

impl Pass {
    pub fn spent_at(&self, now: WallTime) -> Option<Spent> {
        self.0.map(|counted| Spent(counted, now))
    }
}

impl Record {
    fn to_bytes(&self) -> Vec<u8> {
        // Each has the first version that knew it, so that a hub's older standby reads all that it can.
        let version = match self {
            Self::Revoked(_) | Self::HasRejected | Self::ApprovedIn(..) | Self::Inherited(..) => VERSION,
            _ => 1,
        };
        encode(&(version, self))
    }
}

/// A stored format.
pub(crate) fn key_of(id: Name) -> EntryKey {
    *sha256(&encode(&("oversight", id))).first_chunk().expect("a hash is longer than a key")
}

/// A stored format.
fn key_of_rejection(scope: &EntryKey) -> EntryKey {
    *sha256(&encode(&("rejected key", scope))).first_chunk().expect("a hash is longer than a key")
}

impl<K: Keeper> Oversight<K> {
    pub fn staff(&self) -> &Staff {
        &self.staff
    }

    pub fn policy(&self) -> Option<&Policy> {
        self.policy.as_ref()
    }

    pub fn count_waiting(&self, now: WallTime) -> usize {
        self.waiting.undecided(now)
    }

    /// `scope` is as in [`Meaning::keyed`].
    pub fn key_state(&self, cx: &mut Context<'_>, scope: &EntryKey) -> KeyState<'_> {
        match self.rejection_of(cx, scope) {
            Some(id) => KeyState::Rejected(id),
            None => self.requests_with_key(*scope).next().map_or(KeyState::Free, KeyState::Waits),
        }
    }

    /// Oldest first. Only release 7ee4699c let more than one wait.
    pub fn requests_with_key(&self, scope: EntryKey) -> impl Iterator<Item = Kept<'_>> {
        self.waiting.with_key(scope).filter_map(Waiting::kept)
    }

    pub(crate) fn rejection_of(&self, cx: &mut Context<'_>, scope: &EntryKey) -> Option<Name> {
        self.has_rejected.then(|| K::find_rejection(cx, key_of_rejection(scope)))?
    }

    /// For a token that the host keeps.
    pub fn note_revoked(&mut self, cx: &mut Context<'_>, token: TokenHash) {
        self.write(cx, Record::Revoked(token));
    }

    /// The host keeps it, and says so at its start and at each change.
    pub fn set_admin(&mut self, cx: &mut Context<'_>, admin: Option<TokenHash>) {
        if self.admin != admin {
            self.write(cx, Record::Admin(admin));
        }
        // A restore often begins with a new admin token.
        let inherited = self.waiting.inherited().clone();
        let is_former = |it: &Waiting| it.is_of_former_admin(admin) && !inherited.contains(&it.id);
        self.cancel(cx, |it| is_former(it) && it.cleared_by.is_none());
    }

    /// Books that were lost may have decided on what waits in these, so a restore cancels it all. If the approval of a
    /// request `moves_money`, its repeat must book that. So such a one is inherited: it keeps its id and its key until the
    /// restore is finished, but no approver is asked about it, and only [`crate::Request::ApproveAgain`] carries it out.
    pub fn start(&mut self, cx: &mut Context<'_>, moves_money: impl Fn(&[u8]) -> bool) {
        if cx.journal.has_accepted_loss() {
            self.cancel(cx, |it| {
                it.cleared_by.is_some() || !it.kept().is_some_and(|it| moves_money(it.request))
            });
            for id in Vec::from_iter(self.waiting.iter().map(|it| it.id)) {
                self.write(cx, Record::Inherited(id, true));
            }
            if self.policy.is_some() {
                self.note_key_use(cx, "restore");
            }
        }
    }

    /// An inherited request gives way to its repeat, which is a new ask by whoever makes it. Returns whether it still waits.
    pub fn note_repeat(&mut self, cx: &mut Context<'_>, id: Name) -> bool {
        if self.waiting.awaits_lost_decision(id) {
            // The repeat of a lost decision on its file must still reach the other rows.
            if let Some((rows, mark)) = self.waiting.left_by(id) {
                rows.into_iter().for_each(|row| self.write(cx, Record::ApprovedIn(row, mark)));
            }
            self.give_up(cx, &[id], ApprovalState::Cancelled);
        }
        self.waiting.get(id).is_some()
    }

    /// The way out when no approver is left.
    pub fn reset_policy(&mut self, cx: &mut Context<'_>) {
        self.set_policy(cx, None);
        self.note_key_use(cx, "policy reset");
    }

    pub fn note_key_use(&mut self, cx: &mut Context<'_>, order: &str) {
        if self.policy.is_some() {
            tracing::warn!(order, "secret.key was used, which needs no second person");
        }
        let ((number, id), notice) =
            (self.next_id(cx, &order), Notice::KeyUse(KeyUse { at: cx.now.wall, order: order.into() }));
        self.write(cx, Record::Issued(number));
        K::archive(cx, key_of(id), notice.clone());
        self.write(cx, Record::Notice(notice));
    }

    /// None once its token has been replaced.
    pub fn roles_of(&self, caller: Caller) -> Option<Roles> {
        match caller {
            Caller::Reader => Some(Roles::NONE),
            Caller::Admin(hash) => (Some(hash) == self.admin).then_some(Roles::ADMIN),
            Caller::Named(name, hash) => self.staff.get(name).filter(|it| it.hash == hash).map(|it| it.roles),
        }
    }

    pub fn check(&self, caller: Caller, who: Who) -> Result<(), Refusal> {
        if who == Who::Anyone {
            return Ok(());
        }
        let roles =
            self.roles_of(caller).ok_or_else(|| Refusal::Forbidden("that token has been replaced".into()))?;
        let is_admin = matches!(caller, Caller::Admin(_));
        Err(Refusal::Forbidden(match who {
            Who::Feeder if self.policy.is_none() => return self.check(caller, Role::Feed.into()),
            Who::Feeder if roles != Roles::of(&[Role::Feed]) => {
                "under a policy, prices come only from a token whose one role is feed".into()
            }
            Who::AnyOf(wanted) if !roles.has_any(wanted) => {
                format!("that needs a token with the role {}", wanted.joined(" or "))
            }
            Who::Admin if !is_admin => {
                "only the admin token manages tokens, or at a hub the operator's key".into()
            }
            Who::AdminOrApprover if !is_admin && !roles.has(Role::Approver) => {
                "only the admin and approvers may ask to change the policy".into()
            }
            Who::Nobody => "no token may ask for that".into(),
            _ => return Ok(()),
        }))
    }

    /// `stored` gives the request as the host can read it back, if it is of a kind that can wait.
    pub fn judge(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        need: Need,
        stored: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Result<Pass, Refusal> {
        self.judge_deed(cx, caller, need, || stored().map(Deed::Hosts))
    }

    pub(crate) fn judge_deed(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        need: Need,
        deed: impl FnOnce() -> Option<Deed>,
    ) -> Result<Pass, Refusal> {
        self.check(caller, need.who)?;
        self.expire(cx);
        if let Some(key) = need.meaning().and_then(|meaning| meaning.key.as_ref()) {
            match self.key_state(cx, &key.scope) {
                KeyState::Free => {}
                KeyState::Waits(first) if first.meaning.key.as_ref() == Some(key) => {
                    let id = first.id;
                    if self.note_repeat(cx, id) {
                        return Err(Refusal::Waits(id));
                    }
                }
                KeyState::Waits(_) => return Err(Refusal::KeyReused(key.text.clone())),
                KeyState::Rejected(id) => return Err(Refusal::Rejected(id)),
            }
        }
        let (counted, meaning) = match need.weight {
            _ if self.policy.is_none() => return Ok(Pass(None)),
            Weight::Light => return Ok(Pass(None)),
            Weight::Barred(cause) => return Err(Refusal::Forbidden(format!("under a policy, {cause}"))),
            Weight::Counted(purse, asset, amount, meaning) => (Some((purse, asset, amount)), meaning),
            Weight::Reserved(meaning) => (None, meaning),
        };
        // A repeat gets the id of the first, even if the allowance has room by now.
        let deed = deed();
        let first =
            self.waiting.with_identity(identity(caller, &meaning, deed.as_ref())).next().map(|it| it.id);
        if let Some(id) = first.filter(|id| self.note_repeat(cx, *id)) {
            return Err(Refusal::Waits(id));
        }
        if counted.is_some_and(|(purse, asset, amount)| amount <= self.left(cx, purse, asset)) {
            return Ok(Pass(counted));
        }
        let deed = deed.ok_or_else(|| Refusal::Forbidden("that cannot be done under a policy".into()))?;
        Err(Refusal::Waits(self.keep(cx, caller, meaning, deed)?))
    }

    pub fn spend(&mut self, cx: &mut Context<'_>, Pass(counted): Pass) {
        if let Some((purse, asset, amount)) = counted.filter(|(.., amount)| *amount > Total::ZERO) {
            let mut spent = self.spent.get(&(purse, asset)).cloned().unwrap_or_default();
            spent.add(cx.now.wall, amount);
            self.write(cx, Record::Spent(purse, asset, spent));
        }
    }

    /// For a request that was taken on, and then refused after all.
    pub fn give_back(&mut self, cx: &mut Context<'_>, Spent((purse, asset, amount), at): Spent) {
        if let Some(mut spent) = self.spent.get(&(purse, asset)).cloned() {
            spent.take_back(at, amount);
            self.write(cx, Record::Spent(purse, asset, spent));
        }
    }

    /// Of an allowance.
    pub(crate) fn left(&mut self, cx: &mut Context<'_>, purse: Purse, asset: Name) -> Total {
        let most = self.policy.as_ref().map_or(Total::ZERO, |policy| policy.allowance(purse, asset));
        let Some(known) = self.spent.get(&(purse, asset)) else { return most };
        let spent = known.as_of(cx.now.wall);
        let left = most.saturating_sub(spent.total());
        if spent != *known {
            self.write(cx, Record::Spent(purse, asset, spent));
        }
        left
    }

    fn keep(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        meaning: Meaning,
        deed: Deed,
    ) -> Result<Name, Refusal> {
        let (number, id) = self.next_id(cx, &(caller, &meaning, &deed));
        let waiting =
            Waiting { id, number, caller, at: cx.now.wall, meaning, deed, cleared_by: None, deadline: None };
        let waiting = waiting.with_deadline(K::deadline_of);
        let (size, (count, bytes)) = (waiting.size(), self.waiting.usage(caller));
        if size > MAX_BYTES {
            return Err(Refusal::Invalid(format!(
                "it needs approval, and is over {} KiB: ask for less at once",
                MAX_BYTES >> 10
            )));
        }
        if count >= MAX_WAITING || bytes + size > MAX_WAITING_BYTES {
            return Err(Refusal::Forbidden(format!(
                "it needs approval, and a token may have only {MAX_WAITING} requests or {} MiB waiting",
                MAX_WAITING_BYTES >> 20
            )));
        }
        K::archive(cx, key_of(id), Notice::Approval(waiting.approval()));
        self.write(cx, Record::Issued(number));
        self.write(cx, Record::Waits(waiting.into()));
        Ok(id)
    }

    /// Ids sort by their second. Restored books count again from an old number, but give no id to another request.
    fn next_id(&self, cx: &mut Context<'_>, subject: &impl Serialize) -> (u64, Name) {
        let second = (cx.now.wall.0 / 1_000) as u32;
        let mut ids = (self.issued + 1..).map(|number| {
            let hash = HEXLOWER.encode(&sha256(&encode(&(number, subject)))[..6]);
            (number, format!("{second:08x}{hash}").parse().expect("it is a name"))
        });
        ids.find(|(_, id)| cx.journal.find(&key_of(*id)).is_none()).expect("there is no end to them")
    }

    pub fn expire(&mut self, cx: &mut Context<'_>) {
        for id in Vec::from_iter(self.waiting.expired(cx.now.wall)) {
            self.end(cx, id, ApprovalState::Expired, None);
        }
        if !self.waiting.inherited().is_empty() && !cx.journal.is_restoring() {
            let inherited = self.waiting.inherited().clone();
            self.cancel(cx, |it| inherited.contains(&it.id) && it.cleared_by.is_none());
            for id in self.waiting.inherited().clone() {
                self.write(cx, Record::Inherited(id, false));
            }
        }
    }

    pub(crate) fn set_policy(&mut self, cx: &mut Context<'_>, policy: Option<Policy>) {
        self.cancel(cx, |it| policy.is_none() && it.cleared_by.is_none());
        self.write(cx, Record::Policy(policy));
    }

    /// Approved rows outlive a change of token, but not the revocation of either person's.
    pub(crate) fn set_token(&mut self, cx: &mut Context<'_>, name: Name, token: Option<NamedToken>) {
        if self.staff.get(name) == token {
            return;
        }
        let is_revoked = token.is_none();
        self.cancel(cx, |it| it.caller.name() == Some(name) && (is_revoked || it.cleared_by.is_none()));
        let unapproved = self.waiting.iter().filter(|it| is_revoked && it.cleared_by == Some(name));
        for id in Vec::from_iter(unapproved.map(|it| it.id)) {
            self.write(cx, Record::Cleared(id, None));
        }
        self.write(cx, Record::Token(name, token));
    }

    fn cancel(&mut self, cx: &mut Context<'_>, is_meant: impl Fn(&Waiting) -> bool) {
        let ids = Vec::from_iter(self.waiting.iter().filter(|it| is_meant(it)).map(|it| it.id));
        self.give_up(cx, &ids, ApprovalState::Cancelled);
    }

    /// Ends requests that nobody has said no to. A file that they were approved in takes their state.
    pub(crate) fn give_up(&mut self, cx: &mut Context<'_>, ids: &[Name], state: ApprovalState) {
        let approved = ids.iter().filter_map(|id| self.waiting.get(*id)).filter(|it| it.cleared_by.is_some());
        // Version 1 did not record the file, which is named after its last row.
        let files = BTreeSet::from_iter(
            approved
                .map(|it| self.waiting.approved_in().get(&it.id).copied().unwrap_or_else(|| it.file_id())),
        );
        for id in ids {
            self.end(cx, *id, state, None);
        }
        for file in files {
            self.note_unpaid_row(cx, file, state);
        }
    }

    fn note_unpaid_row(&mut self, cx: &mut Context<'_>, file: Name, state: ApprovalState) {
        if let Some(Notice::Approval(mut file)) = K::find(cx, &key_of(file)) {
            if file.state == ApprovalState::Approved {
                file.details.insert(0, "it was approved, but not all its rows were paid".into());
            }
            (file.state, file.decided_by, file.ended_at) = (state, None, Some(cx.now.wall));
            self.note_ended(cx, &file);
        }
    }

    pub(crate) fn end(
        &mut self,
        cx: &mut Context<'_>,
        id: Name,
        state: ApprovalState,
        decided_by: Option<Name>,
    ) -> Approval {
        let waiting = self.waiting.get(id).expect("it waits");
        let (ended, is_cleared) = (
            Approval { state, decided_by, ended_at: Some(cx.now.wall), ..waiting.approval() },
            waiting.cleared_by.is_some(),
        );
        if let Some(key) = waiting.meaning.key.as_ref().filter(|_| state == ApprovalState::Rejected) {
            let scope = key.scope;
            self.note_rejected(cx, &scope, id);
        }
        self.write(cx, Record::Ended(id));
        // Its file stands for it among the recent ones.
        if is_cleared && state == ApprovalState::Approved {
            K::archive(cx, key_of(id), Notice::Approval(ended.clone()));
        } else {
            self.note_ended(cx, &ended);
        }
        ended
    }

    pub(crate) fn note_rejected(&mut self, cx: &mut Context<'_>, scope: &EntryKey, id: Name) {
        K::keep_rejection(cx, key_of_rejection(scope), id);
        if !self.has_rejected {
            self.write(cx, Record::HasRejected);
        }
    }

    pub(crate) fn note_ended(&mut self, cx: &mut Context<'_>, ended: &Approval) {
        K::archive(cx, key_of(ended.id), Notice::Approval(ended.clone()));
        let details = ended.details.iter().take(MAX_RECENT_DETAILS).cloned().collect();
        self.write(cx, Record::Notice(Notice::Approval(Approval { details, ..ended.clone() })));
    }

    pub(crate) fn write(&mut self, cx: &mut Context<'_>, record: Record) {
        K::append(cx, &record.to_bytes());
        self.apply(record);
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Token(name, token) => self.staff.set(name, token),
            Record::Policy(policy) => self.policy = policy,
            Record::Spent(purse, asset, spent) => _ = self.spent.insert((purse, asset), spent),
            Record::Waits(waiting) => self.waiting.insert(waiting.with_deadline(K::deadline_of)),
            Record::Cleared(id, cleared_by) => self.waiting.clear(id, cleared_by),
            Record::ApprovedIn(id, file) => self.waiting.note_approved_in(id, file),
            Record::Inherited(id, is_inherited) => self.waiting.set_inherited(id, is_inherited),
            Record::Ended(id) => self.waiting.end(id),
            Record::Notice(notice) => {
                self.recent.push_front(notice);
                self.recent.truncate(MAX_RECENT);
            }
            Record::Admin(admin) => self.admin = admin,
            Record::Issued(count) => self.issued = count,
            Record::Revoked(token) => _ = self.staff.revoked.insert(token),
            Record::HasRejected => self.has_rejected = true,
        }
    }

    pub fn replay(&mut self, record: &[u8]) -> Result<(), Malformed> {
        let [1..=VERSION, body @ ..] = record else {
            return Err(Malformed("a newer Tallow stored this record of tokens or approvals".into()));
        };
        let mut record = decode(body)?;
        // A repeat is known by its key, or else by its bytes.
        if let Record::Waits(waiting) = &mut record
            && let (None, Deed::Hosts(request)) = (&waiting.meaning.key, &mut waiting.deed)
        {
            if let Some((key, scope)) = K::key_of(request) {
                waiting.meaning = std::mem::take(&mut waiting.meaning).keyed(&key, scope, &[]);
            } else if let Some(restated) = K::restate(request) {
                *request = restated;
            }
        }
        self.apply(record);
        Ok(())
    }

    /// For one that a release without roles stored.
    pub fn replay_token(&mut self, name: Name, token: Option<NamedToken>) {
        self.apply(Record::Token(name, token));
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Vec<u8>> {
        (self.staff.iter().map(|(name, token)| Record::Token(name, Some(token))))
            .chain(self.staff.revoked.iter().copied().map(Record::Revoked))
            .chain(self.has_rejected.then_some(Record::HasRejected))
            .chain(self.policy.clone().map(Some).map(Record::Policy))
            .chain(self.admin.map(Some).map(Record::Admin))
            .chain((self.issued > 0).then_some(Record::Issued(self.issued)))
            .chain(self.spent.iter().map(|(&(purse, asset), it)| Record::Spent(purse, asset, it.clone())))
            .chain(self.recent.iter().rev().cloned().map(Record::Notice))
            .chain(self.waiting.iter().map(|it| Record::Waits(it.clone().into())))
            .chain(self.waiting.approved_in().iter().map(|(id, file)| Record::ApprovedIn(*id, *file)))
            .chain(self.waiting.inherited().iter().map(|id| Record::Inherited(*id, true)))
            .map(|record| record.to_bytes())
    }
}
