//! Structured logs on standard error. A reader that has stalled or gone loses lines, and holds up nothing.

use std::io::{self, IsTerminal, Write, stderr};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{panic, thread};

use tracing::Level;
use tracing_subscriber::fmt::MakeWriter;

const MAX_QUEUED: usize = 1024;
/// A process that ends waits no longer than this for its last lines.
const LAST_LINES: Duration = Duration::from_secs(1);

static QUEUE: OnceLock<Queue> = OnceLock::new();

/// One line an event: `key=value` text, or a JSON object.
pub fn start_logs(level: Level, json: bool, out: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) {
    let logs = tracing_subscriber::fmt().with_max_level(level).with_target(false).with_writer(out);
    let logs = logs.log_internal_errors(false);
    if json { logs.json().flatten_event(true).init() } else { logs.with_ansi(stderr().is_terminal()).init() }
}

/// Standard error, for a process that must not wait for it. Call [`end_logs`] before the process ends.
pub fn queued_stderr() -> impl Write {
    QUEUE.get_or_init(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            end_logs("");
            report(panic);
        }));
        Queue::to(stderr())
    })
}

/// Writes out what is queued, and then `last`.
pub fn end_logs(last: &str) {
    let Some(mut queue) = QUEUE.get() else { return drop(stderr().write_all(last.as_bytes())) };
    queue.write_all(last.as_bytes()).and_then(|()| queue.flush()).ok();
}

enum Item {
    Line(Vec<u8>),
    /// Its being dropped tells whoever waits that all before it is written.
    Mark(#[expect(dead_code, reason = "it is only dropped")] mpsc::Sender<()>),
}

struct Queue {
    items: SyncSender<Item>,
    lost: Arc<AtomicU64>,
}

impl Queue {
    fn to(mut out: impl Write + Send + 'static) -> Self {
        let ((items, queued), lost) = (mpsc::sync_channel(MAX_QUEUED), Arc::<AtomicU64>::default());
        let queue = Self { items, lost: lost.clone() };
        let write = move || {
            for item in queued {
                let Item::Line(line) = item else { continue };
                if out.write_all(&line).is_err() {
                    lost.fetch_add(1, Ordering::Relaxed);
                } else if let lines @ 1.. = lost.swap(0, Ordering::Relaxed) {
                    tracing::warn!(lines, "some lines of the log could not be written");
                }
            }
        };
        thread::Builder::new().name("log".into()).spawn(write).expect("a new process can start a thread");
        queue
    }
}

impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if self.items.try_send(Item::Line(line.into())).is_err() {
            self.lost.fetch_add(1, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let (mark, written) = mpsc::channel();
        self.items.try_send(Item::Mark(mark)).ok();
        written.recv_timeout(LAST_LINES).ok();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reader_that_stalls_or_leaves_only_loses_lines() {
        let (reader, writer) = io::pipe().unwrap();
        let mut queue = &Queue::to(writer);
        (0..MAX_QUEUED * 4).for_each(|_| queue.write_all(&[b'x'; 4096]).unwrap());
        assert!(queue.lost.load(Ordering::Relaxed) > 0);

        drop(reader);
        queue.write_all(b"one more").and_then(|()| queue.flush()).unwrap();
    }
}
