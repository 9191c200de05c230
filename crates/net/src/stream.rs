//! The bytes under a TLS session: on a socket, and from some byte on in a [`Shortcut`], if it gets one.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use mio::net::TcpStream;

use crate::shortcut::Shortcut;

/// Only the holder of its session may write to it.
pub struct Stream {
    pub socket: TcpStream,
    pub shortcut: OnceLock<Shortcut>,
    sent_on_socket: AtomicU64,
    writes_to_shortcut: AtomicBool,
}

impl Stream {
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, shortcut: OnceLock::new(), sent_on_socket: 0.into(), writes_to_shortcut: false.into() }
    }

    /// The shortcut, if the bytes after these are there.
    pub fn shortcut_after(&self, received: usize) -> Option<&Shortcut> {
        self.shortcut.get().filter(|it| it.other_began_after().is_some_and(|sent| sent <= received as u64))
    }

    pub fn read(&self, received: usize, has_hung_up: bool, into: &mut [u8]) -> io::Result<usize> {
        match self.shortcut_after(received).map(|shortcut| shortcut.read(into)) {
            None => (&self.socket).read(into),
            Some(Ok(0)) if !has_hung_up => Err(ErrorKind::WouldBlock.into()),
            Some(read) => read,
        }
    }

    /// A listener moves with its next write. That tells the dialler that the shortcut was taken, and it follows.
    fn shortcut_to_write(&self) -> Option<&Shortcut> {
        let shortcut = self.shortcut.get()?;
        if !self.writes_to_shortcut.load(Relaxed) {
            if shortcut.has_rung.is_some() {
                shortcut.other_began_after()?;
            }
            shortcut.begin_after(self.sent_on_socket.load(Relaxed));
            self.writes_to_shortcut.store(true, Relaxed);
        }
        Some(shortcut)
    }
}

impl Write for &Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, records: &[IoSlice<'_>]) -> io::Result<usize> {
        let sent = match (self.shortcut_to_write(), records) {
            (Some(shortcut), _) => return shortcut.write(records),
            // Most writes are of one record, for which `send` skips the layer of files that `writev` goes through.
            (None, [only]) => (&self.socket).write(only),
            (None, _) => (&self.socket).write_vectored(records),
        }?;
        self.sent_on_socket.store(self.sent_on_socket.load(Relaxed) + sent as u64, Relaxed);
        Ok(sent)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
