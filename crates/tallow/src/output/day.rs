//! A hub's signed statement for one day.

use tallow_ledger::office::{AssetDay, DayLine, DayStatement};

use super::{Format, columns, or_dash, row, table, timestamp};
use crate::exit::Exit;

impl Format {
    /// Only if it is signed, and adds up.
    pub fn day_statement(&self, statement: &DayStatement) -> anyhow::Result<()> {
        statement.verify().map_err(|cause| Exit::Refused.because(cause))?;
        self.show(statement, |it| {
            let head = columns([
                row!["Signed by", format!("{} ({})", it.hub, or_dash(it.hub_name))],
                row!["Member", format!("{} ({})", it.member, or_dash(it.name))],
                row!["Day", it.day],
                row!["Day before", or_dash(it.previous)],
                row!["Closed at", timestamp(it.closed_at)],
            ]);
            let line = |it: &DayLine| {
                let other = it.counterparty.map_or("outside".into(), |key| format!("{key:.12}"));
                row![
                    it.number,
                    timestamp(it.at),
                    it.amount,
                    it.asset,
                    other,
                    or_dash(it.memo),
                    or_dash(it.reference.as_ref())
                ]
            };
            let sums = |it: &AssetDay| {
                row![
                    it.asset,
                    it.opening,
                    it.lines,
                    -it.funded,
                    it.released,
                    it.captured,
                    it.closing,
                    it.in_holds
                ]
            };
            let lines = table(
                ["line", "time", "amount", "asset", "counterparty", "memo", "reference"],
                it.lines.iter().map(line),
            );
            let header = [
                "asset",
                "opening",
                "lines",
                "into holds",
                "released back",
                "captured",
                "closing",
                "in holds",
            ];
            format!("{head}\n\n{lines}\n\n{}", table(header, it.assets.iter().map(sums)))
        })
    }
}
