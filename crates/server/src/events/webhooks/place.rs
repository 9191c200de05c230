//! Where a webhook keeps its cursor and its refused events: in the node's journal, so that a standby has them.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tallow_engine::{Reply, Request, Webhook};
use tallow_money::Name;
use tokio::time::sleep;

use super::backlog::Parcel;
use super::files::load;
use crate::events::Cursor;
use crate::runtime::NodeHandle;

const RETRY: Duration = Duration::from_millis(100);

/// Bookmarks say whose events they are, the cursor, and until its first delivery where it began. Each refused event has
/// its own, so that a long backlog is not written again for every change.
pub struct Place {
    node: NodeHandle,
    prefix: String,
    account: Option<Name>,
    /// In which format version 2 kept the cursor and the refused events of a node without standbys.
    files: [PathBuf; 2],
    /// By id: the number in its bookmark's name, which gives their order.
    numbers: HashMap<String, u64>,
}

impl Place {
    pub fn new(name: Name, account: Option<Name>, folder: &Path, node: NodeHandle) -> Self {
        let files = ["cursor", "refused"].map(|kind| folder.join(format!("{name}.{kind}")));
        Self { node, prefix: Webhook::bookmarks_of(name), account, files, numbers: HashMap::new() }
    }

    /// Where the webhook was. One that is new, has delivered nothing, or has been given another account, begins `after`.
    pub async fn resume(&mut self, after: Cursor) -> (Cursor, Vec<Arc<Parcel>>) {
        let place = self.find_or_begin(after).await;
        // The journal has it now, and a later webhook of this name must not find them.
        self.files.iter().for_each(|file| _ = std::fs::remove_file(file));
        place
    }

    async fn find_or_begin(&mut self, after: Cursor) -> (Cursor, Vec<Arc<Parcel>>) {
        let mut marks = self.fetch().await;
        let account = marks.remove(&self.account_name());
        let has_new_start = marks.remove(&self.start_name()).is_some_and(|start| start != after.to_string());
        let found = self.read(marks).filter(|_| !has_new_start);
        let (cursor, mut parcels) = match (account, found) {
            (Some(account), Some(found)) if account == self.account_text() => return found,
            (Some(_), _) => (after, Vec::new()),
            (None, found) => found.or_else(|| self.read_files()).unwrap_or((after, Vec::new())),
        };
        parcels.retain(|parcel| self.account.is_none_or(|account| !parcel.is_foreign_to(account)));
        let origin = vec![
            (self.account_name(), Some(self.account_text())),
            (self.start_name(), Some(after.to_string())),
        ];
        while !self.write_with(origin.clone(), Some(cursor), Some(&parcels)).await {
            sleep(RETRY).await;
        }
        (cursor, parcels)
    }

    fn read_files(&self) -> Option<(Cursor, Vec<Arc<Parcel>>)> {
        let [cursor, refused] = &self.files;
        // Without its refused events, the cursor would skip them.
        let parcels: Vec<Parcel> = if refused.exists() { load(refused)? } else { Vec::new() };
        Some((load(cursor)?, parcels.into_iter().map(Arc::new).collect()))
    }

    fn read(&mut self, mut marks: BTreeMap<String, String>) -> Option<(Cursor, Vec<Arc<Parcel>>)> {
        let cursor = marks.remove(&self.cursor_name())?.parse().expect("the journal holds what we wrote");
        let read = |(name, value): (String, String)| {
            let parcel: Parcel = serde_json::from_str(&value).ok()?;
            self.numbers.insert(parcel.id.clone(), name.rsplit_once(' ')?.1.parse().ok()?);
            Some(Arc::new(parcel))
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

    /// From now on no `after` moves it. Says whether that is durable.
    pub async fn note_delivery(&mut self) -> bool {
        self.write_with(vec![(self.start_name(), None)], None, None).await
    }

    /// Says whether it is durable.
    pub async fn write(&mut self, cursor: Option<Cursor>, parcels: Option<&[Arc<Parcel>]>) -> bool {
        self.write_with(Vec::new(), cursor, parcels).await
    }

    async fn write_with(
        &mut self,
        mut marks: Vec<(String, Option<String>)>,
        cursor: Option<Cursor>,
        parcels: Option<&[Arc<Parcel>]>,
    ) -> bool {
        marks.extend(cursor.map(|cursor| (self.cursor_name(), Some(cursor.to_string()))));
        let numbers = parcels.map(|parcels| self.compare(parcels, &mut marks));
        let is_durable = matches!(self.node.ask(Request::Mark(marks)).await, Ok(Ok(_)));
        if let Some(numbers) = numbers.filter(|_| is_durable) {
            self.numbers = numbers;
        }
        is_durable
    }

    /// Adds the marks that bring the journal to these parcels, and returns their numbers.
    fn compare(
        &self,
        parcels: &[Arc<Parcel>],
        marks: &mut Vec<(String, Option<String>)>,
    ) -> HashMap<String, u64> {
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
            marks.push((
                self.name_of(number),
                Some(serde_json::to_string(&**parcel).expect("it has no maps")),
            ));
        }
        numbers
    }

    fn account_name(&self) -> String {
        format!("{}account", self.prefix)
    }

    fn account_text(&self) -> String {
        self.account.map(|account| account.to_string()).unwrap_or_default()
    }

    fn start_name(&self) -> String {
        format!("{}start", self.prefix)
    }

    fn cursor_name(&self) -> String {
        format!("{}cursor", self.prefix)
    }

    fn name_of(&self, number: u64) -> String {
        format!("{}refused {number:020}", self.prefix)
    }
}
