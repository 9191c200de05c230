//! The JSON API: payments of one cent, quotes, and pages of history.

use std::time::Instant;

use futures_util::{StreamExt, stream};
use tallow_engine::{Payment, PaymentState};
use tallow_money::Amount;
use tallow_server::api::{Client, Destination, HistoryPage, NewPayment};
use tallow_server::config::Token;
use tokio::sync::mpsc;

use crate::{Load, Tally};

const CENT: Amount = Amount(10_000_000);

fn client_and_receiver(load: &Load) -> anyhow::Result<(Client, Destination)> {
    Ok((Client::new(&load.url, &load.token)?, load.to.parse().map_err(anyhow::Error::msg)?))
}

fn is_complete(payment: Option<Payment>) -> bool {
    payment.is_some_and(|payment| payment.state == PaymentState::Complete)
}

pub async fn singly(load: &Load) -> anyhow::Result<Tally> {
    let ((client, to), account) = (client_and_receiver(load)?, load.account);
    load.repeat(move || {
        let (client, payment) = (client.clone(), NewPayment::new(Token::random().as_str(), to.clone(), CENT));
        async move { Ok(is_complete(client.pay(account, &payment).await.ok())) }
    })
    .await
}

pub async fn in_a_batch(load: &Load) -> anyhow::Result<Tally> {
    let ((client, to), run) = (client_and_receiver(load)?, Token::random());
    let (sender, mut payments) = mpsc::unbounded_channel();
    let mut outcomes =
        client.pay_all(load.account, stream::poll_fn(move |cx| payments.poll_recv(cx))).await?;
    let (end, mut tally, mut sent_at, mut answered) = (load.end(), Tally::new(), Vec::new(), 0);
    loop {
        while sent_at.len() - answered < load.in_flight && Instant::now() < end {
            sender.send(NewPayment::new(format!("{}-{}", run.as_str(), sent_at.len()), to.clone(), CENT))?;
            sent_at.push(Instant::now());
        }
        if answered == sent_at.len() {
            return Ok(tally);
        }
        let outcome = outcomes.next().await.ok_or_else(|| anyhow::anyhow!("the node ended the batch"))??;
        tally.count(sent_at[outcome.line as usize], is_complete(outcome.payment));
        answered += 1;
    }
}

pub async fn quotes(load: &Load) -> anyhow::Result<Tally> {
    let ((client, to), account) = (client_and_receiver(load)?, load.account);
    load.repeat(move || {
        let (client, to) = (client.clone(), to.clone());
        async move { Ok(client.quote(account, None, to, CENT).await.is_ok()) }
    })
    .await
}

/// Walks back through the history, and starts again at its end.
pub async fn history(load: &Load) -> anyhow::Result<Tally> {
    let (client, end, mut tally) = (Client::new(&load.url, &load.token)?, load.end(), Tally::new());
    let mut query = String::new();
    while let since = Instant::now()
        && since < end
    {
        let page: HistoryPage = client.get(&format!("/v1/accounts/{}/history{query}", load.account)).await?;
        tally.count(since, !page.entries.is_empty());
        query = page.next.map(|next| format!("?before={next}")).unwrap_or_default();
    }
    Ok(tally)
}
