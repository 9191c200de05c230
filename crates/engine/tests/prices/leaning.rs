//! Spreads by asset and side, and prices that lean against a position.

use proptest::prelude::*;
use tallow_engine::prices::*;
use tallow_money::{Amount, Ppm, Total};

use crate::converting::limited;
use crate::mesh::*;

fn leaning() -> MakerSettings {
    MakerSettings { spread_ppm: Ppm(500), lean_ppm: Ppm(1500), ..limited(1000, 1000) }
}

/// The mid price, the best bid and the best ask.
fn euro(mesh: &Mesh, node: usize) -> [String; 3] {
    let ladder = mesh.view(node).snapshots.remove(0).ladders.remove(0);
    [ladder.mid.unwrap(), ladder.bids[0].price, ladder.asks[0].price].map(|it| format!("{it:.6}"))
}

#[test]
fn prices_lean_from_a_quarter_of_the_limit_on_and_never_past_the_mid_price() {
    let mut mesh = Mesh::lone(leaning(), "1");
    for (bought, prices) in
        [(250, ["1", "0.9995", "1.0005"]), (100, ["1", "0.9993", "1.0003"]), (600, ["1", "0.9981", "1"])]
    {
        mesh.trade(0, eur(), usd(), Amount::whole(bought)).unwrap();
        mesh.run(1000);
        assert_eq!(euro(&mesh, 0), prices);
    }
    mesh.rebalance(0, eur(), -950);
    mesh.run(1000);
    assert_eq!(euro(&mesh, 0), ["1", "0.9995", "1.0005"]);
}

#[test]
fn a_sender_quotes_each_side_as_its_maker_pays_it_and_an_older_one_is_promised_no_more() {
    let spreads = [(eur().asset(), Spreads { bid_ppm: Some(Ppm(10_000)), ask_ppm: None })].into();
    let mut mesh = Mesh::new(2, [(0, 1)]);
    mesh.make(0, MakerSettings { spreads, ..leaning() }, Some("2"));
    mesh.run(2000);
    mesh.fetch(1, &[0]);
    let quoted = mesh.quote(1, 0).unwrap();
    assert_eq!(quoted, "197.901".parse().unwrap());
    assert_eq!(mesh.trade(0, eur(), usd(), Amount::whole(100)), Ok(quoted));
    assert_eq!(mesh.trade(0, usd(), eur(), Amount::whole(200)), Ok("99.900025".parse().unwrap()));

    let parcel = Message::read(mesh.nodes[1].heard.last().unwrap()).unwrap().unwrap().parcel().unwrap();
    let mut board = Sealed::split(parcel.bytes).unwrap().open().unwrap().board;
    board.ladders.iter_mut().for_each(|ladder| ladder.spreads = None);
    assert_eq!(board.quote(eur(), usd(), Amount::whole(100)), Ok("196.02".parse().unwrap()));
}

#[test]
fn a_feeds_bid_and_ask_are_the_best_that_a_maker_gives() {
    let mut mesh = Mesh::lone(leaning(), "1");
    mesh.trade(0, eur(), usd(), Amount::whole(950)).unwrap();
    mesh.nodes[0].feed = None;
    mesh.run(1000);
    let now = mesh.now(0);
    let with = |bid: &str, ask: &str| {
        let sides = BidAsk { bid: bid.parse().unwrap(), ask: ask.parse().unwrap() };
        Reading { sides: [(eur().asset(), sides)].into(), ..reading("1", now.wall) }
    };
    assert!(mesh.nodes[0].prices.feed(now, with("1.01", "1.02")).unwrap_err().contains("for EUR"));
    mesh.nodes[0].prices.feed(now, with("0.99", "1.02")).unwrap();
    mesh.run(1000);
    assert_eq!(euro(&mesh, 0), ["1", "0.9881", "1.0200"]);
}

#[test]
fn a_snapshot_with_a_side_that_is_wider_than_its_shape_is_not_opened() {
    let mut snapshot = Mesh::new(1, []).snapshot(0, 1);
    snapshot.board.ladders.iter_mut().for_each(|ladder| ladder.spreads = Some([Ppm(0), Ppm(u32::MAX)]));
    assert_eq!(Sealed::split(&snapshot.seal(&key(0))).unwrap().open(), None);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 50, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn no_swap_gains_from_a_lean(swaps in prop::collection::vec((any::<bool>(), 1..1000u32), 2..12), spread in 0..600u32) {
        let terms = MakerSettings { spread_ppm: Ppm(spread), lean_ppm: Ppm(100_000), ..leaning() };
        let mut mesh = Mesh::lone(terms, "1");
        for (sells_euros, amount) in swaps {
            let (from, to) = if sells_euros { (eur(), usd()) } else { (usd(), eur()) };
            let given = mesh.trade(0, from, to, Amount::whole(amount)).unwrap_or_default();
            prop_assert!(given <= Amount::whole(amount));
            mesh.run(1000);
        }
        prop_assert_eq!(mesh.view(0).risk.unwrap().loss, Total::ZERO);
    }
}
