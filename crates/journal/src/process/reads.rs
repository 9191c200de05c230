//! Shows that no later run has begun, for an answer that has no commit to wait for.
//!
//! The voters that a commit would need are asked whether they still hold this run's epoch. Nothing is written, so reads
//! wear no disk and make no backup.

use std::collections::VecDeque;
use std::time::Duration;

use tallow_wire::Time;

use crate::Position;

const MOST_QUESTIONS: usize = 8;

#[derive(Default)]
pub struct Reads {
    unasked: Option<Barrier>,
    /// Each with the token of its question.
    asked: VecDeque<(u64, Barrier)>,
    proven: Position,
}

#[derive(Clone, Copy)]
struct Barrier {
    position: Position,
    since: Time,
}

impl Reads {
    pub fn add(&mut self, now: Time, position: Position) {
        self.unasked = Some(Barrier { position, since: self.unasked.map_or(now, |it| it.since) });
    }

    /// A commit that began after a barrier is proof enough for it. `sealed` is where the latest one ends.
    pub fn wants_question(&self, sealed: Position) -> bool {
        self.unasked.is_some_and(|it| it.position > sealed) && self.asked.len() < MOST_QUESTIONS
    }

    pub fn note_question(&mut self, token: u64) {
        self.asked.extend(self.unasked.take().map(|barrier| (token, barrier)));
    }

    /// Returns the furthest barrier whose question enough voters have answered.
    pub fn hear(&mut self, answered: impl Fn() -> Option<u64>) -> Position {
        while let Some((_, barrier)) = self.asked.pop_front_if(|(token, _)| Some(*token) <= answered()) {
            self.proven = barrier.position;
        }
        self.proven
    }

    pub fn forget_up_to(&mut self, committed: Position) {
        self.asked.retain(|(_, it)| it.position > committed);
        self.unasked.take_if(|it| it.position <= committed);
    }

    pub fn waited(&self, now: Time) -> Duration {
        self.asked
            .front()
            .map(|(_, it)| *it)
            .or(self.unasked)
            .map_or(Duration::ZERO, |it| now.since(it.since))
    }
}
