//! The events that a webhook's server has not taken, in one queue for each subject, and when to try each again.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};
use tallow_engine::business::Personal;
use tallow_engine::{Address, Event as Notice};
use tallow_money::Name;
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::events::{Body, Event, Events};

const FIRST_RETRY: Duration = Duration::from_millis(500);
pub const MAX_RETRY_PAUSE: Duration = Duration::from_secs(60);

/// An event, ready to be posted.
pub struct Letter {
    pub id: String,
    pub event: Box<RawValue>,
}

/// An event that waits.
#[derive(Serialize, Deserialize)]
pub struct Parcel {
    pub id: String,
    /// Events that share it stay in order.
    pub subject: String,
    /// Where the history has it. It is read again for each try.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    row: Option<u64>,
    /// Otherwise: a notice, or an event that 0.5 or an earlier release has set aside.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    event: Option<Box<RawValue>>,
}

impl From<&Event> for Letter {
    fn from(event: &Event) -> Self {
        Self { id: event.id.clone(), event: to_raw_value(event).expect("our own types have string keys") }
    }
}

impl Parcel {
    pub async fn open(&self, events: &Events) -> io::Result<Letter> {
        match (&self.event, self.row) {
            (Some(event), _) => Ok(Letter { id: self.id.clone(), event: event.clone() }),
            (_, Some(row)) => Ok(Letter::from(&Event { id: self.id.clone(), ..events.event_at(row).await? })),
            _ => Err(io::Error::other("it was kept without its event")),
        }
    }

    /// For one of a release that did not record whose events it had.
    pub fn is_foreign_to(&self, account: Name) -> bool {
        let event: Value =
            serde_json::from_str(self.event.as_deref().map_or("null", RawValue::get)).unwrap_or_default();
        let text = |pointer| event["data"].pointer(pointer)?.as_str();
        let addressed = || text("/address")?.parse().ok().map(|address: Address| address.account);
        let named = text("/account").or(text("/order/account")).and_then(|name| name.parse().ok());
        named.or_else(addressed).is_some_and(|named| named != account)
    }
}

impl From<&Event> for Parcel {
    fn from(event: &Event) -> Self {
        let subject = match &event.body {
            Body::Notice(Notice::PeerUp { peer } | Notice::PeerDown { peer }) => format!("peer {peer}"),
            Body::Notice(Notice::HubUp { hub } | Notice::HubDown { hub }) => format!("hub {hub}"),
            _ => event.subject.as_ref().unwrap_or(&event.id).clone(),
        };
        let whole = event.row.is_none().then(|| Letter::from(event).event);
        Self { id: event.id.clone(), subject, row: event.row, event: whole }
    }
}

#[derive(Serialize, ToSchema)]
pub struct RefusedEvent {
    #[schema(value_type = Object)]
    event: Value,
    /// By itself, since the node started. An event that waits behind another of its subject has none.
    tries: u32,
    error: Option<String>,
}

impl Personal for RefusedEvent {
    fn each_detail(&mut self, visit: &mut impl FnMut(&mut String)) {
        for place in ["payer", "payee", "order/payer", "order/payee", "status/receipt/payee"] {
            let person = self.event.pointer_mut(&format!("/data/{place}")).and_then(Value::as_object_mut);
            for detail in person.into_iter().flat_map(|it| it.values_mut()) {
                if let Value::String(text) = detail {
                    visit(text);
                }
            }
        }
    }
}

#[derive(Clone)]
pub struct Entry {
    number: u64,
    parcel: Arc<Parcel>,
    tries: u32,
    error: Option<String>,
}

impl Entry {
    /// While its row cannot be read, only its id is shown.
    pub async fn view(self, events: &Events) -> RefusedEvent {
        let event = match self.parcel.open(events).await {
            Ok(letter) => serde_json::from_str(letter.event.get()).expect("it is JSON"),
            Err(_) => serde_json::json!({ "id": self.parcel.id }),
        };
        RefusedEvent { event, tries: self.tries, error: self.error }
    }
}

#[derive(Default)]
pub struct Backlog {
    queues: HashMap<String, VecDeque<Entry>>,
    /// The subjects that are not being posted, by when they are due. `None`, the first, is an untried event.
    schedule: BTreeSet<(Option<Instant>, u64, String)>,
    len: usize,
    last_number: u64,
    /// Rises whenever an event comes or goes.
    pub version: u64,
}

/// How long to wait after this many failures in a row.
pub fn pause_after(failures: u32) -> Duration {
    MAX_RETRY_PAUSE.min(FIRST_RETRY * (1 << failures.saturating_sub(1).min(16)))
}

impl FromIterator<Arc<Parcel>> for Backlog {
    fn from_iter<I: IntoIterator<Item = Arc<Parcel>>>(parcels: I) -> Self {
        let mut backlog = Self::default();
        parcels.into_iter().for_each(|parcel| backlog.push(parcel));
        backlog
    }
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn holds_up(&self, parcel: &Parcel) -> bool {
        self.queues.contains_key(&parcel.subject)
    }

    /// After a crash the cursor may give again what is here already.
    pub fn push(&mut self, parcel: Arc<Parcel>) {
        self.last_number += 1;
        if !self.holds_up(&parcel) {
            self.schedule.insert((None, self.last_number, parcel.subject.clone()));
        }
        let queue = self.queues.entry(parcel.subject.clone()).or_insert_with(|| VecDeque::with_capacity(1));
        if queue.iter().all(|entry| entry.parcel.id != parcel.id) {
            queue.push_back(Entry { number: self.last_number, parcel, tries: 0, error: None });
            (self.len, self.version) = (self.len + 1, self.version + 1);
        }
    }

    /// When the next event is due, which is `Some(None)` for one that has not been tried by itself.
    pub fn next_due(&self) -> Option<Option<Instant>> {
        self.schedule.first().map(|(due, ..)| *due)
    }

    /// Its subject is out of the schedule until [`Backlog::finish`].
    pub fn begin(&mut self) -> Option<Arc<Parcel>> {
        let (.., subject) = self.schedule.pop_first()?;
        let first = self.queues[&subject].front().map(|entry| entry.parcel.clone());
        first.or_else(|| self.queues.remove(&subject).and(None))
    }

    pub fn finish(&mut self, parcel: &Parcel, outcome: Result<(), String>) {
        let queue = self.queues.get_mut(&parcel.subject).expect("a subject stays while it is being posted");
        let mut due = None;
        match (queue.front_mut().filter(|first| first.parcel.id == parcel.id), outcome) {
            (None, _) => {}
            (Some(_), Ok(())) => {
                queue.pop_front();
                (self.len, self.version) = (self.len - 1, self.version + 1);
            }
            (Some(first), Err(error)) => {
                (first.tries, first.error) = (first.tries + 1, Some(error));
                due = Some(Instant::now() + pause_after(first.tries));
            }
        }
        match queue.front() {
            Some(first) => _ = self.schedule.insert((due, first.number, parcel.subject.clone())),
            None => _ = self.queues.remove(&parcel.subject),
        }
    }

    /// Gives up on an event, so that the next of its subject can go. A queue that this empties goes at its turn.
    pub fn discard(&mut self, id: &str) {
        for (subject, queue) in &mut self.queues {
            let Some(index) = queue.iter().position(|entry| entry.parcel.id == id) else { continue };
            queue.remove(index);
            (self.len, self.version) = (self.len - 1, self.version + 1);
            if let Some(turn) = self.schedule.iter().find(|turn| index == 0 && turn.2 == *subject).cloned() {
                self.schedule.remove(&turn);
                self.schedule.insert((None, turn.1, turn.2));
            }
        }
    }

    /// Oldest first.
    fn entries(&self) -> impl Iterator<Item = &Entry> {
        let mut entries: Vec<_> = self.queues.values().flatten().collect();
        entries.sort_unstable_by_key(|entry| entry.number);
        entries.into_iter()
    }

    pub fn parcels(&self) -> Vec<Arc<Parcel>> {
        self.entries().map(|entry| entry.parcel.clone()).collect()
    }

    pub fn oldest(&self, limit: usize) -> Vec<Entry> {
        self.entries().take(limit).cloned().collect()
    }
}
