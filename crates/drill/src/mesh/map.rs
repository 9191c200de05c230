//! A live map of the network, for a browser. The nodes are asked only while someone looks.

use std::collections::HashMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::get;
use futures_util::{StreamExt, stream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallow_engine::{LaneView, PeerView};
use tallow_lab::plan::Process;
use tallow_money::{Method, Name, Total};
use tallow_server::api::{Health, bearer};
use tallow_server::{asset, web};
use tallow_wire::{NodeId, TokenHash};
use tokio::net::TcpListener;
use tokio::time::timeout;

use super::Mesh;

const ASKED_AT_ONCE: usize = 64;
/// A paused node must not stop the whole map.
const SLOWEST_NODE: Duration = Duration::from_secs(1);

#[derive(Serialize)]
struct MappedNode {
    name: Name,
    id: NodeId,
    country: usize,
    home: Method,
    maker: bool,
    /// Where it keeps money.
    methods: Vec<Method>,
    /// A link that signs in. A node on another machine has none.
    console: Option<String>,
    /// `None` if it did not answer.
    status: Option<Health>,
    links: Vec<MappedLink>,
}

/// One end's view. Dollars are at the opening prices.
#[derive(Serialize)]
struct MappedLink {
    /// Its place in the list of nodes.
    peer: usize,
    /// `None` if the node did not say.
    up: Option<bool>,
    sent_usd: f64,
    exposure_usd: f64,
    bound_usd: f64,
}

/// Listens on a free port of loopback, and returns a link that signs in.
pub async fn serve(mesh: Arc<Mesh>) -> anyhow::Result<String> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let link = format!("http://{}/map/#token={}", listener.local_addr()?, mesh.folder.map_token());
    let assets = [
        web::STYLE,
        web::ICON,
        web::DOM,
        web::FORMAT,
        web::CLIENT,
        web::SESSION,
        asset!("index.html"),
        asset!("map.js"),
        asset!("hubs.js"),
        asset!("map.css"),
    ];
    let router = web::pages("map", assets).route("/v1/map", get(map)).with_state(mesh);
    tokio::spawn(axum::serve(listener, router).into_future());
    Ok(link)
}

async fn map(State(mesh): State<Arc<Mesh>>, headers: HeaderMap) -> Result<Json<Vec<MappedNode>>, StatusCode> {
    if TokenHash::of(bearer(&headers)) != TokenHash::of(&mesh.folder.map_token()) {
        return Err(StatusCode::UNAUTHORIZED);
    }
    let nodes = stream::iter(0..mesh.plan.nodes.len()).map(|node| look_at(&mesh, node));
    Ok(Json(nodes.buffered(ASKED_AT_ONCE).collect().await))
}

async fn look_at(mesh: &Mesh, node: usize) -> MappedNode {
    let (plan, planned) = (&mesh.plan, &mesh.plan.nodes[node]);
    // A node whose mirrors hang still gives its status, but not its books.
    let (status, peers) =
        tokio::join!(ask(mesh, node, "/v1/status?probe=true"), ask::<Vec<PeerView>>(mesh, node, "/v1/peers"));
    let has_answered = peers.is_some();
    let peers: HashMap<_, _> = peers.into_iter().flatten().map(|peer| (peer.id, peer)).collect();
    let link = |peer: usize| {
        let view = peers.get(&plan.nodes[peer].id);
        let usd = |amount: fn(&LaneView) -> Total| {
            let lanes = view.into_iter().flat_map(|view| &view.lanes);
            let price =
                |lane: &LaneView| Some(plan.methods.iter().find(|method| method.name == lane.method)?.usd);
            lanes.filter_map(|lane| Some(amount(lane).to_f64() * price(lane)?)).sum()
        };
        MappedLink {
            peer,
            up: has_answered.then(|| view.is_some_and(|view| view.up)),
            sent_usd: usd(|lane| lane.counters.owed),
            exposure_usd: usd(|lane| lane.exposure),
            bound_usd: usd(|lane| lane.bound),
        }
    };
    let console =
        || format!("http://{}/console/#token={}", mesh.layout.api(node), mesh.folder.admin_token(node));
    MappedNode {
        name: Process::Node(node).name(),
        id: planned.id,
        country: planned.country,
        home: plan.home(node).name,
        maker: planned.is_maker(),
        methods: plan.methods_of(node).into_iter().map(|method| plan.methods[method].name).collect(),
        console: mesh.apis.contains_key(&node).then(console),
        status,
        links: planned.peers.iter().copied().map(link).collect(),
    }
}

async fn ask<T: DeserializeOwned>(mesh: &Mesh, node: usize, path: &str) -> Option<T> {
    timeout(SLOWEST_NODE, mesh.apis.get(&node)?.get(path)).await.ok()?.ok()
}
