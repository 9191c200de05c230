//! What became of a payment, in words and as an exit code.

use tallow_engine::business::PaymentStatus;
use tallow_engine::{
    AccountView, Address, LoggedAttempt, Order, Payee, Payment, PaymentPhase, PaymentState, Returned,
    SLOW_PAYMENT, Sums,
};
use tallow_money::Total;
use tallow_server::api::{
    Cause, ClientError, Destination, NewPayment, PaymentPhases, PhaseTime, Problem, key_query,
};

use super::remote::Node;
use crate::exit::Exit;
use crate::output::{or_dash, printable, row, table, timestamp};

pub const EARLIER: &str = "sent before with another memo or other terms, and not sent again";
pub const PENDING: &str = "the payment is still pending";

pub struct Sent {
    pub payment: Payment,
    /// The key had already sent this amount to this receiver, with another memo or other terms.
    pub is_earlier: bool,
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

/// What a key that the node refuses as used has done. To call that a refusal would invite a second payment.
async fn earlier(node: &Node, new: &NewPayment) -> Result<Sent, ClientError> {
    match node.client.payment(node.account, &new.key).await {
        Ok(payment) => compare(node, new, payment).await,
        Err(error) => Err(compare_waiting(node, new, unknown(error)).await),
    }
}

/// Unless the error itself says what has become of the key.
pub fn unknown(error: ClientError) -> ClientError {
    if error.awaits_approval() || error.is_rejected() {
        return error;
    }
    let message = format!("the key was used before, and {error}");
    ClientError::Refused(Problem::new(Cause::Unavailable, message))
}

/// Refused, unless the payment that was made in place of `new` is of as much, to the same receiver.
pub async fn compare(node: &Node, new: &NewPayment, payment: Payment) -> Result<Sent, ClientError> {
    let due = payment.order.exact().filter(|_| payment.is_for_due);
    check_same(node, new, (&payment.order, due), &format!("{:?}", payment.standing())).await?;
    Ok(Sent { payment, is_earlier: true })
}

/// The same, if the error of a lookup says that another order waits in place of `new`.
pub async fn compare_waiting(node: &Node, new: &NewPayment, mut error: ClientError) -> ClientError {
    if let ClientError::Refused(Problem { approval: Some(approval), message, .. }) = &mut error
        && let Some(order) = &approval.order
    {
        let state = format!("which is paid if approval {} is given", approval.id);
        if let Err(other) = check_same(node, new, (order, None), &state).await {
            return other;
        }
        *message += ", with the memo and terms that it was first given";
    }
    error
}

/// Whether a payment is the one that was meant depends on its payee.
pub fn hidden_payee(key: &str) -> ClientError {
    let message = format!(
        "the key {key:?} was used before, and only a token with the role personal can tell whether for the same payee"
    );
    ClientError::Refused(Problem { key_used: true, ..Problem::new(Cause::Forbidden, message) })
}

/// `due` is what the order's bill lacked, which a repeat need not state.
async fn check_same(
    node: &Node,
    new: &NewPayment,
    (order, due): (&Order, Option<Total>),
    state: &str,
) -> Result<(), ClientError> {
    let to: Payee = match new.to.clone() {
        Destination::Address(address) => address.into(),
        Destination::Outside(name) => Payee::Outside(name),
        Destination::Own(method) => {
            let own: AccountView = node.client.get(&node.account_path("")).await.map_err(unknown)?;
            Address { method, ..own.address }.into()
        }
    };
    let deliver =
        new.deliver.or(new.quote.as_ref().filter(|quote| quote.is_exact()).and_then(|quote| quote.minimum()));
    let is_for_same = match (&order.payee, &new.payee) {
        (Some(first), Some(_)) if first.is_hidden() => return Err(hidden_payee(&order.key)),
        (Some(first), Some(payee)) => first.is_erased() || first.is(payee),
        (first, payee) => first == payee,
    };
    let is_as_much = Sums::of(new.amount, deliver.or(due), new.quote.as_deref()).is_as_much_as(order.sums());
    if is_for_same
        && is_as_much
        && (Some(order.from), &order.to, order.invoice) == (new.from, &to, new.invoice)
    {
        return Ok(());
    }
    let payee = order.payee.as_ref().map(|it| format!("{:?} at ", it.to_string())).unwrap_or_default();
    let first = format!("{} {} to {payee}{} ({state})", order.amount, order.from, order.to);
    let message = format!("the key {:?} was already used for {first}, so this was not sent", order.key);
    Err(ClientError::Refused(Problem::new(Cause::KeyReused, message)))
}

/// Shows a payment, with its attempts if any failed, and fails unless it is complete.
pub fn report(node: &Node, payment: &Payment) -> anyhow::Result<()> {
    show(node, payment, if payment.met_refusal() { way(payment) } else { String::new() }, None)
}

/// The same, with its attempts in any case, and its phases if it was slow. `more` follows the advice.
pub async fn report_in_full(node: &Node, payment: &Payment, more: Option<&str>) -> anyhow::Result<()> {
    show(node, payment, way(payment) + &phases(node, payment).await.unwrap_or_default(), more)
}

/// They only explain, so a node that cannot give them does not keep the outcome from being shown.
async fn phases(node: &Node, payment: &Payment) -> Option<String> {
    if node.format.json || payment.ended_at.is_some_and(|at| at.since(payment.at) < SLOW_PAYMENT) {
        return None;
    }
    let path = node.account_path(&format!("/payments/phases?{}", key_query(&payment.order.key)));
    let PaymentPhases { phases } = node.client.get(&path).await.ok()?;
    let cells = |&PhaseTime { phase, ms }| {
        let cause = match phase {
            PaymentPhase::Price => "a maker's price",
            PaymentPhase::Lane => "room on this node's lanes",
            PaymentPhase::Line => "its turn among other payments",
            PaymentPhase::Probe => "a probe of its route or its receiver",
            PaymentPhase::Pause => "the pauses between tries",
            PaymentPhase::Held => "a hub, the backup, a restore or the operator",
            PaymentPhase::EarlierTries => "answers to its tries",
            PaymentPhase::LastTry => "the answer to its last try",
        };
        row![cause, ms]
    };
    (!phases.is_empty()).then(|| format!("\n\n{}", table(["waited for", "ms"], phases.iter().map(cells))))
}

pub fn describe(node: &Node, payment: &Payment, way: String) -> anyhow::Result<()> {
    node.format.show(payment, |payment| {
        let (Payment { order, sent, delivered, .. }, state) = (payment, payment.standing());
        let (key, to) = (printable(&order.key), payment.delivered_in());
        let doubts = [(payment.in_doubt, "in doubt and reserved"), (payment.written_off, "written off")];
        let doubts = doubts.iter().filter(|(amount, _)| *amount > Total::ZERO);
        let doubt: String =
            doubts.map(|(amount, what)| format!(", {amount} {} {what}", order.from)).collect();
        let fee =
            if payment.fee > Total::ZERO { format!(" with a fee of {}", payment.fee) } else { String::new() };
        let id = payment.id.map(|id| format!("\nPayment  {id}")).unwrap_or_default()
            + &fate(payment)
            + &way_back(payment);
        format!(
            "{state:?}: sent {sent} {}{fee}, delivered {delivered} {to}{doubt} (key {key}){id}{way}",
            order.from
        )
    })
}

fn show(node: &Node, payment: &Payment, way: String, more: Option<&str>) -> anyhow::Result<()> {
    describe(node, payment, way)?;
    match exit_for(payment) {
        None => Ok(()),
        Some(_) if payment.state == PaymentState::Pending => {
            Err(Exit::Unknown.because(format!("{PENDING}: to learn the outcome, run the command again")))
        }
        Some(exit) => {
            let more = more.map(|more| format!(" {more}")).unwrap_or_default();
            Err(exit.because(printable(&(failure(payment) + &more))))
        }
    }
}

fn way_back(payment: &Payment) -> String {
    let Some(&Returned { reached, minimum, came_back, restored, .. }) = payment.returned.as_deref() else {
        return String::new();
    };
    let (from, to) = (payment.order.from, payment.delivered_in());
    match restored {
        Some(restored) => format!("\nReturn   the account has {restored} {from} back"),
        None => format!(
            "\nReturn   the receiver's node took {reached} {to}. {came_back} {from} has come back, of at least {minimum}"
        ),
    }
}

pub fn words_of(status: &PaymentStatus) -> String {
    let colon = if status.receipt.note.is_empty() { "" } else { ": " };
    format!("{}{colon}{}", status.state.as_str(), status.receipt.note)
}

fn fate(payment: &Payment) -> String {
    let payee = payment.order.payee.iter().map(|payee| format!("Payee    {payee}"));
    let status = payment.status.iter().map(|status| format!("Status   {}", words_of(status)));
    payee.chain(status).map(|line| format!("\n{}", printable(&line))).collect()
}

fn way(payment: &Payment) -> String {
    let ended = payment
        .ended_at
        .map(|at| format!("\nEnded {}, after {} ms", timestamp(at), at.since(payment.at).as_millis()))
        .unwrap_or_default();
    if payment.attempt_log.is_empty() {
        return ended;
    }
    let cells = |attempt: &LoggedAttempt| {
        let route: Vec<_> = attempt.route.iter().map(|hop| hop.node.to_string()).collect();
        let stayed = if attempt.code.is_some() { "not sent" } else { "-" };
        let route = if route.is_empty() { stayed.into() } else { route.join(" > ") };
        let by =
            attempt.code.as_ref().map(|_| attempt.refused_by.map_or("this node".into(), |it| it.to_string()));
        let cause = if attempt.code.is_some() { &attempt.message } else { "delivered" };
        row![
            timestamp(attempt.at),
            attempt.count,
            or_dash(attempt.took_ms),
            route,
            or_dash(by),
            or_dash(attempt.code.as_ref()),
            cause
        ]
    };
    let header = ["time", "tries", "ms", "route", "refused by", "code", "cause"];
    format!("{ended}\n\n{}", table(header, payment.attempt_log.iter().map(cells)))
}

pub fn exit_for(payment: &Payment) -> Option<Exit> {
    match payment.standing() {
        PaymentState::Complete => None,
        PaymentState::Failed | PaymentState::Returned => Some(Exit::Refused),
        PaymentState::Partial => Some(Exit::Partial),
        PaymentState::Pending | PaymentState::Abandoned | PaymentState::Returning => Some(Exit::Unknown),
    }
}

/// Why the receiver lacks it.
pub fn cause(payment: &Payment) -> Option<String> {
    let said = payment.status.as_deref().filter(|status| status.state.goes_back());
    let said = said.map(|status| format!("its status is {}", words_of(status)));
    let failure = payment.failure.as_ref().map(|it| format!("{} ({})", it.message, it.code));
    said.or(failure).or_else(|| payment.returned.as_ref().map(|_| "its receiver has turned it down".into()))
}

pub fn failure(payment: &Payment) -> String {
    cause(payment).map_or(String::new(), |cause| format!("{cause}. {}", payment.advice().unwrap_or_default()))
}
