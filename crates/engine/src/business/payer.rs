//! Who is paying, for a receiver that must know.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const MAX_FIELD: usize = 256;

/// The payer's own word. Each field has up to 256 bytes, and no node on the way can read any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object with the payer's name and details")]
pub struct Payer {
    pub name: String,
    /// A postal address.
    #[serde(default)]
    pub address: String,
    #[serde(default)]
    pub country: String,
    #[serde(default)]
    pub date_of_birth: String,
    /// A customer number, or that of an identity document.
    #[serde(default)]
    pub identifier: String,
}

impl Payer {
    pub fn fields(&self) -> [&str; 5] {
        [&self.name, &self.address, &self.country, &self.date_of_birth, &self.identifier]
    }

    pub fn check(&self) -> Result<(), String> {
        if self.name.is_empty() || self.fields().iter().any(|field| field.len() > MAX_FIELD) {
            return Err(format!(
                "the payer needs a name, and each of its fields has at most {MAX_FIELD} bytes"
            ));
        }
        super::sight::check_not_hidden(&self.fields())
    }
}
