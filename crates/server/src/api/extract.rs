//! The parts of a request, read within limits and refused in the API's own error shape.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::StreamExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tallow_engine::{self as engine, Change, Proviso, Seen};
use utoipa::IntoParams;

use super::{ApiError, Cause};

pub const MAX_BODY: usize = 64 * 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Json<T>(pub T);
pub struct Path<T>(pub T);
pub struct Query<T>(pub T);
/// The `Idempotency-Key` header.
pub struct KeyHeader(Option<String>);

pub async fn read_body(body: Body) -> Result<Bytes, ApiError> {
    read_body_up_to(body, MAX_BODY).await
}

pub async fn read_body_up_to(body: Body, limit: usize) -> Result<Bytes, ApiError> {
    let read = async {
        let (mut chunks, mut whole) = (body.into_data_stream(), Vec::new());
        while let Some(chunk) = chunks.next().await {
            whole.extend_from_slice(&chunk.map_err(ApiError::invalid)?);
            if whole.len() > limit {
                return Err(ApiError::new(Cause::TooLarge, format!("the body is over {limit} bytes")));
            }
        }
        Ok(whole.into())
    };
    let late = |_| ApiError::new(Cause::TooSlow, format!("the body took over {BODY_TIMEOUT:?} to arrive"));
    tokio::time::timeout(BODY_TIMEOUT, read).await.map_err(late)?
}

/// An error names the field at fault.
pub fn parse_json<T: DeserializeOwned>(text: &[u8]) -> Result<T, ApiError> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    serde_json::from_slice(text).map_err(|plain| {
        if text.trim_ascii().is_empty() {
            return ApiError::invalid("this route needs a JSON body: see /v1/openapi.json");
        }
        // Tracking the path costs time, so only bad input pays for it.
        let tracked =
            serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(text));
        tracked.err().map_or_else(|| ApiError::invalid(plain), ApiError::invalid)
    })
}

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Json<T> {
    type Rejection = ApiError;
    async fn from_request(request: Request, _: &S) -> Result<Self, ApiError> {
        parse_json(&read_body(request.into_body()).await?).map(Self)
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        axum::Json(self.0).into_response()
    }
}

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;
    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(ApiError::invalid)
    }
}

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        axum::extract::Query::try_from_uri(&parts.uri).map(|query| Self(query.0)).map_err(ApiError::invalid)
    }
}

impl<S: Sync> FromRequestParts<S> for KeyHeader {
    type Rejection = ApiError;
    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let key = parts.headers.get("idempotency-key").map(|key| String::from_utf8(key.as_bytes().into()));
        key.transpose().map(Self).map_err(|_| ApiError::invalid("the Idempotency-Key header is not UTF-8"))
    }
}

impl KeyHeader {
    /// A request that moves money names its key in the header, in the body, or the same in both.
    pub fn or_field(self, field: String) -> Result<String, ApiError> {
        match self.0 {
            Some(header) if field.is_empty() || field == header => Ok(header),
            Some(_) => Err(ApiError::invalid("the Idempotency-Key header and the key field differ")),
            None if field.is_empty() => {
                Err(ApiError::invalid("give an Idempotency-Key header or a key field"))
            }
            None => Ok(field),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Was {
    /// What this changes, as it was read, in JSON, or `null` for none. If it is now neither that nor what is asked for,
    /// the request is refused with `changed`. A freeze or a screening is never refused so.
    pub was: Option<String>,
}

impl Was {
    pub fn value<T: DeserializeOwned>(self) -> Result<Option<T>, ApiError> {
        let parsed = self.was.as_deref().map(serde_json::from_str).transpose();
        parsed.map_err(|error| ApiError::invalid(format!("was: {error}")))
    }

    pub fn guard<T: DeserializeOwned>(
        self,
        request: impl Into<engine::Request>,
        seen: impl FnOnce(T) -> Seen,
    ) -> Result<engine::Request, ApiError> {
        let proviso = self.value()?.map(|was| Proviso::Seen(seen(was).into()));
        Ok(proviso.into_iter().fold(request.into(), engine::Request::provided))
    }

    pub fn change<T: DeserializeOwned>(
        self,
        entry: impl Fn(T) -> Change,
        new: T,
    ) -> Result<engine::Request, ApiError> {
        self.guard(engine::Request::Change(entry(new)), |was| Seen::Setting(entry(was)))
    }
}

/// The `limit` of a list's query.
pub fn page_size(limit: Option<usize>, max: usize) -> Result<usize, ApiError> {
    const DEFAULT: usize = 100;
    let limit = Some(limit.unwrap_or(DEFAULT)).filter(|limit| (1..=max).contains(limit));
    limit.ok_or_else(|| ApiError::invalid(format!("limit must be from 1 to {max}")))
}
