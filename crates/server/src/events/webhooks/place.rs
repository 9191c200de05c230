//! Where a webhook keeps its cursor and its refused events: in files, or with standbys in the node's journal.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tallow_engine::{Reply, Request};
use tallow_money::Name;
use tokio::time::sleep;

use super::backlog::Parcel;
use super::files::{load, save};
use crate::events::Cursor;
use crate::runtime::NodeHandle;

const RETRY: Duration = Duration::from_millis(100);

pub struct Place {
    cursor_file: PathBuf,
    backlog_file: PathBuf,
    journal: Option<Bookmarks>,
}

/// One is the cursor. Each refused event has its own, so that a long backlog is not written again for every change.
struct Bookmarks {
    node: NodeHandle,
    prefix: String,
    /// By id: the number in its bookmark's name, which gives their order.
    numbers: HashMap<String, u64>,
}

impl Place {
    pub fn new(name: Name, folder: &Path, node: Option<NodeHandle>) -> Self {
        let [cursor_file, backlog_file] =
            ["cursor", "refused"].map(|kind| folder.join(format!("{name}.{kind}")));
        let journal =
            node.map(|node| Bookmarks { node, prefix: format!("webhook {name} "), numbers: HashMap::new() });
        Self { cursor_file, backlog_file, journal }
    }

    pub fn read_files(&self) -> anyhow::Result<(Option<Cursor>, Vec<Parcel>)> {
        Ok((load(&self.cursor_file)?, load(&self.backlog_file)?.unwrap_or_default()))
    }

    /// The journal's place, if it has one. Otherwise it is given this one, from the files or the config.
    pub async fn resume(&mut self, cursor: Cursor, parcels: &[Parcel]) -> Option<(Cursor, Vec<Parcel>)> {
        let journal = self.journal.as_mut()?;
        let found = journal.read().await;
        while found.is_none() && !journal.write(Some(cursor), Some(parcels)).await {
            sleep(RETRY).await;
        }
        found
    }

    pub async fn save_cursor(&mut self, cursor: Cursor) {
        match &mut self.journal {
            Some(journal) => journal.write(Some(cursor), None).await,
            None => save(&self.cursor_file, cursor).await,
        };
    }

    /// Says whether it worked.
    pub async fn save_backlog(&mut self, parcels: Vec<Parcel>) -> bool {
        match &mut self.journal {
            Some(journal) => journal.write(None, Some(&parcels)).await,
            None => save(&self.backlog_file, parcels).await,
        }
    }
}

impl Bookmarks {
    async fn read(&mut self) -> Option<(Cursor, Vec<Parcel>)> {
        let mut marks = self.fetch().await;
        let cursor = marks.remove(&self.cursor_name())?.parse().expect("the journal holds what we wrote");
        let read = |(name, value): (String, String)| {
            let parcel: Parcel = serde_json::from_str(&value).ok()?;
            self.numbers.insert(parcel.id.clone(), name.rsplit_once(' ')?.1.parse().ok()?);
            Some(parcel)
        };
        Some((
            cursor,
            marks.into_iter().map(read).collect::<Option<_>>().expect("the journal holds what we wrote"),
        ))
    }

    async fn fetch(&self) -> BTreeMap<String, String> {
        loop {
            match self.node.ask(Request::Bookmarks(self.prefix.clone())).await {
                Ok(Ok(Reply::Bookmarks(marks))) => return marks,
                _ => sleep(RETRY).await,
            }
        }
    }

    /// Says whether it is durable.
    async fn write(&mut self, cursor: Option<Cursor>, parcels: Option<&[Parcel]>) -> bool {
        let mut marks = Vec::from_iter(cursor.map(|cursor| (self.cursor_name(), Some(cursor.to_string()))));
        let numbers = parcels.map(|parcels| self.compare(parcels, &mut marks));
        let is_durable = matches!(self.node.ask(Request::Mark(marks)).await, Ok(Ok(_)));
        if let Some(numbers) = numbers.filter(|_| is_durable) {
            self.numbers = numbers;
        }
        is_durable
    }

    /// Adds the marks that bring the journal to these parcels, and returns their numbers.
    fn compare(&self, parcels: &[Parcel], marks: &mut Vec<(String, Option<String>)>) -> HashMap<String, u64> {
        let (mut numbers, ids) =
            (self.numbers.clone(), HashSet::<_>::from_iter(parcels.iter().map(|parcel| &parcel.id)));
        let next = numbers.values().max().map_or(0, |last| last + 1);
        marks.extend(
            numbers.extract_if(|id, _| !ids.contains(id)).map(|(_, number)| (self.name_of(number), None)),
        );
        for (number, parcel) in
            (next..).zip(parcels.iter().filter(|parcel| !self.numbers.contains_key(&parcel.id)))
        {
            numbers.insert(parcel.id.clone(), number);
            marks.push((self.name_of(number), Some(serde_json::to_string(parcel).expect("it has no maps"))));
        }
        numbers
    }

    fn cursor_name(&self) -> String {
        format!("{}cursor", self.prefix)
    }

    fn name_of(&self, number: u64) -> String {
        format!("{}refused {number:020}", self.prefix)
    }
}
