//! Decides when the node announces a new profile, and under which sequence.

use std::time::Duration;

use tallow_wire::{Now, Time};

use crate::routes::{MARKS, Profile};

/// Changes closer together than this share an announcement.
const SPACING: Duration = Duration::from_millis(250);
/// Long enough for a new peer to be dialled and to send what it knows.
const SPREADING: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(crate) struct Announcer {
    /// The last profile that was journalled, and its sequence.
    pub last: Option<(u64, Profile)>,
    /// The marks that it had. With others, the same profile gives other bytes.
    pub marks: u8,
    has_announced: bool,
    due: Option<Time>,
    earliest: Time,
    linked_at: Time,
}

impl Default for Announcer {
    fn default() -> Self {
        Self {
            last: None,
            marks: MARKS,
            has_announced: false,
            due: Some(Time(0)),
            earliest: Time(0),
            linked_at: Time(0),
        }
    }
}

impl Announcer {
    pub fn reconsider(&mut self, now: Time) {
        self.due.get_or_insert(now.max(self.earliest));
    }

    pub fn link_up(&mut self, now: Time) {
        self.linked_at = now;
    }

    /// Whether the node's own lanes changed, or a link came up, so lately that routes through them may not be known yet.
    pub fn is_news(&self, now: Time) -> bool {
        self.due.is_some() || now < self.earliest.max(self.linked_at) + SPREADING
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }

    /// What to journal, and to announce once that is durable. A restart gives the same profile under the same
    /// sequence, which causes no gossip. One that has accepted a loss must outbid what the lost books announced.
    pub fn poll(
        &mut self,
        now: Now,
        has_accepted_loss: bool,
        profile: impl FnOnce() -> Profile,
    ) -> Option<(u64, Profile)> {
        self.due.take_if(|due| *due <= now.time)?;
        let (profile, is_first) = (profile(), !std::mem::replace(&mut self.has_announced, true));
        let is_outdated =
            std::mem::replace(&mut self.marks, MARKS) != MARKS || (is_first && has_accepted_loss);
        if !is_outdated && self.last.as_ref().is_some_and(|(_, last)| *last == profile) {
            return self.last.clone().filter(|_| is_first);
        }
        // The clock keeps the sequence rising even for a node that has lost every copy of its journal.
        let sequence = self.last.as_ref().map_or(0, |(sequence, _)| sequence + 1).max(now.wall.0);
        (self.last, self.earliest) = (Some((sequence, profile)), now.time + SPACING);
        self.last.clone()
    }
}
