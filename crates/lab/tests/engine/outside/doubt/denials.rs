//! A relay passes a packet on, and says that it did not.

use tallow_engine::frame::Rejection;

use super::*;

/// Turns the first Fulfill with money into a Reject.
struct Denier(Option<Code>);

impl Layer for Denier {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        let Ok(Frame::Fulfill(id, Amount(1..), _)) = decode(bytes) else { return Verdict::Pass };
        let Some(code) = self.0.take() else { return Verdict::Pass };
        wire.net.send(conn, &encode(&Frame::Reject(id, Rejection::new(code, "it did not arrive"))));
        Verdict::Drop
    }
}

fn denying(code: Code) -> Layout {
    Rig::line(3).layer(1, move || Denier(Some(code)))
}

#[test]
fn a_denied_packet_is_counted_and_not_sent_again_whatever_the_code() {
    for code in [
        Code::T01_PEER_UNREACHABLE,
        Code::T04_INSUFFICIENT_LIQUIDITY,
        Code::F02_UNREACHABLE,
        Code::F08_AMOUNT_TOO_LARGE,
        Code::F99_APPLICATION_ERROR,
    ] {
        let mut world = World::on(denying(code), 2, Counting::WhenAsked);
        world.assert_paid_once("key");
        world.assert_connector_paid();

        let mut rig = denying(code).start(1);
        let ticket = begin(&mut rig, invitation(2));
        let payment = rig.payment(ticket);
        assert_eq!((payment.state, payment.delivered.0 as i128), (PaymentState::Complete, gain(&mut rig, 2)));
    }
}

#[test]
fn a_payment_does_not_fail_on_a_denial_while_its_receiver_cannot_be_asked() {
    let mut world = World::on(denying(Code::T01_PEER_UNREACHABLE), 2, Counting::Remembers);
    world.pay("key");
    let (id, prepare) = world.hold_money();
    let answer = world.receive(&prepare);
    world.answer(id, answer);
    assert_eq!(world.carry(|_, next| next.map(|(_, question)| question.amount)), 0);
    world.rig.kill(Process::Node(2), Disk::Kept);
    world.assert_in_doubt("key");

    world.rig.heal(Process::Node(2));
    world.carry(|world, delivery| (delivery.is_none() && world.reserved() == Total::ZERO).then_some(()));
    world.assert_paid_once("key");
}

#[test]
fn a_denial_that_a_shared_total_contradicts_is_left_to_the_operator() {
    for others in [0, 30] {
        let mut world = World::on(denying(Code::T01_PEER_UNREACHABLE), 2, Counting::Remembers);
        let Request::PayOutside { order, details, wait } = world.request("key", None) else { unreachable!() };
        let details = StreamDetails { may_be_shared: true, ..*details }.into();
        world.rig.send(0, Request::PayOutside { order, details, wait });
        let (id, prepare) = world.hold_money();
        world.stream_total = Some(units(others).0);
        let answer = world.receive(&prepare);
        world.answer(id, answer);
        world.assert_in_doubt("key");
        assert_eq!(world.received, units(50).0);
    }
}

#[test]
fn an_account_that_closes_under_its_payer_leaves_no_doubt() {
    let mut rig = Rig::line(3).start(1);
    let shop = "shop".parse().unwrap();
    let change = |terms| Request::Change(Change::Account(shop, terms));
    rig.ask(2, change(Some(Account::new(Rig::method(), "shop's token")))).unwrap();
    let to = Address { account: shop, ..Rig::address(2) };
    let details = Invitations::new(&Rig::secret_key(Process::Node(2))).invite(&to, [1; 16]);
    let ticket = begin(&mut rig, details);
    let is_greeted = |rig: &mut Rig| matches!(rig.ask(2, Request::Status), Ok(Reply::Status(status)) if status.traffic.packets_received > 0);
    rig.run_until(is_greeted);
    rig.ask(2, change(None)).unwrap();
    let payment = rig.payment(ticket);
    assert_eq!((payment.state, code(&payment), payment.attempts), (PaymentState::Failed, "F07", 2));
}

#[test]
fn a_relay_on_old_books_does_not_pass_on_a_denial_of_what_it_had_let_be_forgotten() {
    let mut layout = Rig::line(3);
    layout.apart = Some(1);
    let (mut world, relay) = (World::on(layout, 2, Counting::Never), Process::Node(1));
    let copies = [Process::Mirror(2), Process::Mirror(3), relay];
    world.pay("key");
    let (id, prepare) = world.hold_money();
    world.rig.kill(SENDER, Disk::Kept);
    copies.iter().for_each(|it| world.rig.mesh.copy_disk((*it).into()));
    let answer = world.receive(&prepare);
    world.answer(id, answer);
    world.rig.run(SECOND);
    // The `Forget` rides with this.
    world.rig.pay(1, 2, units(1));
    copies.iter().for_each(|it| world.rig.kill(*it, Disk::Old));
    world.rig.mesh.accept_loss(relay.into());
    copies.iter().for_each(|it| world.rig.heal(*it));
    world.rig.heal(SENDER);
    world.rig.run(SECOND);
    world.assert_in_doubt("key");
}
