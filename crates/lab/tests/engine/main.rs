//! A node's promises, each on a few simulated nodes with real journals, mirrors and a hub.

mod accounts;
mod agreement;
mod choices;
mod crowding;
mod dust;
mod makers;
mod newer_peers;
mod operator;
mod outages;
mod outside;
mod packets;
mod payments;
mod prepared;
mod promised;
mod quotes;
mod reloads;
mod removed_peers;
mod reserves;
mod restarts;
mod retired_hubs;
mod selling;
mod streams;
mod stripes;
mod support;
mod swaps;
mod thin_money;
