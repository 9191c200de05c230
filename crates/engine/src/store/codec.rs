//! Postcard with a version in front, and the macro that states a type's layout in each version.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallow_wire::{Malformed, with_scratch};

/// The version that this program writes.
pub(super) const VERSION: u8 = 6;
/// Version 1 had no mark, and began with a variant's number, which was under this. Later ones begin with this plus
/// their version, which version 1's program refuses as an unknown variant.
const MARK: u8 = 64;

pub(super) struct Reader<'a> {
    pub version: u8,
    pub rest: &'a [u8],
}

pub(super) trait Stored<'a>: Sized {
    /// Always in [`VERSION`].
    fn write(&self, out: &mut Vec<u8>);
    fn read(from: &mut Reader<'a>) -> Result<Self, Malformed>;
}

/// Lends the bytes to a caller that will only copy them.
pub(super) fn with_written<'a, R>(value: &impl Stored<'a>, read: impl FnOnce(&[u8]) -> R) -> R {
    let write = |out: &mut Vec<u8>| {
        out.push(MARK + VERSION);
        value.write(out);
    };
    with_scratch(write, read)
}

pub(super) fn is_version_1(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|first| *first <= MARK)
}

pub(super) fn predates_version_3(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|first| *first < MARK + 3)
}

pub(super) fn read_whole<'a, T: Stored<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    let mut from = match bytes {
        [mark, rest @ ..] if *mark > MARK => Reader { version: mark - MARK, rest },
        rest => Reader { version: 1, rest },
    };
    if from.version > VERSION {
        return Err(Malformed(format!(
            "a newer Tallow stored this in version {}, and this one reads up to {VERSION}",
            from.version
        )));
    }
    let value = T::read(&mut from)?;
    match from.rest.len() {
        0 => Ok(value),
        more => Err(Malformed(format!("{more} bytes follow its end"))),
    }
}

/// Lists a struct's fields, or an enum's numbered variants, in their stored order.
///
/// It names every field with its type, so a change to the type does not compile until its layout says how old
/// data is read. `#[since(2, default)]` marks a field that earlier versions lack. The default may use earlier fields.
/// So may the value after a field's `=>`, which writes and reads that field, and can leave out what they say already.
/// `before 6 => mend` after a struct has that function finish one that an earlier version wrote.
macro_rules! layout {
    (struct $type:ty { $($(#[since $since:tt])? $field:ident: $kind:ty $(=> $base:expr)?),* $(,)? }
     $(before $version:literal => $mend:expr)?) => {
        impl<'a> Stored<'a> for $type {
            fn write(&self, out: &mut Vec<u8>) {
                let Self { $($field),* } = self;
                $(layout!(@write out $field: $kind $(=> $base)?);)*
            }

            fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
                $(let $field: $kind = layout!(@read from $($since)? $(=> $base)?);)*
                let read = Self { $($field),* };
                $(let read = if from.version < $version { $mend(read) } else { read };)?
                Ok(read)
            }
        }
    };
    (enum<$life:lifetime> $type:ty { $(
        $number:literal => $variant:ident
            $(($($(#[since $item_since:tt])? $item:ident: $item_kind:ty),*))?
            $({ $($(#[since $since:tt])? $field:ident: $kind:ty),* $(,)? })?
    ),* $(,)? }) => {
        impl<$life> Stored<$life> for $type {
            fn write(&self, out: &mut Vec<u8>) {
                match self {
                    $(Self::$variant $(($($item),*))? $({ $($field),* })? => {
                        out.push($number);
                        $($(<$item_kind as Stored<'_>>::write($item, out);)*)?
                        $($(<$kind as Stored<'_>>::write($field, out);)*)?
                    })*
                }
            }

            fn read(from: &mut Reader<$life>) -> Result<Self, Malformed> {
                match u8::read(from)? {
                    $($number => {
                        $($(let $item: $item_kind = layout!(@read from $($item_since)?);)*)?
                        $($(let $field: $kind = layout!(@read from $($since)?);)*)?
                        Ok(Self::$variant $(($($item),*))? $({ $($field),* })?)
                    })*
                    other => Err(Malformed(format!("{} has no variant {other}", stringify!($type)))),
                }
            }
        }
    };
    (enum $type:ty { $($variants:tt)* }) => { layout!(enum<'a> $type { $($variants)* }); };
    (@write $out:ident $field:ident: $kind:ty) => { <$kind as Stored<'_>>::write($field, $out) };
    (@write $out:ident $field:ident: $kind:ty => $base:expr) => { $base.write($field, $out) };
    (@read $from:ident => $base:expr) => { $base.read($from)? };
    (@read $from:ident) => { Stored::read($from)? };
    (@read $from:ident ($version:literal, $default:expr)) => {
        if $from.version >= $version { Stored::read($from)? } else { $default }
    };
}

/// For numbers, names and keys, whose postcard form is the same in every version.
macro_rules! scalars {
    ($($type:ty),* $(,)?) => {$(
        impl<'a> Stored<'a> for $type {
            fn write(&self, out: &mut Vec<u8>) {
                tallow_wire::encode_into(self, out);
            }

            fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
                tallow_wire::take(&mut from.rest)
            }
        }
    )*};
}

scalars!(i128);

/// Most of a row's fields are a single byte under `$end`, which is read without a call.
macro_rules! mostly_short {
    ($($type:ty: $end:literal => $value:expr),* $(,)?) => {$(
        impl Stored<'_> for $type {
            #[inline]
            fn write(&self, out: &mut Vec<u8>) {
                tallow_wire::encode_into(self, out);
            }

            #[inline]
            fn read(from: &mut Reader<'_>) -> Result<Self, Malformed> {
                let [byte @ ..$end, ref rest @ ..] = *from.rest else { return tallow_wire::take(&mut from.rest) };
                from.rest = rest;
                Ok($value(byte))
            }
        }
    )*};
}

mostly_short!(
    bool: 2 => |byte| byte == 1,
    u8: 128 => Self::from,
    u16: 128 => Self::from,
    u32: 128 => Self::from,
    u64: 128 => Self::from,
    u128: 128 => Self::from,
    usize: 128 => Self::from,
    String: 1 => |_| Self::new(),
);

/// The same bytes as postcard's, which takes them one at a time.
impl<const N: usize> Stored<'_> for [u8; N] {
    fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self);
    }

    fn read(from: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (bytes, rest) =
            from.rest.split_first_chunk().ok_or_else(|| Malformed("it ends too soon".into()))?;
        from.rest = rest;
        Ok(*bytes)
    }
}

impl<'a> Stored<'a> for &'a [u8] {
    fn write(&self, out: &mut Vec<u8>) {
        self.len().write(out);
        out.extend_from_slice(self);
    }

    fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
        tallow_wire::take(&mut from.rest)
    }
}

impl<'a, T: Stored<'a>> Stored<'a> for Option<T> {
    fn write(&self, out: &mut Vec<u8>) {
        self.is_some().write(out);
        self.iter().for_each(|value| value.write(out));
    }

    #[inline]
    fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
        bool::read(from)?.then(|| T::read(from)).transpose()
    }
}

macro_rules! pointers {
    ($($pointer:ident),*) => {$(
        impl<'a, T: Stored<'a>> Stored<'a> for $pointer<T> {
            fn write(&self, out: &mut Vec<u8>) {
                T::write(self, out);
            }

            fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
                T::read(from).map(Self::new)
            }
        }
    )*};
}

pointers!(Box, Arc);

impl<'a, T: Stored<'a> + Clone> Stored<'a> for Cow<'_, T> {
    fn write(&self, out: &mut Vec<u8>) {
        T::write(self, out);
    }

    fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
        T::read(from).map(Self::Owned)
    }
}

impl<'a, A: Stored<'a>, B: Stored<'a>> Stored<'a> for (A, B) {
    fn write(&self, out: &mut Vec<u8>) {
        self.0.write(out);
        self.1.write(out);
    }

    fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok((A::read(from)?, B::read(from)?))
    }
}

impl<'a, K: Stored<'a> + Ord, V: Stored<'a>> Stored<'a> for BTreeMap<K, V> {
    fn write(&self, out: &mut Vec<u8>) {
        self.len().write(out);
        for (key, value) in self {
            key.write(out);
            value.write(out);
        }
    }

    fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
        read_items::<(K, V), _>(from)
    }
}

macro_rules! lists {
    ($($list:ty $(: $bound:path)?),*) => {$(
        impl<'a, T: Stored<'a> $(+ $bound)?> Stored<'a> for $list {
            fn write(&self, out: &mut Vec<u8>) {
                self.len().write(out);
                self.iter().for_each(|item| item.write(out));
            }

            fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
                read_items::<T, _>(from)
            }
        }
    )*};
}

lists!(Vec<T>, BTreeSet<T>: Ord, Cow<'_, [T]>: Clone);

fn read_items<'a, T: Stored<'a>, List: FromIterator<T>>(from: &mut Reader<'a>) -> Result<List, Malformed> {
    (0..usize::read(from)?).map(|_| T::read(from)).collect()
}
