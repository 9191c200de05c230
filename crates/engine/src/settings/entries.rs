//! The entries of the settings, and how two versions differ.

use std::collections::BTreeSet;

use serde::Serialize;
use tallow_money::{Method, Name};

use super::{Account, Change, Peer, Settings};

/// What one [`Change`] sets. The history's keys are made from it, so new variants go last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) enum Place {
    Fee,
    QuoteBand,
    Hub(Name),
    Peer(Name),
    Lane(Name, Method),
    Account(Name),
    Route(String),
    Maker,
    Subscribe,
    TrustedMakers,
    Dust,
    Capital(Method),
    Webhook(Name),
    Relays,
    CopyLimits,
    Band(Method),
    Policy(Name),
    PeerFrozen(Name),
}

impl Change {
    pub(crate) fn at(&self) -> Place {
        match *self {
            Self::Fee(_) => Place::Fee,
            Self::QuoteBand(_) => Place::QuoteBand,
            Self::Hub(name, _) => Place::Hub(name),
            Self::Peer(name, _) => Place::Peer(name),
            Self::Lane(name, method, _) => Place::Lane(name, method),
            Self::Account(name, _) => Place::Account(name),
            Self::Route(ref prefix, _) => Place::Route(prefix.clone()),
            Self::Maker(_) => Place::Maker,
            Self::Subscribe(_) => Place::Subscribe,
            Self::TrustedMakers(_) => Place::TrustedMakers,
            Self::Dust(_) => Place::Dust,
            Self::CopyLimits(_) => Place::CopyLimits,
            Self::Relays(_) => Place::Relays,
            Self::Policy(name, _) => Place::Policy(name),
            Self::PeerFrozen(name, _) => Place::PeerFrozen(name),
            Self::Band(method, _) => Place::Band(method),
            Self::Capital(method, _) => Place::Capital(method),
            Self::Webhook(name, _) => Place::Webhook(name),
        }
    }

    /// Changes are valid in this order, and then in that of their places.
    fn rank(&self) -> u8 {
        match self {
            Self::Route(_, None) => 0,
            Self::Account(_, None) => 1,
            Self::Peer(_, None) => 2,
            Self::Fee(_) | Self::QuoteBand(_) | Self::Hub(_, Some(_)) | Self::Peer(..) => 3,
            Self::Lane(.., None) => 4,
            Self::Lane(..) => 5,
            Self::Account(..) => 6,
            Self::Capital(_, None) | Self::Band(_, None) => 8,
            Self::Hub(_, None) => 9,
            _ => 7,
        }
    }
}

impl Settings {
    /// The change that would set the same entry as it is here.
    pub fn counterpart(&self, entry: &Change) -> Change {
        self.entry(&entry.at())
    }

    pub(crate) fn entry(&self, place: &Place) -> Change {
        match *place {
            Place::Fee => Change::Fee(self.fee_ppm),
            Place::QuoteBand => Change::QuoteBand(self.quote_band_ppm),
            Place::Hub(name) => Change::Hub(name, self.hubs.get(&name).cloned()),
            Place::Peer(name) => Change::Peer(name, self.peers.get(&name).map(Peer::without_lanes)),
            Place::Lane(name, method) => Change::Lane(
                name,
                method,
                self.peers.get(&name).and_then(|it| it.lanes.get(&method)).copied(),
            ),
            Place::Account(name) => Change::Account(name, self.accounts.get(&name).cloned()),
            Place::Route(ref prefix) => Change::Route(prefix.clone(), self.routes.get(prefix).copied()),
            Place::Maker => Change::Maker(self.maker.clone()),
            Place::Subscribe => Change::Subscribe(self.subscribe.clone()),
            Place::TrustedMakers => Change::TrustedMakers(self.trusted_makers.clone()),
            Place::Dust => Change::Dust(self.dust.clone()),
            Place::CopyLimits => Change::CopyLimits(self.copy_limits.clone()),
            Place::Policy(name) => {
                Change::Policy(name, self.policies.get(&name).cloned().unwrap_or_default())
            }
            Place::PeerFrozen(name) => Change::PeerFrozen(name, self.frozen_peers.get(&name) == Some(&true)),
            Place::Relays => Change::Relays(self.relays.clone()),
            Place::Band(method) => Change::Band(method, self.bands.get(&method).copied()),
            Place::Capital(method) => Change::Capital(method, self.capital.get(&method).copied()),
            Place::Webhook(name) => Change::Webhook(name, self.webhooks.get(&name).cloned()),
        }
    }

    /// All but the accounts.
    fn places(&self) -> impl Iterator<Item = Place> {
        [Place::Fee, Place::QuoteBand, Place::Maker, Place::Subscribe, Place::TrustedMakers, Place::Dust]
            .into_iter()
            .chain([Place::Relays, Place::CopyLimits])
            .chain(self.hubs.keys().copied().map(Place::Hub))
            .chain(self.peers.iter().flat_map(|(name, peer)| peer.places(*name)))
            .chain(self.routes.keys().cloned().map(Place::Route))
            .chain(self.capital.keys().copied().map(Place::Capital))
            .chain(self.bands.keys().copied().map(Place::Band))
            .chain(self.webhooks.keys().copied().map(Place::Webhook))
    }

    /// Takes out what only a file has. These changes come after all others, and may differ in nothing.
    pub(crate) fn take_policies(&mut self) -> impl Iterator<Item = Change> + use<> {
        let peers =
            std::mem::take(&mut self.frozen_peers).into_iter().map(|(name, it)| Change::PeerFrozen(name, it));
        peers.chain(std::mem::take(&mut self.policies).into_iter().map(|(name, it)| Change::Policy(name, it)))
    }

    /// Those that the change would set. A peer's lanes come and go with it.
    pub(crate) fn places_set_by(&self, change: &Change) -> Vec<Place> {
        match change {
            Change::Peer(name, new) if let Some(peer) = new.as_ref().or(self.peers.get(name)) => {
                peer.places(*name).collect()
            }
            other => vec![other.at()],
        }
    }

    /// Whether it is a lane of a peer that is not here.
    fn lacks_peer_of(&self, place: &Place) -> bool {
        matches!(place, Place::Lane(name, _) if !self.peers.contains_key(name))
    }

    /// The changes that turn `old` into `self`, in an order in which each is valid.
    pub fn changes_since(&self, old: &Self) -> Vec<Change> {
        self.compare_with(old).flatten().collect()
    }

    /// The same, to be read at leisure. It gives a `None` for each account that it passes over.
    pub(crate) fn compare_with(&self, old: &Self) -> impl Iterator<Item = Option<Change>> + use<> {
        let (new_accounts, old_accounts) = (self.accounts.clone(), old.accounts.clone());
        let accounts_gone = (old.accounts.snapshot())
            .map(move |(name, _)| (!new_accounts.contains_key(&name)).then_some(Change::Account(name, None)));
        let accounts = self.accounts.snapshot().map(move |(name, account)| {
            let differs = old_accounts.get(&name) != Some(&account);
            differs.then(|| Change::Account(name, Some(Account::clone(&account))))
        });
        let places: BTreeSet<_> =
            self.places().chain(old.places()).filter(|it| !self.lacks_peer_of(it)).collect();
        let differing = |place| Some(self.entry(&place)).filter(|entry| *entry != old.entry(&place));
        let mut first: Vec<_> = places.into_iter().filter_map(differing).collect();
        first.sort_by_key(Change::rank);
        let [last, middle] =
            [6, 1].map(|accounts| first.split_off(first.partition_point(|it| it.rank() < accounts)));
        let [first, middle, last] = [first, middle, last].map(|changes| changes.into_iter().map(Some));
        first.chain(accounts_gone).chain(middle).chain(accounts).chain(last)
    }
}

impl Peer {
    fn without_lanes(&self) -> Self {
        Self { weight: self.weight, ..Self::new(self.key, self.address.clone()) }
    }

    fn places(&self, name: Name) -> impl Iterator<Item = Place> {
        [Place::Peer(name)].into_iter().chain(self.lanes.keys().map(move |method| Place::Lane(name, *method)))
    }
}
