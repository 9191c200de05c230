//! Two rings of bytes, one each way, in memory that two processes share.
//!
//! The other process may write anything there at any time. So every place is taken modulo the ring, every length is
//! checked, and bytes are copied out before anything looks at them. Seals keep the memory from shrinking.

#![expect(unsafe_code, reason = "memory that another process can write has no safe type")]

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::ptr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, fcntl_get_seals, fstat, ftruncate, memfd_create};
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

const RING_BYTES: usize = 256 << 10;
/// A head, and then its ring. So a short message touches one page.
const HALF_BYTES: usize = size_of::<Head>() + RING_BYTES;
const MEMORY_BYTES: usize = 2 * HALF_BYTES;

/// Counts are of all the bytes that have been through the ring.
#[repr(C, align(64))]
pub struct Head {
    /// How many bytes the writer sent on the socket. It is zero until the writer has moved to the ring.
    pub follows: AtomicU64,
    written: AtomicU64,
    read: AtomicU64,
    /// The count that lies at the ring's start. An empty ring starts afresh, and so keeps to the same few lines.
    origin: AtomicU64,
    /// Not zero once the writer has found too little room.
    wants_room: AtomicU64,
}

#[derive(Clone, Copy)]
pub enum Way {
    ToListener,
    ToDialler,
}

pub struct Rings(*mut u8);

// SAFETY: the mapping belongs to no thread, and no use of it relies on being the only one.
unsafe impl Send for Rings {}
// SAFETY: likewise.
unsafe impl Sync for Rings {}

impl Rings {
    pub fn new_memory() -> io::Result<OwnedFd> {
        let memory = memfd_create("tallow-shortcut", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&memory, MEMORY_BYTES as u64)?;
        fcntl_add_seals(&memory, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok(memory)
    }

    pub fn map(memory: impl AsFd) -> io::Result<Self> {
        if !fcntl_get_seals(&memory)?.contains(SealFlags::SHRINK)
            || fstat(&memory)?.st_size != MEMORY_BYTES as i64
        {
            return Err(io::Error::other("the shared memory is not sealed at its size"));
        }
        let (rights, anywhere) = (ProtFlags::READ | ProtFlags::WRITE, ptr::null_mut());
        // SAFETY: a new mapping overlaps nothing, and its file will always be as long.
        Ok(Self(unsafe { mmap(anywhere, MEMORY_BYTES, rights, MapFlags::SHARED, memory, 0) }?.cast()))
    }

    pub fn head(&self, way: Way) -> &Head {
        // SAFETY: it is aligned, lies in the mapping, and has only atomics, for which any bits will do.
        unsafe { &*self.0.add(way as usize * HALF_BYTES).cast() }
    }

    /// Returns how many bytes had room. If not all had, the reader will hear that room is wanted.
    pub fn write(&self, way: Way, bytes: &[u8]) -> io::Result<usize> {
        let head = self.head(way);
        let written = head.written.load(SeqCst);
        let mut used = between(head.read.load(SeqCst), written)?;
        if used + bytes.len() > RING_BYTES {
            head.wants_room.store(1, SeqCst);
            // The reader may have made room before it could see that.
            used = between(head.read.load(SeqCst), written)?;
        }
        if used == 0 {
            head.origin.store(written, SeqCst);
        }
        let length = bytes.len().min(RING_BYTES - used);
        for (place, start, count) in self.pieces(way, written, length) {
            // SAFETY: the piece lies in the ring, and the slice is as long and lies outside it.
            unsafe { ptr::copy_nonoverlapping(bytes[start..][..count].as_ptr(), place, count) };
        }
        head.written.store(written.wrapping_add(length as u64), SeqCst);
        Ok(length)
    }

    /// Returns how many bytes there were, and whether the writer waits for the room.
    pub fn read(&self, way: Way, into: &mut [u8]) -> io::Result<(usize, bool)> {
        let head = self.head(way);
        let read = head.read.load(SeqCst);
        let length = between(read, head.written.load(SeqCst))?.min(into.len());
        if length == 0 {
            return Ok((0, false));
        }
        for (place, start, count) in self.pieces(way, read, length) {
            // SAFETY: as in `write`. A writer that breaks the rules can only spoil the copy, which TLS then refuses.
            unsafe { ptr::copy_nonoverlapping(place, into[start..][..count].as_mut_ptr(), count) };
        }
        head.read.store(read.wrapping_add(length as u64), SeqCst);
        Ok((length, head.wants_room.swap(0, SeqCst) != 0))
    }

    pub fn is_empty(&self, way: Way) -> bool {
        self.head(way).read.load(SeqCst) == self.head(way).written.load(SeqCst)
    }

    /// Where `length` bytes from that count on lie: each piece's place, its start among them, and its length.
    fn pieces(&self, way: Way, count: u64, length: usize) -> [(*mut u8, usize, usize); 2] {
        assert!(length <= RING_BYTES);
        let ring = self.0.wrapping_add(way as usize * HALF_BYTES + size_of::<Head>());
        let offset = count.wrapping_sub(self.head(way).origin.load(SeqCst)) as usize % RING_BYTES;
        let first = length.min(RING_BYTES - offset);
        [(ring.wrapping_add(offset), 0, first), (ring, first, length - first)]
    }
}

fn between(read: u64, written: u64) -> io::Result<usize> {
    let used = usize::try_from(written.wrapping_sub(read)).ok().filter(|used| *used <= RING_BYTES);
    used.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the shared memory has been overwritten"))
}

impl Drop for Rings {
    fn drop(&mut self) {
        // SAFETY: it is the whole mapping, and nothing that was lent from it outlives `self`.
        unsafe { munmap(self.0.cast(), MEMORY_BYTES) }.expect("it is mapped");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAY: Way = Way::ToDialler;

    #[test]
    fn bytes_keep_their_order_between_threads_however_they_are_cut() {
        let memory = Rings::new_memory().unwrap();
        let [writer, reader] = [(); 2].map(|()| Rings::map(&memory).unwrap());
        let sent = Vec::from_iter((0..20 * RING_BYTES).map(|at| (at % 251) as u8));
        let some = || fastrand::usize(..=(2 * RING_BYTES) >> fastrand::u8(..14));
        let mut got = Vec::new();
        std::thread::scope(|threads| {
            threads.spawn(|| {
                let mut rest = &sent[..];
                while !rest.is_empty() {
                    rest = &rest[writer.write(WAY, &rest[..some().min(rest.len())]).unwrap()..];
                }
            });
            let mut into = vec![0; 2 * RING_BYTES];
            while got.len() < sent.len() {
                let (length, _) = reader.read(WAY, &mut into[..some()]).unwrap();
                got.extend_from_slice(&into[..length]);
            }
        });
        assert!(got == sent);
    }

    #[test]
    fn no_counts_lead_outside_the_ring() {
        let rings = Rings::map(Rings::new_memory().unwrap()).unwrap();
        let (way, size, mut bytes) = (Way::ToListener, RING_BYTES as u64, vec![0; 2 * RING_BYTES]);
        let (head, counts) = (rings.head(way), [0, 1, size - 1, size, size + 1, u64::MAX - size, u64::MAX]);
        for _ in 0..500 {
            for count in [&head.written, &head.read, &head.origin] {
                count.store(fastrand::choice(counts).unwrap(), SeqCst);
            }
            bytes.fill(1);
            assert!(rings.write(way, &bytes).ok().is_none_or(|length| length <= RING_BYTES));
            assert!(rings.read(way, &mut bytes).ok().is_none_or(|(length, _)| length <= RING_BYTES));
            assert_eq!(rings.head(WAY).follows.load(SeqCst), 0, "the next half is untouched");
        }
    }

    #[test]
    fn the_memory_cannot_be_cut_short_and_none_that_could_be_is_mapped() {
        assert!(ftruncate(Rings::new_memory().unwrap(), 0).is_err());
        for (bytes, seals) in [(MEMORY_BYTES, SealFlags::GROW), (HALF_BYTES, SealFlags::SHRINK)] {
            let memory = memfd_create("", MemfdFlags::ALLOW_SEALING).unwrap();
            ftruncate(&memory, bytes as u64).and_then(|()| fcntl_add_seals(&memory, seals)).unwrap();
            assert!(Rings::map(memory).is_err());
        }
    }
}
