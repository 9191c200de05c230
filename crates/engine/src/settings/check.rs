//! Which settings and changes are refused, and why.

use std::collections::BTreeMap;

use tallow_ilp::address;
use tallow_money::{Method, Name, Ppm};
use tallow_wire::Endpoint;

use super::{Change, Gateway, Interledger, Limits, Peer, Settings};
use crate::prices::MAX_SUBSCRIPTIONS;
use crate::types::history::own_account;

/// Trusted makers, relays, and assets with their own dust.
const MAX_LISTED: usize = 1_024;
const MAX_PEERS: usize = 1024;
const MAX_LANES_PER_PEER: usize = 64;
const MAX_ACCOUNTS: usize = 1_000_000;
const MAX_ROUTES: usize = 10_000;
/// So many fit in one route broadcast, whatever their length.
const MAX_PREFIXES: usize = 24;
const MAX_URL: usize = 1024;
const MAX_FEE: Ppm = Ppm(100_000);

impl Settings {
    /// Says what is wrong with a whole file's settings.
    pub fn check(&self) -> Result<(), String> {
        self.first_fault().map_or(Ok(()), |(_, cause)| Err(cause))
    }

    /// The first entry that is wrong, and why.
    pub fn first_fault(&self) -> Option<(Change, String)> {
        let mut built = Self::default();
        for change in self.changes_since(&Self::default()) {
            match built.check_change(&change) {
                Ok(()) => built.apply(change),
                Err(cause) => return Some((change, cause)),
            }
        }
        None
    }

    pub(crate) fn check_change(&self, change: &Change) -> Result<(), String> {
        match change {
            Change::Fee(fee) if *fee > MAX_FEE => Err(format!("fee_ppm is over {}", MAX_FEE.0)),
            Change::Hub(name, Some(hub)) if self.peers.values().any(|peer| peer.key == hub.key) => {
                Err(format!("hub {name} has the key of a peer"))
            }
            Change::Hub(name, Some(hub)) => {
                match self.hubs.iter().find(|(n, h)| h.key == hub.key && *n != name) {
                    Some((other, _)) => Err(format!(
                        "hub {name} has the same key as hub {other}: a hub cannot be renamed, so call it {other}"
                    )),
                    None => Ok(()),
                }
            }
            Change::Peer(name, Some(peer)) => self.check_peer(*name, peer),
            Change::Lane(name, method, Some(limits)) => {
                let peer = self.peers.get(name).ok_or_else(|| format!("there is no peer named {name}"))?;
                has_room(&peer.lanes, method, MAX_LANES_PER_PEER, "lanes with one peer")?;
                self.check_lane(*name, *method, limits)
            }
            Change::Account(name, Some(_)) if *name == own_account() => {
                Err(format!("the name {name} is kept for the node's own money"))
            }
            Change::Account(name, Some(account)) => {
                if self.accounts.len() >= MAX_ACCOUNTS && !self.accounts.contains_key(name) {
                    return Err(format!("a node has at most {MAX_ACCOUNTS} accounts"));
                }
                account.interledger.check().map_err(|cause| format!("account {name}: {cause}"))
            }
            Change::Route(prefix, Some(gateway)) => self.check_route(prefix, gateway),
            Change::Maker(Some(maker)) => maker.check(),
            Change::TrustedMakers(makers) if makers.len() > MAX_LISTED => {
                Err(format!("trust at most {MAX_LISTED} makers"))
            }
            Change::Relays(relays) if relays.listed() > MAX_LISTED => {
                Err(format!("list at most {MAX_LISTED} relays"))
            }
            Change::Dust(assets) if assets.len() > MAX_LISTED => {
                Err(format!("set the dust of at most {MAX_LISTED} assets"))
            }
            Change::CopyLimits(limits) if limits.len() > MAX_LISTED => {
                Err(format!("set the copy limits of at most {MAX_LISTED} assets"))
            }
            Change::Capital(method, Some(_)) if !self.hubs.contains_key(&method.hub()) => {
                Err(format!("the capital of {method}: there is no hub named {}", method.hub()))
            }
            Change::Capital(method, Some(_)) => has_room(&self.capital, method, MAX_LISTED, "capitals"),
            Change::Band(method, Some(_)) if !self.hubs.contains_key(&method.hub()) => {
                Err(format!("the band of {method}: there is no hub named {}", method.hub()))
            }
            Change::Band(method, Some(band)) => {
                band.check().map_err(|cause| format!("the band of {method}: {cause}"))?;
                has_room(&self.bands, method, MAX_LISTED, "bands")
            }
            Change::Webhook(name, Some(_)) => has_room(&self.webhooks, name, MAX_LISTED, "webhooks"),
            Change::Subscribe(makers) if makers.len() > MAX_SUBSCRIPTIONS => {
                Err(format!("subscribe to at most {MAX_SUBSCRIPTIONS} makers"))
            }
            _ => Ok(()),
        }
    }

    /// Whether setting `name` to `hub` would remove the hub that has the name, or put another in its place.
    pub(crate) fn loses_hub(&self, name: Name, hub: Option<&Endpoint>) -> bool {
        self.hubs.get(&name).is_some_and(|old| hub.is_none_or(|new| new.key != old.key))
    }

    fn check_peer(&self, name: Name, peer: &Peer) -> Result<(), String> {
        has_room(&self.peers, &name, MAX_PEERS, "peers")?;
        if let Some((other, _)) = self.peers.iter().find(|(n, p)| p.key == peer.key && **n != name) {
            return Err(format!("peer {name} has the same key as peer {other}"));
        }
        if self.hubs.values().any(|hub| hub.key == peer.key) {
            return Err(format!("peer {name} has the key of a hub"));
        }
        let known = self.peers.get(&name);
        if known.is_some_and(|known| known.key != peer.key) {
            return Err(format!("peer {name} has another key: remove it first, or use a new name"));
        }
        let kept =
            known.map_or(0, |known| known.lanes.keys().filter(|m| !peer.lanes.contains_key(m)).count());
        if kept + peer.lanes.len() > MAX_LANES_PER_PEER {
            return Err(format!("a node has at most {MAX_LANES_PER_PEER} lanes with one peer"));
        }
        if peer.weight == 0 {
            return Err(format!("peer {name} has weight 0: use 1 or more"));
        }
        peer.lanes.iter().try_for_each(|(method, limits)| self.check_lane(name, *method, limits))
    }

    fn check_lane(&self, peer: Name, method: Method, limits: &Limits) -> Result<(), String> {
        let hub = method.hub();
        let checked = if self.hubs.contains_key(&hub) {
            limits.check()
        } else {
            Err(format!("there is no hub named {hub}"))
        };
        checked.map_err(|cause| format!("lane {method} with peer {peer}: {cause}"))
    }

    fn check_route(&self, prefix: &String, gateway: &Gateway) -> Result<(), String> {
        has_room(&self.routes, prefix, MAX_ROUTES, "routes")?;
        if !address::is_valid_prefix(prefix) {
            return Err(format!("route {prefix:?} is not the start of an ILP address"));
        }
        match gateway {
            Gateway::Account(name) if !self.accounts.contains_key(name) => {
                Err(format!("route {prefix}: there is no account named {name}"))
            }
            _ => Ok(()),
        }
    }
}

impl Limits {
    fn check(&self) -> Result<(), String> {
        if self.largest_packet.total() > self.cap {
            return Err(format!("largest_packet {} is over the cap of {}", self.largest_packet, self.cap));
        }
        if self.count == 0 {
            return Err("count is 0, so no packet could ever pass".into());
        }
        Ok(())
    }
}

impl Interledger {
    fn check(&self) -> Result<(), String> {
        let is_short_word =
            |text: &String| text.len() <= MAX_URL && text.bytes().all(|b| b.is_ascii_graphic());
        let is_url =
            |url: &String| is_short_word(url) && (url.starts_with("http://") || url.starts_with("https://"));
        if !self.url.iter().all(is_url) {
            return Err("interledger.url must be an http:// or https:// URL".into());
        }
        // The settings show the URL to whoever has the read token.
        let mut hosts = self.url.iter().filter_map(|url| url.split(['/', '?', '#']).nth(2));
        if hosts.any(|host| host.contains('@')) {
            return Err("interledger.url must not hold a user or a password: use interledger.token".into());
        }
        if !self.token.iter().all(is_short_word) {
            return Err(format!("interledger.token is at most {MAX_URL} ASCII characters, without spaces"));
        }
        for prefixes in [&self.accept_routes, &self.advertise_routes] {
            if prefixes.len() > MAX_PREFIXES {
                return Err(format!(
                    "a list of routes to accept or advertise has at most {MAX_PREFIXES} prefixes"
                ));
            }
            if let Some(wrong) = prefixes.iter().find(|prefix| !address::is_valid_prefix(prefix)) {
                return Err(format!("{wrong:?} is not the start of an ILP address"));
            }
        }
        Ok(())
    }
}

fn has_room<K: Ord, V>(map: &BTreeMap<K, V>, key: &K, most: usize, things: &str) -> Result<(), String> {
    if map.len() < most || map.contains_key(key) {
        Ok(())
    } else {
        Err(format!("a node has at most {most} {things}"))
    }
}
