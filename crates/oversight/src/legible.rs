//! Rust escapes every combining mark, though many scripts cannot be read without them.

/// Whether `mark` is part of the word that `before` ends with. Elsewhere it could hide, or disguise a digit or a quote.
pub fn continues_word(before: &str, mark: char) -> bool {
    let mut earlier = before.chars().rev().skip_while(|it| is_mark(*it));
    match mark {
        // Persian and the scripts of India spell with the two joiners.
        '\u{200c}' | '\u{200d}' => earlier.next().is_some_and(|it| it.is_alphabetic() && !it.is_ascii()),
        _ => is_mark(mark) && earlier.next().is_some_and(char::is_alphabetic),
    }
}

/// One that can be seen. A string escapes just these only at its start.
fn is_mark(c: char) -> bool {
    let is_blank = matches!(u32::from(c), 0x34f | 0x17b4..=0x17b5 | 0x180b..=0x180f | 0xfe00..=0xfe0f | 0xe0100..=0xe01ef);
    !is_blank && c.escape_debug().len() > 1 && format!("a{c}").escape_debug().count() == 2
}

/// Puts back the marks of words. What is stored keeps its escapes, since an approval is for those very words.
pub(crate) fn legible(escaped: &str) -> String {
    const OPENING: &str = "\\u{";
    let mut parts = escaped.split(OPENING);
    let mut shown = String::from(parts.next().unwrap_or_default());
    for part in parts {
        let decoded = part
            .split_once('}')
            .and_then(|(hex, rest)| Some((char::from_u32(u32::from_str_radix(hex, 16).ok()?)?, rest)));
        match decoded.filter(|(mark, _)| continues_word(&shown, *mark)) {
            Some((mark, rest)) => shown.extend([mark].into_iter().chain(rest.chars())),
            None => shown.extend([OPENING, part]),
        }
    }
    shown
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_are_shown_whole() {
        for text in ["प्रिया शर्मा", "ค่าเช่าบ้าน ที่นี่", "Jose\u{301}", "مُحَمَّد", "علی\u{200c}رضا", "ශ්\u{200d}රී"]
        {
            assert_eq!(legible(&format!("{text:?}")), format!("\"{text}\""));
        }
    }

    #[test]
    fn what_could_mislead_stays_escaped() {
        let hidden = ["a\u{200d}b", "a\u{fe0f}", "क\u{34f}", "क\u{e0041}", "क\u{202e}", "a\u{1b}[2J\n"];
        for text in hidden.into_iter().chain(["\u{301}a", "1\u{336}0", "a\"\u{301}", "क\\u{94d}", "\\u{"]) {
            assert_eq!(legible(&format!("{text:?}")), format!("{text:?}"));
        }
    }
}
