//! The part of the Octet Encoding Rules that Interledger uses (RFC 30).

use crate::address;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("the packet ends before its last field")]
    Truncated,
    #[error("an integer is empty or over 64 bits")]
    Integer,
    #[error("a field of {length} bytes is over its limit of {limit}")]
    TooLong { length: usize, limit: usize },
    #[error("a text field is not UTF-8")]
    Text,
    #[error("an ILP address is not valid")]
    Address,
    #[error("an error code is not three printable ASCII characters")]
    Code,
    #[error("a timestamp is not a valid UTC time")]
    Timestamp,
    #[error("type {0} is not expected here")]
    Type(u8),
    #[error("version {0} is not supported")]
    Version(u8),
}

pub type Result<T> = std::result::Result<T, Malformed>;

/// The bytes that are still to be read. Interledger's formats ignore whatever is left at the end.
#[derive(Debug)]
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or(Malformed::Truncated)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk().ok_or(Malformed::Truncated)?;
        self.0 = rest;
        Ok(*array)
    }

    pub fn u8(&mut self) -> Result<u8> {
        self.array().map(u8::from_be_bytes)
    }

    pub fn u32(&mut self) -> Result<u32> {
        self.array().map(u32::from_be_bytes)
    }

    pub fn u64(&mut self) -> Result<u64> {
        self.array().map(u64::from_be_bytes)
    }

    pub fn length(&mut self) -> Result<u64> {
        match self.u8()? {
            short @ ..0x80 => Ok(short.into()),
            long => big_endian(self.take(usize::from(long - 0x80))?),
        }
    }

    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = usize::try_from(self.length()?).map_err(|_| Malformed::Truncated)?;
        self.take(length)
    }

    pub fn bytes_up_to(&mut self, limit: usize) -> Result<&'a [u8]> {
        let bytes = self.bytes()?;
        if bytes.len() > limit {
            return Err(Malformed::TooLong { length: bytes.len(), limit });
        }
        Ok(bytes)
    }

    pub fn uint(&mut self) -> Result<u64> {
        big_endian(self.bytes()?)
    }

    /// For limits, where "more than fits" means "no limit".
    pub fn saturating_uint(&mut self) -> Result<u64> {
        match self.bytes()? {
            [] => Err(Malformed::Integer),
            bytes => Ok(big_endian(bytes).unwrap_or(u64::MAX)),
        }
    }

    pub fn text(&mut self) -> Result<String> {
        utf8(self.bytes()?)
    }

    pub fn address(&mut self) -> Result<String> {
        self.text().ok().filter(|text| address::is_valid(text)).ok_or(Malformed::Address)
    }

    /// Reads a count and that many items. Every item takes a byte or more, so a false count costs nothing.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.uint()?).map(|_| item(self)).collect()
    }
}

pub(crate) fn utf8(bytes: &[u8]) -> Result<String> {
    str::from_utf8(bytes).map(str::to_owned).map_err(|_| Malformed::Text)
}

fn big_endian(bytes: &[u8]) -> Result<u64> {
    let value = bytes.iter().try_fold(0u64, |value, byte| Some(value.checked_mul(256)? | u64::from(*byte)));
    value.filter(|_| !bytes.is_empty()).ok_or(Malformed::Integer)
}

/// Appends OER to a buffer.
pub trait Write {
    fn put_length(&mut self, length: u64);
    fn put_bytes(&mut self, bytes: impl AsRef<[u8]>);
    fn put_uint(&mut self, value: u64);
    /// Writes `body` behind its length.
    fn put_nested(&mut self, body: impl FnOnce(&mut Self));
    fn put_list<T>(&mut self, items: &[T], item: impl FnMut(&mut Self, &T));
}

impl Write for Vec<u8> {
    fn put_length(&mut self, length: u64) {
        if length < 0x80 {
            return self.push(length as u8);
        }
        let marker = self.len();
        self.put_uint(length);
        self[marker] |= 0x80;
    }

    fn put_bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.put_length(bytes.as_ref().len() as u64);
        self.extend_from_slice(bytes.as_ref());
    }

    fn put_uint(&mut self, value: u64) {
        let leading_zero_bytes = (value | 1).leading_zeros() as usize / 8;
        self.put_bytes(&value.to_be_bytes()[leading_zero_bytes..]);
    }

    fn put_nested(&mut self, body: impl FnOnce(&mut Self)) {
        let start = self.len();
        body(self);
        let end = self.len();
        self.put_length((end - start) as u64);
        let prefix = self.len() - end;
        self[start..].rotate_right(prefix);
    }

    fn put_list<T>(&mut self, items: &[T], mut item: impl FnMut(&mut Self, &T)) {
        self.put_uint(items.len() as u64);
        items.iter().for_each(|each| item(self, each));
    }
}
