//! Where other Interledger software meets the node: BTP, ILP over HTTP, ILDCP, route broadcast and SPSP.
//!
//! A client or a connector is an account. The engine admits its packets against its balance and counts
//! them, so this module only carries them, and holds nothing that a restart could lose.

mod broadcast;
mod btp;
mod http;
mod links;
mod spsp;

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use tallow_engine::{Address, MESH_PREFIX, Refusal, Reply};
use tallow_ilp::{Answer, Code, Fulfill, PEER_PREIMAGE, Prepare, Reject, ccp, ildcp};
use tallow_money::SCALE;

pub(crate) use broadcast::follow_account;
pub(crate) use links::{Links, send};
pub(crate) use spsp::{Resolver, is_pointer, resolve, stream_details};

use crate::Unavailable;
use crate::api::{Api, Customer, Routes};

pub(crate) fn routes() -> Routes {
    Routes::new().merge(btp::routes()).merge(http::routes()).merge(spsp::routes())
}

/// What becomes of a packet that a client sent.
enum Intake {
    Answered(Answer),
    Forward(Prepare),
}

fn take_in(api: &Arc<Api>, client: &Customer, packet: &[u8]) -> Intake {
    match Prepare::decode(packet) {
        Err(malformed) => Intake::Answered(Err(reject(api, Code::F01_INVALID_PACKET, malformed))),
        Ok(prepare) if prepare.destination.starts_with("peer.") => {
            let data = answer_peer(api, client, &prepare);
            Intake::Answered(data.map(|data| Fulfill { preimage: PEER_PREIMAGE, data }))
        }
        Ok(prepare) => Intake::Forward(prepare),
    }
}

/// A `peer.` address is for the other end of the link, and is never forwarded.
fn answer_peer(api: &Arc<Api>, client: &Customer, prepare: &Prepare) -> Result<Vec<u8>, Reject> {
    if prepare.amount != 0 {
        return Err(reject(
            api,
            Code::F06_UNEXPECTED_PAYMENT,
            "a request to a peer address carries no money",
        ));
    }
    match prepare.destination.as_str() {
        ildcp::DESTINATION => {
            let method = client.account.method;
            let address = Address { node: api.id, method, account: client.name }.to_string();
            Ok(ildcp::Config { address, scale: SCALE, asset: method.asset().to_string() }.encode())
        }
        ccp::CONTROL_DESTINATION | ccp::UPDATE_DESTINATION => {
            broadcast::hear(api, client.name, prepare).map(|()| Vec::new())
        }
        _ => Err(reject(api, Code::F02_UNREACHABLE, "this peer protocol is not supported")),
    }
}

/// The engine's reply to a Prepare, as the client gets it.
fn answer_of(api: &Api, reply: Result<Result<Reply, Refusal>, Unavailable>) -> Answer {
    match reply {
        Ok(Ok(Reply::Packet(answer))) => answer,
        Ok(Ok(other)) => unreachable!("expected Reply::Packet, got {other:?}"),
        Ok(Err(refusal @ Refusal::Busy(_))) => Err(reject(api, Code::T03_CONNECTOR_BUSY, refusal)),
        Ok(Err(refusal)) => Err(reject(api, Code::F00_BAD_REQUEST, refusal)),
        Err(unavailable) => Err(reject(api, Code::T03_CONNECTOR_BUSY, unavailable)),
    }
}

fn own_address(api: &Api) -> String {
    format!("{MESH_PREFIX}.{}", api.id)
}

fn reject(api: &Api, code: Code, message: impl ToString) -> Reject {
    Reject::new(code, own_address(api), message.to_string())
}

fn wall_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}
