//! The hub's movements, kept in the journal's history so that memory stays flat.
//!
//! A movement is stored under its caller's idempotency key, and as a numbered line for each account.

use serde::{Deserialize, Serialize};
use tallow_journal::{Context, Entry, EntryKey, Journal};
use tallow_money::Total;
use tallow_wire::{PublicKey, encode, sha256};

use crate::{Frame, Line, Movement, MovementKey};

#[derive(Serialize)]
enum Place {
    Movement(PublicKey, MovementKey),
    Line(PublicKey, u64),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Done {
    pub movement: Movement,
    pub moved: Total,
}

impl Frame for Done {}

impl Frame for Line {}

impl Place {
    fn key(&self) -> EntryKey {
        *sha256(&encode(self)).first_chunk().expect("a hash is longer than a key")
    }

    fn load<T: Frame>(&self, journal: &mut dyn Journal) -> Option<T> {
        journal.find(&self.key()).map(|bytes| T::from_bytes(&bytes).expect("the hub reads its own history"))
    }

    fn store(&self, cx: &mut Context<'_>, value: &impl Frame) {
        let (Self::Movement(owner, _) | Self::Line(owner, _)) = self;
        let (key, owner) = (self.key(), owner.to_string());
        cx.journal.archive(Entry { key, owner, at: cx.now.wall, value: value.to_bytes() });
    }
}

pub(crate) fn find_movement(journal: &mut dyn Journal, caller: PublicKey, key: MovementKey) -> Option<Done> {
    Place::Movement(caller, key).load(journal)
}

pub(crate) fn keep_movement(cx: &mut Context<'_>, caller: PublicKey, key: MovementKey, done: &Done) {
    Place::Movement(caller, key).store(cx, done);
}

pub(crate) fn find_line(journal: &mut dyn Journal, account: PublicKey, number: u64) -> Option<Line> {
    Place::Line(account, number).load(journal)
}

pub(crate) fn keep_line(cx: &mut Context<'_>, account: PublicKey, line: &Line) {
    Place::Line(account, line.number).store(cx, line);
}
