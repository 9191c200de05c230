//! Tables for people and JSON for programs.

mod day;
mod listing;
mod totals;

use std::fmt::Display;
use std::io::{self, Write};
use std::time::Duration;

use clap::Args;
use comfy_table::{Table, presets};
use indicatif::ProgressBar;
use serde::Serialize;
use tallow_oversight::continues_word;
use tallow_wire::WallTime;

use crate::exit::Exit;

#[derive(Args)]
pub struct Format {
    /// Print JSON, for programs
    #[arg(long, global = true)]
    pub json: bool,
}

impl Format {
    pub fn show<T: Serialize, D: Display>(
        &self,
        value: &T,
        text: impl FnOnce(&T) -> D,
    ) -> anyhow::Result<()> {
        if self.json { print(serde_json::to_string_pretty(value)?) } else { print(text(value)) }
    }
}

pub fn print(text: impl Display) -> anyhow::Result<()> {
    writeln!(io::stdout(), "{text}").or_else(unwritten)
}

/// On standard error, whose failure changes nothing about the outcome.
pub fn remark(text: impl Display) {
    writeln!(io::stderr(), "{text}").ok();
}

/// Money may have moved by now, so a failure must not give the exit code that says that nothing was sent.
fn unwritten(error: io::Error) -> anyhow::Result<()> {
    unless_reader_left(error.into())
        .map_err(|error| Exit::Unknown.because(format!("cannot write the result: {error}")))
}

/// A reader that has had enough, such as `head`, is no error.
pub fn unless_reader_left(error: anyhow::Error) -> anyhow::Result<()> {
    let left =
        error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::BrokenPipe);
    if left { Ok(()) } else { Err(error) }
}

/// Shown on a terminal only, until it is dropped.
pub fn spinner(message: impl Into<String>) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(message.into());
    spinner.enable_steady_tick(Duration::from_millis(120));
    spinner
}

/// Puts the key on the screen before any money moves, in case the command is interrupted.
pub fn spinner_with_key(doing: &str, key: &str) -> ProgressBar {
    spinner(format!("{doing} under the key {}", printable(key)))
}

/// One row of a [`table`], from anything that can be displayed.
macro_rules! row {
    ($($cell:expr),* $(,)?) => { [$($cell.to_string()),*] };
}
pub(crate) use row;

pub fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    columns([header.map(str::to_uppercase)].into_iter().chain(rows))
}

pub fn columns<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    layout(rows).trim_fmt()
}

fn layout<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> Table {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(rows.into_iter().map(|row| row.map(|cell| printable(&cell))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table
}

/// Strangers write memos and reject messages, and must not be able to steer the terminal with them.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for c in text.chars() {
        if matches!(c, ' '..='~') || continues_word(&shown, c) {
            shown.push(c)
        } else {
            shown.extend(c.escape_debug())
        }
    }
    shown
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

/// The name of an enum's variant, in lower case.
pub fn word(variant: impl std::fmt::Debug) -> String {
    format!("{variant:?}").to_lowercase()
}

/// In UTC, to the second.
pub fn timestamp(at: WallTime) -> String {
    or_dash(i64::try_from(at.0 / 1000).ok().and_then(|seconds| jiff::Timestamp::from_second(seconds).ok()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memo_cannot_steer_the_terminal() {
        let shown = table(["memo"], [row!["\x1b[2J\u{202e}rent\nfor Zoë's \"flat\""]]);
        assert_eq!(shown, "MEMO\n\\u{1b}[2J\\u{202e}rent\\nfor Zoë's \"flat\"");
    }
}
