//! Claiming the epoch at each mirror. Once a run has chosen its log, it polls the voters before it claims one that is no
//! witness.

use tallow_wire::{Network, Now, Time};

use super::connection::{Connection, Standing};
use super::detour::Detour;
use super::mirrors::{Link, Mirrors, Seat};
use crate::clock::Clock;
use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::protocol::{Report, Request};

impl Mirrors {
    /// Claims the epoch at each mirror that has reported, once that is safe.
    pub fn claim(&mut self, now: Time) -> Result<(), Failure> {
        let Some(epoch) = self.epoch else { return Ok(()) };
        for index in 0..self.links.len() {
            let link = &self.links[index];
            let (Some(to), Some(report)) = (&link.connection, link.report()) else { continue };
            let has_lost_time = self.clock.is_some_and(|clock| to.has_lost_time(clock));
            match to.standing {
                // A later run has the promises of voters. A spare's may be to a stranger that has the same key.
                _ if report.claimed > epoch && link.seat.votes() => {
                    return Err(Failure::Fenced(link.endpoint.key));
                }
                _ if report.claimed > epoch || link.seat == Seat::Spare => {}
                Standing::Unclaimed if self.clock.is_none() || self.is_witness(link) => {
                    self.claim_at(index, epoch)
                }
                Standing::Unclaimed => self.doubt(index),
                Standing::Granted if has_lost_time => self.doubt(index),
                Standing::Doubted(token) if self.may_refill(self.is_vouched, self.answers_to(token)) => {
                    self.claim_at(index, epoch)
                }
                _ => {}
            }
        }
        if let Some(clock) = self.clock.filter(|_| self.connections().any(|to| to.awaits_clock())) {
            let token = self.token + 1;
            self.connections()
                .filter(|to| to.awaits_clock())
                .for_each(|to| to.set_clock(clock.read(now), token));
            self.ask_again();
        }
        self.is_vouched &= !self.serves || self.polls().next().is_some();
        Ok(())
    }

    /// A mirror has one connection for each instance number, so two processes with the same would push each other off
    /// without end. The later gives way, unless it has claimed the journal. It has then fenced the other, which starts
    /// again, and is the later in its turn.
    pub fn check_for_twin(&self, instance: u8) -> Result<(), Failure> {
        let mut twins = self.links.iter().filter_map(|link| link.connection.as_ref()?.twin);
        let gives_way = self.epoch.is_none() && twins.any(|twin| Some(twin) < self.run);
        if gives_way { Err(Failure::Twin(instance)) } else { Ok(()) }
    }

    fn doubt(&mut self, index: usize) {
        let token = self.ask_again();
        self.links[index].connection.iter_mut().for_each(|to| to.standing = Standing::Doubted(token));
    }

    fn claim_at(&mut self, index: usize, epoch: Epoch) {
        let secret =
            self.links[index].connection.as_ref().and_then(|to| self.parcel_secret(epoch, to.conn()));
        let Some(connection) = &mut self.links[index].connection else { return };
        if let Some(secret) = secret {
            connection.detour = Some(Detour::new(secret));
            connection.channel.queue(&Request::AcceptParcels(secret));
        }
        connection.claim(epoch);
    }

    /// The reports that count in the poll with this token.
    fn answers_to(&self, token: u64) -> impl Fn(&Link) -> Option<Report> + use<> {
        let epoch = self.epoch;
        move |link| link.report().filter(|report| report.token >= token && Some(report.claimed) <= epoch)
    }

    pub fn polls(&self) -> impl Iterator<Item = u64> {
        self.links.iter().flat_map(|link| &link.connection).filter_map(|to| match to.standing {
            Standing::Doubted(token) => Some(token),
            _ => None,
        })
    }

    /// An answer counts only on a connection that is older than the poll.
    pub fn end_polls(&mut self) {
        let is_doubted = |to: &&mut Connection| matches!(to.standing, Standing::Doubted(_));
        self.connections().filter(is_doubted).for_each(|to| to.standing = Standing::Unclaimed);
    }

    /// The voter whose silence keeps a mirror from being refilled, and with it the journal from committing.
    pub fn awaited_by_poll(&self) -> Option<&Link> {
        let heard = self.answers_to(self.polls().max()?);
        self.silent_voter(&heard).filter(|_| !self.may_refill(false, &heard) && self.may_refill(true, &heard))
    }

    /// The furthest count among the mirrors that call themselves witnesses.
    pub fn witnesses_clock(&self) -> Option<Clock> {
        let connections = self.voters().flat_map(|link| &link.connection);
        connections.filter(|to| to.says_it_is_witness()).filter_map(|to| to.clock).max()
    }

    /// The run has chosen its log. A mirror whose promise came too late for that poll needs another.
    pub fn commit_to_log(&mut self, now: Now) {
        let by_the_wall = Clock::set(Time(now.wall.0.saturating_mul(1_000)), now.time);
        (self.clock, self.has_list) = (Some(self.witnesses_clock().unwrap_or(by_the_wall)), true);
        let late = self.connections().filter(|to| to.standing == Standing::Claimed);
        late.for_each(|to| to.standing = Standing::Unclaimed);
    }

    /// Gives up this run's claims, so that the mirrors soon call the journal vacant again.
    pub fn withdraw(&mut self, net: &mut dyn Network) {
        self.is_vouched = false;
        if self.epoch.take().is_some() {
            self.links.iter_mut().for_each(|link| link.close(net));
        }
    }
}
