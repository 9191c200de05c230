//! How far a follower has come.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Written `1-<place>-<notice>`, where 1 is the version. `start` is before everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Cursor {
    /// In the history, behind the node's [`Veil`](super::Veil).
    pub place: u64,
    /// The number of the last notice.
    pub notice: u64,
}

impl FromStr for Cursor {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text == "start" {
            return Ok(Self::default());
        }
        let parts = text.strip_prefix("1-").and_then(|rest| rest.split_once('-'));
        let cursor = parts.and_then(|(place, notice)| {
            Some(Self { place: place.parse().ok()?, notice: notice.parse().ok()? })
        });
        cursor.ok_or("a cursor is `start`, or an id that an event stream gave")
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "1-{}-{}", self.place, self.notice)
    }
}

impl TryFrom<String> for Cursor {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}
