//! What an operator decides, and the changes that can be made to it while the node runs.

mod accounts;
mod check;
mod entries;
mod file;
mod twins;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallow_ilp::address;
use tallow_money::{Amount, Method, Name, Ppm, Total};
use tallow_wire::{Endpoint, NodeId, PublicKey, TokenHash};
use utoipa::ToSchema;

pub use self::accounts::OpenAccounts;
pub(crate) use self::entries::Place;
pub(crate) use self::file::Versions;
pub use self::file::{Difference, Proposal, Seed, name_entries};
pub(crate) use self::twins::{twins, twins_in};
pub use crate::business::{AccountPolicy, HIDDEN};
use crate::prices::MakerSettings;
use crate::routes::Relays;
use crate::types::band::Band;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Taken from each packet that is forwarded from one peer to another.
    pub fee_ppm: Ppm,
    /// A quote is not used if most other makers find it further than this from their own.
    pub quote_band_ppm: Ppm,
    pub hubs: BTreeMap<Name, Endpoint>,
    pub peers: BTreeMap<Name, Peer>,
    #[schema(value_type = BTreeMap<Name, Account>)]
    pub accounts: OpenAccounts,
    /// Address prefixes of other Interledger networks. The longest match wins.
    pub routes: BTreeMap<String, Gateway>,
    pub maker: Option<MakerSettings>,
    /// Makers whose prices are kept fresh even when no payment uses them.
    pub subscribe: BTreeSet<NodeId>,
    /// Makers whose quotes may set a payment's minimum when no other maker confirms them.
    pub trusted_makers: BTreeSet<NodeId>,
    /// By asset: payments of less than this are received only at a limited rate. Any other asset has 0.001.
    pub dust: BTreeMap<Name, Amount>,
    /// By asset: the most that receivers can ever take of the node's own money, by fulfilling both copies of late pieces.
    /// Any other asset has the largest `cap` of its lanes.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub copy_limits: BTreeMap<Name, Total>,
    /// The most that is prepaid in a method over all its lanes, and so the most that all peers together can take.
    /// A method without one funds every lane to its hold limit.
    pub capital: BTreeMap<Method, Total>,
    /// The funds that the operator wants in a method.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub bands: BTreeMap<Method, Band>,
    /// Who may carry this node's own payments.
    #[serde(skip_serializing_if = "Relays::allows_all")]
    pub relays: Relays,
    /// Only in a file. An account that has no entry here keeps its freeze, its fee and the rest.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub policies: BTreeMap<Name, AccountPolicy>,
    /// Only in a file. A peer that has no entry here stays as it is.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub frozen_peers: BTreeMap<Name, bool>,
    /// A file has them beside `[node]`, and the read token does not see them.
    #[serde(skip)]
    pub webhooks: BTreeMap<Name, Webhook>,
}

/// Where events are posted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Webhook {
    pub url: String,
    /// Signs each request.
    pub secret: String,
    /// Only this account's events are sent, as its own stream would give them.
    pub account: Option<Name>,
    /// The cursor at which to begin if nothing has been delivered yet. Defaults to the start of the history.
    pub after: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    pub key: PublicKey,
    /// Without one, this node waits for the peer to dial.
    pub address: Option<String>,
    /// The peer's claim on top-ups when money is short.
    #[serde(default = "Peer::default_weight")]
    pub weight: u16,
    #[serde(default)]
    pub lanes: BTreeMap<Method, Limits>,
}

/// The most that the peer can cost on this lane is `hold + cap_in`. What is in flight to the peer lies within its hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    /// `H`: how far the peer's hold is funded beyond what the peer is owed.
    pub hold: Total,
    /// The value in flight to the peer.
    pub cap: Total,
    /// `C`: the value in flight from the peer, which has prepaid it. Defaults to `cap`.
    pub cap_in: Option<Total>,
    /// The packets in flight, each way.
    #[serde(default = "default_count")]
    pub count: u32,
    pub largest_packet: Amount,
}

/// A customer, or a connector of another Interledger network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Account {
    /// The method of the account's own ILP packets. Its payments may use any.
    pub method: Method,
    pub token_sha256: TokenHash,
    /// How far below zero its own ILP packets may take the balance in `method`: the most that it can cost the node.
    #[serde(default)]
    pub overdraft: Total,
    /// The most that the balance in `method` may reach, however the money comes.
    pub ceiling: Option<Total>,
    /// The largest of the account's own ILP packets.
    #[serde(default = "Account::default_largest_packet")]
    pub largest_packet: Amount,
    /// How many of the account's own ILP packets may be in flight, each way.
    #[serde(default = "default_count")]
    pub count: u32,
    #[serde(default)]
    #[schema(value_type = Interledger)]
    pub interledger: Arc<Interledger>,
    /// How far beyond its balance in `method` a payment may go to try again beside an overdue flight. If both are
    /// fulfilled, the account can cost the node this much more.
    #[serde(default)]
    pub retry_allowance: Total,
}

/// What an account needs to work with other Interledger software, beyond sending packets and using BTP.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Interledger {
    /// Anyone may ask the API for the account's SPSP details, and so pay it.
    pub spsp: bool,
    /// Where its packets are posted while it has no BTP connection, and the bearer token to send with them.
    pub url: Option<String>,
    pub token: Option<String>,
    /// The prefixes within which its route broadcasts are believed.
    pub accept_routes: Vec<String>,
    /// The prefixes that are broadcast to it, such as `g.tallow`.
    pub advertise_routes: Vec<String>,
    /// The most that a STREAM sender may bring beyond an invoice's amount, if it counts in larger units. Defaults to
    /// small change, such as 0.02 USD or 2 KES, and at most a tenth of the invoice.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub overpay: Option<Amount>,
}

/// Where packets for another network leave the mesh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Gateway {
    /// A connector with an account at this node.
    Account(Name),
    /// Another node, which has a route of its own for the prefix.
    Node { id: NodeId, method: Method },
}

/// One journalled change. `None` removes; counters and balances outlive a removal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Fee(Ppm),
    QuoteBand(Ppm),
    Hub(Name, Option<Endpoint>),
    /// Adds or updates the lanes that it lists, and leaves the peer's other lanes as they are.
    Peer(Name, Option<Peer>),
    /// Removing a lane closes it: the rest of each hold goes back to its payer.
    Lane(Name, Method, Option<Limits>),
    Account(Name, Option<Account>),
    Route(String, Option<Gateway>),
    Maker(Option<MakerSettings>),
    Subscribe(BTreeSet<NodeId>),
    TrustedMakers(BTreeSet<NodeId>),
    Dust(BTreeMap<Name, Amount>),
    Capital(Method, Option<Total>),
    Band(Method, Option<Band>),
    Webhook(Name, Option<Webhook>),
    Relays(Relays),
    CopyLimits(BTreeMap<Name, Total>),
    /// The node keeps these two apart from its other settings, so that no edit of an account or a peer lifts a freeze.
    Policy(Name, AccountPolicy),
    PeerFrozen(Name, bool),
}

impl Change {
    /// The keys that lead to its entry in a file's `[node]` table, or for a webhook beside it.
    pub fn place(&self) -> Vec<&str> {
        match self {
            Self::Fee(_) => vec!["fee_ppm"],
            Self::QuoteBand(_) => vec!["quote_band_ppm"],
            Self::Hub(name, _) => vec!["hubs", name.as_str()],
            Self::Peer(name, _) => vec!["peers", name.as_str()],
            Self::Lane(name, method, _) => vec!["peers", name.as_str(), "lanes", method.as_str()],
            Self::Account(name, _) => vec!["accounts", name.as_str()],
            Self::Route(prefix, _) => vec!["routes", prefix],
            Self::Maker(_) => vec!["maker"],
            Self::Subscribe(_) => vec!["subscribe"],
            Self::TrustedMakers(_) => vec!["trusted_makers"],
            Self::Dust(_) => vec!["dust"],
            Self::CopyLimits(_) => vec!["copy_limits"],
            Self::Relays(_) => vec!["relays"],
            Self::Policy(name, _) => vec!["policies", name.as_str()],
            Self::PeerFrozen(name, _) => vec!["frozen_peers", name.as_str()],
            Self::Band(method, _) => vec!["bands", method.as_str()],
            Self::Capital(method, _) => vec!["capital", method.as_str()],
            Self::Webhook(name, _) => vec!["webhooks", name.as_str()],
        }
    }

    /// What it sets, without its secrets.
    pub fn into_shown(mut self) -> serde_json::Value {
        match &mut self {
            Self::Account(_, Some(account)) => account.hide_secret(),
            Self::Webhook(_, Some(webhook)) => webhook.hide_secret(),
            Self::Policy(_, policy) => policy.holder.iter_mut().for_each(|it| *it = HIDDEN.into()),
            _ => {}
        }
        // A variant holds the entry's keys, if it has any, and then its value.
        let (keys, tagged) = (self.place().len() / 2, serde_json::json!(self));
        let held =
            tagged.as_object().and_then(|variant| variant.values().next()).expect("each variant has fields");
        if keys == 0 { held } else { &held[keys] }.clone()
    }
}

const fn default_count() -> u32 {
    16_384
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            fee_ppm: Ppm(100),
            quote_band_ppm: Ppm(20_000),
            hubs: BTreeMap::new(),
            peers: BTreeMap::new(),
            accounts: OpenAccounts::default(),
            routes: BTreeMap::new(),
            maker: None,
            subscribe: BTreeSet::new(),
            trusted_makers: BTreeSet::new(),
            dust: BTreeMap::new(),
            copy_limits: BTreeMap::new(),
            relays: Relays::default(),
            capital: BTreeMap::new(),
            bands: BTreeMap::new(),
            policies: BTreeMap::new(),
            frozen_peers: BTreeMap::new(),
            webhooks: BTreeMap::new(),
        }
    }
}

impl Peer {
    pub fn new(key: PublicKey, address: Option<String>) -> Self {
        Self { key, address, weight: Self::default_weight(), lanes: BTreeMap::new() }
    }

    const fn default_weight() -> u16 {
        1
    }
}

impl Limits {
    /// A cap of half the hold, and packets of up to a tenth of it.
    pub fn for_hold(hold: Total) -> Self {
        let largest_packet = Total(hold.0 / 10).saturating_amount();
        Self { hold, cap: Total(hold.0 / 2), cap_in: None, count: default_count(), largest_packet }
    }

    pub fn bound(&self) -> Total {
        self.hold + self.cap_in()
    }

    pub fn cap_in(&self) -> Total {
        self.cap_in.unwrap_or(self.cap)
    }
}

impl Account {
    pub fn new(method: Method, token: &str) -> Self {
        Self {
            method,
            token_sha256: TokenHash::of(token),
            overdraft: Total::ZERO,
            ceiling: None,
            largest_packet: Self::default_largest_packet(),
            count: default_count(),
            interledger: Arc::default(),
            retry_allowance: Total::ZERO,
        }
    }

    const fn default_largest_packet() -> Amount {
        Amount::whole(100)
    }

    /// With a connector's token, whoever reads the settings could spend the node's credit there.
    pub fn hide_secret(&mut self) {
        if self.interledger.token.is_some() {
            Arc::make_mut(&mut self.interledger).token = Some(HIDDEN.into());
        }
    }

    pub(crate) fn keep_hidden(&mut self, known: Option<&Self>) {
        let secret = known.and_then(|known| known.interledger.token.as_ref());
        if self.interledger.token.as_deref() == Some(HIDDEN) && secret.is_some() {
            Arc::make_mut(&mut self.interledger).token = secret.cloned();
        }
    }
}

impl Webhook {
    /// How the names of its bookmarks begin. They last only as long as the webhook.
    pub fn bookmarks_of(name: Name) -> String {
        format!("webhook {name} ")
    }

    pub fn hide_secret(&mut self) {
        self.secret = HIDDEN.into();
    }

    pub(crate) fn keep_hidden(&mut self, known: Option<&Self>) {
        if let Some(known) = known.filter(|_| self.secret == HIDDEN) {
            self.secret.clone_from(&known.secret);
        }
    }
}

impl Settings {
    pub fn dust_of(&self, asset: Name) -> Amount {
        self.dust.get(&asset).copied().unwrap_or(Amount(Amount::whole(1).0 / 1_000))
    }

    pub fn copy_limit(&self, asset: Name) -> Total {
        let lanes = self.peers.values().flat_map(|peer| &peer.lanes);
        let caps = lanes.filter(|(method, _)| method.asset() == asset).map(|(_, limits)| limits.cap);
        self.copy_limits.get(&asset).copied().or_else(|| caps.max()).unwrap_or_default()
    }

    pub fn apply(&mut self, change: Change) {
        match change {
            Change::Fee(fee) => self.fee_ppm = fee,
            Change::QuoteBand(band) => self.quote_band_ppm = band,
            Change::Hub(name, hub) => set(&mut self.hubs, name, hub),
            Change::Peer(name, mut peer) => {
                if let (Some(peer), Some(mut known)) = (&mut peer, self.peers.remove(&name)) {
                    known.lanes.append(&mut peer.lanes);
                    peer.lanes = known.lanes;
                }
                set(&mut self.peers, name, peer);
            }
            Change::Lane(name, method, limits) => {
                if let Some(peer) = self.peers.get_mut(&name) {
                    set(&mut peer.lanes, method, limits);
                }
            }
            Change::Account(name, Some(account)) => self.accounts.insert(name, account),
            Change::Account(name, None) => self.accounts.remove(&name),
            Change::Route(prefix, gateway) => set(&mut self.routes, prefix, gateway),
            Change::Maker(maker) => self.maker = maker,
            Change::Subscribe(makers) => self.subscribe = makers,
            Change::TrustedMakers(makers) => self.trusted_makers = makers,
            Change::Dust(dust) => self.dust = dust,
            Change::CopyLimits(limits) => self.copy_limits = limits,
            Change::Relays(relays) => self.relays = relays,
            Change::Policy(..) | Change::PeerFrozen(..) => {}
            Change::Band(method, band) => set(&mut self.bands, method, band),
            Change::Capital(method, capital) => set(&mut self.capital, method, capital),
            Change::Webhook(name, webhook) => set(&mut self.webhooks, name, webhook),
        }
    }

    /// The gateway of the longest route that covers `destination`, by whole segments.
    pub(crate) fn gateway(&self, destination: &str) -> Option<Gateway> {
        address::prefixes(destination).find_map(|prefix| self.routes.get(prefix).copied())
    }
}

fn set<K: Ord, V>(map: &mut BTreeMap<K, V>, key: K, value: Option<V>) {
    match value {
        Some(value) => map.insert(key, value),
        None => map.remove(&key),
    };
}
