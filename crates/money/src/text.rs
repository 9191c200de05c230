//! A few ASCII characters, held in place.
//!
//! Every hop of every bundle copies and compares several names, so each of those is a few instructions and no call.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

pub const MAX_LENGTH: usize = 32;

/// Zeros fill what the characters leave, so it sorts as its string does.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Text([u8; MAX_LENGTH]);

impl Text {
    /// The first method in order, since `-` sorts before every other character of a name.
    pub const FIRST_METHOD: Self = {
        let mut bytes = [b'-'; MAX_LENGTH];
        bytes[MAX_LENGTH - 2] = b'@';
        Self(bytes)
    };

    /// None if it is too long. The caller has checked that it is all ASCII, with no zero.
    pub fn new(ascii: &[u8]) -> Option<Self> {
        let mut bytes = [0; MAX_LENGTH];
        bytes.get_mut(..ascii.len())?.copy_from_slice(ascii);
        Some(Self(bytes))
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        let (front, back) = self.halves();
        let zero_bits = if back == 0 { u128::BITS + front.trailing_zeros() } else { back.trailing_zeros() };
        &self.0[..MAX_LENGTH - zero_bits as usize / 8]
    }

    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("it is ASCII")
    }

    /// What comes before the first `mark`, and what after it.
    #[inline]
    pub fn split(&self, mark: u8) -> Option<(Self, Self)> {
        let at = self.0.iter().position(|byte| *byte == mark)?;
        let before = std::array::from_fn(|place| if (place as u8) < at as u8 { self.0[place] } else { 0 });
        let padded = [self.0, [0; MAX_LENGTH]];
        Some((Self(before), Self(*padded.as_flattened()[at + 1..].first_chunk()?)))
    }

    #[inline]
    fn halves(&self) -> (u128, u128) {
        let [front, back] = self.0.as_chunks().0 else { unreachable!("32 bytes are twice 16") };
        (u128::from_be_bytes(*front), u128::from_be_bytes(*back))
    }
}

impl Ord for Text {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.halves().cmp(&other.halves())
    }
}

impl PartialOrd for Text {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for Text {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        // Most texts end within the first half.
        let (front, back) = self.halves();
        state.write_u128(front);
        if front as u8 != 0 {
            state.write_u128(back);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn it_reads_back_and_sorts_as_its_string_does(
            stem in "[@0p]{0,20}", one in "[@0p]{0,12}", other in "[@0p]{0,12}",
        ) {
            let (one, other) = (stem.clone() + &one, stem + &other);
            let text = |string: &str| Text::new(string.as_bytes()).unwrap();
            prop_assert_eq!(text(&one).as_str().to_owned(), one.clone());
            let halves = one.split_once('@').map(|(before, after)| (text(before), text(after)));
            prop_assert!(text(&one).split(b'@') == halves);
            prop_assert_eq!(text(&one).cmp(&text(&other)), one.cmp(&other));
        }
    }
}
