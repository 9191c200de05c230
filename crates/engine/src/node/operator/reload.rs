//! Applies a new version of the settings file to a running node, a part in each round, so that no payment waits for it.
//!
//! All its edits are found and tried before any is made. Up to [`EDITS_AT_ONCE`] are then made in one commit.

use std::collections::VecDeque;

use tallow_journal::Context;
use tallow_wire::Time;

use crate::node::Node;
use crate::request::{Refusal, Reply, Ticket};
use crate::settings::{Change, Settings};

const EDITS_AT_ONCE: usize = 512;
const COMPARED_AT_ONCE: usize = 4096;

#[derive(Default)]
pub(crate) struct Reloads {
    under_way: Option<Box<Reload>>,
    waiting: VecDeque<(Ticket, Box<Settings>)>,
}

struct Reload {
    ticket: Ticket,
    /// `None` stands for an entry that has not changed.
    unseen: Box<dyn Iterator<Item = Option<Change>>>,
    /// The settings in force when the reload began, with the edits so far.
    trial: Settings,
    /// Those that have passed the trial, and are not yet made.
    parts: VecDeque<Vec<Change>>,
    made: usize,
}

impl Reloads {
    pub fn deadline(&self) -> Option<Time> {
        (self.under_way.is_some() || !self.waiting.is_empty()).then_some(Time(0))
    }
}

impl Node {
    pub(in crate::node) fn begin_reload(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        file: Box<Settings>,
    ) {
        self.reloads.waiting.push_back((ticket, file));
        self.advance_reload(cx);
    }

    pub(in crate::node) fn advance_reload(&mut self, cx: &mut Context<'_>) {
        let Some(mut reload) = self.reloads.under_way.take().or_else(|| self.next_reload()) else { return };
        match self.take_step(cx, &mut reload) {
            Ok(false) => self.reloads.under_way = Some(reload),
            ended => self.gate.reply(cx, reload.ticket, ended.map(|_| Reply::Done)),
        }
    }

    fn next_reload(&mut self) -> Option<Box<Reload>> {
        let (ticket, file) = self.reloads.waiting.pop_front()?;
        let (unseen, trial) = (Box::new(file.compare_with(&self.filed).fuse()), self.settings.clone());
        Some(Box::new(Reload { ticket, unseen, trial, parts: VecDeque::new(), made: 0 }))
    }

    /// Returns whether that was the last.
    fn take_step(&mut self, cx: &mut Context<'_>, reload: &mut Reload) -> Result<bool, Refusal> {
        for _ in 0..COMPARED_AT_ONCE {
            let edit = match reload.unseen.next() {
                Some(Some(edit)) => edit,
                Some(None) => continue,
                None => return self.make_part(cx, reload),
            };
            self.try_edit(cx, &mut reload.trial, &edit)?;
            match reload.parts.back_mut().filter(|part| part.len() < EDITS_AT_ONCE) {
                Some(part) => part.push(edit),
                None => {
                    reload.parts.push_back(vec![edit]);
                    if reload.parts.len() > 1 {
                        break;
                    }
                }
            }
        }
        Ok(false)
    }

    /// It is tried again, since a command may have changed the settings meanwhile.
    fn make_part(&mut self, cx: &mut Context<'_>, reload: &mut Reload) -> Result<bool, Refusal> {
        let part = reload.parts.pop_front().unwrap_or_default();
        // Freeing the whole trial at the end would be one long step.
        for edit in &part {
            if let Change::Account(name, _) = edit {
                reload.trial.accounts.remove(name);
            }
        }
        let (made, length) = (reload.made, part.len());
        self.make_edits(cx, part).map_err(|refusal| match made {
            0 => refusal,
            _ => Refusal::Invalid(format!("the first {made} edits are in force, and no more: {refusal}")),
        })?;
        reload.made += length;
        Ok(reload.parts.is_empty())
    }
}
