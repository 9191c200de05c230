//! The tokens, the policy and the waiting requests, and the judgement of each new request by them.

use std::collections::{BTreeMap, VecDeque};
use std::marker::PhantomData;
use std::time::Duration;

use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use tallow_journal::{Context, EntryKey};
use tallow_money::{Name, Total};
use tallow_wire::{Malformed, TokenHash, WallTime, decode, encode, encoded_length, sha256};

use crate::need::Weight;
use crate::policy::Spending;
use crate::{
    Approval, ApprovalState, Caller, KeyUse, Meaning, NamedToken, Need, Notice, Policy, Purse, Refusal,
    Request, Role, Roles, Staff, Who,
};

const LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// Of one request with its description.
const MAX_BYTES: usize = 128 << 10;
/// What one token may have waiting, so that none can crowd out another's.
const MAX_WAITING: usize = 1_000;
const MAX_WAITING_BYTES: usize = 1 << 20;
/// The host's history has all of the ended ones, whole.
const MAX_RECENT: usize = 50;
const MAX_RECENT_DETAILS: usize = 20;
const VERSION: u8 = 1;

/// How the host stores things.
pub trait Keeper {
    /// The host gives it back to [`Oversight::replay`].
    fn append(cx: &mut Context<'_>, record: &[u8]);
    fn archive(cx: &mut Context<'_>, key: EntryKey, notice: Notice);
    fn find(cx: &mut Context<'_>, key: &EntryKey) -> Option<Notice>;
}

#[derive(Debug, Default, PartialEq, Eq)]
pub struct Oversight<K> {
    admin: Option<TokenHash>,
    staff: Staff,
    policy: Option<Policy>,
    spent: BTreeMap<(Purse, Name), Spending>,
    pub(crate) waiting: BTreeMap<Name, Waiting>,
    pub(crate) recent: VecDeque<Notice>,
    /// How many ids have been given out.
    issued: u64,
    keeper: PhantomData<K>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Waiting {
    pub id: Name,
    pub caller: Caller,
    at: WallTime,
    pub meaning: Meaning,
    pub deed: Deed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Deed {
    Own(Request),
    Hosts(Vec<u8>),
}

/// A stored format, with all that it holds: an enum may only gain variants at its end.
#[derive(Serialize, Deserialize)]
pub(crate) enum Record {
    Token(Name, Option<NamedToken>),
    Policy(Option<Policy>),
    Spent(Purse, Name, Spending),
    Waits(Waiting),
    /// It ends the waiting request, if it is one's.
    Notice(Notice),
    Issued(u64),
    Admin(Option<TokenHash>),
}

/// Leave to carry a request out. If that succeeds, give it to [`Oversight::spend`].
#[must_use]
pub struct Pass(Option<(Purse, Name, Total)>);

impl Waiting {
    fn approval(&self) -> Approval {
        Approval {
            id: self.id,
            state: ApprovalState::Waiting,
            by: self.caller.name(),
            at: self.at,
            expires_at: self.at + LIFETIME,
            summary: self.meaning.summary.clone(),
            details: self.meaning.details.clone(),
            decided_by: None,
            ended_at: None,
        }
    }

    pub fn shown(&self) -> Approval {
        Approval { details: [&self.meaning.details[..], &self.meaning.personal].concat(), ..self.approval() }
    }
}

impl Record {
    fn to_bytes(&self) -> Vec<u8> {
        encode(&(VERSION, self))
    }
}

/// A stored format.
pub(crate) fn key_of(id: Name) -> EntryKey {
    *sha256(&encode(&("oversight", id))).first_chunk().expect("a hash is longer than a key")
}

impl<K: Keeper> Oversight<K> {
    pub fn staff(&self) -> &Staff {
        &self.staff
    }

    pub fn policy(&self) -> Option<&Policy> {
        self.policy.as_ref()
    }

    pub fn count_waiting(&self, now: WallTime) -> usize {
        self.waiting.values().filter(|it| now < it.at + LIFETIME).count()
    }

    /// The host keeps it, and says so at its start and at each change.
    pub fn set_admin(&mut self, cx: &mut Context<'_>, admin: Option<TokenHash>) {
        if self.admin != admin {
            self.write(cx, Record::Admin(admin));
        }
        let is_former = |it: &Waiting| matches!(it.caller, Caller::Admin(hash) if Some(hash) != admin);
        self.end_all(cx, ApprovalState::Cancelled, is_former);
    }

    /// Books that were lost may have decided on what waits in these.
    pub fn start(&mut self, cx: &mut Context<'_>) {
        if cx.journal.has_accepted_loss() && self.policy.is_some() {
            self.end_all(cx, ApprovalState::Cancelled, |_| true);
            self.note_key_use(cx, "restore");
        }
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
        let (id, notice) =
            (self.new_id(cx, &order), Notice::KeyUse(KeyUse { at: cx.now.wall, order: order.into() }));
        K::archive(cx, key_of(id), notice.clone());
        self.write(cx, Record::Notice(notice));
    }

    /// None once its token has been replaced.
    pub fn roles_of(&self, caller: Caller) -> Option<Roles> {
        match caller {
            Caller::Reader => Some(Roles::NONE),
            Caller::Admin(hash) => (Some(hash) == self.admin).then_some(Roles::OPERATOR),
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
        let meaning = match need.weight {
            _ if self.policy.is_none() => return Ok(Pass(None)),
            Weight::Light => return Ok(Pass(None)),
            Weight::Barred(cause) => return Err(Refusal::Forbidden(format!("under a policy, {cause}"))),
            Weight::Counted(purse, asset, amount, _) if amount <= self.left(cx, purse, asset) => {
                return Ok(Pass(Some((purse, asset, amount))));
            }
            Weight::Counted(.., meaning) | Weight::Reserved(meaning) => meaning,
        };
        let deed = deed().ok_or_else(|| Refusal::Forbidden("that cannot be done under a policy".into()))?;
        Err(Refusal::Waits(self.keep(cx, caller, meaning, deed)?))
    }

    pub fn spend(&mut self, cx: &mut Context<'_>, Pass(counted): Pass) {
        if let Some((purse, asset, amount)) = counted.filter(|(.., amount)| *amount > Total::ZERO) {
            let mut spent = self.spent.get(&(purse, asset)).cloned().unwrap_or_default();
            spent.add(cx.now.wall, amount);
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

    /// A repeat gets the id of the first.
    fn keep(
        &mut self,
        cx: &mut Context<'_>,
        caller: Caller,
        meaning: Meaning,
        deed: Deed,
    ) -> Result<Name, Refusal> {
        self.expire(cx);
        let size = |meaning: &Meaning, deed: &Deed| match deed {
            Deed::Hosts(bytes) => encoded_length(meaning) + bytes.len(),
            own => encoded_length(&(meaning, own)),
        };
        let (mut count, mut bytes) = (1, size(&meaning, &deed));
        if bytes > MAX_BYTES {
            let most = MAX_BYTES >> 10;
            return Err(Refusal::Invalid(format!(
                "it needs approval, and is over {most} KiB: ask for less at once"
            )));
        }
        for earlier in self.waiting.values().filter(|it| it.caller == caller) {
            if (&earlier.deed, &earlier.meaning) == (&deed, &meaning) {
                return Ok(earlier.id);
            }
            (count, bytes) = (count + 1, bytes + size(&earlier.meaning, &earlier.deed));
        }
        if count > MAX_WAITING || bytes > MAX_WAITING_BYTES {
            return Err(Refusal::Forbidden(format!(
                "it needs approval, and a token may have only {MAX_WAITING} requests or {} MiB waiting",
                MAX_WAITING_BYTES >> 20
            )));
        }
        let id = self.new_id(cx, &(caller, &meaning, &deed));
        let waiting = Waiting { id, caller, at: cx.now.wall, meaning, deed };
        K::archive(cx, key_of(id), Notice::Approval(waiting.approval()));
        self.write(cx, Record::Waits(waiting));
        Ok(id)
    }

    /// Ids sort by their second. Restored books count again from an old number, but give no id to another request.
    fn new_id(&mut self, cx: &mut Context<'_>, subject: &impl Serialize) -> Name {
        loop {
            self.write(cx, Record::Issued(self.issued + 1));
            let hash = HEXLOWER.encode(&sha256(&encode(&(self.issued, subject)))[..6]);
            let id = format!("{:08x}{hash}", (cx.now.wall.0 / 1_000) as u32).parse().expect("it is a name");
            if cx.journal.find(&key_of(id)).is_none() {
                return id;
            }
        }
    }

    pub(crate) fn expire(&mut self, cx: &mut Context<'_>) {
        let now = cx.now.wall;
        self.end_all(cx, ApprovalState::Expired, |it| it.at + LIFETIME <= now);
    }

    pub(crate) fn set_policy(&mut self, cx: &mut Context<'_>, policy: Option<Policy>) {
        self.end_all(cx, ApprovalState::Cancelled, |_| policy.is_none());
        self.write(cx, Record::Policy(policy));
    }

    pub(crate) fn set_token(&mut self, cx: &mut Context<'_>, name: Name, token: Option<NamedToken>) {
        if self.staff.get(name) != token {
            self.end_all(cx, ApprovalState::Cancelled, |it| it.caller.name() == Some(name));
            self.write(cx, Record::Token(name, token));
        }
    }

    fn end_all(&mut self, cx: &mut Context<'_>, state: ApprovalState, is_meant: impl Fn(&Waiting) -> bool) {
        for id in Vec::from_iter(self.waiting.values().filter(|it| is_meant(it)).map(|it| it.id)) {
            self.end(cx, id, state, None);
        }
    }

    pub(crate) fn end(
        &mut self,
        cx: &mut Context<'_>,
        id: Name,
        state: ApprovalState,
        decided_by: Option<Name>,
    ) -> Approval {
        let ended =
            Approval { state, decided_by, ended_at: Some(cx.now.wall), ..self.waiting[&id].approval() };
        K::archive(cx, key_of(id), Notice::Approval(ended.clone()));
        let details = ended.details.iter().take(MAX_RECENT_DETAILS).cloned().collect();
        self.write(cx, Record::Notice(Notice::Approval(Approval { details, ..ended.clone() })));
        ended
    }

    fn write(&mut self, cx: &mut Context<'_>, record: Record) {
        K::append(cx, &record.to_bytes());
        self.apply(record);
    }

    fn apply(&mut self, record: Record) {
        match record {
            Record::Token(name, token) => self.staff.set(name, token),
            Record::Policy(policy) => self.policy = policy,
            Record::Spent(purse, asset, spent) => _ = self.spent.insert((purse, asset), spent),
            Record::Waits(waiting) => _ = self.waiting.insert(waiting.id, waiting),
            Record::Notice(notice) => {
                if let Notice::Approval(ended) = &notice {
                    self.waiting.remove(&ended.id);
                }
                self.recent.push_front(notice);
                self.recent.truncate(MAX_RECENT);
            }
            Record::Admin(admin) => self.admin = admin,
            Record::Issued(count) => self.issued = count,
        }
    }

    pub fn replay(&mut self, record: &[u8]) -> Result<(), Malformed> {
        let [VERSION, body @ ..] = record else {
            return Err(Malformed("a newer Tallow stored this record of tokens or approvals".into()));
        };
        decode(body).map(|record| self.apply(record))
    }

    /// For one that a release without roles stored.
    pub fn replay_token(&mut self, name: Name, token: Option<NamedToken>) {
        self.apply(Record::Token(name, token));
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Vec<u8>> {
        (self.staff.iter().map(|(name, token)| Record::Token(name, Some(token))))
            .chain(self.policy.clone().map(Some).map(Record::Policy))
            .chain(self.admin.map(Some).map(Record::Admin))
            .chain((self.issued > 0).then_some(Record::Issued(self.issued)))
            .chain(self.spent.iter().map(|(&(purse, asset), it)| Record::Spent(purse, asset, it.clone())))
            .chain(self.recent.iter().rev().cloned().map(Record::Notice))
            .chain(self.waiting.values().cloned().map(Record::Waits))
            .map(|record| record.to_bytes())
    }
}
