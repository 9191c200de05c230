//! Keeps some of the process's open files for its disk, however many sockets want them.
//!
//! The system always hands out the lowest free descriptor. So if no socket keeps one of the highest, those stay free
//! for the journal and the history, and no count has to be shared between threads or listeners.

use std::os::fd::{AsFd, AsRawFd};

use rustix::process::{Resource, getrlimit};

/// The most descriptors that are kept from dials. Twice as many are kept from callers.
const MAX_RESERVE: usize = 512;

#[derive(Clone, Copy)]
pub struct FileLimit(usize);

impl FileLimit {
    pub fn of_process() -> Self {
        let files = getrlimit(Resource::Nofile).current.and_then(|files| usize::try_from(files).ok());
        Self(files.unwrap_or(usize::MAX))
    }

    /// One part in `parts` of the limit, and at most `max`.
    pub fn share(self, parts: usize, max: usize) -> usize {
        (self.0 / parts).clamp(1, max)
    }

    pub fn allows_caller(self, socket: impl AsFd) -> bool {
        self.leaves_free(socket, 2 * self.reserve())
    }

    pub(crate) fn allows_dial(self, socket: impl AsFd) -> bool {
        self.leaves_free(socket, self.reserve())
    }

    /// A connection can do without one, so shortcuts leave most descriptors to others.
    pub(crate) fn allows_shortcut(self, file: impl AsFd) -> bool {
        self.leaves_free(file, (self.0 / 2).max(2 * MAX_RESERVE))
    }

    fn reserve(self) -> usize {
        self.share(16, MAX_RESERVE)
    }

    fn leaves_free(self, socket: impl AsFd, files: usize) -> bool {
        socket.as_fd().as_raw_fd() as usize + files < self.0
    }
}
