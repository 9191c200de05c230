//! Where requests reach a node's logic, and its replies find those who asked.

use std::collections::HashMap;

use tallow_engine::{Engine, Output, Refusal, Reply, Request, Settings, Ticket};
use tallow_journal::{JournalStatus, Process, Service};
use tokio::sync::{mpsc, oneshot};

use super::driver::Driver;
use crate::handle::{Handle, Inbox};
use crate::storage::HistoryReader;

pub type Answer = Result<Reply, Refusal>;

pub type NodeHandle = Handle<Request, Answer>;

/// What the API has of its node.
pub struct NodeAccess {
    pub node: NodeHandle,
    /// Answers while the node is still catching up, too.
    pub journal: Handle<(), JournalStatus>,
    pub history: HistoryReader,
    /// Every output but replies, in one batch for each round.
    pub outputs: mpsc::UnboundedReceiver<Vec<Output>>,
}

enum Waiter {
    Caller(oneshot::Sender<Answer>),
    /// The operator, who reads how a reload went in the log.
    Log,
    Nobody,
}

pub struct Desk {
    requests: Inbox<Request, Answer>,
    journal: Inbox<(), JournalStatus>,
    outputs: mpsc::UnboundedSender<Vec<Output>>,
    /// The process's own requests, which wait for the node to be ready.
    own: Vec<(Request, Waiter)>,
    waiting: HashMap<Ticket, Waiter>,
    last_ticket: Ticket,
}

impl Desk {
    pub fn new(driver: &Driver<'_>, history: HistoryReader) -> (Self, NodeAccess) {
        let (requests, journal) = (Inbox::new(driver.waker()), Inbox::new(driver.waker()));
        journal.handle().open();
        let (sender, outputs) = mpsc::unbounded_channel();
        let access = NodeAccess { node: requests.handle(), journal: journal.handle(), history, outputs };
        let waiting = HashMap::new();
        (
            Self { requests, journal, outputs: sender, own: Vec::new(), waiting, last_ticket: Ticket(0) },
            access,
        )
    }

    pub fn ask(&mut self, request: Request) -> oneshot::Receiver<Answer> {
        let (caller, answer) = oneshot::channel();
        self.own.push((request, Waiter::Caller(caller)));
        answer
    }

    pub fn reload(&mut self, settings: Settings) {
        self.own.push((Request::Reload(Box::new(settings)), Waiter::Log));
    }

    pub fn wants_round(&self, process: &Process<impl Engine>) -> bool {
        !self.own.is_empty() && process.is_ready()
    }

    pub fn take_in(&mut self, process: &mut Process<impl Engine>, driver: &mut Driver<'_>) {
        for caller in self.journal.take().into_iter().filter_map(|((), caller)| caller) {
            caller.send(process.status(driver.now().time)).ok();
        }
        process.call(&mut driver.io(), |engine, cx| {
            let letters = self.requests.take().into_iter();
            let asked =
                letters.map(|(request, caller)| (request, caller.map_or(Waiter::Nobody, Waiter::Caller)));
            for (request, waiter) in self.own.drain(..).chain(asked) {
                self.last_ticket.0 += 1;
                self.waiting.insert(self.last_ticket, waiter);
                engine.request(cx, self.last_ticket, request);
            }
        });
    }

    pub fn hand_out(&mut self, process: &mut Process<impl Engine>) {
        let mut outputs = Vec::new();
        process.machine_mut().take_outputs(&mut outputs);
        let replies: Vec<_> = outputs.extract_if(.., |output| matches!(output, Output::Reply(..))).collect();
        // These go first, so that a new account's token works by the time its owner is told of it.
        if !outputs.is_empty() {
            self.outputs.send(outputs).ok();
        }
        for reply in replies {
            let Output::Reply(ticket, answer) = reply else { continue };
            match (self.waiting.remove(&ticket), answer) {
                (Some(Waiter::Caller(caller)), answer) => drop(caller.send(answer)),
                (Some(Waiter::Log), Ok(_)) => tracing::info!("the edited settings are in force"),
                (Some(Waiter::Log), Err(refusal)) => {
                    tracing::error!(%refusal, "the edited settings were refused")
                }
                (Some(Waiter::Nobody) | None, _) => {}
            }
        }
    }
}
