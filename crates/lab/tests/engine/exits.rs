//! No relay, and no other customer, can keep an account's plain packets from the client that they are for.

use tallow_engine::Output;
use tallow_engine::frame::{Frame, Rejection};
use tallow_ilp::Code;
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::Process;
use tallow_lab::sim::Rig;
use tallow_money::{Amount, Name, Ppm};
use tallow_wire::{NetEvent, decode, encode};

use crate::packets::{PREIMAGE, answer, break_answers_to, fulfill, send, with_senders};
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
        let mut layout = Rig::diamond().layer(1, move || Liar(code, distance));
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
fn one_customer_cannot_use_up_what_a_connector_lists_for_a_whole_lane() {
    let odd: Name = "odd".parse().unwrap();
    let mut rig = with_senders(&[odd]).start(2);
    let listed = break_answers_to(&mut rig, odd, 21_000, Amount(1));
    let tickets = [(); 10].map(|()| send(&mut rig, 0, 1, units(1)));
    fulfill_all(&mut rig);
    assert!(tickets.into_iter().all(|ticket| answer(&mut rig, ticket).is_ok()));
    assert!((5_000..5_010).contains(&listed), "{listed}");
}
