//! A list of any length, printed a page at a time so that it is never all in memory.

use std::io::{self, Write};

use comfy_table::{ColumnConstraint, Width};
use indicatif::ProgressBar;
use serde::Serialize;

use super::{Format, layout, unwritten};

/// Rows that are laid out together. A column grows wider when a later page needs it to.
const PAGE_ROWS: usize = 1000;

pub struct Listing<const N: usize> {
    is_json: bool,
    /// Whichever of these two is in use has not been printed yet.
    rows: Vec<[String; N]>,
    text: String,
    widths: [u16; N],
    items: usize,
    has_reader: bool,
    progress: ProgressBar,
}

impl Format {
    pub fn listing<const N: usize>(&self, header: [&str; N]) -> Listing<N> {
        let (rows, text) = (vec![header.map(str::to_uppercase)], String::new());
        Listing {
            is_json: self.json,
            rows,
            text,
            widths: [0; N],
            items: 0,
            has_reader: true,
            progress: ProgressBar::hidden(),
        }
    }
}

impl<const N: usize> Listing<N> {
    pub fn above(self, progress: ProgressBar) -> Self {
        Self { progress, ..self }
    }

    /// False once a reader such as `head` has had enough.
    pub fn has_reader(&self) -> bool {
        self.has_reader
    }

    pub fn add<R: IntoIterator<Item = [String; N]>>(
        &mut self,
        item: &impl Serialize,
        rows: impl FnOnce() -> R,
    ) -> anyhow::Result<()> {
        if self.is_json {
            // As the only item of an array it is indented as it should be.
            let alone = serde_json::to_string_pretty(&[item])?;
            self.text.push(if self.items == 0 { '[' } else { ',' });
            self.text.push_str(&alone["[".len()..alone.len() - "\n]".len()]);
        } else {
            self.rows.extend(rows());
        }
        self.items += 1;
        if self.items.is_multiple_of(PAGE_ROWS) { self.print() } else { Ok(()) }
    }

    /// `footer` is for people only.
    pub fn finish(mut self, footer: impl IntoIterator<Item = [String; N]>) -> anyhow::Result<()> {
        self.rows.extend(footer);
        if self.is_json {
            self.text.push_str(if self.items == 0 { "[]\n" } else { "\n]\n" });
        }
        self.print()
    }

    fn print(&mut self) -> anyhow::Result<()> {
        if !self.is_json && !self.rows.is_empty() {
            let mut table = layout(self.rows.drain(..));
            let needed = table.column_max_content_widths();
            for ((column, width), needed) in table.column_iter_mut().zip(&mut self.widths).zip(needed) {
                *width = needed.saturating_add(column.padding_width()).max(*width);
                column.set_constraint(ColumnConstraint::LowerBoundary(Width::Fixed(*width)));
            }
            self.text = table.trim_fmt() + "\n";
        }
        let written =
            self.progress.suspend(|| io::stdout().write_all(std::mem::take(&mut self.text).as_bytes()));
        self.has_reader &= written.is_ok();
        written.or_else(unwritten)
    }
}
