//! A spreadsheet that takes payees' accounts for numbers drops their leading zeros and plus signs.
//!
//! A new row cannot show that, but one that was sent before can, and speaks for its whole column.

use anyhow::bail;
use futures_util::{StreamExt, stream};
use tallow_engine::Order;
use tallow_server::api::{ClientError, Problem};

use super::LOOKUPS_AT_ONCE;
use super::sender::Sender;
use crate::node::remote::explain;
use crate::node::sent::hidden_payee;
use crate::node::sheet::Row;

pub async fn check(sender: &Sender<'_>, rows: impl Iterator<Item = Row>) -> anyhow::Result<()> {
    let numbers = rows.filter_map(|Row { line, payment, .. }| {
        let account = payment.payee?.account;
        (as_number(&account)? == account).then_some((line, payment.key, account))
    });
    let look_up = async |(line, key, now): (u64, String, String)| (line, now, order_of(sender, &key).await);
    let mut found = stream::iter(numbers).map(look_up).buffered(LOOKUPS_AT_ONCE);
    while let Some((line, now, order)) = found.next().await {
        let order = order.map_err(explain)?;
        if let Some(order) =
            order.as_ref().filter(|order| order.payee.as_ref().is_some_and(|it| it.is_hidden()))
        {
            return Err(explain(hidden_payee(&order.key)));
        }
        if let Some(first) = order.and_then(|order| Some(order.payee?.account))
            && first != now
            && as_number(&first).is_some_and(|saved| saved == now)
        {
            bail!(
                "line {line}: this row was sent to the account {first:?}, and now has {now:?}, so a spreadsheet may \
                 have changed every `payee_account`. Format that column as text, and put its cells back"
            );
        }
    }
    Ok(())
}

/// One that has failed or come back is left out, since its account may have been corrected.
async fn order_of(sender: &Sender<'_>, key: &str) -> Result<Option<Order>, ClientError> {
    match sender.tries_of(key).await {
        Ok(tries) => Ok(tries
            .latest
            .filter(|it| !it.standing().is_void())
            .map(|it| it.order)
            .filter(|order| order.key == tries.key)),
        Err(ClientError::Refused(Problem { approval: Some(approval), .. })) => {
            Ok(approval.order.map(|it| Order::clone(&it)))
        }
        Err(error) => Err(error),
    }
}

/// What a spreadsheet saves for it, if it takes it for a number. It keeps 15 digits.
fn as_number(account: &str) -> Option<String> {
    let digits = account.trim_start_matches(['+', '0']);
    let keep = |(place, digit): (usize, char)| {
        digit.is_ascii_digit().then_some(if place < 15 { digit } else { '0' })
    };
    digits.chars().enumerate().map(keep).collect::<Option<String>>().filter(|it| !it.is_empty())
}
