//! One blocking connection, for tools.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use tallow_wire::{Conn, Endpoint, NetEvent, Network, SecretKey};

use crate::{Sockets, Transport};

pub struct Client {
    sockets: Sockets,
    endpoint: Endpoint,
    conn: Option<Conn>,
    frames: VecDeque<Vec<u8>>,
}

impl Client {
    /// Nothing is dialled before the first `send`.
    pub fn new(key: &SecretKey, endpoint: Endpoint) -> io::Result<Self> {
        let mut sockets = Sockets::new(key, None)?;
        sockets.keep(&endpoint);
        Ok(Self { sockets, endpoint, conn: None, frames: VecDeque::new() })
    }

    /// For a key that lives only as long as this client: the listener knows its dials as the member's.
    pub fn acting_for(mut self, member: &SecretKey) -> Self {
        self.sockets.show_passes_of(member);
        self
    }

    /// Dials until `deadline` if no connection is up.
    pub fn send(&mut self, frame: &[u8], deadline: Instant) -> io::Result<()> {
        loop {
            if let Some(conn) = self.conn {
                self.sockets.send(conn, frame);
                self.sockets.flush();
                return Ok(());
            }
            self.round(deadline)?;
        }
    }

    /// The next frame, or `None` if the connection ended first.
    pub fn receive(&mut self, deadline: Instant) -> io::Result<Option<Vec<u8>>> {
        let conn = self.conn;
        while self.frames.is_empty() && conn.is_some() && self.conn == conn {
            self.round(deadline)?;
        }
        Ok(self.frames.pop_front())
    }

    fn round(&mut self, deadline: Instant) -> io::Result<()> {
        let Some(left) =
            deadline.checked_duration_since(Instant::now()).filter(|left| *left > Duration::ZERO)
        else {
            let fault = self.sockets.fault(self.endpoint.key).filter(|_| self.conn.is_none());
            let text = format!("{}: {}", self.endpoint.address, fault.unwrap_or("no answer in time"));
            return Err(io::Error::new(ErrorKind::TimedOut, text));
        };
        self.sockets.wait(Some(left))?;
        self.sockets.deliver(&mut |_, event| match event {
            NetEvent::Up(conn, _) => self.conn = Some(conn),
            NetEvent::Frame(_, frame) => self.frames.push_back(frame.to_vec()),
            NetEvent::Down(_) => self.conn = None,
        });
        self.sockets.flush();
        Ok(())
    }
}
