//! Makes the settings those of a file, a part in each round, so that no payment waits for it.
//!
//! All its changes are found and tried before any is made. Up to [`CHANGES_AT_ONCE`] are then made in one commit.
//! Commands that change the settings wait until the last is made, so that none can spoil what was tried.

use std::collections::VecDeque;

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_oversight::Caller;
use tallow_wire::Time;

use super::past::Past;
use crate::business::{self, Action};
use crate::node::{Engine, Node};
use crate::settings::{Change, Difference, HIDDEN, Proposal, Settings, Versions, name_entries};
use crate::store::{Memo, Record, entry_key};
use crate::types::history::{Activity, own_account};
use crate::types::request::{Refusal, Reply, Request, Ticket};

const CHANGES_AT_ONCE: usize = 512;
const COMPARED_AT_ONCE: usize = 4096;
/// Of the changes in a reply.
const MAX_SHOWN: usize = 1000;

#[derive(Default)]
pub(crate) struct Applications {
    under_way: Option<Box<Application>>,
    waiting: VecDeque<(Ticket, Request)>,
}

struct Application {
    ticket: Ticket,
    proposal: Proposal,
    caller: Option<Caller>,
    /// Under a policy, one of its changes would take a second person.
    is_grave: bool,
    /// The file knows nothing of what has changed after this version.
    base: u64,
    /// `None` stands for an account that is the same.
    uncompared: Box<dyn Iterator<Item = Option<Change>>>,
    /// The settings in force when it began, with the changes so far.
    trial: Settings,
    conflicts: Vec<Change>,
    /// Those that have passed the trial, and are not yet made.
    tried: VecDeque<Change>,
    difference: Difference,
}

impl Applications {
    pub fn deadline(&self) -> Option<Time> {
        self.under_way.is_some().then_some(Time(0))
    }

    /// Gives the request back, unless it must wait.
    pub fn let_pass(&mut self, ticket: Ticket, request: Request) -> Option<Request> {
        use business::Request::{ReplaceToken, RetireHub, SetAccount, SetFee};
        use tallow_oversight::Request::{Approve, ApproveAgain, SetPolicy};
        let may_conflict = matches!(
            request.inner(),
            Request::Change(_)
                | Request::Oversight(Approve(_) | ApproveAgain(_) | SetPolicy(_))
                | Request::LearnRoute(..)
                | Request::Reopen(..)
                | Request::Apply(_)
                | Request::Business(
                    SetAccount { .. } | ReplaceToken { .. } | SetFee { .. } | RetireHub { .. }
                )
        );
        if may_conflict && self.under_way.is_some() {
            self.waiting.push_back((ticket, request));
            return None;
        }
        Some(request)
    }
}

impl Node {
    pub(in crate::node) fn set_versions(&mut self, cx: &mut Context<'_>, versions: Versions) {
        Record::Versions(versions).append(cx, Urgency::Now);
        self.versions = versions;
    }

    /// Comes before the change is applied.
    pub(super) fn count_change(&mut self, cx: &mut Context<'_>, change: &Change) {
        self.set_versions(cx, Versions { current: self.versions.current + 1, ..self.versions });
        for place in self.settings.places_set_by(change) {
            Memo::new(Past::Changed(&place).key()).write(cx, &self.versions.current);
        }
    }

    /// The latest version that changed anything which this sets.
    pub(in crate::node) fn last_changed(&self, cx: &mut Context<'_>, change: &Change) -> u64 {
        let places = self.settings.places_set_by(change).into_iter();
        places
            .map(|place| Memo::new(Past::Changed(&place).key()).find(cx).unwrap_or(Versions::FIRST))
            .max()
            .unwrap_or(0)
    }

    pub(in crate::node) fn begin_applying(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        mut proposal: Proposal,
        caller: Option<Caller>,
    ) -> Result<(), Refusal> {
        let Versions { current, applied } = self.versions;
        // A file that comes again knows nothing of those that were applied after it.
        let applied =
            proposal.digest.and_then(|it| Memo::new(Past::File(it).key()).find(cx)).unwrap_or(applied);
        let base = if proposal.force { current } else { proposal.version.unwrap_or(applied) };
        if base > current {
            return Err(Refusal::Invalid(format!(
                "the file has version {base}, and this node has come only to {current}: export the settings again"
            )));
        }
        let (mut wanted, mut own) = (std::mem::take(&mut proposal.settings), self.own_settings());
        let mut difference = Difference::default();
        if wanted.accounts.is_empty() {
            difference.unlisted_accounts = std::mem::take(&mut own.accounts).len();
        }
        wanted.webhooks.iter_mut().for_each(|(name, it)| it.keep_hidden(own.webhooks.get(name)));
        let policies = wanted.take_policies().map(Some);
        let (uncompared, trial) =
            (Box::new(wanted.compare_with(&own).chain(policies).fuse()), self.settings.clone());
        let (conflicts, tried) = Default::default();
        let application = Application {
            ticket,
            proposal,
            caller,
            is_grave: false,
            base,
            uncompared,
            trial,
            conflicts,
            tried,
            difference,
        };
        self.take_turn_of(cx, Box::new(application));
        Ok(())
    }

    pub(in crate::node) fn go_on_applying(&mut self, cx: &mut Context<'_>) {
        if let Some(application) = self.applications.under_way.take() {
            self.take_turn_of(cx, application);
        }
        while self.applications.under_way.is_none()
            && let Some((ticket, request)) = self.applications.waiting.pop_front()
        {
            self.request(cx, ticket, request);
        }
    }

    fn take_turn_of(&mut self, cx: &mut Context<'_>, mut application: Box<Application>) {
        let stepped = self.try_part(cx, &mut application);
        match stepped.and_then(|are_all_tried| Ok(are_all_tried && self.make_part(cx, &mut application)?)) {
            Ok(false) => self.applications.under_way = Some(application),
            ended => {
                let difference = Difference { version: self.versions.current, ..application.difference };
                self.gate.reply(
                    cx,
                    application.ticket,
                    ended.map(|_| Reply::Difference(Box::new(difference))),
                )
            }
        }
    }

    /// Returns whether that was the last.
    fn try_part(&self, cx: &mut Context<'_>, it: &mut Application) -> Result<bool, Refusal> {
        let found_before = it.difference.count;
        for _ in 0..COMPARED_AT_ONCE {
            match it.uncompared.next() {
                Some(Some(Change::Account(_, None))) if it.proposal.keeps_other_accounts => {
                    it.difference.unlisted_accounts += 1
                }
                Some(Some(change)) => self.try_one(cx, it, change)?,
                Some(None) => {}
                None if it.conflicts.is_empty() => return Ok(true),
                None => return Err(conflict(it)),
            }
            if it.difference.count - found_before > CHANGES_AT_ONCE {
                break;
            }
        }
        Ok(false)
    }

    fn try_one(&self, cx: &mut Context<'_>, it: &mut Application, mut change: Change) -> Result<(), Refusal> {
        let old = self.in_force(&change);
        if let (Change::Account(_, Some(new)), Change::Account(_, known)) = (&mut change, &old) {
            new.keep_hidden(known.as_ref());
            if known.as_ref() == Some(new) {
                return Ok(());
            }
        }
        if let (Change::Policy(_, new), Change::Policy(_, known)) = (&mut change, &old)
            && new.holder.as_deref() == Some(HIDDEN)
            && known.holder.is_some()
        {
            new.holder.clone_from(&known.holder);
        }
        if is_policy(&change) && change == old {
            return Ok(());
        }
        it.difference.count += 1;
        if self.last_changed(cx, &change) > it.base {
            it.conflicts.push(change);
        } else if it.conflicts.is_empty() {
            self.try_change(cx, &mut it.trial, &change)?;
            if let Some(caller) = it.caller {
                self.oversight.check(caller, change.role().into())?;
                // Whoever names a webhook's server reads its events.
                if matches!(change, Change::Webhook(_, Some(_))) {
                    self.oversight.check(caller, tallow_oversight::Role::Personal.into())?;
                }
                it.is_grave =
                    it.is_grave || (self.oversight.policy().is_some() && !self.is_harmless(&change));
            }
            it.difference.shown.extend((it.tried.len() < MAX_SHOWN).then(|| (old, change.clone())));
            it.tried.push_back(change);
        }
        Ok(())
    }

    /// For a change that comes from a file.
    pub(super) fn try_change(
        &self,
        cx: &mut Context<'_>,
        trial: &mut Settings,
        change: &Change,
    ) -> Result<(), Refusal> {
        self.check_not_closed(cx, trial, change)?;
        let secret = match change {
            Change::Account(_, Some(account)) => account.interledger.token.as_deref(),
            Change::Webhook(_, Some(webhook)) => Some(&*webhook.secret),
            _ => None,
        };
        if secret == Some(HIDDEN) {
            let entry = change.place().join(".");
            return Err(Refusal::Invalid(format!(
                "{entry} has no secret to keep: write one in place of {HIDDEN}"
            )));
        }
        self.check_change(cx, trial, change)?;
        trial.apply(change.clone());
        Ok(())
    }

    /// Returns whether that was the last.
    fn make_part(&mut self, cx: &mut Context<'_>, it: &mut Application) -> Result<bool, Refusal> {
        if it.proposal.dry_run {
            return Ok(true);
        }
        if let Some(caller) = it.caller.filter(|_| it.is_grave) {
            if it.tried.len() > CHANGES_AT_ONCE {
                return Err(Refusal::Invalid(format!(
                    "the file needs approval, so it may change at most {CHANGES_AT_ONCE} entries: apply it in parts"
                )));
            }
            let follows = it.proposal.version.is_none().then_some(self.versions.current);
            let changes =
                Request::Changes { changes: it.tried.clone().into(), follows, digest: it.proposal.digest };
            let pass = self.judge(cx, caller, &changes)?;
            self.oversight.spend(cx, pass);
        }
        let made = it.difference.count - it.tried.len();
        let part = Vec::from_iter(it.tried.drain(..CHANGES_AT_ONCE.min(it.tried.len())));
        // A freeze does not wait for a file, and must not be undone by it.
        it.conflicts.extend(
            part.iter().filter(|one| is_policy(one) && self.last_changed(cx, one) > it.base).cloned(),
        );
        if !it.conflicts.is_empty() {
            return Err(in_part(made, conflict(it)));
        }
        for change in &part {
            // Freeing the whole trial at the end would be one long step.
            if let Change::Account(name, _) = change {
                it.trial.accounts.remove(name);
            }
        }
        self.make_all(cx, it.caller, part).map_err(|refusal| in_part(made, refusal))?;
        // A file with a version is another file, and its changes are news to one with none.
        if it.tried.is_empty() && it.proposal.version.is_none() {
            self.note_applied(cx, it.proposal.digest, self.versions.current);
        }
        Ok(it.tried.is_empty())
    }

    /// Makes all of these changes of a file, or none. They are tried again, since a hub may have said meanwhile what it keeps.
    pub(in crate::node) fn make_all(
        &mut self,
        cx: &mut Context<'_>,
        asker: Option<Caller>,
        changes: Vec<Change>,
    ) -> Result<(), Refusal> {
        let mut trial = self.settings.clone();
        changes.iter().try_for_each(|change| self.try_change(cx, &mut trial, change))?;
        if !changes.is_empty() {
            let (at, by, body) = (cx.now.wall, asker.and_then(Caller::name), name_entries(&changes));
            let action = Action { at, by, request: "settings applied".into(), body, error: None };
            let key = entry_key("settings applied", own_account(), &self.versions.current.to_string());
            Activity::Action(Box::new(action)).archive(cx, key);
        }
        changes.into_iter().for_each(|change| self.make(cx, change));
        Ok(())
    }

    /// A file with no version knows all up to this one.
    pub(in crate::node) fn note_applied(
        &mut self,
        cx: &mut Context<'_>,
        digest: Option<EntryKey>,
        version: u64,
    ) {
        digest.inspect(|it| Memo::new(Past::File(*it).key()).write(cx, &version));
        if version == self.versions.current {
            self.set_versions(cx, Versions { applied: version, ..self.versions });
        }
    }
}

fn is_policy(change: &Change) -> bool {
    matches!(change, Change::Policy(..) | Change::PeerFrozen(..))
}

fn in_part(made: usize, refusal: Refusal) -> Refusal {
    match made {
        0 => refusal,
        _ => Refusal::Invalid(format!("the first {made} changes are in force, and no more: {refusal}")),
    }
}

fn conflict(Application { proposal, conflicts, .. }: &Application) -> Refusal {
    let since = match proposal.version {
        Some(_) => "since the file was exported",
        None => "since a file with no version was last applied",
    };
    Refusal::Invalid(format!(
        "the file would undo what has changed {since}: {}. Export the settings again and repeat your edit, or \
         look with `--force --dry-run` and overwrite with `--force`",
        name_entries(conflicts)
    ))
}
