//! The commands for named tokens, the policy and approvals, which are the same at a node and at a hub.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;

use anyhow::{bail, ensure};
use clap::{Args, Subcommand};
use serde_json::json;
use tallow_money::{Name, Total};
use tallow_oversight::{Approval, Notice, Policy, Reply, Request, Role, is_file};
use tallow_server::api::{PolicyView, TokenTerms, TokenView};
use tallow_server::config::Token;
use tallow_server::signed::Order;
use tallow_wire::TokenHash;

use crate::exit::Exit;
use crate::output::{Format, columns, or_dash, remark, row, table, timestamp};
use crate::sum::{Sum, typed};
use crate::voters::{process_in, send};

/// A node or a hub.
pub trait Overseer {
    async fn set_token(&mut self, name: Name, terms: TokenTerms) -> anyhow::Result<TokenView>;
    async fn ask(&mut self, request: Request) -> anyhow::Result<Reply>;

    /// Whether its latest actions include this name's revocation. `None` if it keeps no such record.
    async fn has_revoked(&mut self, _name: Name) -> anyhow::Result<Option<bool>> {
        Ok(None)
    }

    /// What the receiver of a payment that waits says of its payee's name, if it has one.
    async fn check_payee(&mut self, _approval: Name) -> Option<String> {
        None
    }
}

macro_rules! ask {
    ($overseer:expr, $request:expr => $kind:ident) => {
        match $overseer.ask($request).await? {
            Reply::$kind(value) => value,
            _ => bail!("the answer does not fit the request"),
        }
    };
}

#[derive(Subcommand)]
pub enum TokenAction {
    /// Make a token for yourself, which nobody else sees. Give its hash to whoever runs `token add`
    New,
    /// Give one person or program a token, in place of any with that name
    Add {
        name: Name,
        /// payments, accounts, treasury, feed, approver, or personal to read payers, payees and holders [default: the first four]
        #[arg(long = "role", value_name = "ROLE", value_delimiter = ',')]
        roles: Option<Vec<Role>>,
        /// It can change nothing
        #[arg(long, conflicts_with = "roles")]
        read_only: bool,
        /// What `token new` printed for its holder. Without it, a token is made and printed
        #[arg(long)]
        hash: Option<TokenHash>,
    },
    /// Stop a token from working
    Revoke { name: Name },
    /// List the names and their roles
    List,
}

#[derive(Subcommand)]
pub enum PolicyAction {
    /// Show the allowances, what is left of them, and who can approve
    Show,
    /// Have whatever raises a limit wait for a second person, and any money beyond these allowances
    Set {
        /// What all staff together may pay, withdraw or send back in 24 hours, such as "10000 USD". Once for each asset
        #[arg(long = "move", value_name = "SUM", value_parser = typed::<Sum>)]
        moves: Vec<Sum>,
        /// The same for a node's credits, or a hub's deposits
        #[arg(long = "credit", value_name = "SUM", value_parser = typed::<Sum>)]
        credits: Vec<Sum>,
    },
    /// End the policy, once a second person agrees
    Off,
    /// End it with no second person. It needs secret.key and the machine that serves, and raises an event
    Reset,
}

#[derive(Args)]
pub struct Approvals {
    /// A file's id lists its rows
    id: Option<Name>,
    /// List the latest that have ended instead, and the uses of secret.key
    #[arg(long, conflicts_with = "id")]
    ended: bool,
}

#[derive(Args)]
pub struct Decision {
    #[arg(value_name = "ID", required = true)]
    ids: Vec<Name>,
}

/// For a command whose request has become the approval `id`.
pub fn waits(cause: impl Display, id: Name) -> anyhow::Error {
    Exit::Waits
        .because(format!("{cause}. Their approval carries it out, so do not ask again\nApproval  {id}"))
}

pub fn new_token(format: &Format) -> anyhow::Result<()> {
    let token = Token::random();
    let hash = TokenHash::of(token.as_str());
    format.show(&json!({"token": token, "hash": hash}), |_| {
        columns([row!["Token", token.as_str()], row!["Hash", hash]])
    })
}

pub fn reset_policy(config: &Path, format: &Format) -> anyhow::Result<()> {
    send::<()>(&process_in(config)?, &Order::ResetPolicy)?;
    say(format, NO_POLICY)
}

const NO_POLICY: &str = "There is no policy, so nothing waits for a second person";

fn say(format: &Format, done: &str) -> anyhow::Result<()> {
    format.show(&json!({"done": done}), |_| done)
}

impl TokenAction {
    pub async fn run(self, mut at: impl Overseer, format: &Format) -> anyhow::Result<()> {
        match self {
            Self::New => new_token(format),
            Self::Add { name, roles, read_only, hash } => {
                let made =
                    at.set_token(name, TokenTerms { read_only, roles: roles.map(Into::into), hash }).await?;
                format.show(&made, |made| match &made.token {
                    Some(token) => columns([row!["Token", token.as_str()]]),
                    None => format!("The token of {name} has the roles: {}", made.roles),
                })
            }
            Self::Revoke { name } => {
                let is_known = ask!(at, Request::Tokens => Tokens).iter().any(|(known, _)| *known == name);
                let was_token = if is_known { Some(true) } else { at.has_revoked(name).await? };
                // It may repeat a revocation that the backup still lacks. A mistyped name must leave no record of one.
                if was_token != Some(false) {
                    at.ask(Request::RevokeToken(name)).await?;
                }
                if was_token != Some(true) {
                    return Err(Exit::Refused.because(format!("there is no token {name}")));
                }
                say(format, &format!("Revoked the token {name}"))
            }
            Self::List => {
                let tokens =
                    Vec::from_iter(ask!(at, Request::Tokens => Tokens).into_iter().map(TokenView::from));
                format.show(&tokens, |tokens| {
                    table(["name", "roles"], tokens.iter().map(|it| row![it.name, it.roles]))
                })
            }
        }
    }
}

impl PolicyAction {
    pub async fn run(self, mut at: impl Overseer, format: &Format) -> anyhow::Result<()> {
        match self {
            Self::Show => {}
            Self::Set { moves, credits } => {
                let policy = Policy { moves: by_asset(moves)?, credits: by_asset(credits)? };
                at.ask(Request::SetPolicy(Some(policy))).await?;
            }
            Self::Off => drop(at.ask(Request::SetPolicy(None)).await?),
            Self::Reset => unreachable!("it is signed, and takes no token"),
        }
        let view = PolicyView::from(*ask!(at, Request::Overview { after: None, file: None } => Overview));
        format.show(&view, |PolicyView { policy, left, approvers }| {
            let Some(policy) = policy else { return NO_POLICY.into() };
            let approvers = Vec::from_iter(approvers.iter().map(Name::as_str)).join(", ");
            let nobody = "none, so only `policy reset` can end the policy";
            let mut rows = vec![row!["Approvers", if approvers.is_empty() { nobody } else { &approvers }]];
            for (label, all, left) in
                [("Move alone", &policy.moves, &left.moves), ("Credit alone", &policy.credits, &left.credits)]
            {
                rows.extend(all.is_empty().then(|| row![label, "nothing"]));
                rows.extend(all.iter().map(|(asset, most)| {
                    row![label, format!("{most} {asset} in 24 hours, {} left", or_dash(left.get(asset)))]
                }));
            }
            columns(rows)
        })
    }
}

fn by_asset(sums: Vec<Sum>) -> anyhow::Result<BTreeMap<Name, Total>> {
    let mut all = BTreeMap::new();
    for Sum { total, currency } in sums {
        ensure!(currency.hub.is_none(), "an allowance is for an asset at all hubs: write {}", currency.asset);
        ensure!(all.insert(currency.asset, total).is_none(), "{} is given twice", currency.asset);
    }
    Ok(all)
}

impl Approvals {
    pub async fn run(self, mut at: impl Overseer, format: &Format) -> anyhow::Result<()> {
        if let Some(id) = self.id.filter(|id| !is_file(*id)) {
            format.show(&*ask!(at, Request::Approval(id) => Approval), describe)?;
            at.check_payee(id).await.into_iter().for_each(remark);
            return Ok(());
        }
        let mut all = ask!(at, Request::Overview { after: None, file: self.id } => Overview);
        if self.ended {
            let cells = |notice: &Notice| match notice {
                Notice::Approval(it) => {
                    row![or_dash(it.ended_at.map(timestamp)), it.id, asker(it), ending(it), it.summary]
                }
                Notice::KeyUse(it) => row![timestamp(it.at), "-", "(secret.key)", "-", it.order],
            };
            return format.show(&all.recent, |all| {
                table(["time", "id", "by", "state", "request"], all.iter().map(cells))
            });
        }
        while let after @ Some(_) = all.next {
            let page = ask!(at, Request::Overview { after, file: self.id } => Overview);
            all.next = page.next;
            all.waiting.extend(page.waiting);
        }
        format.show(&all.waiting, |all| {
            if all.is_empty() { "Nothing waits for approval".into() } else { describe_all(all) }
        })
    }
}

impl Decision {
    /// Each is asked for whatever became of the others: an error may even say that its decision is in force.
    pub async fn run(
        self,
        request: fn(Name) -> Request,
        mut at: impl Overseer,
        format: &Format,
    ) -> anyhow::Result<()> {
        let (mut ended, mut errors) = (Vec::new(), Vec::new());
        for id in self.ids {
            match at.ask(request(id)).await {
                Ok(Reply::Approval(approval)) => ended.push(*approval),
                Ok(_) => bail!("the answer does not fit the request"),
                Err(error) => errors.push(error.context(id)),
            }
        }
        if !ended.is_empty() {
            format.show(&ended, |all| describe_all(all))?;
        }
        let is_unknown = |error: &anyhow::Error| Exit::code(error) == Exit::Unknown as u8;
        errors.sort_by_key(is_unknown);
        let Some(worst) = errors.pop() else { return Ok(()) };
        errors.iter().for_each(|error| remark(format!("error: {error:#}")));
        if ended.is_empty() || is_unknown(&worst) {
            return Err(worst);
        }
        Err(Exit::Partial.because(format!("{worst:#}")))
    }
}

fn asker(approval: &Approval) -> String {
    approval.by.map_or("(admin)".into(), |name| name.to_string())
}

fn ending(Approval { state, decided_by, .. }: &Approval) -> String {
    decided_by.map_or(state.to_string(), |name| format!("{state} by {name}"))
}

fn describe(approval: &Approval) -> String {
    let head = [
        row!["Approval", approval.id],
        row!["State", ending(approval)],
        row!["Asked", format!("by {} at {}", asker(approval), timestamp(approval.at))],
        row!["Request", approval.summary],
    ];
    let expiry = approval.ended_at.is_none().then(|| row!["Expires", timestamp(approval.expires_at)]);
    columns(head.into_iter().chain(approval.details.iter().map(|line| row!["", line])).chain(expiry))
}

fn describe_all(approvals: &[Approval]) -> String {
    Vec::from_iter(approvals.iter().map(describe)).join("\n\n")
}
