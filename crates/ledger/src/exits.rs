//! Answers that wait for the backup, since nobody outside Tallow could tell that a restore had undone them.
//!
//! The operator sees no withdrawal that the backup lacks, and nobody sees such a day. Its own withdrawals, decisions and
//! revocations act at once, and only their confirmation waits. Members withdraw all the same.

use std::collections::VecDeque;
use std::time::Duration;

use tallow_journal::backup::POLL;
use tallow_journal::{BackedUp, Context, Position};
use tallow_oversight as oversight;
use tallow_wire::{Conn, Time};

use crate::{Hub, Movement, Order, Refusal, Reply, Request, office};

/// Longer than a roll call whose nodes are all there.
const PROOF_PATIENCE: Duration = Duration::from_secs(10);

/// A connection, the id of its request, and the reply.
pub type Answer = (Conn, u64, Reply);

#[derive(Default)]
pub struct Exits {
    /// Of the last that the operator owes. The backup has those of earlier runs once it has any of this one.
    pub last: Position,
    pub last_close: Position,
    /// The request that is being served has done, or repeated, what must outlast a restore.
    pub must_last: bool,
    held: VecDeque<(Position, Answer)>,
    pub look_at: Option<Time>,
}

/// An order under the hub's own key that is in force, and has yet to be confirmed.
pub enum Unconfirmed {
    AwaitsProof { until: Time },
    AwaitsBackup(Position),
}

impl Unconfirmed {
    pub fn given_at(now: Time) -> Self {
        Self::AwaitsProof { until: now + PROOF_PATIENCE }
    }
}

impl Exits {
    /// Gives an answer back, unless it has to wait.
    pub fn hold(&mut self, cx: &mut Context<'_>, answer: Answer, pays_withdrawals: bool) -> Option<Answer> {
        let shows_withdrawal = match &answer.2 {
            Reply::Statement(lines) => lines.iter().any(|line| line.posting.to.is_none()),
            Reply::Office(office::Reply::Withdrawals(page)) => !page.withdrawals.is_empty(),
            Reply::Office(office::Reply::Withdrawal(it)) => it.state == office::WithdrawalState::Pending,
            _ => false,
        };
        let position = match &answer.2 {
            reply if self.must_last && !reply.is_refusal() => cx.journal.flush(),
            Reply::Office(office::Reply::DayStatement(_)) => self.last_close,
            _ if shows_withdrawal && pays_withdrawals => self.last,
            _ => return Some(answer),
        };
        if cx.journal.backed_up(position) == BackedUp::Yes {
            return Some(answer);
        }
        self.held.push_back((position, answer));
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

impl Hub {
    /// For a request of the operator's that is about to be carried out.
    pub(crate) fn note_if_lasting(&mut self, request: &Request) {
        let takes_out = |order: &Order| {
            matches!(order.movement(), Some((_, Movement::Withdraw { .. } | Movement::Sweep { .. })))
        };
        self.exits.must_last |= match request {
            Request::Batch { orders, .. } => orders.iter().any(takes_out),
            Request::Office(request) => request.is_final(),
            Request::Oversight(oversight::Request::SetToken { name, .. }) => {
                self.ledger.oversight.staff().get(*name).is_some()
            }
            // It is of a token or the policy, or has ended. Any other is noted as it is carried out.
            Request::Oversight(oversight::Request::Approve(id) | oversight::Request::ApproveAgain(id)) => {
                self.ledger.oversight.request(*id).is_none()
            }
            Request::Oversight(request) => matches!(
                request,
                oversight::Request::RevokeToken(_)
                    | oversight::Request::Reject(_)
                    | oversight::Request::SetPolicy(Some(_))
            ),
            _ => false,
        };
    }

    /// To be asked after each round. An error leaves the order in force, and its caller must give it again.
    pub fn confirmation(
        &mut self,
        cx: &mut Context<'_>,
        order: &mut Unconfirmed,
    ) -> Option<Result<(), Refusal>> {
        self.exits.look_at = Some(cx.now.time + POLL);
        match (&*order, self.doubt(cx.now.time)) {
            (Unconfirmed::AwaitsProof { until }, Some(Refusal::Busy)) if cx.now.time < *until => None,
            (_, Some(doubt)) => Some(Err(doubt)),
            (Unconfirmed::AwaitsProof { .. }, None) => {
                self.count_decision(cx);
                *order = Unconfirmed::AwaitsBackup(cx.journal.read_barrier());
                None
            }
            (&Unconfirmed::AwaitsBackup(position), None) => match cx.journal.backed_up(position) {
                BackedUp::Yes => (position <= cx.journal.committed()).then_some(Ok(())),
                BackedUp::Soon => None,
                BackedUp::StoreIsDown => Some(Err(Refusal::not_backed_up())),
            },
        }
    }
}
