//! The packets that ILP clients may have taken without being paid.
//!
//! None may be dropped, and one outage can leave any number. So they are rows of the history, which have no owner. Those
//! that wait for the operator are linked in a list.

use tallow_journal::{Context, Entry, EntryKey, Urgency};
use tallow_money::{Amount, Method, Name, Round};
use tallow_wire::{WallTime, sha256, with_encoded};

use super::codec::{read_whole, with_written};
use super::{Handed, Memo, Party, Record, entry_key};
use crate::business::Id;
use crate::frame::{BundleId, PacketId};
use crate::types::history::own_account;

#[derive(Clone, Debug)]
pub(crate) struct Unpaid {
    pub id: Id,
    pub account: Name,
    pub method: Method,
    /// What the client was given.
    pub amount: Amount,
    /// What the client has yet to be paid, if it took the packet.
    pub due: Amount,
    /// What the operator has paid for it, and its sender has not.
    pub advanced: Amount,
    pub condition: [u8; 32],
    pub destination: String,
    pub expires: WallTime,
    /// Each lane or account whose copy an outage of this node lost, and what it would have paid.
    pub outages: Vec<(Party, Amount)>,
    /// Its client has said that it did not take it. So it is owed only what a sender brings, and is not listed.
    pub is_rejected: bool,
    /// Its neighbours in the list, or those that it last had.
    pub older: Option<Id>,
    pub newer: Option<Id>,
}

/// The rows that wait for the operator.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct UnpaidList {
    pub oldest: Option<Id>,
    pub newest: Option<Id>,
    pub count: usize,
}

impl Unpaid {
    pub fn new(bundle: BundleId, handed: &Handed) -> Self {
        let Handed { account, method, amount, condition, expires, .. } = *handed;
        let id = if handed.is_once {
            Self::id_of(PacketId::of(&condition), &handed.destination)
        } else {
            // A peer can use a bundle's id again, and a client its condition.
            hashed(&(bundle, condition, expires))
        };
        let (destination, advanced, older, newer) = (handed.destination.clone(), Amount::ZERO, None, None);
        Self {
            id,
            account,
            method,
            amount,
            due: amount,
            advanced,
            condition,
            destination,
            expires,
            outages: Vec::new(),
            is_rejected: false,
            older,
            newer,
        }
    }

    /// Of a packet that is given only once. Its sender names it so.
    pub fn id_of(packet: PacketId, destination: &str) -> Id {
        hashed(&("once", packet, destination))
    }

    pub fn find(cx: &mut Context<'_>, id: Id) -> Option<Self> {
        cx.journal.find(&key_of(id)).map(|value| read_whole(&value).expect("the history holds what we wrote"))
    }

    /// The copies that came without the mark of a packet that is given only once.
    pub fn find_unmarked(cx: &mut Context<'_>, packet: PacketId, destination: &str) -> Option<Self> {
        let id = row_of_unmarked(packet, destination).find(cx)?;
        Self::find(cx, id)
    }

    /// Lets its sender find it.
    pub fn note_unmarked(&self, cx: &mut Context<'_>) {
        row_of_unmarked(PacketId::of(&self.condition), &self.destination).write(cx, &self.id);
    }

    /// Takes over what is left of an earlier copy's row. This one must be new.
    pub fn add(&mut self, old: &Self) {
        let sum = |a: Amount, b: Amount| (a.total() + b).saturating_amount();
        (self.amount, self.due, self.advanced) =
            (sum(self.amount, old.due), sum(self.due, old.due), old.advanced);
        for &(from, _) in old.outages.iter().filter(|_| old.due > Amount::ZERO) {
            match self.outages.iter_mut().find(|(party, _)| *party == from) {
                Some((_, taken)) => *taken = sum(*taken, old.lost_in_outage(from)),
                None => self.outages.push((from, old.lost_in_outage(from))),
            }
        }
    }

    pub fn is_listed(&self) -> bool {
        self.due > Amount::ZERO && !self.is_rejected
    }

    /// What is still unpaid of the sender's part in [`Self::outages`], in its own method.
    pub fn lost_in_outage(&self, from: Party) -> Amount {
        let own = self.outages.iter().find(|(party, _)| *party == from);
        own.map_or(Amount::ZERO, |(_, taken)| taken.share(self.due, self.amount, Round::Up))
    }

    fn write(&self, cx: &mut Context<'_>) {
        let value = with_written(self, <[u8]>::to_vec);
        cx.journal.archive(Entry { key: key_of(self.id), owner: String::new(), at: cx.now.wall, value });
    }
}

impl UnpaidList {
    /// Writes the row, which joins the list or leaves it by [`Unpaid::is_listed`].
    pub fn put(&mut self, cx: &mut Context<'_>, mut row: Unpaid) {
        let listed = Unpaid::find(cx, row.id).filter(Unpaid::is_listed);
        (row.older, row.newer) = listed.as_ref().map_or((self.newest, None), |old| (old.older, old.newer));
        match (listed.is_some(), row.is_listed()) {
            (false, true) => {
                self.link(cx, row.older, Some(row.id), None, Some(row.id));
                self.count += 1;
            }
            (true, false) => {
                self.link(cx, row.older, row.newer, row.newer, row.older);
                self.count = self.count.saturating_sub(1);
            }
            _ => {}
        }
        row.write(cx);
        Record::Unpaid(*self).append(cx, Urgency::Now);
    }

    /// Gives `older` its `next`, and `newer` its `previous`. Where there is no such row, the list's end takes it.
    fn link(
        &mut self,
        cx: &mut Context<'_>,
        older: Option<Id>,
        next: Option<Id>,
        newer: Option<Id>,
        previous: Option<Id>,
    ) {
        match older.and_then(|id| Unpaid::find(cx, id)) {
            Some(row) => Unpaid { newer: next, ..row }.write(cx),
            None => self.oldest = next,
        }
        match newer.and_then(|id| Unpaid::find(cx, id)) {
            Some(row) => Unpaid { older: previous, ..row }.write(cx),
            None => self.newest = previous,
        }
    }
}

fn hashed(name: &impl serde::Serialize) -> Id {
    Id { bytes: *with_encoded(name, sha256).first_chunk().expect("32 bytes hold 16") }
}

fn row_of_unmarked(packet: PacketId, destination: &str) -> Memo<Id> {
    Memo::new(key_of(hashed(&("unmarked", packet, destination))))
}

fn key_of(id: Id) -> EntryKey {
    entry_key("unpaid", own_account(), &id.to_string())
}
