//! What a peer has asked for on one connection.

use std::collections::HashSet;

use tallow_journal::Position;
use tallow_wire::Malformed;

use crate::frame::BundleId;
use crate::gate::Gate;

/// The most answers to a peer's questions that may wait for the disk at once.
const MAX_WAITING: usize = 1 << 18;

#[derive(Debug, Default)]
pub(crate) struct Asking {
    /// Of the ids that the pages of an `Open` have named so far, those that this node knows.
    named: HashSet<BundleId>,
    /// The peer's last page has come.
    is_finished: bool,
    /// This node has written its own last page.
    pub was_told_all: bool,
    /// That page has left the gate.
    pub has_last_page_left: bool,
    waiting: usize,
    leave_at: Position,
}

impl Asking {
    /// Makes room for this many answers, which leave once `barrier` is durable.
    pub fn admit(&mut self, gate: &Gate, barrier: Position, questions: usize) -> Result<(), Malformed> {
        let earlier = if gate.has_passed(self.leave_at) { 0 } else { self.waiting };
        (self.waiting, self.leave_at) = (earlier + questions, barrier);
        let excess = || Malformed(format!("the peer asks about over {MAX_WAITING} bundles at once"));
        (self.waiting.max(self.named.len()) <= MAX_WAITING).then_some(()).ok_or_else(excess)
    }

    /// The peer has asked all that it will, and the answers have left the gate.
    pub fn is_answered(&self, gate: &Gate) -> bool {
        self.is_finished && gate.has_passed(self.leave_at)
    }

    /// Later pages only ask again.
    pub fn note_named(&mut self, id: BundleId) {
        self.named.extend((!self.is_finished).then_some(id));
    }

    /// Takes the last page, which makes the node go through all that it has. So a connection has only one.
    pub fn finish(&mut self) -> Result<HashSet<BundleId>, Malformed> {
        if std::mem::replace(&mut self.is_finished, true) {
            return Err(Malformed("a connection has one last page of `Open`".into()));
        }
        Ok(std::mem::take(&mut self.named))
    }
}
