//! Carries a connection's bytes through shared memory, when both its ends are on one machine.
//!
//! The bytes are still TLS, so the other end can do no more there than it could on the socket. The socket stays open,
//! and its end is the connection's. See `journal/light-nodes.md`.

mod door;
mod rings;

use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::Ordering::SeqCst;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use rustix::event::{EventfdFlags, Timespec, epoll, eventfd};

pub use self::door::{Door, Invitation};
use self::rings::{Rings, Way};

pub struct Shortcut {
    rings: Rings,
    way_out: Way,
    way_in: Way,
    own_bell: Bell,
    other_bell: Bell,
    /// Readable once the own bell has rung. Only a dialler waits for one connection alone.
    pub has_rung: Option<OwnedFd>,
}

/// An event counter that stays at one. Adding zero to it wakes an edge-triggered poll, and cannot block, whatever the
/// other process has done to the counter or its flags.
struct Bell(OwnedFd);

impl Bell {
    fn new() -> io::Result<Self> {
        Ok(Self(eventfd(1, EventfdFlags::CLOEXEC)?))
    }

    fn ring(&self) -> io::Result<()> {
        Ok(rustix::io::write(&self.0, &0u64.to_ne_bytes()).map(drop)?)
    }
}

impl Shortcut {
    fn of_dialler(memory: &OwnedFd) -> io::Result<Self> {
        let (own_bell, other_bell) = (Bell::new()?, Bell::new()?);
        let has_rung = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let edges = epoll::EventFlags::IN | epoll::EventFlags::ET;
        epoll::add(&has_rung, &own_bell.0, epoll::EventData::new_u64(0), edges)?;
        let (rings, way_out, way_in) = (Rings::map(memory)?, Way::ToListener, Way::ToDialler);
        Ok(Self { rings, way_out, way_in, own_bell, other_bell, has_rung: Some(has_rung) })
    }

    fn of_listener([memory, own_bell, other_bell]: [OwnedFd; 3]) -> io::Result<Self> {
        // A write to any other kind of file could block.
        let check = |file: OwnedFd| match std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))? {
            kind if kind.as_os_str() == "anon_inode:[eventfd]" => Ok(Bell(file)),
            _ => Err(io::Error::other("a bell is not an event counter")),
        };
        let (own_bell, other_bell) = (check(own_bell)?, check(other_bell)?);
        let (rings, way_out, way_in) = (Rings::map(memory)?, Way::ToDialler, Way::ToListener);
        Ok(Self { rings, way_out, way_in, own_bell, other_bell, has_rung: None })
    }

    pub fn register(&self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut SourceFd(&self.own_bell.0.as_raw_fd()), token, Interest::READABLE)
    }

    /// Closing the bell would not do that, since the other process has it too.
    pub fn deregister(&self, registry: &Registry) {
        registry.deregister(&mut SourceFd(&self.own_bell.0.as_raw_fd())).expect("it was registered");
    }

    /// The socket has carried this many of the own bytes, and the ring carries the rest.
    pub fn begin_after(&self, sent: u64) {
        self.rings.head(self.way_out).follows.store(sent, SeqCst);
    }

    /// The same for the other end's bytes, once it has begun.
    pub fn other_began_after(&self) -> Option<u64> {
        Some(self.rings.head(self.way_in).follows.load(SeqCst)).filter(|sent| *sent > 0)
    }

    pub fn write(&self, pieces: &[io::IoSlice<'_>]) -> io::Result<usize> {
        let mut written = 0;
        for piece in pieces {
            let length = self.rings.write(self.way_out, piece)?;
            written += length;
            if length < piece.len() {
                break;
            }
        }
        if written == 0 {
            Err(ErrorKind::WouldBlock.into())
        } else {
            self.other_bell.ring().map(|()| written)
        }
    }

    pub fn read(&self, into: &mut [u8]) -> io::Result<usize> {
        let (length, is_room_wanted) = self.rings.read(self.way_in, into)?;
        if is_room_wanted {
            self.other_bell.ring()?;
        }
        Ok(length)
    }

    /// Resets [`Shortcut::has_rung`], and returns whether there is already something to read.
    pub fn prepare_to_wait(&self) -> bool {
        if let Some(has_rung) = &self.has_rung {
            // If it fails, the wait only ends early.
            _ = epoll::wait(has_rung, &mut [std::mem::MaybeUninit::uninit()], Some(&Timespec::default()));
        }
        !self.rings.is_empty(self.way_in)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bell_that_the_other_end_has_filled_does_not_block() {
        let bell = Bell::new().unwrap();
        rustix::io::write(&bell.0, &(u64::MAX - 2).to_ne_bytes()).unwrap();
        assert!(bell.ring().is_ok());
    }

    #[test]
    fn a_listener_takes_no_other_file_for_a_bell() {
        let is_taken = |bell| {
            Shortcut::of_listener([Rings::new_memory().unwrap(), Bell::new().unwrap().0, bell]).is_ok()
        };
        assert_eq!([Bell::new().unwrap().0, io::pipe().unwrap().1.into()].map(is_taken), [true, false]);
    }
}
