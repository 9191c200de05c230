//! Large answers. A connection's buffer keeps the size of the largest piece that it was ever given.

use std::convert::Infallible;

use axum::body::{Body, Bytes};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, stream};
use serde::Serialize;

const PIECE: usize = 16 * 1024;

pub fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("our own types have string keys")
}

/// Keeps `held` until the last piece has been taken, or the caller has gone.
pub fn pieces(whole: Bytes, held: impl Send + 'static) -> impl Stream<Item = Bytes> + Send + 'static {
    stream::unfold((whole, held), async |(mut rest, held)| {
        (!rest.is_empty()).then(|| (rest.split_to(PIECE.min(rest.len())), (rest, held)))
    })
}

pub fn in_pieces(json: Bytes, held: impl Send + 'static) -> Response {
    let length = [(header::CONTENT_LENGTH, json.len())];
    let body = Body::from_stream(pieces(json, held).map(Ok::<_, Infallible>));
    ([(header::CONTENT_TYPE, "application/json")], length, body).into_response()
}
