//! Names that differ only in case, which people take for the same.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use tallow_money::Name;

/// The other names that equal `name` when case is ignored. `first_from` gives the first name that is not before its
/// argument. It follows only prefixes that some name has, so a million accounts need no second index.
pub(crate) fn twins(name: Name, first_from: impl Fn(Name) -> Option<Name>) -> Vec<Name> {
    let first_with =
        |prefix: &str| first_from(prefix.parse().ok()?).filter(|first| first.as_str().starts_with(prefix));
    // For each spelling of the letters so far, the first name that begins with it.
    let mut firsts = vec![None::<Name>];
    for (at, letter) in name.as_str().char_indices() {
        let mut cases = vec![letter.to_ascii_uppercase(), letter.to_ascii_lowercase()];
        cases.dedup();
        let follow = |first: &Option<Name>, case: char| {
            let (prefix, rest) = first.as_ref().map_or("", Name::as_str).split_at(at);
            match rest.chars().next().cmp(&Some(case)) {
                Ordering::Less => first_with(&format!("{prefix}{case}")),
                Ordering::Equal => *first,
                Ordering::Greater => None,
            }
        };
        let longer = firsts.iter().flat_map(|first| cases.iter().filter_map(|case| follow(first, *case)));
        firsts = longer.map(Some).collect();
    }
    firsts
        .into_iter()
        .flatten()
        .filter(|other| *other != name && other.as_str().len() == name.as_str().len())
        .collect()
}

pub(crate) fn twins_in<V>(map: &BTreeMap<Name, V>, name: Name) -> Vec<Name> {
    twins(name, |from| map.range(from..).next().map(|(first, _)| *first))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn it_finds_what_a_scan_would(names in prop::collection::vec("[aAbB_1]{1,3}", 0..80), name in "[aAbB_1]{1,3}") {
            let map: BTreeMap<Name, ()> = names.iter().map(|name| (name.parse().unwrap(), ())).collect();
            let is_twin = |other: &&Name| other.as_str() != name && other.as_str().eq_ignore_ascii_case(&name);
            prop_assert_eq!(twins_in(&map, name.parse().unwrap()), map.keys().filter(is_twin).copied().collect::<Vec<_>>());
        }
    }

    #[test]
    fn only_names_that_differ_in_case_alone_are_twins() {
        let name = |text: &str| text.parse::<Name>().unwrap();
        let names = ["AMINA-2", "Amin", "aMina-2", "amina-2", "amina-22", "Amina-2x", "amina_2"];
        let map = BTreeMap::from(names.map(|text| (name(text), ())));
        assert_eq!(twins_in(&map, name("amina-2")), [name("AMINA-2"), name("aMina-2")]);
        assert_eq!(twins_in(&map, name("amina")), []);
    }
}
