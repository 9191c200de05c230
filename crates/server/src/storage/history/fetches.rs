//! Lookups that other threads make for the logic, and what they have lately found.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant};

use tallow_journal::{Entry, EntryKey, Whereabouts, is_damage};
use tallow_net::Crew;

use super::reach::{Reach, needed};
use super::{HistoryReader, Stretch, lock};

const MAX_KEPT: usize = 65_536;
/// So long, all who waited hear of a failure. Then it is tried again.
const FAILURE_SHOWS: Duration = Duration::from_secs(1);

/// Apart, so that a store that hangs holds up no read of the disk. Their threads come and go with the work.
static FOR_DISK: Crew = Crew::new("history-fetch", 8);
static FOR_STORE: Crew = Crew::new("history-fetch", 16);

#[derive(Default)]
pub struct Fetches {
    /// A lookup follows its fetch at once, and need not look again.
    last: Option<(EntryKey, Option<Vec<u8>>)>,
    known: HashMap<EntryKey, Arc<Mutex<Fetch>>>,
    /// Oldest first.
    order: VecDeque<EntryKey>,
    /// By their places. Each is set once it has come, or to when it failed.
    stretches: HashMap<u64, Arc<OnceLock<Result<Stretch, Instant>>>>,
}

enum Fetch {
    From(Whereabouts),
    Done(Option<Vec<u8>>),
    Failed(Instant),
}

impl Fetches {
    pub fn fetch(&mut self, history: &HistoryReader, key: &EntryKey, waits_for: Whereabouts) -> Whereabouts {
        if self.last.as_ref().is_some_and(|(last, _)| last == key) {
            return Whereabouts::AtHand;
        }
        match self.known.get(key).map(|fetch| lock(fetch)).as_deref() {
            Some(Fetch::From(Whereabouts::OnDisk)) if waits_for == Whereabouts::OnDisk => {}
            Some(Fetch::From(place)) => return *place,
            Some(Fetch::Done(_)) => return Whereabouts::AtHand,
            Some(Fetch::Failed(at)) if at.elapsed() < FAILURE_SHOWS => return Whereabouts::OutOfReach,
            _ => {}
        }
        let found = history.find_within(key, Reach(waits_for));
        let Some(place) = found.as_ref().err().and_then(needed) else {
            // The lookup meets any other error again, and stops the process.
            self.last = found.ok().map(|found| (*key, found.map(|entry| entry.value)));
            return Whereabouts::AtHand;
        };
        if self.order.len() == MAX_KEPT {
            self.order.pop_front().and_then(|oldest| self.known.remove(&oldest));
        }
        let fetch = Arc::new(Mutex::new(Fetch::From(place)));
        send_for(history.clone(), *key, place, Arc::downgrade(&fetch));
        self.known.insert(*key, fetch);
        self.order.push_back(*key);
        place
    }

    pub fn find(&self, key: &EntryKey) -> Option<Option<Vec<u8>>> {
        if let Some((_, value)) = self.last.as_ref().filter(|(last, _)| last == key) {
            return Some(value.clone());
        }
        if let Fetch::Done(value) = &*lock(self.known.get(key)?) { Some(value.clone()) } else { None }
    }

    /// Returns whether it has come.
    pub fn fetch_stretch(&mut self, history: &HistoryReader, place: u64) -> bool {
        match self.stretches.get(&place).map(|it| it.get()) {
            Some(Some(Err(at))) if at.elapsed() >= FAILURE_SHOWS => {}
            Some(outcome) => return outcome.is_some_and(Result::is_ok),
            None => {}
        }
        let (history, outcome) = (history.clone(), Arc::new(OnceLock::new()));
        self.stretches.insert(place, outcome.clone());
        let fetched = outcome.clone();
        let sent = FOR_STORE.run(move || {
            fetched.set(history.after(place, None).map_err(|_| Instant::now())).ok();
            history.shared.surroundings.waker.wake_by_ref();
        });
        sent.unwrap_or_else(|_| _ = outcome.set(Err(Instant::now())));
        false
    }

    pub fn take_stretch(&mut self, place: u64) -> Option<Stretch> {
        self.stretches.remove(&place)?.get()?.clone().ok()
    }

    /// These outdate what was found under their keys, or is being looked for.
    pub fn forget(&mut self, entries: &[Entry]) {
        self.last = None;
        if !self.known.is_empty() {
            entries.iter().for_each(|entry| drop(self.known.remove(&entry.key)));
        }
    }
}

fn send_for(history: HistoryReader, key: EntryKey, place: Whereabouts, fetch: Weak<Mutex<Fetch>>) {
    let pool = if place == Whereabouts::OnDisk { &FOR_DISK } else { &FOR_STORE };
    let (unsent, waker) = (fetch.clone(), history.shared.surroundings.waker.clone());
    let sent = pool.run(move || {
        let Some(state) = fetch.upgrade() else { return };
        let found = history.find_within(&key, Reach(place));
        let further = found.as_ref().err().and_then(needed);
        *lock(&state) = match (found, further) {
            (Ok(found), _) => Fetch::Done(found.map(|entry| entry.value)),
            (_, Some(further)) => Fetch::From(further),
            (Err(error), _) if place == Whereabouts::OnDisk || is_damage(&error) => {
                Fetch::From(Whereabouts::AtHand)
            }
            (Err(_), _) => Fetch::Failed(Instant::now()),
        };
        history.shared.surroundings.waker.wake_by_ref();
        further.into_iter().for_each(|further| send_for(history.clone(), key, further, fetch.clone()));
    });
    // Without a thread the logic reads the disk itself, and the store is out of reach.
    if let (Err(_), Some(state)) = (sent, unsent.upgrade()) {
        *lock(&state) = if place == Whereabouts::OnDisk {
            Fetch::From(Whereabouts::AtHand)
        } else {
            Fetch::Failed(Instant::now())
        };
        waker.wake();
    }
}
