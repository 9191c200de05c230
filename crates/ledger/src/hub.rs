//! The hub as a state machine: frames in, records and frames out.

use std::time::Duration;

use tallow_journal::{Checkpoint, Context, JournalStatus, Machine};
use tallow_money::{Name, Total};
use tallow_wire::{Conn, Malformed, NetEvent, PublicKey, Time};

use crate::sessions::{Role, Sessions};
use crate::{
    Frame, FromHub, Hold, HoldId, LARGEST_BATCH, Ledger, Order, PAGE, Refusal, Reply, Request,
    STATEMENT_PAGE, Settings, SettingsError, ToHub, history, record,
};

/// A hub whose disk is further behind than this takes no more work.
const LONGEST_LAG: Duration = Duration::from_secs(2);

pub struct Hub {
    pub(crate) settings: Settings,
    pub(crate) ledger: Ledger,
    pub(crate) sessions: Sessions,
    journal: JournalStatus,
    halted: Option<String>,
}

impl Hub {
    pub fn new(settings: Settings) -> Result<Self, SettingsError> {
        settings.check()?;
        let (ledger, sessions, journal) = Default::default();
        Ok(Self { settings, ledger, sessions, journal, halted: None })
    }

    /// What the operator is told until the next call.
    pub fn note_journal(&mut self, status: JournalStatus) {
        self.journal = status;
    }

    /// As it is in memory, which may be ahead of the disk.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// An asset with money in it that the settings no longer list, or now keep to too few decimals.
    fn stranded_asset(&self) -> Option<Name> {
        let balances = self.ledger.balances().map(|((_, asset), balance)| (asset, balance.available));
        // A spent hold may be funded again, unless its asset is gone.
        let is_live = |(id, hold): &(HoldId, Hold)| {
            hold.locked() > Total::ZERO || self.settings.assets.contains_key(&id.asset)
        };
        let live_holds = self.ledger.holds().filter(is_live);
        let holds = live_holds
            .flat_map(|(id, hold)| [hold.funded, hold.captured, hold.released].map(|n| (id.asset, n)));
        let mut amounts = balances.chain(holds).filter(|(_, amount)| *amount > Total::ZERO);
        amounts.find(|(asset, amount)| self.check_amount(*asset, *amount).is_err()).map(|(asset, _)| asset)
    }

    fn on_frame(&mut self, cx: &mut Context<'_>, conn: Conn, bytes: &[u8]) {
        let Some(caller) = self.sessions.caller(conn) else { return };
        let ToHub { id, request } = match ToHub::from_bytes(bytes) {
            Ok(frame) => frame,
            Err(error) => {
                cx.net.send(conn, &FromHub::Unreadable(error.to_string()).to_bytes());
                return cx.net.close(conn);
            }
        };
        // A refusal shows nothing of any balance, so it waits for no disk and fills no queue.
        if let Err(refusal) = self.admit(cx, conn, caller, &request) {
            return cx.net.send(conn, &FromHub::Answer { id, reply: Reply::Refused(refusal) }.to_bytes());
        }
        let reply = self.serve(cx, conn, caller, request);
        // The status is wanted most while nothing commits.
        if let Reply::Status(_) = reply {
            return cx.net.send(conn, &FromHub::Answer { id, reply }.to_bytes());
        }
        self.sessions.push(cx, conn, &self.ledger);
        self.sessions.send_when_durable(cx, conn, &FromHub::Answer { id, reply });
    }

    fn admit(
        &mut self,
        cx: &Context<'_>,
        conn: Conn,
        caller: PublicKey,
        request: &Request,
    ) -> Result<(), Refusal> {
        let role = match self.ledger.account(caller) {
            _ if caller == self.settings.operator => Role::Operator,
            Some(_) => Role::Member,
            None => Role::Stranger,
        };
        match request {
            Request::Batch { orders, .. } if orders.len() > LARGEST_BATCH => Err(Refusal::BatchTooLarge),
            Request::Batch { .. } if role == Role::Stranger => Err(Refusal::NoAccount),
            Request::Balances { account, .. } | Request::Holds { account, .. }
                if role != Role::Operator && *account != Some(caller) =>
            {
                Err(Refusal::NotAllowed)
            }
            Request::Statement { account, .. } if role != Role::Operator && *account != caller => {
                Err(Refusal::NotAllowed)
            }
            Request::Status if role == Role::Operator => Ok(()),
            Request::Status => Err(Refusal::NotAllowed),
            _ if cx.journal.lag(cx.now.time) > LONGEST_LAG => Err(Refusal::Busy),
            _ if !self.sessions.afford(cx.now.time, conn, role, Self::cost(request)) => Err(Refusal::Busy),
            _ => Ok(()),
        }
    }

    /// Roughly in proportion to the work. A movement is dear because it is stored for ever.
    fn cost(request: &Request) -> u32 {
        match request {
            Request::Ping | Request::Status => 10,
            Request::Batch { orders, .. } => {
                10 + orders
                    .iter()
                    .map(|order| if let Order::Move { .. } = order { 10 } else { 1 })
                    .sum::<u32>()
            }
            Request::Subscribe | Request::Balances { .. } | Request::Holds { .. } => 200,
            Request::Statement { .. } => 400,
        }
    }

    fn serve(&mut self, cx: &mut Context<'_>, conn: Conn, caller: PublicKey, request: Request) -> Reply {
        match request {
            Request::Batch { sequence, orders } => Reply::Batch(self.batch(cx, caller, sequence, &orders)),
            Request::Subscribe => {
                self.sessions.subscribe(conn, &self.ledger);
                let sequence = self.ledger.account(caller).map_or(0, |account| account.sequence);
                Reply::Subscribed { decimals: self.settings.assets.clone(), sequence }
            }
            Request::Ping => Reply::Pong,
            Request::Status => Reply::Status(self.journal.clone()),
            Request::Balances { account, after } => {
                Reply::Balances(self.ledger.balances_after(account, after).take(PAGE).collect())
            }
            Request::Holds { account, after } => {
                Reply::Holds(self.ledger.holds_after(account, after).take(PAGE).collect())
            }
            Request::Statement { account, after } => {
                let last = self.ledger.account(account).map_or(0, |account| account.lines);
                let numbers = (after..last).take(STATEMENT_PAGE).map(|before| before + 1);
                Reply::Statement(numbers.map_while(|n| history::find_line(cx.journal, account, n)).collect())
            }
        }
    }
}

impl Machine for Hub {
    fn replay(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        record::replay(&mut self.ledger, bytes)
    }

    fn checkpoint(&self, out: &mut Checkpoint<'_>) {
        record::checkpoint(&self.ledger, out);
    }

    fn start(&mut self, _: &mut Context<'_>) {
        assert_eq!(self.ledger.unbalanced_asset(), None, "the recovered ledger does not add up");
        self.halted = self.stranded_asset().map(|asset| {
            format!("the ledger has {asset} that these settings cannot move: list it, with no fewer decimals than before")
        });
    }

    fn on_net(&mut self, cx: &mut Context<'_>, event: NetEvent<'_>) {
        match event {
            NetEvent::Up(conn, key) => self.sessions.open(conn, key),
            NetEvent::Frame(conn, bytes) => self.on_frame(cx, conn, bytes),
            NetEvent::Down(conn) => self.sessions.close(conn),
        }
    }

    fn end_round(&mut self, cx: &mut Context<'_>) {
        self.sessions.end_round(cx, &self.ledger);
    }

    fn deadline(&self) -> Option<Time> {
        self.sessions.deadline()
    }

    fn halted(&self) -> Option<&str> {
        self.halted.as_deref()
    }
}
