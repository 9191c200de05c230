//! The idempotency key of a command that moves money.

use clap::Args;
use data_encoding::HEXLOWER;
use tallow_server::config::random_bytes;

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
        self.key.unwrap_or_else(|| HEXLOWER.encode(&random_bytes::<12>()))
    }
}

/// A shell variable that is not set would give every movement the same key.
fn not_blank(key: &str) -> Result<String, &'static str> {
    if key.trim().is_empty() { Err("a key cannot be blank") } else { Ok(key.into()) }
}
