//! What a maker makes of its own feed.

use std::time::Duration;

use tallow_engine::prices::*;
use tallow_money::Amount;

use crate::mesh::*;

const STALE: Result<Amount, QuoteError> = Err(QuoteError::Refused(Refusal::Stale));

fn halted(reason: Halt) -> PriceEvent {
    PriceEvent::Halted { asset: eur().asset(), reason }
}

/// Its feed has said once that a euro is worth 2, a second ago.
fn fed_by_hand(settings: MakerSettings) -> Mesh {
    let mut mesh = Mesh::lone(settings, "2");
    mesh.nodes[0].feed = None;
    mesh.run(1000);
    mesh
}

#[test]
fn one_tenfold_reading_halts_its_asset_and_never_confirms_itself() {
    let mut mesh = fed_by_hand(MakerSettings { valid_ms: 60_000, ..settings() });
    mesh.read(0, &[("EUR", "20")]).unwrap();
    for _ in 0..100 {
        assert_eq!(mesh.quote(0, 0), STALE);
        mesh.run(100);
    }
    assert!(mesh.trade(0, usd(), method("USD@paris"), Amount::whole(1)).is_ok(), "other assets go on");
    assert_eq!(mesh.nodes[0].wiring.events, [halted(Halt::UnconfirmedMove)]);
    mesh.read(0, &[("EUR", "2.01")]).unwrap();
    mesh.run(1000);
    assert_eq!(mesh.quote(0, 0), Ok(Amount::whole(201)));
}

#[test]
fn a_move_that_later_readings_confirm_is_believed_even_across_a_restart() {
    let mut mesh = Mesh::lone(settings(), "2");
    mesh.checkpoint(0);
    mesh.restart(0);
    mesh.nodes[0].feed = Some("3");
    mesh.run(2500);
    assert_eq!(mesh.quote(0, 0), STALE);
    mesh.run(1000);
    assert_eq!(mesh.quote(0, 0), Ok(Amount::whole(300)));
}

#[test]
fn a_correction_under_the_same_date_is_used_and_an_earlier_date_is_refused() {
    let mut mesh = Mesh::lone(settings(), "2");
    mesh.nodes[0].feed = None;
    let read_at = mesh.now(0).wall - Duration::from_millis(10);
    mesh.run(1000);
    let now = mesh.now(0);
    mesh.nodes[0].prices.feed(now, reading("2.01", read_at)).unwrap();
    let earlier = mesh.nodes[0].prices.feed(now, reading("2.02", read_at - Duration::from_millis(1)));
    assert!(earlier.unwrap_err().contains("before the last one"));
    mesh.run(10);
    assert_eq!(mesh.quote(0, 0), Ok(Amount::whole(201)));
    mesh.run(1980);
    assert_eq!(mesh.quote(0, 0), STALE, "it lives no longer than what it corrected");
}

#[test]
fn an_asset_that_the_feed_stops_naming_is_reported_once() {
    let mut mesh = fed_by_hand(settings());
    for _ in 0..3 {
        mesh.read(0, &[("KES", "0.00775")]).unwrap();
        mesh.run(1000);
    }
    assert_eq!(mesh.quote(0, 0), STALE);
    assert_eq!(mesh.nodes[0].wiring.events, [halted(Halt::NoPrice)]);
}
