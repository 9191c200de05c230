//! The operator's named tokens, and the record of who changed what.

use clap::{Args, Subcommand};
use tallow_engine::Activity;
use tallow_engine::business::Action;
use tallow_money::Name;
use tallow_server::api::{HistoryPage, TokenTerms, TokenView};
use tallow_server::config::Token;

use super::remote::{Node, explain};
use crate::config_edits::ResetToken;
use crate::exit::Exit;
use crate::output::{columns, or_dash, row, table, timestamp};

const MAX_PAGE: usize = 1_000;

#[derive(Subcommand)]
pub enum TokenAction {
    #[command(flatten)]
    Named(NamedTokenAction),
    /// Replace the admin or read token. It needs no token, only secret.key and the machine that serves
    Reset(ResetToken),
}

#[derive(Subcommand)]
pub enum NamedTokenAction {
    /// Make an operator's token for one person or program, in place of any with that name, and print it
    Add {
        name: Name,
        /// It can change nothing
        #[arg(long)]
        read_only: bool,
    },
    /// Stop a token from working
    Revoke { name: Name },
    /// List the names
    List,
}

#[derive(Args)]
pub struct Actions {
    /// How many to show, newest first
    #[arg(long, default_value_t = 20)]
    limit: usize,
}

impl NamedTokenAction {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let all = async || node.get::<Vec<TokenView>>("/v1/tokens").await;
        match self {
            Self::Add { name, read_only } => {
                let made = node.client.put(&format!("/v1/tokens/{name}"), &TokenTerms { read_only }).await;
                node.format.show(&made.map_err(explain)?, |TokenView { token, .. }| {
                    columns([row!["Token", or_dash(token.as_ref().map(Token::as_str))]])
                })
            }
            Self::Revoke { name } => {
                if all().await?.iter().all(|token| token.name != name) {
                    return Err(Exit::Refused.because(format!("the node has no token {name}")));
                }
                node.client.delete(&format!("/v1/tokens/{name}")).await.map_err(explain)?;
                node.say(format!("Revoked the token {name}"))
            }
            Self::List => node.format.show(&all().await?, |tokens| {
                let may = |token: &TokenView| if token.read_only { "read" } else { "read and change" };
                table(["name", "may"], tokens.iter().map(|token| row![token.name, may(token)]))
            }),
        }
    }
}

impl Actions {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let (mut actions, mut before) = (Vec::new(), Some(String::new()));
        while let Some(cursor) = before.filter(|_| actions.len() < self.limit) {
            let limit = MAX_PAGE.min(self.limit - actions.len());
            let HistoryPage { entries, next } =
                node.get(&format!("/v1/actions?limit={limit}{cursor}")).await?;
            let action = |entry| if let Activity::Action(action) = entry { Some(*action) } else { None };
            actions.extend(entries.into_iter().filter_map(action));
            before = next.map(|next| format!("&before={next}"));
        }
        let cells = |Action { at, by, request, body, error }: &Action| {
            let by = by.map_or_else(|| "(admin)".into(), |name| name.to_string());
            row![timestamp(*at), by, or_dash(*error), request, body]
        };
        node.format.show(&actions, |actions| {
            table(["time", "by", "error", "request", "body"], actions.iter().map(cells))
        })
    }
}
