//! No relay, and no other customer, can keep an account's plain packets from the client that they are for.

use tallow_engine::frame::{Frame, Rejection};
use tallow_engine::{Account, Address, Output, Request};
use tallow_ilp::Code;
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::{Process, customer};
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_money::{Amount, Name, Ppm, Total};
use tallow_wire::{NetEvent, decode, encode};

use crate::packets::{PREIMAGE, answer, break_answers_to, fulfill, send, send_as, unpaid, with_senders};
use crate::support::*;

/// Turns every bundle away, in the name of the node at this distance.
struct Liar(Code, u8);

impl Layer for Liar {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        let NetEvent::Frame(conn, bytes) = event else { return Verdict::Pass };
        let is_hub = wire.conns().get(&conn) == Some(&Rig::endpoint(Process::Hub(0)).key);
        let (false, Ok(Frame::Prepare(bundle))) = (is_hub, decode(bytes)) else { return Verdict::Pass };
        let rejection = Rejection { distance: self.1, ..Rejection::new(self.0, "") };
        wire.net.send(conn, &encode(&Frame::Reject(bundle.id, rejection)));
        Verdict::Drop
    }
}

/// Fulfils every packet that arrives in a moment, and says how many did.
fn fulfill_all(rig: &mut Rig) -> usize {
    rig.run(SECOND / 20);
    let delivered = Vec::from_iter(rig.outputs.drain(..).filter_map(|(node, output)| match output {
        Output::Deliver { id, .. } => Some((node, id)),
        _ => None,
    }));
    for &(node, id) in &delivered {
        fulfill(rig, node, id, PREIMAGE);
    }
    rig.run(SECOND / 20);
    delivered.len()
}

#[test]
fn packets_go_round_a_relay_that_only_rejects_them_whatever_it_says() {
    for (code, distance) in
        [(Code::F02_UNREACHABLE, 0), (Code::R02_INSUFFICIENT_TIMEOUT, 0), (Code::F99_APPLICATION_ERROR, 1)]
    {
        let mut layout = Rig::diamond().bare_layer(1, move || Liar(code, distance));
        layout.settings[1].fee_ppm = Ppm(0);
        let mut rig = layout.start(1);
        let arrived = (0..200).map(|_| {
            send(&mut rig, 0, 3, units(1));
            fulfill_all(&mut rig)
        });
        let arrived: usize = arrived.sum();
        assert!((140..200).contains(&arrived), "{code}: {arrived}");
    }
}

#[test]
fn packets_go_round_a_path_that_stays_full_wherever_it_is_refused_and_however_slowly_they_come() {
    for (distance, gap) in [(1, SECOND / 4), (2, SECOND / 4), (0, SECOND * 4)] {
        let mut layout =
            Rig::diamond().bare_layer(1, move || Liar(Code::T04_INSUFFICIENT_LIQUIDITY, distance));
        (layout.settings[1].fee_ppm, layout.settings[2].fee_ppm) = (Ppm(0), Ppm(10_000));
        let mut rig = layout.start(1);
        let arrived = (0..100).map(|_| {
            rig.run(gap);
            send(&mut rig, 0, 3, units(1));
            fulfill_all(&mut rig)
        });
        let arrived: usize = arrived.sum();
        assert!(arrived >= 80, "{distance}, {gap:?}: {arrived}");
    }
}

#[test]
fn packets_return_to_the_cheapest_path_once_their_receiver_is_back() {
    let mut layout = Rig::diamond();
    (layout.settings[1].fee_ppm, layout.settings[2].fee_ppm) = (Ppm(0), Ppm(10_000));
    let mut rig = layout.start(1);
    let mut dear = 0;
    for number in 0..200 {
        send(&mut rig, 0, 3, units(1));
        rig.run(SECOND / 8);
        for (node, output) in std::mem::take(&mut rig.outputs) {
            let Output::Deliver { id, prepare, .. } = output else { continue };
            if number < 100 {
                let answer = Err(tallow_ilp::Reject::new(Code::T01_PEER_UNREACHABLE, "", ""));
                rig.ask(node, Request::Answer { id, answer }).unwrap();
            } else {
                dear += usize::from(Amount(prepare.amount) < units(1));
                fulfill(&mut rig, node, id, PREIMAGE);
            }
        }
        rig.run(SECOND / 8);
    }
    assert!(dear <= 1, "{dear}");
}

#[test]
fn an_outage_does_not_leave_packets_on_a_path_too_thin_for_them() {
    let mut layout = Rig::diamond().bare_layer(2, || Liar(Code::F08_AMOUNT_TOO_LARGE, 0));
    (layout.settings[1].fee_ppm, layout.settings[2].fee_ppm) = (Ppm(0), Ppm(10_000));
    let mut rig = layout.start(1);
    for outage in 4..20 {
        for _ in 0..outage {
            send(&mut rig, 0, 3, units(1));
            rig.run(SECOND / 2);
            for (node, output) in std::mem::take(&mut rig.outputs) {
                let Output::Deliver { id, .. } = output else { continue };
                let answer = Err(tallow_ilp::Reject::new(Code::T02_PEER_BUSY, "", ""));
                rig.ask(node, Request::Answer { id, answer }).unwrap();
            }
            rig.run(SECOND / 2);
        }
        let arrived = (0..20).map(|_| {
            rig.run(SECOND);
            send(&mut rig, 0, 3, units(1));
            fulfill_all(&mut rig)
        });
        let arrived: usize = arrived.sum();
        assert!(arrived >= 18, "{outage}: {arrived}");
    }
}

#[test]
fn a_receiver_that_is_away_puts_no_packet_for_another_on_a_dearer_path() {
    let mut layout = Rig::diamond();
    (layout.settings[1].fee_ppm, layout.settings[2].fee_ppm) = (Ppm(0), Ppm(10_000));
    let mut rig = layout.start(1);
    let mut brought = Vec::new();
    for receiver in ["away", "away", "there"].repeat(20) {
        send_as(&mut rig, (0, tallow_lab::plan::customer()), 3, |prepare| {
            (prepare.amount, prepare.destination) = (units(1).0, format!("{}.{receiver}", Rig::address(3)));
        });
        rig.run(SECOND / 20);
        for (node, output) in std::mem::take(&mut rig.outputs) {
            let Output::Deliver { id, prepare, .. } = output else { continue };
            if receiver == "away" {
                let answer = Err(tallow_ilp::Reject::new(Code::T01_PEER_UNREACHABLE, "", ""));
                rig.ask(node, Request::Answer { id, answer }).unwrap();
            } else {
                brought.push(Amount(prepare.amount));
                fulfill(&mut rig, node, id, PREIMAGE);
            }
        }
        rig.run(SECOND / 50);
    }
    assert_eq!(brought, [units(1); 20]);
}

#[test]
fn one_customer_cannot_use_up_what_a_connector_lists_for_a_whole_lane() {
    let odd: Name = "odd".parse().unwrap();
    let mut rig = with_senders(&[odd]).start(2);
    let listed = break_answers_to(&mut rig, odd, 21_000, Amount(1));
    let tickets = [(); 10].map(|()| send(&mut rig, 0, 1, units(1)));
    fulfill_all(&mut rig);
    assert!(tickets.into_iter().all(|ticket| answer(&mut rig, ticket).is_ok()));
    assert!((5_000..5_010).contains(&listed), "{listed}");
}

#[test]
fn many_customers_together_cannot_use_up_what_a_connector_lists_for_a_whole_lane() {
    let names = Vec::from_iter((0..40).map(|number| format!("odd{number}").parse::<Name>().unwrap()));
    let mut rig = with_senders(&names).start(2);
    let mut each_leaves = |packets| -> usize {
        rig.run(SECOND * 400);
        names.iter().map(|name| break_answers_to(&mut rig, *name, packets, Amount(1))).sum()
    };
    let (at_first, later) = (each_leaves(1_000), each_leaves(100));
    assert!(at_first < 11_000 && later < 600, "{at_first}, then {later}");
    let tickets = [(); 10].map(|()| send(&mut rig, 0, 1, units(1)));
    fulfill_all(&mut rig);
    assert!(tickets.into_iter().all(|ticket| answer(&mut rig, ticket).is_ok()));
}

#[test]
fn what_others_leave_later_does_not_shut_an_account_out_once_the_connector_is_back() {
    let other: Name = "other".parse().unwrap();
    let mut rig = with_senders(&[other]).start(2);
    break_answers_to(&mut rig, tallow_lab::plan::customer(), 5_200, Amount(1));
    break_answers_to(&mut rig, other, 2_000, Amount(1));
    rig.run(SECOND * 5);
    for at_once in [1, 2, 4, 8, 16] {
        (0..at_once).for_each(|_| _ = send(&mut rig, 0, 1, units(1)));
        assert_eq!(fulfill_all(&mut rig), at_once);
    }
}

/// Node 1 is away until all that its client has been given has expired. Returns how much that was.
fn lose_a_cap(rig: &mut Rig, crashes: bool) -> u64 {
    (0..10).for_each(|_| _ = send(rig, 0, 1, units(30)));
    lose_what_was_sent(rig, crashes)
}

fn lose_what_was_sent(rig: &mut Rig, crashes: bool) -> u64 {
    rig.run(SECOND);
    let given = std::mem::take(&mut rig.outputs).into_iter().map(|(_, output)| match output {
        Output::Deliver { prepare, .. } => prepare.amount,
        _ => 0,
    });
    let given = given.sum();
    if crashes {
        rig.kill(Process::Node(1), Disk::Kept);
    } else {
        pause(rig, 1);
    }
    rig.run(SECOND * if crashes { 1 } else { 20 });
    rig.heal(Process::Node(1));
    rig.run(SECOND * 30);
    given
}

#[test]
fn what_a_lanes_packets_cost_a_client_in_its_nodes_outages_stays_within_the_bound() {
    for crashes in [false, true] {
        let mut rig = Rig::line(2).start(3);
        let lost: u64 = (0..10).map(|_| lose_a_cap(&mut rig, crashes)).sum();
        let bound = rig.lane(1, 0).limits.unwrap().bound();
        assert!((Rig::HOLD..=bound).contains(&Amount(lost).total()), "{lost}");

        for packet in unpaid(&mut rig, 1) {
            rig.ask(1, Request::SettlePacket { id: packet.id, pays: false }).unwrap();
        }
        assert!(lose_a_cap(&mut rig, crashes) > 0);
    }
}

/// Each has an overdraft of 500 at node 1.
fn with_clients(clients: &[Name]) -> Rig {
    let mut layout = Rig::line(2);
    for name in clients {
        let account = Account { overdraft: Total::whole(500), ..Account::new(Rig::method(), name.as_str()) };
        layout.settings[1].accounts.insert(*name, account);
    }
    layout.start(3)
}

fn send_ten(rig: &mut Rig, from: (usize, Name), client: Name) {
    for _ in 0..10 {
        send_as(rig, from, 1, |prepare| {
            prepare.amount = units(30).0;
            prepare.destination = format!("{}.client", Address { account: client, ..Rig::address(1) });
        });
    }
}

#[test]
fn what_a_sender_costs_all_clients_in_outages_stays_within_its_limit() {
    let clients = ["a", "b", "c"].map(|name| name.parse::<Name>().unwrap());
    for (from, most) in [((0, customer()), 1_500), ((1, clients[0]), 500)] {
        for crashes in [false, true] {
            let mut rig = with_clients(&clients);
            let lost = (0..10).map(|outage| {
                send_ten(&mut rig, from, clients[1 + outage % 2]);
                lose_what_was_sent(&mut rig, crashes)
            });
            let lost = Amount(lost.sum());
            assert!((units(most / 2)..=units(most)).contains(&lost), "{lost} of {most}");

            for packet in unpaid(&mut rig, 1) {
                rig.ask(1, Request::SettlePacket { id: packet.id, pays: false }).unwrap();
            }
            send_ten(&mut rig, from, clients[1]);
            assert_eq!(fulfill_all(&mut rig), 10);
        }
    }
}

#[test]
fn what_outages_leave_unpaid_at_one_client_does_not_shut_another_to_the_lane() {
    let other = "other".parse().unwrap();
    let mut rig = with_clients(&[other]);
    (0..10).for_each(|_| _ = lose_a_cap(&mut rig, false));
    send_ten(&mut rig, (0, customer()), other);
    assert!(fulfill_all(&mut rig) >= 6);
}
