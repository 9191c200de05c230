//! Gives a [shortcut](crate::shortcut) to each connection that can have one. Any other stays on its socket.

use std::io::{self, ErrorKind};
use std::time::Duration;

use mio::Token;
use tallow_wire::{Conn, SecretKey, Time};

use super::{Origin, Sockets, slot_of};
use crate::shortcut::{Door, Invitation, Shortcut};

/// A door has room for only a few, and all of a mirror's clients come at once when it starts.
const KNOCK_AGAIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Shortcuts {
    door: Option<Door>,
    /// Each with when to accept it.
    invitations: Vec<(Time, Conn, Invitation)>,
}

impl Sockets {
    /// From now on, callers on this machine are invited to use shared memory.
    pub fn invite_shortcuts(&mut self, key: &SecretKey) -> io::Result<()> {
        self.shortcuts.door = Some(Door::open(key, self.files, self.waker())?);
        Ok(())
    }

    /// Whether what comes next on this connection will come through shared memory.
    pub fn reads_shortcut(&self, conn: Conn) -> bool {
        self.slots.get(slot_of(conn)).is_some_and(|slot| slot.connection.shortcut_in().is_some())
    }

    pub(super) fn invitation_for(&self, conn: Conn) -> Option<Invitation> {
        let Origin::Caller(from) = self.slots.get(slot_of(conn))?.origin else { return None };
        Some(self.shortcuts.door.as_ref()?.invite(conn, (from.ip().to_canonical(), from.port()).into()))
    }

    pub(super) fn note_invitation(
        &mut self,
        now: Time,
        conn: Conn,
        invitation: Invitation,
    ) -> io::Result<()> {
        let socket = &self.slots[slot_of(conn)].connection.stream().socket;
        let (own, other) = (socket.local_addr()?, socket.peer_addr()?.ip());
        if own == invitation.caller
            && (other == own.ip() || other.is_loopback())
            && self.files.allows_shortcut(socket)
        {
            self.shortcuts.invitations.push((now, conn, invitation));
        }
        Ok(())
    }

    /// It rides on rounds that happen anyway.
    pub(super) fn take_shortcuts(&mut self, now: Time) {
        while let Some((conn, shortcut)) = self.shortcuts.door.as_ref().and_then(Door::next) {
            self.attach(conn, Ok(shortcut));
        }
        while let Some(due) = self.shortcuts.invitations.iter().position(|(at, ..)| *at <= now) {
            let (_, conn, invitation) = self.shortcuts.invitations.swap_remove(due);
            match invitation.accept() {
                Err(error)
                    if error.kind() == ErrorKind::WouldBlock && self.slots.contains_key(slot_of(conn)) =>
                {
                    self.shortcuts.invitations.push((now + KNOCK_AGAIN, conn, invitation));
                }
                shortcut => self.attach(conn, shortcut),
            }
        }
    }

    fn attach(&mut self, conn: Conn, shortcut: io::Result<Shortcut>) {
        let place = self.slots.get(slot_of(conn)).map(|slot| &slot.connection.stream().shortcut);
        let Some(place) = place.filter(|place| place.get().is_none()) else { return };
        match shortcut.and_then(|it| it.register(self.poll.registry(), Token(conn.0 as usize)).map(|()| it)) {
            Ok(shortcut) => _ = place.set(shortcut),
            Err(error) => tracing::debug!(%error, "a connection stays on its socket"),
        }
    }
}
