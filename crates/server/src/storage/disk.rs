//! Runs blocking writes off the logic's thread.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;

use tallow_journal::{Completion, Disk, FileId, Write};

/// A [`Disk`] whose calls block.
pub trait Device: Send + Sync {
    /// Returns once the bytes are durable.
    fn write(&self, write: &Write) -> io::Result<()>;

    fn read(&self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    fn size(&self, file: FileId) -> io::Result<u64>;

    fn dropped(&self, _file: FileId) -> u64 {
        0
    }

    fn free_bytes(&self) -> u64;
}

/// The log and the archives each have a thread, so no commit waits behind an archive. Both are there from the start.
pub struct ThreadedDisk {
    device: Arc<dyn Device>,
    log: Sender<Write>,
    archives: Sender<Write>,
    completions: Receiver<Completion>,
    next: Option<Completion>,
    /// Writes whose completions have not been received. Most rounds have none, and need not touch the channel.
    pending: usize,
}

#[derive(Clone)]
struct Writer {
    device: Arc<dyn Device>,
    completions: Sender<Completion>,
    wake: Arc<dyn Fn() + Send + Sync>,
}

impl ThreadedDisk {
    /// `wake` is called, on another thread, whenever a write has completed.
    pub fn new(device: Arc<dyn Device>, wake: impl Fn() + Send + Sync + 'static) -> Self {
        let (sender, completions) = channel();
        let writer = Writer { device, completions: sender, wake: Arc::new(wake) };
        let [log, archives] =
            ["journal", "archive"].map(|name| writer.spawn(name).expect("a new process can start a thread"));
        Self { device: writer.device, log, archives, completions, next: None, pending: 0 }
    }

    pub fn has_completed(&mut self) -> bool {
        self.next = self.completed();
        self.next.is_some()
    }
}

impl Writer {
    fn spawn(&self, name: &str) -> io::Result<Sender<Write>> {
        let (writer, (sender, writes)) = (self.clone(), channel::<Write>());
        thread::Builder::new().name(name.into()).spawn(move || {
            for write in writes {
                writer.complete(write.file, writer.device.write(&write));
            }
        })?;
        Ok(sender)
    }

    fn complete(&self, file: FileId, result: io::Result<()>) {
        if self.completions.send(Completion { file, result }).is_ok() {
            (self.wake)();
        }
    }
}

impl Disk for ThreadedDisk {
    fn write(&mut self, write: Write) {
        self.pending += 1;
        let thread = match write.file {
            FileId::Log(_) => &self.log,
            FileId::Archive(_) | FileId::Tail { .. } => &self.archives,
        };
        thread.send(write).expect("a writer outlives its sender");
    }

    fn completed(&mut self) -> Option<Completion> {
        if self.next.is_some() || self.pending == 0 {
            return self.next.take();
        }
        self.completions.try_recv().ok().inspect(|_| self.pending -= 1)
    }

    fn read(&mut self, file: FileId, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.device.read(file, offset, length)
    }

    fn size(&mut self, file: FileId) -> io::Result<u64> {
        self.device.size(file)
    }

    fn dropped(&mut self, file: FileId) -> u64 {
        self.device.dropped(file)
    }

    fn free_bytes(&mut self) -> u64 {
        self.device.free_bytes()
    }
}
