//! How the edits of the settings file reach the journal, which keeps a copy of the file to compare the next with.

use std::borrow::Cow;

use tallow_journal::{Context, Urgency};

use crate::business::Action;
use crate::history::{Activity, own_account};
use crate::node::Node;
use crate::request::Refusal;
use crate::settings::{Change, Settings};
use crate::store::{Record, entry_key};

/// Entries that one line of the log names.
const MAX_NAMED: usize = 20;
pub(super) const REVOKED_API_TOKEN: &str =
    "the config has an admin or read token that was replaced, and it stays off: put in a new one, and reload";

impl Node {
    /// All of them, or none.
    pub(super) fn make_edits(&mut self, cx: &mut Context<'_>, edits: Vec<Change>) -> Result<(), Refusal> {
        let mut trial = self.settings.clone();
        let changes: Vec<_> =
            edits.iter().map(|edit| self.try_edit(cx, &mut trial, edit)).collect::<Result<_, _>>()?;
        // The first config that a node reads is no edit.
        if self.filed != Settings::default() {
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
        let change = trial.widen_edit(&self.filed, self.settings.narrow_edit(&self.filed, edit.clone()));
        self.check_not_closed(cx, trial, &change)?;
        if self.revives_token(cx, edit) {
            let entry = edit.place().join(".");
            return Err(Refusal::Invalid(format!(
                "{entry} has a token that was replaced: is this an old config?"
            )));
        }
        self.check_change(cx, trial, &change)?;
        trial.apply(change.clone());
        Ok(change)
    }

    pub(super) fn file(&mut self, cx: &mut Context<'_>, edit: Change) {
        Record::Filed(Cow::Borrowed(&edit)).append(cx, Urgency::Now);
        self.filed.apply(edit);
    }
}

/// It leaves out their values, some of which are secrets.
pub(super) fn name_entries(edits: &[Change]) -> String {
    let mut entries: Vec<_> = edits.iter().take(MAX_NAMED).map(|edit| edit.place().join(".")).collect();
    entries.extend((edits.len() > MAX_NAMED).then(|| format!("and {} more", edits.len() - MAX_NAMED)));
    entries.join(", ")
}

pub(super) fn record_edits(cx: &mut Context<'_>, edits: &[Change]) {
    if edits.is_empty() {
        return;
    }
    let (at, body) = (cx.now.wall, name_entries(edits));
    let key = entry_key("config", own_account(), &format!("{} {body}", at.0));
    Activity::Action(Box::new(Action { at, by: None, request: "config edit".into(), body, error: None }))
        .archive(cx, key);
}
