//! A sender holds a quote against other makers' prices.

use tallow_engine::prices::*;
use tallow_money::{Amount, Ppm};

use crate::mesh::*;

const SENDER: usize = 0;
const OFF_MARKET: Result<(), QuoteError> = Err(QuoteError::Refused(Refusal::OffMarket));

/// Each of the sender's peers is a maker, and sits on its panel.
fn panel(feeds: &[&'static str]) -> Mesh {
    let mut mesh = Mesh::new(feeds.len() + 1, (1..=feeds.len()).map(|maker| (SENDER, maker)));
    for (maker, feed) in (1..).zip(feeds) {
        mesh.make(maker, settings(), Some(feed));
        mesh.nodes[SENDER].wiring.routes.insert(id(maker), vec![id(maker)]);
    }
    mesh.run(5010);
    mesh
}

/// Maker 1 offers this many USD for 100 EUR.
fn vet_at_once(mesh: &mut Mesh, usd_given: u32) -> Result<(), QuoteError> {
    let (taken, given) = (Amount::whole(100), Amount::whole(usd_given));
    let now = mesh.now(SENDER);
    mesh.nodes[SENDER].prices.vet(
        now,
        &Quoted { maker: id(1), from: eur(), to: usd(), taken, given },
        Ppm(20_000),
    )
}

fn vet(mesh: &mut Mesh, usd_given: u32) -> Result<(), QuoteError> {
    if vet_at_once(mesh, usd_given) == Err(QuoteError::Missing) {
        mesh.settle_down();
        assert_eq!(mesh.nodes[SENDER].wiring.events.pop(), Some(PriceEvent::Arrived { maker: id(1) }));
    }
    vet_at_once(mesh, usd_given)
}

#[test]
fn a_quote_far_from_the_others_is_refused_even_with_an_accomplice() {
    let mut mesh = panel(&["1", "1", "2", "2", "2"]);
    assert_eq!(vet(&mut mesh, 100), OFF_MARKET);
    assert_eq!(vet(&mut mesh, 300), OFF_MARKET, "a minimum that no route can meet is no better");
    assert_eq!(vet(&mut mesh, 197), Ok(()));
}

#[test]
fn a_lone_maker_is_believed_and_one_dissenter_blocks_nobody() {
    assert_eq!(vet(&mut panel(&[]), 100), Ok(()));
    assert_eq!(vet(&mut panel(&["2", "9"]), 200), Ok(()));
}

#[test]
fn old_opinions_clear_a_quote_but_are_renewed_before_they_condemn_one() {
    let mut mesh = panel(&["2"; 4]);
    assert_eq!(vet(&mut mesh, 200), Ok(()));
    mesh.nodes[1..].iter_mut().for_each(|maker| maker.feed = Some("3"));
    mesh.run(30_000);
    assert_eq!(vet_at_once(&mut mesh, 200), Ok(()));
    assert_eq!(mesh.view(SENDER).counters.asks_sent, 4);
    assert_eq!(vet(&mut mesh, 300), Ok(()));
    assert_eq!(vet(&mut mesh, 200), OFF_MARKET);
}

#[test]
fn a_silent_member_holds_up_no_quote() {
    let mut mesh = panel(&["2"; 5]);
    mesh.nodes[2].is_puppet = true;
    assert_eq!(vet(&mut mesh, 200), Ok(()));
}
