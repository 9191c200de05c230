//! An operator changes a running maker's terms.

use tallow_engine::prices::*;
use tallow_money::{Amount, Ppm, Total};

use crate::converting::limited;
use crate::mesh::*;

fn change(mesh: &mut Mesh, settings: MakerSettings) {
    let feed = mesh.nodes[0].feed;
    mesh.make(0, settings, feed);
    mesh.settle_down();
}

fn risk(mesh: &Mesh) -> RiskView {
    mesh.view(0).risk.unwrap()
}

/// It has sold 100 EUR at 1, which is its limit.
fn short_of_euros() -> Mesh {
    let mut mesh = Mesh::lone(limited(100, 100), "1");
    mesh.trade(0, usd(), eur(), Amount::whole(100)).unwrap();
    mesh
}

#[test]
fn no_change_of_terms_delays_a_repricing() {
    let mut mesh = Mesh::lone(settings(), "2");
    for turn in 0..30 {
        let terms = MakerSettings { spread_ppm: Ppm(29 - turn), valid_ms: 3000 + turn, ..settings() };
        change(&mut mesh, terms);
        assert!(mesh.quote(0, 0).is_ok(), "after change {turn}");
        mesh.run(100);
    }
    mesh.nodes[0].feed = Some("2.01");
    mesh.run(1500);
    for _ in 0..300 {
        assert_eq!(mesh.quote(0, 0), Ok(Amount::whole(201)));
        mesh.run(100);
    }
}

#[test]
fn a_method_that_was_funded_earlier_moves_no_position_when_it_is_added() {
    let (mut mesh, lyon) = (short_of_euros(), method("EUR@lyon"));
    let funded_at = mesh.now(0).wall;
    mesh.rebalance(0, lyon, 1_000);
    mesh.run(1000);
    let mut terms = limited(100, 100);
    terms.methods.insert(lyon);
    change(&mut mesh, terms);
    // The node joins that hub only now, and reads its old statement.
    mesh.read_line(0, lyon, 1_000, funded_at);
    mesh.run(1000);
    assert_eq!(risk(&mesh).positions[0].short, Total::whole(100));
    assert_eq!(mesh.convert(0, usd(), lyon, Amount::whole(1)), Err(Refusal::PositionLimit));

    mesh.rebalance(0, lyon, 40);
    assert_eq!(risk(&mesh).positions[0].short, Total::whole(60));
}

#[test]
fn a_position_and_its_loss_stay_in_view_when_its_asset_is_dropped() {
    let (mut mesh, mut terms) = (short_of_euros(), limited(100, 100));
    terms.methods.remove(&eur());
    terms.position_limits.remove(&eur().asset());
    change(&mut mesh, terms);
    mesh.nodes[0].feed = Some("1.01");
    mesh.run(2000);
    let RiskView { loss, positions, .. } = risk(&mesh);
    assert_eq!((positions[0].asset, positions[0].short), (eur().asset(), Total::whole(100)));
    assert_eq!(loss, Total::whole(1));
}

#[test]
fn a_change_of_unit_converts_the_loss() {
    for (unit, reading, loss) in
        [("EUR", [("USD", "0.5"), ("EUR", "1")], 50), ("GBP", [("USD", "0.25"), ("EUR", "0.5")], 25)]
    {
        let mut mesh = short_of_euros();
        mesh.nodes[0].feed = Some("2");
        mesh.run(4000);
        assert_eq!(risk(&mesh).loss, Total::whole(100));
        mesh.nodes[0].feed = None;
        change(&mut mesh, MakerSettings { unit: unit.parse().unwrap(), ..limited(100, 20) });
        mesh.read(0, &reading).unwrap();
        mesh.run(1000);
        assert_eq!(risk(&mesh).loss, Total::whole(loss), "in {unit}");
        assert_eq!(mesh.convert(0, eur(), usd(), Amount::whole(1)), Err(Refusal::LossLimit));
    }
}

#[test]
fn quotes_stay_pulled_through_a_change_of_terms_and_a_restart() {
    let mut mesh = short_of_euros();
    mesh.nodes[0].prices.adjust(Adjustment::Pause);
    change(&mut mesh, limited(200, 100));
    mesh.nodes[0].wiring.sync();
    mesh.restart(0);
    mesh.run(1000);
    assert_eq!(mesh.convert(0, usd(), eur(), Amount::whole(1)), Err(Refusal::Paused));
    assert!(mesh.view(0).snapshots[0].ladders.iter().all(|it| it.bids.is_empty() && it.asks.is_empty()));
    assert_eq!((risk(&mesh).paused, risk(&mesh).positions[0].short), (true, Total::whole(100)));

    mesh.nodes[0].prices.adjust(Adjustment::Resume);
    mesh.settle_down();
    assert!(mesh.convert(0, usd(), eur(), Amount::whole(1)).is_ok());
}

#[test]
fn money_that_backed_a_reversed_credit_works_no_position_off() {
    let mut mesh = short_of_euros();
    let (long, whole) = (risk(&mesh).positions[1].long, i128::from(Amount::whole(1).0));
    mesh.nodes[0].prices.note_credit(usd(), 40 * whole);
    mesh.rebalance(0, usd(), 40);
    mesh.nodes[0].prices.note_credit(usd(), -40 * whole);
    for left in [long, long - Total::whole(40)] {
        mesh.rebalance(0, usd(), -40);
        assert_eq!(risk(&mesh).positions[1].long, left);
    }
}

#[test]
fn money_that_backs_the_operators_credits_works_no_position_off() {
    let mut mesh = short_of_euros();
    for credited in [80, -30] {
        mesh.nodes[0].prices.note_credit(eur(), credited * i128::from(Amount::whole(1).0));
    }
    for short in [100, 70] {
        mesh.rebalance(0, eur(), 40);
        assert_eq!(risk(&mesh).positions[0].short, Total::whole(short));
    }
}

/// Moves whole units of a method: at the hub, or between the maker and a customer.
fn book(mesh: &mut Mesh, method: tallow_money::Method, steps: &[(&str, i128)]) {
    for &(kind, units) in steps {
        match kind {
            "hub" => mesh.rebalance(0, method, units),
            _ => mesh.nodes[0].prices.note_credit(method, units * i128::from(Amount::whole(1).0)),
        }
    }
    mesh.run(1000);
}

#[test]
fn a_line_and_its_credit_leave_a_position_the_same_in_either_order() {
    for (steps, left) in [
        (vec![("hub", 100), ("credit", 100)], 100),
        (vec![("hub", 100), ("credit", 30)], 30),
        (vec![("hub", 150), ("credit", 80)], 30),
        (vec![("hub", 300), ("credit", 100)], 0),
        (vec![("hub", 40), ("credit", 500)], 100),
        (vec![("hub", 100), ("credit", 100), ("hub", 60)], 40),
        (vec![("hub", 100), ("credit", 100), ("credit", -100)], 0),
    ] {
        for steps in [steps.clone(), steps.into_iter().rev().collect()] {
            let mut mesh = short_of_euros();
            book(&mut mesh, eur(), &steps);
            book(&mut mesh, usd(), &Vec::from_iter(steps.iter().map(|(kind, units)| (*kind, -units))));
            mesh.nodes[0].wiring.sync();
            mesh.restart(0);
            mesh.run(1000);
            let positions = risk(&mesh).positions;
            let expected = Total::whole(left);
            assert_eq!((positions[0].short, positions[1].long), (expected, expected), "{steps:?}");
            let refusal = mesh.convert(0, usd(), eur(), Amount::whole(1)).err();
            assert_eq!(refusal, (left == 100).then_some(Refusal::PositionLimit), "{steps:?}");
        }
    }
}

#[test]
fn a_credit_opens_no_room_on_the_other_side() {
    let mut mesh = short_of_euros();
    book(&mut mesh, eur(), &[("hub", 100)]);
    book(&mut mesh, usd(), &[("hub", -100)]);
    mesh.trade(0, eur(), usd(), Amount::whole(100)).unwrap();
    book(&mut mesh, usd(), &[("hub", 100)]);
    book(&mut mesh, eur(), &[("credit", 100)]);
    assert_eq!(mesh.convert(0, eur(), usd(), Amount::whole(1)), Err(Refusal::PositionLimit));
}
