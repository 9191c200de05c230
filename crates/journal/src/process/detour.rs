//! The way to one mirror through a gateway, which new batches take while it answers.
//!
//! The connection itself stays the way of everything else, and sends again whatever the gateway leaves unanswered.
//! Each way begins from what it has sent itself, or from what is durable. So neither leaves a gap when it overtakes the
//! other, and the mirror skips what it has.

use std::time::Duration;

use tallow_wire::{Conn, Network, PublicKey, Time};

use crate::batches::total_bytes;
use crate::log::{Log, Mark};
use crate::parcel::{Head, MAX_PARCEL_BYTES, Parcel, Secret};

/// Once the mirror has been late for this long, the gateway counts as down.
pub const PATIENCE: Duration = Duration::from_millis(75);
/// How often a gateway that is down is tested.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub struct Detour {
    secret: Secret,
    /// It has answered since it last failed.
    is_open: bool,
    probe_at: Time,
    /// The last batch that it has been given.
    carried: u64,
    /// While the latest batches have gone only this way, the last that went on the connection.
    direct_tip: Option<u64>,
    pub acknowledged: u64,
}

impl Detour {
    pub fn new(secret: Secret) -> Self {
        Self { secret, is_open: false, probe_at: Time(0), carried: 0, direct_tip: None, acknowledged: 0 }
    }

    /// Sends what a mirror lacks beyond `sent`, or returns false if that must go on the connection. A parcel only
    /// appends, so it waits until a new epoch or a new base is durable there, and overtakes neither.
    pub fn carry(
        &mut self,
        now: Time,
        net: &mut dyn Network,
        to: (Conn, PublicKey),
        log: &Log,
        (durable, sent): (Mark, Mark),
    ) -> bool {
        if (durable.epoch, durable.base) != (log.epoch, log.base) {
            return false;
        }
        if !self.is_open {
            self.probe(now, net, to, durable.tip);
            return false;
        }
        let batches = &log.batches[(self.carried.max(durable.tip) - log.base) as usize..];
        if total_bytes(batches) > MAX_PARCEL_BYTES {
            return false;
        }
        self.carried = log.mark().tip;
        self.direct_tip.get_or_insert(sent.tip);
        Parcel::send(net, to, &self.secret, Head::Append { tip: self.carried }, batches);
        true
    }

    /// Returns false if it must go on the connection. `time` is the journal's.
    pub fn carry_heartbeat(
        &mut self,
        (now, time): (Time, Time),
        net: &mut dyn Network,
        to: (Conn, PublicKey),
        durable_tip: u64,
    ) -> bool {
        if self.is_open {
            Parcel::send_heartbeat(net, to, &self.secret, self.carried, time);
        } else {
            self.probe(now, net, to, durable_tip);
        }
        self.is_open
    }

    fn probe(&mut self, now: Time, net: &mut dyn Network, to: (Conn, PublicKey), tip: u64) {
        if now >= self.probe_at {
            self.probe_at = now + PROBE_INTERVAL;
            Parcel::send(net, to, &self.secret, Head::Append { tip }, &[]);
        }
    }

    /// It is given nothing more until it answers. What it has been given may still arrive.
    pub fn doubt(&mut self) {
        self.is_open = false;
    }

    pub fn has_carried_last(&self) -> bool {
        self.direct_tip.is_some()
    }

    /// Returns the batch from which the connection must go on, if that is not the last that was sent.
    pub fn hand_back(&mut self, durable_tip: u64) -> Option<u64> {
        self.direct_tip.take().map(|tip| tip.max(durable_tip))
    }

    pub fn close(&mut self) {
        (self.is_open, self.carried) = (false, 0);
    }

    pub fn receive(&mut self, parcel: Parcel<'_>) {
        if let Some((Head::Ack { tip }, ..)) = parcel.open(&self.secret) {
            // One that comes after the gateway was given up may be very late, and does not show the mirror's clock.
            (self.is_open, self.acknowledged) = (true, self.acknowledged.max(tip.min(self.carried)));
        }
    }
}
