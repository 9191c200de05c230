//! How a short account stands at the start of a batch: what it has, what it expects, and whether lanes may borrow.

use tallow_money::{Round, Total};
use tallow_wire::Time;

use super::usage::{Usage, largest_packet};
use super::{Credit, Funds};
use crate::books::{Books, Lane};

pub(super) struct Outlook<'a> {
    pub now: Time,
    pub books: &'a Books,
    /// The income of the next few seconds.
    pub expected: Total,
    /// What holds must give up, since that income will not cover it.
    pub for_payouts: Total,
    /// What is then left for the lanes, with what they hold.
    pub sum: Total,
    pub is_draining: bool,
    /// A thin relay's money comes back as it is spent, but cannot give every lane a large packet. Half of it then
    /// goes where bundles are refused.
    pub is_thin: bool,
    /// A loan to one lane would come out of another's share, so none is made.
    pub only_shares: bool,
    /// Several lanes ask, but leave their shares unused. Then only a refused bundle may borrow.
    pub only_bundles: bool,
    /// There is enough for every lane to have a large packet.
    pub packets_go_round: bool,
    idle_lanes: u128,
    most_for_idle: Total,
    most_floor: Total,
}

impl Outlook<'_> {
    /// Idle lanes keep a large packet's credit only as far as half of the money, and one such packet, go round.
    fn for_idle(&self, large: Total) -> Total {
        Total((self.sum.0 / 2 + large.0).min(self.most_for_idle.0) / self.idle_lanes.max(1))
    }

    pub fn is_crowded_out(&self, usage: &Usage, large: Total) -> bool {
        !((self.only_shares || self.only_bundles) && self.is_draining)
            && usage.is_idle(self.now)
            && large > self.for_idle(large)
    }

    pub fn floor(&self, usage: &Usage, large: Total) -> Total {
        self.most_floor.min(if self.is_crowded_out(usage, large) { self.for_idle(large) } else { large })
    }
}

impl Credit {
    pub(super) fn large_packet(&self, lane: &Lane) -> Total {
        self.sizes.within(largest_packet(lane))
    }

    pub(super) fn outlook<'a>(
        &mut self,
        now: Time,
        books: &'a Books,
        Funds { balance, spare, to_pay, .. }: Funds,
    ) -> Outlook<'a> {
        let stock = spare + self.lanes().map(|id| books[id].exposure()).sum::<Total>();
        let expected = self.supply.income(now);
        let for_payouts = to_pay.saturating_sub(expected).round_to(self.decimals, Round::Up);
        let sum = stock.saturating_sub(for_payouts);
        let has_shrunk = self.supply.has_shrunk(now, stock + self.uncaptured);
        let is_draining = has_shrunk || for_payouts > Total::ZERO || !self.pays_its_way(balance);

        let agreed = || self.lanes.iter().filter(|(id, _)| books[**id].agreed);
        let packets_go_round = agreed().map(|(id, _)| self.large_packet(&books[*id])).sum::<Total>() <= sum;
        let is_thin = !is_draining
            && !packets_go_round
            && Usage::mostly_relay(self.lanes.values())
            && self.lanes.values().any(|usage| usage.wanted_by_anyone(now) > usage.wanted_by_customers(now));
        // The idle lanes' one packet more gives way to a refused bundle that the other half could carry.
        let refused =
            self.lanes.values().map(|usage| usage.wanted_by_anyone(now).round_to(self.decimals, Round::Up));
        let refused = refused.filter(|bundle| (1..=sum.0 / 2).contains(&bundle.0)).max();
        let asking = self.asking(now, books).map(|(usage, _)| usage);
        let asking = Vec::from_iter(asking.filter(|usage| is_draining || !usage.is_idle(now)));
        let is_shared = !is_thin && asking.len() > 1;
        let only_shares = is_shared && is_contested(now, &asking, sum);
        Outlook {
            now,
            books,
            expected,
            for_payouts,
            sum,
            is_draining,
            is_thin,
            only_shares,
            only_bundles: is_shared && !only_shares,
            packets_go_round,
            idle_lanes: agreed().filter(|(_, usage)| usage.is_idle(now)).count() as u128,
            most_for_idle: refused.map_or(Total::MAX, |bundle| sum - bundle),
            most_floor: if is_thin { Total(sum.0 / 2 / agreed().count() as u128) } else { Total::MAX },
        }
    }
}

/// Whether several of the lanes that ask have a use for their shares.
fn is_contested(now: Time, asking: &[&Usage], sum: Total) -> bool {
    if !asking.iter().any(|usage| usage.is_awaited(now)) {
        return true;
    }
    // Bundles that the money covers must not fail for the sake of shares that lie unused.
    let moves = |usage: &&Usage| usage.uses_its_credit(now);
    let is_covered = asking.iter().map(|usage| usage.wanted_by_customers(now)).sum::<Total>() <= sum;
    let rivals = asking.iter().filter(|usage| moves(usage) || usage.is_awaited(now));
    rivals.count() > 1 && (!is_covered || asking.iter().any(moves))
}
