//! Which mirrors the operator wants. The journal holds that, and only a command changes it.
//!
//! The config says where to look. Its lists are taken once: when the journal is begun or first has mirrors, at a start
//! that accepts a loss, at the upgrade to a release that records them, and with the first standby.

use serde::{Deserialize, Serialize};
use tallow_wire::{Endpoint, Network, PublicKey};

use super::folder::{LEAST_WITHOUT_FOLDER, MOST_WITH_FOLDER};
use super::mirrors::{Link, Listing, Mirrors, Seat};
use crate::failure::Failure;

const MOST_MIRRORS: usize = 5;
const MOST_SPARES: usize = 16;
/// The oldest are forgotten beyond this.
const MOST_VACATED: usize = 64;

/// Its layout is a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorLists {
    pub mirrors: Vec<Endpoint>,
    /// They take the place of a mirror that is lost.
    pub spares: Vec<Endpoint>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MirrorChange {
    Add { mirror: Endpoint, is_spare: bool, instead_of: Option<PublicKey> },
    Remove(PublicKey),
    Set(MirrorLists),
}

impl MirrorLists {
    fn iter(&self) -> impl Iterator<Item = (&Endpoint, Listing)> {
        let spares = self.spares.iter().map(|spare| (spare, Listing::Spare));
        self.mirrors.iter().map(|mirror| (mirror, Listing::Mirror)).chain(spares)
    }

    fn find(&self, key: PublicKey) -> Option<(&Endpoint, Listing)> {
        self.iter().find(|(endpoint, _)| endpoint.key == key)
    }

    fn remove(&mut self, key: PublicKey) {
        [&mut self.mirrors, &mut self.spares].into_iter().for_each(|list| list.retain(|it| it.key != key));
    }

    /// A change that is repeated does nothing more.
    fn changed(mut self, change: MirrorChange) -> Self {
        match change {
            MirrorChange::Add { mirror, is_spare, instead_of } => {
                instead_of.into_iter().chain([mirror.key]).for_each(|key| self.remove(key));
                if is_spare { &mut self.spares } else { &mut self.mirrors }.push(mirror);
            }
            MirrorChange::Remove(key) => self.remove(key),
            MirrorChange::Set(lists) => return lists,
        }
        self
    }

    fn check(&self, gateway: Option<PublicKey>) -> Result<(), Failure> {
        let repeats = |(index, (one, _)): (usize, (&Endpoint, _))| {
            self.iter().take(index).any(|(two, _)| two.key == one.key)
        };
        let is_counted = (2..=MOST_MIRRORS).contains(&self.mirrors.len()) && self.spares.len() <= MOST_SPARES;
        if !is_counted && *self != Self::default() || self.iter().enumerate().any(repeats) {
            return Err(Failure::MirrorCount);
        }
        if gateway.and_then(|key| self.find(key)).is_some() { Err(Failure::GatewayIsMirror) } else { Ok(()) }
    }
}

impl Mirrors {
    /// Takes the config's lists. Once the run has chosen its log, they give nothing but addresses.
    pub fn look_at(&mut self, net: &mut dyn Network, config: MirrorLists) -> Result<(), Failure> {
        config.check(self.gateway_key())?;
        self.config = config;
        if self.clock.is_none() {
            self.take_lists();
        }
        self.relist(net);
        Ok(())
    }

    /// By the log that is being followed.
    pub fn take_lists(&mut self) {
        let gains_standby = self.has_standbys && self.roster.folder == Some(Seat::Member);
        let recorded = self.roster.lists.as_ref().filter(|_| self.has_list && !gains_standby);
        self.wanted = recorded.unwrap_or(&self.config).clone();
    }

    /// Returns whether that is news to the journal.
    pub fn change_lists(&mut self, net: &mut dyn Network, change: MirrorChange) -> Result<bool, Failure> {
        let lists = self.wanted.clone().changed(change);
        lists.check(self.gateway_key())?;
        let folder_stays = self.folder == Seat::Member && !self.has_standbys;
        let counts = if folder_stays { 2..=MOST_WITH_FOLDER } else { LEAST_WITHOUT_FOLDER..=MOST_MIRRORS };
        if !counts.contains(&lists.mirrors.len()) {
            return Err(Failure::MirrorCount);
        }
        lists.iter().for_each(|(new, _)| self.note_address(new));
        let is_news = std::mem::replace(&mut self.wanted, lists) != self.wanted;
        self.relist(net);
        Ok(is_news)
    }

    /// An address that a command changes is the one to use, at every instance.
    fn note_address(&mut self, new: &Endpoint) {
        let [recorded, configured] = [&self.wanted, &self.config].map(|it| Some(it.find(new.key)?.0.clone()));
        if recorded.as_ref() != Some(new) {
            let vacated = &mut self.roster.vacated;
            vacated.extend(recorded.into_iter().chain(configured));
            vacated.retain(|old| old != new);
            vacated.dedup();
            vacated.drain(..vacated.len().saturating_sub(MOST_VACATED));
            self.config.remove(new.key);
        }
    }

    /// This machine may know a mirror by an address of its own.
    fn dialled(&self, key: PublicKey) -> Option<&Endpoint> {
        let own = self.config.find(key).filter(|(it, _)| !self.roster.vacated.contains(it));
        Some(own.or(self.wanted.find(key))?.0)
    }

    /// What the config is to say from now on: the journal's lists, at the addresses that this machine dials.
    pub fn lists_for_config(&mut self) -> MirrorLists {
        let dialled = |list: &[Endpoint]| {
            Vec::from_iter(list.iter().map(|it| self.dialled(it.key).unwrap_or(it).clone()))
        };
        self.config =
            MirrorLists { mirrors: dialled(&self.wanted.mirrors), spares: dialled(&self.wanted.spares) };
        self.config.clone()
    }

    pub fn config_differs(&self) -> bool {
        let has_all = |one: &MirrorLists, other: &MirrorLists| {
            other.iter().all(|(it, listing)| one.find(it.key).is_some_and(|(_, found)| found == listing))
        };
        let has_moved = |(it, _): (&Endpoint, _)| self.dialled(it.key) != Some(it);
        !has_all(&self.config, &self.wanted)
            || !has_all(&self.wanted, &self.config)
            || self.config.iter().any(has_moved)
    }

    pub fn is_configured(&self, link: &Link) -> bool {
        self.config.find(link.endpoint.key).is_some()
    }

    /// Makes the links fit the lists, and keeps the connection to each mirror that stays.
    pub fn relist(&mut self, net: &mut dyn Network) {
        // Any mirror that the config names may have a later log.
        let looked_at = self.config.iter().filter(|_| self.clock.is_none());
        for (endpoint, _) in self.wanted.iter().chain(looked_at) {
            if self.links.iter().all(|link| link.endpoint.key != endpoint.key) {
                self.links.push(Link::new(endpoint.clone(), Seat::Spare));
            }
        }
        for index in 0..self.links.len() {
            let (dialled, link) =
                (self.dialled(self.links[index].endpoint.key).cloned(), &mut self.links[index]);
            link.listing = self.wanted.find(link.endpoint.key).map(|(_, listing)| listing);
            if let Some(endpoint) = dialled {
                link.endpoint = endpoint;
            }
            if !self.has_list {
                link.seat = if link.listing == Some(Listing::Mirror) { Seat::Member } else { Seat::Spare };
            }
            // The mirror may have gone back, or the journal's address may work only elsewhere. It proves its key at either.
            let own = self.config.find(link.endpoint.key).filter(|(own, _)| **own != link.endpoint);
            let both = own.map(|(own, _)| format!("{},{}", link.endpoint.address, own.address));
            net.keep(
                &both.map_or_else(|| link.endpoint.clone(), |address| Endpoint { address, ..link.endpoint }),
            );
        }
    }
}
