//! The small files in which webhooks keep their place.

use std::path::Path;
use std::{fs, io};

use anyhow::Context;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::config::write_private;

#[derive(Serialize, Deserialize)]
enum Stored<T> {
    #[serde(rename = "1")]
    Version1(T),
}

pub fn load<T: DeserializeOwned>(path: &Path) -> anyhow::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let Stored::Version1(value) = serde_json::from_slice(&bytes)
        .with_context(|| format!("{} is damaged: delete it to go on without it", path.display()))?;
    Ok(Some(value))
}

/// Says whether it worked. Deliveries go on if not.
pub async fn save(path: &Path, value: impl Serialize + Send + 'static) -> bool {
    let path = path.to_owned();
    let write = move || write_private(&path, serde_json::to_vec(&Stored::Version1(value))?);
    let written = tokio::task::spawn_blocking(write).await;
    written.is_ok_and(|written| written.inspect_err(|error| tracing::error!("{error:#}")).is_ok())
}
