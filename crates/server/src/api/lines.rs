//! Newline-delimited JSON, which arrives in chunks that end anywhere.

use bytes::{Bytes, BytesMut};
use serde::Serialize;

const USUAL_LINE_BYTES: usize = 640;

#[derive(Default)]
pub struct Lines(BytesMut);

impl Lines {
    pub fn push(&mut self, chunk: &[u8]) {
        self.0.extend_from_slice(chunk);
    }

    /// The next whole line, with its ending.
    pub fn pop(&mut self) -> Option<Bytes> {
        let end = self.0.iter().position(|byte| *byte == b'\n')?;
        Some(self.0.split_to(end + 1).freeze())
    }

    pub fn has_line(&self) -> bool {
        self.0.contains(&b'\n')
    }

    /// The bytes that have not been popped.
    pub fn waiting(&self) -> usize {
        self.0.len()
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
}
