//! A node's loop: the common rounds, with requests going in and outputs coming out.

use std::collections::HashMap;
use std::net::TcpListener;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Context;
use tallow_engine::{Engine, Node, Output, Refusal, Reply, Request, Ticket};
use tallow_journal::{JournalStatus, Process, Service};
use tallow_wire::Time;
use tokio::sync::{mpsc, oneshot};

use super::driver::Driver;
use super::side::{Side, Signal};
use super::{Harness, journalled, set_mirrors};
use crate::config::{Config, NodeConfig, read_key};
use crate::handle::{Handle, Inbox};
use crate::storage::{DataFolder, HistoryReader};

/// A node that is told to stop waits no longer than this for its packets. It resumes the rest when it is back.
const LONGEST_DRAIN: Duration = Duration::from_secs(10);
/// For the side thread to write the last replies.
const LAST_REPLIES: Duration = Duration::from_millis(50);

type Answer = Result<Reply, Refusal>;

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

/// Returns once the node has drained after SIGTERM or SIGINT, or at a second one. SIGHUP applies what was edited
/// in the file's settings and mirrors. `wrap` may put something around the node's logic; `Ok` does not.
pub fn run_node<E: Engine>(
    path: &Path,
    harness: &dyn Harness,
    wrap: impl FnOnce(Node) -> anyhow::Result<E>,
) -> anyhow::Result<()> {
    let NodeConfig { process: config, api, feed, node } = NodeConfig::read(path)?;
    let (key, data) = (read_key(&config.key_file)?, DataFolder::lock(&config.data)?);
    let engine = wrap(Node::new(key.clone(), node).map_err(anyhow::Error::msg)?)?;
    let mut driver = Driver::new(&key, config.listen, &data, config.longest_round(), harness)?;
    let listener =
        TcpListener::bind(api.listen).with_context(|| format!("cannot listen on {}", api.listen))?;
    let history = data.history()?;
    let (mut desk, access) = Desk::new(&driver, history.reader());
    let mut process = journalled(engine, key.clone(), &config, history);
    let side = Side::<NodeConfig>::spawn(path, driver.waker(), move || async move {
        let feed = crate::feed::poll(feed, access.node.clone());
        tokio::try_join!(feed, crate::api::serve(listener, api, key, access)).map(drop)
    })?;

    let mut drain: Option<(Time, oneshot::Receiver<Answer>)> = None;
    driver.start(&mut process)?;
    loop {
        desk.hand_out(&mut process);
        if let Some((deadline, drained)) = &mut drain
            && (drained.try_recv().is_ok() || driver.now().time >= *deadline)
        {
            break;
        }
        driver.receive(&mut process, drain.as_ref().map(|(deadline, _)| *deadline))?;
        match side.signal()? {
            Some(Signal::Stop) if drain.is_some() || !process.is_ready() => break,
            Some(Signal::Stop) => {
                tracing::info!("draining");
                let (sender, drained) = oneshot::channel();
                desk.ask(&mut process, &mut driver, [(Request::Drain, Waiter::Caller(sender))]);
                drain = Some((driver.now().time + LONGEST_DRAIN, drained));
            }
            Some(Signal::Reload(config)) => {
                set_mirrors(&mut process, &mut driver, config.process);
                desk.reload = Some(Request::Reload(Box::new(config.node)));
            }
            None => {}
        }
        desk.take_in(&mut process, &mut driver);
        driver.finish(&mut process)?;
    }
    drop(desk);
    thread::sleep(LAST_REPLIES);
    tracing::info!("stopped");
    Ok(())
}

enum Waiter {
    Caller(oneshot::Sender<Answer>),
    /// The operator, who reads how a reload went in the log.
    Log,
    Nobody,
}

/// Matches the engine's replies to those who asked.
struct Desk {
    requests: Inbox<Request, Answer>,
    journal: Inbox<(), JournalStatus>,
    outputs: mpsc::UnboundedSender<Vec<Output>>,
    /// Waits for the node to be ready.
    reload: Option<Request>,
    waiting: HashMap<Ticket, Waiter>,
    last_ticket: Ticket,
}

impl Desk {
    fn new(driver: &Driver<'_>, history: HistoryReader) -> (Self, NodeAccess) {
        let (requests, journal) = (Inbox::new(driver.waker()), Inbox::new(driver.waker()));
        journal.open();
        let (sender, outputs) = mpsc::unbounded_channel();
        let access = NodeAccess { node: requests.handle(), journal: journal.handle(), history, outputs };
        let waiting = HashMap::new();
        (Self { requests, journal, outputs: sender, reload: None, waiting, last_ticket: Ticket(0) }, access)
    }

    fn take_in(&mut self, process: &mut Process<impl Engine>, driver: &mut Driver<'_>) {
        for caller in self.journal.take().into_iter().filter_map(|((), caller)| caller) {
            caller.send(process.status(driver.now().time)).ok();
        }
        let reload = self.reload.take_if(|_| process.is_ready()).map(|request| (request, Waiter::Log));
        let letters = self.requests.take().into_iter();
        let asked = letters.map(|(request, caller)| (request, caller.map_or(Waiter::Nobody, Waiter::Caller)));
        self.ask(process, driver, reload.into_iter().chain(asked));
    }

    fn ask(
        &mut self,
        process: &mut Process<impl Engine>,
        driver: &mut Driver<'_>,
        requests: impl IntoIterator<Item = (Request, Waiter)>,
    ) {
        process.call(&mut driver.io(), |engine, cx| {
            for (request, waiter) in requests {
                self.last_ticket.0 += 1;
                self.waiting.insert(self.last_ticket, waiter);
                engine.request(cx, self.last_ticket, request);
            }
        });
    }

    fn hand_out(&mut self, process: &mut Process<impl Engine>) {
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
        if process.is_ready() {
            self.requests.open();
        }
    }
}
