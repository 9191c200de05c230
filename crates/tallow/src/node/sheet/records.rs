//! Splits a sheet's text into rows, and finds the rows that the split may have got wrong.

use std::io::Read;

use anyhow::ensure;
use csv::{ByteRecord, ReaderBuilder, StringRecord};

/// A row that is not blank.
pub struct Record<'a> {
    /// Where it starts.
    pub line: u64,
    /// As it is in the file, without its line end.
    text: &'a str,
    pub has_line_end: bool,
    is_outsize: bool,
    cells: StringRecord,
    delimiter: char,
}

/// A row takes many times its size in memory while it is split.
const MAX_ROW_BYTES: u64 = 1 << 20;
const LINE_ENDS: [char; 2] = ['\r', '\n'];

pub fn records(text: &str, delimiter: u8) -> impl Iterator<Item = Record<'_>> {
    let mut builder = ReaderBuilder::new();
    let mut reader =
        builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text.as_bytes().take(0));
    let (mut line, mut counted) = (1, 0);
    let next = move || {
        let (mut cells, from) = (ByteRecord::with_capacity(256, 8), reader.position().byte() as usize);
        reader.get_mut().set_limit(MAX_ROW_BYTES);
        let is_row = reader.read_byte_record(&mut cells).expect("any text in memory is a flexible CSV");
        // The reader takes the limit for the end of the file, so this row is the last.
        let is_outsize = reader.get_ref().limit() == 0;
        (is_row || is_outsize).then_some(())?;
        let (cells, end) = (
            StringRecord::from_byte_record_lossy(cells),
            text.floor_char_boundary(reader.position().byte() as usize),
        );
        let own = text[from..end].trim_start_matches(LINE_ENDS);
        // The reader counts only line feeds, and some spreadsheets end their lines with a lone carriage return.
        let before = &text[counted..end - own.len()];
        line += before.replace("\r\n", "\n").matches(LINE_ENDS).count() as u64;
        counted += before.len();
        let (text, has_line_end) = (own.trim_end_matches(LINE_ENDS), own.ends_with(LINE_ENDS));
        Some(Record { line, text, has_line_end, is_outsize, cells, delimiter: delimiter.into() })
    };
    std::iter::from_fn(next).filter(|record| record.is_outsize || record.cells().any(|cell| !cell.is_empty()))
}

impl Record<'_> {
    pub fn width(&self) -> usize {
        self.cells.len()
    }

    pub fn cells(&self) -> impl Iterator<Item = &str> {
        self.cells.iter().map(str::trim)
    }

    /// Whether a line end or a closing quote shows where its last cell ends.
    pub fn is_surely_whole(&self) -> bool {
        let is_quoted = |cell: &str| self.text.ends_with(&format!("\"{}\"", cell.replace('"', "\"\"")));
        self.has_line_end || self.cells.iter().next_back().is_some_and(is_quoted)
    }

    /// A row may leave out its last cells.
    pub fn cell(&self, index: usize) -> &str {
        self.cells.get(index).unwrap_or("").trim()
    }

    /// The reader takes any quotes, and a stray one makes a cell of the rows that follow it.
    pub fn check_quotes(&self) -> anyhow::Result<()> {
        ensure!(!self.is_outsize, "the row is over 1 MiB: a quote may not be closed on this line");
        let opened = |cell: &str| format!("\"{}", cell.replace('"', "\"\""));
        for cell in self.cells.iter().filter(|cell| cell.contains(LINE_ENDS)) {
            let is_closed = self.text.contains(&(opened(cell) + "\""));
            let holds_a_row =
                cell.to_ascii_lowercase().contains("g.tallow.") && cell.contains(self.delimiter);
            ensure!(is_closed && !holds_a_row, "a quote is not closed on this line, and would hide the next");
        }
        let last = self.cells.iter().next_back().filter(|cell| !cell.is_empty());
        let is_open =
            last.is_some_and(|cell| self.text.ends_with(&format!("{}{}", self.delimiter, opened(cell))));
        ensure!(!is_open, "a quote is not closed: the file may have been cut short");
        Ok(())
    }

    /// The digits that would follow the comma, if this cell and the next may be one number, as in `150,000`.
    pub fn digits_after_comma(&self, index: usize) -> Option<&str> {
        let (left, right) = (self.cells.get(index)?.trim_start(), self.cells.get(index + 1)?);
        let is_digits = |text: &str| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        // What follows the digits may be the number's decimals, or its asset.
        let number = right.split(' ').next()?;
        let (digits, decimals) = number.split_once('.').unwrap_or((number, "0"));
        let fits = match digits.len() {
            1 | 2 => digits == number,
            3 => left.len() <= 3,
            _ => false,
        };
        let is_unquoted = || self.text.contains(&format!("{left},{right}"));
        let is_bare = right.trim_end() == number
            || right[number.len()..].trim().bytes().all(|byte| byte.is_ascii_uppercase());
        (self.delimiter == ','
            && [left, digits, decimals].into_iter().all(is_digits)
            && fits
            && is_bare
            && is_unquoted())
        .then_some(digits)
    }
}
