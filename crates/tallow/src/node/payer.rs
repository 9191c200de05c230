//! The payer's details, as options and on the screen.

use clap::Args;
use tallow_engine::business::Payer;

#[derive(Args)]
#[command(next_help_heading = "Who pays (only the receiver's node can read it)")]
pub struct PayerOptions {
    #[arg(long, value_name = "NAME")]
    payer_name: Option<String>,
    #[arg(long, value_name = "TEXT", requires = "payer_name")]
    payer_address: Option<String>,
    #[arg(long, value_name = "TEXT", requires = "payer_name")]
    payer_country: Option<String>,
    #[arg(long, value_name = "DATE", requires = "payer_name")]
    payer_date_of_birth: Option<String>,
    /// A customer number, or that of an identity document
    #[arg(long, value_name = "TEXT", requires = "payer_name")]
    payer_identifier: Option<String>,
}

impl PayerOptions {
    pub fn payer(&self) -> Option<Box<Payer>> {
        let text = |field: &Option<String>| field.clone().unwrap_or_default();
        Some(Box::new(Payer {
            name: self.payer_name.clone()?,
            address: text(&self.payer_address),
            country: text(&self.payer_country),
            date_of_birth: text(&self.payer_date_of_birth),
            identifier: text(&self.payer_identifier),
        }))
    }
}

/// On one line.
pub fn describe(payer: &Payer) -> String {
    payer.fields().into_iter().filter(|field| !field.is_empty()).collect::<Vec<_>>().join(", ")
}
