//! HTTP message signatures (RFC 9421) with Ed25519, over the parts of a request that Open Payments names.
//!
//! The `httpsig` crate puts a signature's parameters in an order of its own, and so refuses the official client's. Here
//! `sfv` reads and writes the headers, and keeps their order.

use anyhow::{Context, bail, ensure};
use aws_lc_rs::digest::{self, SHA256, SHA512};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use data_encoding::{BASE64, BASE64URL_NOPAD};
use reqwest::Method;
use reqwest::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE, HeaderMap};
use serde::{Deserialize, Serialize};
use sfv::{BareItem, Dictionary, FieldType, InnerList, ListEntry, Parser};
use tallow_wire::WallTime;

const DIGEST: &str = "content-digest";
const SIGNATURE: &str = "signature";
const SIGNATURE_INPUT: &str = "signature-input";
const MAX_HEADER_BYTES: usize = 1024;
const MAX_COMPONENTS: usize = 16;
/// How far from this node's clock a signature may be dated.
const MAX_SKEW_S: u64 = 300;

/// A public key, as a JSON Web Key.
#[derive(Serialize, Deserialize)]
pub struct Jwk {
    #[serde(default)]
    pub kid: String,
    #[serde(default)]
    alg: String,
    kty: String,
    #[serde(default)]
    crv: String,
    #[serde(default)]
    x: String,
}

pub struct Message<'a> {
    pub method: &'a Method,
    pub url: &'a str,
    pub headers: &'a HeaderMap,
    pub body: &'a [u8],
}

/// A signature that is fresh and covers all that it must. Whose it is remains to be checked.
pub struct Signed {
    pub key_id: String,
    base: Vec<u8>,
    signature: Vec<u8>,
}

impl Jwk {
    pub fn of(key: &Ed25519KeyPair) -> Self {
        Self::named(BASE64URL_NOPAD.encode(key.public_key().as_ref()))
    }

    /// This node's keys are their own ids.
    pub fn named(x: String) -> Self {
        Self { kid: x.clone(), alg: "EdDSA".into(), kty: "OKP".into(), crv: "Ed25519".into(), x }
    }

    pub fn ed25519(&self) -> Option<[u8; 32]> {
        let key = BASE64URL_NOPAD.decode(self.x.as_bytes()).ok()?.try_into().ok();
        key.filter(|_| self.kty == "OKP" && self.crv == "Ed25519")
    }
}

impl Signed {
    pub fn is_by(&self, key: &[u8; 32]) -> bool {
        UnparsedPublicKey::new(&ED25519, key).verify(&self.base, &self.signature).is_ok()
    }
}

impl Message<'_> {
    pub fn signed(&self, now: WallTime) -> anyhow::Result<Signed> {
        let (inputs, signatures) = (self.dictionary(SIGNATURE_INPUT)?, self.dictionary(SIGNATURE)?);
        let Some((label, ListEntry::InnerList(input))) = inputs.first() else {
            bail!("the Signature-Input lists nothing");
        };
        let signature =
            signatures.get(label).and_then(bytes_of).context("the Signature has another label")?;
        let covers = |name| input.items.iter().any(|item| text_of(&item.bare_item) == Some(name));
        if let Some(missing) = self.required().find(|name| !covers(name)) {
            bail!("the signature must cover {missing}");
        }
        let seconds = |name: &str| u64::try_from(input.params.get(name)?.as_integer()?).ok();
        let now_s = now.0 / 1000;
        ensure!(
            seconds("created").is_some_and(|created| created.abs_diff(now_s) <= MAX_SKEW_S),
            "the signature must have been created within {MAX_SKEW_S} s of now"
        );
        ensure!(seconds("expires").is_none_or(|expires| expires >= now_s), "the signature has expired");
        if covers(DIGEST) {
            self.check_digest()?;
        }
        let key_id = input.params.get("keyid").and_then(text_of).unwrap_or_default().into();
        Ok(Signed { key_id, base: self.base(input)?, signature: signature.into() })
    }

    fn required(&self) -> impl Iterator<Item = &'static str> {
        let token = self.headers.contains_key(AUTHORIZATION).then_some("authorization");
        ["@method", "@target-uri"].into_iter().chain(token).chain((!self.body.is_empty()).then_some(DIGEST))
    }

    fn check_digest(&self) -> anyhow::Result<()> {
        let digests = self.dictionary(DIGEST)?;
        let fits = [("sha-512", &SHA512), ("sha-256", &SHA256)].into_iter().any(|(name, algorithm)| {
            digests
                .get(name)
                .and_then(bytes_of)
                .is_some_and(|it| it == digest::digest(algorithm, self.body).as_ref())
        });
        ensure!(fits, "the Content-Digest is not the body's sha-512 or sha-256");
        Ok(())
    }

    /// The bytes that are signed.
    fn base(&self, input: &InnerList) -> anyhow::Result<Vec<u8>> {
        ensure!(input.items.len() <= MAX_COMPONENTS, "the signature covers over {MAX_COMPONENTS} components");
        let mut base = String::new();
        for item in &input.items {
            let name = text_of(&item.bare_item).filter(|_| item.params.is_empty());
            let value = match name.context("a signed component must be a plain name")? {
                "@method" => self.method.as_str(),
                "@target-uri" => self.url,
                name => self.header(name)?,
            };
            base += &format!("{}: {value}\n", item.serialize());
        }
        let parameters = vec![ListEntry::from(input.clone())].serialize().unwrap_or_default();
        Ok(format!("{base}\"@signature-params\": {parameters}").into())
    }

    fn header(&self, name: &str) -> anyhow::Result<&str> {
        let mut values = self.headers.get_all(name).iter();
        let only = values.next().filter(|value| value.len() <= MAX_HEADER_BYTES && values.next().is_none());
        only.and_then(|value| value.to_str().ok()).with_context(|| {
            format!("the request needs one {name:?} header, of at most {MAX_HEADER_BYTES} bytes")
        })
    }

    fn dictionary(&self, name: &str) -> anyhow::Result<Dictionary> {
        Parser::new(self.header(name)?).parse().with_context(|| format!("the {name} header is malformed"))
    }
}

/// Its body, if it has one, is JSON.
pub fn sign(request: &mut reqwest::Request, key: &Ed25519KeyPair, now: WallTime) -> anyhow::Result<()> {
    let body = request.body().and_then(|body| body.as_bytes()).unwrap_or_default().to_vec();
    let mut headers = std::mem::take(request.headers_mut());
    if !body.is_empty() {
        let hash = BASE64.encode(digest::digest(&SHA512, &body).as_ref());
        headers.insert(DIGEST, format!("sha-512=:{hash}:").parse()?);
        headers.insert(CONTENT_LENGTH, body.len().into());
        headers.insert(CONTENT_TYPE, "application/json".parse()?);
    }
    let message =
        Message { method: request.method(), url: request.url().as_str(), headers: &headers, body: &body };
    let of_body = ["content-length", "content-type"].into_iter().filter(|_| !body.is_empty());
    let names: Vec<_> = message.required().chain(of_body).map(|name| format!("\"{name}\"")).collect();
    // Rafiki takes no other label.
    let input = format!("sig1=({});keyid=\"{}\";created={}", names.join(" "), Jwk::of(key).kid, now.0 / 1000);
    let parsed: Dictionary = Parser::new(&input).parse()?;
    let Some((_, ListEntry::InnerList(list))) = parsed.first() else { unreachable!("it was just written") };
    let signature = BASE64.encode(key.sign(&message.base(list)?).as_ref());
    headers.insert(SIGNATURE_INPUT, input.parse()?);
    headers.insert(SIGNATURE, format!("sig1=:{signature}:").parse()?);
    *request.headers_mut() = headers;
    Ok(())
}

fn bytes_of(entry: &ListEntry) -> Option<&[u8]> {
    if let ListEntry::Item(item) = entry { item.bare_item.as_byte_sequence() } else { None }
}

fn text_of(item: &BareItem) -> Option<&str> {
    item.as_string().map(|text| text.as_str())
}

#[cfg(test)]
mod tests {
    use super::*;

    const URL: &str = "https://wallet.example/incoming-payments";
    const NOW: WallTime = WallTime(1_800_000_000_000);

    #[test]
    fn a_signature_holds_only_for_its_own_request_key_and_time() {
        let key = Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap();
        let mut request = reqwest::Request::new(Method::POST, URL.parse().unwrap());
        *request.body_mut() = Some("{}".into());
        request.headers_mut().insert(AUTHORIZATION, "GNAP a".parse().unwrap());
        sign(&mut request, &key, NOW).unwrap();
        let public = Jwk::of(&key).ed25519().unwrap();
        let holds = |message: Message<'_>, now| message.signed(now).is_ok_and(|it| it.is_by(&public));
        let good = || Message { method: &Method::POST, url: URL, headers: request.headers(), body: b"{}" };

        assert!(holds(good(), NOW) && !good().signed(NOW).unwrap().is_by(&[2; 32]));
        assert!(!holds(good(), WallTime(NOW.0 + 301_000)) && !holds(good(), WallTime(NOW.0 - 301_000)));
        assert!(!holds(Message { method: &Method::DELETE, ..good() }, NOW));
        assert!(!holds(Message { url: "https://other.example/incoming-payments", ..good() }, NOW));
        assert!(
            !holds(Message { body: b"[]", ..good() }, NOW) && !holds(Message { body: b"", ..good() }, NOW)
        );
        let mut headers = request.headers().clone();
        headers.insert(AUTHORIZATION, "GNAP b".parse().unwrap());
        assert!(!holds(Message { headers: &headers, ..good() }, NOW));
    }

    #[test]
    fn a_body_or_a_token_cannot_be_added_to_a_signed_request() {
        let mut request = reqwest::Request::new(Method::POST, URL.parse().unwrap());
        sign(&mut request, &Ed25519KeyPair::from_seed_unchecked(&[1; 32]).unwrap(), NOW).unwrap();
        let mut headers = request.headers().clone();
        let is_taken = |headers: &_, body| {
            Message { method: &Method::POST, url: URL, headers, body }.signed(NOW).is_ok()
        };
        assert!(is_taken(&headers, b"") && !is_taken(&headers, b"{}"));
        headers.insert(AUTHORIZATION, "GNAP a".parse().unwrap());
        assert!(!is_taken(&headers, b""));
    }
}
