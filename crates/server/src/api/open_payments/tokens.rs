//! Access tokens. Each holds its whole grant under a seal, so giving one stores nothing, and it outlives a restart.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use data_encoding::BASE64URL_NOPAD;
use serde::{Deserialize, Serialize};
use tallow_engine::business::{Id, Opener};
use tallow_ilp::stream::Keys;
use tallow_money::Name;
use tallow_wire::{SecretKey, WallTime, decode, encode, sha256};

use super::{Cause, Failure};
use crate::clock::wall_time;
use crate::config::random_bytes;

const LIFETIME: Duration = Duration::from_secs(3600);
const MAX_REVOKED: usize = 65_536;
const SWEEP_EVERY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Action {
    Create,
    Complete,
    Read,
    ReadAll,
    List,
    ListAll,
}

#[derive(Serialize, Deserialize)]
pub struct Grant {
    pub id: [u8; 16],
    /// Differs for each token of the grant.
    pub token_id: [u8; 16],
    /// Every request with the token must be signed by it.
    pub key: [u8; 32],
    /// What may be done, for one account or for any.
    pub access: Vec<(Option<Name>, Vec<Action>)>,
    pub expires_at: WallTime,
}

pub struct Tokens {
    keys: Keys,
    revoked: Mutex<Revoked>,
}

/// Only in memory: whoever could use a revoked token has the client's key, and can ask for another.
struct Revoked {
    until: HashMap<[u8; 16], WallTime>,
    swept_at: WallTime,
}

impl Grant {
    pub fn new(key: [u8; 32], access: Vec<(Option<Name>, Vec<Action>)>) -> Self {
        Self { id: random_bytes(), token_id: random_bytes(), key, access, expires_at: wall_time() + LIFETIME }
    }

    pub fn client(&self) -> Id {
        Opener::client_id(*sha256(&self.key).first_chunk().expect("32 bytes hold 12"))
    }

    pub fn allows(&self, account: Name, action: Action) -> bool {
        self.access
            .iter()
            .any(|(only, actions)| only.is_none_or(|it| it == account) && actions.contains(&action))
    }
}

impl Tokens {
    pub fn new(key: &SecretKey) -> Self {
        let revoked = Revoked { until: HashMap::new(), swept_at: WallTime(0) }.into();
        Self { keys: Keys::new(&key.derive("open payments tokens")), revoked }
    }

    pub fn seal(&self, grant: &Grant) -> String {
        BASE64URL_NOPAD.encode(&self.keys.seal(random_bytes(), &encode(grant)))
    }

    pub fn open(&self, token: &str) -> Option<Grant> {
        let grant: Grant = decode(&self.keys.open(&BASE64URL_NOPAD.decode(token.as_bytes()).ok()?)?).ok()?;
        let is_revoked = [grant.id, grant.token_id].iter().any(|id| self.revoked().until.contains_key(id));
        (!is_revoked && wall_time() < grant.expires_at).then_some(grant)
    }

    /// `id` is the grant's, or one token's.
    pub(super) fn revoke(&self, id: [u8; 16], until: WallTime) -> Result<(), Failure> {
        let (now, mut revoked) = (wall_time(), self.revoked());
        if now >= revoked.swept_at + SWEEP_EVERY {
            revoked.until.retain(|_, until| now < *until);
            revoked.swept_at = now;
        }
        if revoked.until.len() >= MAX_REVOKED {
            return Err(Failure::new(Cause::Busy, "too many tokens have been revoked within the hour"));
        }
        revoked.until.insert(id, until);
        Ok(())
    }

    fn revoked(&self) -> MutexGuard<'_, Revoked> {
        self.revoked.lock().expect("a panic ends the process")
    }
}
