//! Applies a new version of the settings file to a running node, a part in each round, so that no payment waits for it.
//!
//! All its edits are found and tried before any is made. Up to [`EDITS_AT_ONCE`] are then made in one commit.
//! Commands that change the settings wait until the last is made, so that none can spoil what was tried.

use std::collections::VecDeque;

use tallow_journal::Context;
use tallow_wire::Time;

use super::file::record_edits;
use super::sifting::{Sifted, Sifting};
use crate::business;
use crate::node::{Engine, Node};
use crate::request::{Refusal, Reply, Request, Ticket};
use crate::settings::{Change, Edit, Settings, SettingsFile, Taken};

const EDITS_AT_ONCE: usize = 512;
const SIFTED_AT_ONCE: usize = 1024;
const COMPARED_AT_ONCE: usize = 4096;

#[derive(Default)]
pub(crate) struct Reloads {
    under_way: Option<Box<Reload>>,
    waiting: VecDeque<(Ticket, Request)>,
    /// Of the last config that a start or a reload took whole.
    pub taken: Option<Taken>,
}

struct Reload {
    ticket: Ticket,
    sifting: Sifting,
    /// The settings in force when the reload began, with the edits so far.
    trial: Settings,
    /// Those that have passed the trial, and are not yet made.
    parts: VecDeque<Vec<Edit>>,
    made: usize,
    /// After the last edit: the entries that are yet to be compared with the journal's copy, and those that differ.
    uncompared: Option<Box<dyn Iterator<Item = Option<Change>>>>,
    differences: Vec<Change>,
}

impl Reloads {
    pub fn deadline(&self) -> Option<Time> {
        self.under_way.is_some().then_some(Time(0))
    }

    /// Gives the request back, unless it must wait.
    pub fn let_pass(&mut self, ticket: Ticket, request: Request) -> Option<Request> {
        use business::Request::{ReplaceToken, RetireHub, SetAccount, SetFee};
        let may_conflict = matches!(
            request,
            Request::Change(_)
                | Request::LearnRoute(..)
                | Request::Reopen(..)
                | Request::Reload(_)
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
    pub(in crate::node) fn begin_reload(&mut self, cx: &mut Context<'_>, ticket: Ticket, file: SettingsFile) {
        let (sifting, trial) = (self.begin_sifting(cx, file, false), self.settings.clone());
        let (parts, made, uncompared, differences) = Default::default();
        let reload = Reload { ticket, sifting, trial, parts, made, uncompared, differences };
        self.take_turn_of(cx, Box::new(reload));
    }

    pub(in crate::node) fn advance_reload(&mut self, cx: &mut Context<'_>) {
        if let Some(reload) = self.reloads.under_way.take() {
            self.take_turn_of(cx, reload);
        }
        while self.reloads.under_way.is_none()
            && let Some((ticket, request)) = self.reloads.waiting.pop_front()
        {
            self.request(cx, ticket, request);
        }
    }

    fn take_turn_of(&mut self, cx: &mut Context<'_>, mut reload: Box<Reload>) {
        match self.take_step(cx, &mut reload) {
            Ok(false) => self.reloads.under_way = Some(reload),
            ended => self.gate.reply(cx, reload.ticket, ended.map(|_| Reply::Done)),
        }
    }

    /// Returns whether that was the last.
    fn take_step(&mut self, cx: &mut Context<'_>, reload: &mut Reload) -> Result<bool, Refusal> {
        if reload.uncompared.is_some() {
            return Ok(self.compare_part(reload));
        }
        for _ in 0..SIFTED_AT_ONCE {
            let edit = match self.sift(cx, &mut reload.sifting) {
                Sifted::Edit(edit) => edit,
                Sifted::Nothing => continue,
                Sifted::End => return self.make_part(cx, reload),
            };
            self.try_edit(cx, &mut reload.trial, &reload.sifting.file, &edit)?;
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

    /// It is tried again, since a hub may have said meanwhile what it keeps.
    fn make_part(&mut self, cx: &mut Context<'_>, reload: &mut Reload) -> Result<bool, Refusal> {
        let part = reload.parts.pop_front().unwrap_or_default();
        // Freeing the whole trial at the end would be one long step.
        for edit in &part {
            if let Change::Account(name, _) = &edit.entry {
                reload.trial.accounts.remove(name);
            }
        }
        let (made, length) = (reload.made, part.len());
        self.make_edits(cx, &reload.sifting, &part).map_err(|refusal| match made {
            0 => refusal,
            _ => Refusal::Invalid(format!("the first {made} edits are in force, and no more: {refusal}")),
        })?;
        record_edits(cx, &part);
        reload.made += length;
        if reload.parts.is_empty() {
            reload.uncompared = Some(Box::new(reload.sifting.file.compare_with(&self.filed).fuse()));
        }
        Ok(reload.parts.is_empty() && self.compare_part(reload))
    }

    /// Returns whether that was the last.
    fn compare_part(&mut self, reload: &mut Reload) -> bool {
        let part: Vec<_> = reload.uncompared.iter_mut().flatten().take(COMPARED_AT_ONCE).collect();
        let is_last = part.len() < COMPARED_AT_ONCE;
        reload.differences.extend(part.into_iter().flatten());
        if is_last {
            self.end_filing(&reload.sifting, &reload.differences);
        }
        is_last
    }
}
