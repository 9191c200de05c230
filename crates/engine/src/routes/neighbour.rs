//! Gossip with one peer, and the budgets that bound what it can cost.

use serde_bytes::Bytes;
use tallow_wire::{Budget, Malformed, NodeId, Time};

use super::announcement::{Announcement, Fingerprint};
use super::guidance::Guidance;
use super::message::{MAX_FETCHED, MAX_LISTED, Message, Summary, read_fingerprints};
use super::pull::{Progress, Pull};
use super::serve::{Request, directions};
use super::table::{Admission, Position, TABLE_BYTES, Table};

/// Each way on each link: one whole table at once, then 256 KiB a second.
const BYTES: Budget = Budget::new(256 << 10, TABLE_BYTES as u32);
/// A peer that has restarted needs the whole table at once, however much others' churn has just drawn for it.
const FRESH_START: Budget = Budget::new(256 << 10, TABLE_BYTES as u32 / 4 * 5);
/// A link gets that once a minute, and four times at once.
const FRESH_START_S: u32 = 60;
const FRESH_STARTS: Budget = Budget::new(1, 4 * FRESH_START_S);
/// What a contested announcement counts as, in bytes, for the signatures that it makes us check.
const CONTEST_BYTES: usize = 2_500;
/// The least that a message counts as.
const MESSAGE_BYTES: usize = 1_000;
/// What a request must find left in the budget before any work is done for it.
const REQUEST_BYTES: usize = 16 << 10;
/// A peer's own announcements, which come unasked. Any that are dropped come with a later pull.
const PUSHES: Budget = Budget::new(4, 8);
/// A peer's traces. Each draws on what the next peer serves this node.
const TRACES: Budget = Budget::new(2, 16);

pub(super) struct Neighbour {
    /// The budgets outlive a connection, or reconnecting would refill them.
    taken: Budget,
    served: Budget,
    fresh_starts: Budget,
    pushes: Budget,
    traces: Budget,
    /// Pulls are numbered, and the peer whose last one is oldest is next.
    pub last_pull: u32,
    /// Whether our table has at some time held all of this peer's.
    pub caught_up: bool,
    pub connection: Option<Connection>,
}

/// What lasts as long as one connection.
#[derive(Default)]
pub(super) struct Connection {
    /// The last summary that we sent.
    pub told: Option<Summary>,
    /// The peer has listed our table since then.
    has_listed: bool,
    heard: Option<Summary>,
    /// The size of the peer's table when we last pulled from it.
    nodes_pulled: u32,
    pub lacks_own: bool,
    pub guidance: Option<Guidance>,
    /// The last that we sent, and when we sent the first.
    pub guided: Option<(Guidance, Time)>,
    /// We hold all that the peer had up to here.
    cursor: Position,
    pub pull: Option<Pull>,
    /// An honest peer has one request open, so a second replaces the first.
    request: Option<Request>,
    /// The peer has asked for the whole table.
    has_listed_all: bool,
}

impl Neighbour {
    pub fn new() -> Self {
        Self {
            taken: BYTES,
            served: BYTES,
            fresh_starts: FRESH_STARTS,
            pushes: PUSHES,
            traces: TRACES,
            last_pull: 0,
            caught_up: false,
            connection: None,
        }
    }

    /// Returns whether the message brought a node that the table did not know.
    pub fn receive(
        &mut self,
        now: Time,
        peer: NodeId,
        (message, bytes): (Message<'_>, usize),
        table: &mut Table,
    ) -> Result<bool, Malformed> {
        let Some(connection) = &mut self.connection else { return Ok(false) };
        match message {
            Message::Summary(summary) => connection.heard = Some(summary),
            Message::List { tag, after } => connection.request = Some(Request::List { tag, after }),
            Message::Fetch { tag, fingerprints } => {
                let fingerprints = read_fingerprints(fingerprints, MAX_FETCHED)?.to_vec();
                connection.request = Some(Request::Fetch { tag, fingerprints });
            }
            Message::Listing { tag, through, fingerprints } => {
                let listed = read_fingerprints(fingerprints, MAX_LISTED)?;
                if let Some(pull) = self.answered(now, tag, bytes) {
                    pull.on_listing(through, listed);
                }
            }
            Message::Fetched { tag, announcements, dealt_with } => {
                let Some(pull) = self.answered(now, tag, bytes) else { return Ok(false) };
                if !pull.on_fetched(announcements.len(), dealt_with.map(usize::from)) {
                    return Err(Malformed("more announcements came than were asked for".into()));
                }
                return self.admit(now, &announcements, table, |_| {}).inspect_err(|_| self.abandon_pull());
            }
            Message::Own(own) if self.pushes.take(now, 1) && charge(&mut self.taken, now, bytes) => {
                let own = Announcement::parse(own)?;
                return Ok(own.node == peer && table.admit(own) == Admission::New);
            }
            Message::Guidance(guidance) => connection.guidance = Some(guidance),
            Message::Own(_) | Message::Ask { .. } | Message::Answer { .. } | Message::Trace { .. } => {}
        }
        Ok(false)
    }

    /// The pull that an answer belongs to, unless it is late, unasked for or over the budget.
    fn answered(&mut self, now: Time, tag: u32, bytes: usize) -> Option<&mut Pull> {
        let pull = &mut self.connection.as_mut()?.pull;
        pull.as_ref().filter(|pull| pull.tag == tag)?;
        if !charge(&mut self.taken, now, bytes) {
            *pull = None;
        }
        pull.as_mut()
    }

    /// Takes the answer to a lookup, and notes what it has `found`.
    pub fn take_answer(
        &mut self,
        now: Time,
        announcements: &[&Bytes],
        table: &mut Table,
        found: &mut Vec<Fingerprint>,
    ) -> Result<(), Malformed> {
        if charge(&mut self.taken, now, announcements.iter().map(|bytes| bytes.len()).sum()) {
            let note = |new| found.extend(Some(new).filter(|new| !found.contains(new)));
            self.admit(now, announcements, table, note)?;
            found.iter().for_each(|fingerprint| table.note_asked_for(*fingerprint));
        }
        Ok(())
    }

    fn admit(
        &mut self,
        now: Time,
        announcements: &[&Bytes],
        table: &mut Table,
        mut note: impl FnMut(Fingerprint),
    ) -> Result<bool, Malformed> {
        let mut learnt = false;
        for bytes in announcements {
            let announcement = Announcement::parse(bytes)?;
            note(announcement.fingerprint());
            match table.admit(announcement) {
                Admission::New => learnt = true,
                Admission::Contested if !charge(&mut self.taken, now, CONTEST_BYTES) => {
                    self.abandon_pull();
                    break;
                }
                Admission::Contested | Admission::Ignored => {}
            }
        }
        Ok(learnt)
    }

    fn abandon_pull(&mut self) {
        if let Some(connection) = &mut self.connection {
            connection.pull = None;
        }
    }

    /// Answers the open request and returns the bytes sent. Over the budget it is dropped, and the peer
    /// turns to another.
    pub fn serve(&mut self, now: Time, table: &Table, send: &mut dyn FnMut(&[u8])) -> usize {
        let Some(connection) = &mut self.connection else { return 0 };
        let Some(request) = connection.request.take() else { return 0 };
        if matches!(request, Request::List { after: 0, .. })
            && !std::mem::replace(&mut connection.has_listed_all, true)
            && self.fresh_starts.take(now, FRESH_START_S)
        {
            self.served = FRESH_START;
        }
        connection.has_listed |= matches!(request, Request::List { .. });
        if self.affords_request(now) { self.send_affordable(now, &request.answer(table), send) } else { 0 }
    }

    pub fn affords_trace(&mut self, now: Time) -> bool {
        self.traces.take(now, 1)
    }

    pub fn affords_request(&mut self, now: Time) -> bool {
        charge(&mut self.served, now, REQUEST_BYTES)
    }

    /// Answers a question with what was `found`. Each edge of the `work` counts as a byte.
    pub fn answer(
        &mut self,
        now: Time,
        table: &Table,
        (tag, found): (u32, &[Fingerprint]),
        work: usize,
        send: &mut dyn FnMut(&[u8]),
    ) {
        if self.connection.is_some() && (0..work / REQUEST_BYTES).all(|_| self.affords_request(now)) {
            self.send_affordable(now, &directions(table, tag, found), send);
        }
    }

    fn send_affordable(&mut self, now: Time, messages: &[Vec<u8>], send: &mut dyn FnMut(&[u8])) -> usize {
        let affordable = messages.iter().take_while(|message| charge(&mut self.served, now, message.len()));
        affordable.inspect(|message| send(message)).map(Vec::len).sum()
    }

    /// Takes the pull a step further, and sees whether any is still needed.
    pub fn advance(&mut self, now: Time, table: &Table, send: &mut dyn FnMut(&[u8])) {
        let Some(connection) = &mut self.connection else { return };
        connection.pull.take_if(|pull| pull.expires <= now);
        match connection.pull.as_mut().map(|pull| pull.advance(table)) {
            Some(Progress::Ask(request)) => send(&request),
            Some(Progress::Done(through)) => {
                connection.cursor = through;
                match connection.pull.as_mut().and_then(|pull| pull.turn_page(now, through)) {
                    Some(request) => send(&request),
                    None => connection.pull = None,
                }
            }
            Some(Progress::Waiting) | None => {}
        }
        let Some(heard) = connection.heard else { return };
        if heard.digest == table.digest() {
            (connection.cursor, connection.nodes_pulled) = (connection.cursor.max(heard.head), heard.nodes);
        }
        self.caught_up |= connection.cursor >= heard.head;
    }
}

impl Connection {
    /// The size of the peer's table, if it may hold something that ours lacks and nobody is asking.
    pub fn has_news(&self) -> Option<u32> {
        self.heard.filter(|heard| self.cursor < heard.head && self.pull.is_none()).map(|heard| heard.nodes)
    }

    /// Whether the peer may know nodes that a table of `nodes` lacks. One that knows fewer will first pull ours.
    pub fn has_new_nodes(&self, nodes: u32) -> bool {
        self.nodes_pulled == 0
            || self.heard.is_some_and(|heard| {
                heard.nodes > nodes || (heard.nodes == nodes && nodes != self.nodes_pulled)
            })
    }

    /// Whether the peer has acted on our last summary, and so takes us to have no news.
    pub fn is_waiting(&self) -> bool {
        self.has_listed || self.told.zip(self.heard).is_some_and(|(told, heard)| told.digest == heard.digest)
    }

    pub fn tell(&mut self, summary: Summary) -> Vec<u8> {
        (self.told, self.has_listed) = (Some(summary), false);
        Message::Summary(summary).encode()
    }

    pub fn has_work(&self) -> bool {
        self.request.is_some() || self.pull.as_ref().is_some_and(Pull::is_ready)
    }

    pub fn start_pull(&mut self, now: Time, tag: u32, backwards: bool) -> Vec<u8> {
        let (pull, request) = Pull::start(now, tag, self.cursor, backwards);
        (self.pull, self.nodes_pulled) = (Some(pull), self.heard.map_or(0, |heard| heard.nodes));
        request
    }

    /// Makes the next pull list the peer's whole table again.
    pub fn rewind(&mut self) {
        self.cursor = 0;
    }
}

fn charge(budget: &mut Budget, now: Time, bytes: usize) -> bool {
    budget.take(now, bytes.max(MESSAGE_BYTES) as u32)
}
