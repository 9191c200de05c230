//! Sends some of a file's rows in one request, and finds out what became of each.

use std::cell::Cell;
use std::time::Instant;

use futures_util::StreamExt;
use tallow_engine::business::Id;
use tallow_engine::{MOST_SUPERSEDED, Payment, PaymentState};
use tallow_server::api::{Cause, ClientError, NewPayment, Problem};

use super::outcome::Outcome;
use super::tries::Tries;
use crate::exit::Exit;
use crate::node::remote::Node;
use crate::node::sent::{Sent, compare, compare_waiting, unknown};
use crate::node::sheet::Row;
use crate::node::terms::{PAUSE, Terms};

pub struct Sender<'a> {
    node: &'a Node,
    terms: &'a Terms,
    /// Names the file, if its keys do not.
    file: Option<Id>,
    retries_failed: bool,
    /// A node that is paused, or has no instance left, would otherwise cost a whole wait for every few rows.
    is_silent: Cell<bool>,
    /// The first `busy` since a row was paid. All rows share one wait, or a node that stays so would cost one each.
    busy_since: Cell<Option<Instant>>,
}

impl<'a> Sender<'a> {
    pub fn new(node: &'a Node, terms: &'a Terms, file: Option<Id>, retries_failed: bool) -> Self {
        Self { node, terms, file, retries_failed, is_silent: Cell::new(false), busy_since: Cell::new(None) }
    }

    /// Gives one outcome for each row, in their order.
    pub async fn send(&self, rows: Vec<Row>) -> Vec<Outcome> {
        let mut outcomes = self.send_tries(rows.clone()).await;
        if !self.retries_failed {
            return outcomes;
        }
        for asked in 0..MOST_SUPERSEDED {
            let (places, rows): (Vec<_>, Vec<_>) = (outcomes.iter_mut().zip(&rows))
                .filter(|(outcome, _)| outcome.payment.as_ref().is_some_and(|it| it.leads_on(asked)))
                .map(|(outcome, row)| (outcome, row.clone()))
                .unzip();
            if rows.is_empty() {
                break;
            }
            places.into_iter().zip(self.send_tries(rows).await).for_each(|(place, next)| *place = next);
        }
        outcomes
    }

    async fn send_tries(&self, rows: Vec<Row>) -> Vec<Outcome> {
        let (mut outcomes, mut ready) = (Vec::with_capacity(rows.len()), Vec::with_capacity(rows.len()));
        for mut row in rows {
            row.payment = self.terms.apply(row.payment);
            if self.retries_failed && !self.is_silent.get() {
                match self.look_up(async || Tries::with_lost(self.node, &row.payment).await).await {
                    Ok(tries) => row.payment.key = tries.key,
                    Err(error) => {
                        let error = compare_waiting(self.node, &row.payment, error).await;
                        outcomes.push(Outcome::new(row.line, Err(error)));
                        continue;
                    }
                }
            }
            ready.push(Some(row));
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
                Err(ClientError::Refused(Problem { code: Cause::Unavailable, .. })) if may_retry => {
                    tokio::time::sleep(PAUSE).await
                }
                Err(ClientError::Refused(problem)) if problem.code != Cause::Unavailable => {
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

    pub async fn tries_of(&self, key: &str) -> Result<Tries, ClientError> {
        self.look_up(async || Tries::of(self.node, key).await).await
    }

    /// A node that is unavailable for a moment is asked again, as it is for a row's payment.
    async fn look_up<T>(&self, ask: impl AsyncFn() -> Result<T, ClientError>) -> Result<T, ClientError> {
        let give_up = Instant::now() + self.terms.timeout();
        loop {
            match ask().await {
                Err(ClientError::Refused(Problem { code: Cause::Unavailable, .. }))
                    if !self.is_silent.get() && Instant::now() < give_up =>
                {
                    tokio::time::sleep(PAUSE).await
                }
                answer => return answer.inspect_err(|error| self.note_silence(error)),
            }
        }
    }

    /// A connection that merely breaks is not silence: another instance may take over.
    fn note_silence(&self, error: &ClientError) {
        let is_silent = match error {
            ClientError::Network(cause) => cause.is_timeout() || cause.is_connect(),
            ClientError::Refused(problem) => problem.code == Cause::Unavailable,
            ClientError::Gateway(_) => true,
            _ => false,
        };
        self.is_silent.update(|was| was || is_silent);
    }

    /// Whether a row that has found the node busy may wait.
    fn note_busy(&self) -> bool {
        self.busy_since.update(|since| since.or(Some(Instant::now())));
        self.busy_since.get().is_some_and(|since| since.elapsed() < self.terms.timeout())
    }

    /// A busy node may not have looked at the key, which an earlier run may have paid.
    async fn outcome_when_busy(&self, row: &Row, busy: Problem) -> Outcome {
        if !self.is_silent.get() {
            let ask = async || self.node.client.payment(self.node.account, &row.payment.key).await;
            if let Err(ClientError::Refused(Problem { code: Cause::NotFound, .. })) = self.look_up(ask).await
            {
                return Outcome::unanswered(row.line, Exit::Refused, busy);
            }
        }
        Outcome::unanswered(row.line, Exit::Unknown, busy)
    }

    /// A row's latest try speaks for it. Another run may have corrected and paid a row that failed, and to call
    /// that failed or refused would invite a second payment.
    async fn outcome_of(
        &self,
        row: &NewPayment,
        answer: Result<Payment, ClientError>,
    ) -> Result<Sent, ClientError> {
        let may_have_tries = match &answer {
            Ok(payment) => payment.standing().is_void(),
            Err(error) => {
                error.is_rejected()
                    || matches!(error, ClientError::Refused(Problem { code: Cause::KeyReused, .. }))
            }
        };
        if may_have_tries
            && !self.retries_failed
            && let Some(latest) = self.latest_try(row).await?
            && latest.order.key != row.key
        {
            let is_earlier = latest.order.memo != row.memo;
            return Ok(Sent { is_earlier, ..compare(self.node, row, latest).await? });
        }
        Sent::of(self.node, row, answer).await
    }

    async fn latest_try(&self, row: &NewPayment) -> Result<Option<Payment>, ClientError> {
        match self.tries_of(&row.key).await {
            Ok(tries) => Ok(tries.latest),
            Err(error) => Err(compare_waiting(self.node, row, unknown(error)).await),
        }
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
        let answers = client.pay_these(self.node.account, wait_s, self.file, &payments).await?;
        // All are read first, since a row may need a request of its own, and this one would time out meanwhile.
        for answer in answers.collect::<Vec<_>>().await {
            let answer = answer?;
            let result = match (answer.payment, answer.error) {
                (Some(Payment { state: PaymentState::Pending, .. }), _)
                    if may_retry && self.terms.outlasts_a_request() =>
                {
                    continue;
                }
                (Some(payment), _) => Ok(payment),
                (None, Some(Problem { code: Cause::Busy, .. })) if self.note_busy() && may_retry => continue,
                (None, Some(Problem { code: Cause::Unavailable, .. })) if may_retry => continue,
                (None, Some(problem)) => Err(ClientError::Refused(problem)),
                (None, None) => continue,
            };
            let Some(row) = rows.get_mut(answer.line as usize).and_then(Option::take) else { continue };
            if result.as_ref().is_ok_and(|payment| payment.state == PaymentState::Complete) {
                self.busy_since.set(None);
            }
            outcomes.push(match result {
                Err(ClientError::Refused(busy)) if busy.code == Cause::Busy => {
                    self.outcome_when_busy(&row, busy).await
                }
                result => Outcome::new(row.line, self.outcome_of(&row.payment, result).await),
            });
        }
        Ok(())
    }
}
