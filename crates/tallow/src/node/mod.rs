//! Commands for a running node. All of them go through its HTTP API.

mod accounts;
mod batch;
mod books;
mod budget;
mod capital;
mod closing;
mod desk;
mod export;
mod fees;
mod filter;
mod history;
mod income;
mod invoices;
mod maker;
mod network;
mod pay;
mod payee;
mod payer;
mod peers;
mod period;
mod remittances;
mod remote;
mod retire;
mod reviews;
mod routes;
mod sent;
mod settings;
mod sheet;
mod staff;
mod statement;
mod terms;
mod treasury;
mod unpaid;
mod views;
mod way_back;

use clap::{Args, Subcommand};
use tallow_oversight::Request::Reject;

use crate::oversight::{Approvals, Decision, PolicyAction, TokenAction, new_token, reset_policy};
use remote::{Node, Remote};

#[derive(Subcommand)]
pub enum NodeCommand {
    /// Show what would arrive now, and by which route, or get a firm quote
    Quote(At<pay::Quote>),
    /// Ask a receiver whether a payee's name is the one on record
    Check(At<payee::CheckPayee>),
    /// Send a payment, or a file of them
    Pay(Box<At<pay::Pay>>),
    /// Convert a balance into another asset
    Swap(Box<At<pay::Swap>>),
    /// Show a node's links, mirrors and traffic, or a hub's mirrors
    Status(Remote),
    /// Make a node's or hub's standby its primary, for an upgrade or a reboot
    Handover(Remote),
    /// Show an account's balances and addresses
    Balance(Remote),
    /// List an account's latest payments, receipts, deposits and payouts
    Payments(At<history::Payments>),
    /// Show what changed a balance in a period, with the balance after each line
    Statement(At<statement::Balance>),
    /// Show one payment and its attempts, by its key, or cancel it
    Payment(At<history::OnePayment>),
    /// Show what has arrived of one payment, and from whom
    Receipt(At<invoices::OneReceipt>),
    /// Ask to be paid an exact amount, or see whether you have been
    Invoice(Do<invoices::InvoiceAction>),
    /// Pay a receipt back to its payer
    Refund(At<invoices::Refund>),
    /// Credit an account with money that its owner gave you
    Deposit(At<accounts::Deposit>),
    /// Take back a mistaken deposit
    Reverse(At<books::Reverse>),
    /// Move a balance to an account at its hub
    Payout(At<accounts::Payout>),
    /// Show what customers are owed, what backs it, and your equity
    Books(Remote),
    /// Show, set or renew what you may lose on firm quotes and returns
    Budget(Do<budget::BudgetAction>),
    /// List the payments whose money a receiver has yet to send back
    Returns(Remote),
    /// Show fees, spread and losses for a period
    Income(At<period::Period>),
    /// List the deposits, withdrawals and transfers of the node's account at a hub
    HubStatement(At<income::AtHub>),
    /// Withdraw or transfer your equity
    Withdraw(At<books::Withdraw>),
    /// List customers' accounts
    Accounts(Remote),
    /// Open, freeze or close a customer's account, or replace its token
    Account(Do<accounts::AccountAction>),
    /// List, release or return what screened accounts have received
    Review(Do<reviews::ReviewAction>),
    /// List, take, pay out or return what has come for an account that pays out
    Remittance(Do<remittances::RemittanceAction>),
    /// Make or revoke an operator's token for one person or program, or reset the admin or read token
    Token(Do<staff::TokenAction>),
    /// Show or set what needs a second person
    Policy(Do<PolicyAction>),
    /// List the requests that wait for a second person, or show one
    Approvals(At<Approvals>),
    /// Approve others' requests, which are then carried out
    Approve(At<staff::Approving>),
    /// Turn requests down, or take back your own
    Reject(At<Decision>),
    /// Export all the settings as a file, or apply one
    Settings(Do<settings::SettingsAction>),
    /// Move the settings out of a config of an earlier release
    UpgradeConfig(Remote),
    /// List who changed what
    Actions(At<staff::Actions>),
    /// List peers
    Peers(Remote),
    /// Add, limit, freeze or remove a peer
    Peer(Do<peers::PeerAction>),
    /// Show what each peer can cost, could take now, and has cost
    Exposure(Remote),
    /// Show each lane's limits, credit and packets in flight
    Holds(Remote),
    /// Show where each method's money is, or limit what all peers together are prepaid
    Capital(At<capital::Capital>),
    /// Show how long each method's money lasts, what to move and what was turned away, or set a band
    Treasury(At<treasury::Treasury>),
    /// Show the makers' prices that the node has, and its own risk as a maker
    Prices(Remote),
    /// Show a maker's trades and profit, record hedges, convert at par, or go on after a limit
    Maker(Do<desk::DeskAction>),
    /// List the nodes of the mesh
    Nodes(Remote),
    /// Show or choose the nodes that may carry your payments. A list replaces the one in force
    Relays(At<network::ChooseRelays>),
    /// List the networks that the node reaches
    Routes(Remote),
    /// Add or remove a route to another Interledger network
    Route(Do<routes::RouteAction>),
    /// List, pay or dismiss packets that ILP clients may have taken without being paid
    Unpaid(Do<unpaid::UnpaidAction>),
    /// Print the books as CSV
    Export(At<export::Export>),
    /// Join another hub
    Join(At<peers::Join>),
    /// Stop using a hub that is lost for good
    RetireHub(At<retire::RetireHub>),
    /// Set the fee for forwarding
    Fee(At<peers::SetFee>),
}

#[derive(Args)]
pub struct At<A: Args> {
    #[command(flatten)]
    args: A,
    #[command(flatten)]
    remote: Remote,
}

#[derive(Args)]
pub struct Do<S: Subcommand> {
    #[command(subcommand)]
    action: S,
    #[command(flatten)]
    remote: Remote,
}

impl Remote {
    fn run(self, command: impl AsyncFnOnce(&Node) -> anyhow::Result<()>) -> anyhow::Result<()> {
        block_on(async { command(&self.connect().await?).await })
    }
}

pub fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

impl NodeCommand {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Quote(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Pay(pay) => {
                let At { args, remote } = *pay;
                remote.run(async |node| args.run(node).await)
            }
            Self::Swap(swap) => {
                let At { args, remote } = *swap;
                remote.run(async |node| args.run(node).await)
            }
            Self::Deposit(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Payout(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Reverse(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Income(At { args, remote }) => remote.run(async |node| income::show(node, &args).await),
            Self::HubStatement(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Withdraw(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Receipt(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Refund(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Invoice(Do { action, remote }) => remote.run(async |node| action.run(node).await),
            Self::Actions(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Review(Do { action, remote }) => remote.run(async |node| action.run(node).await),
            Self::Unpaid(Do { action, remote }) => remote.run(async |node| action.run(node).await),
            Self::Token(Do { action: staff::TokenAction::Reset(reset), remote }) => {
                reset.run(remote.own_config()?, remote.format())
            }
            Self::Token(Do { action: staff::TokenAction::Named(TokenAction::New), remote }) => {
                new_token(remote.format())
            }
            Self::Token(Do { action: staff::TokenAction::Named(action), remote }) => {
                remote.run(async |node| action.run(node, &node.format).await)
            }
            Self::Policy(Do { action: PolicyAction::Reset, remote }) => {
                reset_policy(remote.own_config()?, remote.format())
            }
            Self::Policy(Do { action, remote }) => {
                remote.run(async |node| action.run(node, &node.format).await)
            }
            Self::Approvals(At { args, remote }) => {
                remote.run(async |node| args.run(node, &node.format).await)
            }
            Self::Approve(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Reject(At { args, remote }) => {
                remote.run(async |node| args.run(Reject, node, &node.format).await)
            }
            Self::Settings(Do { action, remote }) => remote.run(async |node| action.run(node).await),
            Self::UpgradeConfig(remote) => settings::upgrade_config(remote),
            Self::Join(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::RetireHub(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Capital(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Treasury(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Fee(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Payments(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Statement(At { args, remote }) => remote.run(async |node| args.show(node).await),
            Self::Payment(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Export(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Route(Do { action, remote }) => remote.run(async |node| action.run(node).await),
            Self::Account(Do { action, remote }) => remote.run(async |node| action.run(node).await),
            Self::Peer(Do { action, remote }) => remote.run(async |node| action.run(node).await),
            Self::Maker(Do { action, remote }) => remote.run(async |node| action.run(node).await),
            Self::Budget(Do { action, remote }) => remote.run(async |node| action.run(node).await),
            Self::Returns(remote) => remote.run(budget::returns),
            Self::Status(remote) => remote.status(views::status),
            Self::Handover(remote) => remote.handover(),
            Self::Balance(remote) => remote.run(views::balance),
            Self::Accounts(remote) => remote.run(views::accounts),
            Self::Books(remote) => remote.run(books::show),
            Self::Peers(remote) => remote.run(views::peers),
            Self::Exposure(remote) => remote.run(views::exposure),
            Self::Prices(remote) => remote.run(views::prices),
            Self::Check(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Remittance(Do { action, remote }) => remote.run(async |node| action.run(node).await),
            Self::Nodes(remote) => remote.run(network::list),
            Self::Relays(At { args, remote }) => remote.run(async |node| args.run(node).await),
            Self::Routes(remote) => remote.run(routes::list),
            Self::Holds(remote) => remote.run(views::holds),
        }
    }
}
