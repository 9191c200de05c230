//! Prints a list of any length a page at a time, so memory stays flat.

use std::io::{self, BufWriter, Write};

use serde::Serialize;
use tallow_server::HubError;

use crate::output::{Format, unless_reader_left};

pub fn list<T: Serialize, const N: usize>(
    format: &Format,
    header: [&str; N],
    pages: impl Iterator<Item = Result<Vec<T>, HubError>>,
    cells: impl Fn(&T) -> [String; N],
) -> anyhow::Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    let written = if format.json { json(&mut out, pages) } else { table(&mut out, header, pages, cells) };
    written.and_then(|()| Ok(out.flush()?)).or_else(unless_reader_left)
}

/// One array, which is left open if a page fails: half a list must not read as a whole one.
fn json<T: Serialize>(
    out: &mut impl Write,
    pages: impl Iterator<Item = Result<Vec<T>, HubError>>,
) -> anyhow::Result<()> {
    let mut is_empty = true;
    for page in pages {
        for row in page? {
            let before = if std::mem::take(&mut is_empty) { '[' } else { ',' };
            write!(out, "{before}\n  {}", serde_json::to_string(&row)?)?;
        }
    }
    Ok(writeln!(out, "{}]", if is_empty { '[' } else { '\n' })?)
}

/// A column is as wide as its widest cell so far.
fn table<T, const N: usize>(
    out: &mut impl Write,
    header: [&str; N],
    pages: impl Iterator<Item = Result<Vec<T>, HubError>>,
    cells: impl Fn(&T) -> [String; N],
) -> anyhow::Result<()> {
    let (mut rows, mut widths) = (vec![header.map(str::to_uppercase)], [0; N]);
    for page in pages {
        rows.extend(page?.iter().map(&cells));
        for (column, cell) in rows.iter().flat_map(|row| row.iter().enumerate()) {
            widths[column] = widths[column].max(cell.len());
        }
        for row in rows.drain(..) {
            let padded = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
            writeln!(out, "{}", padded.collect::<Vec<_>>().join("  ").trim_end())?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tallow_ledger::Refusal;

    use super::*;

    fn pages(last: Result<Vec<u32>, HubError>) -> impl Iterator<Item = Result<Vec<u32>, HubError>> {
        [Ok(vec![1, 22]), last].into_iter()
    }

    #[test]
    fn a_page_is_written_before_the_next_is_read() {
        let (mut text, mut array) = (Vec::new(), Vec::new());
        let cells = |number: &u32| [number.to_string(), "x".into()];
        assert!(table(&mut text, ["n", "m"], pages(Err(Refusal::Busy.into())), cells).is_err());
        assert!(json(&mut array, pages(Err(Refusal::Busy.into()))).is_err());
        assert_eq!([&text[..], &array[..]], [&b"N   M\n1   x\n22  x\n"[..], b"[\n  1,\n  22"]);
    }

    #[test]
    fn pages_make_one_array() {
        let mut array = Vec::new();
        json(&mut array, pages(Ok(vec![3]))).unwrap();
        assert_eq!(serde_json::from_slice::<Vec<u32>>(&array).unwrap(), [1, 22, 3]);
    }
}
