//! Pays the rows of approved files, which take turns. All at once, a large file's would use up their time in the queue.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_journal::Context;
use tallow_wire::Time;

use crate::node::Node;
use crate::types::request::{Refusal, Request};

const ROWS_PER_TURN: usize = 64;
/// Beyond this many pending payments, an account gets only one more row of a file after each [`LONG_PAUSE`].
const ROWS_IN_FLIGHT: usize = 256;
const PAUSE: Duration = Duration::from_millis(5);
const LONG_PAUSE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(in crate::node) struct Turns {
    /// When any file may have one.
    next: Time,
    /// When each file that has had one may have another.
    of_file: BTreeMap<String, Time>,
}

impl Node {
    fn next_turn(&self) -> Option<(Time, &str)> {
        let due = |file| (self.file_turns.of_file.get(file).copied().unwrap_or_default(), file);
        let (at, file) = self.oversight.approved_files().map(due).min()?;
        Some((at.max(self.file_turns.next), file))
    }

    pub(in crate::node) fn next_row_at(&self) -> Option<Time> {
        self.next_turn().map(|(at, _)| at)
    }

    pub(in crate::node) fn pay_approved_rows(&mut self, cx: &mut Context<'_>) {
        let Some((_, file)) = self.next_turn() else { return };
        let file = file.to_owned();
        let pause = self.pay_rows_of(cx, &file);
        self.file_turns.next = cx.now.time + PAUSE;
        self.file_turns.of_file.insert(file, cx.now.time + pause);
        self.file_turns.of_file.retain(|file, _| self.oversight.next_row(file).is_some());
    }

    /// Returns how long the file must pause.
    fn pay_rows_of(&mut self, cx: &mut Context<'_>, file: &str) -> Duration {
        for _ in 0..ROWS_PER_TURN {
            let Some(row) = self.oversight.next_row(file) else { break };
            let (id, request) = (row.id, Request::from_stored(row.request));
            if self.awaits_store(cx, &request) {
                return LONG_PAUSE;
            }
            let is_crowded =
                request.order().is_some_and(|it| self.payments.pending_of(it.account) >= ROWS_IN_FLIGHT);
            let outcome = self.carry_out(cx, id, None);
            let is_busy = matches!(outcome, Err(Refusal::Busy(_)));
            if !is_busy {
                self.oversight.end_row(cx, id, outcome.is_ok());
            }
            if is_busy || is_crowded {
                return LONG_PAUSE;
            }
        }
        PAUSE
    }
}
