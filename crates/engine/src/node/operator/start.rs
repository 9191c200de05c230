//! What a start, and so a takeover, makes of the settings file that it finds.
//!
//! A file's differences from the journal's copy are edits only if it was edited from that copy. One that is fresh,
//! comes from a backup or has fallen behind at a standby was not: what it lacks was never deleted, and its older limits
//! and tokens undo nothing. The journal takes it as it is, for later edits to be compared with.

use std::cell::Cell;
use std::collections::BTreeSet;

use tallow_journal::memory::Bench;
use tallow_journal::{Context, Entry, Lookup, Machine};
use tallow_wire::{Malformed, WallTime};
use tracing::subscriber::{NoSubscriber, with_default};

use super::file::{REVOKED_API_TOKEN, name_entries, record_edits};
use super::traces::{Filing, Trace};
use crate::node::Node;
use crate::request::Refusal;
use crate::settings::{Change, Settings, SettingsFile, Version};
use crate::store::{ClosedAccounts, Record};

/// Gives the file as it is now, if that has changed.
pub type Reread = Box<dyn FnOnce() -> Option<SettingsFile>>;

/// The file of a node that has not started.
pub(crate) struct Unapplied {
    file: SettingsFile,
    reread: Option<Reread>,
    /// A file that does not fit stops a process at once. It never stops one that others have since come to count on.
    was_tried: Cell<bool>,
}

impl Unapplied {
    pub fn new(file: SettingsFile) -> Self {
        Self { file, reread: None, was_tried: false.into() }
    }
}

impl Node {
    /// A standby may start long after it read its file.
    pub fn rereading(mut self, reread: Reread) -> Self {
        self.unapplied.as_mut().expect("it has not started").reread = Some(reread);
        self
    }

    /// Whether these records can be read, and the file applied after them. If it differs, a copy of the node is
    /// started on them, with no network, and with what the history has on the entries that differ.
    pub(in crate::node) fn try_start(
        &self,
        records: &[&[u8]],
        history: &mut Lookup<'_>,
    ) -> Result<(), Malformed> {
        let mut filed = Settings::default();
        for record in records {
            if let Record::Filed(change) = Record::read(record)? {
                filed.apply(change.into_owned());
            }
        }
        let untried = self.unapplied.as_ref().filter(|it| !it.was_tried.get());
        let Some(Unapplied { file, was_tried, .. }) = untried else { return Ok(()) };
        if file.settings != filed {
            let mut trial = Self::blank(self.secret.clone(), Some(Unapplied::new(file.clone())));
            let halted = with_default(NoSubscriber::new(), || {
                records.iter().try_for_each(|record| trial.replay(record))?;
                Ok(Bench::with_history(trial, rows_on(file, &filed, history)).machine.halted)
            });
            halted?.map(Malformed).map_or(Ok(()), Err)?;
        }
        was_tried.set(true);
        Ok(())
    }

    /// Comes before the start has written anything.
    pub(in crate::node) fn is_of_first_format(&self) -> bool {
        self.periods.is_none()
    }

    pub(in crate::node) fn apply_file(&mut self, cx: &mut Context<'_>, is_of_first_format: bool) {
        let Some(Unapplied { file, reread, was_tried }) = self.unapplied.take() else { return };
        let file = reread.and_then(|reread| reread()).unwrap_or(file);
        let edits = file.settings.changes_since(&self.filed);
        let is_sound = self.take_api_tokens(cx, &file);
        if !is_sound {
            tracing::error!("{REVOKED_API_TOKEN}");
        }
        let is_old = !is_sound || edits.iter().any(|edit| self.revives_token(cx, edit));
        let taken = if !is_old && self.is_edited_from_filed(cx, &file, is_of_first_format) {
            self.make_edits(cx, edits).map(|()| Filing::note(cx, &file.stamp, true))
        } else {
            Filing::note(cx, &file.stamp, false);
            self.take_additions(cx, edits)
        };
        match taken {
            Err(refusal) if was_tried.get() => {
                tracing::error!(%refusal, "the config's edits are not all in force")
            }
            Err(refusal) => self.halted = Some(format!("the settings file cannot be applied: {refusal}")),
            Ok(()) => {}
        }
    }

    fn is_edited_from_filed(
        &self,
        cx: &mut Context<'_>,
        file: &SettingsFile,
        is_of_first_format: bool,
    ) -> bool {
        let Some(Filing { id, version, is_edited }) = Filing::last(cx) else {
            let (is_new, version) =
                (self.filed == Settings::default() && self.settings == self.filed, self.filed.version());
            let saw = |version| file.stamps().any(|stamp| stamp.version == version);
            return is_new || saw(version) || (is_of_first_format && saw(Version::default()));
        };
        // Another instance filed last. This one may have the same file, or the next, unless that has come and gone.
        file.stamps().any(|stamp| stamp.id == id)
            || file.stamp.version == version
            || (is_edited
                && file.previous_version() == Some(version)
                && !Trace::Step(version, file.stamp.version).is_there(cx))
    }

    /// Files every difference, and makes those that add an entry which the node never had. Gives the first refusal.
    fn take_additions(&mut self, cx: &mut Context<'_>, differences: Vec<Change>) -> Result<(), Refusal> {
        let (mut made, mut left, mut new_peers, mut taken) =
            (Vec::new(), Vec::new(), BTreeSet::new(), Ok(()));
        for difference in differences {
            let is_addition = match &difference {
                Change::Lane(peer, ..) => new_peers.contains(peer),
                other => self.never_had(cx, other),
            };
            self.file(cx, difference.clone());
            match is_addition.then(|| self.change(cx, difference.clone())) {
                Some(Ok(())) => {
                    new_peers.extend(if let Change::Peer(name, _) = difference { Some(name) } else { None });
                    made.push(difference);
                }
                refused => {
                    taken = taken.and(refused.unwrap_or(Ok(())));
                    left.push(difference);
                }
            }
        }
        record_edits(cx, &made);
        if !left.is_empty() {
            tracing::warn!(
                count = left.len(),
                entries = name_entries(&left),
                "the config is not the one that the journal last read, so these entries stay as the journal has them"
            );
        }
        taken
    }

    fn never_had(&self, cx: &mut Context<'_>, change: &Change) -> bool {
        let known = [&self.filed, &self.settings];
        match *change {
            Change::Hub(name, Some(_)) => {
                !known.iter().any(|known| known.hubs.contains_key(&name))
                    && self.funding.retired_key(name).is_none()
                    && !Trace::RemovedHub(name).is_there(cx)
            }
            Change::Peer(name, Some(ref peer)) => {
                !known.iter().any(|known| known.peers.contains_key(&name))
                    && self.links.find(peer.key.node_id()).is_none()
                    && !Trace::RemovedPeer(name).is_there(cx)
            }
            Change::Account(name, Some(_)) => {
                !known.iter().any(|known| known.accounts.contains_key(&name)) && !self.was_closed(cx, name)
            }
            _ => false,
        }
    }
}

/// The rows of the history that a start on this file may ask for.
fn rows_on(file: &SettingsFile, filed: &Settings, history: &mut Lookup<'_>) -> Vec<Entry> {
    let mut traces = vec![Trace::Filing, Trace::ApiTokens];
    traces.extend(file.previous_version().map(|from| Trace::Step(from, file.stamp.version)));
    let mut rows = Vec::new();
    for difference in file.settings.changes_since(filed) {
        match difference {
            Change::Hub(name, Some(_)) => traces.push(Trace::RemovedHub(name)),
            Change::Peer(name, Some(_)) => traces.push(Trace::RemovedPeer(name)),
            Change::Account(name, Some(account)) => {
                traces.extend([Trace::Closed(name), Trace::Token(name, account.token_sha256)]);
                rows.extend(ClosedAccounts::entry(history, name));
            }
            _ => {}
        }
    }
    let row = |key| Some(Entry { key, owner: String::new(), at: WallTime(0), value: history(&key)? });
    rows.extend(traces.into_iter().map(Trace::key).filter_map(row));
    rows
}
