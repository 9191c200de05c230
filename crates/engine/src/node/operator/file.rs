//! How the settings file reaches the journal. Only its edits do, so it must be compared with the right version.

use std::borrow::Cow;

use tallow_journal::memory::Bench;
use tallow_journal::{Context, Lookup, Machine, Urgency};
use tallow_wire::Malformed;
use tracing::subscriber::{NoSubscriber, with_default};

use crate::business::Action;
use crate::history::{Activity, own_account};
use crate::node::Node;
use crate::request::Refusal;
use crate::settings::{Change, Settings};
use crate::store::entry_key;
use crate::store::{ClosedAccounts, Record};

/// Entries that one line of the log names.
const MAX_LOGGED: usize = 20;

impl Node {
    /// Whether these records can be read, and the file applied after them. If it was edited, a copy of the node is
    /// started on them, with no network, and with what the history has on the accounts that the file would open.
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
        let Some(file) = self.unapplied.as_ref().filter(|file| **file != filed) else { return Ok(()) };
        let mut trial =
            Self::blank(self.secret.clone(), Some(file.clone())).with_baseline(self.baseline.clone());
        let halted = with_default(NoSubscriber::new(), || {
            records.iter().try_for_each(|record| trial.replay(record))?;
            let names = file.accounts.snapshot().map(|(name, _)| name);
            let unopened = names.filter(|name| !trial.settings.accounts.contains_key(name));
            let closed = unopened.filter_map(|name| ClosedAccounts::entry(history, name)).collect();
            Ok(Bench::with_history(trial, closed).machine.halted)
        });
        halted?.map(Malformed).map_or(Ok(()), Err)
    }

    /// Applies all that was edited in the file, or none of it, in one step. That is for a start, when nothing waits.
    pub(in crate::node) fn reload(&mut self, cx: &mut Context<'_>, file: &Settings) -> Result<(), Refusal> {
        self.make_edits(cx, file.changes_since(&self.filed))
    }

    /// All of them, or none.
    pub(super) fn make_edits(&mut self, cx: &mut Context<'_>, edits: Vec<Change>) -> Result<(), Refusal> {
        let mut trial = self.settings.clone();
        let changes: Vec<_> =
            edits.iter().map(|edit| self.try_edit(cx, &mut trial, edit)).collect::<Result<_, _>>()?;
        // The first config that a node reads is no edit.
        if !edits.is_empty() && self.filed != Settings::default() {
            record_edits(cx, &edits);
        }
        for (edit, change) in edits.into_iter().zip(changes) {
            self.file(cx, edit);
            self.make(cx, change);
        }
        Ok(())
    }

    /// Returns the change that the edit comes to.
    pub(super) fn try_edit(
        &self,
        cx: &mut Context<'_>,
        trial: &mut Settings,
        edit: &Change,
    ) -> Result<Change, Refusal> {
        let change = self.settings.narrow_edit(&self.filed, edit.clone());
        self.check_not_closed(cx, trial, &change)?;
        self.check_change(cx, trial, &change)?;
        trial.apply(change.clone());
        Ok(change)
    }

    /// A file that is fresh, or comes from a backup, does not descend from the version that the journal last read.
    /// What it lacks was never deleted, and its older limits and tokens are no edits. So the journal's copy becomes
    /// `baseline`, from which the file does descend, and the settings in force stay as they are.
    pub(in crate::node) fn rebase_file(
        &mut self,
        cx: &mut Context<'_>,
        file: &Settings,
        mut baseline: Settings,
    ) {
        let is_new_node = self.filed == Settings::default() && self.settings == self.filed;
        if is_new_node || *file == self.filed || baseline == self.filed {
            return;
        }
        // An entry of which the node has no trace can only be an addition.
        let known = [&self.filed, &self.settings];
        baseline.hubs.retain(|name, _| known.iter().any(|known| known.hubs.contains_key(name)));
        for (name, _) in baseline.accounts.snapshot() {
            if !known.iter().any(|known| known.accounts.contains_key(&name))
                && !self.accounts.has_books(cx, name)
            {
                baseline.accounts.remove(&name);
            }
        }
        baseline.peers.retain(|name, peer| {
            known.iter().any(|known| known.peers.contains_key(name))
                || self.links.find(peer.key.node_id()).is_some()
        });

        let differences = baseline.changes_since(&self.filed);
        if !differences.is_empty() {
            let entries: Vec<_> =
                differences.iter().take(MAX_LOGGED).map(|it| it.place().join(".")).collect();
            tracing::warn!(
                count = differences.len(),
                ?entries,
                "the config is not the one that the journal last read, so these entries stay as the journal has them"
            );
        }
        differences.into_iter().for_each(|difference| self.file(cx, difference));
    }

    fn file(&mut self, cx: &mut Context<'_>, edit: Change) {
        Record::Filed(Cow::Borrowed(&edit)).append(cx, Urgency::Now);
        self.filed.apply(edit);
    }
}

/// It names the entries and leaves out their values, some of which are secrets.
fn record_edits(cx: &mut Context<'_>, edits: &[Change]) {
    let mut entries: Vec<_> = edits.iter().take(MAX_LOGGED).map(|edit| edit.place().join(".")).collect();
    entries.extend((edits.len() > MAX_LOGGED).then(|| format!("and {} more", edits.len() - MAX_LOGGED)));
    let (at, body) = (cx.now.wall, entries.join(", "));
    let key = entry_key("config", own_account(), &format!("{} {body}", at.0));
    Activity::Action(Box::new(Action { at, by: None, request: "config edit".into(), body, error: None }))
        .archive(cx, key);
}
