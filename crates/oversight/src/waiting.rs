//! The requests that wait, and the ways to find one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_money::{Name, Total};
use tallow_wire::{TokenHash, WallTime, encode, encoded_length, sha256};

use crate::legible::legible;
use crate::{Approval, ApprovalState, Caller, Meaning, Request, Role, Roles};

const LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);
/// A file's id is this and that of its last row. So it names no row that is added after an approver has seen it.
const FILE: &str = "file-";
/// This and the id of an inherited file's last row mark the rows that it has left behind. A stored format.
const LEFT_BY: &str = "left-";
const ROWS_SHOWN: usize = 20;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Waiting {
    pub id: Name,
    /// In the order of asking.
    pub number: u64,
    pub caller: Caller,
    pub at: WallTime,
    pub meaning: Meaning,
    pub deed: Deed,
    /// This approver has approved its file, and it only waits for its turn.
    pub cleared_by: Option<Name>,
    /// If it could not be carried out for all of its [`LIFETIME`]. It follows from the deed.
    #[serde(skip)]
    pub deadline: Option<WallTime>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Deed {
    Own(Request),
    Hosts(Vec<u8>),
}

/// One of the host's requests, as it waits.
#[derive(Clone, Copy)]
pub struct Kept<'a> {
    pub id: Name,
    pub caller: Caller,
    pub at: WallTime,
    pub meaning: &'a Meaning,
    pub request: &'a [u8],
}

/// A token, its file, and the approval that these rows have had already. Rows come back from an approval in their order,
/// and join no others. So no id ever stands for a row that it did not stand for when it was shown. The last says whether they
/// are inherited, since those must not be approved along with a new row.
type Group = (Option<Name>, String, Option<Name>, bool);

/// All but the first three follow from them.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct Table {
    by_id: BTreeMap<Name, Waiting>,
    /// The id under which a row was last approved. It waits for its turn, or for another approval.
    /// An inherited row may have a [`LEFT_BY`] mark instead.
    approved_in: BTreeMap<Name, Name>,
    /// Those that came with a restore, and wait only for the repeat of a lost decision.
    inherited: BTreeSet<Name>,
    /// Release 7ee4699c let several hedges or write-offs wait under one key.
    by_identity: BTreeMap<[u8; 32], BTreeSet<Name>>,
    by_deadline: BTreeSet<(WallTime, Name)>,
    /// How many each token has, and their bytes.
    usage: BTreeMap<Option<Name>, (usize, usize)>,
    /// The rows of each token's files that have yet to be approved, by number.
    files: BTreeMap<Group, BTreeMap<u64, Name>>,
    /// The same for the rows that are approved. Each file has a queue of its own, so that none holds up another.
    cleared: BTreeMap<String, BTreeMap<u64, Name>>,
}

/// What a repeat has in common with its first.
pub(crate) fn identity(caller: Caller, meaning: &Meaning, deed: Option<&Deed>) -> [u8; 32] {
    // What is personal follows from the deed, and release 7ee4699c showed less of it.
    let Meaning { summary, details, row, key, personal: _ } = meaning;
    match key {
        Some(key) => identity_of_key(&key.scope),
        None => sha256(&encode(&(false, caller, summary, details, row, deed))),
    }
}

fn identity_of_key(scope: &[u8; 16]) -> [u8; 32] {
    sha256(&encode(&(true, scope)))
}

impl Waiting {
    pub fn kept(&self) -> Option<Kept<'_>> {
        let Self { id, caller, at, ref meaning, deed: Deed::Hosts(ref request), .. } = *self else {
            return None;
        };
        Some(Kept { id, caller, at, meaning, request })
    }

    /// One that was taken on after its deadline repeats a request that a restore has lost, and must be approved again.
    pub fn with_deadline(self, deadline_of: fn(&[u8]) -> Option<WallTime>) -> Self {
        let deadline = self.kept().and_then(|it| deadline_of(it.request));
        Self { deadline: deadline.filter(|it| self.at < *it && *it < self.at + LIFETIME), ..self }
    }

    fn expires_at(&self) -> WallTime {
        self.deadline.unwrap_or(self.at + LIFETIME)
    }

    pub fn is_of_former_admin(&self, admin: Option<TokenHash>) -> bool {
        matches!(self.caller, Caller::Admin(hash) if Some(hash) != admin)
    }

    /// That of the file which ends with this row.
    pub fn file_id(&self) -> Name {
        format!("{FILE}{}", self.id).parse().expect("it is a name")
    }

    pub fn approval(&self) -> Approval {
        Approval {
            id: self.id,
            state: ApprovalState::Waiting,
            by: self.caller.name(),
            at: self.at,
            expires_at: self.expires_at(),
            summary: legible(&self.meaning.summary),
            details: self.meaning.details.iter().map(|line| legible(line)).collect(),
            decided_by: self.cleared_by,
            ended_at: None,
        }
    }

    /// Nobody can judge a payment without knowing whom it is for, so an approver is shown the names in it too.
    pub fn shown_to(&self, roles: Roles) -> Approval {
        let mut shown = self.approval();
        if roles.has(Role::Personal) || roles.has(Role::Approver) {
            shown.details.extend(self.meaning.personal.iter().map(|line| legible(line)));
        }
        shown
    }

    pub fn size(&self) -> usize {
        encoded_length(&(&self.meaning, &self.deed))
    }

    fn identity(&self) -> [u8; 32] {
        identity(self.caller, &self.meaning, Some(&self.deed))
    }

    fn queue(&self) -> Option<String> {
        self.cleared_by.and(self.meaning.row.as_ref()).map(|row| row.file.clone())
    }
}

impl Table {
    fn group(&self, it: &Waiting) -> Option<Group> {
        let row = it.meaning.row.as_ref().filter(|_| it.cleared_by.is_none())?;
        Some((
            it.caller.name(),
            row.file.clone(),
            self.approved_in.get(&it.id).copied(),
            self.inherited.contains(&it.id),
        ))
    }

    pub fn approved_in(&self) -> &BTreeMap<Name, Name> {
        &self.approved_in
    }

    pub fn inherited(&self) -> &BTreeSet<Name> {
        &self.inherited
    }

    pub fn set_inherited(&mut self, id: Name, is_inherited: bool) {
        let file = self.approved_in.get(&id).copied();
        let Some(row) = self.remove(id) else { return };
        _ = if is_inherited { self.inherited.insert(id) } else { self.inherited.remove(&id) };
        self.approved_in.extend(file.map(|file| (id, file)));
        self.insert(row);
    }

    /// Whether this request or file is inherited, and has not been approved since.
    pub fn awaits_lost_decision(&self, id: Name) -> bool {
        let it = self.end_of(id).or_else(|| self.get(id));
        it.is_some_and(|it| self.inherited.contains(&it.id) && it.cleared_by.is_none())
    }

    /// If this row's file is named after it: the file's other rows, and the mark by which that id finds them once it is gone.
    pub fn left_by(&self, id: Name) -> Option<(Vec<Name>, Name)> {
        let group = self.group(self.get(id)?).filter(|group| marked_by(group).is_none())?;
        let mut rows = self.files[&group].values().copied();
        (rows.next_back() == Some(id))
            .then(|| (rows.collect(), format!("{LEFT_BY}{id}").parse().expect("it is a name")))
    }

    /// The row after which this file is named, or else the last of those that it has left behind.
    fn end_of(&self, file: Name) -> Option<&Waiting> {
        let id = last_row_of(file)?;
        self.get(id).or_else(|| {
            let (_, rows) = self.files.iter().find(|(group, _)| marked_by(group) == Some(id))?;
            self.get(*rows.values().next_back()?)
        })
    }

    pub fn get(&self, id: Name) -> Option<&Waiting> {
        self.by_id.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Waiting> {
        self.by_id.values()
    }

    pub fn with_identity(&self, identity: [u8; 32]) -> impl Iterator<Item = &Waiting> {
        self.by_identity.get(&identity).into_iter().flatten().map(|id| &self.by_id[id])
    }

    pub fn with_key(&self, scope: [u8; 16]) -> impl Iterator<Item = &Waiting> {
        // Every payment asks, so this spares most nodes a hash.
        (!self.by_id.is_empty()).then(|| self.with_identity(identity_of_key(&scope))).into_iter().flatten()
    }

    pub fn after(&self, id: Option<Name>) -> impl Iterator<Item = &Waiting> {
        self.by_id.range((id.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)).map(|(_, it)| it)
    }

    pub fn usage(&self, caller: Caller) -> (usize, usize) {
        self.usage.get(&caller.name()).copied().unwrap_or_default()
    }

    /// Ids sort by their second. What is approved does not expire, and a lost approval may have met its deadline.
    pub fn expired(&self, now: WallTime) -> impl Iterator<Item = Name> {
        let is_old = move |it: &&Waiting| it.at + LIFETIME <= now;
        let has_deadline = |it: &Waiting| it.deadline.is_some() && !self.inherited.contains(&it.id);
        let due =
            self.by_deadline.iter().take_while(move |(at, _)| *at <= now).map(|(_, id)| &self.by_id[id]);
        let old = self.iter().take_while(is_old).filter(move |it| !has_deadline(it));
        old.chain(due.filter(move |it| has_deadline(it))).filter(|it| it.cleared_by.is_none()).map(|it| it.id)
    }

    pub fn undecided(&self, now: WallTime) -> usize {
        let cleared: usize = self.cleared.values().map(BTreeMap::len).sum();
        let unlisted = self.inherited.iter().filter(|id| self.by_id[id].cleared_by.is_none()).count();
        let expired = self.expired(now).filter(|id| !self.inherited.contains(id)).count();
        (self.by_id.len() - cleared).saturating_sub(unlisted + expired)
    }

    pub fn queues(&self) -> impl Iterator<Item = &str> {
        self.cleared.keys().map(String::as_str)
    }

    pub fn first_cleared(&self, queue: &str) -> Option<&Waiting> {
        self.get(*self.cleared.get(queue)?.values().next()?)
    }

    /// Oldest first. A file of several rows is one entry, in the place of its last.
    pub fn listed(&self, after: Option<Name>, roles: Roles) -> impl Iterator<Item = Approval> {
        let after = after.map(|id| last_row_of(id).unwrap_or(id));
        self.after(after).filter(|it| it.cleared_by.is_none() && !self.inherited.contains(&it.id)).filter_map(
            move |it| match self.group(it).map(|file| &self.files[&file]) {
                Some(rows) if rows.len() > 1 => {
                    let is_last = rows.keys().next_back() == Some(&it.number);
                    is_last.then(|| self.file(it.file_id()))?
                }
                _ => Some(it.shown_to(roles)),
            },
        )
    }

    /// Those of the file with this id, in order.
    pub fn rows(&self, file: Name, after: Option<Name>) -> Option<impl Iterator<Item = &Waiting>> {
        let last = self.end_of(file)?;
        let first = after.map_or(Some(0), |id| Some(self.get(id)?.number + 1))?;
        let rows =
            self.files[&self.group(last)?].range(first..).take_while(|(number, _)| **number <= last.number);
        Some(rows.map(|(_, id)| &self.by_id[id]))
    }

    pub fn file(&self, id: Name) -> Option<Approval> {
        let mut rows =
            Vec::from_iter(self.rows(id, None)?.filter_map(|it| Some((it, it.meaning.row.as_ref()?))));
        let (&(first, row), mut totals) = (rows.first()?, BTreeMap::<Name, Total>::new());
        rows.iter().for_each(|(_, row)| *totals.entry(row.asset).or_default() += row.amount);
        let totals =
            Vec::from_iter(totals.iter().map(|(asset, total)| format!("{total} {asset}"))).join(" and ");
        let summary = format!("Make {} {}: {totals} in all", rows.len(), legible(&row.file));
        rows.sort_by_key(|(_, row)| std::cmp::Reverse(row.amount));
        let rest = (rows.len() > ROWS_SHOWN).then(|| {
            format!("and {} that are no larger: `tallow approvals {id}` lists all", rows.len() - ROWS_SHOWN)
        });
        let details =
            rows.iter().take(ROWS_SHOWN).map(|(it, _)| legible(&it.meaning.summary)).chain(rest).collect();
        let expires_at = rows.iter().map(|(it, _)| it.expires_at()).min()?;
        Some(Approval { id, summary, details, expires_at, ..first.approval() })
    }

    pub fn insert(&mut self, waiting: Waiting) {
        let (Waiting { id, number, caller, .. }, (count, bytes)) = (&waiting, self.usage(waiting.caller));
        self.by_identity.entry(waiting.identity()).or_default().insert(*id);
        self.usage.insert(caller.name(), (count + 1, bytes + waiting.size()));
        self.group(&waiting).map(|file| self.files.entry(file).or_default().insert(*number, *id));
        waiting.queue().map(|queue| self.cleared.entry(queue).or_default().insert(*number, *id));
        self.by_deadline.extend(waiting.deadline.map(|at| (at, *id)));
        self.by_id.insert(*id, waiting);
    }

    /// With no approver, the row waits again.
    pub fn clear(&mut self, id: Name, cleared_by: Option<Name>) {
        let file = self.approved_in.get(&id).copied();
        let Some(row) = self.remove(id) else { return };
        // Version 1 did not record the file, so its approver stands for it.
        let last = file.or(row.cleared_by).filter(|_| cleared_by.is_none());
        self.approved_in.extend(last.map(|file| (id, file)));
        self.insert(Waiting { cleared_by, ..row });
    }

    pub fn note_approved_in(&mut self, id: Name, file: Name) {
        let Some(row) = self.get(id) else { return };
        let regrouped = row.cleared_by.is_none().then(|| self.remove(id)).flatten();
        self.approved_in.insert(id, file);
        regrouped.into_iter().for_each(|row| self.insert(row));
    }

    pub fn end(&mut self, id: Name) {
        self.remove(id);
        self.inherited.remove(&id);
    }

    fn remove(&mut self, id: Name) -> Option<Waiting> {
        let waiting = self.by_id.remove(&id)?;
        waiting.deadline.map(|at| self.by_deadline.remove(&(at, id)));
        let token = waiting.caller.name();
        if let Some((identity, mut ids)) = self.by_identity.remove_entry(&waiting.identity()) {
            ids.remove(&id);
            self.by_identity.extend((!ids.is_empty()).then_some((identity, ids)));
        }
        let left = self.usage.remove(&token).filter(|(count, _)| *count > 1);
        self.usage.extend(left.map(|(count, bytes)| (token, (count - 1, bytes - waiting.size()))));
        let group = self.group(&waiting);
        self.approved_in.remove(&id);
        remove_row(&mut self.files, group, waiting.number);
        remove_row(&mut self.cleared, waiting.queue(), waiting.number);
        Some(waiting)
    }
}

fn remove_row<F: Ord>(files: &mut BTreeMap<F, BTreeMap<u64, Name>>, file: Option<F>, number: u64) {
    if let Some((file, mut rows)) = file.and_then(|file| files.remove_entry(&file)) {
        rows.remove(&number);
        files.extend((!rows.is_empty()).then_some((file, rows)));
    }
}

fn marked_by((_, _, mark, _): &Group) -> Option<Name> {
    mark.as_ref()?.as_str().strip_prefix(LEFT_BY)?.parse().ok()
}

pub fn is_file(id: Name) -> bool {
    last_row_of(id).is_some()
}

fn last_row_of(file: Name) -> Option<Name> {
    file.as_str().strip_prefix(FILE)?.parse().ok()
}
