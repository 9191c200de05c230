//! Customers' accounts, and the money that enters and leaves them other than by payment.

use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::{Args, Subcommand};
use futures_util::{Stream, stream};
use serde::Serialize;
use tallow_engine::business::Id;
use tallow_engine::{
    Account, AccountView, Address, BalanceView, CreditView, Interledger, LostReceipt, PayoutState,
    PayoutView, PayoutWait,
};
use tallow_money::{Name, Total};
use tallow_server::api::{
    AccountHolder, AccountPage, AccountTerms, Cause, ClientError, Freeze, LostSettlement, NewCredit,
    NewPayout, OpenedAccount, PayingOut, Screening,
};
use tallow_server::config::Token;
use tallow_wire::{PublicKey, TokenHash};

use super::remote::{Node, explain, explain_repeat, explain_with_key};
use crate::exit::Exit;
use crate::key::Key;
use crate::output::{columns, or_dash, printable, remark, row, spinner_with_key};
use crate::sum::{Currency, SumWords};

const PAYOUT_TIMEOUT: Duration = Duration::from_secs(10);
/// A node is `busy` for a moment after each movement at its hub, until it has read of it.
const BUSY_PATIENCE: Duration = Duration::from_secs(2);
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Subcommand)]
pub enum AccountAction {
    /// Open a customer's account, and print its address and token
    Add {
        name: Name,
        /// Its home method, such as KES or KES@nairobi
        asset: Currency,
        /// Give the owner of a closed account with this name its balances and history back
        #[arg(long)]
        reopen: bool,
        /// Give it a payment pointer and wallet address, /pay/NAME, that anyone can pay
        #[arg(long)]
        public: bool,
        /// What `token new` printed for its owner. Without it, a token is made and printed
        #[arg(long)]
        hash: Option<TokenHash>,
    },
    /// Replace an account's token
    Token {
        name: Name,
        /// What `token new` printed for its owner. Without it, a token is made and printed
        #[arg(long)]
        hash: Option<TokenHash>,
    },
    /// Charge an account for each payment
    Fee(super::fees::AccountFee),
    /// Stop all money from leaving an account
    Freeze { name: Name },
    /// Let a frozen account pay again
    Unfreeze { name: Name },
    /// Hold what arrives for an account until `tallow review` releases or returns it
    Screen { name: Name },
    /// Let what arrives later through. What is held stays so
    Unscreen { name: Name },
    /// Set the name that payers' checks are held against. Without one, they get `unknown`
    Holder { name: Name, holder: Option<String> },
    /// Have what arrives for an account wait until `tallow remittance` pays it out or returns it
    PaysOut {
        name: Name,
        /// Credit what arrives later at once. What waits goes on waiting
        #[arg(long)]
        off: bool,
    },
    /// Settle an account's packets that were fulfilled too late, and so are still reserved
    Settle(Settlement),
    /// Close an account. Nothing more leaves it, and it stays listed while it holds money
    Remove { name: Name },
}

#[derive(Args)]
pub struct Settlement {
    name: Name,
    #[command(flatten)]
    sum: SumWords,
    /// Take the amount from the account
    #[arg(long, required_unless_present = "write_off")]
    charge: bool,
    /// Give it back to the account, at the node's cost
    #[arg(long, conflicts_with = "charge")]
    write_off: bool,
    #[command(flatten)]
    key: Key,
}

#[derive(Args)]
pub struct Deposit {
    /// After a restore: the id of the lost receipt that this replaces. Give its total, and what the books lack is credited
    #[arg(long, value_name = "ID")]
    lost: Option<Id>,
    /// That receipt's return address
    #[arg(long, value_name = "ADDRESS", requires = "lost")]
    return_address: Option<Address>,
    /// The id of the invoice that it paid
    #[arg(long, value_name = "ID", requires = "lost")]
    invoice: Option<Id>,
    #[command(flatten)]
    sum: SumWords,
    #[command(flatten)]
    key: Key,
}

#[derive(Args)]
pub struct Payout {
    /// The key of an account at the method's hub
    to: PublicKey,
    /// If that is another node's key: the account there to credit. Without it, the money is that node's own
    #[arg(long, value_name = "NAME")]
    memo: Option<Name>,
    #[command(flatten)]
    sum: SumWords,
    #[command(flatten)]
    key: Key,
}

impl AccountAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let (name, terms) = match self {
            Self::Add { name, asset, reopen, public, hash: token_hash } => {
                ensure!(terms_of(node, name).await?.is_none(), "there is already an account named {name}");
                let interledger = Interledger { spsp: public, ..Interledger::default() };
                (
                    name,
                    AccountTerms {
                        reopen,
                        token_hash,
                        interledger,
                        ..AccountTerms::new(node.method(asset).await?)
                    },
                )
            }
            Self::Token { name, hash } => {
                let query = hash.map(|hash| format!("?hash={hash}")).unwrap_or_default();
                let path = format!("/v1/accounts/{name}/token{query}");
                return show_opened(node, &node.client.post(&path, &()).await.map_err(explain)?);
            }
            Self::Settle(settlement) => return settlement.run(node).await,
            Self::Holder { name, holder } => {
                let done = format!(
                    "The holder of {name} is {}",
                    printable(holder.as_deref().unwrap_or("not on record"))
                );
                return node
                    .put(&format!("/v1/accounts/{name}/holder"), &AccountHolder { holder }, done)
                    .await;
            }
            Self::PaysOut { name, off } => {
                let done =
                    format!("The account {name} {}", if off { "does not pay out" } else { "pays out" });
                return node
                    .put(&format!("/v1/accounts/{name}/paying-out"), &PayingOut { pays_out: !off }, done)
                    .await;
            }
            Self::Fee(fee) => return fee.run(node).await,
            Self::Freeze { name } => return freeze(node, name, true).await,
            Self::Unfreeze { name } => return freeze(node, name, false).await,
            Self::Screen { name } => return screen(node, name, true).await,
            Self::Unscreen { name } => return screen(node, name, false).await,
            Self::Remove { name } => {
                return remove(node, name).await;
            }
        };
        let opened = node.client.put(&format!("/v1/accounts/{name}"), &terms).await.map_err(explain)?;
        show_opened(node, &opened)
    }
}

fn show_opened(node: &Node, opened: &OpenedAccount) -> anyhow::Result<()> {
    node.format.show(opened, |OpenedAccount { address, token }| {
        columns([row!["Address", address], row!["Token", or_dash(token.as_ref().map(Token::as_str))]])
    })
}

/// None unless the account is open.
async fn terms_of(node: &Node, name: Name) -> anyhow::Result<Option<Account>> {
    match node.client.get(&format!("/v1/accounts/{name}/terms")).await {
        Err(ClientError::Refused(problem)) if problem.code == Cause::NotFound => Ok(None),
        answer => answer.map(Some).map_err(explain),
    }
}

async fn freeze(node: &Node, name: Name, frozen: bool) -> anyhow::Result<()> {
    let done = format!("The account {name} is {}", if frozen { "frozen" } else { "not frozen" });
    node.put(&format!("/v1/accounts/{name}/freeze"), &Freeze { frozen }, done).await
}

async fn screen(node: &Node, name: Name, screened: bool) -> anyhow::Result<()> {
    let done = format!("The account {name} is {}", if screened { "screened" } else { "not screened" });
    node.put(&format!("/v1/accounts/{name}/screening"), &Screening { screened }, done).await
}

async fn remove(node: &Node, name: Name) -> anyhow::Result<()> {
    let path = format!("/v1/accounts/{name}");
    let removed =
        node.delete(format!("account {name}"), &path, terms_of(node, name).await?.is_some()).await?;
    // An account that never held money is gone altogether.
    let balances = node.get::<AccountView>(&path).await.map(|view| view.balances).unwrap_or_default();
    let left = balances.iter().filter(|view| view.balance + view.overdrawn + view.held > Total::ZERO);
    let left = Vec::from_iter(left.map(|view| match view.held {
        Total::ZERO => format!("{} {}", signed(view), view.method),
        held => {
            format!("{} {}, besides {held} that wait to be paid out or reviewed", signed(view), view.method)
        }
    }));
    node.say(match left.join(" and ").as_str() {
        "" => removed,
        left => {
            format!("Closed the account {name}, which keeps {left}. To move that, add it again with --reopen")
        }
    })
}

fn signed(view: &BalanceView) -> String {
    if view.overdrawn > Total::ZERO { format!("-{}", view.overdrawn) } else { view.balance.to_string() }
}

impl Settlement {
    async fn run(self, node: &Node) -> anyhow::Result<()> {
        let (name, sum) = (self.name, self.sum.sum()?);
        let (method, amount) = (node.method(sum.currency).await?, sum.total);
        let new = LostSettlement { key: self.key.or_new(), method, amount, charge: self.charge };
        let settled = node.client.post::<()>(&format!("/v1/accounts/{name}/lost"), &new).await;
        settled.map_err(|error| explain_repeat(error, &new.key))?;
        let done = if self.charge { "Charged" } else { "Wrote off" };
        node.say(format!("{done} {amount} {method} of the lost packets of {name}"))
    }
}

impl Deposit {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let sum = self.sum.sum()?;
        let new = NewCredit {
            key: self.key.or_new(),
            method: Some(node.method(sum.currency).await?),
            amount: sum.total,
            lost: self.lost.map(|id| LostReceipt {
                id,
                return_address: self.return_address,
                invoice: self.invoice,
            }),
        };
        let waiting = spinner_with_key("Crediting", &new.key);
        let credit = node.client.post(&node.account_path("/credits"), &new).await;
        drop(waiting);
        let view = credit.map_err(|error| explain_with_key(error, &new.key))?;
        node.format.show(&view, |CreditView { credit, reversed }| {
            let what = format!("{} {} to {}", credit.amount, credit.method, credit.account);
            if *reversed {
                format!("The credit of {what} was reversed")
            } else if credit.amount == Total::ZERO {
                format!(
                    "It was paid again, and {} keeps that. The first payment is now a review of `_node`",
                    credit.account
                )
            } else {
                format!("Credited {what}")
            }
        })?;
        if view.reversed {
            return Err(Exit::Refused.because("nothing was credited: give a new key to credit it again"));
        }
        Ok(())
    }
}

impl Payout {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let sum = self.sum.sum()?;
        let method = sum.currency.among(&node.account_methods().await?)?;
        let new = NewPayout {
            key: self.key.or_new(),
            method: Some(method),
            amount: sum.total,
            to: self.to,
            memo: self.memo,
        };
        pay_out(node, &node.account_path("/payouts"), &new.key, &new).await
    }
}

/// Repeats the request until the hub has answered.
pub async fn pay_out(node: &Node, path: &str, key: &str, new: &impl Serialize) -> anyhow::Result<()> {
    let waiting = spinner_with_key("Paying out", key);
    let began = Instant::now();
    let mut view: PayoutView = loop {
        match node.client.post(path, new).await {
            Err(ClientError::Refused(it)) if it.code == Cause::Busy && began.elapsed() < BUSY_PATIENCE => {
                tokio::time::sleep(PAUSE).await
            }
            answer => break answer.map_err(|error| explain_with_key(error, key))?,
        }
    };
    while view.payout.state == PayoutState::Pending && began.elapsed() < PAYOUT_TIMEOUT {
        tokio::time::sleep(PAUSE).await;
        // The node has taken it on, so no later refusal means that no money moved.
        view = node.client.post(path, new).await.map_err(|error| Exit::unknown(explain(error), key))?;
    }
    drop(waiting);
    node.format.show(&view, |PayoutView { payout, .. }| {
        let to = payout.to.map_or_else(|| "out of the hub".into(), |to| format!("to {to}"));
        format!("{:?}: {} {} {to}", payout.state, payout.amount, payout.method)
    })?;
    match view.payout.state {
        PayoutState::Paid => {
            if view.payout.to.is_none() {
                remark("Handing it over is now up to the hub's operator: see `tallow hub-statement`.");
            }
            Ok(())
        }
        PayoutState::Pending => Err(Exit::unknown(explain_wait(view.waits_for), key)),
        PayoutState::Returned(_) => Err(Exit::Refused.because("the money is back in the account")),
    }
}

fn explain_wait(wait: Option<PayoutWait>) -> &'static str {
    match wait {
        Some(PayoutWait::HubConnection) => "the node will pay once it reaches the hub",
        Some(PayoutWait::Funds) => "the node will pay once its account at the hub has the money",
        Some(PayoutWait::EarlierPayout) => {
            "the node is short, and will pay this account's older payouts first"
        }
        Some(PayoutWait::Repeat) => "the node has been restored, and will pay only if it is asked again",
        Some(PayoutWait::HubRestore) => "the node will pay once the hub's operator has settled its restore",
        Some(PayoutWait::HubAnswer) | None => "the hub has not answered yet",
    }
}

pub fn pages(node: &Node) -> impl Stream<Item = anyhow::Result<Vec<AccountView>>> {
    stream::try_unfold(Some(String::new()), async |query| {
        let Some(query) = query else { return Ok(None) };
        let AccountPage { accounts, next } = node.get(&format!("/v1/accounts{query}")).await?;
        Ok(Some((accounts, next.map(|next| format!("?after={next}")))))
    })
}

pub const HEADER: [&str; 5] = ["account", "method", "balance", "reserved", "address"];

pub fn rows(account: &AccountView) -> impl Iterator<Item = [String; 5]> {
    let empty = account
        .balances
        .is_empty()
        .then(|| row![account.name, account.address.method, 0, 0, account.address]);
    let rows = account.balances.iter().map(|view| {
        let address = tallow_engine::Address { method: view.method, ..account.address };
        let address = if account.closed { "closed".into() } else { address.to_string() };
        let address = if account.frozen { address + " (frozen)" } else { address };
        let due = view.to_pay_out.unwrap_or_default();
        let sums = [
            (view.held.saturating_sub(due), "held for review", account.screened),
            (due, "to pay out", account.pays_out),
            (view.overdue, "overdue", false),
            (view.lost, "lost", false),
            (view.unanswered, "unanswered", false),
        ];
        let shown = sums.into_iter().filter(|(sum, _, always)| *always || *sum > Total::ZERO);
        let address = shown.fold(address, |address, (sum, what, _)| format!("{address} ({sum} {what})"));
        row![account.name, view.method, signed(view), view.reserved, address]
    });
    rows.chain(empty)
}
