//! What a refund and a return share: their options, and an outcome that counts all their tries.

use clap::Args;
use tallow_engine::{Address, Payment, PaymentState};
use tallow_money::{Name, Ppm, Total};
use tallow_server::api::{Cause, ClientError, Problem};

use super::remote::Node;
use crate::exit::Exit;
use crate::output::remark;
use crate::percent::percent;
use crate::sum::unambiguous;

#[derive(Args, Default)]
pub struct WayBack {
    /// In place of the payer's return address
    #[arg(long, value_name = "ADDRESS")]
    to: Option<Address>,
    /// The least that must arrive of what this try sends, in the payer's asset
    #[arg(long, value_name = "AMOUNT", conflicts_with = "slippage", value_parser = least)]
    min: Option<Total>,
    /// Without a minimum: how far under the quote it lies [default: 1%]
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    slippage: Option<Ppm>,
}

pub fn least(text: &str) -> anyhow::Result<Total> {
    Ok(unambiguous(text)?.parse()?)
}

impl WayBack {
    /// With the amount that a review must hold.
    pub fn query(&self, amount: Option<Total>) -> String {
        let given = [
            amount.map(|amount| format!("amount={amount}")),
            self.to.map(|to| format!("to={to}")),
            self.min.map(|min| format!("minimum={min}")),
            self.slippage.map(|slippage| format!("slippage_ppm={}", slippage.0)),
        ];
        given.into_iter().flatten().zip("?&&&".chars()).map(|(pair, mark)| format!("{mark}{pair}")).collect()
    }
}

/// What they have sent and written off, and the last of them. A token that may not read them sees none.
pub async fn read_tries(
    node: &Node,
    account: Name,
    series: &str,
) -> Result<(Total, Total, Option<Payment>), ClientError> {
    let (mut sent, mut written_off, mut last) = (Total::ZERO, Total::ZERO, None);
    for number in 1u64.. {
        match node.client.payment(account, &format!("{series}:{number}")).await {
            Ok(it) if it.order.has_key_of_refund() && !it.order.is_way_back() => {}
            Ok(it) => (sent, written_off, last) = (sent + it.sent, written_off + it.written_off, Some(it)),
            Err(ClientError::Refused(Problem { code: Cause::NotFound | Cause::Forbidden, .. })) => break,
            Err(unread) => return Err(unread),
        }
    }
    Ok((sent, written_off, last))
}

/// The node answers with the latest try, or refuses a new one, though earlier ones may have sent most of the money.
/// Their keys are `series` and a number.
pub async fn count_all_tries(
    node: &Node,
    account: Name,
    series: &str,
    latest: anyhow::Result<()>,
) -> anyhow::Result<()> {
    let is_refused = latest.as_ref().is_err_and(|error| Exit::code(error) == Exit::Refused as u8);
    if latest.as_ref().is_err_and(|error| Exit::is_unheard(error) || Exit::code(error) == Exit::Unknown as u8)
    {
        return latest;
    }
    let (sent, written_off, last) = match read_tries(node, account, series).await {
        Ok(tries) => tries,
        Err(unread) if is_refused => {
            let cause = format!("The earlier tries cannot be read ({unread}): run the command again");
            return latest.map_err(|error| Exit::Unknown.because(format!("{error:#}\n{cause}")));
        }
        Err(_) => return latest,
    };
    let Some(last) = last.filter(|_| sent + written_off > Total::ZERO) else { return latest };
    let doubt = if written_off > Total::ZERO {
        format!(", and {written_off} that was written off may have arrived")
    } else {
        String::new()
    };
    let sum = format!("All its tries together have sent {sent} {}{doubt}.", last.order.from);
    if is_refused && !matches!(last.state, PaymentState::Complete | PaymentState::Pending) {
        return latest.map_err(|error| Exit::Partial.because(format!("{error:#}\n{sum}")));
    }
    if (sent, written_off) != (last.sent, last.written_off) {
        remark(sum);
    }
    latest
}
