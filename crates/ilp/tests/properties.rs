//! What is written reads back, and no bytes make a decoder panic.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use tallow_ilp::stream::{self, ErrorCode, Frame, Keys};
use tallow_ilp::{
    Answer, Code, Fulfill, Kind, MAX_DATA_BYTES, MAX_PACKET_BYTES, Malformed, Prepare, Reject, btp, ccp,
    decode_answer, encode_answer, ildcp, timestamp,
};

const ADDRESS: &str = "g(\\.[A-Za-z0-9_~-]{1,40}){1,6}";

/// Long enough for lengths of one, two and three bytes.
fn data() -> impl Strategy<Value = Vec<u8>> {
    vec(any::<u8>(), 0..400)
}

/// Integers of every width.
fn uint() -> impl Strategy<Value = u64> {
    (any::<u64>(), 0..64).prop_map(|(value, shift)| value >> shift)
}

prop_compose! {
    fn prepare()(
        amount in uint(), expires_at_ms in 0..=timestamp::LATEST_MS, condition: [u8; 32],
        destination in ADDRESS, data in data(),
    ) -> Prepare {
        Prepare { amount, expires_at_ms, condition, destination, data }
    }
}

prop_compose! {
    fn answer()(preimage: Option<[u8; 32]>, by in ADDRESS, message: String, data in data()) -> Answer {
        match preimage {
            Some(preimage) => Ok(Fulfill { preimage, data }),
            None => Err(Reject { data, ..Reject::new(Code(*b"F09"), by, message) }),
        }
    }
}

prop_compose! {
    fn frame()(pick: Index, stream in uint(), a in uint(), b in uint(), text: String, data in data()) -> Frame {
        pick.get(&[
            Frame::ConnectionClose { code: ErrorCode(a as u8), message: text.clone() },
            Frame::ConnectionMaxData { max_offset: a },
            Frame::ConnectionAssetDetails { code: text, scale: a as u8 },
            Frame::StreamMoney { stream, shares: a },
            Frame::StreamMaxMoney { stream, receive_max: a, total_received: b },
            Frame::StreamData { stream, offset: a, data: data.clone() },
            Frame::Unknown { kind: a as u8 | 0x80, data },
        ]).clone()
    }
}

prop_compose! {
    fn stream_packet()(sequence in uint(), amount in uint(), frames in vec(frame(), 0..5)) -> stream::Packet {
        stream::Packet { kind: Kind::Prepare, sequence, amount, frames }
    }
}

prop_compose! {
    fn update()(
        table: [u8; 16], epochs: [u32; 4], auth: [u8; 32], speaker in ADDRESS, path in vec(ADDRESS, 0..4),
    ) -> ccp::Update {
        let [current_epoch, from_epoch, to_epoch, hold_down_ms] = epochs;
        let route = ccp::Route { prefix: speaker.clone(), path: path.clone(), auth, properties: Vec::new() };
        let (new_routes, withdrawn) = (vec![route], path);
        ccp::Update { table, current_epoch, from_epoch, to_epoch, hold_down_ms, speaker, new_routes, withdrawn }
    }
}

fn any_encoding() -> impl Strategy<Value = Vec<u8>> {
    prop_oneof![
        prepare().prop_map(|prepare| prepare.encode()),
        answer().prop_map(|answer| encode_answer(&answer)),
        stream_packet().prop_map(|packet| packet.encode()),
        update().prop_map(|update| update.encode()),
        data().prop_map(|data| btp::Packet::ilp(7, btp::Call::Message, &data).encode()),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(27), ..Default::default() })]

    #[test]
    fn ilp_packets_read_back(prepare in prepare(), answer in answer()) {
        prop_assert_eq!(Prepare::decode(&prepare.encode()), Ok(prepare));
        prop_assert_eq!(decode_answer(&encode_answer(&answer)), Ok(answer));
    }

    #[test]
    fn peer_messages_read_back(request: u32, data in data(), update in update(), scale: u8, asset: String) {
        let message = btp::Packet::ilp(request, btp::Call::Message, &data);
        let bytes = message.encode();
        prop_assert_eq!(btp::Packet::decode(&bytes), Ok(message));
        let config = ildcp::Config { address: update.speaker.clone(), scale, asset };
        prop_assert_eq!(ildcp::Config::decode(&config.encode()), Ok(config));
        prop_assert_eq!(ccp::Update::decode(&update.encode()), Ok(update));
    }

    #[test]
    fn a_sealed_packet_opens_only_whole_and_in_its_own_kind(
        packet in stream_packet(), secret: [u8; 32], iv: [u8; 12], at: Index,
    ) {
        let keys = Keys::new(&secret);
        let mut sealed = keys.seal(iv, &packet.encode());
        prop_assert_eq!(keys.open_packet(Kind::Prepare, &sealed), Some(packet));
        prop_assert_eq!(keys.open_packet(Kind::Fulfill, &sealed), None);
        *at.get_mut(&mut sealed) ^= 1;
        prop_assert_eq!(keys.open(&sealed), None);
    }

    #[test]
    fn a_cut_packet_is_refused(prepare in prepare(), at: Index) {
        let bytes = prepare.encode();
        prop_assert_eq!(Prepare::decode(&bytes[..at.index(bytes.len())]), Err(Malformed::Truncated));
    }

    #[test]
    fn damage_is_refused_or_gives_a_packet_that_reads_back(
        mut bytes in any_encoding(), changes in vec(any::<(Index, u8)>(), 1..4),
    ) {
        changes.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
        if let Ok(prepare) = Prepare::decode(&bytes) {
            prop_assert_eq!(Prepare::decode(&prepare.encode()), Ok(prepare));
        }
        if let Ok(answer) = decode_answer(&bytes) {
            prop_assert_eq!(decode_answer(&encode_answer(&answer)), Ok(answer));
        }
        if let Ok(packet) = stream::Packet::decode(&bytes) {
            prop_assert_eq!(stream::Packet::decode(&packet.encode()), Ok(packet));
        }
        if let Ok(update) = ccp::Update::decode(&bytes) {
            prop_assert_eq!(ccp::Update::decode(&update.encode()), Ok(update));
        }
        if let Ok(packet) = btp::Packet::decode(&bytes) {
            let again = packet.encode();
            prop_assert_eq!(btp::Packet::decode(&again), Ok(packet));
        }
    }
}

#[test]
fn the_largest_packet_reads_back_and_one_byte_more_does_not() {
    let address = format!("g.{}", "a".repeat(1021));
    let mut reject = Reject::new(Code::F99_APPLICATION_ERROR, address, "m".repeat(8191));
    reject.data = vec![0; MAX_DATA_BYTES];
    assert_eq!(reject.encode().len(), MAX_PACKET_BYTES);
    assert_eq!(Reject::decode(&reject.encode()).as_ref(), Ok(&reject));
    reject.data.push(0);
    assert!(matches!(Reject::decode(&reject.encode()), Err(Malformed::TooLong { .. })));
}
