//! All that a hub stores: the records of its journal, and the rows of its history.
//!
//! Each begins with its version, and every version is read for ever. [`v1`] fixes the bytes, so the protocol's types
//! are free to change.

pub(crate) mod office;
pub(crate) mod records;
pub(crate) mod rows;
mod v1;

use tallow_wire::Malformed;

fn unknown_version(bytes: &[u8]) -> Malformed {
    Malformed(match bytes.first() {
        Some(version) => format!("it was stored in version {version}, which needs a newer Tallow"),
        None => "it is empty".into(),
    })
}

/// Converts both ways between a stored type and the protocol's type of the same name.
macro_rules! same_fields {
    ($($name:ident { $($field:ident),* })*) => {$(
        impl From<crate::$name> for v1::$name {
            fn from(crate::$name { $($field),* }: crate::$name) -> Self {
                Self { $($field),* }
            }
        }

        impl From<v1::$name> for crate::$name {
            fn from(v1::$name { $($field),* }: v1::$name) -> Self {
                Self { $($field),* }
            }
        }
    )*};
}

same_fields! {
    Balance { available, deposited, withdrawn }
    HoldId { payer, payee, asset }
    Hold { funded, captured, released }
    Posting { from, to, asset, amount }
}
