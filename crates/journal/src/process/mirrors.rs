//! A process's connections to its mirrors: claiming the epoch at each, and noticing a fence or a silence.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::{Conn, Endpoint, NetEvent, Network, PublicKey, Time, earliest, encode, hmac};

use super::connection::{Connection, Standing};
use super::detour::Detour;
use super::roster::Roster;
use super::write_offs::WriteOff;
use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::log::Mark;
use crate::parcel::{Parcel, Secret};
use crate::protocol::{HEARTBEAT, Report, Request};
use crate::store::Summary;

/// A mirror is asked for a report after this much silence, and dialled again after as much more.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Mirrors {
    /// Spares too.
    pub links: Vec<Link>,
    /// A log has said who votes, so the config says only who may.
    pub has_list: bool,
    /// As the log last recorded it.
    pub roster: Roster,
    pub has_standbys: bool,
    /// The most that this instance has heard of, since its config may be older than the last standby.
    pub instances: u8,
    /// The last batch that the own disk had at the start.
    pub own_tip: u64,
    /// None until enough mirrors have said which epochs are taken.
    pub epoch: Option<Epoch>,
    /// Set once this run has chosen its log. See [`Standing::Doubted`].
    pub committed_to_log: bool,
    /// Two mirrors were witnesses when it did, so the log cannot have gone back.
    pub is_witnessed: bool,
    pub serves: bool,
    /// This run cannot commit, and a standby could. So it falls silent, to be replaced.
    pub gives_way: bool,
    gateway: Option<GatewayLink>,
    token: u64,
    /// Until their `Down`, those that this end has closed too.
    conns: Vec<Conn>,
}

struct GatewayLink {
    key: PublicKey,
    conn: Option<Conn>,
    /// That of each connection is derived from it.
    secret: Secret,
}

/// A mirror's part in commits. Its layout is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seat {
    Member,
    /// Only in the old list of a swap.
    Leaving,
    /// Only in the new.
    Joining,
    /// In no list.
    Spare,
    /// A spare that is being given the journal.
    Filling,
}

impl Seat {
    pub fn votes(self) -> bool {
        matches!(self, Self::Member | Self::Leaving | Self::Joining)
    }
}

/// What the config names a mirror as.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Listing {
    Mirror,
    Spare,
}

pub struct Link {
    pub endpoint: Endpoint,
    pub connection: Option<Connection>,
    pub seat: Seat,
    pub listing: Option<Listing>,
    /// The record that ends its swap has yet to commit, so a start would still need the old list.
    pub has_just_joined: bool,
    /// It has granted this run's epoch, on any connection.
    has_granted: bool,
    /// It has made no progress since it refused a write, on any connection.
    pub has_refused: bool,
    /// Like the next, it outlasts a connection.
    pub failing_since: Option<Time>,
    /// The length of its archive, at the last look.
    pub archived: u64,
    pub write_off: WriteOff,
    /// The end of the furthest log that it has reported, on any connection.
    furthest: Option<(Epoch, u64)>,
}

impl Link {
    pub fn new(endpoint: Endpoint, seat: Seat, listing: Option<Listing>) -> Self {
        Self {
            endpoint,
            connection: None,
            seat,
            listing,
            has_just_joined: false,
            has_granted: false,
            has_refused: false,
            failing_since: None,
            archived: 0,
            write_off: WriteOff::default(),
            furthest: None,
        }
    }

    /// A mirror that is put back with its memory still calls itself a witness. It is none while it lacks what it had.
    fn note_log(&mut self) {
        let Some(report) = self.connection.as_mut().and_then(|to| to.report.as_mut()) else { return };
        let end = report.durable.log.map(Mark::end);
        report.condition.iter_mut().for_each(|it| it.is_witness &= end >= self.furthest);
        self.furthest = self.furthest.max(end);
    }

    pub fn is_dropped_and_silent(&self) -> bool {
        self.listing.is_none() && self.report().is_none()
    }

    pub fn granted(&self) -> Option<Summary> {
        self.connection.as_ref()?.granted()
    }

    pub fn readable(&self) -> Option<Summary> {
        self.connection.as_ref()?.readable()
    }

    pub fn report(&self) -> Option<Report> {
        self.connection.as_ref()?.report
    }

    pub fn close(&mut self, net: &mut dyn Network) {
        if let Some(connection) = self.connection.take() {
            net.close(connection.conn());
        }
    }
}

impl Mirrors {
    /// Takes the config's lists, and keeps the connection to each mirror that stays.
    pub fn set(
        &mut self,
        net: &mut dyn Network,
        mirrors: &[Endpoint],
        spares: &[Endpoint],
    ) -> Result<(), Failure> {
        let listed = [mirrors, spares].concat();
        let repeats = |(index, one): (usize, &Endpoint)| listed[..index].iter().any(|two| two.key == one.key);
        let is_counted = matches!(mirrors.len(), 2 | 3) || listed.is_empty();
        if !is_counted || listed.iter().enumerate().any(repeats) {
            return Err(Failure::MirrorCount);
        }
        if self.gateway.as_ref().is_some_and(|gateway| listed.iter().any(|mirror| mirror.key == gateway.key))
        {
            return Err(Failure::GatewayIsMirror);
        }
        let mut old = std::mem::take(&mut self.links);
        for (index, endpoint) in listed.into_iter().enumerate() {
            net.keep(&endpoint);
            let listing = Some(if index < mirrors.len() { Listing::Mirror } else { Listing::Spare });
            let kept = old.extract_if(.., |link| link.endpoint.key == endpoint.key).next();
            self.links.push(match kept {
                Some(link) => Link { endpoint, listing, ..link },
                None => Link::new(endpoint, Seat::Spare, listing),
            });
        }
        self.links.extend(old.into_iter().map(|link| Link { listing: None, ..link }));
        for link in self.links.iter_mut().filter(|_| !self.has_list) {
            link.seat = if link.listing == Some(Listing::Mirror) { Seat::Member } else { Seat::Spare };
        }
        self.release_spares(net);
        Ok(())
    }

    pub fn use_gateway(
        &mut self,
        net: &mut dyn Network,
        gateway: &Endpoint,
        secret: Secret,
    ) -> Result<(), Failure> {
        if self.links.iter().any(|link| link.endpoint.key == gateway.key) {
            return Err(Failure::GatewayIsMirror);
        }
        net.keep(gateway);
        self.gateway = Some(GatewayLink { key: gateway.key, conn: None, secret });
        Ok(())
    }

    pub fn gateway(&self) -> Option<Conn> {
        self.gateway.as_ref()?.conn
    }

    /// Ends this run's claims at mirrors that it no longer writes to, and forgets those that are not listed.
    pub fn release_spares(&mut self, net: &mut dyn Network) {
        for link in self.links.iter_mut().filter(|link| link.seat == Seat::Spare) {
            let is_claimed =
                |to: &Connection| !matches!(to.standing, Standing::Unclaimed | Standing::Following);
            if link.listing.is_none() {
                net.forget(link.endpoint.key);
            }
            if link.listing.is_none() || link.connection.as_ref().is_some_and(is_claimed) {
                link.close(net);
            }
        }
        self.links.retain(|link| link.listing.is_some() || link.seat != Seat::Spare);
    }

    /// Returns false if the event is not about a mirror.
    pub fn on_net(&mut self, now: Time, net: &mut dyn Network, event: NetEvent<'_>) -> bool {
        match event {
            NetEvent::Up(conn, key) => return self.on_up(now, net, conn, key).is_some(),
            NetEvent::Down(conn) | NetEvent::Frame(conn, _) if !self.conns.contains(&conn) => return false,
            NetEvent::Frame(conn, frame) if self.gateway() == Some(conn) => self.on_parcel(frame),
            NetEvent::Down(conn) => {
                if self
                    .gateway
                    .as_mut()
                    .and_then(|gateway| gateway.conn.take_if(|own| *own == conn))
                    .is_some()
                {
                    self.connections().flat_map(|to| &mut to.detour).for_each(Detour::close);
                }
                self.conns.retain(|other| *other != conn);
                self.link_on(conn).and_then(|link| link.connection.take());
            }
            NetEvent::Frame(conn, frame) => {
                let epoch = self.epoch;
                if let Some(link) = self.link_on(conn)
                    && let Some(Err(error)) =
                        link.connection.as_mut().map(|to| to.on_frame(now, epoch, frame))
                {
                    tracing::warn!(mirror = %link.endpoint.key, %error, "closed the connection to a mirror");
                    link.close(net);
                }
                self.link_on(conn).into_iter().for_each(Link::note_log);
                self.apply_cuts();
                let conditions = self.links.iter().filter_map(|link| link.report()?.condition);
                self.instances = conditions.map(|it| it.bystanders.instances).fold(self.instances, u8::max);
            }
        }
        true
    }

    fn on_parcel(&mut self, frame: &[u8]) {
        let epoch = self.epoch;
        if let Some(parcel) = Parcel::read(frame)
            && let Some(connection) = self.connections().find(|to| to.mirror == parcel.party)
        {
            connection.on_parcel(epoch, parcel);
        }
    }

    pub fn link_on(&mut self, conn: Conn) -> Option<&mut Link> {
        self.links.iter_mut().find(|link| link.connection.as_ref().is_some_and(|on| on.conn() == conn))
    }

    fn on_up(&mut self, now: Time, net: &mut dyn Network, conn: Conn, key: PublicKey) -> Option<()> {
        match self.links.iter_mut().find(|link| link.endpoint.key == key) {
            Some(link) => link.connection = Some(Connection::new(now, conn, key, self.token)),
            None => self.gateway.as_mut().filter(|gateway| gateway.key == key)?.conn = Some(conn),
        }
        self.conns.push(conn);
        net.expedite(conn);
        Some(())
    }

    pub fn exist(&self) -> bool {
        !self.links.is_empty()
    }

    pub fn connections(&mut self) -> impl Iterator<Item = &mut Connection> {
        self.links.iter_mut().filter_map(|link| link.connection.as_mut())
    }

    pub fn connection(&mut self, conn: Conn) -> Option<&mut Connection> {
        self.connections().find(|connection| connection.conn() == conn)
    }

    /// Those that are written to.
    pub fn in_use(&self) -> impl Iterator<Item = &Connection> {
        self.links.iter().flat_map(|link| &link.connection).filter(|connection| connection.takes_writes())
    }

    pub fn writable(&self) -> impl Iterator<Item = &Connection> {
        self.in_use().filter(|connection| connection.is_writable())
    }

    /// Claims the epoch at each mirror that has reported, once that is safe.
    pub fn claim(&mut self) -> Result<(), Failure> {
        let Some(epoch) = self.epoch else { return Ok(()) };
        for index in 0..self.links.len() {
            let link = &mut self.links[index];
            link.has_granted |= link.granted().is_some();
            self.tell_write_off(index, epoch, false);
            let link = &self.links[index];
            let (Some(connection), Some(report)) = (&link.connection, link.report()) else { continue };
            let standing = match connection.standing {
                // A later run has the promises of voters. A spare's may be to a stranger that has the same key.
                _ if report.claimed > epoch && link.seat.votes() => {
                    return Err(Failure::Fenced(link.endpoint.key));
                }
                _ if report.claimed > epoch || link.seat == Seat::Spare => continue,
                Standing::Unclaimed if self.committed_to_log && self.may_have_forgotten(link, report) => {
                    Standing::Doubted(self.ask_again())
                }
                Standing::Unclaimed => Standing::Claimed,
                Standing::Doubted(token) if self.confirm_epoch(token, link, report) => Standing::Claimed,
                _ => continue,
            };
            self.links[index].connection.iter_mut().for_each(|connection| connection.standing = standing);
            self.tell_write_off(index, epoch, true);
            if let Some(connection) =
                self.links[index].connection.as_mut().filter(|_| standing == Standing::Claimed)
            {
                if let Some(gateway) = &self.gateway {
                    // No run has a connection's number twice, so no earlier acknowledgement passes for a new one.
                    let secret = hmac(&gateway.secret, &encode(&(epoch, connection.conn().0)));
                    connection.detour = Some(Detour::new(secret));
                    connection.channel.queue(&Request::AcceptParcels(secret));
                }
                connection.channel.queue(&Request::Claim(epoch));
            }
        }
        Ok(())
    }

    /// Returns a token. A report that carries it, or a later one, was made after this call.
    pub fn ask_again(&mut self) -> u64 {
        self.token += 1;
        let token = self.token;
        self.connections().for_each(|connection| connection.ask(token));
        token
    }

    /// Whether a mirror may have promised a later epoch, and lost that with its disk.
    fn may_have_forgotten(&self, link: &Link, report: Report) -> bool {
        match report.condition {
            Some(condition) if condition.is_witness && link.seat.votes() => false,
            Some(_) if self.has_standbys => true,
            // Without standbys only a twin could have a later epoch, which is not worth stopping commits for.
            _ => Some(report.claimed) < self.epoch,
        }
    }

    /// Whether every other instance has told that mirror, since its start, that it has had no epoch after this one.
    pub fn others_stand_by(&self, report: &Report, epoch: Epoch) -> bool {
        let words = report.condition.map(|it| it.bystanders).filter(|_| self.has_standbys);
        words.is_some_and(|words| words.count >= self.instances - 1 && words.epoch <= epoch)
    }

    /// Whether enough mirrors have shown that this epoch is still the latest, for a doubted one to be given the log.
    /// Any later run has the promises of two. A forgetful member may be one of those, so it takes all the others.
    ///
    /// One may be missing for a spare, which is none of them. So it may for a third mirror that missed this run's
    /// start: with a log of another epoch, it and the missing one could not have vouched for a later start. And so it
    /// may if the other instances say themselves that there was none, or if the doubted mirror had written it off.
    fn confirm_epoch(&self, token: u64, link: &Link, report: Report) -> bool {
        let current = |report: Report| report.token >= token && Some(report.claimed) <= self.epoch;
        let mut missing = self.voters().filter(|link| !link.report().is_some_and(current));
        let is_written_off = missing.clone().all(|other| link.write_off.covers(other));
        let is_third = self.serves && !self.is_swapping() && self.voters().count() == 3;
        let missed_start = !link.has_granted && (self.has_standbys || report.durable.log.is_some());
        let is_vouched = self.epoch.is_some_and(|epoch| self.others_stand_by(&report, epoch));
        let spared = link.seat == Seat::Filling || is_third && missed_start || is_vouched || is_written_off;
        missing.nth(spared.into()).is_none()
    }

    /// Gives up this run's claims, so that the mirrors soon call the journal vacant again.
    pub fn withdraw(&mut self, net: &mut dyn Network) {
        if self.epoch.take().is_some() {
            for link in &mut self.links {
                link.close(net);
                link.has_granted = false;
            }
        }
    }

    fn sends_heartbeats(&self) -> bool {
        self.has_standbys && self.serves && !self.gives_way
    }

    /// Sends what is queued, and deals with silence.
    pub fn end_round(&mut self, now: Time, net: &mut dyn Network) {
        for link in &mut self.links {
            let Some(connection) = &mut link.connection else { continue };
            if now >= connection.quiet_since + PATIENCE {
                if connection.prodded {
                    tracing::warn!(mirror = %link.endpoint.key, "a mirror is silent");
                    link.close(net);
                    continue;
                }
                connection.ask(self.token);
                (connection.quiet_since, connection.prodded) = (now, true);
            }
        }
        self.send(now, net);
        self.beat(now, net);
    }

    /// Sends a heartbeat to each mirror that has had nothing else lately.
    pub fn beat(&mut self, now: Time, net: &mut dyn Network) {
        if !self.sends_heartbeats() {
            return;
        }
        for connection in self.connections().filter(|to| heartbeat_due(to).is_some_and(|due| now >= due)) {
            connection.channel.queue(&Request::Heartbeat);
            connection.channel.send(now, net);
            connection.beat_at = Some(now);
        }
    }

    pub fn send(&mut self, now: Time, net: &mut dyn Network) {
        for connection in self.connections() {
            let backlog = connection.channel.backlog();
            connection.channel.send(now, net);
            if backlog > 0 {
                connection.beat_at = connection.beat_at.and(Some(now));
            }
            if (1..backlog).contains(&connection.channel.backlog()) {
                // A mirror that is taking in a long message cannot answer yet.
                connection.quiet_since = now;
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let connections = self.links.iter().filter_map(|link| link.connection.as_ref());
        earliest(connections.flat_map(|connection| {
            let heartbeat = heartbeat_due(connection).filter(|_| self.sends_heartbeats());
            [Some(connection.quiet_since + PATIENCE), connection.channel.deadline(), heartbeat]
        }))
    }
}

fn heartbeat_due(connection: &Connection) -> Option<Time> {
    connection.granted().map(|_| connection.beat_at.map_or(Time(0), |at| at + HEARTBEAT))
}
