//! The connectors: what they do with a packet, and the faults that strike while they have it.

use std::time::Duration;

use anyhow::Result;
use futures_util::StreamExt;
use futures_util::future::{join_all, join3};
use tallow_engine::frame::BundleId;
use tallow_engine::{Change, Gateway, LONGEST_EXPIRY, Output, Request};
use tallow_ilp::{Answer, Code, Prepare, Reject};
use tallow_money::Name;
use tallow_wire::WallTime;

use super::outsiders::{Receiver, UNREADABLE, take_plain};
use super::{Edge, Given};
use crate::plan::Process;
use crate::scenario::{Disk, Fault};

pub(super) const LATE_BOOKING: Duration = Duration::from_secs(4);
const OUTAGES_MS: [u64; 12] =
    [1, 100, 1_000, 3_000, 6_000, 9_000, 13_500, 14_500, 17_000, 45_000, 70_000, 120_000];

impl Edge<'_> {
    pub(super) async fn serve(&self) -> Result<()> {
        let take = async |output| match output {
            Output::Deliver { id, account, prepare } if self.connectors.contains(&account) => {
                // Faults that strike together, and near a packet, find the most.
                let (odds, mut strikes) = (if prepare.amount > 0 { 3 } else { 1 }, Vec::new());
                while self.strikes.get() > 0 && self.stage.within(0..8) < odds {
                    self.strikes.update(|left| left - 1);
                    strikes.push(self.strike());
                }
                let strands = !strikes.is_empty() && prepare.destination == self.plain_address();
                let stranding = join_all(strands.then(|| self.strand_client()));
                self.carrying.update(|count| count + 1);
                join3(self.carry(id, account, prepare), join_all(strikes), stranding).await;
                self.carrying.update(|count| count - 1);
            }
            Output::Deliver { account, prepare, .. } if account == self.stranger => {
                self.stage.fail(format_args!("{account} was given a packet for {}", prepare.destination));
            }
            _ => {}
        };
        self.stage.outputs(self.exit).for_each_concurrent(None, take).await;
        Ok(())
    }

    async fn carry(&self, id: BundleId, account: Name, prepare: Prepare) {
        let (stage, exit) = (self.stage, Process::Node(self.exit));
        stage.tell(format_args!("{account} is given {} for {}", prepare.amount, prepare.destination));
        let (starts, place) = (stage.starts(exit), (prepare.amount > 0).then(|| self.given.borrow().len()));
        if place.is_some() {
            let was_refused =
                stage.mesh().node(self.payer.0).layer.deliveries.borrow().was_refused(prepare.condition);
            self.given.borrow_mut().push(Given {
                account,
                prepare: prepare.clone(),
                is_taken: false,
                is_answered: false,
                was_refused,
            });
        }
        let refusal = |code| Err(Reject::new(code, "", ""));
        // Half of the silences are the receiver's own.
        let is_receivers =
            prepare.condition[0] & 1 == 1 && self.receivers.borrow().contains_key(&prepare.destination);
        let (delays_ms, answer): (&[u64], _) = match self.mishap(8) {
            Some(0) if is_receivers => return self.book_late(&prepare, place).await,
            Some(0) => return,
            Some(1) => (&[0], refusal(Code::T00_INTERNAL_ERROR)),
            Some(2) => (&[0, 3_000], refusal(Code::T01_PEER_UNREACHABLE)),
            slow => {
                let delays_ms =
                    if slow.is_some() { [2_000, 10_000, 13_000, 14_000] } else { [0, 0, 10, 200] };
                stage.sleep(stage.millis(&delays_ms)).await;
                let answer = self.deliver(&prepare);
                place.inspect(|place| self.given.borrow_mut()[*place].is_taken = answer.is_ok());
                match self.mishap(if place.is_some() { 3 } else { 12 }) {
                    Some(0) if is_receivers => {
                        return self.with_receiver(&prepare, |it| it.forgotten = it.total);
                    }
                    Some(0) => return,
                    Some(1) => (&[0, 1_000], refusal(Code::T00_INTERNAL_ERROR)),
                    Some(_) => (&[1_500, 4_000, 13_000, 14_000, 20_000], answer),
                    None => (&[0, 0, 10, 200], answer),
                }
            }
        };
        stage.sleep(stage.millis(delays_ms)).await;
        let is_in_time = answer.is_ok() && stage.wall(self.exit).0 < prepare.expires_at_ms;
        let code = answer.as_ref().map(drop).map_err(|it| it.code.to_string());
        stage.tell(format_args!("{account} answers {} with {code:?}", prepare.amount));
        let request = match answer {
            Ok(fulfill) if starts < stage.starts(exit) => Request::LateFulfill { account, fulfill },
            Err(reject) if reject.code == Code::T00_INTERNAL_ERROR => Request::BrokenAnswer { id, reject },
            answer => Request::Answer { id, answer },
        };
        let is_heard = matches!(stage.ask_once(self.exit, request).await, Some(Ok(_)));
        place.inspect(|place| self.given.borrow_mut()[*place].is_answered = is_heard && is_in_time);
    }

    /// The receiver has the packet in time, and takes it only after the expiry. Its answer is then of no use.
    async fn book_late(&self, prepare: &Prepare, place: Option<usize>) {
        let left = WallTime(prepare.expires_at_ms).since(self.stage.wall(self.exit));
        self.unbooked.borrow_mut().push((prepare.clone(), place));
        self.stage.sleep(left + LATE_BOOKING).await;
        self.book(|_, other| other == place);
    }

    fn book(&self, is_due: impl Fn(&Prepare, Option<usize>) -> bool) {
        for (prepare, place) in self.unbooked.borrow_mut().extract_if(.., |(it, place)| is_due(it, *place)) {
            let is_taken = self.with_receiver(&prepare, |it| it.take(&prepare).is_ok());
            place.inspect(|place| self.given.borrow_mut()[*place].is_taken = is_taken);
        }
    }

    fn with_receiver<T>(&self, prepare: &Prepare, act: impl FnOnce(&mut Receiver) -> T) -> T {
        self.stage.count("receivers that restarted or booked late");
        act(self.receivers.borrow_mut().get_mut(&prepare.destination).expect("the caller found it"))
    }

    /// A connector honours the expiry, and never says that it has not delivered what it has.
    fn deliver(&self, prepare: &Prepare) -> Answer {
        // A receiver's clock jumps with all others.
        let now = self.stage.wall(self.exit);
        self.book(|it, _| now >= WallTime(it.expires_at_ms) + LATE_BOOKING);
        let answer = match self.receivers.borrow_mut().get_mut(&prepare.destination) {
            _ if now.0 >= prepare.expires_at_ms => Err(Reject::new(Code::R00_TRANSFER_TIMED_OUT, "", "")),
            Some(receiver) => receiver.take(prepare),
            None => take_plain(prepare),
        };
        if answer.as_ref().is_err_and(|it| it.code == UNREADABLE) && !self.stage.has_hostile_nodes() {
            self.stage.fail(format_args!("honest nodes spoilt the data for {}", prepare.destination));
        }
        self.stage.tell(format_args!(
            "{} for {} is taken: {}",
            prepare.amount,
            prepare.destination,
            answer.is_ok()
        ));
        answer
    }

    /// One of four, about once in `chances`.
    fn mishap(&self, chances: u32) -> Option<u32> {
        (self.mishaps.get() > 0 && self.stage.once_in(chances)).then(|| {
            self.mishaps.update(|left| left - 1);
            self.stage.stall();
            self.stage.within(0..4)
        })
    }

    /// Keeps the answer from the client's node until the packet has expired.
    async fn strand_client(&self) {
        let instance = self.stage.mesh().primary(Process::Node(self.client.0));
        self.stage.strike(&[instance], Fault::Cut { one_way: false }, LONGEST_EXPIRY).await;
    }

    async fn strike(&self) {
        let stage = self.stage;
        stage.sleep(stage.millis(&[0, 0, 5, 10, 25, 60, 1_000, 15_000])).await;
        let anywhere = stage.within(0..stage.plan().nodes.len());
        let process = Process::Node(stage.one_of(&[self.payer.0, self.exit, anywhere, anywhere]));
        let fault = match stage.within(0..10) {
            0..5 => Fault::Kill(stage.one_of(&[Disk::Kept, Disk::UnsyncedLost])),
            5 | 6 => Fault::Pause,
            7 => Fault::Cut { one_way: stage.once_in(2) },
            8 => return (0..4).for_each(|_| stage.mesh().reset_a_connection(process)),
            _ => {
                let to = Gateway::Account(stage.one_of(&self.connectors));
                stage
                    .ask_once(self.exit, Request::Change(Change::Route(self.prefix.clone(), Some(to))))
                    .await;
                return;
            }
        };
        let instance = stage.mesh().primary(process);
        stage.strike(&[instance], fault, stage.millis(&OUTAGES_MS)).await;
    }
}
