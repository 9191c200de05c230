//! Quotes, payments and swaps.

use std::path::PathBuf;

use anyhow::Context;
use clap::Args;
use tallow_engine::business::{FirmQuote, Id, PayeeDetails};
use tallow_engine::{Address, PaymentState};
use tallow_server::api::{CheckedQuote, Destination, Enquiry, NewFirmQuote, NewPayment, key_query};

use super::batch::{self, FileOptions};
use super::payee::{self, PayeeOptions};
use super::remote::{Node, explain, explain_repeat};
use super::sent::{EARLIER, PENDING, report};
use super::terms::{ModeFlags, Terms};
use crate::exit::Exit;
use crate::key::Key;
use crate::output::{columns, printable, row, spinner_with_key, table, timestamp};
use crate::percent::as_percent;
use crate::sum::{Currency, Sum, SumWords, minimum, typed, unambiguous};

#[derive(Args)]
pub struct Quote {
    /// A Tallow address, or an asset or method for a swap
    #[arg(required_unless_present = "withdraw", default_value = "", hide_default_value = true)]
    to: String,
    /// What you pay, fees included, such as 12.50 USD. With --deliver, only the asset
    #[arg(required_unless_present = "withdraw", num_args = 1..=2)]
    amount: Vec<String>,
    /// Exactly what is to arrive, in the receiver's asset
    #[arg(long, value_name = "AMOUNT")]
    deliver: Option<String>,
    #[command(flatten)]
    mode: ModeFlags,
    #[command(flatten)]
    payee: PayeeOptions,
    /// Fix both amounts, and reserve the money until the quote is paid or expires
    #[arg(long, conflicts_with_all = ["auto", "streamed"])]
    firm: bool,
    /// How long a firm quote lasts [default: 1800]
    #[arg(long, value_name = "SECONDS", requires = "firm")]
    expires_in: Option<u32>,
    /// As the operator: give a firm quote before the account has the money
    #[arg(long, requires = "firm")]
    unfunded: bool,
    /// Give up the firm quote that has this key
    #[arg(long, value_name = "KEY", conflicts_with_all = ["to", "firm", "deliver", "key", "auto", "streamed", "atomic", "payee_name"])]
    withdraw: Option<String>,
    #[command(flatten)]
    key: Key,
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
    /// Pay each row of a spreadsheet. Its columns: to, amount, asset, and optionally key, memo, payee_name, payee_account, and minimum, deliver or quote
    #[arg(long, value_name = "CSV", conflicts_with_all = ["to", "min", "memo", "deliver", "quote", "invoice", "refundable", "payee_name"])]
    file: Option<PathBuf>,
    #[command(flatten)]
    file_options: FileOptions,
    #[command(flatten)]
    single: Single,
    #[command(flatten)]
    payee: PayeeOptions,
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
    /// Pay at the fee and the minimum of a `tallow quote` for the same receiver and amount. --min replaces its minimum, unless it is firm
    #[arg(long, value_name = "ID", conflicts_with = "slippage")]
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

impl Quote {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        if let Some(key) = self.withdraw {
            node.client
                .delete(&node.account_path(&format!("/quotes?{}", key_query(&key))))
                .await
                .map_err(explain)?;
            return node.say(format!("No quote is open under the key {}", printable(&key)));
        }
        anyhow::ensure!(self.firm || self.key.given().is_none(), "only a firm quote has a key: add --firm");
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
        if self.firm {
            let (key, expires_in_s) = (self.key.or_new(), self.expires_in);
            let new = NewFirmQuote {
                key,
                from,
                to,
                amount,
                deliver,
                expires_in_s,
                unfunded: self.unfunded,
                payee: self.payee.payee(),
            };
            let quote = node.client.post(&node.account_path("/quotes"), &new).await.map_err(explain)?;
            return node.format.show(&quote, describe_firm);
        }
        let PayeeOptions { payee_name, payee_account } = self.payee;
        let enquiry =
            Enquiry { from, to, amount, deliver, mode: self.mode.chosen(), payee_name, payee_account };
        let quote = node.client.enquire(node.account, enquiry).await.map_err(explain)?;
        node.format.show(&quote, |quote| {
            let route = quote.route.iter().map(|hop| row![hop.node, hop.amount, hop.method]);
            let route = table(["node", "receives", "method"], route);
            let caveat = match (&quote.needs_minimum, deliver) {
                (Some(cause), None) => format!("\nIt needs --min: {}", printable(cause)),
                (Some(_), Some(_)) => {
                    "\nOther makers do not confirm this price, so check what it costs".into()
                }
                (None, _) => String::new(),
            };
            let caveat = caveat
                + match quote.terms.covered {
                    Some(true) => "\nIf it falls short, you get all of it back, unless you cancel it",
                    Some(false) => "\nIf it falls short, you bear the cost of its return",
                    None => "",
                };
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
            let check = payee::line(quote.terms.check.as_ref());
            format!(
                "{} {} would deliver {} {}{check}{caveat}\n\n{terms}\n\n{route}",
                quote.amount, quote.from, quote.delivered, quote.to.method
            )
        })
    }
}

fn describe_firm(CheckedQuote { quote, check }: &CheckedQuote) -> String {
    let FirmQuote { from, amount, delivered, .. } = quote;
    let to = quote.to.method;
    let terms = columns([
        row!["Fee", format!("{} {from}", quote.fee)],
        row!["Rate", format!("{} {to} for each {from}", quote.rate)],
        row![
            "Unless",
            format!("the market moves by over {}: then it may fail, at no cost", as_percent(quote.cover_ppm))
        ],
        row!["Expires", timestamp(quote.expires_at)],
        row!["Key", quote.key],
        row!["Quote", quote.id],
    ]);
    let check = payee::line(check.as_ref());
    format!("{amount} {from} will deliver exactly {delivered} {to}{check}\n\n{terms}")
}

impl Pay {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let Single { key, terms, .. } = &self.single;
        if let Some(file) = self.file {
            return batch::pay(node, &file, &self.file_options, key.given(), terms).await;
        }
        let to = self.to.context("name a receiver")?;
        self.single.pay(node, to, typed(&self.amount.join(" "))?, self.payee.payee()).await
    }
}

impl Swap {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let into = node.method(self.into).await?;
        self.single.pay(node, Destination::Own(into), self.sum.sum()?, None).await
    }
}

impl Single {
    async fn pay(
        self,
        node: &Node,
        to: Destination,
        sum: Sum,
        payee: Option<PayeeDetails>,
    ) -> anyhow::Result<()> {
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
            payee: payee.map(Box::new),
            refundable: self.refundable.then_some(true),
            memo: self.memo.unwrap_or_default(),
            ..NewPayment::new(&key, to, sum.total)
        };
        let waiting = spinner_with_key("Paying", &key);
        let sent = self.terms.send(node, payment).await;
        drop(waiting);
        let sent = sent.map_err(|error| explain_repeat(error, &key))?;
        if sent.is_earlier {
            crate::output::remark(format!("It was {EARLIER}."));
        }
        report(node, &sent.payment).map_err(|error| match sent.payment.state {
            PaymentState::Pending => Exit::unknown(PENDING, &key),
            _ => error,
        })
    }
}
