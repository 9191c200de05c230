//! Reads payments from a spreadsheet's CSV. What could mean two things is an error, never a guess.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use csv::{ReaderBuilder, StringRecord, Trim};
use data_encoding::HEXLOWER;
use tallow_engine::{Address, LONGEST_KEY, LONGEST_MEMO};
use tallow_money::{Method, Total};
use tallow_server::api::{Destination, NewPayment};
use tallow_wire::sha256;

use super::pay::minimum;
use crate::sum::Sum;

const COLUMNS: [&str; 6] = ["to", "amount", "asset", "key", "memo", "minimum"];

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Decimal {
    Point,
    Comma,
}

#[derive(Debug)]
pub struct Row {
    pub line: u64,
    pub from: Method,
    pub payment: NewPayment,
}

/// A row's key is `batch_key`, then its `key` cell. Without that column, what it pays to whom stands in, so that
/// rows may be added, removed or sorted between runs.
pub fn read(
    bytes: &[u8],
    methods: &BTreeSet<Method>,
    batch_key: Option<&str>,
    decimal: Option<Decimal>,
) -> anyhow::Result<Vec<Row>> {
    let (text, _, malformed) = encoding_rs::UTF_8.decode(bytes);
    ensure!(!malformed, "the file is not UTF-8: save it as \"CSV UTF-8\"");
    let width = |delimiter: &u8| records(&text, *delimiter).next().map(|(_, header)| header.len());
    let delimiter = [b'\t', b';', b','].into_iter().max_by_key(width).unwrap_or(b',');
    let mut records = records(&text, delimiter);
    let (line, header) = records.next().context("the file is empty")?;
    let header = columns(&header).with_context(|| format!("line {line} should be the header"))?;
    ensure!(
        batch_key.is_some() || header.iter().any(|name| name == "key"),
        "so that a second run pays nobody twice, add a `key` column or name this batch, as in --key payroll-march"
    );
    let (alike, keys) = (HashMap::new(), HashMap::new());
    let mut sheet = Sheet { header, methods, batch_key, decimal, delimiter, alike, keys };
    let read = |(line, record)| sheet.row(line, &record).with_context(|| format!("line {line}"));
    let rows: Vec<_> = records.map(read).collect::<Result<_, _>>()?;
    ensure!(!rows.is_empty(), "the file has a header and no payments");
    Ok(rows)
}

/// The rows that are not blank, each with the line on which it ends.
fn records(text: &str, delimiter: u8) -> impl Iterator<Item = (u64, StringRecord)> {
    let mut builder = ReaderBuilder::new();
    let mut reader = builder
        .delimiter(delimiter)
        .has_headers(false)
        .flexible(true)
        .trim(Trim::All)
        .from_reader(text.as_bytes());
    let mut record = StringRecord::new();
    let next = move || {
        let more = reader.read_record(&mut record).expect("any text in memory is a flexible CSV");
        let end = reader.position();
        let at_new_line = text.as_bytes()[..end.byte() as usize].ends_with(b"\n");
        more.then(|| (end.line() - u64::from(at_new_line), record.clone()))
    };
    std::iter::from_fn(next).filter(|(_, record)| record.iter().any(|cell| !cell.is_empty()))
}

fn columns(header: &StringRecord) -> anyhow::Result<Vec<String>> {
    let names: Vec<_> = header.iter().map(|name| name.to_lowercase().replace("currency", "asset")).collect();
    for (index, name) in
        names.iter().enumerate().filter(|(_, name)| !name.is_empty() && !name.starts_with('#'))
    {
        ensure!(
            COLUMNS.contains(&name.as_str()),
            "{name:?} is not one of the columns {}: start its name with # to have it ignored",
            COLUMNS.join(", ")
        );
        ensure!(!names[..index].contains(name), "there are two `{name}` columns");
    }
    for needed in ["to", "amount"] {
        ensure!(names.iter().any(|name| name == needed), "there is no `{needed}` column");
    }
    Ok(names)
}

struct Sheet<'a> {
    header: Vec<String>,
    methods: &'a BTreeSet<Method>,
    batch_key: Option<&'a str>,
    decimal: Option<Decimal>,
    delimiter: u8,
    /// How many rows so far pay the same to the same receiver.
    alike: HashMap<String, u32>,
    /// The line of each key so far.
    keys: HashMap<String, u64>,
}

impl Sheet<'_> {
    fn row(&mut self, line: u64, record: &StringRecord) -> anyhow::Result<Row> {
        let is_named = |index| self.header.get(index).is_some_and(|name: &String| !name.is_empty());
        if let Some((_, stray)) =
            record.iter().enumerate().find(|(at, cell)| !cell.is_empty() && !is_named(*at))
        {
            bail!("{stray:?} is under no column's name");
        }
        let has_swallowed_a_row = |cell: &str| cell.contains('\n') && cell.contains("g.tallow.");
        ensure!(!record.iter().any(has_swallowed_a_row), "a quote on an earlier line is not closed");
        let cell =
            |name| Some(record.get(self.header.iter().position(|column| column == name)?).unwrap_or(""));
        let [to, amount, asset, memo, least] =
            ["to", "amount", "asset", "memo", "minimum"].map(|name| cell(name).unwrap_or(""));
        let (to, own_key) = (to.parse::<Address>()?, cell("key"));
        let sum: Sum = format!("{} {asset}", self.number(amount)?).trim().parse()?;
        let (from, amount) = (sum.currency.among(self.methods)?, sum.total);
        ensure!(amount > Total::ZERO, "the amount is zero");
        ensure!(memo.len() <= LONGEST_MEMO, "the memo is over {LONGEST_MEMO} bytes");
        let key = self.key(line, own_key, format!("{to} {amount} {from}"))?;
        let payment = NewPayment {
            from: Some(from),
            minimum: (!least.is_empty()).then(|| minimum(&self.number(least)?, to.method)).transpose()?,
            // A line break inside a cell is saved differently on each system, and must not change the order.
            memo: memo.replace("\r\n", "\n"),
            ..NewPayment::new(key, Destination::Address(to), amount)
        };
        Ok(Row { line, from, payment })
    }

    /// The cell, with a point for its decimal mark.
    fn number(&self, cell: &str) -> anyhow::Result<String> {
        let digits = cell.split_whitespace().next().unwrap_or("");
        // Where cells are not split by commas, 1.234 may well be a thousand and more.
        let could_be_thousands = self.delimiter != b','
            && digits
                .split_once('.')
                .is_some_and(|(left, right)| left.len() <= 3 && left != "0" && right.len() == 3);
        match self.decimal {
            Some(Decimal::Comma) if !digits.contains('.') => Ok(cell.replace(',', ".")),
            Some(Decimal::Comma) => bail!("{cell:?} has a point: save amounts without thousands separators"),
            None if could_be_thousands || digits.contains(',') => bail!(
                "{cell:?} may have a thousands separator: save amounts without them, \
                 and say --decimal point or --decimal comma"
            ),
            Some(Decimal::Point) | None => Ok(cell.into()),
        }
    }

    fn key(&mut self, line: u64, cell: Option<&str>, what: String) -> anyhow::Result<String> {
        let own = match cell {
            Some("") => bail!("the key is empty"),
            Some(key) => key.into(),
            None => {
                let repeat = self.alike.entry(what.clone()).and_modify(|count| *count += 1).or_default();
                HEXLOWER.encode(&sha256(format!("{what} {repeat}").as_bytes())[..12])
            }
        };
        let key = self.batch_key.map_or(own.clone(), |batch| format!("{batch}/{own}"));
        ensure!(key.len() <= LONGEST_KEY, "the key {key:?} is over {LONGEST_KEY} bytes");
        if let Some(first) = self.keys.insert(key.clone(), line) {
            bail!("the key {own:?} is on line {first} too");
        }
        Ok(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TO: &str = "g.tallow.aaaaaaaaaaaaaaaaaaaaaaaaaa.KES.nairobi.amina";
    const CLEAN: &str = "to,amount,asset,memo\nTO,12.50,KES,rent\nTO,12.50,KES,rent\nTO,7,KES,Zoë\n";

    fn payments(text: &str, decimal: Option<Decimal>) -> anyhow::Result<Vec<(String, Total, String)>> {
        let methods = ["KES@nairobi".parse().unwrap()].into();
        let rows = read(text.replace("TO", TO).as_bytes(), &methods, Some("march"), decimal)?;
        Ok(rows.into_iter().map(|row| (row.payment.key, row.payment.amount, row.payment.memo)).collect())
    }

    #[test]
    fn a_file_pays_the_same_however_it_was_saved() {
        let clean = payments(CLEAN, None).unwrap();
        assert_eq!(clean.iter().map(|row| row.1.to_string()).collect::<Vec<_>>(), ["12.50", "12.50", "7.00"]);
        assert_ne!(clean[0].0, clean[1].0, "two rows that are alike are two payments");
        for saved in [
            format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")),
            format!(",,,\n{}", CLEAN.replace('\n', "\n\n,,,\n")),
            CLEAN.replace("to,amount,asset", "To, Total ,Currency"),
            CLEAN.replace(',', ";"),
            CLEAN.replace(',', "\t").replace("12.50", "12.5"),
            CLEAN.replace(",asset", "").replace(",KES", " kes"),
        ] {
            assert_eq!(payments(&saved, None).unwrap(), clean, "{saved:?}");
        }
        let continental = CLEAN.replace(',', ";").replace("12.50", "12,50");
        assert_eq!(payments(&continental, Some(Decimal::Comma)).unwrap(), clean);
    }

    #[test]
    fn a_row_keeps_its_key_when_others_are_added() {
        let longer = payments(&CLEAN.replace("memo\n", "memo\nTO,3,KES,\n"), None).unwrap();
        assert_eq!(longer[1..], payments(CLEAN, None).unwrap());
    }

    #[test]
    fn a_doubtful_file_is_refused_with_its_line_and_cause() {
        for (text, cause) in [
            ("to;amount;asset\r\n\r\nTO;1.234;KES\r\n", "line 3: \"1.234\" may have a thousands separator"),
            ("to,amount,asset\n\nTO,\"1,234\",KES\n", "line 3: \"1,234\" may have a thousands separator"),
            ("to,asset,amount\nTO,KES,12,50", "line 2: \"50\" is under no column's name"),
            ("to,amount\nTO,12\n", "line 2: \"12\" is not an amount and an asset"),
            ("to,amount,memo\nTO,1 KES,\"rent\nTO,2 KES,\n", "line 3: a quote on an earlier line"),
            ("to,amount,minimun\n", "line 1 should be the header: \"minimun\" is not one of"),
            ("key,to,amount\na,TO,1 KES\na,TO,2 KES\n", "line 3: the key \"a\" is on line 2 too"),
        ] {
            let error = format!("{:#}", payments(text, None).unwrap_err());
            assert!(error.starts_with(cause), "{error}");
        }
    }
}
