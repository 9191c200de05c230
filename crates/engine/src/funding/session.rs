//! One connection to a hub, with one request outstanding at a time.
//!
//! This is funding's only way out, and a request can be held here until the journal has caught up with it.

use std::time::Duration;

use tallow_journal::{Context, Position};
use tallow_ledger::{Frame, Request, ToHub};
use tallow_wire::{Conn, Time};

/// A hub that leaves a request unanswered for this long is dialled afresh.
const PATIENCE: Duration = Duration::from_secs(5);
/// An idle connection is tested this often, since a hub that lost power closes nothing.
const PING_EVERY: Duration = Duration::from_secs(30);
/// How long a connection must have been quiet before a starved lane makes it suspect.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);

enum State {
    Idle { ping_at: Time },
    Committing(Position, Request),
    Asking { request: Request, give_up_at: Time },
    Closing,
}

pub struct Session {
    pub conn: Conn,
    state: State,
    last_id: u64,
    heard_at: Time,
}

impl Session {
    pub fn new(now: Time, conn: Conn) -> Self {
        Self { conn, state: State::Idle { ping_at: now + PING_EVERY }, last_id: 0, heard_at: now }
    }

    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle { .. })
    }

    pub fn ask(&mut self, cx: &mut Context<'_>, request: Request) {
        self.last_id += 1;
        let frame = ToHub { id: self.last_id, request };
        cx.net.send(self.conn, &frame.to_bytes());
        self.state = State::Asking { request: frame.request, give_up_at: cx.now.time + PATIENCE };
    }

    /// Rules 1 and 5: the request leaves once every counter that it was computed from is durable.
    pub fn ask_when_durable(&mut self, cx: &mut Context<'_>, request: Request) {
        self.state = State::Committing(cx.journal.flush(), request);
    }

    pub fn heard(&mut self, now: Time) {
        self.heard_at = now;
    }

    /// The request that this answers, if it is the outstanding one.
    pub fn answered(&mut self, now: Time, id: u64) -> Option<Request> {
        match std::mem::replace(&mut self.state, State::Idle { ping_at: now + PING_EVERY }) {
            State::Asking { request, .. } if id == self.last_id => Some(request),
            other => {
                self.state = other;
                None
            }
        }
    }

    /// A lane lacks credit, which may be because the hub's news no longer reaches us.
    pub fn suspect(&mut self) {
        if let State::Idle { ping_at } = &mut self.state {
            *ping_at = (self.heard_at + SUSPECT_AFTER).min(*ping_at);
        }
    }

    pub fn close(&mut self, cx: &mut Context<'_>) {
        cx.net.close(self.conn);
        self.state = State::Closing;
    }

    pub fn end_round(&mut self, cx: &mut Context<'_>) {
        match &mut self.state {
            State::Committing(position, request) if *position <= cx.journal.committed() => {
                let request = std::mem::replace(request, Request::Ping);
                self.ask(cx, request);
            }
            State::Idle { ping_at } if *ping_at <= cx.now.time => self.ask(cx, Request::Ping),
            State::Asking { give_up_at, .. } if *give_up_at <= cx.now.time => self.close(cx),
            _ => {}
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        match self.state {
            State::Idle { ping_at: at } | State::Asking { give_up_at: at, .. } => Some(at),
            State::Committing(..) | State::Closing => None,
        }
    }
}
