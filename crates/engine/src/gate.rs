//! The one place where things wait for the disk.

use std::collections::BTreeMap;
use std::rc::Rc;

use tallow_journal::{Context, Position};
use tallow_money::Amount;
use tallow_wire::Conn;

use crate::frame::{BundleId, Rejection, Worth};
use crate::prices;
use crate::routes::Profile;
use crate::types::request::{Output, Refusal, Reply, Ticket};
use crate::types::upstream::{LinkId, Upstream};

/// What must not leave before a record is durable.
#[derive(Debug)]
pub(crate) enum Held {
    /// It holds on any connection.
    Fulfill(LinkId, Amount, Rc<[u8]>),
    /// An answer for this connection alone.
    Answer(LinkId, Conn, Worth, Rc<[u8]>),
    /// A question about flights, or a page of them, for this connection alone.
    Question(LinkId, Conn, Box<[u8]>),
    /// Follows the last page.
    LastPage(LinkId, Conn),
    Forget(LinkId, BundleId),
    Frame(LinkId, Box<[u8]>),
    Launch(BundleId),
    /// A request to a hub, by the connection and the id that it has there.
    HubRequest(Conn, u64),
    Announcement(Box<(u64, Profile)>),
    Prices(Box<prices::Record>),
    Reject(Box<(Upstream, Rejection)>),
    Output(Box<Output>),
}

#[derive(Debug, Default)]
pub(crate) struct Gate {
    held: tallow_journal::Gate<Held>,
    /// What was durable when the gate last opened.
    opened_at: Position,
    outputs: Vec<Output>,
    /// How many requests each cause has turned away since the process started.
    pub busy: BTreeMap<&'static str, u64>,
}

impl Gate {
    pub fn hold(&mut self, until: Position, item: Held) {
        self.held.hold(until, item);
    }

    /// A reply may show any of the node's state, so it waits until all of that is durable, and known to be current.
    pub fn reply(&mut self, cx: &mut Context<'_>, ticket: Ticket, reply: Result<Reply, Refusal>) {
        if ticket != Ticket::APPROVED {
            self.hold(cx.journal.read_barrier(), Held::Output(Box::new(Output::Reply(ticket, reply))));
        }
    }

    pub fn output(&mut self, cx: &mut Context<'_>, output: Output) {
        self.hold(cx.journal.flush(), Held::Output(Box::new(output)));
    }

    /// For an output that depends on no record.
    pub fn pass(&mut self, output: Output) {
        if let Output::Reply(_, Err(Refusal::Busy(cause))) = output {
            *self.busy.entry(cause).or_default() += 1;
        }
        self.outputs.push(output);
    }

    /// Drops what waits for a link's connection that has ended. While nothing commits, a peer could dial again and again.
    pub fn end_connection(&mut self, conn: Conn) {
        self.held.retain(
            |held| !matches!(held, Held::Answer(_, on, ..) | Held::Question(_, on, _) | Held::LastPage(_, on) if *on == conn),
        );
    }

    /// The next item that may leave.
    pub fn release(&mut self, cx: &Context<'_>) -> Option<Held> {
        assert!(cx.journal.committed() >= self.opened_at, "what is durable stays durable");
        self.opened_at = cx.journal.committed();
        self.held.release(self.opened_at)
    }

    /// Whether what was held until `position` may leave again.
    pub fn has_passed(&self, position: Position) -> bool {
        position <= self.opened_at
    }

    /// Those that have passed in this round, and must wait for more than the disk.
    pub fn take_replies(
        &mut self,
        is_wanted: impl Fn(Ticket) -> bool,
    ) -> Vec<(Ticket, Result<Reply, Refusal>)> {
        let taken =
            self.outputs.extract_if(.., |it| matches!(it, Output::Reply(ticket, _) if is_wanted(*ticket)));
        taken
            .filter_map(|it| if let Output::Reply(ticket, reply) = it { Some((ticket, reply)) } else { None })
            .collect()
    }

    pub fn put_back(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn take_outputs(&mut self, outputs: &mut Vec<Output>) {
        outputs.append(&mut self.outputs);
    }
}
