//! A timed run's figures as tables, which print as Markdown.

use std::fmt;

use serde::Serialize;

use super::last::LastMachine;
use super::table::{CoreRow, Limit, PhaseRow, Timing};
use super::{Spread, Stolen};

#[derive(Clone, Debug, Serialize)]
pub struct Table {
    pub heads: Vec<String>,
    pub rows: Vec<Vec<String>>,
}

impl Table {
    fn new<const N: usize>(heads: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> Self {
        Self { heads: heads.map(String::from).into(), rows: rows.into_iter().map(Vec::from).collect() }
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cells = |column: usize| self.rows.iter().chain([&self.heads]).map(move |row| &row[column]);
        let width = |column| cells(column).map(|cell| cell.chars().count()).fold(3, usize::max);
        let widths = Vec::from_iter((0..self.heads.len()).map(width));
        let rule = Vec::from_iter(widths.iter().map(|&width| "-".repeat(width)));
        for row in [&self.heads, &rule].into_iter().chain(&self.rows) {
            write!(f, "\n| {:1$} |", row[0], widths[0])?;
            row.iter().zip(&widths).skip(1).try_for_each(|(cell, width)| write!(f, " {cell:>width$} |"))?;
        }
        Ok(())
    }
}

/// Small figures get a decimal.
fn figure(value: f64) -> String {
    format!("{value:.*}", usize::from(value.abs() < 20.0))
}

fn known(value: Option<f64>) -> String {
    value.map_or("-".into(), figure)
}

impl Spread {
    fn figures(self) -> [String; 3] {
        [self.half, self.most, self.last].map(figure)
    }
}

impl Timing {
    pub fn tables(&self) -> Vec<Table> {
        let pairs = |rows: &[(String, [f64; 2])]| {
            Vec::from_iter(
                rows.iter().map(|(name, [one, other])| [name.clone(), figure(*one), figure(*other)]),
            )
        };
        let machines = self.by_machine.iter().map(|(name, spread)| {
            let [half, most, last] = spread.figures();
            [name.clone(), half, most, last]
        });
        let tables = [
            self.summary(),
            self.phase_table(),
            Table::new(["Machines", "Half", "90%", "The last"], machines),
            Table::new(
                ["Cores", "Running", "Waiting for one", "µs a payment", "Time slices a payment"],
                self.cores.iter().map(CoreRow::figures),
            ),
            Table::new(["Why the last payments were last", "Typical", "Slowest 1%"], pairs(&self.traits)),
            Table::new(["Commonest among the slowest, %", "Typical", "Slowest 1%"], pairs(&self.commonest)),
            Table::new(
                [
                    "The last machines",
                    "p99, ms",
                    "Load, times the mean",
                    "Taken, %",
                    "Idle, %",
                    "Faults",
                    "Longest phase",
                ],
                self.last_machines.iter().map(LastMachine::figures),
            ),
            Table::new(
                ["The busiest threads", "Ran, %", "Waited for a core, %"],
                pairs(&self.busiest_threads),
            ),
        ];
        tables.into_iter().filter(|table| !table.rows.is_empty()).collect()
    }

    fn summary(&self) -> Table {
        let mut rows = vec![("The client's wait, p50", self.p50_ms), ("The client's wait, p99", self.p99_ms)];
        if let Some(Limit { ms, one_trip_ms, commit_ms, hop_ms, distance_ms }) = self.limit {
            rows.push(("The limit, for the median payment", ms));
            rows.extend((one_trip_ms < ms).then_some(("The limit, in one trip", one_trip_ms)));
            rows.extend([
                ("From: the direct round trip", distance_ms),
                ("From: a quick hop, there and back", hop_ms),
                ("From: a quick commit", commit_ms),
            ]);
        }
        let head =
            format!("Where the time went: {} payments followed, one in {}", self.followed, self.one_in);
        Table::new([&head, "ms"], rows.into_iter().map(|(name, ms)| [name.into(), figure(ms)]))
    }

    /// Without the phases that no payment met.
    fn phase_table(&self) -> Table {
        let met = self.phases.iter().filter(|row| row.by_machine_ms.last > 0.0);
        let rows = met.map(|&PhaseRow { phase, typical_ms, slowest_ms, by_machine_ms }| {
            let [half, most, last] = by_machine_ms.figures();
            [phase.label().into(), figure(typical_ms), figure(slowest_ms), half, most, last]
        });
        let sum = |of: fn(&PhaseRow) -> f64| figure(self.phases.iter().map(of).sum());
        let none = String::new;
        let all = ["All".into(), sum(|it| it.typical_ms), sum(|it| it.slowest_ms), none(), none(), none()];
        let heads = ["Phases, ms", "Typical", "Slowest 1%", "Machines' means: half", "90%", "The last"];
        Table::new(heads, rows.chain([all]))
    }
}

impl CoreRow {
    fn figures(&self) -> [String; 5] {
        let Self { role, running, waiting, us_per_payment, slices_per_payment } = self;
        [role.clone(), figure(*running), known(*waiting), figure(*us_per_payment), known(*slices_per_payment)]
    }
}

impl LastMachine {
    fn figures(&self) -> [String; 7] {
        let [stolen, idle] =
            [self.stolen_share, self.idle_share].map(|share| known(share.map(|it| it * 100.0)));
        let (machine, phase) = (format!("Machine {}", self.machine), self.longest_phase.label().into());
        [machine, figure(self.p99_ms), figure(self.load), stolen, idle, self.faults.join(", "), phase]
    }
}

impl fmt::Display for Stolen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [half, most, last] =
            [self.spread.half, self.spread.most, self.spread.last].map(|it| figure(it * 100.0));
        match self.by_machine.len() {
            1 => write!(f, "the machine's host took {last}% of its time"),
            _ => write!(
                f,
                "hosts took {half}% of the median machine's time, {most}% at 90%, and {last}% of the worst"
            ),
        }
    }
}

impl fmt::Display for Timing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.tables().iter().try_for_each(|table| writeln!(f, "{table}"))
    }
}
