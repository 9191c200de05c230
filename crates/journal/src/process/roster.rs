//! What a log records of its mirrors, and how a start takes that together with its config.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallow_wire::{Endpoint, Malformed, Network, PublicKey, decode, encode_into, take};

use super::backup::LostWindow;
use super::lists::MirrorLists;
use super::mirrors::{Link, Mirrors, Seat};
use crate::JournalSettings;
use crate::backup::Retention;
use crate::day_keys::FirstKey;
use crate::epoch::Epoch;
use crate::log::Mark;
use crate::store::Summary;

/// The oldest are forgotten beyond these.
const MAX_CUTS: usize = 16;
const MAX_DOUBTS: usize = 16;
const MAX_LEFT_STORES: usize = 16;

/// It follows a batch's trailer. Its layout is a stored format.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    /// Release 0873548 kept those that had left in it, as [`Seat::Spare`].
    members: Vec<(Endpoint, Seat)>,
    cuts: Vec<Cut>,
    /// The last run that learnt that its books were old.
    pub found_old: Option<Epoch>,
    doubts: Vec<Doubt>,
    /// None up to release 0873548, in which the folder of whichever instance was the primary voted.
    pub folder: Option<Seat>,
    /// None up to that release too.
    pub lists: Option<MirrorLists>,
    /// Until the operator finishes it.
    pub restore: Option<LostWindow>,
    /// An instance has stored a backup, so one whose config names none has a problem.
    pub is_backed_up: bool,
    /// The run that began these books empty. Release 0873548 did not record it.
    pub began_in: Option<Epoch>,
    pub retention: Retention,
    pub day_key: Option<FirstKey>,
    /// Addresses that a command has moved a mirror from. A config that has one is older than the move.
    pub vacated: Vec<Endpoint>,
    /// The same for the backup's [stores](JournalSettings::store).
    pub left_stores: Vec<u32>,
    /// Where the last move went. The instance that makes the next one may have missed it.
    pub moved_to: Option<u32>,
}

/// A start that accepted a loss went on from this length of the archive. What older copies have beyond it was abandoned.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cut {
    pub epoch: Epoch,
    pub end: u64,
}

/// A start that no two witnesses vouched for, so its copies may have gone back together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Doubt {
    pub epoch: Epoch,
    pub adopted: Mark,
    /// The copies that it heard: mirrors by their keys, and its own disk by its instance's.
    pub heard: Vec<PublicKey>,
}

impl Doubt {
    /// Whether a copy has batches from before this start, which this start did not find.
    pub fn missed(&self, copy: Mark) -> bool {
        (self.adopted.epoch..self.epoch).contains(&copy.epoch) && copy.tip > self.adopted.tip
    }
}

/// Where a copy's archive must be cut off, if it holds abandoned history.
pub fn cut_for(cuts: &[Cut], copy: Summary) -> Option<u64> {
    let missed = cuts.iter().filter(|cut| copy.log.is_none_or(|log| log.epoch < cut.epoch));
    missed.map(|cut| cut.end).min().filter(|end| *end < copy.archived)
}

impl Roster {
    pub fn read(mut bytes: &[u8]) -> Result<Self, Malformed> {
        let members = take(&mut bytes)?;
        let cuts = if bytes.is_empty() { Vec::new() } else { take(&mut bytes)? };
        let (found_old, doubts) = if bytes.is_empty() { Default::default() } else { take(&mut bytes)? };
        let (folder, lists) = if bytes.is_empty() { (None, None) } else { take(&mut bytes)? };
        let (restore, is_backed_up) = if bytes.is_empty() { (None, false) } else { take(&mut bytes)? };
        let began_in = if bytes.is_empty() { None } else { take(&mut bytes)? };
        let (retention, day_key) = if bytes.is_empty() { Default::default() } else { take(&mut bytes)? };
        let vacated = if bytes.is_empty() { Vec::new() } else { take(&mut bytes)? };
        let (left_stores, moved_to) = if bytes.is_empty() { Default::default() } else { decode(bytes)? };
        Ok(Self {
            members,
            cuts,
            found_old,
            doubts,
            folder,
            lists,
            restore,
            is_backed_up,
            began_in,
            retention,
            day_key,
            vacated,
            left_stores,
            moved_to,
        })
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        encode_into(
            &(&self.members, &self.cuts, self.found_old, &self.doubts, self.folder, &self.lists),
            out,
        );
        encode_into(&(self.restore, self.is_backed_up, self.began_in, self.retention, self.day_key), out);
        // Release 7ee4699c reads nothing after that, and its standby follows this primary until something moves.
        if !self.left_stores.is_empty() {
            encode_into(&(&self.vacated, &self.left_stores, self.moved_to), out);
        } else if !self.vacated.is_empty() {
            encode_into(&self.vacated, out);
        }
    }

    /// While the backup is off, any store may begin it anew.
    pub fn has_left(&self, store: u32) -> bool {
        self.is_backed_up && self.left_stores.contains(&store)
    }

    pub fn move_store(&mut self, from: Option<u32>, to: Option<u32>) {
        for left in [from, self.moved_to] {
            self.left_stores.retain(|it| ![left, to].contains(&Some(*it)));
            self.left_stores.extend(left.filter(|_| left != to));
        }
        self.left_stores.drain(..self.left_stores.len().saturating_sub(MAX_LEFT_STORES));
        self.moved_to = to.filter(|_| !self.left_stores.is_empty());
    }

    pub fn doubts(&self) -> &[Doubt] {
        &self.doubts
    }

    pub fn add_doubt(&mut self, doubt: Doubt) {
        if self.doubts.len() >= MAX_DOUBTS {
            self.doubts.remove(0);
        }
        self.doubts.push(doubt);
    }

    pub fn cuts(&self) -> &[Cut] {
        &self.cuts
    }
}

impl Mirrors {
    /// Takes a log's list, and returns whether that changes who votes. The config's addresses stay.
    pub fn follow(&mut self, net: &mut dyn Network, roster: &Roster, settings: &JournalSettings) -> bool {
        let seats = |mirrors: &Self| {
            (mirrors.folder, BTreeMap::from_iter(mirrors.voters().map(|link| (link.endpoint.key, link.seat))))
        };
        // An operator who accepts a loss names the mirrors anew.
        let is_followed = !settings.accept_loss && !self.config.mirrors.is_empty();
        let (before, voters) =
            (seats(self), roster.members.iter().filter(|(_, seat)| is_followed && seat.votes()));
        self.links.iter_mut().for_each(|link| link.seat = Seat::Spare);
        for (endpoint, seat) in voters.clone() {
            match self.links.iter_mut().find(|link| link.endpoint.key == endpoint.key) {
                Some(link) => link.seat = *seat,
                None => self.links.push(Link::new(endpoint.clone(), *seat)),
            }
        }
        // Only a standby takes the folder's vote away.
        self.has_lost_standbys |=
            settings.accept_loss && !self.has_standbys && roster.folder == Some(Seat::Spare);
        (self.has_list, self.roster) = (voters.count() > 0, roster.clone());
        self.take_lists();
        self.relist(net);
        self.apply_cuts();
        self.folder = self.seat_of_folder();
        seats(self) != before
    }

    /// For the next batch.
    pub fn record(&mut self) -> &Roster {
        self.roster.members = self.voters().map(|link| (link.endpoint.clone(), link.seat)).collect();
        (self.roster.folder, self.roster.lists) = (Some(self.folder), Some(self.wanted.clone()));
        &self.roster
    }

    pub fn add_cut(&mut self, cut: Cut) {
        let cuts = &mut self.roster.cuts;
        if cuts.len() >= MAX_CUTS {
            let oldest = cuts.remove(0);
            cuts[0].end = cuts[0].end.min(oldest.end);
        }
        cuts.push(cut);
        self.apply_cuts();
    }

    pub fn apply_cuts(&mut self) {
        let connections = self.links.iter_mut().flat_map(|link| &mut link.connection);
        connections.for_each(|to| to.discount_abandoned(&self.roster.cuts));
    }
}
