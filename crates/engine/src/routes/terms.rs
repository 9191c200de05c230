//! A profile in the packed form that is signed, stored and read in place.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, Method, Ppm};
use tallow_wire::{Malformed, NodeId};

use super::Profile;

/// The most lanes that one node announces.
pub const MAX_LANES: usize = 2_500;
/// The most methods that one node announces.
pub const MAX_METHODS: usize = 128;

/// The method's place in the list, the peer, and three hints.
const LANE_BYTES: usize = 1 + 16 + 3 * 2;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Terms<'a> {
    pub fee: Ppm,
    pub spread: Ppm,
    /// In rising order.
    pub methods: Vec<Held>,
    /// In rising order of method, then of peer.
    #[serde(borrow, with = "serde_bytes")]
    lanes: Cow<'a, [u8]>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Held {
    pub method: Method,
    pub converted: bool,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Lane {
    /// A place in [`Terms::methods`].
    pub method: u8,
    pub peer: NodeId,
    pub largest_packet: Hint,
    pub largest_bundle: Hint,
    pub largest_bundle_in: Hint,
}

/// An amount to three significant digits, as `1000 * exponent + digits`. Round figures stay exact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Hint(u16);

impl Hint {
    fn at_most(amount: Amount) -> Self {
        let exponent = Self::exponent(amount);
        Self(1000 * exponent as u16 + (amount.0 / 10u64.pow(exponent)) as u16)
    }

    fn exponent(amount: Amount) -> u32 {
        amount.0.checked_ilog10().unwrap_or(0).saturating_sub(2)
    }

    /// The largest amount that is announced as `hinted`.
    pub fn ceiling(hinted: Amount) -> Amount {
        Amount(hinted.0.saturating_add(10u64.pow(Self::exponent(hinted)) - 1))
    }

    pub fn times(self, factor: u64) -> Self {
        Self::at_most(Amount(self.amount().0.saturating_mul(factor)))
    }

    /// For a search, which cannot afford a power at each edge.
    pub fn float(self) -> f32 {
        const POWERS: [f32; 18] = [
            1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17,
        ];
        POWERS[usize::from(self.0 / 1000).min(POWERS.len() - 1)] * f32::from(self.0 % 1000)
    }

    pub fn amount(self) -> Amount {
        Amount(10u64.saturating_pow((self.0 / 1000).into()).saturating_mul((self.0 % 1000).into()))
    }
}

impl Lane {
    fn pack(self) -> [u8; LANE_BYTES] {
        let mut bytes = [self.method; LANE_BYTES];
        bytes[1..17].copy_from_slice(&self.peer.0);
        bytes[17..19].copy_from_slice(&self.largest_packet.0.to_be_bytes());
        bytes[19..21].copy_from_slice(&self.largest_bundle.0.to_be_bytes());
        bytes[21..].copy_from_slice(&self.largest_bundle_in.0.to_be_bytes());
        bytes
    }

    fn unpack(&[method, peer @ .., a, b, c, d, e, f]: &[u8; LANE_BYTES]) -> Self {
        let hint = |bytes| Hint(u16::from_be_bytes(bytes));
        Self {
            method,
            peer: NodeId(peer),
            largest_packet: hint([a, b]),
            largest_bundle: hint([c, d]),
            largest_bundle_in: hint([e, f]),
        }
    }

    fn order(&self) -> (u8, u128) {
        (self.method, u128::from_be_bytes(self.peer.0))
    }
}

/// The lanes of some terms, which can outlive them without a copy.
#[derive(Default)]
pub(super) struct Lanes {
    bytes: Arc<[u8]>,
    part: Range<u32>,
}

impl Lanes {
    /// `terms` must have been read from `bytes`.
    pub fn within(bytes: &Arc<[u8]>, terms: &Terms<'_>) -> Self {
        let start = terms.lanes.first().map(|first| bytes.element_offset(first).expect("they are borrowed"));
        let start = start.unwrap_or_default() as u32;
        Self { bytes: bytes.clone(), part: start..start + terms.lanes.len() as u32 }
    }

    pub fn copied(terms: &Terms<'_>) -> Self {
        Self { bytes: terms.lanes[..].into(), part: 0..terms.lanes.len() as u32 }
    }

    pub fn len(&self) -> usize {
        self.part.len() / LANE_BYTES
    }

    pub fn get(&self, number: usize) -> Lane {
        Lane::unpack(&self.packed()[number])
    }

    /// The lane to `peer` in the method at this place, and its number, if that is `among` these.
    pub fn find(&self, among: Range<usize>, method: u8, peer: NodeId) -> Option<(usize, Lane)> {
        let (near, order) =
            (&self.packed()[among.start..among.end.min(self.len())], (method, u128::from_be_bytes(peer.0)));
        let place = near.binary_search_by_key(&order, |lane| Lane::unpack(lane).order()).ok()?;
        Some((among.start + place, Lane::unpack(&near[place])))
    }

    fn packed(&self) -> &[[u8; LANE_BYTES]] {
        self.bytes[self.part.start as usize..self.part.end as usize].as_chunks().0
    }
}

impl PartialEq for Lanes {
    fn eq(&self, other: &Self) -> bool {
        self.packed() == other.packed()
    }
}

impl Terms<'_> {
    /// Leaves out whatever is over [`MAX_LANES`] and [`MAX_METHODS`].
    pub fn pack(profile: &Profile) -> Self {
        let converted = profile.converts.as_ref().map_or(&[][..], |converts| &converts.methods);
        let named: BTreeSet<_> = profile.lanes.iter().map(|offer| &offer.method).chain(converted).collect();
        if profile.lanes.len() > MAX_LANES || named.len() > MAX_METHODS {
            tracing::warn!("only {MAX_LANES} lanes in {MAX_METHODS} methods are announced");
        }
        let held = |method: &Method| Held { method: *method, converted: converted.contains(method) };
        let methods: Vec<_> = named.into_iter().take(MAX_METHODS).map(held).collect();

        let offers = profile.lanes.iter().filter_map(|offer| {
            Some(Lane {
                method: methods.binary_search_by(|held| held.method.cmp(&offer.method)).ok()? as u8,
                peer: offer.peer,
                largest_packet: Hint::at_most(offer.largest_packet),
                largest_bundle: Hint::at_most(offer.largest_bundle),
                largest_bundle_in: Hint::at_most(offer.largest_bundle_in),
            })
        });
        let mut lanes: Vec<_> = offers.take(MAX_LANES).collect();
        lanes.sort_by_key(Lane::order);
        lanes.dedup_by_key(|lane| lane.order());
        Self {
            fee: profile.fee.min(Ppm::WHOLE),
            spread: profile.converts.as_ref().map_or(Ppm(0), |converts| converts.spread.min(Ppm::WHOLE)),
            methods,
            lanes: lanes.into_iter().flat_map(Lane::pack).collect(),
        }
    }

    pub fn lanes(&self) -> impl ExactSizeIterator<Item = Lane> {
        self.lanes.as_chunks().0.iter().map(Lane::unpack)
    }

    /// Refuses terms that [`Terms::pack`] could not have made.
    pub fn check(&self) -> Result<(), Malformed> {
        let fault = if self.lanes().len() > MAX_LANES || self.methods.len() > MAX_METHODS {
            "too many lanes or methods"
        } else if self.fee.max(self.spread) > Ppm::WHOLE {
            "a fee or spread over 100%"
        } else if !self.lanes.len().is_multiple_of(LANE_BYTES) {
            "a lane that is cut short"
        } else if !self.methods.is_sorted_by(|a, b| a.method < b.method)
            || !self.lanes().is_sorted_by(|a, b| a.order() < b.order())
        {
            "lanes or methods that are repeated or out of order"
        } else if self.lanes().any(|lane| usize::from(lane.method) >= self.methods.len()) {
            "a lane in a method that it does not list"
        } else {
            return Ok(());
        };
        Err(Malformed(format!("an announcement has {fault}")))
    }
}
