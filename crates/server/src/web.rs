//! Pages that are built into the binary. They hold no data: their scripts ask the API for it, with a token.

use axum::Router;
use axum::http::header;
use axum::response::Redirect;
use axum::routing::get;

/// Nothing inline runs, nothing is fetched from elsewhere, and no string can become markup in the DOM.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; \
                      base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'; trusted-types 'none'";

#[derive(Clone, Copy)]
pub struct Asset {
    pub name: &'static str,
    pub text: &'static str,
}

/// A file in the calling crate's `web` folder.
#[macro_export]
macro_rules! asset {
    ($name:literal) => {
        $crate::web::Asset {
            name: $name,
            text: include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/web/", $name)),
        }
    };
}

pub const STYLE: Asset = asset!("style.css");
pub const ICON: Asset = asset!("icon.svg");
pub const DOM: Asset = asset!("dom.js");
pub const FORMAT: Asset = asset!("format.js");
pub const CLIENT: Asset = asset!("client.js");
pub const SESSION: Asset = asset!("session.js");
pub const PLOT: Asset = asset!("plot.js");
pub const UPLOT: Asset = asset!("vendor/uplot.js");
pub const UPLOT_STYLE: Asset = asset!("vendor/uplot.css");
const NAMES: Asset = asset!("names.js");
const PAGER: Asset = asset!("pager.js");
const DIALOG: Asset = asset!("dialog.js");
const EDITING: Asset = asset!("editing.js");
const APPROVALS: Asset = asset!("approvals.js");

pub(crate) fn console<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let shared = [STYLE, ICON, DOM, FORMAT, CLIENT, SESSION, PLOT, UPLOT, UPLOT_STYLE];
    let own = [
        asset!("index.html"),
        asset!("console.js"),
        DIALOG,
        EDITING,
        asset!("stops.js"),
        asset!("once.js"),
        asset!("overview.js"),
        asset!("traffic.js"),
        asset!("lanes.js"),
        APPROVALS,
        NAMES,
        PAGER,
        asset!("books.js"),
        asset!("accounts.js"),
        asset!("history.js"),
        asset!("entries.js"),
        asset!("reviews.js"),
        asset!("statement.js"),
        asset!("peers.js"),
        asset!("funding.js"),
        asset!("prices.js"),
        asset!("desk.js"),
        asset!("treasury.js"),
        asset!("pay.js"),
        asset!("order.js"),
        asset!("outbox.js"),
        asset!("quotes.js"),
        asset!("recourse.js"),
        asset!("remittances.js"),
        asset!("underwriting.js"),
        asset!("network.js"),
    ];
    pages("console", shared.into_iter().chain(own))
}

pub(crate) fn hub_console<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let own = [Asset { name: "index.html", ..asset!("hub.html") }, asset!("hub.js")];
    pages(
        "console",
        [STYLE, ICON, DOM, FORMAT, CLIENT, SESSION, DIALOG, EDITING, APPROVALS, NAMES, PAGER]
            .into_iter()
            .chain(own),
    )
}

/// Serves the assets under `/folder/`, and leads there from `/`.
pub fn pages<S: Clone + Send + Sync + 'static>(
    folder: &str,
    assets: impl IntoIterator<Item = Asset>,
) -> Router<S> {
    // Relative, so that it also works behind a proxy that adds a prefix.
    let home = Redirect::temporary(&format!("{folder}/"));
    let mut router = Router::new().route("/", get(home.clone())).route(&format!("/{folder}"), get(home));
    for asset in assets {
        let headers = [
            (header::CONTENT_TYPE, asset.media_type()),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        let path = format!("/{folder}/{}", asset.name.trim_end_matches("index.html"));
        router = router.route(&path, get((headers, asset.text)));
    }
    router
}

impl Asset {
    fn media_type(self) -> &'static str {
        match self.name.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/javascript; charset=utf-8",
        }
    }
}
