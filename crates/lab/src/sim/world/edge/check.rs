//! Settles what is open as an operator who knows the truth would, and holds every balance to the billionth.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use data_encoding::HEXLOWER;
use futures_util::future::try_join_all;
use tallow_engine::books::UnpaidPacket;
use tallow_engine::{Doubt, LONGEST_EXPIRY, Payment, PaymentState, Reply, Request};
use tallow_ilp::Prepare;
use tallow_money::{Amount, Total};

use super::connectors::LATE_BOOKING;
use super::outsiders::Counting;
use super::{Bought, Edge, FUNDS, Given};
use crate::audit::least_share;
use crate::hostile::GREEDIEST_PPM;
use crate::plan::{MARKET_PLAY, RELAY_FEE};
use crate::scenario::Act;
use crate::sim::world::bills::{keeps_frames, most_given, replayable};
use crate::sim::world::desk::{check_ending, reply};
use crate::sim::world::stage::{Answer, SECOND};
use crate::witness::leaves_open;

/// A reimbursement in pieces is rounded down at each fee. It is in billionths of a dollar.
const CRUMB: f64 = 100.0;

impl Edge<'_> {
    pub(super) async fn check(&self, bought: &[Bought], sent: &[(Prepare, Option<Answer>)]) -> Result<()> {
        let (stage, entry) = (self.stage, self.payer.0);
        let spent: Total =
            try_join_all(bought.iter().map(|it| self.check_payment(it))).await?.into_iter().sum();
        stage
            .until("the connectors were idle", async || Ok((self.carrying.get() == 0).then_some(())))
            .await?;
        stage.sleep(LONGEST_EXPIRY + SECOND).await;
        let left = stage.balance(self.payer).await?;
        let is_right = (left.balance, left.reserved)
            == (stage.of_hold(entry, FUNDS) - spent, left.overdue + left.lost + left.unanswered);
        ensure!(is_right, "the payer has {left:?}, and sent {spent}");
        self.check_client(sent).await?;
        let (mut replays, mut stranded) = (BTreeMap::new(), BTreeMap::new());
        for bought in bought {
            let (destination, payment) = (&bought.details.destination, self.payment(bought).await?);
            replays.insert(destination.clone(), replayable(stage, &payment));
            if payment.written_off > Total::ZERO && stage.is_cut_off(entry, self.exit) {
                let worth = stage.worth(payment.written_off, entry, self.exit);
                stranded.insert(destination.clone(), worth + self.play(destination, worth));
            }
        }
        self.check_connectors(replays, stranded).await
    }

    /// The most that the hops on the way to an address may have skimmed, as a share. `None` if one had false prices.
    fn skimmed(&self, destination: &str) -> Option<f64> {
        let (plan, hops) = (self.stage.plan(), self.stage.hops_to(destination));
        let misprices = |&node: &usize| plan.schedule.lies_about_prices(node) || plan.follows_a_liar(node);
        let skims = |node: &&usize| {
            [Act::Skim, Act::Garbage].iter().any(|act| plan.schedule.ever_performs(**node, *act))
        };
        let share = hops.iter().filter(skims).count() as f64 * GREEDIEST_PPM as f64 / 1e6;
        (!hops.iter().chain([&self.payer.0]).any(misprices)).then_some(share)
    }

    /// Whether a hop that sends old frames again has had this very packet.
    fn was_kept(&self, Prepare { destination, condition, .. }: &Prepare) -> bool {
        let mut keepers = (0..self.stage.plan().nodes.len()).filter(|node| keeps_frames(self.stage, *node));
        keepers
            .any(|it| self.stage.mesh().node(it).layer.deliveries.borrow().has_had(destination, *condition))
    }

    /// Whether such a hop has sent it a second time, or after its own Reject.
    fn was_sent_again(&self, prepare: &Prepare) -> bool {
        let mut keepers = (0..self.stage.plan().nodes.len()).filter(|node| keeps_frames(self.stage, *node));
        keepers.any(|it| self.stage.mesh().node(it).layer.deliveries.borrow().has_replayed(prepare.condition))
    }

    fn was_exposed(&self, prepare: &Prepare) -> bool {
        self.stage.was_exposed(&prepare.destination, prepare.condition)
    }

    /// By how much two packets of this amount may differ when they arrive, since their routes or prices did.
    fn play(&self, destination: &str, amount: Total) -> Total {
        let plan = self.stage.plan();
        let share = match (plan.methods.len(), plan.nodes.len()) {
            (1, nodes) if nodes == 2 || (plan.lanes.len() < nodes && self.stage.is_calm()) => 0.0,
            (1, nodes) => f64::from(RELAY_FEE.0) / 1e6 * nodes as f64,
            _ => MARKET_PLAY,
        };
        let share = self.skimmed(destination).map_or(1.0, |skimmed| (share + skimmed) / (1.0 - skimmed));
        Total((CRUMB / plan.home(self.exit).usd.min(1.0) + amount.0 as f64 * share) as u128)
    }

    /// Orders it again, as a customer would who had no answer.
    async fn payment(&self, bought: &Bought) -> Result<Payment> {
        Ok(*reply!(Payment, self.stage.must(self.payer.0, bought.request()).await?))
    }

    async fn received(&self, bought: &Bought) -> Result<Total> {
        Ok(match bought.shop {
            Some(shop) => self.stage.balance(shop).await?.balance,
            None => Amount(self.receivers.borrow()[&bought.details.destination].total).total(),
        })
    }

    /// Gives what it cost.
    async fn check_payment(&self, bought: &Bought) -> Result<Total> {
        let (stage, entry) = (self.stage, self.payer.0);
        let counting = self
            .receivers
            .borrow()
            .get(&bought.details.destination)
            .map_or(Counting::Always, |it| it.counting);
        // Tallow's own receiver needs no operator. Nor does one whose total shows that the packet has arrived.
        let shows_it = |payment: &Payment| {
            self.receivers.borrow().get(&bought.details.destination).is_none_or(|it| {
                counting == Counting::Always
                    && it.forgotten == 0
                    && Amount(it.total).total() > payment.delivered
            })
        };
        let is_open =
            |it: &Payment| it.state == PaymentState::Pending || (it.in_doubt > Total::ZERO && shows_it(it));
        let (mut payment, limit) =
            (self.payment(bought).await?, stage.now() + SECOND * bought.order.timeout_s);
        while payment.state == PaymentState::Pending && stage.now() < limit {
            stage.sleep(SECOND).await;
            payment = self.payment(bought).await?;
        }
        let ended =
            stage.until("it ended", async || Ok(Some(self.payment(bought).await?).filter(|it| !is_open(it))));
        let ended = ended.await.map_err(|error| error.context(format!("{payment:?}")));
        let mut payment = self.or_write_off(bought, ended).await?;
        if payment.in_doubt > Total::ZERO {
            payment = self.settle_doubt(bought).await?;
        }
        let received = self.received(bought).await?;
        let replayed = self.gifts(bought, &payment).min(received.saturating_sub(payment.delivered));
        let (received, denied) = (received - replayed, self.paid_by_hops(bought).saturating_sub(replayed));
        // A hostile hop can pay for a packet itself and deny it, which only a total shows.
        let unseen = if counting == Counting::Never { denied } else { Total::ZERO };
        check_ending(&payment, received - unseen.min(received.saturating_sub(payment.delivered)))?;
        let destination = &bought.details.destination;
        self.check_cost(&payment, destination, (received, denied))?;
        if payment.state == PaymentState::Complete {
            stage.count("outside payments");
            let is_exact = payment
                .order
                .exact()
                .is_none_or(|exact| received <= exact + denied + self.play(destination, exact));
            ensure!(is_exact, "{received} was received of {payment:?}");
        }
        stage.book(entry, payment.sent + payment.written_off, Total::ZERO);
        bought.shop.inspect(|shop| stage.book(shop.0, Total::ZERO, received));
        Ok(payment.sent)
    }

    /// What its receiver has taken of packets that came again, if a hop that had them pays for old ones with its own money.
    fn gifts(&self, bought: &Bought, payment: &Payment) -> Total {
        let (given, mut seen) = (self.given.borrow(), BTreeSet::new());
        let own = given.iter().filter(|it| it.prepare.destination == bought.details.destination);
        // Its first copy may have been turned back before it came to a connector.
        let copies = own
            .filter(|it| {
                !seen.insert(it.prepare.condition) || it.was_refused && self.was_sent_again(&it.prepare)
            })
            .filter(|it| it.is_taken && self.was_kept(&it.prepare));
        let at_shop = bought.shop.into_iter().flat_map(|(node, _)| {
            let (destination, method) = (&bought.details.destination, self.stage.plan().home(node).name);
            self.stage.mesh().node(node).layer.deliveries.borrow().repaid(destination, method)
        });
        let amounts = copies.map(|it| Amount(it.prepare.amount).total()).chain(at_shop);
        amounts.take(replayable(self.stage, payment) as usize).sum()
    }

    /// What its receiver took of the packets that a hostile hop has had, beyond the one Fulfill that its sender counted.
    fn paid_by_hops(&self, bought: &Bought) -> Total {
        let (stage, entry, destination) = (self.stage, self.payer.0, &bought.details.destination);
        if bought.shop.is_some() {
            return most_given(stage, (entry, self.exit), destination);
        }
        let (given, mut seen) = (self.given.borrow(), BTreeSet::new());
        let taken = given.iter().filter(|it| it.is_taken).map(|it| &it.prepare);
        taken
            .filter(|it| it.destination == *destination && self.was_exposed(it))
            .filter(|it| !seen.insert(it.condition) || stage.may_be_gift(entry, destination, it.condition))
            .map(|it| Amount(it.amount).total())
            .sum()
    }

    fn check_cost(
        &self,
        payment: &Payment,
        destination: &str,
        (received, denied): (Total, Total),
    ) -> Result<()> {
        let plan = self.stage.plan();
        // An outside receiver's rate is what the first packet shows, so a hop that converts it can set that.
        let Some(skimmed) = self.skimmed(destination) else { return Ok(()) };
        let worth = self.stage.worth(payment.sent, self.payer.0, self.exit).to_f64();
        let (least, most) = match plan.methods.len() {
            1 => (1.0 - f64::from(RELAY_FEE.0) / 1e6 * (plan.nodes.len() - 2) as f64 - 1e-5, 1.0 + 1e-9),
            _ => (least_share(plan) * (1.0 - MARKET_PLAY), 1.0 + MARKET_PLAY),
        };
        ensure!(
            (worth * least * (1.0 - skimmed)..=worth * most + denied.to_f64()).contains(&received.to_f64()),
            "{received} was received of {payment:?}"
        );
        Ok(())
    }

    async fn settle_doubt(&self, bought: &Bought) -> Result<Payment> {
        let stage = self.stage;
        // Its packet may still be on its way.
        stage.sleep(LONGEST_EXPIRY + LATE_BOOKING + SECOND).await;
        let has_arrived = self.received(bought).await? > self.payment(bought).await?.delivered;
        stage.count(if has_arrived { "doubts charged" } else { "doubts written off" });
        let doubt = if has_arrived { Doubt::Charge } else { Doubt::WriteOff };
        self.or_write_off(bought, self.abandon(bought, doubt).await).await
    }

    /// A reimbursement that has no way is offered for ever, and only a write-off ends that. Nor does a total end a doubt
    /// once a hop has paid old packets again by itself. One that waits for a maker that is kept short must end once that has money.
    async fn or_write_off(&self, bought: &Bought, ended: Result<Payment>) -> Result<Payment> {
        if ended.is_err()
            && let payment @ Payment { state: PaymentState::Abandoned, .. } = self.payment(bought).await?
            && (self.stage.is_cut_off(self.payer.0, self.exit) || self.was_replayed(bought, &payment).await?)
        {
            return self.abandon(bought, Doubt::WriteOff).await;
        }
        if ended.is_err()
            && let payment = self.payment(bought).await?
            && (self.relieve_own_maker(&payment)
                || self.stage.plan().scenario.network.funding < 1.0
                    && self.fund_short_maker(&payment).await?)
        {
            let look = async || Ok(Some(self.payment(bought).await?).filter(|it| it.in_doubt == Total::ZERO));
            return self.stage.until("a reimbursement had passed a maker with money", look).await;
        }
        ended
    }

    /// Whether its receiver has more than the packet in doubt could have brought, and a hop on its route replays.
    async fn was_replayed(&self, bought: &Bought, payment: &Payment) -> Result<bool> {
        let (plan, doubted) =
            (self.stage.plan(), self.stage.worth(payment.in_doubt, self.payer.0, self.exit));
        let hops = payment.attempt_log.iter().flat_map(|attempt| &attempt.route);
        let mut passed = hops.filter_map(|hop| plan.nodes.iter().position(|it| it.id == hop.node));
        Ok(passed.any(|node| plan.schedule.ever_performs(node, Act::Replay))
            && self.received(bought).await? > payment.delivered + doubted)
    }

    async fn abandon(&self, bought: &Bought, doubt: Doubt) -> Result<Payment> {
        let (stage, (entry, account)) = (self.stage, self.payer);
        let settle = async || {
            _ = stage.ask(entry, Request::Abandon { account, key: bought.order.key.clone(), doubt }).await;
            Ok(Some(self.payment(bought).await?).filter(|it| it.in_doubt == Total::ZERO))
        };
        stage.until("the operator had settled a doubt", settle).await
    }

    /// A Fulfill is charged and a Reject is not. After silence, only a packet that was taken may be, or be lost.
    async fn check_client(&self, sent: &[(Prepare, Option<Answer>)]) -> Result<()> {
        let (stage, mut charges, mut losses) = (self.stage, BTreeSet::from([0]), BTreeSet::from([0]));
        for (prepare, answer) in sent {
            let is_taken =
                self.given.borrow().iter().any(|it| it.is_taken && it.prepare.condition == prepare.condition);
            let with =
                |charges: &BTreeSet<u64>| BTreeSet::from_iter(charges.iter().map(|sum| sum + prepare.amount));
            match answer {
                Some(Ok(Reply::Packet(Ok(_)))) => {
                    stage.count("plain packets");
                    ensure!(is_taken, "a packet was fulfilled and not taken");
                    charges = with(&charges);
                }
                Some(Ok(Reply::Packet(Err(reject)))) => {
                    let is_open = leaves_open(reject.code);
                    // A hostile hop may say anything.
                    ensure!(
                        is_open || !is_taken || self.was_exposed(prepare),
                        "a packet was taken, and got {reject:?}"
                    );
                    if is_taken {
                        losses.extend(with(&losses));
                    }
                }
                _ if is_taken => {
                    charges.extend(with(&charges));
                    losses.extend(with(&losses));
                }
                _ => {}
            }
        }
        let (lost, unanswered) = stage.charge_lost(self.client).await?;
        let open = sent.iter().filter(|(_, answer)| match answer {
            Some(Ok(Reply::Packet(answer))) => answer.as_ref().is_err_and(|it| leaves_open(it.code)),
            _ => true,
        });
        ensure!(
            losses.contains(&lost.saturating_amount().0),
            "the client has lost {lost}, and not one of {losses:?}"
        );
        let judged: u32 = stage.mesh().node(self.client.0).layer.tallies().map(|(.., it)| it.judged).sum();
        // The hub shows only the sum that a peer took, so among others' flights the client may answer for theirs.
        let is_among_others = judged as usize > open.clone().count();
        let (lost, open) = (lost + unanswered, open.map(|(prepare, _)| Amount(prepare.amount).total()).sum());
        let most = lost + self.unseen_loss();
        ensure!(
            is_among_others || losses.iter().any(|sum| (lost..=most).contains(&Amount(*sum).total())),
            "the client answers for {lost}, and not one of {losses:?}"
        );
        ensure!(
            unanswered == Total::ZERO || (judged > 0 && lost <= open),
            "{unanswered} of {open} is unanswered"
        );
        let charged = stage.of_hold(self.client.0, FUNDS) - stage.balance(self.client).await?.balance - lost;
        stage.book(self.client.0, charged + lost, Total::ZERO);
        ensure!(
            charges.contains(&charged.saturating_amount().0),
            "the client was charged {charged}, and not one of {charges:?}"
        );
        Ok(())
    }

    /// A closing judges a lane's overdue flights by its hub, which shows only whole units.
    fn unseen_loss(&self) -> Total {
        let (plan, node, mesh) = (self.stage.plan(), self.client.0, self.stage.mesh());
        let judged = mesh.node(node).layer.tallies().filter(|(.., tally)| tally.judged > 0);
        let methods = judged.map(|(_, name, _)| plan.method(name));
        let usd: f64 = methods.map(|method| method.in_usd(method.unit())).sum();
        Total((usd * (1.0 + MARKET_PLAY) / plan.home(node).usd * Total::whole(1).0 as f64) as u128)
    }

    async fn unpaid(&self) -> Result<Vec<UnpaidPacket>> {
        let request = Request::UnpaidPackets { after: None, limit: 1_000 };
        let listed = reply!(UnpaidPackets, self.stage.must(self.exit, request).await?);
        Ok(listed.into_iter().filter(|it| self.connectors.contains(&it.account)).collect())
    }

    /// A hop that sends old frames again may have sent each address as many copies as `replays` has. Each address in
    /// `stranded` has one packet whose reimbursement had no way, and was written off for at most that much.
    async fn check_connectors(
        &self,
        mut replays: BTreeMap<String, u128>,
        mut stranded: BTreeMap<String, Total>,
    ) -> Result<()> {
        let (stage, plain, mut given) = (self.stage, self.plain_address(), BTreeMap::<String, Given>::new());
        let (mut carried, mut copies) = (BTreeMap::<_, Total>::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut repeated, mut times) = (BTreeSet::new(), BTreeMap::<_, usize>::new());
        for packet in self.given.take() {
            let row = (HEXLOWER.encode(&packet.prepare.condition), packet.account);
            copies.entry(row).or_default().push((Amount(packet.prepare.amount), packet.is_taken));
            if packet.is_taken {
                *carried.entry(packet.account).or_default() += Amount(packet.prepare.amount);
            }
            if packet.is_taken && !packet.is_answered && packet.prepare.destination != plain {
                stage.count("packets reimbursed");
            }
            let times = times.entry(packet.prepare.condition).and_modify(|it| *it += 1).or_insert(1);
            let sent = stage
                .mesh()
                .node(self.exit)
                .layer
                .deliveries
                .borrow()
                .times_sent_anew(packet.prepare.condition);
            let is_sent_anew = *times <= sent && self.was_kept(&packet.prepare);
            let earlier = given.insert(HEXLOWER.encode(&packet.prepare.condition), packet);
            // Only a plain packet that its connector has rejected may come again, or one that a hostile hop pays for again.
            let may_repeat = |it: &Given| {
                if let Some(left @ 1..) = replays.get_mut(&it.prepare.destination) {
                    *left -= 1;
                    return self.was_kept(&it.prepare);
                }
                (!it.is_taken || self.was_exposed(&it.prepare)) && it.prepare.destination == plain
            };
            ensure!(
                earlier.as_ref().is_none_or(may_repeat) || is_sent_anew,
                "a packet was given again: {earlier:?}"
            );
            repeated.extend(earlier.map(|it| HEXLOWER.encode(&it.prepare.condition)));
        }

        let mut borne = Total::ZERO;
        let copies_of = |listed: &UnpaidPacket| {
            let copies = copies.get(&(listed.condition.clone(), listed.account));
            copies.filter(|_| repeated.contains(&listed.condition) && stage.has_hostile_nodes())
        };
        let (shared, single): (Vec<_>, _) =
            self.unpaid().await?.into_iter().partition(|listed| copies_of(listed).is_some());
        for listed in single {
            // A node may have died between a packet's record and its giving.
            let taken = given.get(&listed.condition).filter(|it| it.is_taken);
            if let Some(Given { account, prepare, .. }) = taken {
                let is_right = if prepare.destination == plain {
                    listed.amount.0 == prepare.amount
                } else {
                    listed.amount.total() <= self.play(&prepare.destination, Amount(prepare.amount).total())
                        || listed.amount.0 == prepare.amount
                            && stranded.remove(&prepare.destination) >= Some(listed.amount.total())
                };
                ensure!(is_right && listed.account == *account, "{listed:?} is listed for {prepare:?}");
                borne += listed.amount;
            }
            stage.count(if taken.is_some() { "packets paid by the operator" } else { "packets dismissed" });
            stage.must(self.exit, Request::SettlePacket { id: listed.id, pays: taken.is_some() }).await?;
        }
        // The copies of a packet that a hostile hop has repeated share a row, and only some may have been taken.
        for listed in shared {
            let UnpaidPacket { id, account, method, amount, .. } = listed;
            let (copies, paid) = (
                copies_of(&listed).into_iter().flatten(),
                stage.balance((self.exit, account)).await?.balance,
            );
            let due =
                carried.get(&account).map_or(Total::ZERO, |all| all.saturating_sub(paid)).min(amount.total());
            let is_right = is_sum_of_some(amount.total(), copies.clone().map(|it| it.0))
                && is_sum_of_some(due, copies.filter(|it| it.1).map(|it| it.0));
            ensure!(is_right, "{listed:?} is listed, and {due} is due, for {:?}", copies_of(&listed));
            let pays = due == amount.total();
            stage.must(self.exit, Request::SettlePacket { id, pays }).await?;
            if !pays && due > Total::ZERO {
                stage
                    .must(self.exit, Request::Credit { account, key: id.to_string(), method, amount: due })
                    .await?;
            }
            borne += due;
        }
        ensure!(self.unpaid().await?.is_empty(), "settled packets are still listed");
        stage.book(self.exit, borne, Total::ZERO);
        for connector in self.connectors {
            let carried = carried.remove(&connector).unwrap_or_default();
            let paid = stage.balance((self.exit, connector)).await?.balance;
            stage.book(self.exit, Total::ZERO, paid);
            ensure!(paid == carried, "{connector} carried {carried}, and was paid {paid}");
        }
        Ok(())
    }
}

fn is_sum_of_some(sum: Total, amounts: impl Iterator<Item = Amount>) -> bool {
    let mut sums = BTreeSet::from([Total::ZERO]);
    for amount in amounts {
        sums.extend(Vec::from_iter(sums.iter().map(|it| *it + amount).filter(|it| *it <= sum)));
    }
    sums.contains(&sum)
}
