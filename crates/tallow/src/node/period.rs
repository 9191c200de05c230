//! A span of time as people type it.

use std::str::FromStr;

use anyhow::Context;
use clap::Args;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use tallow_wire::WallTime;

#[derive(Args, Default)]
pub struct Period {
    /// From the start of this day in UTC, or from a time such as 2027-01-31T00:00+03:00
    #[arg(long, value_name = "DATE")]
    since: Option<Moment>,
    /// Up to the start of this day or time, which is left out
    #[arg(long, value_name = "DATE")]
    until: Option<Moment>,
    /// One month in UTC, such as 2027-01
    #[arg(long, value_parser = month, conflicts_with_all = ["since", "until"])]
    month: Option<(Moment, Moment)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Moment(WallTime);

impl Period {
    pub fn bounds(&self) -> [Option<WallTime>; 2] {
        let bounds = self.month.map_or([self.since, self.until], |(since, until)| [Some(since), Some(until)]);
        bounds.map(|bound| bound.map(|moment| moment.0))
    }

    /// Each parameter follows a `&`.
    pub fn query(&self) -> String {
        let named = ["since", "until"].into_iter().zip(self.bounds());
        named.filter_map(|(name, bound)| Some(format!("&{name}={}", bound?.0))).collect()
    }
}

impl Moment {
    fn at(time: Timestamp) -> anyhow::Result<Self> {
        Ok(Self(WallTime(time.as_millisecond().try_into().context("it is before 1970")?)))
    }

    fn start_of(day: Date) -> anyhow::Result<Self> {
        Self::at(day.to_zoned(TimeZone::UTC)?.timestamp())
    }
}

impl FromStr for Moment {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        if text.contains([':', 'T']) { Self::at(text.parse()?) } else { Self::start_of(text.parse()?) }
    }
}

fn month(text: &str) -> anyhow::Result<(Moment, Moment)> {
    let first: Date = format!("{text}-01").parse().context("write a month as 2027-01")?;
    Ok((Moment::start_of(first)?, Moment::start_of(first.checked_add(1.month())?)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_month_ends_where_the_next_begins_and_a_time_needs_its_offset() {
        let moment = |text: &str| text.parse::<Moment>().ok();
        let (since, until) = month("2027-12").unwrap();
        assert_eq!([Some(since), Some(until)], ["2027-12-01", "2028-01-01T03:00+03:00"].map(moment));
        assert_eq!(["2027-12-01T10:00", "01/12/2027", "1969-12-31"].map(moment), [None; 3]);
    }
}
