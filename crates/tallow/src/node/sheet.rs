//! Reads payments from a spreadsheet's CSV. What could mean two things is an error, never a guess.

mod keys;
mod records;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use clap::ValueEnum;
use tallow_engine::business::PayeeDetails;
use tallow_engine::{Address, LONGEST_MEMO};
use tallow_money::{Method, Total};
use tallow_server::api::{Destination, NewPayment};

pub use self::keys::{Digest, Keys, digest, plain_key};
use self::keys::{Fingerprint, what_is_paid};
use self::records::{Record, records};
use crate::sum::{Sum, could_be_thousands, minimum};

/// Together these keep the command under half a GiB.
const MAX_FILE_BYTES: u64 = 256 << 20;
const MAX_ROWS: u64 = 3_000_000;
const COLUMNS: [&str; 10] =
    ["to", "amount", "asset", "key", "memo", "minimum", "deliver", "quote", "payee_name", "payee_account"];

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Decimal {
    Point,
    Comma,
}

#[derive(Clone, Debug)]
pub struct Row {
    pub line: u64,
    pub from: Method,
    pub payment: NewPayment,
}

/// A file that has been checked.
pub struct Sheet<'a> {
    text: Cow<'a, str>,
    delimiter: u8,
    reader: RowReader<'a>,
    pub count: u64,
    pub fingerprint: Fingerprint,
}

/// It stays in memory, so that what is paid is what was checked.
pub fn load(path: &Path) -> anyhow::Result<Vec<u8>> {
    let (file, mut bytes) = (File::open(path)?, Vec::new());
    bytes.try_reserve_exact(file.metadata()?.len().min(MAX_FILE_BYTES + 1) as usize)?;
    file.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "it is over {} MiB: split it", MAX_FILE_BYTES >> 20);
    Ok(bytes)
}

impl<'a> Sheet<'a> {
    pub fn check(
        bytes: &'a [u8],
        methods: &'a BTreeSet<Method>,
        keys: Keys<'a>,
        decimal: Option<Decimal>,
    ) -> anyhow::Result<Self> {
        let (text, _, malformed) = encoding_rs::UTF_8.decode(bytes);
        ensure!(!malformed, "the file is not UTF-8: save it as \"CSV UTF-8\"");
        let width = |delimiter: &u8| records(&text, *delimiter).next().map(|header| header.width());
        let delimiter = [b'\t', b';', b','].into_iter().max_by_key(width).unwrap_or(b',');
        let header = records(&text, delimiter).next().context("the file is empty")?;
        let header =
            columns(&header).with_context(|| format!("line {} should be the header", header.line))?;
        ensure!(
            keys.has_batch() || header.iter().any(|name| name == "key"),
            "so that a second run pays nobody twice, add a `key` column or name this batch, as in --key payroll-march"
        );
        let reader = RowReader { header, methods, keys, decimal };
        let (mut checker, mut count) = (reader.clone(), 0);
        for record in records(&text, delimiter).skip(1) {
            ensure!(count < MAX_ROWS, "the file has over {MAX_ROWS} rows: split it");
            checker.row(&record).with_context(|| format!("line {}", record.line))?;
            count += 1;
        }
        ensure!(count > 0, "the file has a header and no payments");
        Ok(Self { text, delimiter, reader, count, fingerprint: checker.keys.fingerprint })
    }

    pub fn has_column(&self, name: &str) -> bool {
        self.reader.column(name).is_some()
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        let mut reader = self.reader.clone();
        let records = records(&self.text, self.delimiter).skip(1);
        records.map(move |record| reader.row(&record).expect("every row was checked"))
    }
}

fn columns(header: &Record<'_>) -> anyhow::Result<Vec<String>> {
    header.check_quotes()?;
    let names: Vec<_> = header.cells().map(|name| name.to_lowercase().replace("currency", "asset")).collect();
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

/// What a spreadsheet saves for a formula that has failed, in any language: `#N/A`, `#DIV/0!`, `#NV`, `Err:502`.
fn is_formula_error(cell: &str) -> bool {
    let is_word = |word: &str| {
        !word.is_empty() && !word.replace("/0", "").contains(|it: char| it.is_lowercase() || it.is_numeric())
    };
    cell.strip_prefix('#').is_some_and(is_word)
        || cell.strip_prefix("Err:").is_some_and(|code| code.parse::<u16>().is_ok())
}

fn check_payee(payee: &PayeeDetails) -> anyhow::Result<()> {
    if let Some(cell) = [&payee.name, &payee.account].into_iter().find(|cell| is_formula_error(cell)) {
        bail!("the payee's {cell:?} is a spreadsheet's error: mend its formula");
    }
    let number = payee.account.to_lowercase().replace(',', ".");
    let has_exponent = number.contains("e+") || (number.contains('.') && number.contains('e'));
    let is_rounded =
        (has_exponent || number.trim_end_matches('0').ends_with('.')) && number.parse::<f64>().is_ok();
    ensure!(
        !is_rounded,
        "a spreadsheet has rounded the payee's account to {:?}: format that column as text",
        payee.account
    );
    payee.check().map_err(anyhow::Error::msg)
}

#[derive(Clone)]
struct RowReader<'a> {
    header: Vec<String>,
    methods: &'a BTreeSet<Method>,
    keys: Keys<'a>,
    decimal: Option<Decimal>,
}

impl RowReader<'_> {
    fn column(&self, name: &str) -> Option<usize> {
        self.header.iter().position(|column| column == name)
    }

    /// Whether each cell is surely the one that its column names.
    fn check_shape(&self, record: &Record<'_>) -> anyhow::Result<()> {
        record.check_quotes()?;
        let is_named = |index| self.header.get(index).is_some_and(|name: &String| !name.is_empty());
        if let Some((_, stray)) =
            record.cells().enumerate().find(|(at, cell)| !cell.is_empty() && !is_named(*at))
        {
            bail!("{stray:?} is under no column's name");
        }
        ensure!(
            record.has_line_end || !(record.width()..self.header.len()).any(is_named),
            "the row is short and has no line end: the file may have been cut short"
        );
        let last = self.header.get(record.width() - 1).map_or("", String::as_str);
        ensure!(
            record.is_surely_whole() || last == "memo" || !COLUMNS.contains(&last),
            "the row has no line end, so its `{last}` may have been cut short. If the file is whole, end it with a line \
             break, or give it an empty last column named #end"
        );
        // Had a comma split a number, the cells that a row needs would lie one further on.
        let needed = ["to", "asset", "key"].map(|name| self.column(name)).into_iter().flatten();
        let could_be_shifted = |index| needed.clone().all(|at| at < index || !record.cell(at + 1).is_empty());
        for index in ["amount", "minimum", "deliver"].into_iter().filter_map(|name| self.column(name)) {
            let Some(digits) = record.digits_after_comma(index).filter(|_| could_be_shifted(index)) else {
                continue;
            };
            // A typed `120,50` that leaves out the last cell is just what a spreadsheet saves for 120 and 50.
            let could_be_cells =
                digits.len() < 3 && !digits.starts_with('0') && record.width() == self.header.len();
            let (left, right) = (record.cell(index), record.cell(index + 1));
            ensure!(
                could_be_cells && self.decimal == Some(Decimal::Point),
                "\"{left},{right}\" may be one number: write it without a comma. If it is two cells, {}",
                if could_be_cells { "say --decimal point".into() } else { format!("write {left}.00") }
            );
        }
        Ok(())
    }

    fn row(&mut self, record: &Record<'_>) -> anyhow::Result<Row> {
        self.check_shape(record)?;
        let (line, cell) = (record.line, |name| self.column(name).map(|index| record.cell(index)));
        let [to, amount, asset, memo, least, exact] =
            ["to", "amount", "asset", "memo", "minimum", "deliver"].map(|name| cell(name).unwrap_or(""));
        let (to, own_key) = (to.parse::<Address>()?, cell("key"));
        let sum: Sum = format!("{} {asset}", self.number(amount)?).trim().parse()?;
        let (from, amount) = (sum.currency.among(self.methods)?, sum.total);
        ensure!(amount > Total::ZERO, "the amount is zero");
        ensure!(memo.len() <= LONGEST_MEMO, "the memo is over {LONGEST_MEMO} bytes");
        let arriving =
            |cell: &str| (!cell.is_empty()).then(|| minimum(&self.number(cell)?, to.method)).transpose();
        let (minimum, deliver) = (arriving(least)?, arriving(exact)?);
        ensure!(minimum.is_none() || deliver.is_none(), "give `minimum` or `deliver`, not both");
        ensure!(deliver != Some(Total::ZERO), "the amount to deliver is zero");
        let quote = cell("quote").filter(|id| !id.is_empty()).map(|id| id.parse().map(Box::new));
        let quote = quote.transpose().map_err(anyhow::Error::msg)?;
        let [name, account] = ["payee_name", "payee_account"].map(|name| cell(name).unwrap_or("").to_owned());
        let payee = Some(PayeeDetails { name, account }).filter(|payee| *payee != PayeeDetails::default());
        payee.iter().try_for_each(check_payee)?;
        ensure!(
            payee.is_none() || own_key.is_some(),
            "many payees share one address, so a file that names them needs a `key` column"
        );
        // With `deliver` the amount is only a limit, and raising it must not pay the row again.
        let what = deliver.map_or_else(|| what_is_paid(&to, amount, from), |exact| format!("{to} {exact}"));
        let key = self.keys.next(line, own_key, &what, deliver.is_some())?;
        let payment = NewPayment {
            from: Some(from),
            minimum,
            deliver,
            quote,
            payee: payee.map(Box::new),
            // A line break inside a cell is saved differently on each system, and must not change the order.
            memo: memo.replace("\r\n", "\n"),
            ..NewPayment::new(key, Destination::Address(to), amount)
        };
        payment.stated_minimum().map_err(anyhow::Error::msg)?;
        Ok(Row { line, from, payment })
    }

    /// The cell, with a point for its decimal mark.
    fn number(&self, cell: &str) -> anyhow::Result<String> {
        let digits = cell.split_whitespace().next().unwrap_or("");
        match self.decimal {
            Some(Decimal::Comma) if !digits.contains('.') => Ok(cell.replace(',', ".")),
            Some(Decimal::Comma) => bail!("{cell:?} has a point: save amounts without thousands separators"),
            None if could_be_thousands(digits) || digits.contains(',') => bail!(
                "{cell:?} may have a thousands separator: save amounts without them, \
                 and say --decimal point or --decimal comma"
            ),
            Some(Decimal::Point) | None => Ok(cell.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TO: &str = "g.tallow.aaaaaaaaaaaaaaaaaaaaaaaaaa.KES.nairobi.amina";
    const CLEAN: &str = "to,amount,asset,memo\nTO,12.50,KES,rent\nTO,12.50,KES,rent\nTO,7,KES,Zoë\n";

    fn payments(text: &str, decimal: Option<Decimal>) -> anyhow::Result<Vec<(String, Total, String)>> {
        let methods = ["KES@nairobi".parse().unwrap()].into();
        let text = text.replace("TO", TO);
        let sheet = Sheet::check(text.as_bytes(), &methods, Keys::new(Some("march"), true), decimal)?;
        Ok(sheet.rows().map(|row| (row.payment.key, row.payment.amount, row.payment.memo)).collect())
    }

    #[test]
    fn a_file_pays_the_same_however_it_was_saved() {
        let clean = payments(CLEAN, None).unwrap();
        assert_eq!(clean.iter().map(|row| row.1.to_string()).collect::<Vec<_>>(), ["12.50", "12.50", "7.00"]);
        assert_ne!(clean[0].0, clean[1].0, "two rows that are alike are two payments");
        for saved in [
            format!("\u{feff}{}", CLEAN.replace('\n', "\r\n")),
            format!(",,,\n{}", CLEAN.replace('\n', "\n\n,,,\n")),
            CLEAN.replace("to,amount,asset", "To, Amount ,Currency"),
            CLEAN.replace('\n', "\r"),
            CLEAN.replace('\n', ",,\n"),
            CLEAN.replace('\n', ",\n").replacen(",\n", "\n", 1),
            CLEAN.trim_end().into(),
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

    fn refusal(text: &str) -> String {
        format!("{:#}", payments(text, None).expect_err(text))
    }

    #[test]
    fn a_rows_key_never_changes() {
        assert_eq!(payments(CLEAN, None).unwrap()[0].0, "march/6d493c76cc272f0a50db84d2");
    }

    #[test]
    fn an_amount_in_doubt_is_refused() {
        for (header, row, cause) in [
            ("memo", "150.000,\n", "thousands separator"),
            ("minimum", "150.00,149.000\n", "thousands separator"),
            ("memo", "150,000,\n", "may be one number"),
            ("memo,", "150,000,\n", "may be one number"),
            ("memo", "150,500\n", "may be one number"),
            ("memo", "1,234.50,\n", "may be one number"),
            ("memo", "12,50\n", "may be one number"),
            ("memo", "12,5,\n", "may be one number"),
            ("memo", "12,5\n", "say --decimal point"),
            ("deliver", "120,50\n", "say --decimal point"),
            ("minimum", "120,50\n", "say --decimal point"),
            ("#team,memo", "150,000,rent\n", "may be one number"),
            ("minimum,memo", "150,000,,\n", "may be one number"),
            ("minimum,memo", "150.00,149,000,\n", "may be one number"),
            ("minimum,memo", "150.00,149,000 KES,\n", "may be one number"),
            ("key,memo", "150,000,a,\n", "may be one number"),
            ("memo", "15", "cut short"),
            ("", "15", "cut short"),
            ("key", "15,emp-11", "cut short"),
            ("key,", "15,emp-11", "cut short"),
            ("minimum", "150.00,", "cut short"),
            ("minimum,memo", "150.00,14", "cut short"),
            ("minimum", "150.00,\"14", "cut short"),
        ] {
            let error = refusal(&format!("to,asset,amount,{header}\nTO,KES,{row}"));
            assert!(error.starts_with("line 2: ") && error.contains(cause), "{row:?}: {error}");
        }
    }

    #[test]
    fn an_amount_beside_a_number_is_paid_when_it_can_mean_only_one_thing() {
        for (header, row) in [
            ("memo", "150,1041,\n"),
            ("memo", "150.00,500\n"),
            ("memo", "\"150\",500\n"),
            ("memo", "150,12 March\n"),
            ("memo", "150,\"a, \"\"b\"\"\nc, d\""),
            ("memo", "150,a 5\" disk\n"),
            ("memo", "150\n"),
            ("key", "150,001\n"),
            ("key", "150,\"a\""),
            ("key,#end", "150,a,"),
        ] {
            let paid = payments(&format!("to,asset,amount,{header}\nTO,KES,{row}"), None).expect(row);
            assert_eq!(paid[0].1, Total::whole(150), "{row:?}");
        }
        let saved = payments("to,asset,amount,minimum\nTO,KES,150,95\n", Some(Decimal::Point)).unwrap();
        assert_eq!(saved[0].1, Total::whole(150));
        let dinars = payments("to,amount\nTO,1.250 KES\n", Some(Decimal::Point)).unwrap();
        assert_eq!(dinars[0].1.to_string(), "1.25");
    }

    #[test]
    fn a_payee_that_a_spreadsheet_has_spoilt_is_refused() {
        let file = |payee| format!("key,to,amount,payee_name,payee_account\na,TO,1 KES,{payee}\n");
        for payee in [
            "#N/A,1",
            "Bo,#REF!",
            "Bo,#DIV/0!",
            "Bo,#¡VALOR!",
            "Bo,Err:502",
            "Bo,2.5e+11",
            "Bo,2.5E11",
            "Bo,2547.0",
        ] {
            assert!(refusal(&file(payee)).contains("spreadsheet"), "{payee}");
        }
        for payee in ["Bo,0700", "Bo,+254700", "Bo,#17", "Bo,12E34", "Bo,1234.56.78900", "Bo Ltd.,"] {
            payments(&file(payee), None).expect(payee);
        }
    }

    #[test]
    fn no_row_is_swallowed_by_a_stray_quote() {
        for line_end in ["\n", "\r\n", "\r"] {
            for (text, line) in [
                ("to,amount,memo\n\nTO,1 KES,\"\nTO,2 KES,\n", "line 3"),
                ("to,amount,memo\nTO,1 KES,\"\nTO,2 KES,\"\nTO,3 KES,\n", "line 2"),
                ("to,amount,memo\nTO,1 KES,\"a\nTO,2 KES,\"b\"\n", "line 2"),
                ("to,amount,#note\nTO,1 KES,\"a\n$wallet.example/bo,2 KES,\n", "line 2"),
                ("to,amount,\"#note\nTO,1 KES,a\"\nTO,2 KES,\n", "line 1 should be the header"),
            ] {
                let error = refusal(&text.replace('\n', line_end));
                assert!(error.starts_with(&format!("{line}: a quote is not closed")), "{text:?}: {error}");
            }
        }
    }

    #[test]
    fn an_outsize_row_or_file_is_refused() {
        for filler in [",", "é", "a\n"] {
            let error =
                refusal(&format!("to,amount,#note\nTO,1 KES,\nTO,2 KES,\"{}", filler.repeat(2 << 20)));
            assert!(error.starts_with("line 3: the row is over 1 MiB"), "{error}");
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(MAX_FILE_BYTES + 1).unwrap();
        assert_eq!(load(file.path()).unwrap_err().to_string(), "it is over 256 MiB: split it");
    }

    #[test]
    fn a_doubtful_file_is_refused_with_its_line_and_cause() {
        for (text, cause) in [
            ("to;amount;asset\r\n\r\nTO;1.234;KES\r\n", "line 3: \"1.234\" may have a thousands separator"),
            ("to,amount,asset\n\nTO,\"1,234\",KES\n", "line 3: \"1,234\" may have a thousands separator"),
            ("to,asset,amount\nTO,KES,12,50", "line 2: \"50\" is under no column's name"),
            ("to,amount\nTO,12\n", "line 2: \"12\" is not an amount and an asset"),
            ("to,amount,memo\nTO,1 KES,\"rent\nTO,2 KES,\n", "line 2: a quote is not closed"),
            ("to,amount,minimun\n", "line 1 should be the header: \"minimun\" is not one of"),
            ("key,to,amount\na,TO,1 KES\na,TO,2 KES\n", "line 3: the key \"a\" is on line 2 too"),
        ] {
            let error = refusal(text);
            assert!(error.starts_with(cause), "{error}");
        }
    }
}
