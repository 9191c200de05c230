//! The node's own STREAM receiver, and the limits that an ILP client is told.

use tallow_engine::Reply;
use tallow_ilp::stream::{ErrorCode, Frame};
use tallow_ilp::{Answer, Code, condition_of};

use super::*;

const MONEY: Frame = Frame::StreamMoney { stream: 1, shares: 1 };

fn send(rig: &mut Rig, prepare: Prepare) -> Answer {
    let Ok(Reply::Packet(answer)) = rig.ask(0, Request::Send { account: customer(), prepare }) else {
        panic!("no answer")
    };
    answer
}

/// Sends node 1 a packet, and gives its reply.
fn exchange(
    rig: &mut Rig,
    sequence: u64,
    amount: Amount,
    frames: Vec<Frame>,
    is_fulfillable: bool,
) -> Packet {
    let StreamDetails { destination, secret, .. } = invitation(1);
    let keys = Keys::new(&secret);
    let data = keys.seal_packet([0; 12], &Packet { kind: Kind::Prepare, sequence, amount: 0, frames });
    let condition = if is_fulfillable { condition_of(&keys.preimage(&data)) } else { [0; 32] };
    match send(rig, Prepare { amount: amount.0, expires_at_ms: u64::MAX >> 16, condition, destination, data })
    {
        Ok(fulfill) => keys.open_packet(Kind::Fulfill, &fulfill.data).unwrap(),
        Err(reject) => keys.open_packet(Kind::Reject, &reject.data).unwrap(),
    }
}

#[test]
fn a_close_of_either_kind_ends_a_connection_and_the_details_open_another() {
    let mut rig = Rig::line(2).start(1);
    let close = Frame::ConnectionClose { code: ErrorCode::NO_ERROR, message: String::new() };
    for round in 0..12 {
        for packets in 1..=2 {
            let reply = exchange(&mut rig, packets.into(), units(1), vec![MONEY], true);
            let total =
                Frame::StreamMaxMoney { stream: 1, receive_max: u64::MAX, total_received: units(packets).0 };
            assert!(reply.kind == Kind::Fulfill && reply.frames.contains(&total), "round {round}: {reply:?}");
        }
        exchange(&mut rig, 3, Amount::ZERO, vec![close.clone()], round % 2 == 0);
    }
    assert_eq!(gain(&mut rig, 1), units(24).0.into());
}

#[test]
fn a_packet_that_breaks_a_rule_of_stream_closes_the_connection_and_is_not_taken() {
    let mut rig = Rig::line(2).start(2);
    for (sequence, frame, expected) in [
        (1, Frame::StreamMoney { stream: 2, shares: 1 }, ErrorCode::PROTOCOL_VIOLATION),
        (2, Frame::StreamData { stream: 1, offset: 0, data: vec![1] }, ErrorCode::FLOW_CONTROL_ERROR),
        (1 << 31, MONEY, ErrorCode::PROTOCOL_VIOLATION),
    ] {
        let reply = exchange(&mut rig, sequence, units(1), vec![frame], true);
        assert!(
            reply
                .frames
                .iter()
                .any(|frame| matches!(frame, Frame::ConnectionClose { code, .. } if *code == expected))
        );
    }
    assert_eq!(gain(&mut rig, 1), 0);
}

#[test]
fn the_amount_that_an_f08_names_can_pass() {
    let mut layout = Rig::line(2);
    let lane = limits(&mut layout, 0, 1);
    (lane.cap, lane.largest_packet) = (units(40).total(), units(40));
    let mut rig = layout.start(3);
    let StreamDetails { destination, .. } = invitation(1);
    let mut probe = Prepare {
        amount: u64::MAX,
        expires_at_ms: u64::MAX >> 16,
        condition: [0; 32],
        destination,
        data: Vec::new(),
    };
    let last = loop {
        let reject = send(&mut rig, probe.clone()).unwrap_err();
        let Some((_, limit)) = reject.limit() else { break reject };
        probe.amount = limit;
    };
    assert_eq!(last.code, Code::F06_UNEXPECTED_PAYMENT, "{} did not reach the receiver", probe.amount);
}
