//! A journalled map whose entries each set something aside and fall due. What is set aside follows from the entries.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use tallow_journal::{Context, EntryKey, Urgency};
use tallow_money::{Method, Name, Signed, Total};
use tallow_wire::{Now, Time, WallTime};

use crate::accounts::Accounts;
use crate::containers::timers::Timers;
use crate::recount::Recount;
use crate::store::{Party, Record};
use crate::types::history::own_account;

/// A holder has no more of a table's places than it leaves free.
const PLACES: usize = 262_144;

pub(crate) trait Entry: Clone {
    fn record(key: EntryKey, entry: Option<Self>) -> Record<'static>;
    fn share(&self) -> Share;
    fn due(&self) -> Option<WallTime>;
}

/// What one entry sets aside.
#[derive(Clone, Copy)]
pub(crate) struct Share {
    pub holder: Party,
    pub balance: (Name, Method),
    /// Of that balance, and of the room under its ceiling.
    pub reserved: Total,
    pub room: Total,
    /// Of the node's own account, so that no other return spends it.
    pub apart: Total,
    pub cover: Total,
    pub gain: Signed,
}

#[derive(Debug)]
pub(crate) struct Table<T> {
    slots: BTreeMap<EntryKey, Slot<T>>,
    places: BTreeMap<Party, usize>,
    /// The room that each holder has under each ceiling, beyond the money that it has brought.
    promised: BTreeMap<(Party, (Name, Method)), Total>,
    timers: Timers<EntryKey>,
}

#[derive(Debug)]
struct Slot<T> {
    entry: T,
    /// When this run first had it.
    since: Time,
    due: Option<Time>,
    /// A pending payment sets aside what it stands for.
    is_lent: bool,
}

impl Share {
    pub fn of(account: Name, method: Method) -> Self {
        let (reserved, room, apart, cover, gain) = Default::default();
        Self {
            holder: Party::Account(account, method),
            balance: (account, method),
            reserved,
            room,
            apart,
            cover,
            gain,
        }
    }

    fn apply(&self, accounts: &mut Accounts, with: fn(&mut Total, Total)) {
        let (account, method) = self.balance;
        for (account, reserved, room) in
            [(account, self.reserved, self.room), (own_account(), self.apart, Total::ZERO)]
        {
            if reserved + room > Total::ZERO {
                let under_way = accounts.under_way_mut(account, method);
                with(&mut under_way.reserved, reserved);
                with(&mut under_way.awaited, room);
            }
        }
    }
}

impl<T> Default for Table<T> {
    fn default() -> Self {
        Self {
            slots: BTreeMap::new(),
            places: BTreeMap::new(),
            promised: BTreeMap::new(),
            timers: Timers::default(),
        }
    }
}

impl<T: Entry> Table<T> {
    pub fn get(&self, key: &EntryKey) -> Option<&T> {
        self.slots.get(key).map(|slot| &slot.entry)
    }

    pub fn after(&self, key: Option<EntryKey>) -> impl Iterator<Item = (EntryKey, &T)> {
        self.slots.range((key.map_or(Unbounded, Excluded), Unbounded)).map(|(key, slot)| (*key, &slot.entry))
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn is_lent(&self, key: &EntryKey) -> bool {
        self.slots[key].is_lent
    }

    pub fn since(&self, key: &EntryKey) -> Time {
        self.slots[key].since
    }

    pub fn has_place(&self, holder: Party) -> bool {
        self.crowd(holder) < PLACES
    }

    /// All entries, with the holder's counted twice.
    pub fn crowd(&self, holder: Party) -> usize {
        self.places.get(&holder).copied().unwrap_or(0) + self.slots.len()
    }

    pub fn promised(&self, holder: Party, balance: (Name, Method)) -> Total {
        self.promised.get(&(holder, balance)).copied().unwrap_or_default()
    }

    fn set_promised(&mut self, holder: Party, balance: (Name, Method), room: Total) {
        match room {
            Total::ZERO => self.promised.remove(&(holder, balance)),
            _ => self.promised.insert((holder, balance), room),
        };
    }

    pub fn put(&mut self, cx: &mut Context<'_>, accounts: &mut Accounts, key: EntryKey, entry: T) {
        T::record(key, Some(entry.clone())).append(cx, Urgency::Now);
        let since = self.slots.get(&key).map_or(cx.now.time, |slot| slot.since);
        self.lend(accounts, key);
        self.replay(key, Some(entry));
        self.slots.entry(key).and_modify(|slot| slot.since = since);
        self.take_back(cx.now, accounts, key);
    }

    pub fn remove(&mut self, cx: &mut Context<'_>, accounts: &mut Accounts, key: EntryKey) -> Option<T> {
        let entry = self.get(&key)?.clone();
        T::record(key, None).append(cx, Urgency::Now);
        self.lend(accounts, key);
        self.replay(key, None);
        Some(entry)
    }

    /// Until it is taken back, it sets nothing aside and is never due.
    pub fn lend(&mut self, accounts: &mut Accounts, key: EntryKey) {
        if let Some(slot) = self.slots.get_mut(&key).filter(|slot| !slot.is_lent) {
            let share = slot.entry.share();
            share.apply(accounts, |sum, part| *sum -= part);
            accounts.budgets.release(share.balance, share.cover, share.gain);
            self.timers.reset(&mut slot.due, None, key);
            slot.is_lent = true;
        }
    }

    pub fn take_back(&mut self, now: Now, accounts: &mut Accounts, key: EntryKey) {
        if let Some(slot) = self.slots.get_mut(&key).filter(|slot| slot.is_lent) {
            let share = slot.entry.share();
            share.apply(accounts, |sum, part| *sum += part);
            accounts.budgets.reserve(share.balance, share.cover, share.gain);
            self.timers.reset(&mut slot.due, slot.entry.due().map(|due| now.time + due.since(now.wall)), key);
            slot.is_lent = false;
        }
    }

    pub fn put_off(&mut self, key: EntryKey, until: Time) {
        if let Some(slot) = self.slots.get_mut(&key) {
            self.timers.reset(&mut slot.due, Some(until), key);
        }
    }

    /// One whose time has come already is left as it is.
    pub fn end_pause(&mut self, now: Time, key: EntryKey) {
        if self.slots.get(&key).is_some_and(|slot| slot.due > Some(now)) {
            self.put_off(key, now);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timers.next()
    }

    pub fn pop_due(&mut self, now: Time) -> Option<EntryKey> {
        self.timers.pop_due(now)
    }

    pub fn replay(&mut self, key: EntryKey, entry: Option<T>) {
        if let Some(Share { holder, balance, room, apart, .. }) =
            self.slots.remove(&key).map(|old| old.entry.share())
        {
            self.set_promised(holder, balance, self.promised(holder, balance) - room.saturating_sub(apart));
            let left = self.places.remove(&holder).expect("it had a place") - 1;
            self.places.extend((left > 0).then_some((holder, left)));
        }
        if let Some(entry) = entry {
            let Share { holder, balance, room, apart, .. } = entry.share();
            self.set_promised(holder, balance, self.promised(holder, balance) + room.saturating_sub(apart));
            *self.places.entry(holder).or_default() += 1;
            self.slots.insert(key, Slot { entry, since: Time(0), due: None, is_lent: true });
        }
    }

    pub fn start(&mut self, now: Now, accounts: &mut Accounts) {
        self.slots.values_mut().for_each(|slot| slot.since = now.time);
        for key in Vec::from_iter(self.slots.keys().copied()) {
            self.take_back(now, accounts, key);
        }
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record<'static>> {
        self.after(None).map(|(key, entry)| T::record(key, Some(entry.clone())))
    }

    pub fn recount(&self, sums: &mut Recount) {
        for share in self.slots.values().filter(|slot| !slot.is_lent).map(|slot| slot.entry.share()) {
            let claims = sums.accounts.entry(share.balance).or_default();
            (claims.reserved, claims.awaited) =
                (claims.reserved + share.reserved, claims.awaited + share.room);
            sums.accounts.entry((own_account(), share.balance.1)).or_default().reserved += share.apart;
            *sums.covers.entry(share.balance).or_default() += share.cover;
        }
    }
}
