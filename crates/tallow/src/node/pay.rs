//! Quotes, payments and swaps.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use tallow_engine::business::Id;
use tallow_engine::{AccountView, Address, LoggedAttempt, Mode, Payee, Payment, PaymentState};
use tallow_money::{Method, Ppm, Total};
use tallow_server::api::{Cause, Client, ClientError, Destination, Enquiry, NewPayment, Problem};

use super::batch::{self, FileOptions};
use super::fees::as_percent;
use super::payer::PayerOptions;
use super::remote::{Node, explain, explain_with_key};
use crate::exit::Exit;
use crate::key::Key;
use crate::output::{columns, or_dash, printable, row, spinner_with_key, table, timestamp};
use crate::sum::{Currency, Sum, SumWords, typed, unambiguous};

/// How long past its timeout a payment is waited for, while the node asks the receiver what arrived.
const GRACE_S: u32 = 15;
/// How long after that the node may take to say that the payment is still pending.
const SLOWEST_REPLY: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Quote {
    /// A Tallow address, or an asset or method for a swap
    to: String,
    /// What you pay, fees included, such as 12.50 USD. With --deliver, only the asset
    #[arg(required = true, num_args = 1..=2)]
    amount: Vec<String>,
    /// Exactly what is to arrive, in the receiver's asset
    #[arg(long, value_name = "AMOUNT")]
    deliver: Option<String>,
    #[command(flatten)]
    mode: ModeFlags,
}

#[derive(Args)]
#[command(
    override_usage = "tallow pay [OPTIONS] <TO> <AMOUNT> <ASSET>\n       tallow pay [OPTIONS] --file <CSV>"
)]
pub struct Pay {
    /// The receiver's Tallow address, or with --auto a wallet address such as '$wallet.example/amina', or an incoming payment's URL
    #[arg(required_unless_present = "file")]
    to: Option<Destination>,
    /// What you pay, fees included, such as 12.50 USD. It is never rounded
    #[arg(required_unless_present = "file", num_args = 1..=2)]
    amount: Vec<String>,
    /// Pay each row of a spreadsheet. Its columns: to, amount, asset, and optionally key, memo, and minimum or deliver
    #[arg(long, value_name = "CSV", conflicts_with_all = ["to", "min", "memo", "deliver", "quote", "invoice", "refundable"])]
    file: Option<PathBuf>,
    #[command(flatten)]
    file_options: FileOptions,
    #[command(flatten)]
    single: Single,
}

#[derive(Args)]
pub struct Swap {
    #[command(flatten)]
    sum: SumWords,
    /// What to get, such as KES or KES@nairobi
    #[arg(long, value_name = "ASSET")]
    into: Currency,
    #[command(flatten)]
    single: Single,
}

#[derive(Args)]
struct Single {
    /// The least that must arrive, in the receiver's asset
    #[arg(long, value_name = "AMOUNT", conflicts_with = "slippage")]
    min: Option<String>,
    /// Exactly what is to arrive. The amount that you pay is then the most, and you are charged only what it takes
    #[arg(long, value_name = "AMOUNT", conflicts_with_all = ["min", "slippage"])]
    deliver: Option<String>,
    /// Pay at the fee and the minimum of a `tallow quote` for the same receiver and amount
    #[arg(long, value_name = "ID", conflicts_with_all = ["min", "slippage"])]
    quote: Option<String>,
    /// The receiver's invoice, whose amount --deliver gives. The receiver can refund it
    #[arg(long, value_name = "ID", requires = "deliver")]
    invoice: Option<Id>,
    /// Tell the receiver your address, so that it can refund the payment
    #[arg(long)]
    refundable: bool,
    /// A note that only the receiver can read
    #[arg(long)]
    memo: Option<String>,
    #[command(flatten)]
    key: Key,
    #[command(flatten)]
    terms: Terms,
}

#[derive(Args)]
pub struct Terms {
    /// Without a minimum: how far under the quote it lies [default: 1%]
    #[arg(long, value_name = "PERCENT", value_parser = percent)]
    slippage: Option<Ppm>,
    #[command(flatten)]
    mode: ModeFlags,
    /// How long the node keeps trying
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..=3600))]
    timeout: u32,
    #[command(flatten)]
    payer: PayerOptions,
}

// Without either, a payment arrives whole or not at all.
#[derive(Args)]
struct ModeFlags {
    /// Go whole if a route has room, and otherwise in pieces. It may stop partway
    #[arg(long, conflicts_with = "streamed")]
    auto: bool,
    /// The same, but each packet must meet the minimum as a rate
    #[arg(long)]
    streamed: bool,
}

impl ModeFlags {
    fn chosen(&self) -> Mode {
        match self {
            Self { auto: true, .. } => Mode::Auto,
            Self { streamed: true, .. } => Mode::Streamed,
            _ => Mode::Whole,
        }
    }
}

pub fn percent(text: &str) -> anyhow::Result<Ppm> {
    let share: Total = text.strip_suffix('%').context("write a percentage, such as 0.5%")?.parse()?;
    let ppm = Total::unit(4);
    ensure!(
        share <= Total::whole(100) && share.0.is_multiple_of(ppm.0),
        "use 0% to 100%, with at most 4 decimals"
    );
    Ok(Ppm((share.0 / ppm.0).try_into()?))
}

/// An amount, which may name its asset, and must then name the receiver's.
pub fn minimum(text: &str, arrives: Method) -> anyhow::Result<Total> {
    if !text.contains(char::is_whitespace) {
        return Ok(text.parse()?);
    }
    let sum: Sum = text.parse()?;
    ensure!(sum.currency.among(&[arrives].into()).ok() == Some(arrives), "the minimum must be in {arrives}");
    Ok(sum.total)
}

pub struct Sent {
    pub payment: Payment,
    /// The key had already sent this amount to this receiver, with another memo or other terms.
    pub is_earlier: bool,
}

pub const EARLIER: &str = "sent before with another memo or other terms, and not sent again";

/// What a key that the node refuses as used has done. To call that a refusal would invite a second payment.
async fn earlier(node: &Node, new: &NewPayment) -> Result<Sent, ClientError> {
    let problem = |code, message| ClientError::Refused(Problem { code, message });
    let unknown = |error| problem(Cause::Unavailable, format!("the key was used before, and {error}"));
    let payment = node.client.payment(node.account, &new.key).await.map_err(unknown)?;
    let to: Payee = match new.to.clone() {
        Destination::Address(address) => address.into(),
        Destination::Outside(name) => Payee::Outside(name),
        Destination::Own(method) => {
            let own: AccountView = node.client.get(&node.account_path("")).await.map_err(unknown)?;
            Address { method, ..own.address }.into()
        }
    };
    let Payment { order, state, .. } = &payment;
    let deliver =
        new.deliver.or(new.quote.as_ref().filter(|quote| quote.is_exact()).map(|quote| quote.minimum()));
    let is_for_same = (order.exact(), order.invoice) == (deliver, new.invoice);
    let is_as_much = deliver.is_some() || order.amount == new.amount;
    if is_for_same && is_as_much && (Some(order.from), &order.to) == (new.from, &to) {
        return Ok(Sent { payment, is_earlier: true });
    }
    let first = format!("{} {} to {} ({state:?})", order.amount, order.from, order.to);
    Err(problem(
        Cause::KeyReused,
        format!("the key {:?} was already used for {first}, so this was not sent", new.key),
    ))
}

impl Sent {
    pub async fn of(
        node: &Node,
        new: &NewPayment,
        answer: Result<Payment, ClientError>,
    ) -> Result<Self, ClientError> {
        match answer {
            Err(ClientError::Refused(Problem { code: Cause::KeyReused, .. })) => earlier(node, new).await,
            answer => answer.map(|payment| Self { payment, is_earlier: false }),
        }
    }
}

impl Terms {
    pub fn apply(&self, payment: NewPayment) -> NewPayment {
        NewPayment {
            slippage_ppm: self.slippage.filter(|_| payment.minimum.or(payment.deliver).is_none()),
            payer: self.payer.payer(),
            mode: self.mode.chosen(),
            timeout_s: Some(self.timeout),
            ..payment
        }
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }

    /// A client that outwaits a payment, and the `wait_s` to ask for.
    pub fn patient_client(&self, node: &Node) -> (Client, u32) {
        let wait_s = self.timeout + GRACE_S;
        (node.client.with_timeout(Duration::from_secs(wait_s.into()) + SLOWEST_REPLY), wait_s)
    }

    async fn send(&self, node: &Node, payment: NewPayment) -> Result<Sent, ClientError> {
        let (payment, (client, wait_s)) = (self.apply(payment), self.patient_client(node));
        let answer = client.post(&node.account_path(&format!("/payments?wait_s={wait_s}")), &payment).await;
        Sent::of(node, &payment, answer).await
    }
}

impl Quote {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let words = self.amount.join(" ");
        let (amount, currency) = if self.deliver.is_some() {
            (None, words.parse().context("with --deliver, give only the asset that you pay in")?)
        } else {
            typed::<Sum>(&words).map(|sum| (Some(sum.total), sum.currency)).context("bad amount")?
        };
        let (to, arrives) = if self.to.contains('.') {
            self.to.parse().map(|address: Address| (Destination::Address(address), address.method))?
        } else {
            node.method(self.to.parse()?).await.map(|method| (Destination::Own(method), method))?
        };
        let from = Some(currency.among(&node.account_methods().await?)?);
        let deliver = self.deliver.map(|text| minimum(unambiguous(&text)?, arrives)).transpose()?;
        let enquiry = Enquiry { from, to, amount, deliver, mode: self.mode.chosen() };
        let quote = node.client.enquire(node.account, enquiry).await.map_err(explain)?;
        node.format.show(&quote, |quote| {
            let route = quote.route.iter().map(|hop| row![hop.node, hop.amount, hop.method]);
            let route = table(["node", "receives", "method"], route);
            let caveat =
                quote.needs_minimum.as_ref().map(|cause| format!("\nIt needs --min: {}", printable(cause)));
            let caveat = caveat.unwrap_or_default();
            let (from, to, share) = (quote.from, quote.to.method, as_percent(quote.terms.tariff.share_ppm));
            let terms = columns([
                row![
                    "Fee",
                    format!("{} {from} ({} plus {share})", quote.terms.fee, quote.terms.tariff.fixed)
                ],
                row!["Rate", format!("{} {to} for each {from}", quote.terms.rate)],
                row!["At least", format!("{} {to}", quote.terms.minimum)],
                row!["At most", format!("{} {from}", quote.terms.maximum)],
                row!["Expires", timestamp(quote.terms.expires_at)],
                row!["Quote", quote.terms.id],
            ]);
            format!(
                "{} {} would deliver {} {}{caveat}\n\n{terms}\n\n{route}",
                quote.amount, quote.from, quote.delivered, quote.to.method
            )
        })
    }
}

impl Pay {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let Single { key, terms, .. } = &self.single;
        if let Some(file) = self.file {
            return batch::pay(node, &file, &self.file_options, key.given(), terms).await;
        }
        let to = self.to.context("name a receiver")?;
        self.single.pay(node, to, typed(&self.amount.join(" "))?).await
    }
}

impl Swap {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let into = node.method(self.into).await?;
        self.single.pay(node, Destination::Own(into), self.sum.sum()?).await
    }
}

impl Single {
    async fn pay(self, node: &Node, to: Destination, sum: Sum) -> anyhow::Result<()> {
        let least = |text: String| match to {
            Destination::Address(Address { method, .. }) | Destination::Own(method) => {
                minimum(unambiguous(&text)?, method)
            }
            Destination::Outside(_) => {
                unambiguous(&text)?.parse().context("write an outside receiver's minimum without an asset")
            }
        };
        let key = self.key.or_new();
        let payment = NewPayment {
            from: Some(sum.currency.among(&node.account_methods().await?)?),
            minimum: self.min.map(least).transpose()?,
            deliver: self.deliver.map(least).transpose()?,
            quote: self.quote.map(|id| id.parse().map(Box::new)).transpose().map_err(anyhow::Error::msg)?,
            invoice: self.invoice,
            refundable: self.refundable.then_some(true),
            memo: self.memo.unwrap_or_default(),
            ..NewPayment::new(&key, to, sum.total)
        };
        let waiting = spinner_with_key("Paying", &key);
        let sent = self.terms.send(node, payment).await;
        drop(waiting);
        let sent = sent.map_err(|error| explain_with_key(error, &key))?;
        if sent.is_earlier {
            eprintln!("It was {EARLIER}.");
        }
        report(node, &sent.payment)
    }
}

/// Shows a payment, and fails unless it is complete.
pub fn report(node: &Node, payment: &Payment) -> anyhow::Result<()> {
    node.format.show(payment, |payment| {
        let Payment { order, sent, delivered, state, .. } = payment;
        let (key, to) = (printable(&order.key), payment.delivered_in());
        let doubts = [(payment.in_doubt, "in doubt and reserved"), (payment.written_off, "written off")];
        let doubts = doubts.iter().filter(|(amount, _)| *amount > Total::ZERO);
        let doubt: String =
            doubts.map(|(amount, what)| format!(", {amount} {} {what}", order.from)).collect();
        let fee =
            if payment.fee > Total::ZERO { format!(" with a fee of {}", payment.fee) } else { String::new() };
        let id = payment.id.map(|id| format!("\nPayment  {id}")).unwrap_or_default();
        format!(
            "{state:?}: sent {sent} {}{fee}, delivered {delivered} {to}{doubt} (key {key}){id}{}",
            order.from,
            attempts(payment)
        )
    })?;
    match exit_for(payment.state) {
        None => Ok(()),
        Some(_) if payment.state == PaymentState::Pending => {
            Err(Exit::unknown("the payment is still pending", &payment.order.key))
        }
        Some(exit) => Err(exit.because(printable(&failure(payment)))),
    }
}

fn attempts(payment: &Payment) -> String {
    if payment.attempt_log.is_empty() {
        return String::new();
    }
    let cells = |attempt: &LoggedAttempt| {
        let route: Vec<_> = attempt.route.iter().map(|hop| hop.node.to_string()).collect();
        let route = if route.is_empty() { "not sent".into() } else { route.join(" > ") };
        let by =
            attempt.code.as_ref().map(|_| attempt.refused_by.map_or("this node".into(), |it| it.to_string()));
        let cause = if attempt.code.is_some() { &attempt.message } else { "delivered" };
        row![timestamp(attempt.at), attempt.count, route, or_dash(by), or_dash(attempt.code.as_ref()), cause]
    };
    let header = ["time", "tries", "route", "refused by", "code", "cause"];
    format!("\n\n{}", table(header, payment.attempt_log.iter().map(cells)))
}

pub fn exit_for(state: PaymentState) -> Option<Exit> {
    match state {
        PaymentState::Complete => None,
        PaymentState::Failed => Some(Exit::Refused),
        PaymentState::Partial => Some(Exit::Partial),
        PaymentState::Pending | PaymentState::Abandoned => Some(Exit::Unknown),
    }
}

pub fn failure(payment: &Payment) -> String {
    payment.failure.as_ref().map_or(String::new(), |failure| {
        format!("{} ({}). {}", failure.message, failure.code, failure.advice())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slippage_is_an_exact_percentage() {
        assert_eq!(percent("0.5%").unwrap(), Ppm(5000));
        assert!(["0.5", "101%", "0.00001%"].iter().all(|text| percent(text).is_err()));
    }

    #[test]
    fn a_minimum_in_the_wrong_asset_is_refused() {
        let arrives = "KES@nairobi".parse().unwrap();
        assert_eq!(minimum("90 KES", arrives).unwrap(), minimum("90", arrives).unwrap());
        assert!(minimum("90 USD", arrives).is_err() && minimum("90 KES@mombasa", arrives).is_err());
    }
}
