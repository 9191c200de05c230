//! Looks through the history for sent remittances that an erasure must wait for.

use std::io;
use std::time::{Duration, Instant};

use tallow_engine::{Activity, Reply, Request};
use tallow_journal::Entry;
use tallow_wire::WallTime;
use tokio::task::spawn_blocking;

use super::{Api, ApiError, Cause};

/// The caller then asks again, so that it can tell a long history from a hang.
const LONGEST_STEP: Duration = Duration::from_secs(1);

impl Api {
    /// Returns where to go on. Only a stretch that may have one goes to the node, whose answers each wait for a commit.
    pub(super) async fn check_decided(
        &self,
        before: WallTime,
        mut place: u64,
    ) -> Result<Option<u64>, ApiError> {
        let (history, own) = (self.history.clone(), self.id);
        let skip = move || {
            let (end, keys, began) = (history.end()?, history.day_keys(), Instant::now());
            let is_open = |(entry, _): &(Entry, u64)| matches!(Activity::open(&entry.value, &keys), Ok(Activity::Sent(it)) if it.may_be_unclaimed(own, before));
            while place < end {
                let stretch = history.after(place, None)?;
                if began.elapsed() >= LONGEST_STEP || stretch.entries.iter().any(is_open) {
                    return Ok(Some(place));
                }
                place = stretch.next;
            }
            io::Result::Ok(None)
        };
        let found = spawn_blocking(skip).await.map_err(io::Error::from).flatten();
        let found = found.map_err(|error| {
            ApiError::new(Cause::Unavailable, format!("cannot read the history: {error}"))
        })?;
        let Some(place) = found else { return Ok(None) };
        let Reply::Place(next) = self.ask(Request::CheckDecided { before, place }).await? else {
            unreachable!("it answers a place")
        };
        Ok(next)
    }
}
