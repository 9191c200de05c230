//! The entries of the settings, how two versions differ, and how an edit of some fields leaves the others alone.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name};
use tallow_wire::{sha256, with_encoded};

use super::{Account, Change, Interledger, Limits, Peer, Settings};
use crate::prices::MakerSettings;

/// What one [`Change`] sets. The history's keys are made from it, so new variants go last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
}

/// A hash of each field of an entry, so it holds no secret. An entry that is not there has none.
pub(crate) type Marks = Vec<u64>;

/// The mark that says only that the entry is there.
pub(crate) const PRESENCE: usize = 0;
/// That of an account's token.
pub(crate) const TOKEN: usize = 2;

/// An entry as the file has it, of which only some fields are to be put in force.
#[derive(Clone)]
pub(crate) struct Edit {
    pub entry: Change,
    /// A bit for each of its marks.
    pub fields: u32,
}

impl Edit {
    pub fn has(&self, field: usize) -> bool {
        self.fields & (1 << field) != 0
    }
}

pub(crate) fn mark(value: &impl Serialize) -> u64 {
    u64::from_le_bytes(*with_encoded(value, sha256).first_chunk().expect("a hash has 32 bytes"))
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
            Self::Capital(method, _) => Place::Capital(method),
        }
    }

    /// Changes are valid in this order, and then in that of their places.
    pub(crate) fn rank(&self) -> u8 {
        match self {
            Self::Route(_, None) => 0,
            Self::Account(_, None) => 1,
            Self::Peer(_, None) => 2,
            Self::Fee(_) | Self::QuoteBand(_) | Self::Hub(_, Some(_)) | Self::Peer(..) => 3,
            Self::Lane(.., None) => 4,
            Self::Lane(..) => 5,
            Self::Account(..) => 6,
            Self::Capital(_, None) => 8,
            Self::Hub(_, None) => 9,
            _ => 7,
        }
    }

    pub(crate) fn marks(&self) -> Marks {
        let mut marks = vec![1];
        match self {
            Self::Hub(_, None) | Self::Peer(_, None) | Self::Lane(.., None) | Self::Account(_, None) => {
                marks.clear()
            }
            Self::Route(_, None) | Self::Maker(None) | Self::Capital(_, None) => marks.clear(),
            Self::Peer(_, Some(peer)) => peer.mark(&mut marks),
            Self::Lane(.., Some(limits)) => limits.mark(&mut marks),
            Self::Account(_, Some(account)) => account.mark(&mut marks),
            Self::Maker(Some(maker)) => maker.mark(&mut marks),
            whole => marks.push(mark(whole)),
        }
        marks
    }
}

impl Settings {
    /// The change that would set it as it is here.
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
            Place::Capital(method) => Change::Capital(method, self.capital.get(&method).copied()),
        }
    }

    /// All but the accounts.
    fn places(&self) -> impl Iterator<Item = Place> {
        [Place::Fee, Place::QuoteBand, Place::Maker, Place::Subscribe, Place::TrustedMakers, Place::Dust]
            .into_iter()
            .chain(self.hubs.keys().copied().map(Place::Hub))
            .chain(self.peers.iter().flat_map(|(name, peer)| peer.places(*name)))
            .chain(self.routes.keys().cloned().map(Place::Route))
            .chain(self.capital.keys().copied().map(Place::Capital))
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
    pub(crate) fn lacks_peer_of(&self, place: &Place) -> bool {
        matches!(place, Place::Lane(name, _) if !self.peers.contains_key(name))
    }

    /// The changes that turn `old` into `self`, in an order in which each is valid.
    pub(crate) fn changes_since(&self, old: &Self) -> Vec<Change> {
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

    /// The change that an edit of `file` comes to here. A change replaces a whole entry, so it is given the present
    /// values of the fields that were not edited. An edit of any part of a peer that is gone brings back all of it.
    pub(crate) fn fit(&self, edit: &Edit, file: &Self) -> Change {
        let (mut change, edited) = (edit.entry.clone(), &mut (PRESENCE + 1..).map(|field| edit.has(field)));
        if let Change::Peer(name, Some(_)) | Change::Lane(name, _, Some(_)) = change
            && !self.peers.contains_key(&name)
            && !(matches!(change, Change::Peer(..)) && edit.has(PRESENCE))
        {
            let mut peer = file.peers[&name].clone();
            peer.lanes.retain(|method, _| self.hubs.contains_key(&method.hub()));
            return Change::Peer(name, Some(peer));
        }
        match (&mut change, self.entry(&edit.entry.at())) {
            (Change::Peer(_, Some(new)), Change::Peer(_, Some(old))) => new.keep_unedited(&old, edited),
            (Change::Lane(.., Some(new)), Change::Lane(.., Some(old))) => new.keep_unedited(&old, edited),
            (Change::Account(_, Some(new)), Change::Account(_, Some(old))) => new.keep_unedited(&old, edited),
            (Change::Maker(Some(new)), Change::Maker(Some(old))) => new.keep_unedited(&old, edited),
            _ => {}
        }
        change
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

trait Fields {
    fn mark(&self, marks: &mut Marks);

    /// `edited` has an answer for each field, in the order of the marks.
    fn keep_unedited(&mut self, old: &Self, edited: &mut impl Iterator<Item = bool>);
}

/// It names every field, so that one which is added cannot be forgotten here. Marks are stored in this order.
macro_rules! fields {
    ($type:ty: $($field:ident),+ $(; nested $nested:ident)? $(; except $other:ident)?) => {
        impl Fields for $type {
            fn mark(&self, marks: &mut Marks) {
                marks.extend([$(mark(&self.$field)),+]);
                $(self.$nested.mark(marks);)?
            }

            fn keep_unedited(&mut self, old: &Self, edited: &mut impl Iterator<Item = bool>) {
                let Self { $($field,)+ $($nested,)? $($other: _)? } = self;
                $(if edited.next() == Some(false) {
                    $field.clone_from(&old.$field);
                })+
                $(Arc::make_mut($nested).keep_unedited(&old.$nested, edited);)?
            }
        }
    };
}

// Each lane is a change of its own.
fields!(Peer: key, address, weight; except lanes);
fields!(Limits: hold, cap, cap_in, count, largest_packet);
fields!(Account: method, token_sha256, overdraft, ceiling, largest_packet, count, retry_allowance; nested interledger);
fields!(Interledger: spsp, url, token, accept_routes, advertise_routes, overpay);
fields!(MakerSettings: unit, methods, depth, loss_budget, position_limits, spread_ppm, step_ppm, reprice_ms,
    valid_ms, follow, band_ppm, confirm_ms);
