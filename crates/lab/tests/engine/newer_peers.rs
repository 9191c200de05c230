//! Operators upgrade one at a time, so a link must outlast what only its other end understands.

use tallow_engine::{Event, Output, PaymentState};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::Process;
use tallow_lab::sim::Rig;
use tallow_wire::Conn;

use crate::support::*;

/// Adds a field to every link frame, and follows each with a kind that does not exist yet.
struct Newer;

impl Layer for Newer {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        if wire.conns().get(&conn) == Some(&Rig::endpoint(Process::Hub(0)).key) {
            return Verdict::Pass;
        }
        wire.net.send(conn, &[bytes, b"a new field"].concat());
        wire.net.send(conn, &[100, 1, 2, 3]);
        Verdict::Drop
    }
}

#[test]
fn a_newer_peers_unknown_frames_and_fields_are_ignored_and_the_link_stays_up() {
    let mut rig = Rig::line(3).bare_layer(1, || Newer).start(1);
    let payment = rig.pay(0, 2, units(10));
    assert_eq!((payment.state, payment.attempts), (PaymentState::Complete, 1));
    rig.run(SECOND * 20);
    assert!(!rig.outputs.iter().any(|(_, output)| matches!(output, Output::Event(Event::PeerDown { .. }))));
}
