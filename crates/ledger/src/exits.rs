//! The operator hands out a withdrawal once it sees it, and could not tell the repeat of a lost one from a new one. So
//! it sees none that the backup lacks, even while the store is down. Members withdraw all the same.

use std::collections::VecDeque;

use tallow_journal::backup::POLL;
use tallow_journal::{BackedUp, Context, Position};
use tallow_wire::{Conn, Time};

use crate::{Refusal, Reply, office};

/// A connection, the id of its request, and the reply.
pub type Answer = (Conn, u64, Reply);

#[derive(Default)]
pub struct Exits {
    /// Of the last that the operator owes. The backup has those of earlier runs once it has any of this one.
    pub last: Position,
    held: VecDeque<(Position, Answer)>,
    pub look_at: Option<Time>,
}

impl Exits {
    /// Gives an answer for the operator back, unless it has to wait.
    pub fn hold(&mut self, cx: &mut Context<'_>, answer: Answer) -> Option<Answer> {
        let shows_one = match &answer.2 {
            Reply::Statement(lines) => lines.iter().any(|line| line.posting.to.is_none()),
            Reply::Office(office::Reply::Withdrawals(page)) => !page.withdrawals.is_empty(),
            Reply::Office(office::Reply::Withdrawal(it)) => it.state == office::WithdrawalState::Pending,
            _ => false,
        };
        if !shows_one || cx.journal.backed_up(self.last) == BackedUp::Yes {
            return Some(answer);
        }
        self.held.push_back((self.last, answer));
        None
    }

    pub fn release(&mut self, cx: &mut Context<'_>) -> Option<Answer> {
        let state = self.held.front().map(|(position, _)| cx.journal.backed_up(*position));
        let free = self.held.pop_front_if(|_| state != Some(BackedUp::Soon));
        self.look_at = self.held.front().map(|_| cx.now.time + POLL);
        let (_, (conn, id, reply)) = free?;
        Some((
            conn,
            id,
            if state == Some(BackedUp::Yes) { reply } else { Reply::Refused(Refusal::not_backed_up()) },
        ))
    }
}
