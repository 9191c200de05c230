//! Many payments in one request: a line in for each, and a line out as each ends.
//!
//! Both directions stream, so the request may be a file or may stay open for days. Whatever is ready
//! goes to the engine in one hand-over and to the client in one write.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, BodyDataStream};
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use futures_util::StreamExt;
use futures_util::stream::{self, FuturesUnordered};
use serde::{Deserialize, Serialize};
use tallow_engine::{Payment, Refusal, Reply, Request};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::auth::Customer;
use super::extract::{Query, parse_json};
use super::lines::{Lines, write_line};
use super::payments::Wait;
use super::{Api, ApiError, Cause, NewPayment, Problem, Routes, Shared};
use crate::Labelled;

pub const NDJSON: &str = "application/x-ndjson";
const LONGEST_LINE: usize = 8 * 1024;
/// Payments of one request that may be without an outcome. Beyond this, its lines wait to be read.
const MOST_OPEN: usize = 65_536;
/// The most lines for one hand-over, and about the most bytes for one write.
const LINES_AT_ONCE: usize = 1024;
const BYTES_AT_ONCE: usize = 256 * 1024;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(batch))
}

/// What became of one line: a payment, or the reason why there is none.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    /// Counts the request's lines from 0, blank ones included.
    pub line: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payment: Option<Payment>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

struct Batch {
    api: Arc<Api>,
    sender: Customer,
    wait: Duration,
    /// `None` once nothing more will be read.
    input: Option<BodyDataStream>,
    lines: Lines,
    next_line: u64,
    /// Payments that the engine has, by line.
    open: FuturesUnordered<Labelled<u64, Result<Reply, Refusal>>>,
    output: Vec<u8>,
}

impl Batch {
    fn poll_output(&mut self, cx: &mut Context<'_>) -> Poll<Option<Vec<u8>>> {
        while self.has_room() && (self.submit_lines() || self.read_more(cx)) {}
        while self.output.len() < BYTES_AT_ONCE
            && let Poll::Ready(Some((line, reply))) = self.open.poll_next_unpin(cx)
        {
            match reply {
                Ok(Ok(Reply::Payment(payment))) => {
                    write_line(&mut self.output, &Outcome { line, payment: Some(*payment), error: None });
                }
                Ok(Ok(other)) => unreachable!("expected Reply::Payment, got {other:?}"),
                Ok(Err(refusal)) => self.refuse(line, refusal.into()),
                Err(unavailable) => self.refuse(line, unavailable.into()),
            }
        }
        if !self.output.is_empty() {
            Poll::Ready(Some(std::mem::take(&mut self.output)))
        } else if self.input.is_none() && self.open.is_empty() {
            Poll::Ready(None)
        } else {
            Poll::Pending
        }
    }

    fn has_room(&self) -> bool {
        self.open.len() < MOST_OPEN && self.output.len() < BYTES_AT_ONCE
    }

    /// Called when no whole line is waiting. Says whether there may be one now.
    fn read_more(&mut self, cx: &mut Context<'_>) -> bool {
        if self.lines.waiting() > LONGEST_LINE {
            self.stop_reading(line_too_long());
        }
        let Some(Poll::Ready(chunk)) = self.input.as_mut().map(|input| input.poll_next_unpin(cx)) else {
            return false;
        };
        match (self.sender.renew(&self.api), chunk) {
            (Ok(()), Some(Ok(chunk))) => self.lines.push(&chunk),
            (Ok(()), None) => {
                self.lines.push(b"\n");
                self.input = None;
            }
            (Ok(()), Some(Err(broken))) => self.stop_reading(ApiError::invalid(broken)),
            (Err(revoked), _) => self.stop_reading(revoked),
        }
        true
    }

    fn stop_reading(&mut self, why: ApiError) {
        (self.input, self.lines) = (None, Lines::default());
        self.refuse(self.next_line, why);
    }

    /// Says whether there were any.
    fn submit_lines(&mut self) -> bool {
        let first = self.next_line;
        let (mut numbers, mut requests) = (Vec::new(), Vec::new());
        for line in (first..).take(LINES_AT_ONCE) {
            let Some(text) = self.lines.pop() else { break };
            self.next_line += 1;
            match self.request(text.trim_ascii()) {
                Ok(Some(request)) => {
                    numbers.push(line);
                    requests.push(request);
                }
                Ok(None) => {}
                Err(error) => self.refuse(line, error),
            }
        }
        if !requests.is_empty() {
            match self.api.node.submit(requests) {
                Ok(replies) => {
                    self.open
                        .extend(numbers.into_iter().zip(replies).map(|(line, reply)| reply.labelled(line)));
                }
                Err(why) => numbers.into_iter().for_each(|line| self.refuse(line, why.into())),
            }
        }
        self.next_line > first
    }

    fn request(&self, text: &[u8]) -> Result<Option<Request>, ApiError> {
        match text.len() {
            0 => Ok(None),
            1..=LONGEST_LINE => {
                parse_json::<NewPayment>(text)?.into_request(&self.api, &self.sender, self.wait).map(Some)
            }
            _ => Err(line_too_long()),
        }
    }

    fn refuse(&mut self, line: u64, ApiError { error }: ApiError) {
        write_line(&mut self.output, &Outcome { line, payment: None, error: Some(error) });
    }
}

fn line_too_long() -> ApiError {
    ApiError::new(Cause::TooLarge, format!("a line is over {LONGEST_LINE} bytes"))
}

/// Make many payments, one JSON object to a line
///
/// Each line has its own key and its own outcome. Outcomes come in the order in which payments end, while
/// the request is still being sent.
#[utoipa::path(
    post,
    path = "/v1/accounts/{account}/batches",
    params(Wait),
    request_body(content = NewPayment, content_type = "application/x-ndjson"),
    responses((status = OK, body = Outcome, content_type = "application/x-ndjson")),
)]
async fn batch(
    sender: Customer,
    State(api): Shared,
    Query(wait): Query<Wait>,
    body: Body,
) -> Result<impl IntoResponse, ApiError> {
    let mut batch = Batch {
        api,
        sender,
        wait: wait.duration()?,
        input: Some(body.into_data_stream()),
        lines: Lines::default(),
        next_line: 0,
        open: FuturesUnordered::new(),
        output: Vec::new(),
    };
    // A client that sent `Expect: 100-continue` is told to go on only if the body is read before the answer starts.
    std::future::poll_fn(|cx| Poll::Ready(batch.read_more(cx))).await;
    tokio::task::yield_now().await;
    let outcomes = stream::poll_fn(move |cx| batch.poll_output(cx)).map(Ok::<_, Infallible>);
    Ok(([(header::CONTENT_TYPE, NDJSON)], Body::from_stream(outcomes)))
}
