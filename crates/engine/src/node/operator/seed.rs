//! The one time that a start takes anything from a file: when the journal has no version of its settings.
//!
//! A new journal takes the whole [`Seed`]. One of an earlier release keeps its settings, and takes the webhooks and
//! the tokens, which only the file had.

use std::collections::BTreeMap;

use tallow_journal::Context;

use crate::node::Node;
use crate::settings::{Change, Gateway, Seed, Settings, Versions};
use crate::types::request::Refusal;

/// What a node has only until its start.
#[derive(Default)]
pub(crate) struct Unstarted {
    pub seed: Seed,
    /// Those in an earlier release's copy of the file. They are the operator's, even if they are announced too.
    filed_routes: BTreeMap<String, Option<Gateway>>,
}

impl Unstarted {
    pub fn new(seed: Seed) -> Self {
        Self { seed, filed_routes: BTreeMap::new() }
    }

    pub fn replay_filed(&mut self, change: Change) {
        if let Change::Route(prefix, gateway) = change {
            self.filed_routes.insert(prefix, gateway);
        }
    }
}

impl Node {
    pub(in crate::node) fn take_seed(&mut self, cx: &mut Context<'_>) {
        let Unstarted { seed, filed_routes } = std::mem::take(&mut self.unstarted);
        if self.versions != Versions::NONE {
            return;
        }
        let is_new = self.settings == Settings::default();
        if is_new && let Err(refusal) = self.plant(cx, &seed.settings) {
            self.halted = Some(format!("the first settings cannot be applied: {refusal}"));
            return;
        }
        if !is_new {
            for (name, webhook) in seed.settings.webhooks {
                self.enact(cx, Change::Webhook(name, Some(webhook)));
            }
        }
        for (prefix, gateway) in filed_routes {
            if gateway.is_some() && self.settings.routes.get(&prefix) == gateway.as_ref() {
                self.note_origin(cx, prefix, Some(false));
            }
        }
        self.take_in_tokens(cx, seed.tokens);
        // An earlier release's file may lack what commands have added, so it was never the same as the journal.
        self.set_versions(
            cx,
            Versions { current: Versions::FIRST, applied: if is_new { Versions::FIRST } else { 0 } },
        );
    }

    /// All of them, or none.
    fn plant(&mut self, cx: &mut Context<'_>, settings: &Settings) -> Result<(), Refusal> {
        let (mut changes, mut trial) = (settings.changes_since(&self.settings), self.settings.clone());
        changes.extend(settings.clone().take_policies());
        changes.iter().try_for_each(|change| self.try_change(cx, &mut trial, change))?;
        changes.into_iter().for_each(|change| self.enact(cx, change));
        Ok(())
    }
}
