//! Short names that are safe in an ILP address, a path, a label and a log line.

use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

use crate::text::{MAX_LENGTH, Text};

/// The name of an account, a peer, a hub or an asset.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
#[schema(value_type = String, example = "amina")]
pub struct Name(Text);

/// One asset on one hub: `KES@nairobi`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
#[schema(value_type = String, example = "KES@nairobi")]
pub struct Method(Text);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("{0:?} is not a name: use 1 to {MAX_LENGTH} letters, digits, '-' or '_'")]
    Name(String),
    #[error(
        "{0:?} is not a method: write ASSET@hub, such as KES@nairobi, in at most {MAX_LENGTH} characters"
    )]
    Method(String),
}

/// Read from bytes, since whatever passes is ASCII and needs no other check.
trait FromBytes: Sized {
    fn from_bytes(bytes: &[u8]) -> Result<Self, NameError>;
}

fn is_name(bytes: &[u8]) -> bool {
    !bytes.is_empty() && bytes.iter().all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_'))
}

/// What comes before and after the first `@`.
fn halves(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let at = bytes.iter().position(|byte| *byte == b'@')?;
    Some((&bytes[..at], &bytes[at + 1..]))
}

impl FromBytes for Name {
    fn from_bytes(bytes: &[u8]) -> Result<Self, NameError> {
        let text = Text::new(bytes).filter(|_| is_name(bytes));
        text.map(Self).ok_or_else(|| NameError::Name(String::from_utf8_lossy(bytes).into()))
    }
}

impl FromBytes for Method {
    fn from_bytes(bytes: &[u8]) -> Result<Self, NameError> {
        let text = Text::new(bytes)
            .filter(|_| halves(bytes).is_some_and(|(asset, hub)| is_name(asset) && is_name(hub)));
        text.map(Self).ok_or_else(|| NameError::Method(String::from_utf8_lossy(bytes).into()))
    }
}

impl Method {
    /// No method sorts before it.
    pub const FIRST: Self = Self(Text::FIRST_METHOD);

    pub fn new(asset: &str, hub: &str) -> Result<Self, NameError> {
        let mut joined = [b'@'; MAX_LENGTH];
        let Some(bytes) = joined.get_mut(..asset.len() + 1 + hub.len()) else {
            return Err(NameError::Method([asset, "@", hub].concat()));
        };
        bytes[..asset.len()].copy_from_slice(asset.as_bytes());
        bytes[asset.len() + 1..].copy_from_slice(hub.as_bytes());
        Self::from_bytes(bytes)
    }

    #[inline]
    pub fn asset(&self) -> Name {
        Name(self.split().0)
    }

    #[inline]
    pub fn hub(&self) -> Name {
        Name(self.split().1)
    }

    #[inline]
    fn split(&self) -> (Text, Text) {
        self.0.split(b'@').expect("checked when the method was made")
    }
}

struct Parse<T>(PhantomData<T>);

impl<T: FromBytes> de::Visitor<'_> for Parse<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a name in quotes")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        self.visit_bytes(text.as_bytes())
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<T, E> {
        T::from_bytes(bytes).map_err(E::custom)
    }
}

macro_rules! as_text {
    ($($kind:ty),*) => {$(
        impl $kind {
            pub fn as_str(&self) -> &str {
                self.0.as_str()
            }
        }

        impl FromStr for $kind {
            type Err = NameError;
            fn from_str(text: &str) -> Result<Self, NameError> {
                Self::from_bytes(text.as_bytes())
            }
        }

        impl fmt::Display for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(self.as_str())
            }
        }

        impl fmt::Debug for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(self.as_str())
            }
        }

        impl Serialize for $kind {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                if to.is_human_readable() { to.serialize_str(self.as_str()) } else { to.serialize_bytes(self.0.as_bytes()) }
            }
        }

        impl<'de> Deserialize<'de> for $kind {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                let parse = Parse(PhantomData);
                if from.is_human_readable() { from.deserialize_str(parse) } else { from.deserialize_bytes(parse) }
            }
        }
    )*};
}
as_text!(Name, Method);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_method_sorts_before_the_first() {
        assert_eq!(Method::FIRST.as_str().parse(), Ok(Method::FIRST));
        for dashes in 1..=30 {
            assert!(Method::FIRST <= Method::new(&"-".repeat(dashes), "-").unwrap());
        }
    }

    #[test]
    fn a_method_is_an_asset_and_a_hub() {
        let method: Method = "KES@nairobi".parse().unwrap();
        assert_eq!((method.asset().as_str(), method.hub().as_str()), ("KES", "nairobi"));
        for text in ["KES", "@nairobi", "KES@", "K.S@x", "A@b@c", "Aé@b", &format!("A@{}", "x".repeat(31))] {
            assert!(text.parse::<Method>().is_err(), "{text:?}");
        }
    }
}
