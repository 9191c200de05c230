//! A route's `{key}` may be left out of the path and given as `?key=`.
//!
//! A key is any text, and proxies decode, merge or refuse the slashes in a path. They leave a query alone.

use axum::http::Uri;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use super::{ApiError, Cause};

/// The lists of an account whose members are named by a key.
const KEYED: [&str; 5] = ["payments", "quotes", "credits", "files", "editions"];

/// The query that names `key`.
pub fn key_query(key: &str) -> String {
    format!("key={}", utf8_percent_encode(key, NON_ALPHANUMERIC))
}

/// The same request with the key in its path, if it has one in its query.
pub(super) fn move_to_path(uri: &Uri) -> Option<Uri> {
    let (keys, others): (Vec<_>, Vec<_>) = uri.query()?.split('&').partition(|pair| pair.starts_with("key="));
    let ([key], (list, rest)) = (keys.as_slice(), split_after_list(uri.path())?) else { return None };
    // Otherwise the path names a key of its own, or the request would only seem to be about this one.
    if !matches!(rest, "" | "/cancel" | "/refresh" | "/abandon" | "/accept" | "/reversal" | "/phases") {
        return None;
    }
    let key: Vec<u8> = percent_decode_str(&key["key=".len()..].replace('+', " ")).collect();
    let key = percent_encoding::percent_encode(&key, NON_ALPHANUMERIC);
    let mark = if others.is_empty() { "" } else { "?" };
    format!("{list}/{key}{rest}{mark}{}", others.join("&")).parse().ok()
}

/// A key that a proxy has split must not pass for one that was never used.
pub(super) async fn no_route(uri: Uri) -> ApiError {
    if split_after_list(uri.path()).is_some() {
        return ApiError::invalid(
            "there is no such route, or a proxy has decoded a slash in the key: give it as ?key= in place of /{key}",
        );
    }
    ApiError::new(Cause::NotFound, "there is no such route: see /v1/openapi.json")
}

fn split_after_list(path: &str) -> Option<(&str, &str)> {
    let (_account, below) = path.strip_prefix("/v1/accounts/")?.split_once('/')?;
    let list = below.split('/').next().filter(|list| KEYED.contains(list))?;
    Some(path.split_at(path.len() - below.len() + list.len()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_in_the_query_goes_to_its_place_in_the_path() {
        let moved = |rest: &str| {
            let uri = move_to_path(&format!("/v1/accounts/a/{rest}").parse().unwrap())?;
            Some(uri.to_string().replace("/v1/accounts/a/", ""))
        };
        assert_eq!(moved("payments?key=may/E+1").unwrap(), "payments/may%2FE%201");
        assert_eq!(
            moved("payments/abandon?doubt=charge&key=a%2B").unwrap(),
            "payments/a%2B/abandon?doubt=charge"
        );
        for unchanged in ["payments?limit=1", "payments/a?key=b", "payments?key=a&key=b", "payouts?key=a"] {
            assert_eq!(moved(unchanged), None, "{unchanged}");
        }
    }
}
