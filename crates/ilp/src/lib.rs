//! The Interledger wire formats. No I/O, clock or randomness.
//!
//! Decoders take any bytes and never panic. Encoders write canonical OER.

pub mod address;
pub mod btp;
pub mod ccp;
mod code;
pub mod ildcp;
pub mod oer;
mod packet;
pub mod stream;
pub mod timestamp;

pub use code::Code;
pub use oer::Malformed;
pub use packet::{
    Answer, Fulfill, Kind, MAX_DATA_BYTES, MAX_PACKET_BYTES, PEER_PREIMAGE, Prepare, Reject, condition_of,
    decode_answer, encode_answer,
};
