//! How the edits of the settings file reach the journal. It files those that it puts in force, and no others.

use std::borrow::Cow;

use tallow_journal::{Context, Urgency};

use super::sifting::Sifting;
use super::traces::Trace;
use crate::business::Action;
use crate::history::{Activity, own_account};
use crate::node::Node;
use crate::request::Refusal;
use crate::settings::{Change, Edit, Settings};
use crate::store::{Memo, Record, entry_key};

/// Entries that one line of the log names.
const MAX_NAMED: usize = 20;

impl Node {
    /// All of them, or none.
    pub(super) fn make_edits(
        &mut self,
        cx: &mut Context<'_>,
        sifting: &Sifting,
        edits: &[Edit],
    ) -> Result<(), Refusal> {
        let mut trial = self.settings.clone();
        let changes: Vec<_> = edits
            .iter()
            .map(|edit| self.try_edit(cx, &mut trial, &sifting.file, edit))
            .collect::<Result<_, _>>()?;
        Memo::new(Trace::Filings.key()).write(cx, &sifting.filings);
        for (edit, change) in edits.iter().zip(changes) {
            let filed = self.filed.fit(edit, &sifting.file);
            self.keep_former_values(cx, &filed, sifting.receipt.filing);
            Record::Filed(Cow::Borrowed(&filed)).append(cx, Urgency::Now);
            self.filed.apply(filed);
            self.make(cx, change);
        }
        Ok(())
    }

    /// Returns the change that the edit comes to.
    pub(super) fn try_edit(
        &self,
        cx: &mut Context<'_>,
        trial: &mut Settings,
        file: &Settings,
        edit: &Edit,
    ) -> Result<Change, Refusal> {
        let change = trial.fit(edit, file);
        self.check_not_closed(cx, trial, &change)?;
        if self.revives_token(cx, edit) {
            return Err(old_token(edit));
        }
        self.check_change(cx, trial, &change)?;
        trial.apply(change.clone());
        Ok(change)
    }

    /// Once all its edits are made.
    pub(super) fn end_filing(&mut self, sifting: &Sifting, differences: &[Change]) {
        if !sifting.is_old {
            self.reloads.taken = Some(sifting.receipt);
        }
        if !differences.is_empty() {
            tracing::warn!(
                count = differences.len(),
                entries = name_entries(differences.iter()),
                "the config is not the one that the journal last read, so these entries stay as the journal has them"
            );
        }
    }
}

pub(super) fn old_token(edit: &Edit) -> Refusal {
    let entry = edit.entry.place().join(".");
    Refusal::Invalid(format!("{entry} has a token that was replaced: is this an old config?"))
}

/// It leaves out their values, some of which are secrets.
fn name_entries<'a>(all: impl ExactSizeIterator<Item = &'a Change>) -> String {
    let more = all.len().saturating_sub(MAX_NAMED);
    let mut entries: Vec<_> = all.take(MAX_NAMED).map(|entry| entry.place().join(".")).collect();
    entries.extend((more > 0).then(|| format!("and {more} more")));
    entries.join(", ")
}

pub(super) fn record_edits(cx: &mut Context<'_>, edits: &[Edit]) {
    if edits.is_empty() {
        return;
    }
    let (at, body) = (cx.now.wall, name_entries(edits.iter().map(|edit| &edit.entry)));
    let key = entry_key("config", own_account(), &format!("{} {body}", at.0));
    Activity::Action(Box::new(Action { at, by: None, request: "config edit".into(), body, error: None }))
        .archive(cx, key);
}
