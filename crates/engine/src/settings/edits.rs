//! What an operator has edited in the settings file since the node last read it.
//!
//! Only that is applied, so the file never undoes a limit that was lowered, or a token that was replaced, by command.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{Account, Change, Interledger, Limits, Peer, Settings};
use crate::prices::MakerSettings;

impl Settings {
    /// The changes that turn `old` into `self`, in an order in which each is valid.
    pub(crate) fn changes_since(&self, old: &Self) -> Vec<Change> {
        self.compare_with(old).flatten().collect()
    }

    /// The same, to be read at leisure. It gives a `None` for each account that it passes over.
    pub(crate) fn compare_with(&self, old: &Self) -> impl Iterator<Item = Option<Change>> + use<> {
        let (hubs_gone, hubs) = differences(&old.hubs, &self.hubs);
        let (peers_gone, peers) = differences(&old.peers, &self.peers);
        let (new_accounts, old_accounts) = (self.accounts.clone(), old.accounts.clone());
        let accounts_gone = (old.accounts.snapshot())
            .map(move |(name, _)| (!new_accounts.contains_key(&name)).then_some(Change::Account(name, None)));
        let accounts = self.accounts.snapshot().map(move |(name, account)| {
            let differs = old_accounts.get(&name) != Some(&account);
            differs.then(|| Change::Account(name, Some(Account::clone(&account))))
        });
        let (capital_gone, capital) = differences(&old.capital, &self.capital);
        let (routes_gone, routes) = differences(&old.routes, &self.routes);

        let first: Vec<_> = routes_gone.map(|prefix| Change::Route(prefix, None)).collect();
        let mut changes: Vec<_> = peers_gone.map(|name| Change::Peer(name, None)).collect();
        changes.extend((self.fee_ppm != old.fee_ppm).then_some(Change::Fee(self.fee_ppm)));
        changes.extend(
            (self.quote_band_ppm != old.quote_band_ppm).then_some(Change::QuoteBand(self.quote_band_ppm)),
        );
        changes.extend(hubs.map(|(name, hub)| Change::Hub(name, Some(hub))));
        for (name, peer) in peers {
            let blank = peer.without_lanes();
            let before = old.peers.get(&name);
            if before.is_none_or(|before| before.without_lanes() != blank) {
                changes.push(Change::Peer(name, Some(blank.clone())));
            }
            let (lanes_gone, lanes) = differences(&before.unwrap_or(&blank).lanes, &peer.lanes);
            changes.extend(lanes_gone.map(|method| Change::Lane(name, method, None)));
            changes.extend(lanes.map(|(method, limits)| Change::Lane(name, method, Some(limits))));
        }
        let middle = std::mem::take(&mut changes);
        changes.extend(routes.map(|(prefix, gateway)| Change::Route(prefix, Some(gateway))));
        changes.extend((self.maker != old.maker).then(|| Change::Maker(self.maker.clone())));
        changes.extend((self.subscribe != old.subscribe).then(|| Change::Subscribe(self.subscribe.clone())));
        let trusted = &self.trusted_makers;
        changes.extend((*trusted != old.trusted_makers).then(|| Change::TrustedMakers(trusted.clone())));
        changes.extend((self.dust != old.dust).then(|| Change::Dust(self.dust.clone())));
        changes.extend(capital.map(|(method, capital)| Change::Capital(method, Some(capital))));
        changes.extend(capital_gone.map(|method| Change::Capital(method, None)));
        changes.extend(hubs_gone.map(|name| Change::Hub(name, None)));
        let [first, middle, last] = [first, middle, changes].map(|changes| changes.into_iter().map(Some));
        first.chain(accounts_gone).chain(middle).chain(accounts).chain(last)
    }

    /// A change replaces a whole entry. This makes one that came from the file replace only the fields that differ
    /// from the file's last version, `filed`, and keep the others as they are in `self`.
    pub(crate) fn narrow_edit(&self, filed: &Self, mut edit: Change) -> Change {
        let both = [filed, self];
        match &mut edit {
            Change::Peer(name, Some(peer)) => narrow(peer, both.map(|all| all.peers.get(name))),
            Change::Lane(name, method, Some(limits)) => {
                narrow(limits, both.map(|all| all.peers.get(name)?.lanes.get(method)));
            }
            Change::Account(name, Some(account)) => narrow(account, both.map(|all| all.accounts.get(name))),
            Change::Maker(Some(maker)) => narrow(maker, both.map(|all| all.maker.as_ref())),
            _ => {}
        }
        edit
    }

    /// An edit of any part of a peer that a command has removed brings back its whole entry.
    pub(crate) fn widen_edit(&self, filed: &Self, edit: Change) -> Change {
        let (Change::Peer(name, Some(_)) | Change::Lane(name, _, Some(_))) = edit else { return edit };
        let Some(mut peer) = filed.peers.get(&name).filter(|_| !self.peers.contains_key(&name)).cloned()
        else {
            return edit;
        };
        peer.lanes.retain(|method, _| self.hubs.contains_key(&method.hub()));
        let mut alone = Self { peers: [(name, peer)].into(), ..Self::default() };
        alone.apply(edit);
        Change::Peer(name, alone.peers.remove(&name))
    }
}

impl Peer {
    fn without_lanes(&self) -> Self {
        Self { weight: self.weight, ..Self::new(self.key, self.address.clone()) }
    }
}

/// The keys that are gone, and the entries that are new or differ.
fn differences<'a, K: Ord + Clone, V: PartialEq + Clone>(
    old: &'a BTreeMap<K, V>,
    new: &'a BTreeMap<K, V>,
) -> (impl Iterator<Item = K> + 'a, impl Iterator<Item = (K, V)> + 'a) {
    let gone = old.keys().filter(|key| !new.contains_key(key)).cloned();
    let changed = new.iter().filter(|(key, value)| old.get(key) != Some(value));
    (gone, changed.map(|(key, value)| (key.clone(), value.clone())))
}

fn narrow<T: Fields>(edited: &mut T, filed_and_live: [Option<&T>; 2]) {
    if let [Some(filed), Some(live)] = filed_and_live {
        edited.keep_unedited(filed, live);
    }
}

trait Fields {
    /// Each field that is the same as in `filed` takes its value from `live`.
    fn keep_unedited(&mut self, filed: &Self, live: &Self);
}

/// It names every field, so that one which is added cannot be forgotten here.
macro_rules! fields {
    ($type:ty: $($field:ident),+ $(; nested $nested:ident)? $(; except $other:ident)?) => {
        impl Fields for $type {
            fn keep_unedited(&mut self, filed: &Self, live: &Self) {
                let Self { $($field,)+ $($nested,)? $($other: _)? } = self;
                $(if *$field == filed.$field {
                    $field.clone_from(&live.$field);
                })+
                $(Arc::make_mut($nested).keep_unedited(&filed.$nested, &live.$nested);)?
            }
        }
    };
}

// Each lane is a change of its own.
fields!(Peer: key, address, weight; except lanes);
fields!(Limits: hold, cap, cap_in, count, largest_packet);
fields!(Account: method, token_sha256, overdraft, ceiling, largest_packet, count; nested interledger);
fields!(Interledger: spsp, url, token, accept_routes, advertise_routes);
fields!(MakerSettings: unit, methods, depth, loss_budget, position_limits, spread_ppm, step_ppm, reprice_ms,
    valid_ms, follow, band_ppm, confirm_ms);
