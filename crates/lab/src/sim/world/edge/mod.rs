//! The Interledger edge: two connectors, a client that sends plain packets, and payments to STREAM receivers beyond them.
//!
//! Answers come late, broken or never, the route changes, and faults are aimed at packets in flight. An operator who
//! knows the truth then settles what is open, and every balance must be right to the billionth.

mod check;
mod connectors;
mod outsiders;
mod short_maker;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{Either, join_all, join3, select};
use tallow_engine::{
    Account, Change, Gateway, Interledger, Invitations, Minimum, Mode, Order, Payee, Request, StreamDetails,
};
use tallow_ilp::{Prepare, condition_of};
use tallow_money::{Amount, Name, Total};

use self::outsiders::{Counting, Receiver, secret_of};
use super::desk::Who;
use super::stage::{Answer, Stage};
use crate::plan::Process;

/// What the payer and the client start with, in hold limits.
const FUNDS: f64 = 2.0;

struct Edge<'a> {
    stage: &'a Stage,
    /// Of the addresses beyond the connectors.
    prefix: String,
    payer: Who,
    /// At the payer's node.
    client: Who,
    exit: usize,
    connectors: [Name; 2],
    /// A connector that may announce routes, and to which the operator routes nothing.
    stranger: Name,
    receivers: RefCell<BTreeMap<String, Receiver>>,
    given: RefCell<Vec<Given>>,
    /// What receivers have yet to book, each with its place in `given`.
    unbooked: RefCell<Vec<(Prepare, Option<usize>)>>,
    /// Packets that the connectors have, and have not finished with.
    carrying: Cell<u32>,
    /// Faults that are still to be aimed at a packet in flight, and answers that are still to be spoilt.
    strikes: Cell<u32>,
    mishaps: Cell<u32>,
}

/// A packet with money that a connector was given.
#[derive(Debug)]
struct Given {
    account: Name,
    prepare: Prepare,
    is_taken: bool,
    /// The node had its Fulfill in time, as far as the connector knows.
    is_answered: bool,
    /// Its sender had been told before that it had not arrived.
    was_refused: bool,
}

struct Bought {
    order: Order,
    details: StreamDetails,
    /// The account that takes it, if its receiver is the last node's own.
    shop: Option<Who>,
}

pub async fn play(stage: Stage) -> Result<()> {
    let Some(entry) = stage.any_of(&stage.act.nodes) else { return Ok(()) };
    let others = Vec::from_iter(stage.act.nodes.iter().copied().filter(|node| *node != entry));
    let exit = stage.any_of(&others).filter(|_| !stage.once_in(6)).unwrap_or(entry);
    let edge = Edge::open(&stage, entry, exit).await?;
    let (Either::Left((outcome, _)) | Either::Right((outcome, _))) =
        select(pin!(edge.trade()), pin!(edge.serve())).await;
    outcome
}

impl<'a> Edge<'a> {
    async fn open(stage: &'a Stage, entry: usize, exit: usize) -> Result<Self> {
        let connectors =
            [stage.open_account(exit, "acme").await?.1, stage.open_account(exit, "zeta").await?.1];
        let (payer, client) =
            (stage.open_account(entry, "payer").await?, stage.open_account(entry, "client").await?);
        for who in [payer, client] {
            stage.fund(who, stage.of_hold(entry, FUNDS)).await?;
        }
        let (prefix, to) = (format!("g.{}", stage.name("out")), stage.plan().address(exit));
        let who @ (_, stranger) = stage.open_account(exit, "stranger").await?;
        let interledger = Interledger { accept_routes: vec!["g".into()], ..Interledger::default() }.into();
        stage
            .must(
                exit,
                Request::Change(Change::Account(stranger, Some(Account { interledger, ..stage.terms(who) }))),
            )
            .await?;
        let way_out = Gateway::Node { id: to.node, method: to.method };
        for (node, to) in BTreeMap::from([(entry, way_out), (exit, Gateway::Account(connectors[0]))]) {
            stage.must(node, Request::Change(Change::Route(prefix.clone(), Some(to)))).await?;
        }
        let (strikes, mishaps) = (stage.within(0..5).into(), stage.within(0..8).into());
        let (receivers, given, unbooked, carrying) = Default::default();
        Ok(Self {
            stage,
            prefix,
            payer,
            client,
            exit,
            connectors,
            stranger,
            receivers,
            given,
            unbooked,
            carrying,
            strikes,
            mishaps,
        })
    }

    async fn trade(&self) -> Result<()> {
        let (stage, mut bought) = (self.stage, Vec::new());
        stage.watch(&self.plain_address());
        for number in 0..stage.within(1..5) {
            bought.push(self.draw_payment(number).await?);
        }
        // A node's first seconds differ from its later ones.
        stage.sleep(stage.millis(&[0, 16_000]).min(stage.some_time() * 2)).await;
        let pay = async |bought: &Bought| {
            stage.sleep(stage.millis(&[0, 0, 20, 500, 8_000])).await;
            stage.ask_once(self.payer.0, bought.request()).await;
        };
        let sends = (0..stage.within(0..6)).map(|_| self.send());
        let (_, sent, ()) = join3(join_all(bought.iter().map(pay)), join_all(sends), self.announce()).await;
        stage.await_healing().await;
        self.mishaps.set(0);
        self.check(&bought, &sent).await
    }

    async fn draw_payment(&self, number: usize) -> Result<Bought> {
        let (stage, (entry, account)) = (self.stage, self.payer);
        let counting = [Some(Counting::Always), Some(Counting::WhenAsked), Some(Counting::Never), None];
        let (details, shop) = if let Some(counting) = stage.one_of(&counting) {
            let (destination, asset) =
                (format!("{}.r{number}", self.prefix), stage.plan().home(self.exit).name.asset());
            self.receivers
                .borrow_mut()
                .insert(destination.clone(), Receiver { counting, asset, total: 0, forgotten: 0 });
            (StreamDetails::new(destination.clone(), secret_of(&destination)), None)
        } else {
            let shop = stage.open_account(self.exit, &format!("shop{number}-")).await?;
            let invitations = Invitations::new(&stage.plan().secret_key(Process::Node(self.exit)));
            (invitations.invite(&stage.address(shop), [0; 16]), Some(shop))
        };
        stage.watch(&details.destination);
        let (amount, to) = (self.amount(), Payee::Outside(details.destination.clone()));
        let usual = Order::new(account, number.to_string(), stage.address(self.payer).method, to, amount);
        let half = stage.worth(Total(amount.total().0 / 2), entry, self.exit);
        let order = Order {
            mode: Mode::Streamed,
            packet: Some(Amount(amount.0.div_ceil(stage.one_of(&[1, 1, 3, 8])))),
            minimum: stage.one_of(&[usual.minimum, usual.minimum, Minimum::Exact(half)]),
            timeout_s: stage.one_of(&[5, 60, 600]),
            ..usual
        };
        Ok(Bought { order, details, shop })
    }

    /// Every amount differs in its billionths, so no two mistakes cancel in a balance.
    fn amount(&self) -> Amount {
        self.stage.of_hold(self.payer.0, self.stage.within(0.001..0.06)).saturating_amount()
    }

    /// Some of what it announces lies under the operator's own route, which must win.
    async fn announce(&self) {
        for _ in 0..self.stage.within(0..3) {
            let prefix =
                format!("{}{}", self.prefix, self.stage.one_of(&["", ".r0", ".r1", ".plain", "-other"]));
            self.stage
                .ask_once(self.exit, Request::LearnRoute(prefix, Gateway::Account(self.stranger)))
                .await;
        }
    }

    fn plain_address(&self) -> String {
        format!("{}.plain", self.prefix)
    }

    /// A plain packet, and its answer if it got one.
    async fn send(&self) -> (Prepare, Option<Answer>) {
        let (stage, (node, account)) = (self.stage, self.client);
        stage.sleep(stage.millis(&[0, 20, 500, 8_000, 16_000])).await;
        let preimage: [u8; 32] = stage.bytes();
        let prepare = Prepare {
            amount: self.amount().0,
            expires_at_ms: (stage.wall(node) + stage.millis(&[5_000, 30_000])).0,
            condition: condition_of(&preimage),
            destination: self.plain_address(),
            data: preimage.into(),
        };
        (prepare.clone(), stage.ask_once(node, Request::Send { account, prepare }).await)
    }
}

impl Bought {
    fn request(&self) -> Request {
        Request::PayOutside {
            order: self.order.clone(),
            details: self.details.clone().into(),
            wait: Duration::ZERO,
        }
    }
}
