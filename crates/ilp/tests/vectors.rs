//! The codecs against the public vectors of the RFCs and of other implementations.
//!
//! `TALLOW_VECTORS` names the folder that holds them. Without it these tests are skipped.

use std::io::{Write as _, stderr};
use std::path::Path;

use data_encoding::{BASE64, HEXLOWER};
use serde_json::Value;
use tallow_ilp::oer::{Reader, Write};
use tallow_ilp::stream::{self, ErrorCode, Frame};
use tallow_ilp::{Code, Fulfill, Prepare, Reject, address, btp, ccp, timestamp};

/// The cases in one file, which holds either a list of them or a single one.
fn cases(file: &str) -> Vec<Value> {
    let Some(folder) = std::env::var_os("TALLOW_VECTORS") else {
        // Not `eprintln!`, which the test harness would hide.
        _ = writeln!(stderr(), "SKIPPED the vectors in {file}: name their folder in TALLOW_VECTORS");
        return Vec::new();
    };
    match serde_json::from_slice(&std::fs::read(Path::new(&folder).join(file)).unwrap()).unwrap() {
        Value::Array(cases) => cases,
        case => vec![case],
    }
}

fn text(value: &Value) -> String {
    value.as_str().unwrap().into()
}

fn hex(value: &Value) -> Vec<u8> {
    HEXLOWER.decode(text(value).as_bytes()).unwrap()
}

fn base64(value: &Value) -> Vec<u8> {
    BASE64.decode(text(value).as_bytes()).unwrap()
}

fn number<T: TryFrom<u64>>(value: &Value) -> T {
    value.as_u64().unwrap_or_else(|| text(value).parse().unwrap()).try_into().ok().unwrap()
}

fn list<T>(value: &Value, item: impl Fn(&Value) -> T) -> Vec<T> {
    value.as_array().unwrap().iter().map(item).collect()
}

/// `fixed_timestamps_are_read_and_written` and `a_known_instant_has_its_known_text` vouch for the decoder.
fn ms(iso: &Value) -> Option<u64> {
    timestamp::decode_fixed(&text(iso).bytes().filter(u8::is_ascii_digit).collect::<Vec<_>>()).ok()
}

fn check_packet(case: &Value) {
    let (bytes, json) = (hex(&case["binary"]), &case["json"]);
    let data = base64(&json["data"]);
    if json["amount"].is_string() {
        let prepare = Prepare {
            amount: number(&json["amount"]),
            expires_at_ms: ms(&json["expiresAt"]).unwrap(),
            condition: base64(&json["executionCondition"]).try_into().unwrap(),
            destination: text(&json["destination"]),
            data,
        };
        assert_eq!((Prepare::decode(&bytes), prepare.encode()), (Ok(prepare), bytes));
    } else if json["fulfillment"].is_string() {
        let fulfill = Fulfill { preimage: base64(&json["fulfillment"]).try_into().unwrap(), data };
        assert_eq!((Fulfill::decode(&bytes), fulfill.encode()), (Ok(fulfill), bytes));
    } else {
        let code = Code(text(&json["code"]).as_bytes().try_into().unwrap());
        let reject = Reject { data, ..Reject::new(code, text(&json["triggeredBy"]), text(&json["message"])) };
        assert_eq!((Reject::decode(&bytes), reject.encode()), (Ok(reject), bytes));
    }
}

#[test]
fn ilp_packets_are_read_and_written() {
    for file in ["prepare", "fulfill", "reject", "long-form"] {
        cases(&format!("ilp-packet/{file}.json")).iter().for_each(check_packet);
    }
}

fn frame(json: &Value) -> Frame {
    let field = |name: &str| number::<u64>(&json[name]);
    let (code, message) = (|| ErrorCode(number(&json["errorCode"])), || text(&json["errorMessage"]));
    let (stream, max_offset) = (|| field("streamId"), || field("maxOffset"));
    match text(&json["name"]).as_str() {
        "ConnectionClose" => Frame::ConnectionClose { code: code(), message: message() },
        "ConnectionNewAddress" => Frame::ConnectionNewAddress { address: text(&json["sourceAccount"]) },
        "ConnectionMaxData" => Frame::ConnectionMaxData { max_offset: max_offset() },
        "ConnectionDataBlocked" => Frame::ConnectionDataBlocked { max_offset: max_offset() },
        "ConnectionMaxStreamId" => Frame::ConnectionMaxStreamId { max_stream: field("maxStreamId") },
        "ConnectionStreamIdBlocked" => Frame::ConnectionStreamIdBlocked { max_stream: field("maxStreamId") },
        "ConnectionAssetDetails" => Frame::ConnectionAssetDetails {
            code: text(&json["sourceAssetCode"]),
            scale: number(&json["sourceAssetScale"]),
        },
        "StreamClose" => Frame::StreamClose { stream: stream(), code: code(), message: message() },
        "StreamMoney" => Frame::StreamMoney { stream: stream(), shares: field("shares") },
        "StreamMaxMoney" => Frame::StreamMaxMoney {
            stream: stream(),
            receive_max: field("receiveMax"),
            total_received: field("totalReceived"),
        },
        "StreamMoneyBlocked" => Frame::StreamMoneyBlocked {
            stream: stream(),
            send_max: field("sendMax"),
            total_sent: field("totalSent"),
        },
        "StreamData" => {
            Frame::StreamData { stream: stream(), offset: field("offset"), data: base64(&json["data"]) }
        }
        "StreamMaxData" => Frame::StreamMaxData { stream: stream(), max_offset: max_offset() },
        "StreamDataBlocked" => Frame::StreamDataBlocked { stream: stream(), max_offset: max_offset() },
        "StreamReceipt" => Frame::StreamReceipt { stream: stream(), receipt: base64(&json["receipt"]) },
        other => panic!("unknown frame {other}"),
    }
}

#[test]
fn stream_packets_are_read_and_written() {
    for case in cases("stream/StreamPacketFixtures.json") {
        let (bytes, json) = (base64(&case["buffer"]), &case["packet"]);
        let packet = stream::Packet {
            kind: number::<u8>(&json["packetType"]).try_into().unwrap(),
            sequence: number(&json["sequence"]),
            amount: number(&json["amount"]),
            frames: list(&json["frames"], frame),
        };
        assert!(case["decode_only"] == true || packet.encode() == bytes, "{}", case["name"]);
        assert_eq!(stream::Packet::decode(&bytes), Ok(packet), "{}", case["name"]);
    }
}

#[test]
fn btp_packets_are_read_and_written() {
    for case in cases("btp/packets.json") {
        let (bytes, json) = (hex(&case["binary"]), &case["json"]);
        let packet = btp::Packet::decode(&bytes).unwrap();
        assert_eq!(packet.encode(), bytes);
        assert_eq!(packet.request, number::<u32>(&json["requestId"]));
        let kind = match packet.call {
            btp::Call::Response => 1,
            btp::Call::Error { code, name, triggered_at, data } => {
                let expected = ["code", "name", "triggeredAt"].map(|field| text(&json[field]).into_bytes());
                assert_eq!([&code[..], name, triggered_at], expected);
                assert_eq!(data, hex(&json["data"]));
                2
            }
            btp::Call::Message => 6,
            btp::Call::Transfer { amount } => {
                assert_eq!(amount, number::<u64>(&json["amount"]));
                7
            }
        };
        assert_eq!(json["type"], kind);
        let entries =
            packet.entries.iter().map(|entry| (entry.name.into(), entry.content_type, entry.data.into()));
        assert!(entries.eq(list(&json["protocolData"], |entry| {
            (text(&entry["name"]).into_bytes(), number::<u8>(&entry["contentType"]), hex(&entry["data"]))
        })));
    }
}

fn route(json: &Value) -> ccp::Route {
    ccp::Route {
        prefix: text(&json["prefix"]),
        path: list(&json["path"], text),
        auth: hex(&json["auth"]).try_into().unwrap(),
        properties: list(&json["props"], |json| ccp::Property {
            flags: number(&json["flags"]),
            id: number(&json["id"]),
            value: hex(&json["value"]),
        }),
    }
}

#[test]
fn route_broadcasts_are_read_and_written() {
    for case in cases("ccp/packets.json") {
        check_packet(&case);
        let (data, json) = (base64(&case["json"]["data"]), &case["message"]);
        if case["json"]["destination"] == ccp::CONTROL_DESTINATION {
            let control = ccp::Control {
                mode: [ccp::Mode::Idle, ccp::Mode::Sync][number::<usize>(&json["mode"])],
                known_table: hex(&json["lastKnownRoutingTableId"]).try_into().unwrap(),
                known_epoch: number(&json["lastKnownEpoch"]),
                features: list(&json["features"], text),
            };
            assert_eq!((ccp::Control::decode(&data), control.encode()), (Ok(control), data));
        } else {
            let update = ccp::Update {
                table: hex(&json["routingTableId"]).try_into().unwrap(),
                current_epoch: number(&json["currentEpoch"]),
                from_epoch: number(&json["fromEpoch"]),
                to_epoch: number(&json["toEpoch"]),
                hold_down_ms: number(&json["holdDownMs"]),
                speaker: text(&json["speaker"]),
                new_routes: list(&json["newRoutes"], route),
                withdrawn: list(&json["withdrawn"], text),
            };
            assert_eq!((ccp::Update::decode(&data), update.encode()), (Ok(update), data));
        }
    }
}

#[test]
fn addresses_are_told_from_other_text() {
    for file in cases("address/addresses.json") {
        for (group, valid) in [("valid", true), ("invalid", false)] {
            for text in list(&file[group], text) {
                assert_eq!(address::is_valid(&text), valid, "{text:?}");
            }
        }
    }
}

#[test]
fn lengths_and_integers_are_read_and_written() {
    for file in cases("oer/examples.json") {
        for (bytes, value) in list(&file["length"], |case| (hex(&case["hex"]), number(&case["value"]))) {
            let mut written = Vec::new();
            written.put_length(value);
            assert_eq!((Reader(&bytes).length(), written), (Ok(value), bytes));
        }
        for (bytes, value) in list(&file["uint"], |case| (hex(&case["hex"]), number(&case["value"]))) {
            assert_eq!(Reader(&[&[bytes.len() as u8], &bytes[..]].concat()).uint(), Ok(value));
        }
    }
}

#[test]
fn fixed_timestamps_are_read_and_written() {
    for file in cases("oer/examples.json") {
        for (text, ms) in
            list(&file["ilp_timestamp"]["valid"], |case| (text(&case["text"]), ms(&case["time"])))
        {
            assert_eq!(timestamp::encode_fixed(ms.unwrap()), text.as_bytes());
        }
        for text in list(&file["ilp_timestamp"]["invalid"], text) {
            assert!(timestamp::decode_fixed(text.as_bytes()).is_err(), "{text}");
        }
    }
}

#[test]
fn variable_timestamps_are_written() {
    for file in cases("oer/examples.json") {
        for (text, ms) in
            list(&file["btp_timestamp"]["valid"], |case| (text(&case["text"]), ms(&case["time"])))
        {
            // A count of milliseconds cannot name a leap second.
            assert_eq!(ms.map(timestamp::encode_variable), (!text.contains("235960")).then_some(text));
        }
    }
}

#[test]
fn a_known_instant_has_its_known_text() {
    assert_eq!(timestamp::decode_fixed(b"20010909014640123"), Ok(1_000_000_000_123));
}
