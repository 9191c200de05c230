//! An account's stream of events, as a client reads it.

use std::time::{Duration, Instant};

use bytes::Bytes;
use reqwest::{Method as Verb, Response};
use tallow_money::Name;

use super::{Client, ClientError, send};
use crate::api::lines::Lines;

/// After this long without a word, the node's other instances are asked whether they have taken over.
const LONG_SILENCE: Duration = Duration::from_secs(5);

pub struct EventStream {
    client: Client,
    turn: usize,
    response: Response,
    lines: Lines,
    /// That of the event whose data comes next.
    next_cursor: String,
}

impl Client {
    /// `after` is `start`, or the cursor of the last event that was dealt with.
    pub async fn events(&self, account: Name, after: &str) -> Result<EventStream, ClientError> {
        self.get::<()>("/ready").await?;
        let (turn, path) = (self.instances.turn(), format!("/v1/accounts/{account}/events"));
        let response = tokio::select! {
            response = send(self.request(turn, Verb::GET, &path).query(&[("after", after)])) => response?,
            () = self.replaced(turn, || true) => return Err(ClientError::Replaced),
        };
        let (lines, next_cursor) = Default::default();
        Ok(EventStream { client: self.clone(), turn, response, lines, next_cursor })
    }
}

impl EventStream {
    /// The next event's cursor and JSON, or `None` if the node has ended the stream.
    pub async fn next(&mut self) -> Result<Option<(&str, Bytes)>, ClientError> {
        loop {
            while let Some(line) = self.lines.pop() {
                if let Some(cursor) = line.strip_prefix(b"id: ") {
                    self.next_cursor = String::from_utf8_lossy(cursor.trim_ascii()).into();
                } else if let Some(data) = line.strip_prefix(b"data: ") {
                    return Ok(Some((&self.next_cursor, line.slice_ref(data))));
                }
            }
            let (client, turn, since) = (&self.client, self.turn, Instant::now());
            let is_suspect = || client.instances.turn() != turn || since.elapsed() > LONG_SILENCE;
            let chunk = tokio::select! {
                biased;
                chunk = self.response.chunk() => chunk?,
                () = client.replaced(turn, is_suspect) => return Err(ClientError::Replaced),
            };
            let Some(chunk) = chunk else { return Ok(None) };
            self.lines.push(&chunk);
        }
    }
}
