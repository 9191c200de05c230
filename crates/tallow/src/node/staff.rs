//! The operator's named tokens, and the record of who changed what.

use clap::{Args, Subcommand};
use tallow_engine::Activity;
use tallow_engine::business::Action;
use tallow_money::Name;
use tallow_oversight::{Reply, Request};
use tallow_server::api::{HistoryPage, TokenTerms, TokenView};

use super::remote::{Node, explain};
use crate::config_edits::ResetToken;
use crate::output::{or_dash, row, table, timestamp};
use crate::oversight::{self, Overseer};

const MAX_PAGE: usize = 1_000;

#[derive(Subcommand)]
pub enum TokenAction {
    #[command(flatten)]
    Named(oversight::TokenAction),
    /// Replace the admin or read token. It needs no token, only secret.key and the machine that serves
    Reset(ResetToken),
}

#[derive(Args)]
pub struct Actions {
    /// How many to show, newest first
    #[arg(long, default_value_t = 20)]
    limit: usize,
}

#[derive(Args)]
pub struct Approving {
    #[command(flatten)]
    decision: oversight::Decision,
    /// It repeats an approval that you gave before a restore, which lost it
    #[arg(long)]
    again: bool,
}

impl Approving {
    pub async fn run(self, node: &Node) -> anyhow::Result<()> {
        let request = if self.again { Request::ApproveAgain } else { Request::Approve };
        self.decision.run(request, node, &node.format).await
    }
}

impl Overseer for &Node {
    async fn set_token(&mut self, name: Name, terms: TokenTerms) -> anyhow::Result<TokenView> {
        self.client.put(&format!("/v1/tokens/{name}"), &terms).await.map_err(explain)
    }

    async fn check_payee(&mut self, approval: Name) -> Option<String> {
        let check: Option<_> = self.client.get(&format!("/v1/approvals/{approval}/check")).await.ok()?;
        Some(super::payee::line(Some(&check?)).trim_start().into())
    }

    async fn ask(&mut self, request: Request) -> anyhow::Result<Reply> {
        let (client, done) = (&self.client, |()| Reply::Done);
        let reply = match request {
            Request::SetToken { .. } => unreachable!("the node may have to make the token"),
            Request::RevokeToken(name) => client.delete(&format!("/v1/tokens/{name}")).await.map(done),
            Request::Tokens => (client.get("/v1/tokens").await)
                .map(|all: Vec<TokenView>| Reply::Tokens(all.iter().map(|it| (it.name, it.roles)).collect())),
            Request::SetPolicy(Some(policy)) => client.put("/v1/policy", &policy).await.map(done),
            Request::SetPolicy(None) => client.delete("/v1/policy").await.map(done),
            Request::Overview { after, file } => {
                let query = [after.map(|id| format!("after={id}")), file.map(|id| format!("file={id}"))];
                let query = Vec::from_iter(query.into_iter().flatten()).join("&");
                client.get(&format!("/v1/approvals?{query}")).await.map(Reply::Overview)
            }
            Request::Approval(id) => client.get(&format!("/v1/approvals/{id}")).await.map(Reply::Approval),
            Request::Approve(id) => {
                client.post(&format!("/v1/approvals/{id}/approve"), &()).await.map(Reply::Approval)
            }
            Request::ApproveAgain(id) => {
                client.post(&format!("/v1/approvals/{id}/approve?again=true"), &()).await.map(Reply::Approval)
            }
            Request::Reject(id) => {
                client.post(&format!("/v1/approvals/{id}/reject"), &()).await.map(Reply::Approval)
            }
        };
        reply.map_err(explain)
    }

    async fn has_revoked(&mut self, name: Name) -> anyhow::Result<Option<bool>> {
        self.has_deleted(&format!("/v1/tokens/{name}")).await.map(Some)
    }
}

impl Node {
    /// Whether its latest actions include that request, carried out or left unconfirmed.
    pub async fn has_deleted(&self, path: &str) -> anyhow::Result<bool> {
        let HistoryPage { entries, .. } =
            self.get(&format!("/v1/actions?limit={MAX_PAGE}&reference={path}")).await?;
        let request = format!("DELETE {path}");
        let may_be_done = |it: &Action| it.request == request && !matches!(it.error, Some(400..500));
        Ok(entries.iter().any(|it| matches!(it, Activity::Action(action) if may_be_done(action))))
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
