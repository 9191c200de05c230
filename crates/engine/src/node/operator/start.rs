//! What a start, and so a takeover, makes of the settings file that it finds.
//!
//! It applies the file's edits, as a reload does. A file that is fresh or comes from a backup has none, and only adds
//! the entries that the node never had.

use std::cell::Cell;
use std::collections::BTreeSet;

use tallow_journal::memory::Bench;
use tallow_journal::{Context, Entry, Lookup, Machine};
use tallow_wire::{Endpoint, Malformed, TokenHash, WallTime};
use tracing::subscriber::{NoSubscriber, with_default};

use super::file::{old_token, record_edits};
use super::sifting::{Sifted, Sifting};
use super::traces::{ApiTokenRow, Trace, dropped_tokens, unknown_tokens};
use crate::business::Tokens;
use crate::node::Node;
use crate::request::Refusal;
use crate::settings::{Change, Edit, PRESENCE, Place, Settings, SettingsFile, TOKEN};
use crate::store::{ClosedAccounts, Memo, Record};

/// Gives the file as it is now, if that has changed.
pub type Reread = Box<dyn FnOnce() -> Option<SettingsFile>>;

/// The file of a node that has not started.
pub(crate) struct Unapplied {
    file: SettingsFile,
    reread: Option<Reread>,
    /// A file that does not fit stops a process at once. It never stops one that others have since come to count on.
    was_tried: Cell<bool>,
    /// As far as the history has shown them. A standby answers some requests, and must refuse these.
    revoked: Vec<TokenHash>,
    /// And these, which its start would revoke.
    doubted: Vec<TokenHash>,
    is_api_told: bool,
}

impl Unapplied {
    pub fn new(file: SettingsFile) -> Self {
        Self {
            file,
            reread: None,
            was_tried: false.into(),
            revoked: Vec::new(),
            doubted: Vec::new(),
            is_api_told: true,
        }
    }

    pub fn read_tokens(&mut self, history: &mut Lookup<'_>) {
        let Ok(Some(row)) = Memo::<ApiTokenRow>::new(Trace::ApiTokens.key()).look_up(history) else { return };
        // Each is added at the end, so an older row ends in one that is known.
        let is_newer = row.0.last().is_some_and(|last| !self.revoked.contains(last));
        if !is_newer && row.0 != self.revoked {
            return;
        }
        let mut doubted = unknown_tokens(&self.file, &row);
        doubted.retain(|_| history(&Trace::UnrecordedApiTokens.key()).is_some());
        doubted.extend(dropped_tokens(&self.file, &row.0));
        if is_newer || doubted != self.doubted {
            (self.revoked, self.doubted, self.is_api_told) = (row.0, doubted, false);
        }
    }

    pub fn take_tokens(&mut self) -> Option<Tokens> {
        if std::mem::replace(&mut self.is_api_told, true) {
            return None;
        }
        let mut tokens = Tokens::default();
        tokens.revoked = [&self.revoked[..], &self.doubted].concat();
        Some(tokens)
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
        // A start must be able to read this too.
        Memo::<ApiTokenRow>::new(Trace::ApiTokens.key()).look_up(history)?;
        let untried = self.unapplied.as_ref().filter(|it| !it.was_tried.get());
        let Some(Unapplied { file, was_tried, .. }) = untried else { return Ok(()) };
        if file.settings != filed || !file.stamps.trails.is_empty() {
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
        let Some(Unapplied { file, reread, was_tried, .. }) = self.unapplied.take() else { return };
        let file = reread.and_then(|reread| reread()).unwrap_or(file);
        let (trails, is_first_config) = (file.stamps.trails.clone(), self.filed == Settings::default());
        let mut sifting = self.begin_sifting(cx, file, is_of_first_format);
        let written =
            trails.iter().filter(|(_, trail)| trail[0].0.is_empty()).map(|(place, _)| place).collect();
        let added = if sifting.is_whole { Ok(()) } else { self.take_additions(cx, &sifting, &written) };
        let mut edits = Vec::new();
        loop {
            match self.sift(cx, &mut sifting) {
                // A node must be able to start from an old config.
                Sifted::Edit(edit) if self.revives_token(cx, &edit) => {
                    tracing::error!("{}", old_token(&edit))
                }
                Sifted::Edit(edit) => edits.push(edit),
                Sifted::Nothing => {}
                Sifted::End => break,
            }
        }
        let edited = self.make_edits(cx, &sifting, &edits);
        self.seek_hubs(cx, &sifting.file);
        if edited.is_ok() {
            record_edits(cx, if is_first_config { &[] } else { &edits });
            self.end_filing(&sifting, &sifting.file.changes_since(&self.filed));
        }
        match edited.and(added) {
            Err(refusal) if was_tried.get() => {
                tracing::error!(%refusal, "the config's edits are not all in force")
            }
            Err(refusal) => self.halted = Some(format!("the settings file cannot be applied: {refusal}")),
            Ok(()) => {}
        }
    }

    /// Nothing says whether a restored journal or its file has the later address of a hub that the start waits for.
    /// So one that the journal has not seen in the file is dialled too. Only the hub can answer with its key.
    fn seek_hubs(&self, cx: &mut Context<'_>, file: &Settings) {
        for name in self.funding.awaited_hubs() {
            let [known, filed, found] = [&self.settings, &self.filed, file].map(|it| it.hubs.get(&name));
            if let Some((hub, new)) = known.zip(found).filter(|_| found != known && found != filed)
                && new.key == hub.key
            {
                cx.net.keep(&Endpoint { key: hub.key, address: format!("{},{}", hub.address, new.address) });
            }
        }
    }

    /// Adds the entries that the node never had, but for those that an edit has `written`. Gives the first refusal.
    fn take_additions(
        &mut self,
        cx: &mut Context<'_>,
        sifting: &Sifting,
        written: &BTreeSet<&Place>,
    ) -> Result<(), Refusal> {
        let (mut made, mut taken) = (Vec::new(), Ok(()));
        for entry in sifting.file.changes_since(&self.filed) {
            if !written.contains(&entry.at()) && self.never_had(cx, &entry) {
                // A peer then comes with its lanes.
                let edit = [Edit { entry, fields: !(1 << PRESENCE) }];
                taken = taken.and(self.make_edits(cx, sifting, &edit).map(|()| made.extend(edit)));
            }
        }
        record_edits(cx, &made);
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
    let always = [Trace::Filings, Trace::ApiTokens, Trace::UnrecordedApiTokens];
    let (mut keys, mut rows) = (Vec::from(always.map(Trace::key)), Vec::new());
    let differing = file.settings.changes_since(filed).into_iter().map(|entry| (entry.at(), &[][..]));
    for (place, trail) in
        differing.chain(file.stamps.trails.iter().map(|(place, trail)| (place.clone(), &trail[..])))
    {
        keys.push(Trace::Former(&place).key());
        match place {
            Place::Hub(name) => keys.push(Trace::RemovedHub(name).key()),
            Place::Peer(name) => keys.push(Trace::RemovedPeer(name).key()),
            Place::Account(name) => {
                let now = file.settings.entry(&place).marks();
                let tokens =
                    trail.iter().map(|(marks, _)| marks).chain([&now]).filter_map(|it| it.get(TOKEN));
                keys.extend(
                    tokens
                        .map(|token| Trace::Token(name, *token))
                        .chain([Trace::Closed(name)])
                        .map(Trace::key),
                );
                rows.extend(ClosedAccounts::entry(history, name));
            }
            _ => {}
        }
    }
    let row = |key| Some(Entry { key, owner: String::new(), at: WallTime(0), value: history(&key)? });
    rows.extend(keys.into_iter().filter_map(row));
    rows
}
