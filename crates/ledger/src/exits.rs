//! The operator hands out a withdrawal once it sees it, and could not tell the repeat of a lost one from a new one. So
//! it sees none that the backup lacks.

use std::collections::VecDeque;

use tallow_journal::backup::POLL;
use tallow_journal::{Context, Position};
use tallow_wire::{Conn, Time};

use crate::Reply;

/// A connection, the id of its request, and the reply.
pub type Answer = (Conn, u64, Reply);

#[derive(Default)]
pub struct Exits {
    /// Of the last withdrawal. The backup has those of earlier runs once it has any of this one.
    pub last: Position,
    held: VecDeque<(Position, Answer)>,
    pub look_at: Option<Time>,
}

impl Exits {
    /// Gives an answer for the operator back, unless it has to wait.
    pub fn hold(&mut self, cx: &mut Context<'_>, answer: Answer) -> Option<Answer> {
        let may_show_one = match &answer.2 {
            Reply::Batch(_) | Reply::Deposited(_) | Reply::Pong => false,
            Reply::Statement(lines) => lines.iter().any(|line| line.posting.to.is_none()),
            _ => true,
        };
        if !may_show_one || cx.journal.is_backed_up(self.last) {
            return Some(answer);
        }
        self.held.push_back((self.last, answer));
        None
    }

    pub fn release(&mut self, cx: &mut Context<'_>) -> Option<Answer> {
        let free = self.held.pop_front_if(|(position, _)| cx.journal.is_backed_up(*position));
        self.look_at = self.held.front().map(|_| cx.now.time + POLL);
        free.map(|(_, answer)| answer)
    }
}
