//! Tells frames apart without reading them. A hostile node has a layer for each act, and a flood passes them all.

/// The first byte of a [`tallow_engine::frame::Frame`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Ping = 0,
    Pong = 1,
    Prepare = 2,
    Fulfill = 3,
    Reject = 4,
    Forget = 5,
    Gossip = 7,
    Hello = 13,
    Open = 14,
    Marks = 15,
    Notice = 16,
}

impl Kind {
    /// Whether the frame starts like one of `kinds`.
    pub fn is_among(kinds: &[Self], frame: &[u8]) -> bool {
        kinds.iter().any(|kind| frame.first() == Some(&(*kind as u8)))
    }
}

#[cfg(test)]
mod tests {
    use tallow_engine::frame::{Bundle, BundleId, Features, Frame, Mark, Open, Rejection, Timing};
    use tallow_ilp::Code;
    use tallow_money::Amount;
    use tallow_wire::{Time, encode};

    use super::*;

    #[test]
    fn each_kind_matches_its_frame() {
        let (id, deadline, method) = (BundleId(1), Time(0), "USD@hub".parse().unwrap());
        let (route, parts) = Default::default();
        let bundle = Bundle {
            id,
            deadline,
            timing: Timing::Durable,
            handover: Default::default(),
            method,
            route,
            destination: "",
            parts,
        };
        for (kind, frame) in [
            (Kind::Ping, Frame::Ping(deadline)),
            (Kind::Pong, Frame::Pong(deadline)),
            (Kind::Prepare, Frame::Prepare(bundle)),
            (Kind::Fulfill, Frame::Fulfill(id, Amount::ZERO, Vec::new())),
            (Kind::Reject, Frame::Reject(id, Rejection::new(Code::F00_BAD_REQUEST, ""))),
            (Kind::Forget, Frame::Forget(Vec::new())),
            (Kind::Gossip, Frame::Gossip(&[])),
            (Kind::Marks, Frame::Marks(vec![Mark { id, deadline, tail: None }], Vec::new())),
            (Kind::Hello, Frame::Hello(Features::OWN)),
            (Kind::Open, Frame::Open(Open { flights: Vec::new(), is_last: true })),
        ] {
            assert!(Kind::is_among(&[kind], &encode(&frame)), "{kind:?}");
        }
    }
}
