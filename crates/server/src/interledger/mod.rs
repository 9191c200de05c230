//! Where other Interledger software meets the node: BTP, ILP over HTTP, ILDCP, route broadcast, SPSP and Open Payments.
//!
//! A client or a connector is an account. The engine admits its packets against its balance and counts
//! them, so this module only carries them. The API's routes call it, and it knows nothing of them.

mod broadcast;
pub(crate) mod btp;
pub(crate) mod http;
mod links;
pub(crate) mod open_payments;
mod open_requests;
pub(crate) mod pointer;

use tallow_engine::{Account, Address, MESH_PREFIX, Refusal, Reply};
use tallow_ilp::{Answer, Code, Fulfill, PEER_PREIMAGE, Prepare, Reject, ccp, ildcp};
use tallow_money::{Name, SCALE};

pub(crate) use links::Links;

use crate::Unavailable;

/// What becomes of a packet that a client sent.
enum Intake {
    Answered(Answer),
    Forward(Prepare),
}

impl Links {
    fn take_in(&self, name: Name, account: &Account, packet: &[u8]) -> Intake {
        match Prepare::decode(packet) {
            Err(malformed) => Intake::Answered(Err(self.reject(Code::F01_INVALID_PACKET, malformed))),
            Ok(prepare) if prepare.destination.starts_with("peer.") => {
                let data = self.answer_peer(name, account, &prepare);
                Intake::Answered(data.map(|data| Fulfill { preimage: PEER_PREIMAGE, data }))
            }
            Ok(prepare) => Intake::Forward(prepare),
        }
    }

    /// A `peer.` address is for the other end of the link, and is never forwarded.
    fn answer_peer(&self, name: Name, account: &Account, prepare: &Prepare) -> Result<Vec<u8>, Reject> {
        if prepare.amount != 0 {
            return Err(
                self.reject(Code::F06_UNEXPECTED_PAYMENT, "a request to a peer address carries no money")
            );
        }
        match prepare.destination.as_str() {
            ildcp::DESTINATION => {
                let address = Address { node: self.id, method: account.method, account: name }.to_string();
                Ok(ildcp::Config { address, scale: SCALE, asset: account.method.asset().to_string() }
                    .encode())
            }
            ccp::CONTROL_DESTINATION | ccp::UPDATE_DESTINATION => {
                broadcast::hear(self, name, prepare).map(|()| Vec::new())
            }
            _ => Err(self.reject(Code::F02_UNREACHABLE, "this peer protocol is not supported")),
        }
    }

    /// The engine's reply to a Prepare, as the client gets it. A Reject says that the client is not charged, which
    /// a node that has stopped cannot know.
    fn answer_of(&self, reply: Result<Result<Reply, Refusal>, Unavailable>) -> Result<Answer, Unavailable> {
        Ok(match reply {
            Ok(Ok(Reply::Packet(answer))) => answer,
            Ok(Ok(other)) => unreachable!("expected Reply::Packet, got {other:?}"),
            Ok(Err(refusal @ Refusal::Busy(_))) => Err(self.reject(Code::T03_CONNECTOR_BUSY, refusal)),
            Ok(Err(refusal)) => Err(self.reject(Code::F00_BAD_REQUEST, refusal)),
            Err(Unavailable::Stopping) => return Err(Unavailable::Stopping),
            Err(unavailable) => Err(self.reject(Code::T03_CONNECTOR_BUSY, unavailable)),
        })
    }

    fn own_address(&self) -> String {
        format!("{MESH_PREFIX}.{}", self.id)
    }

    fn reject(&self, code: Code, message: impl ToString) -> Reject {
        Reject::new(code, self.own_address(), message.to_string())
    }
}
