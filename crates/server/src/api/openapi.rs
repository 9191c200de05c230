//! The OpenAPI document. It comes from the same declarations as the router, so the two cannot differ.

mod unions;

use std::sync::LazyLock;

use axum::http::StatusCode;
use axum::response::Response;
use tallow_engine::Doubt;
use utoipa::openapi::path::{Operation, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{Content, Info, OpenApi, Ref, RefOr, Required, ResponseBuilder};
use utoipa::{PartialSchema, ToSchema};
use utoipa_axum::routes;

use super::pieces::{in_pieces, to_json};
use super::{ApiError, Routes};

const SCHEME: &str = "token";

pub fn routes() -> Routes {
    Routes::new().routes(routes!(openapi))
}

/// This document. It is the same on every node
#[utoipa::path(get, path = "/v1/openapi.json", security(()), responses((status = OK, body = Object)))]
async fn openapi() -> Response {
    // Building it takes milliseconds, which no stranger may have for the asking.
    static TEXT: LazyLock<Vec<u8>> = LazyLock::new(|| to_json(&for_generators(document())));
    in_pieces(TEXT.as_slice().into(), || ())
}

fn for_generators(document: OpenApi) -> serde_json::Value {
    let mut document = serde_json::json!(document);
    let schemas = document["components"]["schemas"].as_object_mut().expect("the routes have types");
    unions::flatten_events(schemas);
    unions::name_variants(schemas);
    document
}

fn document() -> OpenApi {
    completed(super::routes().into_openapi(), "Tallow node")
}

pub(super) fn completed(mut document: OpenApi, title: &str) -> OpenApi {
    document.info = Info::new(title, env!("CARGO_PKG_VERSION"));
    document.security = Some(vec![SecurityRequirement::new(SCHEME, [""; 0])]);

    // Types that only a query or an error uses are not collected from the routes.
    let mut schemas =
        vec![(ApiError::name().into(), ApiError::schema()), (Doubt::name().into(), Doubt::schema())];
    ApiError::schemas(&mut schemas);
    let components = document.components.get_or_insert_default();
    components.schemas.extend(schemas);
    components.add_security_scheme(SCHEME, SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer)));

    for (path, item) in &mut document.paths.paths {
        for operation in [&mut item.get, &mut item.put, &mut item.post, &mut item.delete, &mut item.options]
            .into_iter()
            .flatten()
        {
            complete(operation, path);
        }
    }
    document
}

/// Adds what all routes have in common: descriptions, the error shape, and a parameter for each `{name}`.
fn complete(operation: &mut Operation, path: &str) {
    for (status, response) in &mut operation.responses.responses {
        if let RefOr::T(response) = response
            && response.description.is_empty()
        {
            response.description =
                status.parse::<StatusCode>().map(|status| status.to_string()).unwrap_or_default();
        }
    }
    let error = Content::new(Some(Ref::from_schema_name(ApiError::name())));
    let refused = ResponseBuilder::new().description("An error").content("application/json", error);
    operation.responses.responses.insert("default".into(), refused.into());
    for name in path.split('/').filter_map(|segment| segment.strip_prefix('{')?.strip_suffix('}')) {
        let parameters = operation.parameters.get_or_insert_default();
        if parameters.iter().any(|it| matches!(it, RefOr::T(it) if it.name == name)) {
            continue;
        }
        let parameter = ParameterBuilder::new().name(name).parameter_in(ParameterIn::Path);
        let parameter = parameter.required(Required::True).schema(Some(String::schema()));
        parameters.push(parameter.build().into());
    }
}
