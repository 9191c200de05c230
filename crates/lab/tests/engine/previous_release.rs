//! A peer of a release that is too old gets no link.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tallow_engine::PaymentState;
use tallow_engine::frame::{Features, Frame};
use tallow_lab::layer::{Layer, Verdict, Wire};
use tallow_lab::plan::Process;
use tallow_lab::scenario::Disk;
use tallow_lab::sim::Rig;
use tallow_wire::{Conn, decode, encode};

use crate::support::*;

/// While it `is_old`, it names these features, or says no `Hello`.
struct OldGreeting {
    is_old: Arc<AtomicBool>,
    features: Option<Features>,
}

impl Layer for OldGreeting {
    fn outbound(&mut self, wire: &mut Wire<'_>, conn: Conn, bytes: &[u8]) -> Verdict {
        if !self.is_old.load(Relaxed) || decode(bytes).ok() != Some(Frame::Hello(Features::OWN)) {
            return Verdict::Pass;
        }
        self.features.into_iter().for_each(|features| wire.net.send(conn, &encode(&Frame::Hello(features))));
        Verdict::Drop
    }
}

#[test]
fn an_old_peer_is_paid_nothing_until_it_has_upgraded() {
    for features in [None, Some(Features(0b1111))] {
        let is_old = Arc::new(AtomicBool::new(false));
        let shared = is_old.clone();
        let mut rig =
            Rig::line(2).bare_layer(1, move || OldGreeting { is_old: shared.clone(), features }).start(1);
        for (now_old, state) in [(true, PaymentState::Failed), (false, PaymentState::Complete)] {
            is_old.store(now_old, Relaxed);
            rig.kill(Process::Node(1), Disk::Kept);
            rig.heal(Process::Node(1));
            rig.run(SECOND * 30);
            assert_eq!(rig.pay(0, 1, units(5)).state, state, "{features:?}");
        }
    }
}
