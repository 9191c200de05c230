//! The encryption and the preimages of one STREAM connection.

use std::fmt;
use std::sync::OnceLock;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use super::{Kind, Packet};

const IV: usize = 12;
const TAG: usize = 16;

/// What derives from a shared secret.
pub struct Keys {
    secret: Hmac<Sha256>,
    encryption: [u8; 32],
    /// Made where it is first used.
    cipher: OnceLock<LessSafeKey>,
    fulfillment: Hmac<Sha256>,
}

impl Keys {
    pub fn new(shared_secret: &[u8; 32]) -> Self {
        let secret = keyed(shared_secret);
        Self {
            encryption: sign(&secret, b"ilp_stream_encryption"),
            cipher: OnceLock::new(),
            fulfillment: keyed(&sign(&secret, b"ilp_stream_fulfillment")),
            secret,
        }
    }

    /// For keys that will lie unused for a while: the cipher's tables are made again sooner than they are fetched.
    pub fn rest(&mut self) {
        self.cipher.take();
    }

    fn cipher(&self) -> &LessSafeKey {
        let key = || UnboundKey::new(&AES_256_GCM, &self.encryption).expect("SHA-256 gives an AES-256 key");
        self.cipher.get_or_init(|| LessSafeKey::new(key()))
    }

    /// Gives the IV, the tag and then the ciphertext. Neither end may use one IV for two plaintexts.
    pub fn seal(&self, iv: [u8; IV], plaintext: &[u8]) -> Vec<u8> {
        self.seal_with(|_| iv, plaintext.len(), |sealed| sealed.extend_from_slice(plaintext))
    }

    pub fn seal_packet(&self, iv: [u8; IV], packet: &Packet) -> Vec<u8> {
        self.seal_with(|_| iv, super::USUAL_BYTES, |sealed| packet.encode_into(sealed))
    }

    /// The IV is a keyed hash of `salt` and the packet, so they always give the same bytes.
    pub fn seal_repeatably(&self, salt: &[u8], packet: &Packet) -> Vec<u8> {
        let iv = |text: &[u8]| {
            let hash = self.secret.clone().chain_update(salt).chain_update(text).finalize().into_bytes();
            *hash.first_chunk().expect("a hash is longer than an IV")
        };
        self.seal_with(iv, super::USUAL_BYTES, |sealed| packet.encode_into(sealed))
    }

    fn seal_with(
        &self,
        iv: impl FnOnce(&[u8]) -> [u8; IV],
        room: usize,
        plaintext: impl FnOnce(&mut Vec<u8>),
    ) -> Vec<u8> {
        let mut sealed = Vec::with_capacity(IV + TAG + room);
        sealed.extend([0; IV + TAG]);
        plaintext(&mut sealed);
        let (header, text) = sealed.split_at_mut(IV + TAG);
        let iv = iv(text);
        header[..IV].copy_from_slice(&iv);
        let tag =
            self.cipher().seal_in_place_separate_tag(Nonce::assume_unique_for_key(iv), Aad::empty(), text);
        header[IV..].copy_from_slice(tag.expect("a packet is far below the limit of AES-GCM").as_ref());
        sealed
    }

    pub fn open(&self, sealed: &[u8]) -> Option<Vec<u8>> {
        let (iv, rest) = sealed.split_first_chunk::<IV>()?;
        let (tag, ciphertext) = rest.split_first_chunk::<TAG>()?;
        let mut text = [ciphertext, tag].concat();
        self.cipher().open_in_place(Nonce::assume_unique_for_key(*iv), Aad::empty(), &mut text).ok()?;
        text.truncate(ciphertext.len());
        Some(text)
    }

    /// The packet in the data of an ILP packet of this kind, unless it is forged or was meant for another kind.
    pub fn open_packet(&self, kind: Kind, sealed: &[u8]) -> Option<Packet> {
        Packet::decode(&self.open(sealed)?).ok().filter(|packet| packet.kind == kind)
    }

    /// What fulfills the Prepare that carries `sealed`.
    pub fn preimage(&self, sealed: &[u8]) -> [u8; 32] {
        sign(&self.fulfillment, sealed)
    }
}

fn keyed(key: &[u8; 32]) -> Hmac<Sha256> {
    Hmac::new_from_slice(key).expect("HMAC takes a key of any length")
}

fn sign(key: &Hmac<Sha256>, message: &[u8]) -> [u8; 32] {
    key.clone().chain_update(message).finalize().into_bytes().into()
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Keys").finish_non_exhaustive()
    }
}
