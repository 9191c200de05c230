//! What a gateway carries between a process and its mirrors: new batches and heartbeats one way, and acknowledgements the other.
//!
//! A gateway is not trusted. Each parcel has a tag under a secret that went over the process's own connection to the
//! mirror, and that lasts as long as that connection. So a gateway can only drop, delay or repeat parcels.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallow_wire::{Conn, Network, PublicKey, Time, hmac, take, with_encoded};

/// A longer run of batches is worth a write of its own, and would hold up the other journals' parcels.
pub const MAX_PARCEL_BYTES: usize = 64 << 10;

pub type Secret = [u8; 32];

#[derive(Serialize, Deserialize)]
enum Frame<'a> {
    Parcel(#[serde(borrow)] Parcel<'a>),
    #[serde(other)]
    Unknown,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Parcel<'a> {
    /// Between a process and its gateway this is the mirror, and between a gateway and a mirror it is the process.
    pub party: PublicKey,
    tag: [u8; 32],
    /// A [`Head`], and then the batches. A heartbeat has none, and ends with the [journal's time](crate::clock).
    #[serde(with = "serde_bytes")]
    content: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Head {
    /// The batches end at this number. With none, it only tests the way.
    Append { tip: u64 },
    /// The mirror's log is durable this far.
    Ack { tip: u64 },
}

impl<'a> Parcel<'a> {
    pub fn send(
        net: &mut dyn Network,
        to: (Conn, PublicKey),
        secret: &Secret,
        head: Head,
        batches: &[Bytes],
    ) {
        Self::send_content(net, to, secret, &(head, batches));
    }

    /// To a gateway it looks like a test of the way, so that of release 0873548 carries it too.
    pub fn send_heartbeat(
        net: &mut dyn Network,
        to: (Conn, PublicKey),
        secret: &Secret,
        tip: u64,
        time: Time,
    ) {
        Self::send_content(net, to, secret, &(Head::Append { tip }, Vec::<Bytes>::new(), time));
    }

    fn send_content(
        net: &mut dyn Network,
        (conn, party): (Conn, PublicKey),
        secret: &Secret,
        content: &impl Serialize,
    ) {
        let content = tallow_wire::encode(content);
        Parcel { party, tag: hmac(secret, &content), content: &content }.forward(net, conn);
    }

    pub fn read(mut frame: &'a [u8]) -> Option<Self> {
        match take(&mut frame).ok()? {
            Frame::Parcel(parcel) => Some(parcel),
            Frame::Unknown => None,
        }
    }

    pub fn forward(self, net: &mut dyn Network, conn: Conn) {
        with_encoded(&Frame::Parcel(self), |frame| net.send(conn, frame));
    }

    pub fn to_bytes(self) -> Vec<u8> {
        tallow_wire::encode(&Frame::Parcel(self))
    }

    /// As its carrier says, which is enough to steer by.
    pub fn head(mut self) -> Option<Head> {
        take(&mut self.content).ok().filter(|_| self.content.len() <= 2 * MAX_PARCEL_BYTES)
    }

    /// Likewise.
    pub fn is_heartbeat(self) -> bool {
        matches!(tallow_wire::decode::<(Head, u8, Time)>(self.content), Ok((_, 0, _)))
    }

    /// None unless it was made with this secret. Only a heartbeat has a time.
    pub fn open(mut self, secret: &Secret) -> Option<(Head, Vec<Bytes>, Option<Time>)> {
        verify_slices_are_equal(&hmac(secret, self.content), &self.tag).ok()?;
        let (head, batches) = take(&mut self.content).ok()?;
        Some((head, batches, (!self.content.is_empty()).then(|| take(&mut self.content)).transpose().ok()?))
    }
}
