//! Sends some of a file's rows in one request, and finds out what became of each.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use tallow_engine::PaymentState;
use tallow_server::api::{Cause, ClientError, Problem};

use super::outcome::Outcome;
use super::tries::Tries;
use crate::exit::Exit;
use crate::node::remote::Node;
use crate::node::sent::Sent;
use crate::node::sheet::Row;
use crate::node::terms::Terms;

/// Before rows that found the node busy are sent again.
const PAUSE: Duration = Duration::from_millis(100);

pub struct Sender<'a> {
    node: &'a Node,
    terms: &'a Terms,
    retries_failed: bool,
    /// A paused node would otherwise cost a whole timeout for every few rows.
    is_silent: Cell<bool>,
}

impl<'a> Sender<'a> {
    pub fn new(node: &'a Node, terms: &'a Terms, retries_failed: bool) -> Self {
        Self { node, terms, retries_failed, is_silent: Cell::new(false) }
    }

    /// Gives one outcome for each row, in their order.
    pub async fn send(&self, rows: Vec<Row>) -> Vec<Outcome> {
        let (mut outcomes, mut ready) = (Vec::with_capacity(rows.len()), Vec::with_capacity(rows.len()));
        for mut row in rows {
            if self.retries_failed && !self.is_silent.get() {
                match Tries::of(self.node, &row.payment.key).await {
                    Ok(tries) => row.payment.key = tries.key,
                    Err(error) => {
                        self.note_silence(&error);
                        outcomes.push(Outcome::new(row.line, Err(error)));
                        continue;
                    }
                }
            }
            ready.push(Some(Row { payment: self.terms.apply(row.payment), ..row }));
        }
        let (mut rows, give_up) = (ready, Instant::now() + self.terms.timeout());
        let cause = loop {
            if self.is_silent.get() {
                break "not tried: the node stopped answering".to_owned();
            }
            let may_retry = Instant::now() < give_up;
            match self.ask(&mut rows, &mut outcomes, may_retry).await {
                Ok(()) if may_retry && rows.iter().any(Option::is_some) => tokio::time::sleep(PAUSE).await,
                Ok(()) => break "no answer from the node".to_owned(),
                Err(ClientError::Refused(problem)) => {
                    let refused =
                        |row: Row| Outcome::new(row.line, Err(ClientError::Refused(problem.clone())));
                    outcomes.extend(rows.drain(..).flatten().map(refused));
                    break String::new();
                }
                Err(error) => {
                    self.note_silence(&error);
                    break error.to_string();
                }
            }
        };
        outcomes.extend(
            rows.into_iter().flatten().map(|row| Outcome::unanswered(row.line, Exit::Unknown, &cause)),
        );
        outcomes.sort_by_key(|outcome| outcome.line);
        outcomes
    }

    fn note_silence(&self, error: &ClientError) {
        self.is_silent.update(|was| was || matches!(error, ClientError::Network(it) if it.is_timeout()));
    }

    /// Another run may have paid a failed row since. To call it failed would invite a second payment.
    async fn with_later_tries(&self, sent: Sent) -> Result<Sent, ClientError> {
        if self.retries_failed || sent.payment.state != PaymentState::Failed {
            return Ok(sent);
        }
        let latest = Tries::of(self.node, &sent.payment.order.key).await?.latest;
        Ok(Sent { payment: latest.unwrap_or(sent.payment), ..sent })
    }

    /// Takes out each row that gets an outcome.
    async fn ask(
        &self,
        rows: &mut Vec<Option<Row>>,
        outcomes: &mut Vec<Outcome>,
        may_retry: bool,
    ) -> Result<(), ClientError> {
        rows.retain(Option::is_some);
        let payments: Vec<_> = rows.iter().flatten().map(|row| row.payment.clone()).collect();
        let (client, wait_s) = self.terms.patient_client(self.node);
        let answers = client.pay_all_waiting(self.node.account, Some(wait_s), stream::iter(payments)).await?;
        // All are read first, since a row may need a request of its own, and this one would time out meanwhile.
        for answer in answers.collect::<Vec<_>>().await {
            let answer = answer?;
            let result = match (answer.payment, answer.error) {
                (Some(payment), _) => Ok(payment),
                (None, Some(Problem { code: Cause::Busy, .. })) if may_retry => continue,
                (None, Some(problem)) => Err(ClientError::Refused(problem)),
                (None, None) => continue,
            };
            if let Some(row) = rows.get_mut(answer.line as usize).and_then(Option::take) {
                let sent =
                    async { self.with_later_tries(Sent::of(self.node, &row.payment, result).await?).await };
                outcomes.push(Outcome::new(row.line, sent.await));
            }
        }
        Ok(())
    }
}
