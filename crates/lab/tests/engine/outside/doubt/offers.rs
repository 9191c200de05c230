//! Reimbursements that the first route, size or price does not bring to the connector.

use tallow_engine::frame::PacketId;
use tallow_ilp::condition_of;
use tallow_lab::sim::Commits;
use tallow_wire::hmac;

use super::*;
use crate::packets::{PREIMAGE, answer, delivery, send, send_as};
use crate::swaps::{euros, market_layout, price_the_euro};

/// A relay that answers some reimbursements itself.
struct Refuser(fn(Amount) -> Option<Code>);

impl Layer for Refuser {
    fn inbound(&mut self, wire: &mut Wire<'_>, event: NetEvent<'_>) -> Verdict {
        if let NetEvent::Frame(conn, bytes) = event
            && let Ok(Frame::Prepare(bundle @ Bundle { handover: Handover::Owed { .. }, .. })) = decode(bytes)
            && let Some(code) = self.0(bundle.parts[0].amount)
        {
            wire.net.send(conn, &encode(&Frame::Reject(bundle.id, Reject::new(code, "", "no").into())));
            return Verdict::Drop;
        }
        Verdict::Pass
    }
}

fn no_room_for_20(amount: Amount) -> Option<Code> {
    (amount > units(20)).then_some(Code::T04_INSUFFICIENT_LIQUIDITY)
}

impl World {
    fn pay_at_least(&mut self, amount: Amount, minimum: Amount) -> Ticket {
        let Request::PayOutside { order, details, wait } = self.request("key", None) else { unreachable!() };
        let order = Order { amount: amount.total(), minimum: Minimum::Amount(minimum.total()), ..order };
        self.rig.send(0, Request::PayOutside { order, details, wait })
    }

    fn set_fee(&mut self, node: usize, fee: u32) {
        self.rig.ask(node, Request::Change(Change::Fee(Ppm(fee)))).unwrap();
        self.rig.run(SECOND * 3);
    }

    /// What the connector is paid, and what stays listed, once the payment is complete.
    fn reimbursed(&mut self, ticket: Ticket) -> (i128, Total) {
        let payment = self.finish(ticket);
        assert_eq!((payment.state, self.reserved()), (PaymentState::Complete, Total::ZERO), "{payment:?}");
        let listed = unpaid(&mut self.rig, self.exit).iter().map(|packet| packet.amount).sum();
        (gain(&mut self.rig, self.exit), listed)
    }
}

#[test]
fn a_reimbursement_goes_round_a_relay_that_refuses_it() {
    // The second fee is more than a payment by slippage would pay.
    for fee in [5_000, 30_000] {
        let mut layout = Rig::diamond().bare_layer(1, || Refuser(|_| Some(Code::F02_UNREACHABLE)));
        layout.settings[2].fee_ppm = Ppm(fee);
        let mut world = World::on(layout, 3, Counting::Remembers);
        world.set_fee(1, 2 * fee);
        let ticket = world.pay_at_least(units(50), Amount::ZERO);
        world.lose_answer();
        world.set_fee(1, 0);
        assert_eq!(world.reimbursed(ticket), (Ppm(fee).take_from(units(50)).0.into(), Total::ZERO));
    }
}

#[test]
fn a_reimbursement_goes_in_pieces_through_a_lane_with_little_room() {
    let mut world = World::on(Rig::line(3).bare_layer(1, || Refuser(no_room_for_20)), 2, Counting::Remembers);
    world.pay("key");
    world.lose_answer();
    world.assert_paid_once("key");
    world.assert_connector_paid();
}

#[test]
fn a_packet_that_arrived_counts_as_delivered_though_its_reimbursement_is_written_off() {
    let mut world = World::on(Rig::line(3).bare_layer(1, || Refuser(no_room_for_20)), 2, Counting::Remembers);
    world.pay("key");
    world.lose_answer();
    world.carry(|world, delivery| (delivery.is_none() && gain(&mut world.rig, 2) > 0).then_some(()));
    world.rig.ask(1, Request::Change(Change::Lane(Process::Node(2).name(), Rig::method(), None))).unwrap();
    world.rig.run(SECOND * 100);
    let write_off = Request::Abandon { account: customer(), key: "key".into(), doubt: Doubt::WriteOff };
    let Ok(Reply::Payment(payment)) = world.rig.ask(0, write_off) else { panic!("no payment") };
    assert!(payment.sent > Total::ZERO && payment.written_off > Total::ZERO, "{payment:?}");
    let all = units(50).total();
    assert_eq!((payment.sent + payment.written_off, payment.delivered), (all, all));
}

#[test]
fn a_reported_doubt_says_so_once_only_its_reimbursement_keeps_it_open() {
    for (counting, says) in [(Counting::Remembers, "a packet has arrived"), (Counting::Never, "has charged")]
    {
        let refuser = || Refuser(|_| Some(Code::T04_INSUFFICIENT_LIQUIDITY));
        let mut world = World::on(Rig::line(3).bare_layer(1, refuser), 2, counting);
        let cause = |world: &mut World| {
            let request = Request::Payment { account: customer(), key: "key".into() };
            let Ok(Reply::Payment(payment)) = world.rig.ask(0, request) else { panic!("no payment") };
            assert_eq!((payment.state, payment.in_doubt), (PaymentState::Abandoned, units(50).total()));
            payment.failure.unwrap().message
        };
        world.pay("key");
        let (_, prepare) = world.hold_money();
        world.receive(&prepare).unwrap();
        world.rig.kill(Process::Node(2), Disk::Kept);
        world.rig.run(SECOND * 70);
        assert!(cause(&mut world).contains("the receiver has not said"), "{counting:?}");

        world.rig.heal(Process::Node(2));
        if counting == Counting::Never {
            world
                .rig
                .send(0, Request::Abandon { account: customer(), key: "key".into(), doubt: Doubt::Charge });
        }
        let until = world.rig.mesh.now() + SECOND * 90;
        world.carry(|world, delivery| (delivery.is_none() && world.rig.mesh.now() > until).then_some(()));
        let told = cause(&mut world);
        assert!(told.contains(says) && told.contains("the connector that carried it"), "{told}");
        world.restart(SENDER);
        assert_eq!(cause(&mut world), told);
    }
}

#[test]
fn what_earlier_pieces_lacked_is_not_asked_of_the_last() {
    let mut world = World::new(2, Counting::Remembers);
    world.set_fee(1, 40_000);
    let ticket = world.pay_at_least(units(50), Amount::ZERO);
    world.lose_answer();
    let limits = tallow_engine::Limits { largest_packet: units(20), ..world.rig.lane(1, 2).limits.unwrap() };
    world.rig.send(1, Request::Change(Change::Lane(Process::Node(2).name(), Rig::method(), Some(limits))));
    world.set_fee(1, 48_000);
    let (paid, listed) = world.reimbursed(ticket);
    assert_eq!((paid + listed.0 as i128, listed.0 / 1_000), (units(48).0.into(), 400_000));
}

#[test]
fn a_reimbursement_that_brings_its_due_is_not_held_to_the_payments_minimum() {
    let mut world = World::new(2, Counting::Remembers);
    world.set_fee(1, 40_000);
    let ticket = world.pay_at_least(units(50), units(48));
    world.lose_answer();
    world.set_fee(1, 42_000);
    assert_eq!(world.reimbursed(ticket), (47_900_000_000, Total(100_000_000)));
}

#[test]
fn a_crumb_that_can_no_longer_cross_does_not_hold_up_its_payment() {
    let mut world = World::new(2, Counting::Remembers);
    let ticket = world.pay_at_least(Amount(1), Amount::ZERO);
    world.lose_answer();
    world.set_fee(1, 1_000);
    assert_eq!(world.reimbursed(ticket), (0, Total(1)));
}

#[test]
fn a_reimbursement_takes_a_price_that_nobody_confirms_only_within_the_minimum_and_a_tenth() {
    for (minimum, price, ends) in [(30, "1.3", true), (39, "1.3", false), (1, "1.5", false)] {
        let mut layout = market_layout();
        layout.settings[0].trusted_makers.clear();
        let mut world = World { method: euros(), ..World::on(layout, 2, Counting::Remembers) };
        let account = Account::new(euros(), "token");
        world.rig.ask(2, Request::Change(Change::Account(customer(), Some(account)))).unwrap();
        let hold_price = |world: &mut World, price, seconds| {
            for _ in 0..seconds {
                price_the_euro(&mut world.rig, price);
                world.rig.run(SECOND);
            }
        };
        hold_price(&mut world, "1.25", 1);
        let ticket = world.pay_at_least(units(50), units(minimum));
        world.lose_answer();
        hold_price(&mut world, price, 5);
        for _ in 0..90 {
            price_the_euro(&mut world.rig, price);
            let until = world.rig.mesh.now() + SECOND;
            world.carry(|world, delivery| (delivery.is_none() && world.rig.mesh.now() > until).then_some(()));
        }
        let state = if ends { PaymentState::Complete } else { PaymentState::Abandoned };
        assert_eq!(world.rig.payment(ticket).state, state, "{minimum} at {price}");
    }
}

#[test]
fn false_reimbursements_get_only_their_links_share_of_key_agreements() {
    let as_owed = |frame: &mut Frame<'_>| {
        if let Frame::Prepare(bundle) = frame {
            bundle.handover = Handover::Owed { sender: [9; 32], packet: Default::default() };
        }
        true
    };
    let mut rig = Rig::line(2).bare_layer(0, move || Tamper(as_owed)).start(1);
    for _ in 0..80 {
        (0..100).for_each(|_| _ = crate::packets::send(&mut rig, 0, 1, Amount::ZERO));
        rig.run(SECOND / 200);
    }
    rig.run(SECOND);
    let rejected = status(&mut rig, 1).traffic.rejected;
    assert!(
        (4_000..5_000).contains(&rejected["F05"]) && rejected["F05"] + rejected["T05"] == 8_000,
        "{rejected:?}"
    );
}

#[test]
fn a_relay_that_unmarks_a_packet_cannot_void_its_reimbursement() {
    let unmark = |frame: &mut Frame<'_>| {
        if let Frame::Prepare(bundle @ Bundle { handover: Handover::Once, .. }) = frame {
            bundle.handover = Handover::Repeatable;
        }
        true
    };
    let mut world = World::on(Rig::line(3).bare_layer(1, move || Tamper(unmark)), 2, Counting::Remembers);
    world.pay("key");
    world.lose_answer();
    world.assert_paid_once("key");
    world.assert_connector_paid();
}

/// Node 0's client sends packets with one condition to node 1's, and offers for them. Some tests mark this amount.
const MARKED: Amount = Amount(7);

fn only_marked(amount: Amount) -> Handover {
    if amount == MARKED { Handover::Once } else { Handover::Repeatable }
}

fn packet() -> PacketId {
    PacketId::of(&condition_of(&PREIMAGE))
}

fn rig_that_offers_for(commits: Commits, mark: fn(Amount) -> Handover) -> Rig {
    struct Offerer(fn(Amount) -> Handover);
    impl Layer for Offerer {
        fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
            let Ok(Frame::Prepare(mut bundle)) = decode(bytes) else { return Verdict::Pass };
            bundle.handover = match bundle.parts[0].data {
                [] => self.0(bundle.parts[0].amount),
                _ => Handover::Owed { sender: Rig::secret_key(SENDER).exchange_key().0, packet: packet() },
            };
            wire.net.send(conn, &encode(&Frame::Prepare(bundle)));
            Verdict::Drop
        }
    }
    Rig::line(2).layer_with(commits, 0, move || Offerer(mark)).start(1)
}

/// With the client's own Reject, or else with no answer.
fn fail_at_client(rig: &mut Rig, amount: Amount, code: Option<Code>) {
    let ticket = send(rig, 0, 1, amount);
    let (id, _) = delivery(rig);
    rig.send(
        1,
        code.map_or(broken(id), |code| Request::Answer { id, answer: Err(Reject::new(code, "", "")) }),
    );
    answer(rig, ticket).unwrap_err();
}

/// Makes the packets that become offers with no minimum.
fn offerer() -> impl Fn(&mut Rig, Amount) -> Ticket {
    let secret = Rig::secret_key(SENDER).agree(&Rig::secret_key(Process::Node(1)).exchange_key()).unwrap();
    move |rig, amount| {
        send_as(rig, (0, customer()), 1, |it| {
            (it.amount, it.data) = (amount.0, vec![0; 16]);
            it.condition =
                condition_of(&hmac(&secret, &encode(&("owed", (packet(), &it.destination), &it.data))));
        })
    }
}

fn offer(rig: &mut Rig, amount: Amount) -> Result<(), Code> {
    let ticket = offerer()(rig, amount);
    answer(rig, ticket).map(drop).map_err(|reject| reject.code)
}

#[track_caller]
fn assert_marked_copy_is_refused(rig: &mut Rig) {
    let ticket = send(rig, 0, 1, MARKED);
    rig.run(SECOND / 10);
    assert!(
        matches!(rig.reply(ticket), Some(Ok(Reply::Packet(Err(it)))) if it.code == Code::R00_TRANSFER_TIMED_OUT)
    );
}

#[test]
fn no_account_is_reimbursed_for_a_packet_that_it_was_never_given() {
    for commits in Commits::BOTH {
        assert_eq!(
            offer(&mut rig_that_offers_for(commits, only_marked), Amount(1)),
            Err(Code::F00_BAD_REQUEST)
        );
    }
}

#[test]
fn reimbursements_of_next_to_nothing_cannot_fill_the_history() {
    for commits in Commits::BOTH {
        let (mut rig, offer) = (rig_that_offers_for(commits, |_| Handover::Once), offerer());
        fail_at_client(&mut rig, units(1), None);
        for _ in 0..210 {
            (0..100).for_each(|_| _ = offer(&mut rig, Amount(1)));
            rig.run(SECOND / 25);
            rig.outputs.clear();
        }
        let rows = gain(&mut rig, 1);
        assert!((19_000..20_200).contains(&rows), "{rows}");
    }
}

#[test]
fn smaller_copies_of_an_unmarked_packet_do_not_take_its_reimbursement() {
    for commits in Commits::BOTH {
        let mut rig = rig_that_offers_for(commits, only_marked);
        for amount in [Amount(2), units(8), Amount(3)] {
            fail_at_client(&mut rig, amount, None);
        }
        assert_marked_copy_is_refused(&mut rig);
        assert_eq!((offer(&mut rig, units(9)), gain(&mut rig, 1)), (Ok(()), (units(8).0 + 5).into()));
        assert_eq!(
            (offer(&mut rig, units(9)), unpaid(&mut rig, 1)),
            (Err(Code::F00_BAD_REQUEST), Vec::new())
        );
    }
}

#[test]
fn no_reimbursement_is_refused_for_good_while_an_unmarked_packet_is_in_flight() {
    for commits in Commits::BOTH {
        let mut rig = rig_that_offers_for(commits, |_| Handover::Repeatable);
        send(&mut rig, 0, 1, units(10));
        delivery(&mut rig);
        assert_eq!(offer(&mut rig, units(9)), Err(Code::T00_INTERNAL_ERROR));
    }
}

#[test]
fn a_crumb_does_not_take_the_reimbursement_of_an_unmarked_packet_in_flight() {
    for commits in Commits::BOTH {
        let mut rig = rig_that_offers_for(commits, only_marked);
        send(&mut rig, 0, 1, units(8));
        delivery(&mut rig);
        assert_marked_copy_is_refused(&mut rig);
        assert_eq!(offer(&mut rig, units(9)), Err(Code::T00_INTERNAL_ERROR));
        rig.run(SECOND * 16);
        assert_eq!((offer(&mut rig, units(9)), gain(&mut rig, 1)), (Ok(()), units(8).0.into()));
    }
}

#[test]
fn a_rejected_packet_is_reimbursed_in_pieces_and_never_listed() {
    for commits in Commits::BOTH {
        let mut rig = rig_that_offers_for(commits, |_| Handover::Once);
        fail_at_client(&mut rig, units(8), Some(Code::F06_UNEXPECTED_PAYMENT));
        assert_eq!((offer(&mut rig, Amount(1)), unpaid(&mut rig, 1)), (Ok(()), Vec::new()));
        // The node has forgotten the packet, and has only its row.
        rig.run(SECOND * 60);
        assert_eq!((offer(&mut rig, units(9)), gain(&mut rig, 1)), (Ok(()), units(8).0.into()));
        assert_eq!(unpaid(&mut rig, 1), []);
    }
}
