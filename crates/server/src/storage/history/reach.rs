//! How far a lookup may go. The logic's go no further than the memory and the page cache.

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::os::unix::fs::FileExt;

use rustix::io::{Errno, ReadWriteFlags, preadv2};
use tallow_journal::Whereabouts;

#[derive(Clone, Copy)]
pub struct Reach(pub Whereabouts);

#[derive(Debug, thiserror::Error)]
#[error("it is further away than this lookup may go")]
struct TooFar(Whereabouts);

impl Reach {
    pub const ANYWHERE: Self = Self(Whereabouts::InStore);

    pub fn allows(self, place: Whereabouts) -> io::Result<()> {
        if place <= self.0 { Ok(()) } else { Err(io::Error::other(TooFar(place))) }
    }

    pub fn read(self, file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        if self.0 == Whereabouts::AtHand {
            match preadv2(file, &mut [IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT) {
                Ok(length) if length == bytes.len() => return Ok(()),
                // Such a file system, as one in memory is, cannot say what it has cached.
                Err(Errno::OPNOTSUPP) => {}
                _ => self.allows(Whereabouts::OnDisk)?,
            }
        }
        file.read_exact_at(bytes, offset)
    }
}

/// Where a lookup would have had to go, if that is why it failed.
pub fn needed(error: &io::Error) -> Option<Whereabouts> {
    Some(error.get_ref()?.downcast_ref::<TooFar>()?.0)
}
