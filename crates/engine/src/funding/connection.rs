//! One connection to a hub, with at most one request outstanding on each of two channels.

use std::time::Duration;

use tallow_journal::Context;
use tallow_ledger::{Frame, Request, ToHub};
use tallow_wire::{Conn, Time, earliest};

use crate::gate::{Gate, Held};

/// A hub that leaves a request unanswered for this long is dialled afresh.
const PATIENCE: Duration = Duration::from_secs(5);
/// For a page or a subscription, which a slow line may take long to carry. Each that times out doubles the wait.
const MOST_PATIENCE: Duration = Duration::from_secs(160);
/// An idle connection is tested this often, since a hub that lost power closes nothing.
const PING_EVERY: Duration = Duration::from_secs(30);
/// How long a connection must have been quiet before an open request, a starved lane or a probe makes it suspect.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
/// A hub that has owed an answer and said nothing for this long is shown as hung.
const HUNG: Duration = Duration::from_secs(2);
/// Of a ping whose answer nobody awaits. Only a write shows that a hub has restarted since it took a request.
pub const NUDGE_ID: u64 = 0;

/// Other accounts decide how much there is to read, so orders never wait behind that.
#[derive(Clone, Copy)]
pub enum Channel {
    Orders,
    Statement,
}

struct Outstanding {
    frame: ToHub,
    /// `None` until it has left.
    left_at: Option<Time>,
}

pub struct HubConnection {
    pub conn: Conn,
    /// By channel.
    outstanding: [Option<Outstanding>; 2],
    is_closing: bool,
    last_id: u64,
    heard_at: Time,
    wrote_at: Time,
    /// When the last answer came that had held up the line.
    cleared_at: Time,
    ping_at: Time,
    pub long_patience: Duration,
    /// Of the last answer.
    pub round_trip: Duration,
}

fn is_large(request: &Request) -> bool {
    matches!(request, Request::Statement { .. } | Request::Subscribe { .. } | Request::Arrears { .. })
}

impl HubConnection {
    pub fn new(now: Time, conn: Conn, long_patience: Duration) -> Self {
        let ping_at = now + PING_EVERY;
        Self {
            conn,
            outstanding: [None, None],
            is_closing: false,
            last_id: 0,
            heard_at: now,
            wrote_at: now,
            cleared_at: now,
            ping_at,
            round_trip: Duration::ZERO,
            long_patience: long_patience.max(PATIENCE),
        }
    }

    pub fn is_idle(&self, channel: Channel) -> bool {
        self.outstanding[channel as usize].is_none() && !self.is_closing
    }

    pub fn ask(&mut self, cx: &mut Context<'_>, channel: Channel, request: Request) {
        self.prepare(channel, request);
        self.send(cx, self.last_id);
    }

    /// Rules 1 and 5: the request leaves once every counter that it was computed from is durable.
    pub fn ask_when_durable(
        &mut self,
        cx: &mut Context<'_>,
        gate: &mut Gate,
        channel: Channel,
        request: Request,
    ) {
        self.prepare(channel, request);
        gate.hold(cx.journal.flush(), Held::HubRequest(self.conn, self.last_id));
    }

    fn prepare(&mut self, channel: Channel, request: Request) {
        self.last_id += 1;
        let frame = ToHub { id: self.last_id, request };
        self.outstanding[channel as usize] = Some(Outstanding { frame, left_at: None });
    }

    pub fn send(&mut self, cx: &mut Context<'_>, id: u64) {
        if let Some(asked) = self.outstanding.iter_mut().flatten().find(|asked| asked.frame.id == id) {
            cx.net.send(self.conn, &asked.frame.to_bytes());
            (asked.left_at, self.wrote_at) = (Some(cx.now.time), cx.now.time);
        }
    }

    pub fn heard(&mut self, now: Time) {
        self.heard_at = now;
    }

    /// The request that this answers, if it is outstanding.
    pub fn answered(&mut self, now: Time, id: u64) -> Option<Request> {
        let is_answered = |asked: &mut Outstanding| asked.frame.id == id && asked.left_at.is_some();
        let asked = self.outstanding.iter_mut().find_map(|asked| asked.take_if(is_answered))?;
        self.ping_at = now + PING_EVERY;
        self.round_trip = now.since(asked.left_at?);
        if is_large(&asked.frame.request) && self.round_trip >= HUNG {
            self.cleared_at = now;
        }
        Some(asked.frame.request)
    }

    /// A lane lacks credit, which may be because the hub's news no longer reaches us.
    pub fn suspect(&mut self) {
        self.ping_at = self.ping_at.min(self.heard_at + SUSPECT_AFTER);
    }

    pub fn is_hung(&self, now: Time) -> bool {
        self.asked_at().is_some_and(|at| now >= at + HUNG) && now >= self.heard_at + HUNG
    }

    pub fn hung_since(&self, now: Time) -> Option<Time> {
        self.is_hung(now).then(|| now - HUNG)
    }

    pub fn close(&mut self, cx: &mut Context<'_>) {
        cx.net.close(self.conn);
        (self.outstanding, self.is_closing) = ([None, None], true);
    }

    pub fn end_round(&mut self, cx: &mut Context<'_>) {
        let now = cx.now.time;
        if self.is_idle(Channel::Orders) && self.ping_at <= now {
            self.ask(cx, Channel::Orders, Request::Ping);
        }
        if self.give_up_at().is_some_and(|at| at <= now) {
            if self.awaits_much() {
                self.long_patience = MOST_PATIENCE.min(2 * self.long_patience);
            }
            self.close(cx);
        } else if self.nudge_at().is_some_and(|at| at <= now) {
            cx.net.send(self.conn, &ToHub { id: NUDGE_ID, request: Request::Ping }.to_bytes());
            self.wrote_at = now;
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        earliest([self.give_up_at(), self.nudge_at(), self.is_idle(Channel::Orders).then_some(self.ping_at)])
    }

    fn nudge_at(&self) -> Option<Time> {
        self.give_up_at().map(|_| self.heard_at.max(self.wrote_at) + SUSPECT_AFTER)
    }

    fn give_up_at(&self) -> Option<Time> {
        Some(self.asked_at()? + if self.awaits_much() { self.long_patience } else { PATIENCE })
    }

    /// Any other answer may come behind that one.
    fn awaits_much(&self) -> bool {
        self.outstanding.iter().flatten().any(|asked| is_large(&asked.frame.request))
    }

    fn asked_at(&self) -> Option<Time> {
        let first = earliest(self.outstanding.iter().flatten().map(|asked| asked.left_at))?;
        Some(first.max(self.cleared_at))
    }
}
