//! Tells a primary's mirrors that it is alive while its logic is too busy, or too short of a core, to do so.
//!
//! A busy thread gets only its share of a crowded machine, so a round of 20 ms can take a second. A thread that mostly
//! sleeps gets a core much sooner. It stops with its process or its machine, which is what a standby is there for.

use std::io::{self, Write};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use crate::connection::Line;

/// A primary ends a round more often than this unless it is held up, since it sends heartbeats.
const PERIOD: Duration = Duration::from_millis(250);
/// Logic that has ended no round for this long has hung, and a standby should take over.
const MAX_STALL: Duration = Duration::from_secs(10);
const EMPTY_FRAME: [u8; 4] = [0; 4];

pub struct Pulse {
    rounds: Arc<LastRound>,
    lines: Sender<Weak<Line>>,
}

struct LastRound {
    origin: Instant,
    ended_ms: AtomicU64,
}

impl Pulse {
    pub fn start() -> io::Result<Self> {
        let (lines, new_lines) = mpsc::channel();
        let rounds = Arc::new(LastRound { origin: Instant::now(), ended_ms: AtomicU64::new(0) });
        let watched = rounds.clone();
        thread::Builder::new().name("pulse".into()).spawn(move || beat(&watched, &new_lines))?;
        Ok(Self { rounds, lines })
    }

    /// For as long as the line lives.
    pub fn add(&self, line: Weak<Line>) {
        self.lines.send(line).ok();
    }

    pub fn note_round(&self) {
        self.rounds.ended_ms.store(self.rounds.origin.elapsed().as_millis() as u64, Relaxed);
    }
}

/// Returns once the [`Pulse`] is dropped.
fn beat(rounds: &LastRound, new_lines: &Receiver<Weak<Line>>) {
    let mut lines = Vec::<Weak<Line>>::new();
    loop {
        let stall =
            rounds.origin.elapsed().saturating_sub(Duration::from_millis(rounds.ended_ms.load(Relaxed)));
        lines.retain(|line| line.strong_count() > 0);
        if (PERIOD..MAX_STALL).contains(&stall) {
            lines.iter().filter_map(Weak::upgrade).for_each(|line| line.send_empty_frame());
        }
        match new_lines.recv_timeout(PERIOD.checked_sub(stall).unwrap_or(PERIOD)) {
            Ok(line) => lines.push(line),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
    }
}

impl Line {
    /// A fault is left for the logic to meet, and what the socket has no room for goes with the logic's next write.
    fn send_empty_frame(&self) {
        // The logic may have lost its core while it holds one session. The other mirror's is then free.
        if let Ok(mut tls) = self.tls.try_lock()
            && tls.writer().write_all(&EMPTY_FRAME).is_ok()
        {
            tls.write_tls(&mut &self.stream).ok();
        }
    }
}
