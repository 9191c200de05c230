//! Joins funding, prices and routes, which know nothing of links or of each other, to the rest of the node.

use tallow_journal::{Context, Position, Urgency};
use tallow_money::{Method, Total};
use tallow_wire::NodeId;

use crate::event::Event;
use crate::frame::Frame;
use crate::funding::{Funding, Parts};
use crate::link::Links;
use crate::node::Node;
use crate::prices::{self, Port, PriceEvent};
use crate::routes::{Routes, Want};
use crate::settings::Settings;
use crate::store::Record;

struct PricesPort<'a, 'b> {
    cx: &'a mut Context<'b>,
    links: &'a mut Links,
    routes: &'a mut Routes,
    funding: &'a Funding,
    settings: &'a Settings,
    events: Vec<PriceEvent>,
}

impl Node {
    pub(crate) fn with_funding<T>(
        &mut self,
        cx: &mut Context<'_>,
        act: impl FnOnce(&mut Funding, &mut Context<'_>, &mut Parts<'_>) -> T,
    ) -> T {
        let Self { funding, books, accounts, settings, events, .. } = self;
        let mut ask_release = Vec::new();
        let result = act(
            funding,
            cx,
            &mut Parts {
                books,
                accounts,
                customers: &settings.accounts,
                events,
                ask_release: &mut ask_release,
            },
        );
        for (id, most) in ask_release {
            let lane = &self.books[id];
            self.links.send_to(cx, lane.peer.node_id(), &Frame::Release(lane.method, most));
        }
        result
    }

    /// No path begins on a silent link, and no price is awaited from one. One that is only behind is left
    /// to refuse bundles as busy, which slows their senders.
    pub(crate) fn note_silences(&mut self) {
        for link in std::mem::take(&mut self.links.turned) {
            let link = &self.links[link];
            let (peer, is_silent) = (link.node, !link.is_alive() && !link.is_behind());
            self.routes.set_silent(peer, is_silent);
            self.prices.set_silent(peer, is_silent);
        }
    }

    pub(crate) fn poll_routes(&mut self, cx: &mut Context<'_>) {
        self.announce(cx);
        self.routes.poll(cx.now, &mut |peer, bytes| self.links.send_to(cx, peer, &Frame::Gossip(bytes)));
    }

    pub(crate) fn poll_prices(&mut self, cx: &mut Context<'_>) {
        let Self { prices, links, routes, funding, settings, .. } = self;
        let mut port = PricesPort { cx, links, routes, funding, settings, events: Vec::new() };
        prices.poll(port.cx.now, &mut port);
        for event in port.events {
            match event {
                PriceEvent::Arrived { maker } => self.on_fetched(cx, maker, true),
                PriceEvent::Failed { maker } => self.on_fetched(cx, maker, false),
                PriceEvent::Stale => self.events.push(Event::StalePrice),
                PriceEvent::LossLimit => self.events.push(Event::LossLimit),
            }
        }
    }
}

impl Port for PricesPort<'_, '_> {
    fn send(&mut self, peer: NodeId, bytes: &[u8]) {
        self.links.send_to(self.cx, peer, &Frame::Prices(bytes));
    }

    fn expect_reply(&mut self, peer: NodeId) {
        self.links.expect_reply(peer, self.cx.now.time);
    }

    fn append(&mut self, urgency: Urgency, record: prices::Record) -> Position {
        Record::Prices(record).append(self.cx, urgency)
    }

    fn committed(&self) -> Position {
        self.cx.journal.committed()
    }

    fn route_to(&mut self, maker: NodeId) -> Option<Vec<NodeId>> {
        let now = self.cx.now;
        if self.links.find(maker).is_some_and(|link| self.links[link].is_alive()) {
            return Some(vec![maker]);
        }
        let methods = &self.settings.maker.as_ref()?.methods;
        let pairs = methods.iter().flat_map(|from| methods.iter().map(move |to| (*from, *to)));
        let mut wants = pairs.map(|(from, to_method)| Want { from, to: maker, to_method, avoid: &[] });
        let path = wants.find_map(|want| self.routes.find(now, &want, &mut |_| true).ok())?;
        Some(path.steps.iter().map(|step| step.node).collect())
    }

    fn nearest_makers(&mut self, count: usize) -> Vec<Vec<NodeId>> {
        self.routes.nearest_makers(self.cx.now, count)
    }

    fn fundable(&self, method: Method) -> Total {
        self.funding.fundable(method)
    }

    fn outside_flow(&self, method: Method) -> (Total, Total) {
        self.funding.outside_flow(method)
    }

    fn event(&mut self, event: PriceEvent) {
        self.events.push(event);
    }
}
