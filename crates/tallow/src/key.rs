//! The idempotency key of a command that moves money.

use std::sync::OnceLock;

use clap::Args;
use data_encoding::HEXLOWER;
use tallow_server::config::random_bytes;

/// A command makes at most one.
static MADE: OnceLock<String> = OnceLock::new();

#[derive(Args)]
pub struct Key {
    /// An idempotency key: however often the command is run with it, money moves once [default: a new one]
    #[arg(long, value_parser = not_blank)]
    key: Option<String>,
}

impl Key {
    pub fn given(&self) -> Option<&str> {
        self.key.as_deref()
    }

    pub fn or_new(self) -> String {
        self.key.unwrap_or_else(|| MADE.get_or_init(|| HEXLOWER.encode(&random_bytes::<12>())).clone())
    }

    /// The one that this run has used for want of `--key`.
    pub fn made() -> Option<&'static str> {
        MADE.get().map(String::as_str)
    }
}

/// A shell variable that is not set would give every movement the same key.
fn not_blank(key: &str) -> Result<String, &'static str> {
    if key.trim().is_empty() { Err("a key cannot be blank") } else { Ok(key.into()) }
}
