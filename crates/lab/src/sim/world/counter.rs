//! Money that moves at the hubs while books go back: payouts between nodes, refunds, reviews, credits and write-offs.
//!
//! Nothing is promised of its requests then. The nodes' own assertions judge each posting, and the books must agree at rest.

use anyhow::Result;
use futures_util::future::join_all;
use tallow_engine::business::{Request as Business, WayBack};
use tallow_engine::{Account, Change, Reply, Request};
use tallow_ledger::{Movement, Order, making_good};
use tallow_money::{Method, Round, Total};
use tallow_wire::PublicKey;

use super::stage::{SECOND, Stage};

/// The last is never opened, so what is sent to it goes back.
const ACCOUNTS: [&str; 4] = ["plain", "watched", "small", "nobody"];

pub async fn play(stage: Stage) -> Result<()> {
    let honest = (0..stage.plan().nodes.len()).filter(|node| !stage.plan().schedule.is_hostile(*node));
    join_all(honest.map(|node| serve(&stage, node))).await;
    Ok(())
}

async fn serve(stage: &Stage, node: usize) {
    let (plan, home) = (stage.plan(), stage.plan().home(node));
    let method = home.name;
    let some =
        |share: f64| stage.of_hold(node, stage.within(0.1..1.0) * share).round_to(home.decimals, Round::Up);
    let [plain, watched, small, _] = ACCOUNTS.map(|word| stage.name(word));
    for (account, ceiling) in [(plain, None), (watched, None), (small, Some(stage.of_hold(node, 0.02)))] {
        let terms = Account { ceiling, ..stage.terms((node, account)) };
        stage.ask_once(node, Request::Change(Change::Account(account, Some(terms)))).await;
    }
    stage.ask_once(node, Business::Screen { account: watched, screened: true }).await;
    let payees =
        Vec::from_iter((0..plan.nodes.len()).filter(|it| *it != node && plan.home(*it).name == method));
    for number in (0..).take_while(|_| !stage.is_over()) {
        let (key, account, amount) = (format!("counter{number}"), stage.one_of(&[plain, small]), some(0.02));
        let to = stage.any_of(&payees).map(|payee| plan.nodes[payee].key);
        let memo = to.map(|_| stage.name(stage.one_of(&ACCOUNTS)));
        let credit = Request::Credit { account, key: key.clone(), method, amount };
        let requests: Vec<Request> = match stage.within(0..12) {
            0..6 => {
                stage.bank(node, amount);
                // A credit in place of the payout may leave no room for it to come back to.
                let refill = Request::Credit { account, key: format!("{key}+"), method, amount: some(0.02) };
                vec![credit, Request::Payout { account, key, method, amount, to, memo }, refill]
            }
            6 => vec![credit, Business::Reverse { account, key }.into()],
            7 => {
                stage.bank(node, amount);
                vec![Business::WithdrawCapital { key, method, amount, to, memo }.into()]
            }
            8 => write_offs(stage, node, |_| Total::MAX).await,
            9 => {
                let movement =
                    Movement::Deposit { account: plan.nodes[node].key, asset: method.asset(), amount };
                stage.mesh().order(
                    plan.hubs[home.hub].key,
                    [Order::Move { key: making_good(stage.bytes()), movement }],
                );
                Vec::new()
            }
            _ => decisions(stage, node).await,
        };
        for request in requests {
            if let Some(Ok(_)) = stage.ask_once(node, request).await {
                stage.count("requests at the counter");
            }
        }
        stage.sleep(stage.millis(&[50, 500, 2_000])).await;
    }
}

pub(super) async fn write_offs(
    stage: &Stage,
    node: usize,
    most: impl Fn((PublicKey, Method)) -> Total,
) -> Vec<Request> {
    let Some(Ok(Reply::Peers(peers))) = stage.ask_once(node, Request::Peers).await else { return Vec::new() };
    let mut requests = Vec::new();
    for (view, peer) in peers.iter().filter_map(|view| Some((view, view.name?))) {
        let losses = view.lanes.iter().map(|lane| (lane, lane.loss.min(most((view.key, lane.method)))));
        for (lane, amount) in losses.filter(|(_, amount)| *amount > Total::ZERO) {
            stage.forgive((node, view.key, lane.method), amount.saturating_sub(lane.counters.lost));
            requests.push(Request::WriteOff { key: None, peer, method: lane.method, amount });
        }
    }
    requests
}

/// On the deposits that are held. Other scripts decide on their own payments.
async fn decisions(stage: &Stage, node: usize) -> Vec<Request> {
    let listed = stage.ask_once(node, Business::Reviews { after: None, limit: 100 }).await;
    let Some(Ok(Reply::Reviews(reviews))) = listed else { return Vec::new() };
    let decide = |(account, id)| {
        if stage.once_in(2) {
            Business::Release { account, id, amount: None }.into()
        } else {
            Business::Return { account, id, amount: None, way: WayBack::default(), wait: SECOND }.into()
        }
    };
    reviews.iter().filter(|it| it.deposit.is_some()).map(|it| (it.account, it.id)).map(decide).collect()
}
