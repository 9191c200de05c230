//! Quotes: what a payment would deliver, with nothing sent.

use tallow_journal::Context;
use tallow_money::{Amount, Method};
use tallow_wire::NodeId;

use super::plan::{Plan, Shipment, Stuck};
use crate::address::Address;
use crate::frame::Rejection;
use crate::node::Node;
use crate::request::{Output, Quote, QuotedHop, Refusal, Reply, Ticket};
use crate::routes::{Path, Want};

const MOST_WAITING: usize = 4_096;
const MOST_FETCHES: u8 = 6;

/// A quote that waits for a maker's snapshot.
#[derive(Debug)]
pub(super) struct Enquiry {
    ticket: Ticket,
    from: Method,
    to: Address,
    amount: Amount,
    awaited: Option<(NodeId, Path)>,
    avoid: Vec<Path>,
    fetches: u8,
}

impl Node {
    pub(crate) fn quote(
        &mut self,
        cx: &Context<'_>,
        ticket: Ticket,
        from: Method,
        to: Address,
        amount: Amount,
    ) -> Result<(), Refusal> {
        if amount == Amount::ZERO {
            return Err(Refusal::Invalid("the amount must be above zero".into()));
        }
        if self.payments.enquiries.len() >= MOST_WAITING {
            return Err(Refusal::Busy("too many quotes are waiting for prices"));
        }
        self.enquire(cx, Enquiry { ticket, from, to, amount, awaited: None, avoid: Vec::new(), fetches: 0 });
        Ok(())
    }

    pub(super) fn resume_quotes(&mut self, cx: &Context<'_>, maker: NodeId, arrived: bool) {
        let awaits =
            |enquiry: &mut Enquiry| enquiry.awaited.as_ref().is_some_and(|(awaited, _)| *awaited == maker);
        for mut enquiry in self.payments.enquiries.extract_if(.., awaits).collect::<Vec<_>>() {
            enquiry.avoid.extend(enquiry.awaited.take().filter(|_| !arrived).map(|(_, path)| path));
            self.enquire(cx, enquiry);
        }
    }

    fn enquire(&mut self, cx: &Context<'_>, mut enquiry: Enquiry) {
        let Enquiry { ticket, from, to, amount, .. } = enquiry;
        let want = Want { from, to: to.node, to_method: to.method, avoid: &enquiry.avoid };
        let shipment = Shipment {
            want,
            account: None,
            value: amount,
            divisible: true,
            packet: Amount::MAX,
            minimum: None,
            sets_minimum: false,
        };
        let quote = match self.plan(cx, &shipment) {
            Ok(plan) => quote(&plan, from, to, amount)
                .ok_or_else(|| Refusal::Invalid("more would arrive than an amount can hold".into())),
            Err(Stuck::Unpriced(maker, path)) if enquiry.fetches < MOST_FETCHES => {
                enquiry.fetches += 1;
                enquiry.awaited = Some((maker, path));
                return self.payments.enquiries.push(enquiry);
            }
            Err(stuck) => Err(Refusal::Unreachable(Rejection::from(stuck).reject.message)),
        };
        self.outputs.push(Output::Reply(ticket, quote.map(Reply::Quote)));
    }
}

fn quote(plan: &Plan, from: Method, to: Address, amount: Amount) -> Option<Quote> {
    let route = plan.path.steps.iter().zip(&plan.amounts).map(|(step, expected)| {
        Some(QuotedHop { node: step.node, method: step.method, amount: plan.scaled(*expected, amount)? })
    });
    Some(Quote {
        from,
        amount,
        to,
        delivered: plan.scaled(plan.delivered, amount)?,
        route: route.collect::<Option<_>>()?,
    })
}
