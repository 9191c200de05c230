//! Which lines of the node's statement a hub has lost for good.
//!
//! The node keeps a trail of the lines that it has acted on. A lost one changes no balance when it is made again, so
//! whoever ordered it can simply order it again. The node does that for its own payouts.

use std::collections::BTreeSet;

use tallow_journal::backup::HURRIED_PERIOD;
use tallow_journal::{Context, EntryKey, Urgency};
use tallow_ledger::Line;
use tallow_money::{Method, Name, Total};
use tallow_wire::WallTime;

use super::Record;
use crate::business::key_of_line;
use crate::business::{Id, Review, ReviewState};
use crate::store::{HubProgress, LostLine, Needs, Step, TrailPage, UntracedOf, entry_key};
use crate::types::history::{Activity, Payout};

const STEPS_PER_ROW: usize = 1024;

/// What must be known of a line if it is lost. See [`Step`].
#[derive(Default)]
pub struct Kept {
    pub name: Option<EntryKey>,
    pub payout: Option<EntryKey>,
    pub went_back: bool,
}

pub struct Trail {
    hub: Name,
    /// For each loss of lines that the node had read, how many were left. The hub gives the later numbers again.
    pub rewinds: Vec<u64>,
    /// Transfers that the hub has answered as paid, and that are on no line that the node has read of it.
    pub unlisted: BTreeSet<EntryKey>,
    /// When to look for their rows again.
    pub awaits_store_until: Option<tallow_wire::Time>,
    /// The latest, which are in no row yet, and how many of them are journalled.
    steps: Vec<Step>,
    journalled: usize,
}

impl Trail {
    pub fn new(hub: Name) -> Self {
        Self {
            hub,
            rewinds: Vec::new(),
            unlisted: BTreeSet::new(),
            awaits_store_until: None,
            steps: Vec::new(),
            journalled: 0,
        }
    }

    pub fn checkpoint(&self) -> impl Iterator<Item = Record> {
        let rewinds = (!self.rewinds.is_empty()).then(|| Record::Rewinds(self.hub, self.rewinds.clone()));
        let steps = (!self.steps.is_empty()).then(|| Record::Steps(self.hub, 0, self.steps.clone()));
        rewinds
            .into_iter()
            .chain(steps)
            .chain(self.unlisted.iter().map(|key| Record::Unlisted(self.hub, *key, true)))
    }

    pub fn rewinds(&self) -> u32 {
        self.rewinds.len() as u32
    }

    /// Whether the hub still has the line that had this number after so many rewinds.
    pub fn is_kept(&self, (rewinds, line): (u32, u64)) -> bool {
        self.rewinds.iter().skip(rewinds as usize).all(|left| line <= *left)
    }

    /// How many of the lines that an earlier release read the hub has not lost so far.
    pub fn untraced_left(&self, progress: &HubProgress) -> u64 {
        self.rewinds.iter().copied().fold(progress.untraced_lines, u64::min)
    }

    pub fn replay_steps(&mut self, kept: usize, steps: Vec<Step>) {
        self.steps.splice(kept.., steps);
        self.journalled = self.steps.len();
    }

    fn journal_steps(&mut self, cx: &mut Context<'_>, kept: usize) {
        Record::Steps(self.hub, kept, self.steps[kept..].to_vec()).append(cx, Urgency::Soon);
        self.journalled = self.steps.len();
    }

    /// Returns whether that is news.
    pub fn replay_unlisted(&mut self, key: EntryKey, is_unlisted: bool) -> bool {
        if is_unlisted { self.unlisted.insert(key) } else { self.unlisted.remove(&key) }
    }

    pub fn set_unlisted(&mut self, cx: &mut Context<'_>, key: EntryKey, is_unlisted: bool) {
        if self.replay_unlisted(key, is_unlisted) {
            Record::Unlisted(self.hub, key, is_unlisted).append(cx, Urgency::Soon);
        }
    }

    /// Release 7ee4699c let payouts move to the store. This sends for them.
    pub fn has_unlisted_at_hand(&mut self, cx: &mut Context<'_>) -> bool {
        let mut needs = Needs::default();
        self.unlisted.iter().for_each(|key| _ = needs.row(cx, *key));
        self.awaits_store_until = needs.is_in_store().then(|| cx.now.time + HURRIED_PERIOD);
        self.awaits_store_until.is_none()
    }

    /// Once the whole statement has been read, these are the transfers that the hub has lost. Oldest first.
    pub fn take_unlisted(&mut self, cx: &mut Context<'_>) -> Vec<Payout> {
        let mut payouts = Vec::new();
        while let Some(&key) = self.unlisted.first() {
            self.set_unlisted(cx, key, false);
            payouts.extend(Payout::find(cx, &key));
        }
        payouts.sort_by_key(|payout| payout.at);
        payouts
    }

    /// For every line, in order.
    pub fn note(&mut self, cx: &mut Context<'_>, line: &Line, Kept { name, payout, went_back }: Kept) {
        payout.inspect(|key| self.set_unlisted(cx, *key, false));
        self.steps.push(Step {
            rewinds: self.rewinds(),
            line: line.number,
            at: line.at,
            name,
            payout,
            went_back,
        });
    }

    /// When the hub booked the line that the node has read under this number, unless an earlier release read it.
    pub fn time_of(&self, cx: &mut Context<'_>, progress: &HubProgress, line: u64) -> Option<WallTime> {
        let among =
            |steps: &[Step]| steps.binary_search_by_key(&line, |step| step.line).map(|at| steps[at].at);
        let (mut found, mut pages) = (among(&self.steps), 0..progress.trail_pages);
        while found.is_err() && !pages.is_empty() {
            let middle = pages.start.midpoint(pages.end);
            found = among(&TrailPage::read(cx, self.hub, middle).steps);
            pages = if found == Err(0) { pages.start..middle } else { middle + 1..pages.end };
        }
        found.ok()
    }

    /// The caller journals `progress`.
    pub fn end_page(&mut self, cx: &mut Context<'_>, progress: &mut HubProgress) {
        if self.steps.len() >= STEPS_PER_ROW {
            TrailPage { steps: std::mem::take(&mut self.steps) }.write(cx, self.hub, progress.trail_pages);
            progress.trail_pages += 1;
            self.journal_steps(cx, 0);
        } else if self.steps.len() > self.journalled {
            self.journal_steps(cx, self.journalled);
        }
    }

    /// The hub has only the first `left` of the lines that the node has read. The caller journals `progress`.
    pub fn rewind(&mut self, cx: &mut Context<'_>, progress: &mut HubProgress, left: u64) {
        self.rewinds.push(left);
        Record::Rewinds(self.hub, self.rewinds.clone()).append(cx, Urgency::Now);
        loop {
            while let Some(Step { rewinds, line, name, payout, went_back, .. }) =
                self.steps.pop_if(|step| step.line > left)
            {
                name.inspect(|name| LostLine { rewinds, line, went_back }.write(cx, *name));
                payout.inspect(|key| self.set_unlisted(cx, *key, true));
            }
            if !self.steps.is_empty() || progress.trail_pages == 0 {
                return self.journal_steps(cx, 0);
            }
            progress.trail_pages -= 1;
            self.steps = TrailPage::read(cx, self.hub, progress.trail_pages).steps;
        }
    }

    /// The lost line that had any of these names.
    pub fn lost(&self, cx: &mut Context<'_>, mut names: impl Iterator<Item = EntryKey>) -> Option<LostLine> {
        if self.rewinds.is_empty() { None } else { names.find_map(|name| LostLine::find(cx, name)) }
    }

    pub fn has_lost_any(&self, first_lines: u64) -> bool {
        !self.is_kept((0, first_lines))
    }

    /// The account's lost deposits among the first `untraced` lines, which an earlier release read, if one of this sum
    /// has not been made again.
    pub fn untraced(
        &self,
        cx: &mut Context<'_>,
        untraced: u64,
        account: Name,
        sum: (Method, Total),
    ) -> Option<UntracedOf> {
        let left = *self.rewinds.iter().min().filter(|left| **left < untraced)?;
        let lost = UntracedOf { hub: self.hub, rewinds: self.rewinds(), account };
        if lost.begin_count(cx) {
            for line in left + 1..=untraced {
                let entry = entry_key("deposit", account, &key_of_line(self.hub, 0, line));
                kept_under(cx, entry, account).inspect(|sum| lost.add(cx, *sum, 1));
            }
        }
        (lost.count(cx, sum) > 0).then_some(lost)
    }

    /// Counts one of those as made again. Returns false if none is left.
    pub fn take_untraced(
        &self,
        cx: &mut Context<'_>,
        untraced: u64,
        account: Name,
        sum: (Method, Total),
    ) -> bool {
        self.untraced(cx, untraced, account, sum).inspect(|lost| lost.add(cx, sum, -1)).is_some()
    }
}

/// What the account has, or has held for it, of the deposit with this name.
fn kept_under(cx: &mut Context<'_>, entry: EntryKey, account: Name) -> Option<(Method, Total)> {
    if let Some(Activity::Credit(credit)) = Activity::find(cx, &entry) {
        return Some((credit.method, credit.amount));
    }
    let review = Review::find(cx, account, Id { bytes: entry }).ok()?;
    (review.state == ReviewState::Held).then_some((review.method, review.amount))
}
