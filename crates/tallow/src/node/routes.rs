//! Static routes, by which a node reaches other Interledger networks. Routes inside the mesh are gossiped.

use anyhow::ensure;
use clap::Subcommand;
use serde_json::json;
use tallow_engine::{Gateway, Settings, Status};
use tallow_money::{Method, Name};
use tallow_wire::NodeId;

use super::remote::Node;
use crate::output::{row, table};

#[derive(Subcommand)]
pub enum RouteAction {
    /// Send packets for an address prefix to a connector's account here, or to another node
    Add {
        #[arg(value_parser = prefix)]
        prefix: String,
        /// The connector's account at this node
        #[arg(long, value_name = "ACCOUNT", required_unless_present = "node", conflicts_with = "node")]
        connector: Option<Name>,
        /// A node that has its own route for the prefix
        #[arg(long, value_name = "ID", requires = "method")]
        node: Option<NodeId>,
        /// The method in which packets reach that node
        #[arg(long, requires = "node")]
        method: Option<Method>,
    },
    /// Remove the route for a prefix
    Remove {
        #[arg(value_parser = prefix)]
        prefix: String,
    },
}

fn prefix(text: &str) -> anyhow::Result<String> {
    ensure!(
        tallow_ilp::address::is_valid_prefix(text),
        "expected the start of an ILP address, such as g.example"
    );
    Ok(text.into())
}

impl RouteAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        match self {
            Self::Add { prefix, connector, node: id, method } => {
                let distant = id.zip(method).map(|(id, method)| Gateway::Node { id, method });
                let gateway = connector.map(Gateway::Account).or(distant);
                node.put(&format!("/v1/routes/{prefix}"), &gateway, format!("Added a route for {prefix}"))
                    .await
            }
            Self::Remove { prefix } => {
                let (what, path) = (format!("route for {prefix}"), format!("/v1/routes/{prefix}"));
                node.remove(what, &path, |all| all.routes.contains_key(&prefix)).await
            }
        }
    }
}

pub async fn list(node: &Node) -> anyhow::Result<()> {
    let Status { known_nodes, .. } = node.get("/v1/status").await?;
    let Settings { routes, .. } = node.settings().await?;
    let mesh =
        row!["g.tallow", format!("a mesh of {known_nodes} nodes: `tallow quote` shows the route to one")];
    let others = routes.iter().map(|(prefix, gateway)| match gateway {
        Gateway::Account(name) => row![prefix, format!("account {name}")],
        Gateway::Node { id, method } => row![prefix, format!("node {id}, in {method}")],
    });
    let text = table(["prefix", "through"], [mesh].into_iter().chain(others));
    node.format.show(&json!({"known_nodes": known_nodes, "routes": routes}), |_| text)
}
