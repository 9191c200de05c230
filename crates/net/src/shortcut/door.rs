//! How a shortcut gets from a dialler, which makes it, to a listener that has invited it.
//!
//! Any process on the machine can send files to the door, and even to close some files blocks. So it has a thread.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::{Shutdown, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};
use std::task::Waker;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, SocketAddrUnix, bind, recvmsg, sendmsg_addr,
};
use serde::{Deserialize, Serialize};
use tallow_wire::{Conn, SecretKey, decode, encode, hmac, sha256};

use super::Shortcut;
use super::rings::Rings;
use crate::FileLimit;

/// Shortcuts that the thread has taken, and the process has not.
const MAX_WAITING: usize = 64;
const FILES_BYTES: usize = rustix::cmsg_space!(ScmRights(3));

/// It goes in the listener's greeting, so only the dialler of that connection knows it.
#[derive(Serialize, Deserialize)]
pub struct Invitation {
    /// The abstract name of a Unix socket, which the listener has already bound.
    door: [u8; 32],
    ticket: (u64, [u8; 32]),
    /// As the listener sees it. Behind a proxy or an address translator, the dialler has another.
    pub caller: SocketAddr,
}

pub struct Door {
    name: [u8; 32],
    secret: [u8; 32],
    socket: Arc<UnixDatagram>,
    taken: Receiver<(Conn, Shortcut)>,
}

impl Door {
    pub fn open(key: &SecretKey, files: FileLimit, waker: Waker) -> io::Result<Self> {
        let secret = hmac(&key.derive("shortcuts"), &fastrand::u128(..).to_le_bytes());
        let (name, socket) = (hmac(&secret, b"door"), Arc::new(UnixDatagram::unbound()?));
        bind(&socket, &SocketAddrUnix::new_abstract_name(&name)?)?;
        let ((sender, taken), shared) = (sync_channel(MAX_WAITING), socket.clone());
        std::thread::Builder::new().name("door".into()).spawn(move || {
            while Arc::strong_count(&shared) > 1 {
                match take(&shared, &secret, files).map(|shortcut| sender.send(shortcut)) {
                    Ok(_) => waker.wake_by_ref(),
                    Err(error) => tracing::debug!(%error, "refused a shortcut"),
                }
            }
        })?;
        Ok(Self { name, secret, socket, taken })
    }

    pub fn invite(&self, conn: Conn, caller: SocketAddr) -> Invitation {
        Invitation { door: self.name, ticket: (conn.0, hmac(&self.secret, &conn.0.to_le_bytes())), caller }
    }

    pub fn next(&self) -> Option<(Conn, Shortcut)> {
        self.taken.try_recv().ok()
    }
}

impl Drop for Door {
    fn drop(&mut self) {
        self.socket.shutdown(Shutdown::Read).ok();
    }
}

fn take(socket: &UnixDatagram, secret: &[u8; 32], limit: FileLimit) -> io::Result<(Conn, Shortcut)> {
    let (mut ticket, mut space) = ([0; 64], [MaybeUninit::uninit(); FILES_BYTES]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let length =
        recvmsg(socket, &mut [IoSliceMut::new(&mut ticket)], &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
    let Some(RecvAncillaryMessage::ScmRights(files)) = control.drain().next() else {
        return Err(io::Error::other("it has no files"));
    };
    let files: [OwnedFd; 3] =
        Vec::from_iter(files).try_into().map_err(|_| io::Error::other("it has other files"))?;
    // Hashes are compared, so the time that it takes tells nothing.
    let is_genuine =
        |(conn, tag): &(u64, [u8; 32])| sha256(tag) == sha256(&hmac(secret, &conn.to_le_bytes()));
    match decode(&ticket[..length]).ok().filter(is_genuine) {
        None => Err(io::Error::other("it was not invited")),
        Some(_) if !files.iter().all(|file| limit.allows_shortcut(file)) => {
            Err(io::Error::other("open files are short"))
        }
        Some((conn, _)) => Ok((Conn(conn), Shortcut::of_listener(files)?)),
    }
}

impl Invitation {
    /// It would block if many others are at the door.
    pub fn accept(&self) -> io::Result<Shortcut> {
        let memory = Rings::new_memory()?;
        let shortcut = Shortcut::of_dialler(&memory)?;
        let files = [memory.as_fd(), shortcut.other_bell.0.as_fd(), shortcut.own_bell.0.as_fd()];
        let mut space = [MaybeUninit::uninit(); FILES_BYTES];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&files));
        let (door, ticket) = (SocketAddrUnix::new_abstract_name(&self.door)?, encode(&self.ticket));
        sendmsg_addr(
            UnixDatagram::unbound()?,
            &door,
            &[IoSlice::new(&ticket)],
            &mut control,
            SendFlags::DONTWAIT,
        )?;
        Ok(shortcut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_opens_the_door_only_for_its_own_connection() {
        let door = Door::open(&SecretKey::from_seed([1; 32]), FileLimit::of_process(), Waker::noop().clone())
            .unwrap();
        let own = door.invite(Conn(1), ([127, 0, 0, 1], 1).into());
        let _sent = [Invitation { ticket: (2, own.ticket.1), ..own }, own].map(|it| it.accept().unwrap());
        assert_eq!(door.taken.recv().unwrap().0, Conn(1));
    }
}
