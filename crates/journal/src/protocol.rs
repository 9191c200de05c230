//! What a process and its mirror say to each other. The process's key names the journal.
//!
//! To grow it, add a variant before `Unknown` and leave the others as they are. An older program ignores it, so one
//! that needs an answer also takes a bit of [`Features`], and is sent only to a program that has named that bit.

use std::borrow::Cow;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_bytes::ByteBuf;
use tallow_wire::{Malformed, Time, WallTime};

use crate::epoch::Epoch;
use crate::log::{Mark, Tail};
use crate::parcel::Secret;
use crate::seal::LEAST_SEALED_BYTES;
use crate::store::Summary;
use crate::watch::Spell;

/// Archives and logs are read in pieces of this size, so that no commit queues behind one for long.
pub const PIECE_BYTES: u64 = 256 << 10;
/// The same for a piece of the archive that a mirror takes from its own log.
pub const COPIED_PIECE_BYTES: u64 = 2 << 20;
/// How much of an archive may be on its way to or from one mirror. It fills 600 Mbit/s at a round trip of 200 ms.
pub const MAX_WINDOW_BYTES: u64 = 16 << 20;

/// Of one message. No real batch is that short, and in memory each takes many times what it took to send.
const MAX_SHORT_BATCHES: usize = 1 << 17;

/// A primary that has standbys sends each mirror something at least this often.
pub const HEARTBEAT: Duration = Duration::from_millis(200);
/// How often a standby asks each mirror how far the archive has got.
pub const STANDBY_POLL: Duration = Duration::from_secs(2);
/// A standby counts as ready for this long after it last showed so.
pub const STANDBY_SILENCE: Duration = Duration::from_secs(4);

/// What a program understands beyond the first messages of this version.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Features(u64);

impl Features {
    /// Checkups, clocks, heartbeats in parcels, and floors of the archive.
    pub const OWN: Self = Self(1 | 1 << 1 | 1 << 2 | 1 << 5);

    /// Fails for a program that is too old to talk to.
    pub fn check(self) -> Result<(), Malformed> {
        let is_current = self.0 & Self::OWN.0 == Self::OWN.0;
        is_current.then_some(()).ok_or_else(Self::too_old)
    }

    pub fn too_old() -> Malformed {
        Malformed("it runs a release before 0.5, and must upgrade".into())
    }
}

/// The same for all processes of one machine, until that restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineId(pub u64);

/// Tells apart the processes that have had one instance number. The earlier is the less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    pub began: WallTime,
    pub entropy: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request<'a> {
    /// Asks for a [`Report`] that carries this token. A connection begins with one.
    Ask {
        token: u64,
        features: Features,
    },
    /// Fences all earlier epochs. A write on this connection counts only while it is the latest.
    Claim(Epoch),
    Extend(#[serde(deserialize_with = "SentTail::deserialize")] Tail<'a>),
    /// Extends the archive, or repairs a part of it.
    WriteArchive {
        offset: u64,
        source: Source,
    },
    /// Asks for all that a copy at this mark lacks. Like the other reads it needs no claim, and so fences nothing.
    ReadLog(Option<Mark>),
    ReadArchive {
        offset: u64,
    },
    CheckArchive(Check),
    Ping(Time),
    /// From a primary that has standbys, when it has nothing else to send. It is not answered.
    Heartbeat,
    /// From a standby, at each poll. It is answered with a [`Report`].
    StandBy {
        is_warm: bool,
    },
    /// While this connection lasts, [parcels](crate::parcel) with this secret count as sent on it.
    AcceptParcels(Secret),
    /// Asks for a write that changes nothing. Once it is durable, the [`Condition`] carries this token.
    TryDisk {
        token: u64,
        /// Of the log that a start would bring, for [`Condition::lacks_room`].
        log_bytes: u64,
    },
    /// Gives up what the archive has beyond this length.
    CutArchive {
        end: u64,
    },
    /// These two are no longer sent, and keep their numbers.
    StandbysWord,
    WriteOff,
    /// The [journal's time](crate::clock). It sets the mirror's count after a poll, and otherwise only mends drift.
    Clock {
        time: Time,
        follows_poll: bool,
    },
    /// For the journal's other instances.
    Tell(Word),
    /// Gives up the archive before this offset. One that is shorter goes on from there.
    DropArchive {
        floor: u64,
    },
    /// Asks for [`Reply::ArchiveSynced`]. A write within the archive changes no [`Report`].
    SyncArchive,
    /// From one of several instances, on each connection.
    Introduce(Run),
    #[serde(other)]
    Unknown,
}

/// What instances say to each other. It decides when a primary steps down, and never what is safe.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Word {
    /// Asks each standby to watch its own machine. The journal has lately moved so many times for that reason.
    Starved {
        moves: u8,
    },
    Watched {
        instance: u8,
        spell: Spell,
    },
}

/// A [`Tail`] as it is read from a client.
#[derive(Deserialize)]
#[serde(remote = "Tail")]
struct SentTail<'a> {
    epoch: Epoch,
    mirrored: bool,
    base: u64,
    after: u64,
    #[serde(deserialize_with = "sent_batches")]
    batches: Cow<'a, [Bytes]>,
}

fn sent_batches<'de, 'a, D: Deserializer<'de>>(deserializer: D) -> Result<Cow<'a, [Bytes]>, D::Error> {
    struct SentBatches;

    impl<'de> Visitor<'de> for SentBatches {
        type Value = Vec<Bytes>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("batches")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut sent: A) -> Result<Vec<Bytes>, A::Error> {
            let (mut batches, mut short) = (Vec::new(), 0);
            while let Some(batch) = sent.next_element::<Bytes>()? {
                short += usize::from(batch.len() < LEAST_SEALED_BYTES);
                if short > MAX_SHORT_BATCHES {
                    return Err(A::Error::custom("too many short batches"));
                }
                batches.push(batch);
            }
            Ok(batches)
        }
    }

    deserializer.deserialize_seq(SentBatches).map(Cow::Owned)
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Source {
    Bytes(ByteBuf),
    /// Bytes that the mirror has already: see [`Batches::read_groups`](crate::batches::Batches::read_groups).
    Groups {
        skip: usize,
        length: usize,
    },
}

/// The CRC-32 of up to [`PIECE_BYTES`] of a sound archive. It is answered only if the mirror's differ.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Check {
    pub offset: u64,
    pub length: u64,
    pub checksum: u32,
    /// Where a repair is to begin.
    pub group: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply<'a> {
    /// The report of a mirror that is too old to talk to. So is a `Checkup`.
    Bare,
    /// One of the pieces that answer a [`Request::ReadLog`]. If the log moves on meanwhile, they may start again.
    Log {
        tail: Option<Tail<'a>>,
        is_last: bool,
    },
    /// Short or empty where the archive ends, or cannot be read.
    Archive {
        offset: u64,
        bytes: ByteBuf,
    },
    Damaged {
        group: u64,
    },
    Pong(Time),
    /// The mirror takes no more writes on this connection, and closes it once it could.
    Refused {
        cause: String,
    },
    Checkup,
    /// A report, with the mirror's count of the journal's time.
    Timed(Report, Condition, Option<Time>, Option<MachineId>),
    /// Half of the silence that would unseat this primary has passed, so its gateway may be losing its heartbeats.
    Unheard,
    /// How long the mirror's syncs take, or zero once they are quick again. It comes before the news of one.
    SlowSyncs(Duration),
    /// What another instance has said in a [`Request::Tell`].
    Told(Word),
    /// All that was written before the [`Request::SyncArchive`] is durable.
    ArchiveSynced,
    /// That run has had this instance number in between two of the client's connections.
    Twin(Run),
    #[serde(other)]
    Unknown,
}

/// What a mirror has heard of a journal's processes. It decides when a standby starts, and never what is safe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presence {
    /// The run that has the latest epoch is gone or silent.
    pub is_vacant: bool,
    /// It is connected, and has finished its start.
    pub is_served: bool,
    /// Those that are heard from, and hold nearly all of the history.
    pub warm_standbys: u8,
    /// The log would take too long to fetch and replay at a takeover, so standbys replay it ahead.
    pub is_long: bool,
}

/// How far a mirror's word and its disk can be relied on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Condition {
    /// A primary has brought its log up to date since it started. A log is read from disk only at a start, so until
    /// then it may be damaged or old without anyone's knowing.
    pub is_witness: bool,
    /// From the last [`Request::TryDisk`] that has ended.
    pub tried: u64,
    /// It refuses the primary's writes.
    pub is_full: bool,
    /// It would refuse the log that the last [`Request::TryDisk`] named.
    pub lacks_room: bool,
    #[serde(skip)]
    pub machine: Option<MachineId>,
}

/// Sent when asked, when the [`Presence`] changes, and to a writer whenever more is durable.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    /// From the last [`Request::Ask`].
    pub token: u64,
    /// The latest epoch claimed, durable yet or not.
    pub claimed: Epoch,
    pub durable: Summary,
    pub features: Features,
    pub presence: Presence,
    #[serde(skip)]
    pub condition: Condition,
}
