//! Newline-delimited JSON, which arrives in chunks that end anywhere.

use bytes::{Bytes, BytesMut};
use serde::Serialize;

const USUAL_LINE_BYTES: usize = 640;

#[derive(Default)]
pub struct Lines {
    bytes: BytesMut,
    is_skipping: bool,
}

impl Lines {
    pub fn push(&mut self, mut chunk: &[u8]) {
        if self.is_skipping {
            let Some(end) = chunk.iter().position(|byte| *byte == b'\n') else { return };
            (chunk, self.is_skipping) = (&chunk[end + 1..], false);
        }
        self.bytes.extend_from_slice(chunk);
    }

    /// With no whole line waiting: drops the one that has begun, and the rest of it as that comes.
    pub fn skip_line(&mut self) {
        *self = Self { bytes: BytesMut::new(), is_skipping: true };
    }

    /// The next whole line, with its ending.
    pub fn pop(&mut self) -> Option<Bytes> {
        let end = self.bytes.iter().position(|byte| *byte == b'\n')?;
        Some(self.bytes.split_to(end + 1).freeze())
    }

    pub fn has_line(&self) -> bool {
        self.bytes.contains(&b'\n')
    }

    /// The bytes that have not been popped.
    pub fn waiting(&self) -> usize {
        self.bytes.len()
    }
}

pub fn write_line(out: &mut Vec<u8>, value: &impl Serialize) {
    // From empty, a buffer would grow seven times for one line.
    out.reserve(USUAL_LINE_BYTES);
    serde_json::to_writer(&mut *out, value).expect("our own types have string keys");
    out.push(b'\n');
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_comes_out_only_once_it_is_whole() {
        let mut lines = Lines::default();
        lines.push(b"one\r\ntw");
        assert_eq!((lines.pop(), lines.pop()), (Some("one\r\n".into()), None));
        lines.push(b"o\n");
        assert_eq!((lines.pop(), lines.waiting()), (Some("two\n".into()), 0));
    }

    #[test]
    fn no_part_of_a_skipped_line_comes_out() {
        let mut lines = Lines::default();
        lines.push(b"lo");
        lines.skip_line();
        ["o", "ng\nne", "xt\n"].iter().for_each(|chunk| lines.push(chunk.as_bytes()));
        assert_eq!((lines.pop(), lines.pop()), (Some("next\n".into()), None));
    }
}
