//! A process's connections to its mirrors, and noticing a silence.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallow_wire::{Conn, Endpoint, NetEvent, Network, PublicKey, Time, earliest, encode, hmac, redial_pause};

use super::connection::{Connection, Standing};
use super::detour::Detour;
use super::lists::MirrorLists;
use super::roster::Roster;
use crate::clock::Clock;
use crate::epoch::Epoch;
use crate::failure::Failure;
use crate::log::Mark;
use crate::parcel::{Parcel, Secret};
use crate::protocol::{HEARTBEAT, Report, Run};
use crate::store::Summary;

/// A mirror is asked for a report after this much silence, and dialled again after as much more.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Mirrors {
    /// Spares too.
    pub links: Vec<Link>,
    /// What the swaps work towards, and what the config says.
    pub wanted: MirrorLists,
    pub config: MirrorLists,
    /// A log has said who votes.
    pub has_list: bool,
    /// As the log last recorded it.
    pub roster: Roster,
    pub has_standbys: bool,
    /// Only with standbys. A lone process that is started again elsewhere is meant to replace the old one.
    pub run: Option<Run>,
    /// The data folder's part in commits: it is a member, is leaving, or has left.
    pub folder: Seat,
    /// The operator has said that no disk went back. That ends with the poll, or when a mirror reports on a new connection.
    pub is_vouched: bool,
    /// None until enough mirrors have said which epochs are taken.
    pub epoch: Option<Epoch>,
    /// The journal's time. None until this run has chosen its log.
    pub clock: Option<Clock>,
    /// Enough mirrors were witnesses when it did, so the log cannot have gone back.
    pub is_witnessed: bool,
    /// Or the operator had vouched for it.
    pub was_vouched: bool,
    /// The books that this run restored had some, and its config has none.
    pub has_lost_standbys: bool,
    pub serves: bool,
    /// This run cannot commit, and a standby could. So it falls silent, to be replaced.
    pub gives_way: bool,
    gateway: Option<GatewayLink>,
    pub token: u64,
    /// Since when a start or a poll has waited, and when it asks again.
    wait: Option<(Time, Time)>,
    /// Until their `Down`, those that this end has closed too.
    conns: Vec<Conn>,
}

struct GatewayLink {
    key: PublicKey,
    conn: Option<Conn>,
    /// That of each connection is derived from it.
    secret: Secret,
}

/// A voter's part in commits. Its layout is a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seat {
    #[default]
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

/// What a mirror is wanted as.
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
    /// It has made no progress since it refused a write, on any connection.
    pub has_refused: bool,
    /// When it is given up, unless it recovers. Like the next, it outlasts a connection.
    pub lost_at: Option<Time>,
    /// The length of its archive, at the last look.
    pub archived: u64,
    /// The end of the furthest log that it has reported, on any connection.
    furthest: Option<(Epoch, u64)>,
}

impl Link {
    pub fn new(endpoint: Endpoint, seat: Seat) -> Self {
        Self {
            endpoint,
            connection: None,
            seat,
            listing: None,
            has_just_joined: false,
            has_refused: false,
            lost_at: None,
            archived: 0,
            furthest: None,
        }
    }

    /// A mirror that is put back with its memory still calls itself a witness. It is none while it lacks what it had.
    fn note_log(&mut self) {
        let Some(report) = self.connection.as_mut().and_then(|to| to.report.as_mut()) else { return };
        let end = report.durable.log.map(Mark::end);
        report.condition.is_witness &= end >= self.furthest;
        self.furthest = self.furthest.max(end);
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

    pub fn gateway_key(&self) -> Option<PublicKey> {
        Some(self.gateway.as_ref()?.key)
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
                let had_report = self.link_on(conn).is_some_and(|link| link.report().is_some());
                if let Some(link) = self.link_on(conn)
                    && let Some(Err(error)) =
                        link.connection.as_mut().map(|to| to.on_frame(now, epoch, frame))
                {
                    tracing::warn!(mirror = %link.endpoint.key, %error, "closed the connection to a mirror");
                    link.close(net);
                }
                self.is_vouched &=
                    had_report || self.link_on(conn).is_none_or(|link| link.report().is_none());
                self.link_on(conn).into_iter().for_each(Link::note_log);
                self.apply_cuts();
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
            Some(link) => {
                link.connection = Some(Connection::new(now, conn, key, self.token, self.run));
                self.end_polls();
            }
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

    /// What the parcels on this connection are to be tagged with, if there is a gateway.
    pub fn parcel_secret(&self, epoch: Epoch, conn: Conn) -> Option<Secret> {
        // No run has a connection's number twice, so no earlier acknowledgement passes for a new one.
        Some(hmac(&self.gateway.as_ref()?.secret, &encode(&(epoch, conn.0))))
    }

    /// Returns a token. A report that carries it, or a later one, was made after this call.
    pub fn ask_again(&mut self) -> u64 {
        self.token += 1;
        let token = self.token;
        self.connections().for_each(|connection| connection.ask(token));
        token
    }

    fn sends_heartbeats(&self) -> bool {
        self.has_standbys && self.serves && !self.gives_way
    }

    /// Sends what is queued, and deals with silence.
    pub fn end_round(&mut self, now: Time, net: &mut dyn Network, is_starting: bool) {
        self.repeat_question(now, is_starting || self.polls().next().is_some());
        for link in &mut self.links {
            let Some(connection) = &mut link.connection else { continue };
            if now >= patience_ends(connection) {
                if connection.prodded_at.replace(now).is_some() {
                    tracing::warn!(mirror = %link.endpoint.key, "a mirror is silent");
                    link.close(net);
                    continue;
                }
                connection.ask(self.token);
            }
        }
        self.send(now, net);
        self.beat(now, net);
    }

    /// A mirror may lose power between a request and its answer. Only a write shows that its connection is gone.
    fn repeat_question(&mut self, now: Time, waits: bool) {
        self.wait = waits.then(|| self.wait.unwrap_or((now, now + HEARTBEAT)));
        if let Some((since, _)) = self.wait.filter(|(_, asks_at)| now >= *asks_at) {
            self.wait = Some((since, now + HEARTBEAT.max(redial_pause(now.since(since)))));
            let token = self.token;
            self.connections().for_each(|to| to.ask(token));
        }
    }

    /// Sends a heartbeat to each mirror that has had nothing else lately. Some go early, so that one round does for all.
    pub fn beat(&mut self, now: Time, net: &mut dyn Network) {
        let is_due = |to: &Connection, within| heartbeat_due(to).is_some_and(|due| due <= now + within);
        if self.sends_heartbeats() && self.connections().any(|to| is_due(to, HEARTBEAT / 4)) {
            let gateway = self.gateway().zip(self.clock);
            self.connections()
                .filter(|to| is_due(to, HEARTBEAT * 3 / 4))
                .for_each(|to| to.beat(now, net, gateway));
        }
    }

    pub fn send(&mut self, now: Time, net: &mut dyn Network) {
        let clock = self.clock;
        for connection in self.connections() {
            clock.into_iter().for_each(|clock| connection.tell_time(now, clock));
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
            let question = self.wait.map(|(_, asks_at)| asks_at);
            [Some(patience_ends(connection)), connection.channel.deadline(), heartbeat, question]
        }))
    }
}

fn patience_ends(connection: &Connection) -> Time {
    connection.quiet_since.max(connection.prodded_at.unwrap_or_default()) + PATIENCE
}

fn heartbeat_due(connection: &Connection) -> Option<Time> {
    connection.granted().map(|_| connection.beat_at.map_or(Time(0), |at| at + HEARTBEAT))
}
