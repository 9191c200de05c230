//! What a log records of its mirrors, and how a start takes that together with its config.

use serde::{Deserialize, Serialize};
use tallow_wire::{Endpoint, Malformed, Network, PublicKey, decode, encode_into, take};

use super::mirrors::{Link, Listing, Mirrors, Seat};
use crate::JournalSettings;
use crate::epoch::Epoch;
use crate::log::Mark;
use crate::store::Summary;

/// The oldest are forgotten beyond these.
const MAX_FORMER: usize = 64;
const MAX_CUTS: usize = 16;
const MAX_DOUBTS: usize = 16;

/// It follows a batch's trailer. Its layout is a stored format.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    /// Those that have left stay in it, as [`Seat::Spare`].
    members: Vec<(Endpoint, Seat)>,
    cuts: Vec<Cut>,
    /// The last run that learnt that its books were old.
    pub found_old: Option<Epoch>,
    doubts: Vec<Doubt>,
    /// The first batch of the log from which it has had these members. It is not stored.
    since: u64,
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
    /// The one in batch `number`, which follows this one.
    pub fn read_next(&self, number: u64, mut bytes: &[u8]) -> Result<Self, Malformed> {
        let members: Vec<_> = take(&mut bytes)?;
        let is_same =
            members.len() == self.members.len() && members.iter().all(|it| self.members.contains(it));
        let since = if is_same { self.since } else { number };
        let cuts = if bytes.is_empty() { Vec::new() } else { take(&mut bytes)? };
        let (found_old, doubts) = if bytes.is_empty() { Default::default() } else { decode(bytes)? };
        Ok(Self { members, cuts, found_old, doubts, since })
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        encode_into(&self.members, out);
        let is_in_doubt = self.found_old.is_some() || !self.doubts.is_empty();
        if !self.cuts.is_empty() || is_in_doubt {
            encode_into(&self.cuts, out);
        }
        if is_in_doubt {
            encode_into(&(self.found_old, &self.doubts), out);
        }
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

    fn names(&self, mirror: &Endpoint) -> bool {
        self.members.iter().any(|(member, _)| member.key == mirror.key)
    }

    /// Who votes, or none if that is for the config to say.
    fn voters(&self, settings: &JournalSettings) -> Vec<(Endpoint, Seat)> {
        // An operator who accepts a loss names the mirrors anew.
        let is_followed = !settings.accept_loss && !settings.mirrors.is_empty();
        // A mirror that was given a new key where it stood. Another instance would still count on the old one.
        let renamed = |old: &Endpoint| {
            let is_kept = settings.mirrors.iter().chain(&settings.spares).any(|it| it.key == old.key);
            let new = settings.mirrors.iter().find(|new| new.address == old.address && !self.names(new));
            new.filter(|_| !is_kept && settings.standby.is_none()).unwrap_or(old).clone()
        };
        let voters = self.members.iter().filter(|(_, seat)| is_followed && seat.votes());
        voters.map(|(member, seat)| (renamed(member), *seat)).collect()
    }
}

impl Mirrors {
    /// Takes a log's list, and returns whether that changes who votes. The config's addresses stay.
    pub fn follow(&mut self, net: &mut dyn Network, roster: &Roster, settings: &JournalSettings) -> bool {
        let mut voters = roster.voters(settings);
        self.has_list = !voters.is_empty();
        if !self.has_list {
            voters.extend(settings.mirrors.iter().map(|mirror| (mirror.clone(), Seat::Member)));
        }
        for (endpoint, _) in &voters {
            if self.links.iter().all(|link| link.endpoint.key != endpoint.key) {
                net.keep(endpoint);
                self.links.push(Link::new(endpoint.clone(), Seat::Spare, None));
            }
        }
        let mut has_changed = false;
        for link in &mut self.links {
            let voter = voters.iter().find(|(endpoint, _)| endpoint.key == link.endpoint.key);
            let seat = voter.map_or(Seat::Spare, |(_, seat)| *seat);
            has_changed |= std::mem::replace(&mut link.seat, seat) != seat;
        }
        self.roster = roster.clone();
        self.apply_cuts();
        has_changed
    }

    /// For the next batch.
    pub fn record(&mut self) -> &Roster {
        let voters = Vec::from_iter(self.voters().map(|link| (link.endpoint.clone(), link.seat)));
        let former = self.roster.members.iter().map(|(old, _)| old);
        let former = former.filter(|old| voters.iter().all(|(voter, _)| voter.key != old.key));
        let former = Vec::from_iter(former.take(MAX_FORMER).map(|old| (old.clone(), Seat::Spare)));
        self.roster.members = [voters, former].concat();
        &self.roster
    }

    /// Whether a start takes this voter for a lost copy, and does not wait for it: it is silent, and the config has put
    /// another mirror in its place, which answers. With standbys, another instance might still count on it.
    pub fn is_given_up(&self, link: &Link, is_heard: impl Fn(&Link) -> bool) -> bool {
        let is_gone = |link: &Link| link.listing.is_none() && !is_heard(link);
        if self.has_standbys || !is_gone(link) {
            return false;
        }
        // An old config names a former mirror too. But that is not emptied, or comes with a folder as old as itself.
        let is_taken_again = |link: &Link| {
            let held = link.report().and_then(|report| report.durable.log);
            self.own_tip >= self.roster.since && held.is_none_or(|log| log.tip >= self.roster.since)
        };
        let is_new = |link: &&Link| {
            let is_meant = !self.roster.names(&link.endpoint) || is_taken_again(link);
            link.listing == Some(Listing::Mirror) && !link.seat.votes() && is_meant
        };
        let new = self.links.iter().filter(is_new).filter_map(Link::report).count();
        self.voters().filter(|link| is_gone(link)).count() <= new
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
