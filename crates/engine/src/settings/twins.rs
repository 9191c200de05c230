//! Names that differ only in case, which people take for the same.

use std::collections::BTreeMap;

use tallow_money::Name;

/// The other names that equal `name` when case is ignored. `first_from` gives the first name that is not before its
/// argument. It follows only prefixes that some name has, so a million accounts need no second index.
pub(crate) fn twins(name: Name, first_from: impl Fn(Name) -> Option<Name>) -> Vec<Name> {
    let first_with =
        |prefix: &str| first_from(prefix.parse().ok()?).filter(|first| first.as_str().starts_with(prefix));
    let mut prefixes = vec![String::new()];
    for letter in name.as_str().chars() {
        let mut cases = vec![letter.to_ascii_uppercase(), letter.to_ascii_lowercase()];
        cases.dedup();
        let longer =
            prefixes.iter().flat_map(|prefix| cases.iter().map(move |case| format!("{prefix}{case}")));
        prefixes = longer.filter(|prefix| first_with(prefix).is_some()).collect();
    }
    let found = prefixes.iter().filter_map(|spelling| first_with(spelling));
    found.filter(|other| *other != name && other.as_str().len() == name.as_str().len()).collect()
}

pub(crate) fn twins_in<V>(map: &BTreeMap<Name, V>, name: Name) -> Vec<Name> {
    twins(name, |from| map.range(from..).next().map(|(first, _)| *first))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_that_differ_in_case_alone_are_twins() {
        let name = |text: &str| text.parse::<Name>().unwrap();
        let names = ["AMINA-2", "Amin", "aMina-2", "amina-2", "amina-22", "Amina-2x", "amina_2"];
        let map = BTreeMap::from(names.map(|text| (name(text), ())));
        assert_eq!(twins_in(&map, name("amina-2")), [name("AMINA-2"), name("aMina-2")]);
        assert_eq!(twins_in(&map, name("amina")), []);
    }
}
