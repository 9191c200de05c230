//! Pages of the lists that the engine keeps in memory. Callers see a cursor only as text.

use data_encoding::BASE64URL_NOPAD;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallow_wire::{decode, encode};
use utoipa::IntoParams;

use super::ApiError;
use super::extract::page_size;

pub const MAX_PAGE: usize = 1000;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Paging {
    /// The `next` of the page before.
    after: Option<String>,
    /// From 1 to 1,000. Defaults to 100.
    limit: Option<usize>,
}

impl Paging {
    pub fn after<T: DeserializeOwned>(&self) -> Result<Option<T>, ApiError> {
        let read = |text: &String| {
            read_cursor(text).ok_or_else(|| ApiError::invalid("after is not the next of an earlier page"))
        };
        self.after.as_ref().map(read).transpose()
    }

    pub fn limit(&self) -> Result<usize, ApiError> {
        page_size(self.limit, MAX_PAGE)
    }
}

pub fn cursor_text(cursor: &impl Serialize) -> String {
    BASE64URL_NOPAD.encode(&encode(cursor))
}

pub fn read_cursor<T: DeserializeOwned>(text: &str) -> Option<T> {
    decode(&BASE64URL_NOPAD.decode(text.as_bytes()).ok()?).ok()
}
