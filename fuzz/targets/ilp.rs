//! ILP, STREAM, BTP, CCP and ILDCP, and the text forms: whatever is accepted reads back the same.
#![no_main]

use std::fmt::{Debug, Display};
use std::str::FromStr;

use libfuzzer_sys::fuzz_target;
use tallow_ilp::{Prepare, btp, ccp, decode_answer, encode_answer, ildcp, stream};

macro_rules! reads_back {
    ($bytes:expr, $($format:ty),+) => {$(
        if let Ok(value) = <$format>::decode($bytes) {
            assert_eq!(<$format>::decode(&value.encode()), Ok(value));
        }
    )+};
}

fn prints_back<T: FromStr + Display + PartialEq + Debug>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}

fuzz_target!(|bytes: &[u8]| {
    reads_back!(bytes, Prepare, stream::Packet, btp::Packet, ccp::Control, ccp::Update, ildcp::Config);
    if let Ok(answer) = decode_answer(bytes) {
        assert_eq!(decode_answer(&encode_answer(&answer)), Ok(answer));
    }
    if let Ok(text) = str::from_utf8(bytes) {
        prints_back::<tallow_money::Total>(text);
        prints_back::<tallow_money::Method>(text);
        prints_back::<tallow_wire::PublicKey>(text);
        prints_back::<tallow_engine::Address>(text);
        prints_back::<tallow_engine::prices::Price>(text);
    }
});
