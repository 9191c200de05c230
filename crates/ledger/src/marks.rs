//! How a hub learns that all of its copies went back, and what a member still shares with it then.
//!
//! The ledger records each [`Run`], and the hub seals a [`Mark`] of how far its run has got into its news. Each node
//! shows its last mark when it connects. One from beyond where that run ends in this ledger proves a loss, and no member
//! can forge it. The proof and the operator's acceptance are both in the ledger, so they go wherever its data goes.

use std::ops::RangeBounds;

use tallow_journal::Context;
use tallow_wire::{PublicKey, SecretKey, WallTime, encode, hmac, sha256};

use crate::ledger::Change;
use crate::store::rows;
use crate::{Decisions, FromHub, Height, Hold, Hub, Ledger, Mark, Standing};

/// One start of the hub, and all that it did until the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Run {
    /// Later than every run that the ledger knows of, whatever the clock says.
    pub at: WallTime,
    pub from: Height,
    /// No mirror could vouch that it began on the latest data.
    pub is_doubtful: bool,
    pub accepts_loss: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Reach {
    height: Height,
    pub decisions: u64,
}

#[derive(Default)]
pub(crate) struct Marks {
    key: Option<[u8; 32]>,
    /// Unsealed.
    present: Mark,
    decisions: u64,
}

pub(crate) fn volume(hold: Hold) -> u128 {
    hold.funded.0 + hold.captured.0 + hold.released.0
}

impl Marks {
    pub fn seal_with(&mut self, key: &SecretKey) {
        self.key = Some(key.derive("hub marks"));
    }

    pub fn height(&self) -> Height {
        self.present.height
    }

    pub fn raise(&mut self, (lines, holds): Height) {
        self.present.height = (self.height().0 + lines, self.height().1.saturating_add(holds));
    }

    /// Returns the run, and the new count.
    pub fn count_decision(&mut self) -> (WallTime, u64) {
        self.decisions += 1;
        (self.present.run, self.decisions)
    }

    pub fn follow_a_loss(&self) -> bool {
        self.present.accepted.is_some()
    }

    /// All that changes within a run.
    pub fn reach(&self) -> Reach {
        Reach { height: self.height(), decisions: self.decisions }
    }

    pub fn present(&self) -> Option<FromHub> {
        self.sealed(self.present).map(|mark| FromHub::Mark(mark, self.sealed_with(mark, self.decisions)))
    }

    /// The seal is apart from the mark's, which nodes of an earlier release show alone.
    fn sealed_with(&self, mark: Mark, count: u64) -> Option<Decisions> {
        Some(Decisions { count, seal: hmac(&self.key?, &encode(&("decisions", mark.seal, count))) })
    }

    fn came_with(&self, mark: Mark, decisions: Decisions) -> bool {
        sha256(&encode(&self.sealed_with(mark, decisions.count))) == sha256(&encode(&Some(decisions)))
    }

    fn is_genuine(&self, mark: Mark) -> bool {
        // Hashes are compared, so that the time taken says nothing of the seal.
        sha256(&encode(&self.sealed(mark))) == sha256(&encode(&Some(mark)))
    }

    fn sealed(&self, mark: Mark) -> Option<Mark> {
        Some(Mark {
            seal: hmac(&self.key?, &encode(&(mark.run, mark.base, mark.accepted, mark.height))),
            ..mark
        })
    }
}

impl Ledger {
    pub(crate) fn height(&self) -> Height {
        let lines = self.accounts().map(|(_, account)| account.lines).sum();
        (lines, self.holds().map(|(_, hold)| volume(hold)).fold(0, u128::saturating_add))
    }

    fn runs_after(&self, time: WallTime) -> &[Run] {
        &self.runs()[self.runs().partition_point(|run| run.at <= time)..]
    }

    /// Whether a run of another history began behind what this ledger had by then, and so is the one that went back.
    fn was_ahead_of(&self, &(at, from): &(WallTime, Height)) -> bool {
        !self.has_run(at) && self.runs_after(at).first().is_some_and(|next| next.from > from)
    }

    /// The first start that accepted a loss since this mark was given. What the mark names tells that, whatever the clocks.
    fn acceptance_since(&self, mark: Mark) -> Option<&Run> {
        let later = match mark.accepted {
            None => self.runs(),
            Some((at, _)) if self.has_run(at) => self.runs_after(at),
            Some(_) => self.runs_after(mark.run),
        };
        later.iter().find(|run| run.accepts_loss)
    }

    fn decisions_in(&self, runs: impl RangeBounds<WallTime>) -> u64 {
        self.decisions.range(runs).next_back().map_or(0, |(_, count)| *count)
    }

    fn has_run(&self, at: WallTime) -> bool {
        self.runs().binary_search_by_key(&at, |run| run.at).is_ok()
    }
}

impl Hub {
    pub(crate) fn begin_run(&mut self, cx: &mut Context<'_>, is_doubtful: bool) {
        let latest = self.ledger.runs().last().map(|run| run.at).max(self.ledger.lost_run());
        let at = cx.now.wall.max(WallTime(latest.map_or(0, |at| at.0 + 1)));
        let (from, accepts_loss) = (self.ledger.height(), cx.journal.has_accepted_loss());
        let run = Run { at, from, is_doubtful: is_doubtful || accepts_loss, accepts_loss };
        self.write(cx, Change::Run(run)).expect("it moves no money");
        let accepted = self.ledger.runs().iter().rfind(|run| run.accepts_loss).map(|run| (run.at, run.from));
        let base = self.ledger.runs().iter().rfind(|run| run.is_doubtful).unwrap_or(&self.ledger.runs()[0]);
        self.sessions.marks.present =
            Mark { run: at, base: (base.at, base.from), accepted, height: from, seal: [0; 32] };
        self.sessions.marks.decisions = self.ledger.decisions_in(..);
        if accepts_loss {
            self.doubt_withdrawals(cx);
        }
        if self.ledger.lost_run().is_some() {
            tracing::error!("this hub moves no money: it waits for {LATEST_DATA}");
        }
    }

    /// Judges what a member knows. Without a mark, the time of the last line that it read stands for the run.
    pub(crate) fn standing(
        &mut self,
        cx: &mut Context<'_>,
        member: PublicKey,
        (mark, decisions): (Option<Mark>, Option<Decisions>),
        line_at: Option<WallTime>,
    ) -> Standing {
        let mark = mark.filter(|mark| self.sessions.marks.is_genuine(*mark));
        let run = mark.map(|mark| mark.run).or(line_at).unwrap_or_default();
        let abandoned = mark.map(|mark| mark.base).filter(|base| self.ledger.was_ahead_of(base));
        let shared = abandoned.map_or(self.end_of(run), |(_, from)| from);
        let acceptance = mark.and_then(|mark| self.ledger.acceptance_since(mark));
        let is_accepted_later = self.ledger.runs_after(run).iter().any(|run| run.accepts_loss);
        // A clock that was ahead makes the lost run seem to be the later one.
        let shared = acceptance.filter(|_| !is_accepted_later).map_or(shared, |it| shared.min(it.from));
        let is_accepted = is_accepted_later || acceptance.is_some();
        let lacks_decisions = mark.zip(decisions).is_some_and(|(mark, decisions)| {
            self.sessions.marks.came_with(mark, decisions) && decisions.count > self.decisions_by(run)
        });
        // The member has read its statement anew since this data was given up, and would credit those lines twice.
        if let Some(mark) = mark.filter(|mark| mark.accepted.is_some_and(|it| self.ledger.was_ahead_of(&it)))
        {
            tracing::error!(%member, "the loss of this data was accepted, and that is final: put back the data that accepted it");
            if !is_accepted {
                self.stop(cx, member, mark);
            }
            return Standing::WentBack;
        }
        if let Some(mark) = mark.filter(|mark| mark.height > shared || lacks_decisions) {
            let lines = mark.height.0.saturating_sub(shared.0);
            if is_accepted {
                tracing::warn!(%member, lines, "a member saw what the accepted loss took. Its log says what it misses");
            } else if abandoned.is_some() {
                tracing::warn!(
                    %member, lines,
                    "a member dealt with this hub while it ran on old data. If that shuts it out, run `tallow restore`"
                );
            } else {
                self.stop(cx, member, mark);
            }
        }
        if self.ledger.lost_run().is_some() {
            Standing::WentBack
        } else if is_accepted {
            let lines = self.ledger.account(member).map_or(0, |account| account.lines);
            // Only a mark and a place are exact. A line from before marks has no place, and its node may have no mark.
            let is_later = |at, place| match line_at {
                Some(last_read) if place == 0 => at > last_read,
                Some(last_read) if mark.is_none() => at > last_read && place > shared.0,
                _ => place > shared.0,
            };
            Standing::LossAccepted { shared_lines: rows::lines_before(cx.journal, member, lines, is_later) }
        } else {
            Standing::Sound
        }
    }

    /// How far this ledger had got when the run that was going at this time ended.
    fn end_of(&self, run: WallTime) -> Height {
        let present = self.ledger.runs().last().expect("the hub has started");
        match self.ledger.runs_after(run).first() {
            Some(next) => next.from,
            None if run == present.at => self.sessions.marks.height(),
            // The clock has gone back with the data.
            None => present.from,
        }
    }

    /// The same for the count of decisions.
    fn decisions_by(&self, run: WallTime) -> u64 {
        let present = self.sessions.marks.present.run;
        if run > present { self.ledger.decisions_in(..present) } else { self.ledger.decisions_in(..=run) }
    }

    fn stop(&mut self, cx: &mut Context<'_>, member: PublicKey, mark: Mark) {
        if self.ledger.lost_run().is_none() {
            tracing::error!(%member, "this hub moves no more money: it waits for {LATEST_DATA}");
            // They hear of it when they dial again.
            self.sessions.dismiss_members(cx, member);
        }
        if self.ledger.lost_run() < Some(mark.run) {
            self.write(cx, Change::Lost(mark.run)).expect("it moves no money");
            cx.journal.mark_as_old();
        }
    }
}

/// What a hub that has gone back waits for.
pub(crate) const LATEST_DATA: &str = "its latest data, since it lacks what it once confirmed. If that is gone, stop it and run `tallow restore`";
