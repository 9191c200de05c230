//! The few connections that a process waits for even between its rounds, and a waker that ends that wait too.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;
use tallow_wire::Conn;

pub struct Expedited {
    /// The one that was last the slowest to answer comes last.
    conns: Vec<Conn>,
    /// Those of the latest writes that have not been answered, in the same order.
    awaited: Vec<Conn>,
    counter: Arc<Counter>,
}

struct Counter(OwnedFd);

impl Wake for Counter {
    fn wake(self: Arc<Self>) {
        rustix::io::write(&self.0, &1u64.to_ne_bytes()).expect("an event counter can be written");
    }
}

impl Expedited {
    pub fn new(registry: &Registry, token: Token) -> io::Result<Self> {
        let counter = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        registry.register(&mut SourceFd(&counter.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { conns: Vec::new(), awaited: Vec::new(), counter: Arc::new(Counter(counter)) })
    }

    pub fn waker(&self) -> Waker {
        self.counter.clone().into()
    }

    pub fn reset_waker(&self) {
        // It fails only if the counter is at zero already.
        rustix::io::read(&self.counter.0, &mut [0; 8]).ok();
    }

    pub fn conns(&self) -> &[Conn] {
        &self.conns
    }

    pub fn add(&mut self, conn: Conn) {
        self.conns.push(conn);
    }

    pub fn remove(&mut self, conn: Conn) {
        self.conns.retain(|other| *other != conn);
        self.awaited.retain(|other| *other != conn);
    }

    /// Call it before frames are written.
    pub fn expect_answers(&mut self, has_frames: impl Fn(Conn) -> bool) {
        if self.conns.iter().any(|conn| has_frames(*conn)) {
            self.awaited.clear();
            self.awaited.extend(self.conns.iter().filter(|conn| has_frames(**conn)));
        }
    }

    pub fn heard(&mut self, conn: Conn) {
        self.awaited.retain(|other| *other != conn);
    }

    /// Returns the connections to read, or `None` if the time ran out.
    ///
    /// A commit needs all the answers, so only the one that is likely to come last wakes the process. `files_of` gives
    /// what to poll for a connection, or `None` if it can be read already.
    pub fn wait<'a>(
        &mut self,
        timeout: Duration,
        files_of: impl Fn(Conn) -> Option<[PollFd<'a>; 2]>,
    ) -> io::Result<Option<Vec<Conn>>> {
        if let [slowest] = self.awaited[..] {
            self.conns.sort_by_key(|conn| *conn == slowest);
        }
        let watched = self.awaited.last().map_or(&self.conns[..], std::slice::from_ref);
        let mut polled = Vec::with_capacity(1 + 2 * watched.len());
        polled.push(PollFd::new(&self.counter.0, PollFlags::IN));
        for conn in watched {
            let Some(files) = files_of(*conn) else {
                return Ok(Some(if self.awaited.is_empty() { vec![*conn] } else { self.awaited.clone() }));
            };
            polled.extend(files);
        }
        match poll(&mut polled, Timespec::try_from(timeout).ok().as_ref()) {
            Ok(0) => return Ok(None),
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if !polled[0].revents().is_empty() {
            self.reset_waker();
        }
        if !self.awaited.is_empty() {
            return Ok(Some(self.awaited.clone()));
        }
        let ready = watched
            .iter()
            .zip(polled[1..].chunks(2))
            .filter(|(_, files)| files.iter().any(|it| !it.revents().is_empty()));
        Ok(Some(ready.map(|(conn, _)| *conn).collect()))
    }
}
