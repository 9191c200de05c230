//! Shares as people type and read them: `0.5%`.

use anyhow::{Context, ensure};
use tallow_money::{Ppm, Total};

pub fn percent(text: &str) -> anyhow::Result<Ppm> {
    let share: Total = text.strip_suffix('%').context("write a percentage, such as 0.5%")?.parse()?;
    let ppm = Total::unit(4);
    ensure!(
        share <= Total::whole(100) && share.0.is_multiple_of(ppm.0),
        "use 0% to 100%, with at most 4 decimals"
    );
    Ok(Ppm((share.0 / ppm.0).try_into()?))
}

pub fn as_percent(share: Ppm) -> String {
    format!("{}%", Total(Total::unit(4).0 * u128::from(share.0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slippage_is_an_exact_percentage() {
        assert_eq!(percent("0.5%").unwrap(), Ppm(5000));
        assert!(["0.5", "101%", "0.00001%"].iter().all(|text| percent(text).is_err()));
    }
}
