//! Changes to whom a node deals with, and on what limits. Each is journalled, and needs no restart.

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use tallow_engine::{Limits, Peer, Settings};
use tallow_money::{Amount, Name, Ppm, Total};
use tallow_server::api::{Claim, Fee, Freeze, WriteOff};
use tallow_wire::Endpoint;

use super::closing;
use super::remote::{Node, explain_repeat, explain_with_key, is_refusal};
use crate::key::Key;
use crate::setup::Invite;
use crate::sum::{Currency, Sum, SumWords, typed};

#[derive(Subcommand)]
pub enum PeerAction {
    /// Peer with the node that sent you its invite. It must add yours too
    Add(NewPeer),
    /// Change a lane's limits, or open another lane
    Limits(LaneLimits),
    /// Stop new packets and top-ups with a peer
    Freeze { peer: Name },
    /// Resume them
    Unfreeze { peer: Name },
    /// Close a lane, and wait until the rest of each hold is back with its payer
    Close { peer: Name, asset: Currency },
    /// Accept a loss on a lane, which restores its room and lets the peer cost that much again
    WriteOff {
        peer: Name,
        #[command(flatten)]
        sum: SumWords,
        #[command(flatten)]
        key: Key,
    },
    /// After a restore, collect what a peer paid in the lost window. Give the `owed` of its `tallow export lanes`
    Claim {
        peer: Name,
        #[command(flatten)]
        owed: SumWords,
        #[command(flatten)]
        key: Key,
    },
    /// Close every lane with a peer, and remove it. Its counters stay in the books
    Remove { peer: Name },
}

/// For a peer that the node has already, what is left out stays as it is.
#[derive(Args)]
pub struct NewPeer {
    #[arg(value_parser = Invite::of_node)]
    invite: Invite,
    /// Opens a lane with this hold limit, such as "1000 KES". May be repeated. A new peer needs one
    #[arg(long = "hold", value_name = "AMOUNT", value_parser = typed::<Sum>)]
    holds: Vec<Sum>,
    /// What to call the peer [default: the name in the invite]
    #[arg(long)]
    name: Option<Name>,
    /// Its claim on top-ups when money is short [default: 1]
    #[arg(long)]
    weight: Option<u16>,
}

/// What is left out stays as it is, except that it shrinks with the hold.
#[derive(Args)]
pub struct LaneLimits {
    peer: Name,
    /// Such as KES or KES@nairobi
    asset: Currency,
    /// How far the peer's hold is funded beyond what it is owed
    #[arg(long, value_name = "AMOUNT", value_parser = typed::<Total>)]
    hold: Option<Total>,
    /// The value in flight to the peer
    #[arg(long, value_name = "AMOUNT", value_parser = typed::<Total>)]
    cap: Option<Total>,
    /// The value in flight from the peer, which counts towards what it can cost [default: the cap]
    #[arg(long, value_name = "AMOUNT", value_parser = typed::<Total>)]
    cap_in: Option<Total>,
    /// The packets in flight, each way
    #[arg(long)]
    count: Option<u32>,
    #[arg(long, value_name = "AMOUNT", value_parser = typed::<Amount>)]
    largest_packet: Option<Amount>,
}

#[derive(Args)]
pub struct Join {
    #[arg(value_parser = Invite::of_hub)]
    invite: Invite,
}

#[derive(Args)]
pub struct SetFee {
    /// Parts per million of each packet that is forwarded
    ppm: u32,
}

impl PeerAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        match self {
            Self::Add(peer) => peer.run(node).await,
            Self::Limits(limits) => limits.run(node).await,
            Self::Freeze { peer } => freeze(node, peer, true).await,
            Self::Unfreeze { peer } => freeze(node, peer, false).await,
            Self::Close { peer, asset } => {
                let method = node.method(asset).await?;
                let (what, path) =
                    (format!("{method} lane with {peer}"), format!("/v1/peers/{peer}/lanes/{method}"));
                let is_open = |all: &Settings| {
                    all.peers.get(&peer).is_some_and(|peer| peer.lanes.contains_key(&method))
                };
                closing::close(node, peer, Some(method), node.try_remove(what, &path, is_open)).await
            }
            Self::WriteOff { peer, sum, key } => {
                let Sum { total: amount, currency } = sum.sum()?;
                let method = node.method(currency).await?;
                let path = format!("/v1/peers/{peer}/lanes/{method}/write-offs");
                let key = key.or_new();
                let write_off = WriteOff { key: Some(key.clone()), amount };
                let answer = match node.client.post::<()>(&path, &write_off).await {
                    // No command looks a write-off up, and the key makes it safe to ask again.
                    Err(error) if !is_refusal(&error) => node.client.post(&path, &write_off).await,
                    answer => answer,
                };
                answer.map_err(|error| explain_repeat(error, &key))?;
                node.say(format!("Wrote off {amount} {method} with {peer}"))
            }
            Self::Claim { peer, owed, key } => {
                let Sum { total: owed, currency } = owed.sum()?;
                let method = node.method(currency).await?;
                let path = format!("/v1/peers/{peer}/lanes/{method}/claims");
                let claim = Claim { key: key.or_new(), owed };
                node.client
                    .post::<()>(&path, &claim)
                    .await
                    .map_err(|error| explain_with_key(error, &claim.key))?;
                node.say(format!("The lane with {peer} has now earned at least {owed} {method} in all"))
            }
            Self::Remove { peer } => {
                let (what, path) = (format!("peer {peer}"), format!("/v1/peers/{peer}"));
                let removal = node.try_remove(what, &path, |all| all.peers.contains_key(&peer));
                closing::close(node, peer, None, removal).await
            }
        }
    }
}

impl NewPeer {
    async fn run(self, node: &Node) -> anyhow::Result<()> {
        let Endpoint { key, address } = self.invite.endpoint;
        let (known_as, known) =
            node.settings().await?.peers.into_iter().find(|(_, peer)| peer.key == key).unzip();
        ensure!(known.is_some() || !self.holds.is_empty(), "a new peer needs a lane: open one with --hold");
        let name = self.name.or(known_as).unwrap_or(self.invite.name);
        let mut known = known.unwrap_or_else(|| Peer::new(key, None));
        let mut peer = Peer { weight: self.weight.unwrap_or(known.weight), ..Peer::new(key, Some(address)) };
        for Sum { total: hold, currency } in self.holds {
            let method = node.method(currency).await?;
            let limits = known.lanes.get(&method).map_or(Limits::for_hold(hold), |old| with_hold(*old, hold));
            ensure!(peer.lanes.insert(method, limits).is_none(), "--hold names {method} twice");
        }
        known.lanes.extend(&peer.lanes);
        let bounds: Vec<_> =
            known.lanes.iter().map(|(method, limits)| format!("{} {method}", limits.bound())).collect();
        let verb = if known_as.is_some() { "Updated" } else { "Added" };
        let done = format!("{verb} {name}, who can cost you at most {}", bounds.join(" and "));
        node.put(&format!("/v1/peers/{name}"), &peer, done).await
    }
}

/// The other limits shrink with the hold, and never grow with it.
fn with_hold(old: Limits, hold: Total) -> Limits {
    let shrunk = |cap: Total| if hold < old.hold { cap.min(Limits::for_hold(hold).cap) } else { cap };
    with_cap(Limits { hold, cap_in: old.cap_in.map(shrunk), ..old }, shrunk(old.cap))
}

fn with_cap(old: Limits, cap: Total) -> Limits {
    Limits { cap, largest_packet: old.largest_packet.min(cap.saturating_amount()), ..old }
}

async fn freeze(node: &Node, peer: Name, frozen: bool) -> anyhow::Result<()> {
    let done = format!("{} {peer}", if frozen { "Froze" } else { "Unfroze" });
    node.put(&format!("/v1/peers/{peer}/freeze"), &Freeze { frozen }, done).await
}

impl LaneLimits {
    async fn run(self, node: &Node) -> anyhow::Result<()> {
        let (peer, method) = (self.peer, node.method(self.asset).await?);
        let settings = node.settings().await?;
        let known = settings.peers.get(&peer).with_context(|| format!("there is no peer named {peer}"))?;
        let old = known.lanes.get(&method).copied().or(self.hold.map(Limits::for_hold));
        let old =
            old.with_context(|| format!("there is no {method} lane with {peer}: open one with --hold"))?;
        let hold = self.hold.unwrap_or(old.hold);
        let cap = self.cap.unwrap_or(with_hold(old, hold).cap);
        let largest_packet = self.largest_packet.unwrap_or(with_cap(old, cap).largest_packet);
        let cap_in = self.cap_in.or(with_hold(old, hold).cap_in);
        let limits = Limits { hold, cap, cap_in, largest_packet, count: self.count.unwrap_or(old.count) };
        let done = format!("{method} with {peer}: hold {hold}, cap {cap}, largest packet {largest_packet}");
        node.put(&format!("/v1/peers/{peer}/lanes/{method}"), &limits, done).await
    }
}

impl Join {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let Invite { name, endpoint, assets, .. } = self.invite;
        let settings = node.settings().await?;
        let is_same = settings.hubs.get(&name).is_none_or(|known| known.key == endpoint.key);
        ensure!(is_same, "this node already uses a hub named {name}, which has another key");
        let assets = Vec::from_iter(assets.iter().map(Name::to_string)).join(", ");
        let done =
            format!("Joined {name}, which keeps {assets}. Its operator opens your account with a deposit");
        node.put(&format!("/v1/hubs/{name}"), &endpoint, done).await
    }
}

impl SetFee {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        node.put("/v1/fee", &Fee { fee_ppm: Ppm(self.ppm) }, format!("The fee is {} ppm", self.ppm)).await
    }
}
