//! Where requests reach a node's logic, and its replies find those who asked.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;
use std::vec;

use rustc_hash::FxHashMap;
use tallow_engine::{Engine, Node, Output, Refusal, Reply, Request, Status, Ticket};
use tallow_journal::{JournalStatus, Process, Service};
use tallow_wire::SecretKey;
use tokio::sync::{mpsc, oneshot};

use super::driver::Driver;
use crate::config::ProcessConfig;
use crate::events::{Events, Notices};
use crate::handle::{Handle, Inbox, Letter};
use crate::inline::{Host, Inline};
use crate::storage::HistoryReader;

/// Taken from the queue together. One that comes later waits for these, however long the queue is.
const REQUESTS_AT_ONCE: usize = 64;
/// The payments' ends that a round gives straight to their callers, while some connection is served inline.
const MAX_DIRECT_REPLIES: usize = 256;

pub type Answer = Result<Reply, Refusal>;

pub type NodeHandle = Handle<Request, Answer>;

/// What the API has of its node.
pub struct NodeAccess {
    pub node: NodeHandle,
    /// Answers while the node is still catching up, too.
    pub journal: Handle<(), JournalStatus>,
    /// Answers at once, even while nothing commits, so it may show what is not durable.
    pub status: Handle<(), Option<Status>>,
    /// Makes the node drain, and come back as a standby.
    pub handover: Handle<(), ()>,
    pub signs: Arc<Signs>,
    pub events: Events,
    pub history: HistoryReader,
    pub rounds: mpsc::UnboundedReceiver<Round>,
    pub inline: Arc<Host>,
}

/// What the API must know without asking the logic.
#[derive(Default)]
pub struct Signs {
    pub has_standbys: bool,
    /// So a copy that is started elsewhere can replace it unawares.
    pub has_mirrors: bool,
    /// The node has been told to drain, by anyone.
    pub is_draining: AtomicBool,
    pub is_handing_over: AtomicBool,
    /// A new payment would wait for the node's window, or be refused.
    pub has_backlog: AtomicBool,
    /// Commits had stopped when requests were last taken in.
    pub is_stalled: AtomicBool,
    /// The process serves, or has lately been able to read the log, so it knows which tokens are in force.
    pub knows_log: AtomicBool,
}

/// What one round gives the API. Passing it whole costs the logic one wake-up rather than one for each reply,
/// and lets the API make one write of all that a connection gets.
#[derive(Default)]
pub struct Round {
    /// All but the replies and the events.
    pub outputs: Vec<Output>,
    pub replies: Vec<(oneshot::Sender<Answer>, Answer)>,
}

enum Waiter {
    Caller(oneshot::Sender<Answer>),
    /// The loop itself, which nothing would wake if its reply went by way of the API.
    Loop(oneshot::Sender<Answer>),
}

fn awaited_hubs(node: &Node) -> Option<String> {
    let hubs = Vec::from_iter(node.awaited_hubs().iter().map(ToString::to_string));
    (!hubs.is_empty()).then(|| {
        format!(
            "hub {} to show that the books are not old, since mirrors have restarted with the node; \
             a hub that has been restored or waits for its nodes cannot; bring a hub back, or if no disk was put back, run `tallow vouch`",
            hubs.join(" or ")
        )
    })
}

pub struct Dispatcher {
    requests: Inbox<Request, Answer>,
    /// Taken from `requests`, and left for the next round.
    backlog: vec::IntoIter<Letter<Request, Answer>>,
    journal: Inbox<(), JournalStatus>,
    status: Inbox<(), Option<Status>>,
    handover: Inbox<(), ()>,
    signs: Arc<Signs>,
    rounds: mpsc::UnboundedSender<Round>,
    notices: Arc<Notices>,
    /// Empty between rounds, and kept for its room.
    outputs: Vec<Output>,
    /// The process's own requests, which wait for the node to be ready.
    own: Vec<(Request, Waiter)>,
    waiting: FxHashMap<Ticket, Waiter>,
    last_ticket: Ticket,
    inline: Inline,
}

impl Dispatcher {
    pub fn new(
        driver: &Driver<'_>,
        inline: Inline,
        history: HistoryReader,
        key: &SecretKey,
        config: &ProcessConfig,
    ) -> (Self, NodeAccess) {
        let (requests, journal) = (Inbox::new(inline.requests_waker()), Inbox::new(driver.waker()));
        let (status, handover) = (Inbox::new(driver.waker()), Inbox::new(driver.waker()));
        handover.handle().open();
        journal.handle().open();
        status.handle().open();
        let (sender, rounds) = mpsc::unbounded_channel();
        let events = Events::new(history.clone(), key);
        let notices = events.notices.clone();
        let access = NodeAccess {
            node: requests.handle(),
            journal: journal.handle(),
            status: status.handle(),
            handover: handover.handle(),
            signs: Arc::new(Signs {
                has_standbys: config.instance.is_some(),
                has_mirrors: !config.mirrors.is_empty(),
                ..Signs::default()
            }),
            events,
            history,
            rounds,
            inline: inline.host(),
        };
        let (backlog, outputs, own, waiting) = Default::default();
        let last_ticket = Ticket(0);
        (
            Self {
                requests,
                backlog,
                journal,
                status,
                handover,
                signs: access.signs.clone(),
                rounds: sender,
                notices,
                outputs,
                own,
                waiting,
                last_ticket,
                inline,
            },
            access,
        )
    }

    /// Answers once the node is ready and the API has had all that came out before.
    pub fn started(&mut self) -> oneshot::Receiver<Answer> {
        let (caller, answer) = oneshot::channel();
        self.own.push((Request::Status, Waiter::Caller(caller)));
        answer
    }

    pub fn drain(&mut self) -> oneshot::Receiver<Answer> {
        self.ask_for_loop(Request::Drain)
    }

    pub fn ask_for_loop(&mut self, request: Request) -> oneshot::Receiver<Answer> {
        let (caller, answer) = oneshot::channel();
        self.own.push((request, Waiter::Loop(caller)));
        answer
    }

    pub fn is_asked_to_hand_over(&mut self) -> bool {
        let asked = self.handover.take();
        let is_asked = !asked.is_empty();
        asked.into_iter().filter_map(|((), caller)| caller).for_each(|caller| caller.send(()).unwrap_or(()));
        is_asked
    }

    pub fn wants_round(&self, process: &Process<impl Engine>) -> bool {
        !self.own.is_empty() && process.is_ready()
    }

    fn answer_questions(&mut self, process: &mut Process<impl Engine>, driver: &mut Driver<'_>) {
        for caller in self.journal.take().into_iter().filter_map(|((), caller)| caller) {
            let mut status = process.status(driver.now().time);
            status.waiting_for = status.waiting_for.or_else(|| awaited_hubs(process.machine().node()));
            caller.send(status).ok();
        }
        for caller in self.status.take().into_iter().filter_map(|((), caller)| caller) {
            caller.send(process.call(&mut driver.io(), |engine, cx| engine.node().status(cx))).ok();
        }
    }

    pub fn take_in(&mut self, process: &mut Process<impl Engine>, driver: &mut Driver<'_>) {
        process.machine_mut().set_shortage(driver.scheduler.shortage());
        self.inline.read();
        if driver.was_called() {
            self.answer_questions(process, driver);
        }
        let Ticket(before) = self.last_ticket;
        let (mut io, scheduler) = driver.io_and_scheduler();
        process.call(&mut io, |engine, cx| {
            self.signs.is_stalled.store(cx.journal.is_stalled(cx.now.time), Relaxed);
            let own = self.own.drain(..).map(|(request, waiter)| (request, Some(waiter)));
            let (began, intake) =
                (Instant::now(), scheduler.allowance(cx.now.time, engine.node().has_backlog()));
            let asked = std::iter::from_fn(|| {
                // Filling up before the time is checked leaves no request in the inbox without a round to come.
                if self.backlog.len() == 0 {
                    self.backlog = self.requests.take_about(REQUESTS_AT_ONCE).into_iter();
                }
                Request::prefetch(self.backlog.as_slice().iter().map(|(request, _)| request));
                (began.elapsed() < intake).then(|| self.backlog.next())?
            });
            let asked = asked.map(|(request, caller)| (request, caller.map(Waiter::Caller)));
            for (request, waiter) in own.chain(asked) {
                if matches!(request.inner(), Request::Drain) {
                    self.signs.is_draining.store(true, Relaxed);
                }
                self.last_ticket.0 += 1;
                self.waiting.extend(waiter.map(|waiter| (self.last_ticket, waiter)));
                engine.request(cx, self.last_ticket, request);
            }
            self.signs.has_backlog.store(engine.node().has_backlog(), Relaxed);
            let taken = (self.last_ticket.0 - before) as usize;
            scheduler.end_intake(cx.now.time + began.elapsed(), taken, self.backlog.len() > 0);
        });
    }

    pub fn hand_out(&mut self, process: &mut Process<impl Engine>) {
        let mut round = Round::default();
        process.machine_mut().take_outputs(&mut self.outputs);
        for output in self.outputs.drain(..) {
            let (ticket, answer) = match output {
                Output::Reply(ticket, answer) => (ticket, answer),
                Output::Event(event) => {
                    self.notices.add(event);
                    continue;
                }
                other => {
                    round.outputs.push(other);
                    continue;
                }
            };
            match (self.waiting.remove(&ticket), answer) {
                (Some(Waiter::Caller(caller)), answer) => round.replies.push((caller, answer)),
                (Some(Waiter::Loop(caller)), answer) => drop(caller.send(answer)),
                (None, _) => {}
            }
        }
        if (1..=MAX_DIRECT_REPLIES).contains(&round.replies.len()) && self.inline.has_connections() {
            // Other replies may have to wait until the API has taken in the outputs before them.
            let is_direct = |answer: &Answer| {
                matches!(
                    answer,
                    Ok(Reply::Payment(_)
                        | Reply::Check(_)
                        | Reply::FirmQuote(_)
                        | Reply::CheckedQuote(..)
                        | Reply::Review(_))
                        | Err(Refusal::Busy(_))
                )
            };
            let direct = round.replies.extract_if(.., |(_, answer)| is_direct(answer));
            self.inline.write(|| direct.for_each(|(caller, answer)| drop(caller.send(answer))));
        }
        if !round.outputs.is_empty() || !round.replies.is_empty() {
            self.rounds.send(round).ok();
        }
    }
}
