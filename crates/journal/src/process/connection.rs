//! One connection to a mirror. Nothing is remembered from the last, since the mirror may have lost its disk in between.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tallow_wire::{Conn, Malformed, Network, PublicKey, Time, earliest};

use super::detour::{self, Detour};
use super::forks::Vetting;
use super::pace::{Backlog, Pace};
use super::roster::{Cut, cut_for};
use crate::channel::Channel;
use crate::clock::{Clock, LOST_TIME};
use crate::epoch::Epoch;
use crate::log::{Log, Mark, Tail};
use crate::parcel::Parcel;
use crate::protocol::{Condition, Features, Reply, Report, Request, Run, Word};
use crate::store::Summary;

/// The longest reply is one batch.
const MAX_REPLY_BYTES: usize = u32::MAX as usize;
/// Often enough to mend the drift of a mirror's clock.
const TELLS_TIME_EVERY: Duration = Duration::from_secs(1);

pub struct Connection {
    pub mirror: PublicKey,
    pub channel: Channel,
    pub report: Option<Report>,
    /// The mirror's count of the journal's time, as of that report.
    pub clock: Option<Clock>,
    /// Reports with this token show the count that this run has set.
    clock_set_by: Option<u64>,
    told_time_at: Time,
    /// How far the log will reach once all that was sent is durable.
    pub log_sent: Option<Mark>,
    /// It is sent the end of the log even if it lacks nothing, which makes it a witness.
    needs_tail: bool,
    /// Where its archive is to be cut off before it is given the log.
    cut: Option<u64>,
    /// The token of the last test write.
    trial: u64,
    pub detour: Option<Detour>,
    pub pace: Pace,
    pub backlog: Backlog,
    /// Why the mirror takes no more writes. It still serves reads.
    pub refusal: Option<String>,
    /// The groups from which the mirror's archive is to be written again.
    pub damaged: BTreeSet<u64>,
    /// A [`Request::SyncArchive`] has yet to be answered.
    pub awaits_sync: bool,
    /// The pieces of the log that have come and are not yet taken, each with whether it is the last.
    pub log_pieces: VecDeque<(Option<Tail<'static>>, bool)>,
    /// By offset, each with its answer once that has come.
    archive_reads: BTreeMap<u64, Option<Vec<u8>>>,
    /// What other instances have said in this round.
    pub words: Vec<Word>,
    pub twin: Option<Run>,
    pub standing: Standing,
    pub vetting: Vetting,
    pub heard_at: Time,
    pub quiet_since: Time,
    pub prodded_at: Option<Time>,
    /// When something last went out. None until a claim's first heartbeat, which tells the mirror to expect more.
    pub beat_at: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Standing {
    Unclaimed,
    /// A standby's, which only reads.
    Following,
    /// The mirror is no witness, and so may have forgotten a later epoch. It is not used until the poll with this token
    /// has passed. Otherwise a fenced run could refill it, and commit again.
    Doubted(u64),
    Claimed,
    Granted,
}

impl Connection {
    pub fn new(now: Time, conn: Conn, mirror: PublicKey, token: u64, run: Option<Run>) -> Self {
        let mut connection = Self {
            mirror,
            channel: Channel::new(conn),
            report: None,
            clock: None,
            clock_set_by: None,
            told_time_at: now,
            log_sent: None,
            needs_tail: false,
            cut: None,
            trial: 0,
            detour: None,
            pace: Pace::default(),
            backlog: Backlog::default(),
            refusal: None,
            damaged: BTreeSet::new(),
            awaits_sync: false,
            log_pieces: VecDeque::new(),
            archive_reads: BTreeMap::new(),
            words: Vec::new(),
            twin: None,
            standing: Standing::Unclaimed,
            vetting: Vetting::Due,
            heard_at: now,
            quiet_since: now,
            prodded_at: None,
            beat_at: None,
        };
        connection.ask(token);
        run.into_iter().for_each(|run| connection.channel.queue(&Request::Introduce(run)));
        connection.channel.queue(&Request::Ping(now));
        connection
    }

    pub fn conn(&self) -> Conn {
        self.channel.conn
    }

    pub fn ask(&mut self, token: u64) {
        self.channel.queue(&Request::Ask { token, features: Features::OWN });
    }

    pub fn try_disk(&mut self, token: u64, log_bytes: u64) {
        if std::mem::replace(&mut self.trial, token) != token {
            self.channel.queue(&Request::TryDisk { token, log_bytes });
        }
    }

    /// Keeps abandoned history from being read, or counted as held.
    pub fn discount_abandoned(&mut self, cuts: &[Cut]) {
        let Some(report) = &mut self.report else { return };
        let Some(end) = cut_for(cuts, report.durable) else { return };
        (report.durable.archived, self.cut) = (end, Some(end));
    }

    pub fn says_it_is_witness(&self) -> bool {
        self.report.is_some_and(|report| report.condition.is_witness)
    }

    pub fn claim(&mut self, epoch: Epoch) {
        (self.standing, self.needs_tail, self.clock_set_by) = (Standing::Claimed, true, None);
        self.beat_at = None;
        self.channel.queue(&Request::Claim(epoch));
    }

    /// Only for a mirror that this run may write to. `token` is about to be asked.
    pub fn set_clock(&mut self, time: Time, token: u64) {
        self.clock_set_by = Some(token);
        self.channel.queue(&Request::Clock { time, follows_poll: true });
    }

    pub fn awaits_clock(&self) -> bool {
        matches!(self.standing, Standing::Claimed | Standing::Granted) && self.clock_set_by.is_none()
    }

    pub fn has_lost_time(&self, clock: Clock) -> bool {
        let is_set = self.clock_set_by.zip(self.report).is_some_and(|(token, report)| report.token >= token);
        is_set && self.clock.is_some_and(|its| its.gap_to(clock) >= LOST_TIME)
    }

    /// It goes with other messages, and so wakes no mirror.
    pub fn tell_time(&mut self, now: Time, clock: Clock) {
        if now >= self.told_time_at + TELLS_TIME_EVERY
            && self.channel.backlog() > 0
            && self.granted().is_some()
        {
            self.told_time_at = now;
            self.channel.queue(&Request::Clock { time: clock.read(now), follows_poll: false });
        }
    }

    /// What is durable at a mirror that has granted this run's epoch.
    pub fn granted(&self) -> Option<Summary> {
        self.report.filter(|_| self.standing == Standing::Granted).map(|report| report.durable)
    }

    /// The same, or at one that a standby follows.
    pub fn readable(&self) -> Option<Summary> {
        let is_readable = matches!(self.standing, Standing::Granted | Standing::Following);
        self.report.filter(|_| is_readable).map(|report| report.durable)
    }

    /// Since when it has owed a promise, a write or a report, and shown no sign of life.
    pub fn unanswered_since(&self) -> Option<Time> {
        let asked_at = match self.granted() {
            Some(_) => earliest([self.pace.waiting_since, self.prodded_at])?,
            None => self.quiet_since,
        };
        Some(asked_at.max(self.quiet_since))
    }

    pub fn takes_writes(&self) -> bool {
        self.granted().is_some() && self.vetting == Vetting::Done && self.refusal.is_none()
    }

    pub fn is_writable(&self) -> bool {
        self.takes_writes() && !self.channel.is_blocked()
    }

    pub fn is_caught_up(&self, now: Time) -> bool {
        self.takes_writes() && self.damaged.is_empty() && self.backlog.is_short(now)
    }

    /// Sends new batches through the gateway if it can take them, and otherwise on the connection.
    pub fn send_batches(&mut self, now: Time, net: &mut dyn Network, gateway: Option<Conn>, log: &Log) {
        if self.has_been_sent(log) {
            return self.pace.caught_up();
        }
        if let (Some(gateway), Some(marks)) = (gateway, self.durable_log().zip(self.log_sent))
            && !self.needs_tail
            && let Some(detour) = &mut self.detour
            && detour.carry(now, net, (gateway, self.mirror), log, marks)
        {
            self.beat_at = self.beat_at.and(Some(now));
            self.note_sent(now, log);
        } else {
            self.send_log(now, log);
        }
    }

    /// A gateway makes one write of all its machine's heartbeats. The first goes on the connection, and so do those to a
    /// far mirror, whose [`Reply::Unheard`] could come too late.
    pub fn beat(&mut self, now: Time, net: &mut dyn Network, gateway: Option<(Conn, Clock)>) {
        let may_be_carried =
            self.beat_at.replace(now).is_some() && self.pace.distance().is_zero() && self.report.is_some();
        if let Some(((gateway, clock), log)) = gateway.zip(self.durable_log()).filter(|_| may_be_carried)
            && let Some(detour) = &mut self.detour
            && detour.carry_heartbeat((now, clock.read(now)), net, (gateway, self.mirror), log.tip)
        {
            return;
        }
        self.channel.queue(&Request::Heartbeat);
        self.channel.send(now, net);
    }

    /// What is queued after this finds the whole log at the mirror.
    pub fn send_log(&mut self, now: Time, log: &Log) {
        let durable_tip = self.durable_log().map_or(0, |durable| durable.tip);
        if let Some(tip) = self.detour.as_mut().and_then(|detour| detour.hand_back(durable_tip)) {
            self.log_sent = self.log_sent.map(|sent| Mark { tip, ..sent });
        }
        if self.has_been_sent(log) {
            return self.pace.caught_up();
        }
        if let Some(end) = self.cut.filter(|_| self.log_sent.is_none_or(|sent| sent.epoch != log.epoch)) {
            self.channel.queue(&Request::CutArchive { end });
        }
        self.channel.queue(&Request::Extend(log.tail(self.log_sent)));
        self.needs_tail = false;
        self.note_sent(now, log);
    }

    fn has_been_sent(&self, log: &Log) -> bool {
        self.log_sent == Some(log.mark()) && !self.needs_tail
    }

    fn note_sent(&mut self, now: Time, log: &Log) {
        if self.pace.wants_ping(now) {
            self.channel.queue(&Request::Ping(now));
        }
        self.log_sent = Some(log.mark());
        self.pace.wrote(now);
    }

    fn durable_log(&self) -> Option<Mark> {
        self.granted()?.log
    }

    /// When to give up on what the gateway was given.
    pub fn detour_deadline(&self, gateway: Option<Conn>) -> Option<Time> {
        self.detour.as_ref().filter(|detour| detour.has_carried_last() && self.takes_writes())?;
        let at = self.pace.late_at()? + detour::PATIENCE;
        Some(if gateway.is_some() { at } else { Time(0) })
    }

    pub fn leave_detour(&mut self, now: Time, log: &Log) {
        self.detour.iter_mut().for_each(Detour::close);
        self.send_log(now, log);
    }

    pub fn on_parcel(&mut self, epoch: Option<Epoch>, parcel: Parcel<'_>) {
        self.detour.iter_mut().for_each(|detour| detour.receive(parcel));
        self.count_acknowledged(epoch);
    }

    /// An acknowledgement may overtake an earlier report.
    fn count_acknowledged(&mut self, epoch: Option<Epoch>) {
        if let (Some(detour), Some(report)) = (&self.detour, &mut self.report)
            && let Some(log) = report.durable.log.as_mut().filter(|log| Some(log.epoch) == epoch)
        {
            log.tip = log.tip.max(detour.acknowledged);
        }
    }

    /// Asks for the piece of the archive at `offset`, unless it has been asked for.
    pub fn prefetch_archive(&mut self, offset: u64) {
        self.archive_reads.entry(offset).or_insert_with(|| {
            self.channel.queue(&Request::ReadArchive { offset });
            None
        });
    }

    /// Takes that piece if it has come, and otherwise makes sure that it is on its way.
    pub fn read_archive(&mut self, offset: u64) -> Option<Vec<u8>> {
        self.prefetch_archive(offset);
        self.archive_reads.extract_if(offset..=offset, |_, bytes| bytes.is_some()).next()?.1
    }

    pub fn cancel_archive_reads(&mut self) {
        self.archive_reads.clear();
    }

    pub fn on_frame(&mut self, now: Time, epoch: Option<Epoch>, frame: &[u8]) -> Result<(), Malformed> {
        (self.heard_at, self.quiet_since, self.prodded_at) = (now, now, None);
        match self.channel.receive(frame, |length| length <= MAX_REPLY_BYTES)? {
            None | Some(Reply::Unknown) => {}
            Some(Reply::Bare | Reply::Checkup) => return Err(Features::too_old()),
            Some(Reply::Timed(report, condition, time, machine)) => {
                report.features.check()?;
                self.clock = time.map(|time| Clock::set(time, now));
                self.on_report(Report { condition: Condition { machine, ..condition }, ..report }, epoch)
            }
            Some(Reply::Log { tail, is_last }) => self.log_pieces.push_back((tail, is_last)),
            Some(Reply::Archive { offset, bytes }) => {
                self.archive_reads.entry(offset).and_modify(|read| *read = Some(bytes.into_vec()));
            }
            Some(Reply::Damaged { group }) => self.note_damage(group),
            Some(Reply::ArchiveSynced) => self.awaits_sync = false,
            Some(Reply::SlowSyncs(time)) => self.pace.sync_time = time,
            Some(Reply::Twin(other)) => self.twin = Some(other),
            Some(Reply::Told(word)) => self.words.push(word),
            Some(Reply::Pong(sent_at)) => self.pace.measured(now.since(sent_at)),
            Some(Reply::Unheard) => {
                self.detour.iter_mut().for_each(Detour::doubt);
                self.beat_at = None;
            }
            Some(Reply::Refused { cause }) => {
                tracing::error!(mirror = %self.mirror, ?cause, "a mirror refuses this journal's writes");
                self.refusal = Some(cause);
            }
        }
        Ok(())
    }

    pub fn note_damage(&mut self, group: u64) {
        if self.damaged.insert(group) {
            tracing::warn!(mirror = %self.mirror, offset = group, "a mirror's archive is damaged");
        }
    }

    fn on_report(&mut self, report: Report, epoch: Option<Epoch>) {
        self.report = Some(report);
        self.count_acknowledged(epoch);
        if self.standing == Standing::Claimed && Some(report.durable.promised) == epoch {
            (self.standing, self.log_sent) = (Standing::Granted, report.durable.log);
            // It may lack batches from before this connection.
            self.pace.fall_behind(Time(0), 0);
        }
    }
}
