//! Tells the engine who asks, so that no route has to remember to.
//!
//! A guard notes whose token it has admitted, and every request that the handler then makes says so. Any other, such as
//! one from a task that the handler has started, counts as the read token's and so changes nothing.

use std::cell::Cell;

use axum::extract;
use axum::middleware::Next;
use axum::response::Response;
use tallow_engine::{Proviso, Request};
use tallow_money::Name;
use tallow_oversight::Caller;
use tallow_wire::TokenHash;

#[derive(Clone, Copy)]
pub enum Asker {
    Unknown,
    /// The process itself.
    Trusted,
    /// An account's owner on its own routes, with its token. No role or policy binds it.
    Owner(Name, TokenHash),
    Operator(Caller),
}

tokio::task_local!(static ASKER: Cell<Asker>);

impl Asker {
    pub fn present() -> Self {
        ASKER.try_with(Cell::get).unwrap_or(Self::Unknown)
    }

    pub fn does<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        ASKER.scope(Cell::new(self), work)
    }

    /// An operator's token stays that, even if it has been made an account's too.
    pub fn note(self) {
        if !matches!(Self::present(), Self::Operator(_)) {
            _ = ASKER.try_with(|asker| asker.set(self));
        }
    }
}

pub async fn begin(request: extract::Request, next: Next) -> Response {
    Asker::Unknown.does(next.run(request)).await
}

pub fn signed(request: Request) -> Request {
    match (Asker::present(), request) {
        (Asker::Trusted, request) | (_, request @ Request::By(..)) => request,
        (Asker::Owner(account, token), request) => request.provided(Proviso::Token(account, token)),
        (Asker::Unknown, request) => Request::By(Caller::Reader, request.into()),
        (Asker::Operator(caller), request) => Request::By(caller, request.into()),
    }
}
