//! Where a node or a hub keeps its backup.

use std::fmt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::is_http_url;

const S3: &str = "s3://";

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupConfig {
    /// A folder, or `s3://BUCKET/PREFIX`.
    pub store: String,
    /// For any S3 but Amazon's.
    pub endpoint: Option<String>,
    pub region: Option<String>,
    pub access_key_id: Option<String>,
    pub secret_access_key: Option<String>,
}

impl BackupConfig {
    /// The bucket and the prefix, unless the store is a folder.
    pub fn s3(&self) -> Option<(&str, &str)> {
        self.store.strip_prefix(S3).map(|rest| rest.split_once('/').unwrap_or((rest, "")))
    }

    pub fn is_same_store(&self, other: &Self) -> bool {
        (&self.store, &self.endpoint) == (&other.store, &other.endpoint)
    }

    /// A stored format, which is the same for [the same store](Self::is_same_store).
    pub(crate) fn store_number(&self) -> u32 {
        let hash = tallow_wire::sha256(&tallow_wire::encode(&(&self.store, &self.endpoint)));
        u32::from_le_bytes(*hash.first_chunk().expect("32 bytes hold 4"))
    }

    /// The key that is wrong, and why.
    pub fn fault(&self) -> Option<(&'static str, &'static str)> {
        let Self { store, endpoint, region, access_key_id, secret_access_key } = self;
        let is_word = |text: &str| {
            !text.is_empty()
                && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
        };
        let is_key = |key: &Option<String>| {
            key.as_ref().is_some_and(|key| !key.is_empty() && key.bytes().all(|byte| byte.is_ascii_graphic()))
        };
        let is_plain_url = |url: &String| {
            is_http_url(url)
                && url.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._:/[]".contains(&byte))
        };
        Some(match self.s3() {
            None if store.is_empty() || store.contains("://") => {
                ("store", "it is a folder, or s3://BUCKET/PREFIX")
            }
            None if [endpoint, region, access_key_id, secret_access_key].into_iter().any(Option::is_some) => {
                ("store", "a folder takes no endpoint, region or access key: write a bucket as s3://BUCKET")
            }
            Some((bucket, _)) if !is_word(bucket) => {
                ("store", "a bucket's name has only letters, digits and - . _")
            }
            Some(_) if !endpoint.iter().all(is_plain_url) => ("endpoint", "write it as https://HOST:PORT"),
            Some(_) if !region.as_deref().is_none_or(is_word) => ("region", "it is a word such as eu-west-1"),
            Some(_) if !is_key(access_key_id) => {
                ("access_key_id", "S3 needs an access key's id, without spaces")
            }
            Some(_) if !is_key(secret_access_key) => {
                ("secret_access_key", "S3 needs an access key's secret, without spaces")
            }
            _ => return None,
        })
    }

    pub(super) fn anchor(&mut self, folder: &Path) {
        if self.s3().is_none() {
            self.store = folder.join(&self.store).display().to_string();
        }
    }
}

/// It leaves the secret out.
impl fmt::Debug for BackupConfig {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("BackupConfig").field("store", &self.store).finish_non_exhaustive()
    }
}
