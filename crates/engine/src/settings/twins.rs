//! Names that differ only in case, which people take for the same.

use std::collections::BTreeMap;

use tallow_money::Name;

/// The other keys that equal `name` when case is ignored. It follows only prefixes that some key has, so a million
/// accounts need no second index.
pub(crate) fn twins<V>(map: &BTreeMap<Name, V>, name: Name) -> Vec<Name> {
    let mut prefixes = vec![String::new()];
    for letter in name.as_str().chars() {
        let mut cases = vec![letter.to_ascii_uppercase(), letter.to_ascii_lowercase()];
        cases.dedup();
        let longer =
            prefixes.iter().flat_map(|prefix| cases.iter().map(move |case| format!("{prefix}{case}")));
        prefixes = longer.filter(|prefix| first_with(map, prefix).is_some()).collect();
    }
    let found = prefixes.iter().filter_map(|spelling| first_with(map, spelling));
    found.filter(|other| *other != name && other.as_str().len() == name.as_str().len()).collect()
}

fn first_with<V>(map: &BTreeMap<Name, V>, prefix: &str) -> Option<Name> {
    let (first, _) = map.range(prefix.parse::<Name>().ok()?..).next()?;
    first.as_str().starts_with(prefix).then_some(*first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_that_differ_in_case_alone_are_twins() {
        let name = |text: &str| text.parse::<Name>().unwrap();
        let names = ["AMINA-2", "Amin", "aMina-2", "amina-2", "amina-22", "Amina-2x", "amina_2"];
        let map = BTreeMap::from(names.map(|text| (name(text), ())));
        assert_eq!(twins(&map, name("amina-2")), [name("AMINA-2"), name("aMina-2")]);
        assert_eq!(twins(&map, name("amina")), []);
    }
}
