//! Reads a config's text, unless parsing it could use up the process's memory.

use std::borrow::Cow;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::ensure;

use crate::memory;

const MAX_BYTES: u64 = 256 << 20;
const ADVICE: &str = "open accounts with `tallow account add` or the API, which need no place in the file";

pub fn read_text(path: &Path) -> anyhow::Result<String> {
    read_within(path, memory::own_limit())
}

/// A byte order mark may say that it is UTF-16, which is what PowerShell's `>` writes.
pub fn decode_text(bytes: &[u8]) -> anyhow::Result<Cow<'_, str>> {
    let (text, _, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    ensure!(!is_malformed && !text.contains('\0'), "its encoding is not known: save it as UTF-8");
    Ok(text)
}

fn read_within(path: &Path, memory_bytes: u64) -> anyhow::Result<String> {
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    let is_small = file.metadata()?.len() <= MAX_BYTES
        && file.take(MAX_BYTES + 1).read_to_end(&mut bytes)? as u64 <= MAX_BYTES;
    ensure!(is_small, "it is over {} MiB: {ADVICE}", MAX_BYTES >> 20);
    let text = decode_text(&bytes)?.into_owned();
    drop(bytes);
    let needed = text.bytes().map(parsing_bytes).sum::<u64>();
    ensure!(
        needed <= memory_bytes / 4 * 3,
        "it may take {} MiB to parse, which is too near this process's limit on memory: raise that, or {ADVICE}",
        needed >> 20
    );
    Ok(text)
}

/// About the most that the parser takes for one byte. It holds all the tokens, and then a tree of all the values.
fn parsing_bytes(byte: u8) -> u64 {
    match byte {
        b'{' => 2560,
        b'.' => 1536,
        b'[' => 1024,
        b',' => 512,
        b'=' => 256,
        b'\n' => 128,
        _ => 24,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_reads_alike_however_it_was_saved_or_the_cause_is_named() {
        let text = "name = \"Zoë\"";
        let wide =
            |text: &str, order: fn(u16) -> [u8; 2]| Vec::from_iter(text.encode_utf16().flat_map(order));
        let marked = format!("\u{feff}{text}");
        for bytes in [wide(&marked, u16::to_le_bytes), wide(&marked, u16::to_be_bytes), marked.into_bytes()] {
            assert_eq!(decode_text(&bytes).unwrap(), text);
        }
        for bytes in [wide("a = 1", u16::to_le_bytes), b"Zo\xeb".to_vec()] {
            assert!(decode_text(&bytes).unwrap_err().to_string().contains("UTF-8"));
        }
    }

    #[test]
    fn a_config_that_would_exhaust_memory_is_refused() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "[node.accounts.amina]\nmethod = \"KES@nairobi\"\n".repeat(10_000)).unwrap();
        assert!(read_within(file.path(), 1 << 30).is_ok());
        let error = read_within(file.path(), 32 << 20).unwrap_err().to_string();
        assert!(error.contains("MiB to parse") && error.contains("tallow account add"), "{error}");

        file.as_file().set_len(MAX_BYTES + 1).unwrap();
        assert!(
            read_within(file.path(), u64::MAX).unwrap_err().to_string().starts_with("it is over 256 MiB")
        );
    }
}
