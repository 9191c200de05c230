//! What an account's BTP connections share, and what outlasts each of them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ws::Message;
use tallow_engine::frame::BundleId;
use tallow_ilp::btp::{Call, Packet};
use tallow_ilp::{Code, Prepare};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use super::MAX_UNWRITTEN;
use super::meter::Meter;
use crate::config::random_bytes;
use crate::interledger::links::Unsent;
use crate::interledger::open_requests::OpenRequests;

/// Deployed clients wait this long for a response.
pub(super) const MAX_RESPONSE_AGE: Duration = Duration::from_secs(35);

/// One authenticated connection, as those who send on it see it.
pub(super) struct Connection {
    pub outbox: mpsc::Sender<Message>,
    pub opened_at: Instant,
    pub has_late_responses: Notify,
    pub is_dismissed: Notify,
}

/// A response whose request came on a connection that has ended.
#[derive(Clone)]
pub(super) struct LateResponse {
    pub request: u32,
    pub message: Message,
    /// When that connection opened. One that is older is another client's.
    pub after: Instant,
    pub ready_at: Instant,
    /// A Fulfill goes to every later connection, since nothing says which is its client's, or that it was read there.
    pub is_lasting: bool,
}

pub struct Link {
    /// Oldest first. Any may send, and the newest receives.
    connections: Vec<Arc<Connection>>,
    last_request: u32,
    pub(super) open: OpenRequests<u32>,
    /// Each with its number among all that were ever kept.
    late: VecDeque<(u64, LateResponse)>,
    ever_kept: u64,
    pub(super) unwritten: Meter,
    /// Responses that are kept for another connection.
    pub(super) kept: Meter,
}

impl Default for Link {
    fn default() -> Self {
        // A client may still answer what the node asked before it restarted.
        let last_request = u32::from_le_bytes(random_bytes());
        let (connections, open, late, unwritten, kept) = Default::default();
        Self { connections, last_request, open, late, ever_kept: 0, unwritten, kept }
    }
}

impl Link {
    /// `None` if no client is connected.
    pub fn send(&mut self, prepare: &Prepare, bundle: Option<BundleId>) -> Option<Result<(), Unsent>> {
        let room = self.connections.last()?.outbox.try_reserve().ok();
        let Some(room) = room.filter(|_| !self.unwritten.is_spent()) else {
            return Some(Err((Code::T02_PEER_BUSY, "the account's ILP client is not keeping up")));
        };
        self.last_request = self.last_request.wrapping_add(1);
        if let Some(bundle) = bundle {
            self.open.insert(self.last_request, bundle, prepare.expires_at_ms);
        }
        room.send(self.unwritten.message(&Packet::ilp(self.last_request, Call::Message, &prepare.encode())));
        Some(Ok(()))
    }

    /// For connections whose token is no longer good.
    pub fn close_all(&mut self) {
        self.connections.drain(..).for_each(|connection| connection.is_dismissed.notify_one());
    }

    pub(super) fn has_newer(&self, connection: &Connection) -> bool {
        self.connections.last().is_some_and(|newest| newest.opened_at > connection.opened_at)
    }

    pub(super) fn connect(&mut self, connection: Arc<Connection>) {
        connection.has_late_responses.notify_one();
        self.connections.push(connection);
    }

    pub(super) fn disconnect(&mut self, connection: &Arc<Connection>) {
        self.connections.retain(|other| !Arc::ptr_eq(other, connection));
    }

    /// Keeps the response for the client's next connection, which may be open already.
    pub(super) fn keep(&mut self, response: LateResponse) {
        if self.late.len() == MAX_UNWRITTEN {
            self.late.pop_front();
        }
        let later = self.connections.iter().filter(|connection| response.after < connection.opened_at);
        later.for_each(|connection| connection.has_late_responses.notify_one());
        self.late.push_back((self.ever_kept, response));
        self.ever_kept += 1;
    }

    pub(super) fn drop_stale_responses(&mut self) {
        self.late.retain(|(_, late)| late.ready_at.elapsed() < MAX_RESPONSE_AGE);
    }

    /// Those that the connection has not been `offered` yet.
    pub(super) fn late_responses(&mut self, connection: &Connection, offered: &mut u64) -> Vec<LateResponse> {
        self.drop_stale_responses();
        let (first, mut responses) = (std::mem::replace(offered, self.ever_kept), Vec::new());
        self.late.retain(|(number, late)| {
            let is_due = *number >= first && late.after < connection.opened_at;
            responses.extend(is_due.then(|| late.clone()));
            !is_due || late.is_lasting
        });
        responses
    }
}
