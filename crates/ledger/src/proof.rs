//! What a hub may say while its data is old, or not yet known to be the latest.
//!
//! It serves only its status and what its nodes need for the proof. A revocation acts at once, since a secret may have
//! leaked, but is not confirmed: putting the latest data back would undo it.

use tallow_journal::Context;
use tallow_oversight as oversight;
use tallow_wire::{Conn, Time};

use crate::ledger::Change;
use crate::{Hub, Refusal, Request};

impl Hub {
    /// Why the ledger cannot be relied on, if it cannot.
    pub(crate) fn doubt(&self, now: Time) -> Option<Refusal> {
        let is_waiting = self.roll_call.is_open(now);
        self.ledger.lost_run().map(|_| Refusal::went_back()).or(is_waiting.then_some(Refusal::Busy))
    }

    /// What is done of a request meanwhile, and whether it is answered as usual.
    pub(crate) fn part_without_proof(&self, conn: Conn, request: Request) -> Option<(Request, bool)> {
        match request {
            Request::Status
            | Request::Ping
            | Request::ActFor { .. }
            | Request::SignIn { .. }
            | Request::HandOver { .. }
            | Request::Standing { .. }
            | Request::Subscribe { .. }
            | Request::Report(_) => Some((request, true)),
            // A node checks for itself that the lines follow those that it has read.
            Request::Statement { .. }
                if self.sessions.subscribes(conn) && self.ledger.lost_run().is_none() =>
            {
                Some((request, true))
            }
            // Its number may be all that ever shows the node that its own books are old.
            Request::Batch { sequence, orders } => {
                Some((Request::Batch { sequence, orders: Vec::new() }, orders.is_empty()))
            }
            Request::Oversight(oversight::Request::RevokeToken(_)) => Some((request, false)),
            _ => None,
        }
    }

    /// For what is confirmed and moves no money, so that marks show its loss too.
    pub(crate) fn count_decision(&mut self, cx: &mut Context<'_>) {
        let (run, count) = self.sessions.marks.count_decision();
        self.write(cx, Change::Decisions(run, count)).expect("it moves no money");
    }
}

impl Request {
    /// Whether its caller relies on the answer for good, even if no money has moved.
    pub(crate) fn is_decision(&self) -> bool {
        match self {
            Self::Batch { sequence, orders } => *sequence > 0 && !orders.is_empty(),
            Self::Oversight(request) => !request.only_reads(),
            Self::Office(request) => request.is_final(),
            _ => false,
        }
    }
}
