//! A client that has only a few keys, and uses them for anything. The same request under a key is done once, and any
//! other is refused.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tallow_engine::business::Request as Business;
use tallow_engine::{Account, Change, Refusal, Request};
use tallow_money::{Method, Total};

use super::desk::reply;
use super::stage::Stage;

pub async fn play(stage: Stage) -> Result<()> {
    let Some(node) = stage.any_of(&stage.act.nodes) else { return Ok(()) };
    let (plan, who @ (_, account)) = (stage.plan(), stage.open_account(node, "forgetful").await?);
    let methods = Vec::from_iter(plan.methods_of(node).into_iter().map(|it| plan.methods[it].name));
    // Every home method that the account has had, with the present one last.
    let mut homes = vec![plan.home(node).name];
    let mut used = BTreeMap::<(bool, u32), (Method, Total)>::new();
    for _ in (0..20).take_while(|_| !stage.is_over()) {
        stage.sleep(stage.millis(&[0, 2_000])).await;
        if stage.once_in(12) {
            let terms = Account { method: stage.one_of(&methods), ..stage.terms(who) };
            homes.push(terms.method);
            stage.must(node, Request::Change(Change::Account(account, Some(terms)))).await?;
        }
        // A request that names no method has the home method, or that of its key's first use if that was one.
        let (place @ (is_credit, key), is_defaulted) =
            ((stage.once_in(2), stage.within(0..3)), stage.once_in(2));
        let method = if is_defaulted { homes[homes.len() - 1] } else { stage.one_of(&methods) };
        let (key, amount, reference) =
            (key.to_string(), Total::unit(stage.one_of(&[2, 2, 1])), String::new());
        let request = match is_credit {
            true => Request::Credit { account, key, method, amount },
            false => {
                Business::OpenInvoice { account, key, method, amount, reference, expires_in_s: 60 }.into()
            }
        };
        let request = if is_defaulted { Request::Defaulted(request.into()) } else { request };
        let first = *used.entry(place).or_insert((method, amount));
        let is_same = first.1 == amount && (first.0 == method || (is_defaulted && homes.contains(&first.0)));
        let answer = stage.insist(node, request.clone()).await?;
        let is_right = if is_same { answer.is_ok() } else { matches!(answer, Err(Refusal::KeyReused(_))) };
        ensure!(is_right, "the key was first used for {first:?}, and {request:?} got {answer:?}");
        stage.count("keys used");
    }
    for held in reply!(Account, stage.must(node, Request::Account(account)).await?).balances {
        let credits =
            used.iter().filter(|((is_credit, _), (method, _))| *is_credit && *method == held.method);
        ensure!(held.balance == credits.map(|(_, (_, amount))| *amount).sum(), "{used:?} left {held:?}");
    }
    Ok(())
}
