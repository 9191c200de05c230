//! What every Tallow process shares: encoding, keys, time and the shape of a network. No I/O.

mod budget;
mod codec;
mod keys;
mod network;
mod redial;
mod time;
mod timings;

pub use budget::Budget;
pub use codec::{Malformed, decode, encode, encode_into, encoded_length, take, with_encoded, with_scratch};
pub use keys::{ExchangeKey, KeyError, NodeId, PublicKey, SecretKey, Signature, TokenHash, hmac, sha256};
pub use network::{Conn, Endpoint, Instance, LARGEST_FRAME, MAX_INSTANCES, NetEvent, Network};
pub use redial::redial_pause;
pub use time::{Now, Time, WallTime, earliest};
pub use timings::Timings;
