//! Operators change their settings, and change them back. No crash or takeover may undo a change, or make one.

use anyhow::{Result, ensure};
use tallow_engine::prices::MakerSettings;
use tallow_engine::routes::Relays;
use tallow_engine::{Change, Limits, Peer, Request, Settings};
use tallow_money::{Amount, Method, Ppm, Total};

use super::desk::reply;
use super::stage::Stage;
use crate::plan::Process;

pub async fn play(stage: Stage) -> Result<()> {
    let pause_ms = stage.one_of(&[300, 3_000, 15_000]);
    while let Some(node) = stage.any_of(&stage.act.nodes).filter(|_| !stage.is_over()) {
        let before = read(&stage, node).await?;
        let mut after = before.clone();
        if !stage.is_mild() && stage.once_in(8) {
            freeze(&stage, node).await?;
        } else if let Some([change, undo]) = draw(&stage, &mut after) {
            apply(&stage, node, change, &after).await?;
            stage.sleep(stage.millis(&[0, 20, 500, 2_000, 8_000]).min(stage.some_time())).await;
            apply(&stage, node, undo, &before).await?;
            stage.count("settings changed");
        }
        stage.sleep(stage.millis(&[0, pause_ms]).min(stage.act.until.saturating_sub(stage.now()))).await;
    }
    Ok(())
}

/// Without the accounts, routes and bands, which other scripts change.
async fn read(stage: &Stage, node: usize) -> Result<Settings> {
    let (accounts, routes, bands) = Default::default();
    Ok(Settings { accounts, routes, bands, ..*reply!(Settings, stage.must(node, Request::Settings).await?) })
}

async fn apply(stage: &Stage, node: usize, change: Change, expected: &Settings) -> Result<()> {
    stage.tell(format_args!("node{node}: {change:?}"));
    let starts = stage.starts(Process::Node(node));
    if !stage.is_mild() {
        stage.touch(Process::Node(node));
    }
    if let Change::Peer(peer, None) = change {
        stage.note_removal(node, peer);
    }
    let answer = stage.insist(node, Request::Change(change.clone())).await?;
    // A removal has no key, so a repeat finds it done.
    ensure!(answer.is_ok() || starts < stage.starts(Process::Node(node)), "{change:?} got {answer:?}");
    if let Change::Peer(peer, Some(_)) = change {
        stage.end_removal(node, peer);
    }
    if stage.once_in(16) {
        stage.crash(node).await;
    }
    let found = read(stage, node).await?;
    ensure!(found == *expected, "after {change:?} node{node} has {found:?}, and not {expected:?}");
    Ok(())
}

async fn freeze(stage: &Stage, node: usize) -> Result<()> {
    let peer = Process::Node(stage.one_of(&stage.plan().nodes[node].peers)).name();
    stage.touch(Process::Node(node));
    for frozen in [true, false] {
        stage.must(node, Request::Freeze { peer, frozen }).await?;
        stage.sleep(stage.millis(&[0, 500, 2_000]).min(stage.some_time())).await;
        let peers = reply!(Peers, stage.must(node, Request::Peers).await?);
        ensure!(
            peers.iter().any(|it| it.name == Some(peer) && it.frozen == frozen),
            "{peer} is not {frozen}: {peers:?}"
        );
    }
    Ok(())
}

/// A change and its undoing, with `settings` left as the change must leave them. The audit holds a node to the
/// scenario's limits and fees, so those only fall.
fn draw(stage: &Stage, settings: &mut Settings) -> Option<[Change; 2]> {
    let name = stage.any_of(&Vec::from_iter(settings.peers.keys().copied()))?;
    let peer = settings.peers[&name].clone();
    let (&method, &limits) = stage.any_of(&Vec::from_iter(&peer.lanes))?;
    let part = |total: Total| Total((total.0 as f64 * stage.within(0.05..1.0)) as u128);
    let kind = stage.within(0..if stage.is_mild() { 3 } else { 11 });

    let changes = match kind {
        0 => {
            let heavier = Peer { weight: stage.within(2..100), ..peer.clone() };
            settings.peers.insert(name, heavier.clone());
            [heavier, peer].map(|it| Change::Peer(name, Some(it)))
        }
        1 => {
            let makers = stage.plan().makers().map(|maker| stage.plan().nodes[maker].id).collect();
            let before = std::mem::replace(&mut settings.subscribe, makers);
            [settings.subscribe.clone(), before].map(Change::Subscribe)
        }
        2 if stage.once_in(2) => {
            let before =
                std::mem::replace(&mut settings.copy_limits, [(method.asset(), part(limits.cap))].into());
            [settings.copy_limits.clone(), before].map(Change::CopyLimits)
        }
        2 => {
            let before = std::mem::replace(&mut settings.dust, [(method.asset(), Amount(1))].into());
            [settings.dust.clone(), before].map(Change::Dust)
        }
        3 | 4 => {
            let cap = part(limits.cap);
            let (hold, largest_packet) =
                (part(limits.hold), part(limits.largest_packet.total()).min(cap).saturating_amount());
            let cap_in = if kind == 4 { Some(part(limits.cap_in())) } else { limits.cap_in };
            let lower = Limits { hold, cap, cap_in, largest_packet, count: stage.within(1..=limits.count) };
            settings.peers.get_mut(&name)?.lanes.insert(method, lower);
            [lower, limits].map(|it| Change::Lane(name, method, Some(it)))
        }
        5 => {
            settings.peers.get_mut(&name)?.lanes.remove(&method);
            [None, Some(limits)].map(|it| Change::Lane(name, method, it))
        }
        6 => [None, settings.peers.remove(&name)].map(|it| Change::Peer(name, it)),
        7 => {
            let lower = part(settings.capital.get(&method).copied().unwrap_or(limits.hold));
            [Some(lower), settings.capital.insert(method, lower)].map(|it| Change::Capital(method, it))
        }
        8 => {
            let before = settings.maker.take()?;
            settings.maker = stage.once_in(2).then(|| narrowed(&before, |limit| Total(part(limit).0 / 100)));
            let of_one_asset = |one: &Method| {
                before.methods.iter().copied().filter(|it| it.asset() == one.asset()).collect()
            };
            let at_par = |one| {
                MakerSettings::at_par(of_one_asset(one), part(before.position_limits[&one.asset()])).ok()
            };
            if settings.maker.is_none()
                && let Some(terms) = before.methods.iter().filter_map(at_par).find(|it| it.check().is_ok())
            {
                stage.count("makers at par");
                settings.maker = Some(terms);
            }
            [settings.maker.clone(), Some(before)].map(Change::Maker)
        }

        9 => {
            let some =
                || stage.plan().nodes.iter().filter(|_| stage.once_in(2)).map(|node| node.id).collect();
            let chosen = Relays { only: stage.once_in(2).then(some), never: some() };
            let before = std::mem::replace(&mut settings.relays, chosen.clone());
            [chosen, before].map(Change::Relays)
        }
        _ => {
            let before = std::mem::replace(&mut settings.fee_ppm, Ppm(stage.within(0..100)));
            [settings.fee_ppm, before].map(Change::Fee)
        }
    };
    Some(changes)
}

pub fn narrowed(maker: &MakerSettings, lower: impl Fn(Total) -> Total) -> MakerSettings {
    let position_limits =
        maker.position_limits.iter().map(|(asset, limit)| (*asset, lower(*limit))).collect();
    MakerSettings { position_limits, ..maker.clone() }
}
