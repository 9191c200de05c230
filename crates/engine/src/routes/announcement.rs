//! A node's signed profile.
//!
//! The signature is checked when something first depends on it, not on arrival. A node uses a small part
//! of its table, and checking all of it would be most of the cost of a start.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tallow_wire::{
    ExchangeKey, Malformed, NodeId, PublicKey, SecretKey, Signature, decode, encode_into, sha256,
};

use super::terms::{Lanes, Terms};
use super::{NodeInfo, Profile};

const VERSION: u8 = 2;
const PURPOSE: &str = "announcement";
/// Bits of the extension's first byte.
const KEEPS_RECORDS: u8 = 1;
const KNOWS_REMITTANCES: u8 = 2;
/// Those that this release sets.
pub(crate) const MARKS: u8 = KEEPS_RECORDS | KNOWS_REMITTANCES;
const SIGNATURE_BYTES: usize = 64;
/// Above the size of an announcement with the most lanes and methods.
pub(super) const MAX_ANNOUNCEMENT_BYTES: usize = 62 * 1024;

/// Names an announcement by its content.
pub(super) type Fingerprint = [u8; 8];

/// What lies between the version and the signature.
#[derive(Serialize, Deserialize)]
struct Body<'a> {
    key: PublicKey,
    exchange_key: ExchangeKey,
    sequence: u64,
    #[serde(borrow)]
    terms: Terms<'a>,
    /// Signed and relayed with the rest. This version reads only its first byte.
    #[serde(with = "serde_bytes")]
    extension: &'a [u8],
}

/// Well formed, but perhaps forged.
#[derive(Clone, Debug)]
pub(super) struct Announcement {
    pub node: NodeId,
    pub hash: [u8; 16],
    pub methods: u8,
    marks: u8,
    sequence: u64,
    bytes: Arc<[u8]>,
    genuine: OnceLock<bool>,
}

impl Announcement {
    pub fn sign(key: &SecretKey, sequence: u64, profile: &Profile) -> Self {
        Self::sign_extended(key, sequence, profile, &[MARKS])
    }

    pub fn sign_extended(key: &SecretKey, sequence: u64, profile: &Profile, extension: &[u8]) -> Self {
        let terms = Terms::pack(profile);
        let mut bytes = vec![VERSION];
        encode_into(
            &Body { key: key.public(), exchange_key: key.exchange_key(), sequence, terms, extension },
            &mut bytes,
        );
        bytes.extend(key.sign(PURPOSE, &bytes).0);
        Self { genuine: true.into(), ..Self::parse(&bytes).expect("our own announcement is well formed") }
    }

    pub fn parse(bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.len() > MAX_ANNOUNCEMENT_BYTES {
            return Err(Malformed(format!("an announcement is over {MAX_ANNOUNCEMENT_BYTES} bytes")));
        }
        let body = read_body(bytes)?;
        body.terms.check()?;
        Ok(Self {
            node: body.key.node_id(),
            hash: *sha256(bytes).first_chunk().expect("SHA-256 is 32 bytes"),
            methods: body.terms.methods.len() as u8,
            marks: body.extension.first().copied().unwrap_or(0),
            sequence: body.sequence,
            bytes: bytes.into(),
            genuine: OnceLock::new(),
        })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn fingerprint(&self) -> Fingerprint {
        *self.hash.first_chunk().expect("a hash is longer than a fingerprint")
    }

    pub fn terms(&self) -> Terms<'_> {
        self.body().terms
    }

    pub fn terms_and_lanes(&self) -> (Terms<'_>, Lanes) {
        let terms = self.terms();
        let lanes = Lanes::within(&self.bytes, &terms);
        (terms, lanes)
    }

    /// The hash decides between twins, so that every node keeps the same one.
    pub fn supersedes(&self, other: &Self) -> bool {
        (self.sequence, self.hash) > (other.sequence, other.hash)
    }

    /// Checks the signature, the first time.
    pub fn is_genuine(&self) -> bool {
        *self.genuine.get_or_init(|| {
            let (signed, signature) = self.bytes.split_last_chunk().expect("checked when it was parsed");
            self.body().key.verifies(PURPOSE, signed, &Signature(*signature))
        })
    }

    pub fn is_known_forged(&self) -> bool {
        self.genuine.get() == Some(&false)
    }

    /// Each bundle asks this of every hop, so it decodes nothing.
    pub fn knows_remittances(&self) -> Option<bool> {
        self.is_genuine().then_some(self.marks & KNOWS_REMITTANCES != 0)
    }

    pub fn info(&self) -> Option<NodeInfo> {
        let Body { key, exchange_key, sequence, terms, .. } = self.body();
        let [keeps_records, knows_remittances] =
            [KEEPS_RECORDS, KNOWS_REMITTANCES].map(|mark| self.marks & mark != 0);
        self.is_genuine().then_some(NodeInfo {
            key,
            exchange_key,
            fee: terms.fee,
            sequence,
            keeps_records,
            knows_remittances,
        })
    }

    fn body(&self) -> Body<'_> {
        read_body(&self.bytes).expect("checked when it was parsed")
    }
}

fn read_body(bytes: &[u8]) -> Result<Body<'_>, Malformed> {
    match bytes.split_last_chunk::<SIGNATURE_BYTES>() {
        Some(([VERSION, body @ ..], _)) => decode(body),
        Some(([version, ..], _)) => Err(Malformed(format!("an announcement has unknown version {version}"))),
        _ => Err(Malformed("an announcement is cut short".into())),
    }
}
