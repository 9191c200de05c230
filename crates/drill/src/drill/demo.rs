//! A first look: a small network, a remittance, a refused swap, a crash under load, and the audit.

use anyhow::{Context, ensure};
use tallow_engine::business::{CheckResult, RemittanceState};
use tallow_engine::{Address, Minimum, Order, PaymentState, Quote, QuotedHop};
use tallow_lab::plan::{Plan, Process, WARM_UP, customer};
use tallow_lab::report::Report;
use tallow_lab::traffic::Payment;
use tallow_money::{Method, Total};
use tallow_server::api::Destination;

use super::{Record, conduct, remittances};
use crate::mesh::{Mesh, Site};

const SCENARIO: &str = r#"
[network]
nodes = 16
hubs = 3
methods = 8
countries = 4
peers = [2, 9]
maker_share = 0.25

[traffic]
seconds = 5
packets_per_s = 1000

[[event]]
at_s = 1
kind = "kill"
pick = "busiest"
disk = "unsynced-lost"
for_s = 1
"#;

const REMITTANCE_USD: f64 = 100.0;

/// Tells its story on standard output, and returns the report.
pub fn demo() -> anyhow::Result<Report> {
    println!("Starting a network of real processes, each with its own key, sockets and journal...");
    let (_, report) = conduct(
        SCENARIO,
        &Site::default(),
        None,
        |_, _| {},
        async |mesh, record| {
            let plan = &mesh.plan;
            println!(
                "{} nodes, {} hubs and {} mirrors are ready.",
                plan.nodes.len(),
                plan.hubs.len(),
                plan.placement.mirrors()
            );
            let sender = remit(mesh, record).await?;
            refuse_swap(mesh, sender).await?;
            let (killed_at, victim) = *plan.schedule.changes().first().expect("the scenario has a kill");
            println!("\n3. Traffic of {} packets a second.", plan.scenario.traffic.packets_per_s);
            println!(
                "   After {:?} the busiest node, {victim}, is killed in the middle of a write, and then restarted.",
                killed_at - WARM_UP
            );
            Ok(())
        },
    )?;

    println!("\n   second  offered  fulfilled");
    for second in &report.timeline {
        println!("   {:>6}  {:>7}  {:>9}", second.s, second.offered, second.fulfilled);
    }
    println!("\n4. The audit, from the hubs' ledgers, the customers' receipts and the wire.\n\n{report}");
    println!("\nAll processes are stopped and their files deleted. `tallow up` starts a network that stays.");
    Ok(report)
}

async fn quote(mesh: &Mesh, sender: usize, to: Address) -> anyhow::Result<Quote> {
    let amount = mesh.plan.home(sender).worth(REMITTANCE_USD).saturating_amount();
    mesh.ask(sender, |api| api.quote(customer(), None, Destination::Address(to), amount)).await
}

async fn pay(mesh: &Mesh, sender: usize, order: Order) -> anyhow::Result<tallow_engine::Payment> {
    let payment = order.into();
    mesh.ask(sender, |api| api.pay(customer(), &payment)).await
}

/// The first pair of ordinary nodes whose route converts twice.
async fn far_apart(mesh: &Mesh) -> anyhow::Result<(usize, usize, Quote)> {
    let ordinary = || mesh.nodes().filter(|&node| !mesh.plan.nodes[node].is_maker());
    for (sender, receiver) in ordinary().flat_map(|sender| ordinary().map(move |receiver| (sender, receiver)))
    {
        let Ok(quote) = quote(mesh, sender, mesh.plan.address(receiver)).await else { continue };
        let mut methods: Vec<_> = quote.route.iter().map(|hop| hop.method).collect();
        methods.dedup();
        if methods.len() >= 3 {
            return Ok((sender, receiver, quote));
        }
    }
    anyhow::bail!("no route converts twice")
}

/// Returns the sender.
async fn remit(mesh: &Mesh, record: &mut Record) -> anyhow::Result<usize> {
    let (plan, (sender, receiver, quote)) = (&mesh.plan, far_apart(mesh).await?);
    println!(
        "\n1. A remittance from a customer of node{sender} to a customer of node{receiver}. Its route, at the market's prices:\n"
    );
    println!("   {:<8} pays      {}", Process::Node(sender).name(), money(plan, quote.amount, quote.from));
    for QuotedHop { node, method, amount } in quote.route {
        let node = plan.nodes.iter().position(|planned| planned.id == node).context("an unplanned node")?;
        let maker = if plan.nodes[node].is_maker() { "  (a maker)" } else { "" };
        println!("   {:<8} receives  {}{maker}", Process::Node(node).name(), money(plan, amount, method));
    }

    let payment = Payment {
        sender,
        receiver,
        number: u64::MAX,
        due: Default::default(),
        packets: 1,
        packet: quote.amount.saturating_amount(),
        whole: true,
        put_off: std::time::Duration::ZERO,
    };
    tokio::try_join!(
        remittances::set_budget(mesh, sender),
        remittances::set_paying_out(mesh, receiver, true)
    )?;
    let firm =
        mesh.ask(sender, |api| async { remittances::Firm::new(api).quote(plan, &payment).await }).await?;
    ensure!(
        firm.check.is_some_and(|check| check.result == CheckResult::Match),
        "the payee was not confirmed"
    );
    let order = Order { packet: None, ..payment.order_for(plan, &firm.quote) };
    println!(
        "\n   Checked    node{receiver} confirms that the account is {}'s.",
        tallow_lab::firm::holder(receiver)
    );
    println!(
        "   Quoted     exactly {}, or nothing at all.",
        money(plan, firm.quote.delivered, quote.to.method)
    );
    let told = pay(mesh, sender, order).await?;
    record.evidence.add_payment(plan, &mesh.market, &payment, mesh.clock.now(), &told);
    ensure!(told.state == PaymentState::Complete, "the remittance failed: {:?}", told.failure);
    let cost = mesh.market.cost_ppm(plan, &payment, told.sent, told.delivered).unwrap_or_default();
    let delivered = money(plan, told.delivered, quote.to.method);
    println!(
        "   Delivered  {delivered}. Fees, spreads and the firm price cost {:.2}% of the market's rate.",
        cost as f64 / 1e4
    );
    pay_out(mesh, [sender, receiver], told).await?;
    Ok(sender)
}

async fn pay_out(
    mesh: &Mesh,
    [sender, receiver]: [usize; 2],
    told: tallow_engine::Payment,
) -> anyhow::Result<()> {
    let id = told.id.context("a payment that has arrived has an id")?;
    mesh.ask(receiver, |api| async move { remittances::Firm::new(api).hand_over(id).await }).await?;
    let path = format!("/v1/accounts/{}/payments/{}/refresh", customer(), told.order.key);
    let told: tallow_engine::Payment = mesh.ask(sender, |api| api.post(&path, &())).await?;
    let receipt = told.status.context("the sender has no status")?.receipt;
    ensure!(receipt.state == RemittanceState::PaidOut && receipt.is_genuine(), "a bad receipt: {receipt:?}");
    println!("   Paid out   as {}. The sender holds a receipt that node{receiver} has signed.", receipt.note);
    remittances::set_paying_out(mesh, receiver, false).await
}

async fn refuse_swap(mesh: &Mesh, node: usize) -> anyhow::Result<()> {
    let plan = &mesh.plan;
    let other = plan.methods_of(node).into_iter().find(|&method| method != plan.nodes[node].home);
    let to = Address { method: plan.methods[other.context("no second method")?].name, ..plan.address(node) };
    let Quote { from, amount, delivered, .. } = quote(mesh, node, to).await?;
    let minimum = Total(delivered.0 + delivered.0 / 20);
    println!("\n2. A swap of {} that asks for 5% more than the market gives.\n", money(plan, amount, from));
    println!(
        "   Quoted {}; the minimum is {}.",
        money(plan, delivered, to.method),
        money(plan, minimum, to.method)
    );

    let order = Order {
        minimum: Minimum::Amount(minimum),
        timeout_s: 1,
        ..Order::new(customer(), "swap", from, to, amount)
    };
    let told = pay(mesh, node, order).await?;
    let failure = told.failure.filter(|_| told.sent == Total::ZERO).context("the swap was not refused")?;
    println!("   Refused with {}: {}. Nothing was charged.", failure.code, failure.message);
    Ok(())
}

fn money(plan: &Plan, amount: Total, method: Method) -> String {
    let decimals = plan
        .methods
        .iter()
        .find(|planned| planned.name == method)
        .map_or(2, |planned| planned.decimals.min(4));
    format!("{:.*} {method}", decimals.into(), amount.to_f64())
}
