//! The one folding of what people type, under which names are compared and texts are searched.

use any_ascii::any_ascii_char;
use icu_casemap::CaseMapper;
use icu_normalizer::properties::CanonicalCombiningClassMap;
use icu_normalizer::{ComposingNormalizer, DecomposingNormalizer};
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup};
use icu_properties::{CodePointMapData, CodePointSetData};

const APOSTROPHES: [char; 10] = ['´', 'ʹ', 'ʻ', 'ʼ', 'ʾ', 'ʿ', '‘', '’', '′', '\u{5f3}'];
/// It only stretches an Arabic word.
const TATWEEL: char = '\u{640}';

/// Without case, accents, optional marks and unseen characters. A part of a text folds to a part of its folding.
pub fn fold(text: &str) -> String {
    // In pieces, a syllable would be found in a longer one: 수 in 숙, or カ in ガ.
    ComposingNormalizer::new_nfc().normalize(&fold_to_pieces(text)).into_owned()
}

/// Without case or extra spaces, but with every mark, since one may be all that tells two names apart.
pub(crate) fn fold_case(text: &str) -> String {
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    CaseMapper::new().fold_string(&DecomposingNormalizer::new_nfd().normalize(&text)).into_owned()
}

fn fold_to_pieces(text: &str) -> String {
    let unseen = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let letters = text.chars().map(|letter| if APOSTROPHES.contains(&letter) { '\'' } else { letter });
    let letters = DecomposingNormalizer::new_nfkd().normalize_iter(letters);
    let bare: String =
        letters.filter(|it| !is_optional_mark(*it) && !unseen.contains(*it) && *it != TATWEEL).collect();
    let mut folded = String::with_capacity(bare.len());
    for letter in CaseMapper::new().fold_string(&bare).chars() {
        match letter {
            // Latin letters such as ł and ı do not decompose, and documents have their own dashes and quotes.
            '\u{a0}'..='\u{2af}' | '\u{2010}'..='\u{2027}' => {
                folded += &any_ascii_char(letter).to_lowercase()
            }
            // Persian and Arabic keyboards give other forms of yeh, kaf and alef.
            '\u{6cc}' | '\u{649}' => folded.push('\u{64a}'),
            '\u{6a9}' => folded.push('\u{643}'),
            '\u{671}' => folded.push('\u{627}'),
            _ => folded.push(letter),
        }
    }
    folded
}

/// Overlays, the nukta, Hebrew and Arabic points, and accents. Other marks are vowels or tones, or change a consonant.
fn is_optional_mark(letter: char) -> bool {
    matches!(CanonicalCombiningClassMap::new().get_u8(letter), 1 | 7 | 10..=36 | 200..)
}

/// The words of a name, folded, in each way that it can be read: a hyphen or a full stop may part words or join them.
pub(crate) fn readings(name: &str) -> [Vec<String>; 4] {
    let category = CodePointMapData::<GeneralCategory>::new();
    let parts = |it: char| {
        it.is_whitespace()
            || it.is_ascii_punctuation()
            || GeneralCategoryGroup::Punctuation.contains(category.get(it))
    };
    let name = fold_to_pieces(name).replace(['\'', '`'], "");
    [&[][..], &['-'], &['.'], &['-', '.', '/', '&', '・']].map(|joiners| {
        name.replace(joiners, "").split(parts).filter(|word| !word.is_empty()).map(String::from).collect()
    })
}
