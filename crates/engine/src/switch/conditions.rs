//! Checks a bundle's preimages without its Prepare, which by then has left the processor's cache.

use std::hash::Hasher;

use siphasher::sip128::{Hasher128, SipHasher13};
use tallow_wire::{SecretKey, sha256};

use crate::frame::{Bundle, MAX_DATA, Proof};

/// Stands for a bundle's conditions: their number, order and values. It never leaves the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(test, derive(Default))]
pub(super) struct Fingerprint(pub u128);

/// Keyed, so that a peer can only guess at other preimages with the same fingerprint, one guess for each bundle.
#[derive(Debug)]
pub(super) struct Conditions(SipHasher13);

impl Conditions {
    pub fn new(key: &SecretKey) -> Self {
        Self(SipHasher13::new_with_key(key.derive("conditions").first_chunk().expect("32 bytes hold 16")))
    }

    pub fn of(&self, bundle: &Bundle<'_>) -> Fingerprint {
        self.fingerprint(bundle.parts.iter().map(|part| part.condition))
    }

    pub fn are_met(&self, wanted: Fingerprint, parts: usize, proofs: &[Proof<'_>]) -> bool {
        proofs.len() == parts
            && proofs.iter().map(|proof| proof.data.len()).sum::<usize>() <= MAX_DATA
            && self.fingerprint(proofs.iter().map(|proof| sha256(&proof.preimage))) == wanted
    }

    pub fn fingerprint(&self, conditions: impl Iterator<Item = [u8; 32]>) -> Fingerprint {
        let mut hasher = self.0;
        conditions.for_each(|condition| hasher.write(&condition));
        Fingerprint(hasher.finish128().as_u128())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_all_the_preimages_in_their_order_meet_a_bundles_conditions() {
        let conditions = Conditions::new(&SecretKey::from_seed([1; 32]));
        let wanted = conditions.fingerprint([1, 2].map(|byte| sha256(&[byte; 32])).into_iter());
        let meets = |bytes: &[u8]| {
            let proofs: Vec<_> =
                bytes.iter().map(|byte| Proof { preimage: [*byte; 32], data: &[] }).collect();
            conditions.are_met(wanted, 2, &proofs)
        };
        assert!(meets(&[1, 2]));
        assert!(
            [&[][..], &[1], &[2, 1], &[1, 1], &[1, 3], &[1, 2, 2]].into_iter().all(|bytes| !meets(bytes))
        );
    }
}
