//! The receiving end of a payment. Its only state is the payment's receipt in the history.

use tallow_ilp::stream::Kind;
use tallow_ilp::{Code, Reject};
use tallow_journal::Context;
use tallow_money::{Amount, Total};
use tallow_wire::sha256;

use super::envelope::{Envelope, Tally, Terms, Verdict, contents, sender_of};
use crate::address::{Address, INVITATION_MARK};
use crate::frame::{Bundle, Rejection};
use crate::history::{Activity, Receipt};
use crate::payments::Payments;
use crate::payments::host::Host;
use crate::request::LONGEST_MEMO;
use crate::switch::{Delivery, Passage, Reception};
use crate::upstream::Upstream;

/// A bundle whose parts are all there, and all from the sender.
struct Opened {
    terms: Terms,
    sequence: u64,
    /// Each part has at least the amount that its sender asked for.
    parts_suffice: bool,
    preimages: Vec<[u8; 32]>,
}

impl Payments {
    /// On `Err` nothing has changed, and the upstream party has yet to be told.
    pub(crate) fn deliver(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        delivery: &Delivery<'_>,
    ) -> Result<(), Rejection> {
        let answer = self.receive(cx, host, delivery);
        host.switch.settle(cx, &mut host.parts, delivery, answer)
    }

    fn receive(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        delivery: &Delivery<'_>,
    ) -> Result<Reception, Rejection> {
        let Delivery { passage, to, ref bundle, .. } = *delivery;
        if Address::split(bundle.destination).is_some_and(|(_, rest)| rest.starts_with(INVITATION_MARK)) {
            return self.receive_invited(cx, host, passage, to, bundle);
        }
        let (envelope, opened) = self.unseal(cx, host, passage.upstream, bundle)?;
        let tally = self.account_for(cx, host, &passage, &to, bundle.destination, &opened)?;
        let reply = |kind| envelope.seal_reply(kind, opened.sequence, passage.given, &tally);
        Ok(if tally.verdict == Verdict::Taken {
            Reception::Taken { data: reply(Kind::Fulfill), preimages: opened.preimages }
        } else {
            Reception::Declined(Reject {
                data: reply(Kind::Reject),
                ..Reject::new(Code::F99_APPLICATION_ERROR, "", "")
            })
        })
    }

    /// Brings the payment's receipt up to date.
    fn account_for(
        &mut self,
        cx: &mut Context<'_>,
        host: &mut Host<'_>,
        passage: &Passage,
        to: &Address,
        destination: &str,
        opened: &Opened,
    ) -> Result<Tally, Rejection> {
        let (key, mut receipt) = Receipt::open(cx, to, destination);
        let (is_unseen, was_closed) = (receipt.delivered == Total::ZERO, receipt.closed);
        let would_begin = is_unseen && !was_closed && opened.terms.value > Amount::ZERO;
        let has_account = host.parts.settings.accounts.contains_key(&to.account);
        let verdict = match self.dust.later_date(opened.terms.date) {
            Some(date) if would_begin => Verdict::Outdated(date),
            _ => take(&mut receipt, opened, passage.given, has_account),
        };
        let Receipt { taken, delivered, packets, closed, .. } = receipt;
        let is_news = if verdict == Verdict::Taken {
            self.check_ceiling(host, to, passage.given)?;
            self.afford_receipt(cx, host, passage, to.method)?;
            true
        } else {
            closed != was_closed && (!is_unseen || self.close_unseen(cx, opened.terms.date)?)
        };
        if is_news {
            Activity::Received(receipt).archive(cx, key);
        }
        Ok(Tally { verdict, taken, delivered, packets, closed })
    }

    pub(super) fn check_ceiling(
        &self,
        host: &Host<'_>,
        to: &Address,
        amount: Amount,
    ) -> Result<(), Rejection> {
        host.parts.accounts.check_ceiling(
            to.account,
            &host.parts.settings.accounts[&to.account],
            to.method,
            amount.total(),
        )
    }

    fn unseal(
        &mut self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        upstream: Upstream,
        bundle: &Bundle<'_>,
    ) -> Result<(Envelope, Opened), Rejection> {
        let unexpected =
            || Rejection::new(Code::F06_UNEXPECTED_PAYMENT, "the bundle is not as its sender sealed it");
        let sender = sender_of(bundle.destination).ok_or_else(unexpected)?;
        if !self.secrets.knows(&sender) {
            self.charge_errand(cx, host, upstream)?;
        }
        let envelope = self.secrets.envelope(&sender, bundle.destination).ok_or_else(unexpected)?;
        let opened = open(&envelope, bundle).ok_or_else(unexpected)?;
        if opened.terms.value == Amount::ZERO {
            self.charge_errand(cx, host, upstream)?;
        }
        Ok((envelope, opened))
    }

    /// Agreeing on a key and closing a payment cost this node something, and the sender nothing.
    fn charge_errand(
        &mut self,
        cx: &Context<'_>,
        host: &mut Host<'_>,
        upstream: Upstream,
    ) -> Result<(), Rejection> {
        match upstream {
            Upstream::Peer { link, .. } if !host.parts.links[link].errands.take(cx.now.time, 1) => Err(
                Rejection::new(Code::T05_RATE_LIMITED, "too many new senders and empty payments on one link"),
            ),
            _ => Ok(()),
        }
    }
}

/// A hop can drop, repeat or mix parts, or change their conditions, and none of that gets past here.
fn open(envelope: &Envelope, bundle: &Bundle<'_>) -> Option<Opened> {
    let packets: Vec<_> =
        bundle.parts.iter().map(|part| envelope.open_part(part.data)).collect::<Option<_>>()?;
    let (terms, sequence): (Terms, _) = (contents(packets.first()?)?, packets[0].sequence);
    let preimages: Vec<_> = bundle.parts.iter().map(|part| envelope.preimage(part.data)).collect();
    let whole = usize::from(terms.parts) == packets.len()
        && terms.memo.len() <= LONGEST_MEMO
        && (0..).zip(&packets).all(|(index, packet)| sequence.checked_add(index) == Some(packet.sequence))
        && bundle.parts.iter().zip(&preimages).all(|(part, preimage)| sha256(preimage) == part.condition);
    let parts_suffice =
        bundle.parts.iter().zip(&packets).all(|(part, packet)| part.amount.0 >= packet.amount);
    whole.then_some(Opened { terms, sequence, parts_suffice, preimages })
}

/// P3 is kept here: under the sender's minimum, the preimages stay with the receiver.
fn take(receipt: &mut Receipt, opened: &Opened, arrived: Amount, has_account: bool) -> Verdict {
    let Terms { offset, value, parts, least, last, ref memo, .. } = opened.terms;
    if value == Amount::ZERO {
        receipt.closed = true;
    }
    if receipt.closed || offset != receipt.taken {
        return Verdict::Spent;
    }
    if !has_account {
        return Verdict::NoAccount;
    }
    let (taken, delivered) = (offset + value, receipt.delivered + arrived);
    if taken.max(delivered) > Total::MAX {
        return Verdict::Spent;
    }
    if delivered < least || arrived == Amount::ZERO || !opened.parts_suffice {
        return Verdict::UnderMinimum;
    }
    (receipt.taken, receipt.delivered, receipt.closed) = (taken, delivered, last);
    receipt.packets = receipt.packets.saturating_add(parts.into());
    receipt.memo.clone_from(memo);
    Verdict::Taken
}
