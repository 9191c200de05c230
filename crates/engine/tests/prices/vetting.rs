//! A sender holds a quote against other makers' prices.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use tallow_engine::prices::*;
use tallow_money::{Amount, Ppm, Total};
use tallow_wire::NodeId;

use crate::mesh::*;

const SENDER: usize = 0;
static DIRECT: LazyLock<[NodeId; 1]> = LazyLock::new(|| [id(1)]);
const UNCONFIRMED: Result<(), QuoteError> = Err(QuoteError::Refused(Refusal::Unconfirmed));
const OFF_MARKET: Result<(), QuoteError> = Err(QuoteError::Refused(Refusal::OffMarket));

/// Each of the sender's peers is a maker, and sits on its panel.
fn panel(feeds: &[&'static str]) -> Mesh {
    tree(&feeds.iter().map(|feed| (SENDER, *feed)).collect::<Vec<_>>())
}

/// Makers from 1 on, each linked to the sender or to one of its peers.
fn tree(makers: &[(usize, &'static str)]) -> Mesh {
    let mut mesh =
        Mesh::new(makers.len() + 1, (1..).zip(makers).map(|(maker, (behind, _))| (*behind, maker)));
    for (maker, &(behind, feed)) in (1..).zip(makers) {
        mesh.make(maker, settings(), Some(feed));
        let via = [behind, maker].into_iter().filter(|node| *node != SENDER).map(id).collect();
        mesh.nodes[SENDER].wiring.routes.insert(id(maker), via);
    }
    mesh.run(5010);
    mesh
}

/// Maker 1 offers this many USD for 100 EUR.
fn offer(usd_given: u32) -> Quoted<'static> {
    let (taken, given) = (Amount::whole(100), Amount::whole(usd_given));
    Quoted {
        maker: id(1),
        via: &*DIRECT,
        from: eur(),
        to: usd(),
        taken,
        given,
        conversions: 1,
        needs_backing: true,
        may_be_dear: false,
        is_screened: false,
    }
}

fn vet_at_once(mesh: &mut Mesh, quoted: Quoted<'_>) -> Result<(), QuoteError> {
    let now = mesh.now(SENDER);
    mesh.nodes[SENDER].prices.vet(now, &quoted, Ppm(20_000), &BTreeSet::new())
}

/// Waits for the panel, and then for a wider one.
fn vet_offer(mesh: &mut Mesh, quoted: Quoted<'_>) -> Result<(), QuoteError> {
    for _ in 0..2 {
        if vet_at_once(mesh, quoted) == Err(QuoteError::Missing) {
            mesh.settle_down();
            assert_eq!(
                mesh.nodes[SENDER].wiring.events.pop(),
                Some(PriceEvent::Arrived { maker: quoted.maker })
            );
        }
    }
    vet_at_once(mesh, quoted)
}

fn vet(mesh: &mut Mesh, usd_given: u32) -> Result<(), QuoteError> {
    vet_offer(mesh, offer(usd_given))
}

#[test]
fn a_verdict_waits_only_for_votes_that_could_change_it() {
    for (third, verdict) in [("2", Err(QuoteError::Missing)), ("1", Ok(()))] {
        let mut mesh = panel(&["1", "1", third, "2", "2"]);
        (mesh.nodes[4].is_puppet, mesh.nodes[5].is_puppet) = (true, true);
        assert_eq!(vet_at_once(&mut mesh, offer(100)), Err(QuoteError::Missing));
        mesh.settle_down();
        assert_eq!(vet_at_once(&mut mesh, offer(100)), verdict);
    }
}

#[test]
fn a_quote_far_from_the_others_is_refused_even_with_an_accomplice() {
    let mut mesh = panel(&["1", "1", "2", "2", "2"]);
    assert_eq!(vet(&mut mesh, 100), OFF_MARKET);
    assert_eq!(vet(&mut mesh, 300), OFF_MARKET, "a minimum that no route can meet is no better");
    assert_eq!(vet(&mut mesh, 197), Ok(()));
}

#[test]
fn a_quote_that_will_set_a_minimum_needs_a_majority_and_one_backer() {
    assert_eq!(vet(&mut panel(&["1"]), 100), UNCONFIRMED);
    assert_eq!(vet(&mut panel(&["1", "2"]), 100), UNCONFIRMED);
    assert_eq!(vet(&mut panel(&["1", "1", "2", "2"]), 100), UNCONFIRMED);
    assert_eq!(vet(&mut panel(&["2", "2", "9"]), 200), Ok(()));
}

#[test]
fn any_other_quote_stands_unless_it_is_outvoted() {
    let unbacked = Quoted { needs_backing: false, ..offer(200) };
    assert_eq!(vet_offer(&mut panel(&[]), unbacked), Ok(()));
    assert_eq!(vet_offer(&mut panel(&["2", "9"]), unbacked), Ok(()));
    assert_eq!(vet_offer(&mut panel(&["2", "9", "9"]), unbacked), OFF_MARKET);
}

#[test]
fn when_the_nearest_makers_have_no_prices_more_are_asked() {
    let mut mesh = panel(&["2"; 12]);
    let nearest = Vec::from_iter(mesh.nodes[SENDER].wiring.routes.keys().take(5).copied());
    (1..=12).filter(|maker| nearest.contains(&id(*maker))).for_each(|maker| mesh.nodes[maker].feed = None);
    mesh.run(5_000);
    assert_eq!(vet(&mut mesh, 200), Ok(()));
    assert_eq!(vet(&mut mesh, 100), OFF_MARKET);
}

#[test]
fn live_opinions_clear_a_quote_but_are_renewed_before_they_condemn_one() {
    let mut mesh = panel(&["2"; 4]);
    assert_eq!(vet(&mut mesh, 200), Ok(()));
    mesh.nodes[1..].iter_mut().for_each(|maker| maker.feed = Some("3"));
    mesh.run(1_500);
    assert_eq!(vet_at_once(&mut mesh, offer(200)), Ok(()));
    assert_eq!(mesh.view(SENDER).counters.asks_sent, 4);
    mesh.run(28_500);
    assert_eq!(vet_at_once(&mut mesh, offer(200)), Err(QuoteError::Missing));
    assert_eq!(vet(&mut mesh, 300), Ok(()));
    assert_eq!(vet(&mut mesh, 200), OFF_MARKET);
}

#[test]
fn no_opinion_outlives_its_snapshot() {
    let mut mesh = panel(&["2"; 4]);
    assert_eq!(vet(&mut mesh, 200), Ok(()));
    mesh.nodes[2..].iter_mut().for_each(|maker| maker.feed = Some("3"));
    mesh.run(10_000);
    assert_eq!(vet(&mut mesh, 200), OFF_MARKET);
}

#[test]
fn a_trusted_maker_is_heard_however_many_others_answer_first() {
    let mut mesh = panel(&["1", "1", "1", "1", "2"]);
    mesh.nodes[5].is_puppet = true;
    let vet = |mesh: &mut Mesh| {
        let now = mesh.now(SENDER);
        mesh.nodes[SENDER].prices.vet(now, &offer(100), Ppm(20_000), &[id(5)].into())
    };
    for _ in 0..3 {
        assert_eq!(vet(&mut mesh), Err(QuoteError::Missing));
        mesh.run(10);
    }
    mesh.answer(5, SENDER, &mesh.snapshot(5, 1).seal(&key(5)));
    assert_eq!(vet(&mut mesh), OFF_MARKET);
}

#[test]
fn a_trusted_maker_that_is_silenced_does_not_leave_the_decision_to_the_peers() {
    let mut mesh = panel(&["1", "1", "2"]);
    mesh.nodes[3].is_puppet = true;
    let verdicts = [(); 50].map(|()| {
        mesh.run(100);
        let now = mesh.now(SENDER);
        mesh.nodes[SENDER].prices.vet(now, &offer(100), Ppm(20_000), &[id(3)].into())
    });
    assert!(!verdicts.contains(&Ok(())), "{verdicts:?}");
}

#[test]
fn a_quote_is_judged_even_if_its_fair_worth_is_more_than_a_bundle_can_count() {
    let quoted = Quoted { taken: Amount::MAX, given: Amount::MAX, ..offer(1) };
    assert_eq!(vet_offer(&mut panel(&["1", "50", "50"]), quoted), OFF_MARKET);
}

#[test]
fn a_silent_member_holds_up_no_quote() {
    let mut mesh = panel(&["2"; 5]);
    mesh.nodes[2].is_puppet = true;
    assert_eq!(vet(&mut mesh, 200), Ok(()));
}

#[test]
fn a_peer_has_one_voice_however_many_makers_stand_behind_it() {
    let mut mesh = tree(&[(0, "1"), (0, "2"), (0, "2"), (1, "1"), (1, "1"), (1, "1"), (1, "1")]);
    assert_eq!(vet(&mut mesh, 100), OFF_MARKET);
    assert_eq!(vet_offer(&mut mesh, Quoted { maker: id(4), via: &[id(1), id(4)], ..offer(100) }), OFF_MARKET);
    assert_eq!(vet_offer(&mut mesh, Quoted { maker: id(2), via: &[id(2)], ..offer(200) }), Ok(()));
}

#[test]
fn a_peer_cannot_vouch_for_a_maker_that_is_reached_through_it() {
    let mut mesh = tree(&[(0, "1"), (1, "1"), (1, "1")]);
    assert_eq!(vet(&mut mesh, 100), UNCONFIRMED);
    assert_eq!(
        vet_offer(&mut mesh, Quoted { maker: id(2), via: &[id(1), id(2)], ..offer(100) }),
        UNCONFIRMED
    );
    let roundabout = [id(9), id(1), id(2)];
    assert_eq!(vet_offer(&mut mesh, Quoted { maker: id(2), via: &roundabout, ..offer(100) }), UNCONFIRMED);
}

#[test]
fn the_nodes_own_feed_backs_a_quote_and_outranks_its_peers() {
    let mut mesh = panel(&["1", "1", "1"]);
    mesh.make(SENDER, settings(), Some("2"));
    mesh.run(1000);
    assert_eq!(vet_at_once(&mut mesh, offer(200)), Ok(()));
    assert_eq!(vet(&mut mesh, 100), OFF_MARKET);
}

#[test]
fn a_chain_is_held_to_the_price_of_its_ends_and_needs_no_backer_for_them() {
    let chain = |given| Quoted { conversions: 2, ..offer(given) };
    assert_eq!(vet_offer(&mut panel(&["1", "2"]), chain(100)), UNCONFIRMED);
    assert_eq!(vet_offer(&mut panel(&["1", "2"]), chain(200)), Ok(()));
    assert_eq!(vet_offer(&mut panel(&["1"]), chain(100)), Ok(()));
}

/// Makers 1 and 2 say 100. Gives a way to vet an offer while 3 and 4, who are trusted, price it between them or 4 is silent.
fn with_two_halves(dollar: &'static str) -> impl FnMut(u32, bool) -> bool {
    let mut mesh = panel(&["1", "1", "1", "1"]);
    for (maker, asset) in [(3, eur()), (4, usd())] {
        let methods = [asset, method("GBP@paris")];
        let limits = methods.map(|it| (it.asset(), Total::MAX)).into();
        let terms = MakerSettings::new(methods[1].asset(), methods.into(), Amount::MAX, Total::MAX, limits);
        mesh.make(maker, terms, None);
    }
    move |given, is_heard| {
        let verdicts = [(); 50].map(|()| {
            mesh.read(3, &[("EUR", "1")]).unwrap();
            if is_heard {
                mesh.read(4, &[("USD", dollar)]).unwrap();
            }
            mesh.run(100);
            let now = mesh.now(SENDER);
            mesh.nodes[SENDER].prices.vet(now, &offer(given), Ppm(20_000), &[id(3), id(4)].into())
        });
        verdicts[40..].contains(&Ok(()))
    }
}

#[test]
fn the_peers_confirm_a_fair_price_while_half_of_a_trusted_one_is_missing() {
    let mut vet = with_two_halves("1");
    assert_eq!([vet(100, true), vet(100, false), vet(90, false)], [true, true, false]);
}

#[test]
fn two_trusted_makers_price_a_pair_between_them() {
    let mut vet = with_two_halves("0.5");
    assert_eq!([vet(100, true), vet(200, true), vet(100, false)], [false, true, false]);
    // The peers say 100, so the last price of the silent one confirms nothing.
    assert!(!vet(200, false));
}

#[test]
fn a_trusted_maker_vouches_for_another_wherever_it_stands() {
    let mut mesh = tree(&[(0, "2"), (1, "2")]);
    assert_eq!(vet(&mut mesh, 200), UNCONFIRMED);
    let now = mesh.now(SENDER);
    let mut vet = |given| mesh.nodes[SENDER].prices.vet(now, &offer(given), Ppm(20_000), &[id(2)].into());
    assert_eq!((vet(200), vet(100)), (Ok(()), OFF_MARKET));
}

#[test]
fn two_routes_that_need_different_panels_are_confirmed_together() {
    let mut mesh = panel(&["1", "1"]);
    let (routes, wiring) = ([vec![id(1)], vec![id(2)]], &mut mesh.nodes[SENDER].wiring);
    wiring.routes.clear();
    wiring.seatings.extend([0, 1].map(|it| (routes[it].clone(), vec![routes[1 - it].clone()])));
    let quotes = routes.each_ref().map(|via| Quoted { maker: via[0], via, ..offer(100) });
    assert_eq!(quotes.map(|quoted| vet_offer(&mut mesh, quoted)), [Ok(()); 2]);
    assert_eq!(quotes.map(|quoted| vet_at_once(&mut mesh, quoted)), [Ok(()); 2]);
}
