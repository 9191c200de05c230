//! Being paid: invoices, and refunds of receipts.

use clap::{Args, Subcommand};
use tallow_engine::Receipt;
use tallow_engine::business::Id;
use tallow_money::Total;
use tallow_server::api::{InvoiceView, NewInvoice};

use super::remote::{Node, explain};
use super::way_back::{WayBack, count_all_tries};
use super::{payer, sent};
use crate::key::Key;
use crate::output::{columns, or_dash, row, spinner, timestamp};
use crate::sum::SumWords;

#[derive(Subcommand)]
pub enum InvoiceAction {
    /// Ask to be paid an exact amount, and print what the payer needs
    Add {
        #[command(flatten)]
        sum: SumWords,
        /// For your own records, such as an order number
        #[arg(long, default_value = "")]
        reference: String,
        /// [default: 30 days]
        #[arg(long, value_name = "SECONDS")]
        expires_in: Option<u32>,
        #[command(flatten)]
        key: Key,
    },
    /// Show whether an invoice has been paid
    Show { id: Id },
    /// Stop an invoice from being paid. It keeps any part that it has received
    Void { id: Id },
}

#[derive(Args)]
pub struct Refund {
    /// The payment's id, which `tallow payments` shows in the key's column
    id: Id,
    #[command(flatten)]
    way: WayBack,
}

#[derive(Args)]
pub struct OneReceipt {
    /// The payment's id, which `tallow payments` shows in the key's column
    id: Id,
}

impl OneReceipt {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let receipt: Receipt = node.get(&node.account_path(&format!("/receipts/{}", self.id))).await?;
        node.format.show(&receipt, |receipt| {
            columns([
                row!["Payment", self.id],
                row!["Time", timestamp(receipt.at)],
                row!["Amount", format!("{} {}", receipt.delivered, receipt.method)],
                row!["Whole", extent(receipt.short, !receipt.closed, receipt.intended)],
                row!["Payer", or_dash(receipt.payer.as_deref().map(payer::describe))],
                row!["Return address", or_dash(receipt.return_address.as_ref())],
                row!["Invoice", or_dash(receipt.invoice)],
                row!["Memo", receipt.memo],
            ])
        })
    }
}

/// Whether what has come is all of its payment.
pub fn extent(is_short: bool, is_arriving: bool, intended: Option<Total>) -> String {
    let of = intended.map_or_else(|| "more".into(), |intended| intended.to_string());
    match (is_short, is_arriving) {
        (true, true) => format!("not yet, of {of}"),
        (true, false) => format!("no, it fell short of {of}"),
        (false, _) if intended.is_some() => "yes".into(),
        (false, _) => "-".into(),
    }
}

impl InvoiceAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let view: InvoiceView = match self {
            Self::Add { sum, reference, expires_in: expires_in_s, key } => {
                let sum = sum.sum()?;
                let method = Some(sum.currency.among(&node.account_methods().await?)?);
                let new =
                    NewInvoice { key: key.or_new(), method, amount: sum.total, reference, expires_in_s };
                node.client.post(&node.account_path("/invoices"), &new).await.map_err(explain)?
            }
            Self::Void { id } => node
                .client
                .post(&node.account_path(&format!("/invoices/{id}/void")), &())
                .await
                .map_err(explain)?,
            Self::Show { id } => node.get(&node.account_path(&format!("/invoices/{id}"))).await?,
        };
        node.format.show(&view, |InvoiceView { invoice, url }| {
            let url = url.iter().map(|url| row!["URL", url]);
            let opener = invoice.opened_by.iter().map(|it| row!["Payer's note", it.metadata]);
            columns(
                [
                    row!["Invoice", invoice.id],
                    row!["Address", invoice.address],
                    row!["Amount", format!("{} {}", or_dash(invoice.amount), invoice.address.method)],
                    row!["Received", invoice.received],
                    row!["Reference", invoice.reference],
                    row!["Expires", timestamp(invoice.expires_at)],
                    row!["State", format!("{:?}", invoice.state).to_lowercase()],
                    row!["Payment", or_dash(invoice.payment)],
                ]
                .into_iter()
                .chain(url)
                .chain(opener),
            )
        })
    }
}

impl Refund {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let waiting = spinner("Refunding");
        let query = self.way.query(None);
        let path = node.account_path(&format!("/receipts/{}/refund{query}", self.id));
        let payment = node.client.post(&path, &()).await;
        drop(waiting);
        let latest = payment.map_err(explain).and_then(|payment| sent::report(node, &payment));
        count_all_tries(node, node.account, &format!("refund:{}", self.id), latest).await
    }
}
