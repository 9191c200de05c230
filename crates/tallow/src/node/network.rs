//! The network's nodes, and the choice of relays among them.

use std::collections::{BTreeMap, BTreeSet};

use clap::Args;
use tallow_engine::routes::{NodePage, Relays};
use tallow_wire::NodeId;

use super::remote::{Node, explain};
use crate::exit::Exit;
use crate::output::{columns, or_dash, row};
use crate::percent::as_percent;

#[derive(Args)]
pub struct ChooseRelays {
    /// No other node may relay. Give ids from `tallow nodes`, or peers' names, with commas between them
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    only: Option<Vec<String>>,
    /// These may not relay
    #[arg(long, value_name = "NODES", value_delimiter = ',')]
    never: Option<Vec<String>>,
    /// Drop both lists first
    #[arg(long)]
    any: bool,
}

impl ChooseRelays {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let settings = node.settings().await?;
        let id_of = |text: String| {
            let peer = settings.peers.iter().find(|(name, _)| name.as_str() == text.trim());
            let id = peer.map(|(_, peer)| peer.key.node_id()).or_else(|| text.trim().parse().ok());
            id.ok_or_else(|| {
                Exit::Refused.because(format!("{text:?} is neither a peer's name nor a node's id"))
            })
        };
        let ids =
            |list: Option<Vec<String>>| list.map(|list| list.into_iter().map(id_of).collect()).transpose();
        let old = if self.any { Relays::default() } else { settings.relays.clone() };
        let relays =
            Relays { only: ids(self.only)?.or(old.only), never: ids(self.never)?.unwrap_or(old.never) };
        if relays != settings.relays {
            node.client.put::<()>("/v1/relays", &relays).await.map_err(explain)?;
        }
        node.format.show(&relays, |Relays { only, never }| {
            columns([row!["Only", only.as_ref().map_or("any".into(), listed)], row!["Never", listed(never)]])
        })
    }
}

fn listed(ids: &BTreeSet<NodeId>) -> String {
    if ids.is_empty() { "none".into() } else { Vec::from_iter(ids.iter().map(NodeId::to_string)).join(",") }
}

pub async fn list(node: &Node) -> anyhow::Result<()> {
    let peers = node.settings().await?.peers;
    let names = BTreeMap::from_iter(peers.iter().map(|(name, peer)| (peer.key.node_id(), name)));
    let mut listing = node.format.listing(["node", "peer", "fee", "spread", "peers", "may relay", "methods"]);
    let mut query = Some(String::new());
    while let Some(after) = query.filter(|_| listing.has_reader()) {
        let NodePage { nodes, next } = node.get(&format!("/v1/nodes{after}")).await?;
        for it in &nodes {
            let methods = Vec::from_iter(it.methods.iter().map(ToString::to_string)).join(" ");
            let (fee, spread) = (as_percent(it.fee_ppm), or_dash(it.spread_ppm.map(as_percent)));
            let may_relay = if it.may_relay { "yes" } else { "no" };
            listing.add(it, || {
                [row![it.id, or_dash(names.get(&it.id)), fee, spread, it.peers.len(), may_relay, methods]]
            })?;
        }
        query = next.map(|next| format!("?after={next}"));
    }
    listing.finish([])
}
