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

/// Keeps `per_piece` until the last piece has been taken, or the caller has gone.
pub fn pieces(
    whole: Bytes,
    per_piece: impl Fn() + Send + 'static,
) -> impl Stream<Item = Bytes> + Send + 'static {
    stream::unfold((whole, per_piece), async |(mut rest, per_piece)| {
        per_piece();
        (!rest.is_empty()).then(|| (rest.split_to(PIECE.min(rest.len())), (rest, per_piece)))
    })
}

pub fn in_pieces(json: Bytes, per_piece: impl Fn() + Send + 'static) -> Response {
    let length = [(header::CONTENT_LENGTH, json.len())];
    let body = Body::from_stream(pieces(json, per_piece).map(Ok::<_, Infallible>));
    ([(header::CONTENT_TYPE, "application/json")], length, body).into_response()
}
