//! ILP addresses (RFC 15).

pub const MAX_LENGTH: usize = 1023;
const SCHEMES: [&str; 10] =
    ["g", "private", "example", "peer", "self", "test", "test1", "test2", "test3", "local"];

/// A known scheme and at least one more segment.
pub fn is_valid(address: &str) -> bool {
    address.contains('.') && is_valid_prefix(address)
}

/// Like an address, but a scheme alone will do.
pub fn is_valid_prefix(prefix: &str) -> bool {
    let mut segments = prefix.split('.');
    prefix.len() <= MAX_LENGTH
        && segments.next().is_some_and(|scheme| SCHEMES.contains(&scheme))
        && segments.all(is_segment)
}

fn is_segment(segment: &str) -> bool {
    !segment.is_empty()
        && segment.bytes().all(|b| b.is_ascii_alphanumeric() || matches!(b, b'_' | b'~' | b'-'))
}

/// The segments that follow `prefix`, which are none if it is the whole address. Only whole segments
/// match, so `g.al` does not capture `g.alice`.
pub fn strip_prefix<'a>(address: &'a str, prefix: &str) -> Option<&'a str> {
    match address.strip_prefix(prefix)? {
        "" => Some(""),
        rest => rest.strip_prefix('.'),
    }
}

pub fn has_prefix(address: &str, prefix: &str) -> bool {
    strip_prefix(address, prefix).is_some()
}

/// The address and each shorter prefix of it, longest first.
pub fn prefixes(address: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(address), |prefix| prefix.rsplit_once('.').map(|(shorter, _)| shorter))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_segments_match() {
        assert_eq!(strip_prefix("g.alice.one.two", "g.alice"), Some("one.two"));
        assert_eq!(strip_prefix("g.alice", "g.alice"), Some(""));
        assert_eq!(strip_prefix("g.alice", "g.al"), None);
        assert_eq!(prefixes("g.alice.one").collect::<Vec<_>>(), ["g.alice.one", "g.alice", "g"]);
    }

    #[test]
    fn an_address_has_at_most_1023_characters() {
        assert!(is_valid(&format!("g.{}", "a".repeat(1021))));
        assert!(!is_valid(&format!("g.{}", "a".repeat(1022))));
    }
}
