//! Joins the switch and the payments to the parts below them, and carries deliveries from the one to the other.

use tallow_ilp::{Code, Prepare};
use tallow_journal::Context;
use tallow_money::Name;
use tallow_wire::{Conn, decode};

use super::Node;
use crate::frame::{Bundle, Frame, Rejection};
use crate::link::LinkId;
use crate::payments::{Host, Payments};
use crate::request::{Refusal, Ticket};
use crate::switch::{Delivery, Parts, Switch};

impl Node {
    pub(super) fn with_payments<T>(&mut self, act: impl FnOnce(&mut Payments, &mut Host<'_>) -> T) -> T {
        let Self {
            payments, switch, settings, announcer, books, accounts, links, prices, routes, gate, ..
        } = self;
        let (id, is_draining) = (self.id, self.draining.is_some());
        let parts =
            Parts { id, is_draining, settings, announcer, books, accounts, links, prices, routes, gate };
        act(payments, &mut Host { switch, parts })
    }

    pub(super) fn with_switch<T>(&mut self, act: impl FnOnce(&mut Switch, &mut Parts<'_>) -> T) -> T {
        self.with_payments(|_, host| act(host.switch, &mut host.parts))
    }

    /// `frame` is the encoding of `bundle`.
    pub(super) fn on_prepare(
        &mut self,
        cx: &mut Context<'_>,
        link: LinkId,
        conn: Conn,
        bundle: Bundle<'_>,
        frame: &[u8],
    ) {
        if let Some(delivery) =
            self.with_switch(|switch, parts| switch.on_prepare(cx, parts, link, conn, bundle, frame))
        {
            self.deliver(cx, &delivery);
        }
    }

    pub(super) fn on_client_prepare(
        &mut self,
        cx: &mut Context<'_>,
        ticket: Ticket,
        account: Name,
        prepare: &Prepare,
    ) -> Result<(), Refusal> {
        if let Some(delivery) =
            self.with_switch(|switch, parts| switch.on_client_prepare(cx, parts, ticket, account, prepare))?
        {
            self.deliver(cx, &delivery);
        }
        Ok(())
    }

    pub(super) fn retry_deferred(&mut self, cx: &mut Context<'_>) {
        for (link, conn, frame) in self.switch.take_deferred(cx.now.time) {
            // On a new connection the peer sends it again itself.
            if let Ok(Frame::Prepare(bundle)) = decode(&frame)
                && self.links[link].conn() == Some(conn)
            {
                self.on_prepare(cx, link, conn, bundle, &frame);
            }
        }
    }

    fn deliver(&mut self, cx: &mut Context<'_>, delivery: &Delivery<'_>) {
        // Old books would lose the receipt when they are replaced, or deny one that they never had.
        let may_be_old = !self.funding.awaited_hubs().is_empty();
        self.with_payments(|payments, host| {
            let delivered = if may_be_old {
                let rejection = Rejection::new(
                    Code::T00_INTERNAL_ERROR,
                    "the receiver has restarted, and waits for a hub",
                );
                host.switch.settle(cx, &mut host.parts, delivery, Err(rejection))
            } else {
                payments.deliver(cx, host, delivery).map(drop)
            };
            if let Err(rejection) = delivered {
                host.switch.refuse(
                    cx,
                    &mut host.parts,
                    delivery.passage.upstream,
                    rejection,
                    delivery.resent,
                );
            }
        });
    }
}
