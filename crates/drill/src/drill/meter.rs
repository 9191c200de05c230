//! Times a layer, so that the report can give the witness's CPU apart from the node's.
//!
//! The system's clock of CPU time costs more to read than a call takes. So calls are timed by the ordinary one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use tallow_engine::{Engine, Output, Request, Ticket};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_wire::{Conn, NetEvent, Now, Time, WallTime};

use crate::mesh::wall_time;

/// A longer call waited for a core, and counts for this long.
const MAX_CALL_TIME: Duration = Duration::from_micros(200);
const PERIOD: Duration = Duration::from_secs(1);

pub struct Metered<L> {
    layer: L,
    /// Pairs of words: a wall time in milliseconds, and the microseconds spent in the period before it.
    file: File,
    spent: Duration,
    write_at: Time,
}

impl<L> Metered<L> {
    pub fn new(layer: L, path: &Path) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        Ok(Self { layer, file, spent: Duration::ZERO, write_at: Time(0) })
    }

    fn timed<T>(&mut self, call: impl FnOnce(&mut L) -> T) -> T {
        let began = Instant::now();
        let result = call(&mut self.layer);
        self.spent += began.elapsed().min(MAX_CALL_TIME);
        result
    }
}

/// What the layer whose file this is spent in a stretch of time.
pub fn spent(path: &Path, within: &Range<WallTime>) -> Option<Duration> {
    let bytes = fs::read(path).ok()?;
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes));
    let periods = words.as_chunks().0.iter().filter(|[at, _]| within.contains(&(WallTime(*at) - PERIOD / 2)));
    Some(Duration::from_micros(periods.map(|[_, micros]| micros).sum()))
}

// A hook that is left out here would never reach the layer.
#[deny(clippy::missing_trait_methods)]
impl<L: Layer> Layer for Metered<L> {
    fn start(&mut self) {
        self.layer.start();
    }

    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        self.timed(|layer| layer.inbound(wire, event))
    }

    fn handing(&mut self, node: &dyn Engine) {
        self.timed(|layer| layer.handing(node));
    }

    fn handled(&mut self, now: Now, node: &dyn Engine) {
        self.timed(|layer| layer.handled(now, node));
    }

    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, frame: &[u8]) -> Verdict {
        self.timed(|layer| layer.outbound(wire, conn, frame))
    }

    fn request(&mut self, wire: &mut Wire<'_>, request: &mut Request) {
        self.layer.request(wire, request);
    }

    fn asking(&mut self, ticket: Ticket, request: &Request, node: &dyn Engine) {
        self.layer.asking(ticket, request, node);
    }

    fn output(&mut self, output: &Output) -> Verdict {
        self.layer.output(output)
    }

    fn tick(&mut self, wire: &mut Wire<'_>) {
        self.layer.tick(wire);
    }

    fn round_ended(&mut self, now: Now, node: &dyn Engine) {
        self.timed(|layer| layer.round_ended(now, node));
        if now.time >= self.write_at {
            self.write_at = now.time + PERIOD;
            let entry = [wall_time().0, std::mem::take(&mut self.spent).as_micros() as u64];
            let written = self.file.write_all(entry.map(u64::to_le_bytes).as_flattened());
            written.expect("a meter that cannot write would falsify the report");
        }
    }

    fn before_early_commit(&mut self) {
        self.timed(L::before_early_commit);
    }

    fn deadline(&self) -> Option<Time> {
        self.layer.deadline()
    }
}
