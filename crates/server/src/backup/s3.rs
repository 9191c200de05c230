//! The four calls to S3. `object_store` only signs them, since its client takes any 404 for absence and any page for a
//! listing, and fails a whole listing at one odd name.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use data_encoding::BASE64;
use md5::{Digest, Md5};
use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::{HttpRequest, HttpRequestBody};
use object_store::path::Path;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Client, RequestBuilder, Response, StatusCode};
use serde::Deserialize;
use tallow_journal::backup::{Bucket, Ends};
use tallow_wire::sha256;
use tokio::time::{Instant, sleep};

use super::store::{MAX_NAMES, MAX_OBJECT_BYTES, failure, in_time};
use crate::config::BackupConfig;
use crate::fetch::{Trust, client_builder_with, read_up_to};

const IN_QUERY: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
const IN_PATH: &AsciiSet = &IN_QUERY.remove(b'/');
/// The waits before each further try. S3 expects its clients to repeat what it fails.
const RETRIES_MS: [u64; 3] = [100, 200, 400];
const MAX_PAGE_BYTES: usize = 8 << 20;
/// SeaweedFS ends a listing at a page that deleted names have used up, and takes any length. Other stores may refuse it.
const LONG_PAGES: &str = "&max-keys=65000";
const MAX_PAGES: usize = 10_000;
const MAX_NAME_BYTES: usize = 255;
const LONGEST_LISTING: Duration = Duration::from_secs(300);
/// An answer that states no length has the time for this much.
const USUAL_OBJECT_BYTES: u64 = 8 << 20;

pub struct S3 {
    client: Client,
    credential: AwsCredential,
    region: String,
    /// Of the bucket.
    url: String,
    prefix: Path,
}

/// By its root element.
#[derive(Deserialize)]
enum Document {
    ListBucketResult(Page),
    Error(Reason),
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    contents: Vec<Listed>,
    is_truncated: bool,
    next_continuation_token: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Listed {
    key: String,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Reason {
    code: String,
    message: String,
}

impl S3 {
    pub fn new(config: &BackupConfig, bucket: &str, prefix: Path) -> anyhow::Result<Self> {
        let key = config.access_key_id.clone().zip(config.secret_access_key.clone());
        let (key_id, secret_key) = key.context("S3 needs an access key")?;
        let region = config.region.clone().unwrap_or("us-east-1".into());
        let endpoint = config.endpoint.clone().unwrap_or(format!("https://s3.{region}.amazonaws.com"));
        Ok(Self {
            client: client_builder_with(Trust::system()).build()?,
            credential: AwsCredential { key_id, secret_key, token: None },
            region,
            url: format!("{}/{bucket}", endpoint.trim_end_matches('/')),
            prefix,
        })
    }

    fn url_of(&self, name: &str) -> String {
        format!("{}/{}/{name}", self.url, utf8_percent_encode(self.prefix.as_ref(), IN_PATH))
    }

    async fn send_once(&self, request: &RequestBuilder, body: &Bytes) -> anyhow::Result<Response> {
        let mut request = request.try_clone().context("its body is a stream")?.build()?;
        let mut signed = HttpRequest::new(HttpRequestBody::empty());
        *signed.method_mut() = request.method().clone();
        *signed.uri_mut() = request.url().as_str().parse()?;
        *signed.headers_mut() = request.headers().clone();
        AwsAuthorizer::new(&self.credential, "s3", &self.region)
            .try_authorize(&mut signed, Some(&sha256(body)))?;
        *request.headers_mut() = signed.into_parts().0.headers;
        Ok(self.client.execute(request).await.map_err(reqwest::Error::without_url)?)
    }

    /// `body` is the request's.
    async fn send(&self, request: RequestBuilder, body: Bytes) -> io::Result<Response> {
        let may_pass =
            |status: StatusCode| status.is_server_error() || matches!(status.as_u16(), 408 | 409 | 429);
        let tries = async {
            for wait in RETRIES_MS {
                match self.send_once(&request, &body).await {
                    Ok(answer) if !may_pass(answer.status()) => return Ok(answer),
                    _ => sleep(Duration::from_millis(wait)).await,
                }
            }
            self.send_once(&request, &body).await.with_context(|| format!("no answer from {}", self.url))
        };
        in_time(body.len() as u64, tries).await?.map_err(failure)
    }

    async fn list_pages(&self, folder: &str, after: &str, length: &str) -> io::Result<Vec<String>> {
        let (prefix, give_up) = (format!("{}/{folder}/", self.prefix), Instant::now() + LONGEST_LISTING);
        let mut place = ("start-after", format!("{}/{after}", self.prefix));
        let (mut names, mut tokens) = (BTreeSet::new(), BTreeSet::new());
        loop {
            let Page { contents, is_truncated, next_continuation_token: token } =
                self.page(&prefix, length, &place).await?;
            let listed = contents.iter().filter_map(|it| it.key.strip_prefix(&prefix));
            let own = listed.filter(|name| name.len() <= MAX_NAME_BYTES && !name.contains('/'));
            names.extend(own.map(|name| format!("{folder}/{name}")));
            if token.is_empty() && !is_truncated {
                return Ok(Vec::from_iter(names));
            }
            let goes_on = !token.is_empty() && tokens.insert(sha256(token.as_bytes()));
            if !goes_on || tokens.len() >= MAX_PAGES || names.len() > MAX_NAMES || Instant::now() >= give_up {
                return Err(io::Error::other(format!("its listing of {folder}/ does not come to an end")));
            }
            place = ("continuation-token", token);
        }
    }

    async fn page(&self, prefix: &str, length: &str, (from, place): &(&str, String)) -> io::Result<Page> {
        let [prefix, place] = [prefix, place].map(|it| utf8_percent_encode(it, IN_QUERY));
        let url = format!("{}?list-type=2{length}&prefix={prefix}&{from}={place}", self.url);
        let answer = self.send(self.client.get(url), Bytes::new()).await?;
        let (status, text) = (answer.status(), text_of(answer).await?);
        match quick_xml::de::from_str(&text) {
            Ok(Document::ListBucketResult(page)) if status == StatusCode::OK => Ok(page),
            _ => Err(refusal(status, &text)),
        }
    }
}

async fn text_of(answer: Response) -> io::Result<String> {
    let bytes = in_time(0, read_up_to(answer, MAX_PAGE_BYTES)).await?.map_err(failure)?;
    Ok(String::from_utf8_lossy(&bytes).into())
}

fn refusal(status: StatusCode, text: &str) -> io::Error {
    failure(match quick_xml::de::from_str(text) {
        Ok(Document::Error(Reason { code, message })) => {
            anyhow::anyhow!("it answers {status}: {code} {message}")
        }
        _ => anyhow::anyhow!("it answers {status}, and not as S3 would: {text}"),
    })
}

/// Fails unless the store itself says that it has no such object. A gateway's 404 has a page of its own.
async fn expect_absence(answer: Response) -> io::Result<()> {
    let (status, text) = (answer.status(), text_of(answer).await?);
    let says_so = matches!(quick_xml::de::from_str(&text), Ok(Document::Error(it)) if it.code == "NoSuchKey");
    if status == StatusCode::NOT_FOUND && (says_so || text.is_empty()) {
        Ok(())
    } else {
        Err(refusal(status, &text))
    }
}

impl Bucket for S3 {
    async fn list(&self, folder: &str, after: &str) -> io::Result<Vec<String>> {
        let names = self.list_pages(folder, after, "").await?;
        if names.contains(&Ends::name_in(folder)) {
            return Ok(names);
        }
        Ok(self.list_pages(folder, after, LONG_PAGES).await.unwrap_or(names))
    }

    async fn get(&self, name: &str, range: Option<Range<u64>>) -> io::Result<Option<Bytes>> {
        let mut request = self.client.get(self.url_of(name));
        if let Some(Range { start, end }) = range {
            request = request.header("range", format!("bytes={start}-{}", end - 1));
        }
        let answer = self.send(request, Bytes::new()).await?;
        let wanted = match answer.status() {
            StatusCode::OK => range.unwrap_or(0..u64::MAX),
            StatusCode::PARTIAL_CONTENT => 0..u64::MAX,
            StatusCode::RANGE_NOT_SATISFIABLE => return Ok(Some(Bytes::new())),
            _ => return expect_absence(answer).await.map(|()| None),
        };
        let length = answer.content_length().unwrap_or(USUAL_OBJECT_BYTES);
        if length > MAX_OBJECT_BYTES {
            return Ok(Some(Bytes::new()));
        }
        let bytes = in_time(length, read_up_to(answer, MAX_OBJECT_BYTES as usize)).await?.map_err(failure)?;
        let [start, end] = [wanted.start, wanted.end].map(|it| bytes.len().min(it as usize));
        Ok(Some(Bytes::from(bytes).slice(start..end)))
    }

    async fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        // A bucket with an Object Lock takes nothing without a checksum.
        let checksum = BASE64.encode(&Md5::digest(&bytes));
        let request =
            self.client.put(self.url_of(name)).header("if-none-match", "*").header("content-md5", checksum);
        let answer = self.send(request.body(bytes.clone()), bytes).await?;
        match answer.status() {
            StatusCode::PRECONDITION_FAILED | StatusCode::NOT_MODIFIED => Ok(()),
            status if status.is_success() => Ok(()),
            status => Err(refusal(status, &text_of(answer).await?)),
        }
    }

    async fn delete(&self, name: &str) -> io::Result<()> {
        let answer = self.send(self.client.delete(self.url_of(name)), Bytes::new()).await?;
        if answer.status().is_success() { Ok(()) } else { expect_absence(answer).await }
    }
}
