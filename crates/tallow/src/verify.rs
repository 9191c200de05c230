//! Checks a remittance's receipt, or a hub's statement for a day. It needs no node.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use serde::de::IgnoredAny;
use tallow_engine::business::SignedStatus;

use crate::exit::Exit;
use crate::output::{Format, columns, row, timestamp};

/// Room for a statement of three million lines.
const MAX_BYTES: u64 = 1 << 30;

#[derive(Args)]
pub struct Verify {
    /// What `tallow payment KEY --receipt` printed, which is a payment's `status.receipt` in the API. Or a statement, from
    /// `tallow hub-statement HUB --day DAY --json`
    #[arg(value_name = "FILE")]
    receipt: PathBuf,
    #[command(flatten)]
    format: Format,
}

impl Verify {
    pub fn run(self) -> anyhow::Result<()> {
        let (path, mut bytes) = (self.receipt.display(), Vec::new());
        let read = File::open(&self.receipt).and_then(|file| file.take(MAX_BYTES).read_to_end(&mut bytes));
        read.with_context(|| format!("cannot read {path}"))?;
        let text = encoding_rs::UTF_8.decode(&bytes).0;
        if serde_json::from_str::<BTreeMap<String, IgnoredAny>>(&text)
            .is_ok_and(|fields| fields.contains_key("day"))
        {
            return self.format.day_statement(
                &serde_json::from_str(&text).with_context(|| format!("{path} is not a day's statement"))?,
            );
        }
        let status: SignedStatus =
            serde_json::from_str(&text).with_context(|| format!("{path} is not a receipt"))?;
        anyhow::ensure!(
            !status.payee.is_hidden(),
            "{path} lacks its payee: get it again with a token that has the role personal"
        );
        if !status.is_genuine() {
            return Err(Exit::Refused
                .because("the receiver's node has not signed this: it is forged, or was changed"));
        }
        self.format.show(&status, |status| {
            columns([
                row!["Signed by", status.to.node],
                row!["Status", status.state.as_str()],
                row!["Note", status.note],
                row!["Time", timestamp(status.at)],
                row!["Payment", status.id],
                row!["Amount", format!("{} {}", status.amount, status.to.method)],
                row!["Payee", status.payee],
                row!["From node", status.sender],
                row!["To", status.to],
            ])
        })
    }
}
