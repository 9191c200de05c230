//! Refuses a body or a query that its route would not read, since a refund "of 5" must not refund everything, nor
//! the books "until May" be today's.

use std::collections::HashMap;
use std::sync::Arc;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::Method;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use serde::Deserialize;
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{OpenApi, RefOr};

use super::extract::{parse_json, read_body_up_to};
use super::{Api, ApiError, Routes};

/// Room for `null` or `{}`, however they are spaced.
const MAX_EMPTY_BODY: usize = 256;

/// Other people's wallets ask these, and may add what they like.
const POINTERS: [&str; 2] = ["/pay/{account}", "/.well-known/pay"];

/// By path, what each route reads.
pub struct Inputs(HashMap<String, Vec<(Method, Reads)>>);

#[derive(Clone, Copy)]
struct Reads {
    body: bool,
    query: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NoFields {}

impl Inputs {
    pub fn of(routes: &OpenApi) -> Arc<Self> {
        let own = routes.paths.paths.iter().filter(|(path, _)| !POINTERS.contains(&path.as_str()));
        let paths = own.map(|(path, item)| {
            let methods = [
                (Method::GET, &item.get),
                (Method::HEAD, &item.get),
                (Method::POST, &item.post),
                (Method::PUT, &item.put),
                (Method::DELETE, &item.delete),
            ];
            let reads =
                methods.into_iter().filter_map(|(method, it)| Some((method, Reads::of(it.as_ref()?))));
            (path.clone(), reads.collect())
        });
        Arc::new(Self(paths.collect()))
    }
}

impl Reads {
    fn of(operation: &Operation) -> Self {
        let mut parameters = operation.parameters.iter().flatten();
        let query = parameters.any(|it| matches!(it, RefOr::T(it) if it.parameter_in == ParameterIn::Query));
        Self { body: operation.request_body.is_some(), query }
    }
}

pub fn strict(routes: Routes) -> Router<Arc<Api>> {
    let (router, described) = routes.split_for_parts();
    router.route_layer(from_fn_with_state(Inputs::of(&described), refuse))
}

pub async fn refuse(
    State(inputs): State<Arc<Inputs>>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let mut routes = inputs.0.get(path.as_str()).into_iter().flatten();
    if let Some((_, reads)) = routes.find(|(method, _)| method == request.method()) {
        if !reads.query && request.uri().query().is_some_and(|query| !query.is_empty()) {
            return Err(ApiError::invalid("this route takes no query"));
        }
        if !reads.body {
            let body = read_body_up_to(std::mem::take(request.body_mut()), MAX_EMPTY_BODY).await;
            let is_empty =
                |text: &[u8]| text.trim_ascii().is_empty() || parse_json::<Option<NoFields>>(text).is_ok();
            if !body.is_ok_and(|text| is_empty(&text)) {
                return Err(ApiError::invalid("this route takes no body: see /v1/openapi.json"));
            }
        }
    }
    Ok(next.run(request).await)
}
