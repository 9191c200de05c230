//! A process's one secret, and the public names that derive from it.

use std::fmt;
use std::str::FromStr;
use std::sync::{Arc, LazyLock};

use aws_lc_rs::agreement;
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use data_encoding::{Encoding, Specification};
use hmac::{Hmac, KeyInit, Mac};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha2::{Digest, Sha256};

static BASE32: LazyLock<Encoding> = LazyLock::new(|| {
    let mut lower_case = Specification::new();
    lower_case.symbols.push_str("abcdefghijklmnopqrstuvwxyz234567");
    lower_case.encoding().expect("32 distinct symbols")
});

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not {kind}: expected {length} characters from a-z and 2-7")]
pub struct KeyError {
    text: String,
    kind: &'static str,
    length: usize,
}

/// Bytes that are lower-case base32 in text, and themselves in a frame.
macro_rules! public_bytes {
    ($(#[$doc:meta])* $name:ident, $size:literal, $kind:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, utoipa::ToSchema)]
        #[schema(value_type = String)]
        pub struct $name(pub [u8; $size]);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(BASE32.encode_mut_str(&self.0, &mut [0; ($size * 8usize).div_ceil(5)]))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{self:.8}")
            }
        }

        impl FromStr for $name {
            type Err = KeyError;
            fn from_str(text: &str) -> Result<Self, KeyError> {
                let (mut bytes, length) = ([0; $size], BASE32.encode_len($size));
                let valid = text.len() == length && BASE32.decode_mut(text.as_bytes(), &mut bytes).is_ok();
                valid.then_some(Self(bytes)).ok_or_else(|| KeyError { text: text.into(), kind: $kind, length })
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.collect_str(self) } else { to.serialize_bytes(&self.0) }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                if from.is_human_readable() {
                    return String::deserialize(from)?.parse().map_err(de::Error::custom);
                }
                serde_bytes::deserialize(from).map(Self)
            }
        }
    };
}

public_bytes!(
    /// An Ed25519 key. It names a process on every connection, and an account at a hub.
    PublicKey, 32, "a public key"
);
public_bytes!(
    /// A node's name in addresses and routes: a hash of its key, so that nobody else can claim it.
    NodeId, 16, "a node id"
);
public_bytes!(
    /// An X25519 key, from which a payment's sender and receiver derive their STREAM secret.
    ExchangeKey, 32, "an exchange key"
);
public_bytes!(
    /// What is stored of a bearer token.
    TokenHash, 32, "the hash of a token"
);
public_bytes!(Signature, 64, "a signature");

impl NodeId {
    pub fn push_to(&self, text: &mut String) {
        BASE32.encode_append(&self.0, text);
    }
}

impl TokenHash {
    pub fn of(token: &str) -> Self {
        Self(sha256(token.as_bytes()))
    }
}

impl PublicKey {
    pub fn node_id(&self) -> NodeId {
        NodeId(*sha256(&self.0).first_chunk().expect("a hash is longer than an id"))
    }

    pub fn verifies(&self, purpose: &str, message: &[u8], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(&signed_text(purpose, message), &signature.0).is_ok()
    }
}

#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    signing: Arc<Ed25519KeyPair>,
    exchange: Arc<agreement::PrivateKey>,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let signing = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        let exchange = agreement::PrivateKey::from_private_key(&agreement::X25519, &hmac(&seed, b"exchange"))
            .expect("any 32 bytes are an X25519 key");
        Self { seed, signing: Arc::new(signing), exchange: Arc::new(exchange) }
    }

    pub fn seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.signing.public_key().as_ref().try_into().expect("an Ed25519 key is 32 bytes"))
    }

    /// `purpose` keeps a signature made for one kind of message from passing as another.
    pub fn sign(&self, purpose: &str, message: &[u8]) -> Signature {
        let signature = self.signing.sign(&signed_text(purpose, message));
        Signature(signature.as_ref().try_into().expect("an Ed25519 signature is 64 bytes"))
    }

    /// A secret for one purpose, the same after every restart.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        hmac(&hmac(&self.seed, b"derive"), purpose.as_bytes())
    }

    pub fn exchange_key(&self) -> ExchangeKey {
        let public = self.exchange.compute_public_key().expect("an X25519 key has a public half");
        ExchangeKey(public.as_ref().try_into().expect("an X25519 key is 32 bytes"))
    }

    /// The secret shared with the owner of `other`, unless that is a weak key.
    pub fn agree(&self, other: &ExchangeKey) -> Option<[u8; 32]> {
        let other = agreement::UnparsedPublicKey::new(&agreement::X25519, &other.0);
        agreement::agree(&self.exchange, other, (), |secret| Ok(sha256(secret))).ok()
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey({:?})", self.public())
    }
}

fn signed_text(purpose: &str, message: &[u8]) -> Vec<u8> {
    [b"tallow ", purpose.as_bytes(), b"\0", message].concat()
}

pub fn sha256(bytes: &[u8]) -> [u8; 32] {
    Sha256::digest(bytes).into()
}

pub fn hmac(key: &[u8], message: &[u8]) -> [u8; 32] {
    let keyed = Hmac::<Sha256>::new_from_slice(key).expect("HMAC takes a key of any length");
    keyed.chain_update(message).finalize().into_bytes().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_holds_for_one_key_purpose_and_message() {
        let (key, other) = (SecretKey::from_seed([1; 32]), SecretKey::from_seed([2; 32]));
        let signature = key.sign("snapshot", b"text");
        assert!(key.public().verifies("snapshot", b"text", &signature));
        assert!(!key.public().verifies("announcement", b"text", &signature));
        assert!(!key.public().verifies("snapshot", b"next", &signature));
        assert!(!other.public().verifies("snapshot", b"text", &signature));
    }

    #[test]
    fn two_nodes_agree_on_a_secret_unless_a_key_is_weak() {
        let (a, b) = (SecretKey::from_seed([1; 32]), SecretKey::from_seed([2; 32]));
        assert_eq!(a.agree(&b.exchange_key()).unwrap(), b.agree(&a.exchange_key()).unwrap());
        assert_eq!(a.agree(&ExchangeKey([0; 32])), None);
    }

    #[test]
    fn a_key_reads_back_from_its_text() {
        let key = SecretKey::from_seed([1; 32]).public();
        assert_eq!(key.to_string().parse(), Ok(key));
        assert!(key.node_id().to_string().parse::<PublicKey>().is_err());
    }
}
