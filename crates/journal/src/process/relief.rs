//! Moves a primary off a machine that keeps it from running.
//!
//! It goes only if its standbys, asked through the mirrors, have run far better meanwhile. So nothing moves when all
//! machines are slow, or under plain overload. The successor stays for twice as long after each move.

use std::collections::BTreeMap;
use std::time::Duration;

use tallow_wire::Time;

use super::mirrors::Mirrors;
use super::status::warm_standbys;
use crate::protocol::{HEARTBEAT, Request, Word};
use crate::watch::{Attention, Spell, Watch};

/// A primary is starved once it has lost this share of its time. It asks after the first span, and goes after the second.
const STARVED: f64 = 0.15;
const ASKS_AFTER: Duration = Duration::from_millis(400);
const GOES_AFTER: Duration = Duration::from_millis(1_500);
/// A standby must have watched for this long, and have lost this many times less.
const PROOF: Duration = Duration::from_millis(900);
const BETTER: f64 = 4.0;
/// Words come with each [`HEARTBEAT`], and count for this long.
const WORD_LASTS: Duration = Duration::from_secs(1);
/// A move would cost one with fewer commits in a second more than its pauses do.
const BUSY_COMMITS: usize = 10;
const SECOND: Duration = Duration::from_secs(1);
/// A start that follows a request within this time is a move.
const LONGEST_MOVE: Duration = Duration::from_secs(10);
/// A start is a load of its own, and many processes often start together.
const SETTLING: Duration = Duration::from_secs(5);
const FIRST_STAY: Duration = Duration::from_secs(60);
const MAX_DOUBLINGS: u8 = 5;
const LONGEST_STAY: Duration = FIRST_STAY.saturating_mul(1 << MAX_DOUBLINGS);

#[derive(Default)]
pub struct Relief {
    /// The share of its time that a starved primary loses.
    pub lost_share: Option<f64>,
    /// When a starved primary last asked this standby, and after how many moves.
    asked: Option<(Time, u8)>,
    /// By standby.
    answers: BTreeMap<u8, (Time, Spell)>,
    speaks_at: Time,
    /// The count of commits at some time in the last second.
    counted: (Time, usize),
    busy_until: Time,
    serves_since: Option<Time>,
}

impl Relief {
    pub fn hear(&mut self, now: Time, mirrors: &mut Mirrors) {
        for word in mirrors.connections().flat_map(|to| to.words.drain(..)) {
            match word {
                Word::Starved { moves } => {
                    (self.asked, self.speaks_at) = (Some((now, moves.min(MAX_DOUBLINGS))), now)
                }
                Word::Watched { instance, spell } => _ = self.answers.insert(instance, (now, spell)),
            }
        }
    }

    pub fn stand_by(&mut self, now: Time, mirrors: &mut Mirrors, watch: &mut Watch, instance: u8) {
        self.asked.take_if(|(at, _)| now >= *at + LONGEST_MOVE);
        let is_asked = self.asked.is_some_and(|(at, _)| now < at + WORD_LASTS);
        watch.attention = if is_asked { Attention::Close } else { Attention::None };
        if let Some(spell) = watch.spell.filter(|_| is_asked) {
            self.say(now, mirrors, Word::Watched { instance, spell });
        }
    }

    /// Returns whether the primary is to hand over.
    pub fn serve(&mut self, now: Time, mirrors: &mut Mirrors, watch: &mut Watch, commits: usize) -> bool {
        let has_settled = now >= *self.serves_since.get_or_insert(now) + SETTLING;
        let is_busy = commits >= self.counted.1 + BUSY_COMMITS;
        if is_busy {
            self.busy_until = now + 2 * SECOND;
        }
        if is_busy || now >= self.counted.0 + SECOND {
            self.counted = (now, commits);
        }
        watch.attention = if now < self.busy_until { Attention::Glances } else { Attention::None };
        let starved = watch.spell.filter(|it| it.span >= ASKS_AFTER && it.lost_share() >= STARVED);
        self.lost_share = starved.filter(|it| it.span >= GOES_AFTER).map(|it| it.lost_share());
        self.asked.take_if(|(at, _)| now >= *at + 2 * LONGEST_STAY);
        if starved.is_none() || self.asked.is_some_and(|(at, moves)| now < at + FIRST_STAY * (1 << moves)) {
            return false;
        }
        self.say(now, mirrors, Word::Starved { moves: self.asked.map_or(0, |(_, moves)| moves + 1) });
        let Some(own) = self.lost_share.filter(|_| has_settled) else { return false };
        let is_fit = |(at, spell): &&(Time, Spell)| {
            now < *at + WORD_LASTS
                && spell.span >= PROOF
                && spell.lost.div_duration_f64(spell.span) * BETTER <= own
        };
        // Any of them may be the one that takes over.
        let warm = warm_standbys(mirrors, false, now, None);
        (1..=self.answers.values().filter(is_fit).count()).contains(&warm.into())
    }

    fn say(&mut self, now: Time, mirrors: &mut Mirrors, word: Word) {
        if now >= self.speaks_at {
            self.speaks_at = now + HEARTBEAT;
            mirrors.connections().for_each(|to| to.channel.queue(&Request::Tell(word)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_successor_that_is_starved_too_stays_twice_as_long_after_each_move() {
        let asks_after = |moves| {
            let mut relief = Relief { asked: Some((Time(0), moves)), ..Relief::default() };
            let mut watch = Watch::default();
            watch.spell = Some(Spell { span: 3 * SECOND, lost: SECOND, longest: Duration::ZERO });
            (0..).find(|second| {
                relief.serve(Time(0) + SECOND * *second, &mut Mirrors::default(), &mut watch, 0);
                relief.speaks_at > Time(0)
            })
        };
        assert_eq!([0, 1, 5].map(asks_after), [60, 120, 1_920].map(Some));
    }
}
