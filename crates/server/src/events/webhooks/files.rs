//! The small files in the folder `webhooks`.

use std::path::Path;
use std::{fs, io};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::config::write_private;

#[derive(Serialize, Deserialize)]
enum Stored<T> {
    #[serde(rename = "1")]
    Version1(T),
}

/// A file that is damaged counts as missing: events then come again, or notices are lost.
pub fn load<T: DeserializeOwned>(path: &Path) -> Option<T> {
    match fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Ok(Stored::Version1(value)) => return Some(value),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => tracing::warn!(%error, "going on without {}", path.display()),
    }
    None
}

/// Says whether it worked. Deliveries go on if not.
pub async fn save(path: &Path, value: impl Serialize + Send + 'static) -> bool {
    let path = path.to_owned();
    let write = move || write_private(&path, serde_json::to_vec(&Stored::Version1(value))?);
    let written = tokio::task::spawn_blocking(write).await;
    written.is_ok_and(|written| written.inspect_err(|error| tracing::error!("{error:#}")).is_ok())
}
