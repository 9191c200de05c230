//! What several scripts do as a node's operator, or as its customer.

use anyhow::{Result, bail, ensure};
use tallow_engine::business::{self, Id};
use tallow_engine::{
    Account, Address, BalanceView, Change, Minimum, Payment, PaymentState, Refusal, Reply, Request,
};
use tallow_ledger::{Movement, Order};
use tallow_money::{Name, Round, Total};

use super::stage::Stage;
use crate::scenario::Act;

/// A node, and an account there in its home method.
pub type Who = (usize, Name);

/// Takes the one kind of reply that a request may get, or ends the script.
macro_rules! reply {
    ($kind:ident, $answer:expr) => {
        match $answer {
            tallow_engine::Reply::$kind(it) => it,
            other => anyhow::bail!("expected {}, and got {other:?}", stringify!($kind)),
        }
    };
}
pub(super) use reply;

impl Stage {
    pub fn address(&self, (node, account): Who) -> Address {
        Address { account, ..self.plan().address(node) }
    }

    pub fn terms(&self, (node, account): Who) -> Account {
        let largest_packet = self.of_hold(node, 0.1).saturating_amount();
        Account { largest_packet, ..Account::new(self.plan().home(node).name, account.as_str()) }
    }

    pub async fn open_account(&self, node: usize, word: &str) -> Result<Who> {
        let who = (node, self.name(word));
        self.must(node, Request::Change(Change::Account(who.1, Some(self.terms(who))))).await?;
        Ok(who)
    }

    /// The operator credits an account, and pays the money in at the hub.
    pub async fn fund(&self, (node, account): Who, amount: Total) -> Result<()> {
        let method = self.plan().home(node).name;
        self.must(node, Request::Credit { account, key: "opening".into(), method, amount }).await?;
        self.bank(node, amount);
        Ok(())
    }

    pub fn bank(&self, node: usize, amount: Total) {
        let (home, account) = (self.plan().home(node), self.plan().nodes[node].key);
        let (asset, amount) = (home.name.asset(), amount.round_to(home.decimals, Round::Up));
        self.move_at_hub(home.hub, Movement::Deposit { account, asset, amount });
        self.note_banked(node, amount);
    }

    pub fn move_at_hub(&self, hub: usize, movement: Movement) {
        let order = Order::Move { key: self.bytes(), movement };
        self.mesh().order(self.plan().hubs[hub].key, [order]);
    }

    /// In the home method. A closed account that is empty has none.
    pub async fn balance(&self, (node, account): Who) -> Result<BalanceView> {
        let method = self.plan().home(node).name;
        let (balance, overdrawn, held, reserved, overdue, lost) = Default::default();
        let balances = match self.ask(node, Request::Account(account)).await {
            Err(Refusal::NotFound(_)) => Vec::new(),
            answer => reply!(Account, answer?).balances,
        };
        let none = BalanceView {
            method,
            balance,
            overdrawn,
            held,
            to_pay_out: None,
            reserved,
            overdue,
            lost,
            unanswered: Total::ZERO,
        };
        Ok(balances.into_iter().find(|it| it.method == method).unwrap_or(none))
    }

    /// Waits until the account has nothing overdue, and has the operator charge what is lost and what is unanswered.
    /// Gives those two.
    pub async fn charge_lost(&self, who @ (node, account): Who) -> Result<(Total, Total)> {
        let look = async || Ok(Some(self.balance(who).await?).filter(|it| it.overdue == Total::ZERO));
        let BalanceView { method, lost, unanswered, .. } =
            self.until(&format!("{who:?} had nothing overdue"), look).await?;
        let amount = lost + unanswered;
        if amount > Total::ZERO {
            self.count("lost packets charged");
            self.must(
                node,
                Request::SettleLost { key: "lost".into(), account, method, amount, charges: true },
            )
            .await?;
        }
        Ok((lost, unanswered))
    }

    /// Has every node's witness follow the packets for this address.
    pub fn watch(&self, destination: &str) {
        for node in 0..self.plan().nodes.len() {
            self.mesh().node(node).layer.deliveries.borrow_mut().watch(destination);
        }
    }

    /// The nodes that have been sent any packet for a watched address. A payment's own log may lack some.
    pub fn hops_to(&self, destination: &str) -> Vec<usize> {
        let had_one =
            |node: &usize| self.mesh().node(*node).layer.deliveries.borrow().has_had_any(destination);
        (0..self.plan().nodes.len()).filter(had_one).collect()
    }

    /// Whether a hostile node has been sent this packet.
    pub fn was_exposed(&self, destination: &str, condition: [u8; 32]) -> bool {
        let mut hostile = (0..self.plan().nodes.len()).filter(|node| self.plan().schedule.is_hostile(*node));
        hostile.any(|node| self.mesh().node(node).layer.deliveries.borrow().has_had(destination, condition))
    }

    /// Whether such a node may have paid for it, since its sender did not count a Fulfill.
    pub fn may_be_gift(&self, sender: usize, destination: &str, condition: [u8; 32]) -> bool {
        self.was_exposed(destination, condition)
            && !self.mesh().node(sender).layer.deliveries.borrow().has_paid(condition)
    }

    /// Whether nothing would excuse a payment between these nodes for failing.
    pub fn must_pass(&self, from: usize, to: usize) -> bool {
        self.is_calm() && self.has_way(&[from], self.plan().nodes[from].home, to)
    }

    /// Whether every way needs a lane whose payer has only pretended to fund it, and goes on believing that it did.
    pub fn is_cut_off(&self, from: usize, to: usize) -> bool {
        let plan = self.plan();
        let pretends = |node: &usize| *node != to && plan.schedule.ever_performs(*node, Act::NeverFund);
        let passed = Vec::from_iter((0..plan.nodes.len()).filter(pretends).chain([from]));
        !self.has_way(&passed, plan.nodes[from].home, to)
    }

    /// Whether lanes lead on from the last of the nodes `passed`, where the money is in `method`. No way passes a node twice.
    fn has_way(&self, passed: &[usize], method: usize, to: usize) -> bool {
        let (plan, node) = (self.plan(), passed[passed.len() - 1]);
        let gives = |other| other == method || plan.nodes[node].is_maker();
        if node == to {
            return gives(plan.nodes[to].home);
        }
        let mut lanes = plan.nodes[node].lanes.iter().map(|lane| &plan.lanes[*lane]);
        lanes.any(|lane| {
            let next = lane.peer_of(node);
            gives(lane.method)
                && !passed.contains(&next)
                && self.has_way(&[passed, &[next]].concat(), lane.method, to)
        })
    }

    /// A stated minimum for a swap, unless the node has makers whose quotes it may believe.
    pub fn minimum(&self, from: usize, to: usize, net: Total) -> Option<Minimum> {
        let plan = self.plan();
        let has_quotes = plan.methods.len() == 1 || plan.trusted_makers(from).next().is_some();
        (!has_quotes || self.once_in(3)).then(|| Minimum::Amount(Total(self.worth(net, from, to).0 * 9 / 10)))
    }

    pub async fn read_payment(&self, node: usize, account: Name, key: &str) -> Result<Payment> {
        Ok(*reply!(Payment, self.must(node, Request::Payment { account, key: key.into() }).await?))
    }

    /// Until it has ended with nothing in doubt.
    pub async fn await_end(&self, node: usize, payment: Payment) -> Result<Payment> {
        let has_ended = |it: &Payment| it.state != PaymentState::Pending && it.in_doubt == Total::ZERO;
        if has_ended(&payment) {
            return Ok(payment);
        }
        let read = async || self.read_payment(node, payment.order.account, &payment.order.key).await;
        match self.until("it ended", async || Ok(Some(read().await?).filter(has_ended))).await {
            Err(error) => bail!("{error}: {:?}", read().await?),
            ended => ended,
        }
    }

    /// What the receiver's node says has come under this id, whether it is credited or held.
    pub async fn arrived(&self, (node, account): Who, id: Option<Id>) -> Result<Total> {
        let Some(id) = id else { return Ok(Total::ZERO) };
        if let Ok(Reply::Review(review)) = self.ask(node, business::Request::Review { account, id }).await {
            return Ok(review.amount);
        }
        match self.ask(node, business::Request::Receipt { account, id }).await {
            Err(Refusal::NotFound(_)) => Ok(Total::ZERO),
            answer => Ok(reply!(Receipt, answer?).delivered),
        }
    }
}

/// What holds of every payment that has ended, whatever the faults. `arrived` is the receiver's figure.
pub fn check_ending(payment: &Payment, arrived: Total) -> Result<()> {
    let Payment { state, sent, delivered, minimum, ref order, .. } = *payment;
    let is_told = delivered == arrived || (state == PaymentState::Abandoned && delivered < arrived);
    let fits = match state {
        PaymentState::Complete => {
            minimum.is_none_or(|it| it <= delivered) && (order.exact().is_some() || sent == order.amount)
        }
        PaymentState::Partial => Total::ZERO < sent && !order.mode.is_all_or_nothing(),
        PaymentState::Returning | PaymentState::Returned => {
            order.mode == tallow_engine::Mode::Atomic && Total::ZERO < sent && delivered == Total::ZERO
        }
        PaymentState::Failed => sent == Total::ZERO && delivered == Total::ZERO,
        PaymentState::Abandoned => payment.in_doubt == Total::ZERO,
        PaymentState::Pending => false,
    };
    ensure!(is_told && fits && sent <= order.amount, "{arrived} has arrived of {payment:?}");
    Ok(())
}
