//! Points at the line where a config is wrong, without quoting it: errors are logged, and configs hold secrets.

use tallow_engine::Change;
use toml::de::DeTable;

/// A value that is well formed, but wrong.
pub struct Fault {
    /// The keys that lead to the value.
    place: Vec<String>,
    cause: String,
}

impl Fault {
    pub fn new(place: &[&str], cause: impl ToString) -> Self {
        Self { place: place.iter().map(ToString::to_string).collect(), cause: cause.to_string() }
    }

    pub fn in_settings((change, cause): (Change, String)) -> Self {
        Self::new(&[vec!["node"], change.place()].concat(), cause)
    }

    /// For settings that did not come as text.
    pub fn describe_by_place(&self) -> String {
        format!("{}: {}", self.place.join("."), self.cause)
    }

    pub fn describe(&self, text: &str) -> String {
        let document = DeTable::parse(text).ok();
        let (mut table, mut offset) = (document.as_ref().map(|document| document.get_ref()), 0);
        for key in &self.place {
            let Some(value) = table.and_then(|table| table.get(key.as_str())) else { break };
            (table, offset) = (value.get_ref().as_table(), value.span().start);
        }
        format!("line {}: {}", line_at(text, offset), self.cause)
    }
}

pub fn describe_unreadable(error: &toml::de::Error, text: &str) -> String {
    let line = line_at(text, error.span().map_or(0, |span| span.start));
    // Serde quotes a value of the wrong type before it says what it expected.
    match error.message().rsplit_once(", expected ").filter(|(found, _)| found.starts_with("invalid type")) {
        Some((_, expected)) => format!("line {line}: expected {expected}"),
        None => format!("line {line}: {}", error.message()),
    }
}

fn line_at(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count()
}

#[cfg(test)]
mod tests {
    use tallow_wire::PublicKey;

    use crate::config::{Config, NodeConfig};

    fn error_of_first_start(text: &str) -> String {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("tallow.toml");
        std::fs::write(&path, text).unwrap();
        crate::Permit::grant(folder.path()).unwrap();
        format!("{:#}", NodeConfig::read(&path).and_then(|config| config.seed(&path)).unwrap_err())
    }

    #[test]
    fn an_error_never_quotes_a_token() {
        for line in [
            r#"api = { listen = "127.0.0.1:2", admin_token = "7777777777777777 }"#,
            r#"api = { listen = "127.0.0.1:2", admin_token = "7777777777777777 7" }"#,
            r#"api = { listen = "127.0.0.1:2", admin_token = 7777777777777777 }"#,
            r#"api = { listen = "127.0.0.1:2", admin_token = 7777777777777777777777777 }"#,
            r#"api = { listen = "127.0.0.1:2", admin_token = 77777777777777e7f }"#,
            r#"api = { listen = "127.0.0.1:2", admin_tokn = "7777777777777777" }"#,
            r#"api = { listen = "nowhere", admin_token = "7777777777777777" }"#,
            r#"api = "7777777777777777""#,
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, format!("# A node\n{line}")).unwrap();
            let error = format!("{:#}", NodeConfig::read(file.path()).unwrap_err());
            assert!(error.contains("line 2: ") && !error.contains("77777777"), "{error}");
        }
    }

    #[test]
    fn a_feed_that_cannot_work_is_a_fault_of_its_line() {
        for feed in [r#"source = "prices.json", every_ms = 5"#, r#"source = "ftp://host", every_ms = 500"#] {
            let text = format!(
                r#"process = {{ key_file = "key", data = "data", listen = "127.0.0.1:1", mirrors = [] }}
                api = {{ listen = "127.0.0.1:2", admin_token = "0123456789abcdef" }}
                feed = {{ {feed} }}"#
            );
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, text).unwrap();
            let error = format!("{:#}", NodeConfig::read(file.path()).unwrap_err());
            assert!(error.contains("line 3: it is"), "{error}");
        }
    }

    #[test]
    fn what_could_never_be_dialled_or_sign_is_a_fault_of_its_line() {
        let mirror = PublicKey([1; 32]);
        for (line, cause) in [
            (format!(r#"node.peers.bob = {{ key = "{mirror}" }}"#), "this node's mirrors"),
            (
                r#"webhooks.shop = { url = "http://shop", secret = "whsec_not*base64*at*all" }"#.into(),
                "base64",
            ),
        ] {
            let text = format!(
                r#"process = {{ key_file = "k", data = "d", listen = "127.0.0.1:1", mirrors = [{{ key = "{mirror}", address = "m:1" }}] }}
                api = {{ listen = "127.0.0.1:2", admin_token = "0123456789abcdef" }}
                {line}"#
            );
            let error = error_of_first_start(&text);
            assert!(error.contains("line 3: ") && error.contains(cause), "{error}");
        }
    }

    #[test]
    fn a_lane_on_an_unknown_hub_is_reported_with_its_line() {
        let text = format!(
            r#"process = {{ key_file = "key", data = "data", listen = "127.0.0.1:1", mirrors = [] }}
            api = {{ listen = "127.0.0.1:2", admin_token = "0123456789abcdef" }}
            [node.peers.bob]
            key = "{}"
            lanes."KES@nairobi" = {{ hold = "10", cap = "5", largest_packet = "1" }}"#,
            PublicKey([1; 32])
        );
        let error = error_of_first_start(&text);
        assert!(
            error.contains("line 5: lane KES@nairobi with peer bob: there is no hub named nairobi"),
            "{error}"
        );
    }
}
