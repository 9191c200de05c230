//! A report as one HTML file with plots. It needs no server, and fetches nothing.

use data_encoding::BASE64;
use tallow_lab::report::Report;
use tallow_lab::timing::Step;
use tallow_server::{asset, web};
use tallow_wire::sha256;

pub fn report_page(report: &Report, title: &str) -> String {
    // An inline module cannot import, so its parts are joined, and share one scope.
    let modules = [web::DOM, web::FORMAT, web::PLOT, asset!("timing.js"), asset!("report.js")];
    let lines = modules.iter().flat_map(|module| module.text.lines());
    let module = lines.filter(|line| !line.starts_with("import ")).collect::<Vec<_>>().join("\n");
    let (uplot, style) = (web::UPLOT.text, [web::UPLOT_STYLE.text, web::STYLE.text].concat());

    let hash = |text: &str| format!("'sha256-{}'", BASE64.encode(&sha256(text.as_bytes())));
    let policy = format!(
        "default-src 'none'; script-src {} {}; style-src {}; require-trusted-types-for 'script'",
        hash(uplot),
        hash(&module),
        hash(&style)
    );
    let timing = (report.timing.as_ref())
        .map(|timing| serde_json::json!({ "tables": timing.tables(), "labels": Step::ALL.map(Step::label) }));
    // Without a `<`, no text can end the element that holds it.
    let data = serde_json::json!({ "title": title, "report": report, "timing": timing })
        .to_string()
        .replace('<', "\\u003c");
    format!(
        r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="{policy}">
<title>Tallow report</title>
<style>{style}</style>
<header id="heading"></header>
<main id="report"></main>
<script type="application/json" id="data">{data}</script>
<script>{uplot}</script>
<script type="module">{module}</script>
</html>
"#
    )
}
