//! Applies a new version of the settings file to a running node, a part in each round, so that no payment waits for it.
//!
//! All its edits are found and tried before any is made. Up to [`EDITS_AT_ONCE`] are then made in one commit.
//! Commands that change the settings wait until the last is made, so that none can spoil what was tried.

use std::collections::VecDeque;

use tallow_journal::Context;
use tallow_wire::Time;

use super::file::REVOKED_API_TOKEN;
use super::traces::Filing;
use crate::business;
use crate::node::{Engine, Node};
use crate::request::{Refusal, Reply, Request, Ticket};
use crate::settings::{Change, Settings, SettingsFile, Stamp};

const EDITS_AT_ONCE: usize = 512;
const COMPARED_AT_ONCE: usize = 4096;

#[derive(Default)]
pub(crate) struct Reloads {
    under_way: Option<Box<Reload>>,
    waiting: VecDeque<(Ticket, Request)>,
}

struct Reload {
    ticket: Ticket,
    stamp: Stamp,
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
        self.under_way.is_some().then_some(Time(0))
    }

    /// Gives the request back, unless it must wait.
    pub fn let_pass(&mut self, ticket: Ticket, request: Request) -> Option<Request> {
        use business::Request::{ReplaceToken, RetireHub, SetAccount, SetFee};
        let may_conflict = matches!(
            request,
            Request::Change(_)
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
        // A token that has leaked must not share the fate of other edits.
        if !self.take_api_tokens(cx, &file) {
            return self.gate.reply(cx, ticket, Err(Refusal::Invalid(REVOKED_API_TOKEN.into())));
        }
        let (unseen, trial) =
            (Box::new(file.settings.compare_with(&self.filed).fuse()), self.settings.clone());
        let reload = Reload { ticket, stamp: file.stamp, unseen, trial, parts: VecDeque::new(), made: 0 };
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

    /// It is tried again, since a hub may have said meanwhile what it keeps.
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
        Filing::note(cx, &reload.stamp, true);
        reload.made += length;
        Ok(reload.parts.is_empty())
    }
}
