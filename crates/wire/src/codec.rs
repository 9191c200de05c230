//! Tallow's own frames and records are postcard. The order of fields and variants is the format.

use std::cell::Cell;

use postcard::ser_flavors::{Flavor, Size};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(pub String);

/// A scratch buffer that has grown past this is not kept.
const LARGEST_SCRATCH: usize = 64 << 10;

/// Allocates once, and no more than the value needs.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    with_encoded(value, <[u8]>::to_vec)
}

/// Lends the encoding to a caller that will only copy it.
pub fn with_encoded<T: Serialize + ?Sized, R>(value: &T, read: impl FnOnce(&[u8]) -> R) -> R {
    with_scratch(|scratch| encode_into(value, scratch), read)
}

/// Lends an empty buffer to `write`, and then what it wrote to `read`.
pub fn with_scratch<R>(write: impl FnOnce(&mut Vec<u8>), read: impl FnOnce(&[u8]) -> R) -> R {
    thread_local!(static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
    let mut scratch = SCRATCH.take();
    write(&mut scratch);
    let result = read(&scratch);
    if scratch.capacity() <= LARGEST_SCRATCH {
        scratch.clear();
        SCRATCH.set(scratch);
    }
    result
}

/// For making room at once for a value that is mostly long runs of bytes.
pub fn encoded_length<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("our own types encode")
}

/// Appends to `bytes`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, bytes: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(bytes)).expect("our own types encode");
}

struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match bytes {
            // Most tags and lengths, for which a call to copy costs more than the copy.
            [byte] => self.0.push(*byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Reads exactly one value: trailing bytes are an error.
pub fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T, Malformed> {
    let value = take(&mut bytes)?;
    match bytes.len() {
        0 => Ok(value),
        more => Err(Malformed(format!("{more} bytes follow its end"))),
    }
}

/// Reads one value from the front of `bytes`, and leaves the rest there.
#[inline]
pub fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T, Malformed> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|error| Malformed(error.to_string()))?;
    *bytes = rest;
    Ok(value)
}
