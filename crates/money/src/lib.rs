//! Amounts, rates, rounding and the names of methods.
//!
//! Every amount counts billionths of one whole unit of its asset, whatever the hub settles in. No float
//! touches money. In JSON and TOML an amount is a decimal string of whole units, such as `"12.50"`.

mod amount;
mod name;
mod ppm;
mod rate;
mod signed;
mod sum;
mod text;

pub use amount::{Amount, AmountError, SCALE, Total};
pub use name::{Method, Name, NameError};
pub use ppm::Ppm;
pub use rate::{Rate, Round};
pub use signed::Signed;
pub use sum::{read_optional_sum, read_sum};
pub use text::MAX_LENGTH;
