//! How a connection comes up: accepted or dialled, then greeted, in place of any other with its key.

use std::io;
use std::mem;
use std::net::SocketAddr;

use mio::net::TcpStream;
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use tallow_wire::{Conn, NetEvent, Network, PublicKey, Time, decode};

use super::{MAX_CONNECTIONS, Origin, Sockets, Stage, slot_of};
use crate::arrivals::Arrivals;
use crate::connection::Fault;
use crate::greeting::Greeting;

/// It fits the smallest MTU that IPv6 allows, and so any usual tunnel.
const NARROW_SEGMENT: u32 = 1200;

/// The other end is told the size too, so it holds both ways.
fn connect_narrow(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_mss(NARROW_SEGMENT)?;
    match socket.connect(&address.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

impl Sockets {
    pub(super) fn accept(&mut self, now: Time) {
        for (socket, from) in self.listener.as_mut().map(|listener| listener.accept(now)).unwrap_or_default()
        {
            match self.make_room(socket).and_then(|socket| self.add(now, socket, Origin::Caller(from))) {
                Ok(conn) => self.strangers.handshakes.insert(conn, from.ip().into(), now),
                Err(fault) => self.warn_of_caller(from, &fault),
            }
            self.evict_excess();
        }
    }

    /// When the process is full a stranger gives way, since the new caller may be a member.
    pub(super) fn make_room(&mut self, socket: TcpStream) -> Result<TcpStream, Fault> {
        if self.slots.len() < MAX_CONNECTIONS && self.files.allows_caller(&socket) {
            return Ok(socket);
        }
        let full = if self.slots.len() < MAX_CONNECTIONS { Fault::OutOfFiles } else { Fault::Full };
        self.remove(self.strangers.victim().ok_or(full)?, Fault::Evicted);
        // The copy takes the descriptor that was just freed.
        let socket = TcpStream::from_std(std::net::TcpStream::from(socket).try_clone()?);
        if self.files.allows_caller(&socket) { Ok(socket) } else { Err(Fault::OutOfFiles) }
    }

    pub(super) fn evict_excess(&mut self) {
        while let Some(conn) = self.strangers.excess() {
            self.remove(conn, Fault::Evicted);
        }
    }

    pub(super) fn warn_of_caller(&mut self, from: SocketAddr, fault: &Fault) {
        if self.warnings.take(self.now(), 1) {
            tracing::warn!(%from, %fault, "refused a caller");
        }
    }

    pub(super) fn dial(&mut self, now: Time) {
        while let Some((key, address)) = self.dialler.next_due(now) {
            match self.connect(now, address, Origin::Dialled(key)) {
                Ok(conn) => self.dialler.dialling(key, conn),
                Err(fault) => self.dialler.lost(now, key, &fault),
            }
        }
    }

    pub(super) fn connect(
        &mut self,
        now: Time,
        address: io::Result<SocketAddr>,
        origin: Origin,
    ) -> Result<Conn, Fault> {
        let socket = match origin {
            Origin::Dialled(key) if self.dialler.suspects_path(key) => connect_narrow(address?),
            _ => TcpStream::connect(address?),
        }?;
        if self.files.allows_dial(&socket) { self.add(now, socket, origin) } else { Err(Fault::OutOfFiles) }
    }

    /// Moves a connection on from its handshake, given the frames that it has just brought.
    pub(super) fn come_up(&mut self, now: Time, conn: Conn, early: &Arrivals) -> Result<(), Fault> {
        let slot = &mut self.slots[slot_of(conn)];
        let Some(key) = slot.connection.proven_key()? else { return Ok(()) };
        if let Origin::Watch { name, .. } = slot.origin {
            return self.hear_watched(now, conn, name, early);
        }
        let (dialled, is_watcher) = (slot.key.is_some(), slot.stage == Stage::Watch);
        if dialled && mem::replace(&mut slot.stage, Stage::Greeted) != Stage::Greeted {
            self.greet(conn);
        }
        // These were on their way as a watch became the call.
        let is_of_watch = |event: &NetEvent<'_>| matches!(event, NetEvent::Frame(_, frame) if decode(frame).is_ok_and(|it: Greeting| it.is_watch()));
        let mut frames = early.iter().skip_while(|event| dialled && is_of_watch(event));
        let Some(NetEvent::Frame(_, first)) = frames.next() else { return Ok(()) };
        let greeting: Greeting = decode(first).map_err(|_| Fault::BadGreeting)?;
        let key = if dialled { key } else { self.name_of(key, &greeting) };
        if dialled && greeting.is_from_standby() {
            self.learn_addresses(key, greeting.instance());
            return Err(Fault::Standby);
        }
        if !dialled {
            // A dialler waits to be greeted back. Frames sent sooner would get round the strangers' share.
            if frames.next().is_some() || (is_watcher && greeting.is_watch()) {
                return Err(Fault::BadGreeting);
            }
            if greeting.is_watch() {
                self.accept_watch(now, conn);
                return Ok(());
            }
            if self.greeting.is_from_standby() {
                // The caller may know no other address, and the greeting names them all.
                self.greet(conn);
                self.slots.get_mut(slot_of(conn)).map_or(Ok(()), |slot| slot.connection.write().map(drop))?;
                return Err(Fault::Standby);
            }
            self.make_way(now, key, &greeting)?;
            self.strangers.remove(conn);
            self.newly_up.push(conn);
            self.greet(conn);
        }
        if let Some(invitation) = greeting.invitation().filter(|_| dialled) {
            // It fails only on a socket that has ended, whose last frames still count.
            self.note_invitation(now, conn, invitation).ok();
        }
        let slot = &mut self.slots[slot_of(conn)];
        (slot.stage, slot.key) = (Stage::Up, Some(key));
        self.coming_up.remove(&(slot.deadline, conn));
        let instance = greeting.instance();
        self.up.insert(key, (conn, greeting));
        self.dialler.up(now, key);
        self.learn_addresses(key, instance);
        self.arrivals.push(NetEvent::Up(conn, key));
        frames.for_each(|frame| self.arrivals.push(frame));
        Ok(())
    }

    pub(super) fn greet(&mut self, conn: Conn) {
        let greeting = self.greeting.advance(self.invitation_for(conn));
        self.send(conn, &greeting);
    }

    /// Drops our other connection to a key that has dialled us, unless that is the one to keep.
    pub(super) fn make_way(&mut self, now: Time, key: PublicKey, greeting: &Greeting) -> Result<(), Fault> {
        let (current, attempt) = (self.up.get(&key), self.dialler.attempt(key));
        let crossed = attempt.is_some_and(|attempt| self.slots[slot_of(attempt)].stage == Stage::Greeted);
        if (crossed && self.key <= key) || current.is_some_and(|(_, latest)| greeting.precedes(latest)) {
            return Err(Fault::Superseded);
        }
        if !self.by_key.take(now, key) {
            return Err(Fault::Storm);
        }
        if let Some(other) = attempt.or(current.map(|(conn, _)| *conn)) {
            self.remove(other, Fault::Superseded);
        }
        Ok(())
    }
}
