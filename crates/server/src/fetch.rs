//! What the node's own HTTP requests have in common.

use anyhow::ensure;
use reqwest::{ClientBuilder, Response, redirect};

/// Requests go only where they were told to: through no proxy, and after no redirect.
pub fn client_builder() -> ClientBuilder {
    reqwest::Client::builder().no_proxy().redirect(redirect::Policy::none())
}

pub async fn read_up_to(mut response: Response, limit: usize) -> anyhow::Result<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(reqwest::Error::without_url)? {
        body.extend_from_slice(&chunk);
        ensure!(body.len() <= limit, "the response is over {limit} bytes");
    }
    Ok(body)
}
