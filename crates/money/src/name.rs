//! Short names that are safe in an ILP address, a path, a label and a log line.

use std::fmt;
use std::marker::PhantomData;
use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::ToSchema;

const LONGEST: usize = 32;

/// The name of an account, a peer, a hub or an asset.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
#[schema(value_type = String, example = "amina")]
pub struct Name(ArrayString<LONGEST>);

/// One asset on one hub: `KES@nairobi`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, ToSchema)]
#[schema(value_type = String, example = "KES@nairobi")]
pub struct Method(ArrayString<LONGEST>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NameError {
    #[error("{0:?} is not a name: use 1 to {LONGEST} letters, digits, '-' or '_'")]
    Name(String),
    #[error("{0:?} is not a method: write ASSET@hub, such as KES@nairobi, in at most {LONGEST} characters")]
    Method(String),
}

fn is_name(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(is_name_byte)
}

fn is_name_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'-' || byte == b'_'
}

impl FromStr for Name {
    type Err = NameError;
    fn from_str(text: &str) -> Result<Self, NameError> {
        let name = ArrayString::from(text).ok().filter(|_| is_name(text));
        name.map(Self).ok_or_else(|| NameError::Name(text.into()))
    }
}

impl FromStr for Method {
    type Err = NameError;
    fn from_str(text: &str) -> Result<Self, NameError> {
        // Every hop of every bundle comes through here, so it makes one pass and one copy.
        let is_method = text
            .bytes()
            .position(|b| !is_name_byte(b))
            .is_some_and(|at| at > 0 && text.as_bytes()[at] == b'@' && is_name(&text[at + 1..]));
        let method = ArrayString::from(text).ok().filter(|_| is_method);
        method.map(Self).ok_or_else(|| NameError::Method(text.into()))
    }
}

impl Method {
    pub fn new(asset: &str, hub: &str) -> Result<Self, NameError> {
        let mut text = ArrayString::new();
        let fits = [asset, "@", hub].iter().all(|part| text.try_push_str(part).is_ok());
        (fits && is_name(asset) && is_name(hub))
            .then_some(Self(text))
            .ok_or_else(|| NameError::Method(format!("{asset}@{hub}")))
    }

    pub fn asset(&self) -> Name {
        self.halves().0.parse().expect("checked when the method was made")
    }

    pub fn hub(&self) -> Name {
        self.halves().1.parse().expect("checked when the method was made")
    }

    fn halves(&self) -> (&str, &str) {
        self.0.split_once('@').expect("checked when the method was made")
    }
}

struct Parse<T>(PhantomData<T>);

impl<T: FromStr<Err = NameError>> de::Visitor<'_> for Parse<T> {
    type Value = T;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a name in quotes")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        text.parse().map_err(E::custom)
    }
}

macro_rules! as_text {
    ($($kind:ty),*) => {$(
        impl $kind {
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl fmt::Display for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }

        impl fmt::Debug for $kind {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&self.0)
            }
        }

        impl Serialize for $kind {
            fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
                to.serialize_str(&self.0)
            }
        }

        impl<'de> Deserialize<'de> for $kind {
            fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
                from.deserialize_str(Parse(PhantomData))
            }
        }
    )*};
}
as_text!(Name, Method);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_method_is_an_asset_and_a_hub() {
        let method: Method = "KES@nairobi".parse().unwrap();
        assert_eq!((method.asset().as_str(), method.hub().as_str()), ("KES", "nairobi"));
        for text in ["KES", "@nairobi", "KES@", "K.S@x", "A@b@c", "Aé@b", &format!("A@{}", "x".repeat(31))] {
            assert!(text.parse::<Method>().is_err(), "{text:?}");
        }
    }
}
