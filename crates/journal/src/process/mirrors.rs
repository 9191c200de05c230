//! A process's connections to its mirrors: claiming the epoch at each, and noticing a fence or a silence.

use std::time::Duration;

use tallow_wire::{Conn, Endpoint, NetEvent, Network, PublicKey, Time, earliest};

use super::pace::Pace;
use crate::channel::Channel;
use crate::failure::Failure;
use crate::log::{Epoch, Mark};
use crate::protocol::{Reply, Report, Request};
use crate::store::Summary;

/// A mirror is asked for a report after this much silence, and dialled again after as much more.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Mirrors {
    pub links: Vec<Link>,
    /// None until enough mirrors have said which epochs are taken.
    pub epoch: Option<Epoch>,
    /// Set once this run has chosen its log. See [`Standing::Doubted`].
    pub committed_to_log: bool,
    token: u64,
    /// Until their `Down`, those that this end has closed too.
    conns: Vec<Conn>,
}

pub struct Link {
    pub endpoint: Endpoint,
    pub session: Option<Session>,
}

/// One connection. Nothing is remembered from the last, since the mirror may have lost its disk in between.
pub struct Session {
    pub channel: Channel,
    pub report: Option<Report>,
    /// How far the log and the archive will reach once all that was sent is durable.
    pub log_sent: Option<Mark>,
    pub archive_sent: u64,
    pub pace: Pace,
    /// The answer to a read, until it is taken.
    read: Option<Reply<'static>>,
    reading: bool,
    standing: Standing,
    quiet_since: Time,
    prodded: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Unclaimed,
    /// The mirror is new, or has forgotten this epoch, and so may have forgotten a later one. It is not used until
    /// every other mirror has answered this token. Otherwise a fenced twin could refill it, and commit again.
    Doubted(u64),
    Claimed,
    Granted,
}

impl Session {
    /// What is durable at a mirror that has granted this run's epoch.
    pub fn granted(&self) -> Option<Summary> {
        self.report.filter(|_| self.standing == Standing::Granted).map(|report| report.durable)
    }

    /// Takes the answer to the last read if it has come, and otherwise makes sure that one is on its way.
    pub fn read(&mut self, request: Request<'_>) -> Option<Reply<'static>> {
        if self.read.is_none() && !self.reading {
            self.reading = true;
            self.channel.queue(&request);
        }
        self.read.take()
    }

    fn on_report(&mut self, report: Report, epoch: Option<Epoch>) {
        self.report = Some(report);
        if self.standing == Standing::Claimed && Some(report.durable.promised) == epoch {
            self.standing = Standing::Granted;
            (self.log_sent, self.archive_sent) = (report.durable.log, report.durable.archived);
            // It may lack batches from before this connection.
            self.pace.fall_behind(Time(0), 0);
        }
    }
}

impl Link {
    pub fn granted(&self) -> Option<Summary> {
        self.session.as_ref()?.granted()
    }

    pub fn report(&self) -> Option<Report> {
        self.session.as_ref()?.report
    }

    fn close(&mut self, net: &mut dyn Network) {
        if let Some(session) = self.session.take() {
            net.close(session.channel.conn);
        }
    }
}

impl Mirrors {
    /// Keeps the connection to each mirror that stays.
    pub fn set(&mut self, net: &mut dyn Network, endpoints: &[Endpoint]) -> Result<(), Failure> {
        let repeats =
            |(index, one): (usize, &Endpoint)| endpoints[..index].iter().any(|two| two.key == one.key);
        if !matches!(endpoints.len(), 0 | 2 | 3) || endpoints.iter().enumerate().any(repeats) {
            return Err(Failure::MirrorCount);
        }
        let mut old = std::mem::take(&mut self.links);
        for endpoint in endpoints {
            let kept = old.extract_if(.., |link| link.endpoint.key == endpoint.key).next();
            self.links.push(Link { endpoint: endpoint.clone(), session: kept.and_then(|link| link.session) });
            net.keep(endpoint);
        }
        for mut link in old {
            net.forget(link.endpoint.key);
            link.close(net);
        }
        Ok(())
    }

    /// Returns false if the event is not about a mirror.
    pub fn on_net(&mut self, now: Time, net: &mut dyn Network, event: NetEvent<'_>) -> bool {
        match event {
            NetEvent::Up(conn, key) => return self.on_up(now, net, conn, key).is_some(),
            NetEvent::Down(conn) | NetEvent::Frame(conn, _) if !self.conns.contains(&conn) => return false,
            NetEvent::Down(conn) => {
                self.conns.retain(|other| *other != conn);
                self.link_on(conn).and_then(|link| link.session.take());
            }
            NetEvent::Frame(conn, frame) => {
                let epoch = self.epoch;
                if let Some(link) = self.link_on(conn) {
                    on_frame(link, now, net, epoch, frame);
                }
            }
        }
        true
    }

    fn link_on(&mut self, conn: Conn) -> Option<&mut Link> {
        self.links.iter_mut().find(|link| link.session.as_ref().is_some_and(|on| on.channel.conn == conn))
    }

    fn on_up(&mut self, now: Time, net: &mut dyn Network, conn: Conn, key: PublicKey) -> Option<()> {
        let link = self.links.iter_mut().find(|link| link.endpoint.key == key)?;
        self.conns.push(conn);
        net.expedite(conn);
        let mut channel = Channel::new(conn);
        channel.queue(&Request::Ask { token: self.token });
        link.session = Some(Session {
            channel,
            report: None,
            read: None,
            reading: false,
            log_sent: None,
            archive_sent: 0,
            pace: Pace::default(),
            standing: Standing::Unclaimed,
            quiet_since: now,
            prodded: false,
        });
        Some(())
    }

    pub fn exist(&self) -> bool {
        !self.links.is_empty()
    }

    pub fn sessions(&mut self) -> impl Iterator<Item = &mut Session> {
        self.links.iter_mut().filter_map(|link| link.session.as_mut())
    }

    /// Claims the epoch at each mirror that has reported, once that is safe.
    pub fn claim(&mut self) -> Result<(), Failure> {
        let Some(epoch) = self.epoch else { return Ok(()) };
        for index in 0..self.links.len() {
            let link = &self.links[index];
            let (Some(session), Some(report)) = (&link.session, link.report()) else { continue };
            if report.claimed > epoch {
                return Err(Failure::Fenced(link.endpoint.key));
            }
            let standing = match session.standing {
                Standing::Unclaimed if self.committed_to_log && report.claimed < epoch => self.doubt(),
                Standing::Unclaimed => Standing::Claimed,
                Standing::Doubted(token) if self.all_answered(token) => Standing::Claimed,
                _ => continue,
            };
            if let Some(session) = &mut self.links[index].session {
                session.standing = standing;
                if standing == Standing::Claimed {
                    session.channel.queue(&Request::Claim(epoch));
                }
            }
        }
        Ok(())
    }

    fn doubt(&mut self) -> Standing {
        self.token += 1;
        let token = self.token;
        self.sessions().for_each(|session| session.channel.queue(&Request::Ask { token }));
        Standing::Doubted(token)
    }

    fn all_answered(&self, token: u64) -> bool {
        let current = |report: Report| report.token >= token && Some(report.claimed) <= self.epoch;
        self.links.iter().all(|link| link.report().is_some_and(current))
    }

    /// Sends what is queued, and deals with silence.
    pub fn end_round(&mut self, now: Time, net: &mut dyn Network) {
        for link in &mut self.links {
            let Some(session) = &mut link.session else { continue };
            if now >= session.quiet_since + PATIENCE {
                if session.prodded {
                    tracing::warn!(mirror = %link.endpoint.key, "a mirror is silent");
                    link.close(net);
                    continue;
                }
                session.channel.queue(&Request::Ask { token: self.token });
                (session.quiet_since, session.prodded) = (now, true);
            }
        }
        self.send(now, net);
    }

    pub fn send(&mut self, now: Time, net: &mut dyn Network) {
        for session in self.sessions() {
            let backlog = session.channel.backlog();
            session.channel.send(now, net);
            if (1..backlog).contains(&session.channel.backlog()) {
                // A mirror that is taking in a long message cannot answer yet.
                session.quiet_since = now;
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let sessions = self.links.iter().filter_map(|link| link.session.as_ref());
        earliest(
            sessions.flat_map(|session| [Some(session.quiet_since + PATIENCE), session.channel.deadline()]),
        )
    }
}

fn on_frame(link: &mut Link, now: Time, net: &mut dyn Network, epoch: Option<Epoch>, frame: &[u8]) {
    let Some(session) = &mut link.session else { return };
    (session.quiet_since, session.prodded) = (now, false);
    match session.channel.receive(frame) {
        Ok(None) => {}
        Ok(Some(Reply::Report(report))) => session.on_report(report, epoch),
        Ok(Some(read)) => (session.read, session.reading) = (session.reading.then_some(read), false),
        Err(error) => {
            tracing::warn!(mirror = %link.endpoint.key, %error, "closed the connection to a mirror");
            link.close(net);
        }
    }
}
