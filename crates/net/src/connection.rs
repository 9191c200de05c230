//! One socket, its TLS session, and the frames that it carries: a 32-bit big-endian length, then the bytes.

use std::io::{self, BufRead, ErrorKind, IoSlice, Write};
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use mio::net::TcpStream;
use rustix::event::{PollFd, PollFlags};
use rustix::net::sockopt;
use rustls::AlertDescription;
use tallow_wire::{LARGEST_FRAME, PublicKey};

use crate::passes::Pass;
use crate::pulse::Pulse;
use crate::shortcut::Shortcut;
use crate::stream::Stream;

/// A connection with more bytes than this waiting to be written is closed.
pub const MAX_UNSENT: usize = 8 << 20;
/// What one connection may bring in one round. The rest waits in the kernel.
pub const READ_BUDGET: usize = 256 << 10;
/// Frames gather in a buffer of this size, which never has to grow, and which only a connection that is sending has.
const MAX_GATHERED: usize = 8 << 10;
/// Buffers that grew past this are freed once empty, so that idle connections stay small.
const IDLE_BUFFER: usize = 4 << 10;
/// Left alone, TCP backs off for minutes, and a healed path would stay unused that long.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(5);
const KEEPALIVE: Duration = Duration::from_secs(30);

/// Why a connection ended, or never came up.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    #[error(
        "the other end speaks another version of Tallow's protocol than tallow/2: upgrade the older of the two"
    )]
    WrongVersion,
    #[error("closed by the other end")]
    Closed,
    #[error("closed by this end")]
    Dismissed,
    #[error("no answer in time")]
    TimedOut,
    #[error("a frame of {0} bytes is over the limit of {LARGEST_FRAME}")]
    FrameTooLarge(usize),
    #[error("over {MAX_UNSENT} bytes are waiting to be sent")]
    Backlog,
    #[error("the first frame is not a greeting")]
    BadGreeting,
    #[error("another connection to the same key takes precedence")]
    Superseded,
    #[error("that instance is a standby")]
    Standby,
    #[error("too many connections in too short a time")]
    Storm,
    #[error("it gave way to another caller")]
    Evicted,
    #[error("too near the limit on open files: raise it")]
    OutOfFiles,
    #[error("the process has as many connections as it takes")]
    Full,
}

impl From<rustls::Error> for Fault {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol) => Self::WrongVersion,
            error => Self::Tls(error),
        }
    }
}

/// What a connection shares with the [`Pulse`]. Its session is only ever given whole frames, so another fits between any two calls.
pub struct Line {
    pub stream: Stream,
    pub tls: Mutex<rustls::Connection>,
}

impl Line {
    fn session(&self) -> MutexGuard<'_, rustls::Connection> {
        self.tls.lock().expect("nothing panics while it holds a session")
    }
}

pub struct Connection {
    /// On the heap, so that what each frame touches of all the connections lies close together.
    line: Arc<Line>,
    /// Plain text that does not yet make a whole frame.
    partial: Vec<u8>,
    /// This round's latest frames. They are sealed together, so that they share a TLS record.
    gathered: Vec<u8>,
    /// The bytes of all this round's frames, sealed or not.
    queued: usize,
    /// Sealed bytes that the socket had no room for.
    unsent: usize,
    /// All that has been read from the socket.
    pub received: usize,
    /// No event will tell of the end of the stream a second time, so reading must go on until it is met.
    pub hung_up: bool,
}

impl Connection {
    pub fn new(socket: TcpStream, mut tls: rustls::Connection) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, KEEPALIVE)?;
        sockopt::set_tcp_keepintvl(&socket, UNACKNOWLEDGED_TIMEOUT)?;
        #[cfg(target_os = "linux")]
        sockopt::set_tcp_user_timeout(&socket, UNACKNOWLEDGED_TIMEOUT.as_millis() as u32)?;
        tls.set_buffer_limit(None);
        Ok(Self {
            line: Arc::new(Line { stream: Stream::new(socket), tls: Mutex::new(tls) }),
            partial: Vec::new(),
            gathered: Vec::new(),
            queued: 0,
            unsent: 0,
            received: 0,
            hung_up: false,
        })
    }

    pub fn stream(&self) -> &Stream {
        &self.line.stream
    }

    /// The shortcut, if the next bytes will come that way.
    pub fn shortcut_in(&self) -> Option<&Shortcut> {
        self.stream().shortcut_after(self.received)
    }

    /// What to poll for news, unless there is some already.
    pub fn prepare_to_wait(&self) -> Option<[PollFd<'_>; 2]> {
        let (socket, shortcut) = (self.stream().socket.as_fd(), self.stream().shortcut.get());
        let (has_bytes, has_moved) =
            (shortcut.is_some_and(Shortcut::prepare_to_wait), self.shortcut_in().is_some());
        let bell = shortcut.and_then(|it| it.has_rung.as_ref()).map_or(socket, AsFd::as_fd);
        // A socket that is no longer read could stay readable for ever. The next full wait meets its end.
        let files = [if has_moved { bell } else { socket }, bell];
        (!(has_bytes && has_moved)).then(|| files.map(|file| PollFd::from_borrowed_fd(file, PollFlags::IN)))
    }

    pub fn share_with(&self, pulse: &Pulse) {
        pulse.add(Arc::downgrade(&self.line));
    }

    /// The other end's key, once the handshake is over.
    pub fn proven_key(&self) -> Result<Option<PublicKey>, Fault> {
        let tls = self.line.session();
        Ok((!tls.is_handshaking()).then(|| crate::tls::proven_key(&tls)).transpose()?)
    }

    /// What a caller showed in its hello.
    pub fn pass(&self) -> Option<Pass> {
        let rustls::Connection::Server(tls) = &*self.line.session() else { return None };
        Pass::in_server_name(tls.server_name()?)
    }

    pub fn unsent(&self) -> usize {
        self.unsent
    }

    pub fn has_queued(&self) -> bool {
        self.queued > 0
    }

    pub fn wants_write(&self) -> bool {
        self.line.session().wants_write()
    }

    pub fn queue(&mut self, frame: &[u8]) -> Result<(), Fault> {
        if frame.len() > LARGEST_FRAME {
            return Err(Fault::FrameTooLarge(frame.len()));
        }
        if self.unsent + self.queued + frame.len() > MAX_UNSENT {
            return Err(Fault::Backlog);
        }
        let length = (frame.len() as u32).to_be_bytes();
        self.queued += length.len() + frame.len();
        if self.gathered.len() + length.len() + frame.len() > MAX_GATHERED {
            let pieces = [&self.gathered[..], &length, frame].map(IoSlice::new);
            // With no limit on its buffer, the session takes all.
            _ = self.line.session().writer().write_vectored(&pieces)?;
            self.gathered.clear();
        } else {
            self.gathered.reserve_exact(MAX_GATHERED - self.gathered.len());
            self.gathered.extend_from_slice(&length);
            self.gathered.extend_from_slice(frame);
        }
        Ok(())
    }

    pub fn write(&mut self) -> Result<(), Fault> {
        let mut tls = self.line.session();
        tls.writer().write_all(&std::mem::take(&mut self.gathered))?;
        self.queued = 0;
        self.unsent = 0;
        while tls.wants_write() && self.unsent == 0 {
            match tls.write_tls(&mut &self.line.stream) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.unsent = tls.process_new_packets()?.tls_bytes_to_write();
                }
                Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
                _ => {}
            }
        }
        // TLS makes replies of its own, to key updates, and these must not pile up either.
        if self.unsent > MAX_UNSENT { Err(Fault::Backlog) } else { Ok(()) }
    }

    /// Hands over the frames that have arrived. Returns whether the budget ran out with more to read.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        budget: usize,
        on_frame: &mut impl FnMut(&[u8]),
    ) -> Result<bool, Fault> {
        let (end, at_once) = (self.received + budget, budget.min(scratch.len()));
        let scratch = &mut scratch[..at_once];
        while self.received < end {
            let had_moved = self.shortcut_in().is_some();
            let length = match self.stream().read(self.received, self.hung_up, scratch) {
                Ok(0) => return Err(Fault::Closed),
                Ok(length) => length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) => return Err(error.into()),
            };
            self.received += length;
            self.unseal(&scratch[..length], on_frame)?;
            // A short read has emptied the socket, and asking again would double the system calls.
            if length < scratch.len() && !self.hung_up && had_moved == self.shortcut_in().is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn unseal(&mut self, mut sealed: &[u8], on_frame: &mut impl FnMut(&[u8])) -> Result<(), Fault> {
        let mut tls = self.line.session();
        while !sealed.is_empty() {
            tls.read_tls(&mut sealed)?;
            // The alert tells the other end why, so it gets one try at leaving.
            let state =
                tls.process_new_packets().inspect_err(|_| _ = tls.write_tls(&mut &self.line.stream))?;
            let mut reader = tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let length = plain.len();
                split_frames(&mut self.partial, plain, on_frame)?;
                reader.consume(length);
            }
            if state.peer_has_closed() {
                return Err(Fault::Closed);
            }
        }
        Ok(())
    }
}

/// Hands over every frame that `plain` completes, and keeps the rest in `partial`.
fn split_frames(partial: &mut Vec<u8>, plain: &[u8], on_frame: &mut impl FnMut(&[u8])) -> Result<(), Fault> {
    if partial.is_empty() {
        partial.extend_from_slice(&plain[whole_frames(plain, on_frame)?..]);
    } else {
        partial.extend_from_slice(plain);
        partial.drain(..whole_frames(partial, on_frame)?);
        if partial.is_empty() {
            partial.shrink_to(IDLE_BUFFER);
        }
    }
    Ok(())
}

/// Returns how many bytes the whole frames took.
fn whole_frames(bytes: &[u8], on_frame: &mut impl FnMut(&[u8])) -> Result<usize, Fault> {
    let mut rest = bytes;
    while let Some((length, body)) = rest.split_first_chunk() {
        let length = u32::from_be_bytes(*length) as usize;
        if length > LARGEST_FRAME {
            return Err(Fault::FrameTooLarge(length));
        }
        let Some((frame, after)) = body.split_at_checked(length) else { break };
        on_frame(frame);
        rest = after;
    }
    Ok(bytes.len() - rest.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_the_same_however_the_stream_is_cut() {
        let stream = b"\0\0\0\x03one\0\0\0\0\0\0\0\x05three\0\0";
        for size in 1..=stream.len() {
            let (mut partial, mut frames) = (Vec::new(), Vec::new());
            for plain in stream.chunks(size) {
                split_frames(&mut partial, plain, &mut |frame| frames.push(frame.to_vec())).unwrap();
            }
            assert_eq!(frames, [&b"one"[..], b"", b"three"]);
            assert_eq!(partial, [0, 0]);
        }
    }

    #[test]
    fn a_frame_over_the_limit_is_refused_by_its_length_alone() {
        let length = (LARGEST_FRAME as u32 + 1).to_be_bytes();
        assert!(matches!(split_frames(&mut Vec::new(), &length, &mut |_| ()), Err(Fault::FrameTooLarge(_))));
    }
}
