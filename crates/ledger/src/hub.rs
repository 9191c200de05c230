//! The hub as a state machine: frames in, records and frames out.

use std::cell::Cell;
use std::time::Duration;

use tallow_journal::{Checkpoint, Context, JournalStatus, Lookup, Machine};
use tallow_money::Name;
use tallow_oversight::Caller;
use tallow_wire::{Conn, Malformed, NetEvent, PublicKey, SecretKey, Time, earliest};

use crate::arrears::Arrears;
use crate::budgets::{Allowance, Budgets, Cost, MAX_COST, Role};
use crate::exits::Exits;
use crate::guests::Guests;
use crate::marks::LATEST_DATA;
use crate::protocol::PROXY_PURPOSE;
use crate::roll_call::RollCall;
use crate::sessions::Sessions;
use crate::store::{records, rows};
use crate::{
    ARREARS_PAGES, Frame, FromHub, LARGEST_BATCH, Ledger, PAGE, Refusal, Reply, Request, Settings,
    SettingsError, Subscription, ToHub, office, wire,
};

/// A hub whose disk is further behind than this takes no more work.
pub(crate) const MAX_LAG: Duration = Duration::from_secs(2);

pub struct Hub {
    /// With the operator that is in office.
    pub(crate) settings: Settings,
    /// Another instance's config may name another operator.
    pub(crate) has_standbys: bool,
    /// Whom a start would find in office, by the log that was last checked.
    pub(crate) operator_in_log: Cell<Option<PublicKey>>,
    /// What its methods carry after the `@`.
    pub(crate) name: Option<Name>,
    /// Signs the statements of days.
    pub(crate) key: Option<SecretKey>,
    pub(crate) ledger: Ledger,
    pub(crate) sessions: Sessions,
    pub(crate) budgets: Budgets,
    pub(crate) guests: Guests,
    pub(crate) exits: Exits,
    /// Accounts, and how many of their lines have yet to be searched for a former operator's keys.
    pub(crate) to_import: Vec<(PublicKey, u64)>,
    pub(crate) old_rejections: tallow_oversight::OldRejections,
    pub(crate) roll_call: RollCall,
    pub(crate) arrears: Arrears,
    journal: JournalStatus,
    is_handing_over: bool,
    halted: Option<String>,
}

impl Hub {
    pub fn new(settings: Settings) -> Result<Self, SettingsError> {
        settings.check()?;
        let (name, ledger, sessions, budgets, to_import, journal) = Default::default();
        Ok(Self {
            has_standbys: false,
            operator_in_log: Cell::default(),
            settings,
            name,
            key: None,
            ledger,
            sessions,
            budgets,
            guests: Guests::default(),
            exits: Exits::default(),
            to_import,
            old_rejections: Default::default(),
            roll_call: RollCall::default(),
            arrears: Arrears::default(),
            journal,
            is_handing_over: false,
            halted: None,
        })
    }

    /// With a name, the hub takes no money in an asset that is too long to make a method with it.
    pub fn named(self, name: Option<Name>) -> Self {
        Self { name, ..self }
    }

    /// With its own key, the hub gives its members the means to prove that it has gone back, and what it owes.
    pub fn sealing(mut self, key: &SecretKey) -> Self {
        self.sessions.marks.seal_with(key);
        self.key = Some(key.clone());
        self
    }

    /// What the operator is told until the next call.
    pub fn note_journal(&mut self, status: JournalStatus) {
        self.journal = status;
        // A standby knows of it too, and has its own reason to wait.
        if self.ledger.lost_run().is_some() {
            self.journal.waiting_for.get_or_insert_with(|| LATEST_DATA.into());
        }
    }

    pub fn journal(&self) -> &JournalStatus {
        &self.journal
    }

    pub fn hand_over(&mut self) {
        self.is_handing_over = true;
    }

    /// It takes no more work, and waits for its process to step down.
    pub fn is_handing_over(&self) -> bool {
        self.is_handing_over
    }

    /// As it is in memory, which may be ahead of the disk.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    fn role(&self, key: PublicKey) -> Role {
        match self.ledger.account(key) {
            _ if key == self.settings.operator => Role::Operator,
            Some(_) => Role::Member,
            None => Role::Stranger,
        }
    }

    fn allowance(&mut self, conn: Conn, caller: PublicKey) -> &mut Allowance {
        match self.role(caller) {
            Role::Stranger => self.sessions.stranger_allowance(conn),
            role => self.budgets.of(caller, role),
        }
    }

    fn on_frame(&mut self, cx: &mut Context<'_>, conn: Conn, bytes: &[u8]) {
        // What goes unanswered is sent again to the successor.
        let Some(caller) = self.sessions.caller(conn).filter(|_| !self.is_handing_over) else { return };
        let token = self.sessions.token(conn);
        let caller = if token.is_some() { self.settings.operator } else { caller };
        let staff = (caller == self.settings.operator).then(|| token.unwrap_or(Caller::Admin(self.admin())));
        let is_revoked = token.is_some_and(|token| self.ledger.oversight.roles_of(token).is_none());
        if is_revoked || !self.allowance(conn, caller).take_frame(cx.now.time, bytes.len()) {
            return self.sessions.dismiss(cx, conn);
        }
        let id = match wire::request_id(bytes) {
            Ok(id) => id,
            Err(error) => {
                cx.net.send(conn, &FromHub::Unreadable(error.to_string()).to_bytes());
                return self.sessions.dismiss(cx, conn);
            }
        };
        let request = ToHub::from_bytes(bytes).map(|frame| frame.request).map_err(|_| Refusal::Unsupported);
        let admitted = request.and_then(|request| self.admit(cx, conn, caller, &request).map(|()| request));
        self.exits.must_last = false;
        match admitted.and_then(|request| self.serve_as_far_as_proven(cx, (conn, caller, staff), request)) {
            // These show nothing of any balance, so they wait for no disk. The status is wanted most while nothing commits.
            Err(refusal) => {
                cx.net.send(conn, &FromHub::Answer { id, reply: Reply::Refused(refusal) }.to_bytes())
            }
            Ok(reply @ (Reply::Status(_) | Reply::Done | Reply::UnknownToken)) => {
                cx.net.send(conn, &FromHub::Answer { id, reply }.to_bytes());
            }
            Ok(Reply::Office(office::Reply::DayStatement(it)))
                if Some(it.day) <= self.ledger.office.backed_up_day =>
            {
                self.sessions.answer(
                    cx,
                    conn,
                    &self.ledger,
                    id,
                    Reply::Office(office::Reply::DayStatement(it)),
                );
            }
            Ok(reply) => {
                let pays_withdrawals = staff.is_some() && self.owes_withdrawals();
                if let Some((_, _, reply)) = self.exits.hold(cx, (conn, id, reply), pays_withdrawals) {
                    self.sessions.answer(cx, conn, &self.ledger, id, reply);
                }
            }
        }
    }

    fn serve_as_far_as_proven(
        &mut self,
        cx: &mut Context<'_>,
        (conn, caller, staff): (Conn, PublicKey, Option<Caller>),
        request: Request,
    ) -> Result<Reply, Refusal> {
        let serve = |hub: &mut Self, cx: &mut Context<'_>, request| match staff {
            Some(staff) => hub.serve_staff(cx, Some(conn), staff, request),
            None => hub.serve(cx, Some(conn), caller, request),
        };
        if let Some(doubt) = self.doubt(cx.now.time) {
            let (part, is_answered) = self.part_without_proof(conn, request).ok_or(doubt)?;
            return Some(serve(self, cx, part)).filter(|_| is_answered).ok_or(doubt);
        }
        let (is_decision, height) = (request.is_decision(), self.sessions.marks.height());
        let reply = serve(self, cx, request);
        if is_decision && (staff.is_none() || !reply.is_refusal()) && height == self.sessions.marks.height() {
            self.count_decision(cx);
        }
        Ok(reply)
    }

    fn admit(
        &mut self,
        cx: &Context<'_>,
        conn: Conn,
        caller: PublicKey,
        request: &Request,
    ) -> Result<(), Refusal> {
        let (role, cost) = (self.role(caller), self.cost(caller, request));
        match request {
            Request::Batch { orders, .. } | Request::Arrears { orders, .. }
                if orders.len() > LARGEST_BATCH =>
            {
                Err(Refusal::BatchTooLarge)
            }
            Request::Arrears { page: Some(ARREARS_PAGES..), .. } => Err(Refusal::BatchTooLarge),
            Request::Arrears { orders, .. } if role != Role::Member && !orders.is_empty() => {
                Err(Refusal::NoAccount)
            }
            Request::Arrears { .. }
                if !self.sessions.marks.follow_a_loss() || !self.sessions.subscribes(conn) =>
            {
                Err(Refusal::NotAllowed)
            }
            Request::Batch { orders, .. } if role == Role::Stranger && !orders.is_empty() => {
                Err(Refusal::NoAccount)
            }
            Request::Balances { account, .. } | Request::Holds { account, .. }
                if role != Role::Operator && *account != Some(caller) =>
            {
                Err(Refusal::NotAllowed)
            }
            Request::Statement { account, .. } | Request::Summary { account }
                if role != Role::Operator && *account != caller =>
            {
                Err(Refusal::NotAllowed)
            }
            Request::Status | Request::DepositFor(_) | Request::HandOver { .. } | Request::Oversight(_)
                if role != Role::Operator =>
            {
                Err(Refusal::NotAllowed)
            }
            Request::Office(request) if role != Role::Operator && request.member() != Some(caller) => {
                Err(Refusal::NotAllowed)
            }
            Request::Status | Request::Report(_) | Request::HandOver { .. } => Ok(()),
            // Only a connection's first change of caller costs anything, and no lag may leave a tool a stranger.
            Request::ActFor { key, .. } if *key == caller => Ok(()),
            Request::SignIn { .. } => Ok(()),
            Request::ActFor { .. } => {
                self.sessions.may_become_proxy(conn).then_some(()).ok_or(Refusal::NotAllowed)
            }
            Request::Batch { .. } | Request::DepositFor(_)
                if role == Role::Operator && !self.ledger.has_imported_keys() =>
            {
                Err(Refusal::Busy)
            }
            _ if cx.journal.lag(cx.now.time) > MAX_LAG || self.sessions.is_backed_up(conn) => {
                Err(Refusal::Busy)
            }
            _ => self.allowance(conn, caller).take(cx.now.time, cost).then_some(()).ok_or(Refusal::Busy),
        }
    }

    /// Roughly in proportion to the work. A movement is dear because it is stored for ever.
    fn cost(&self, caller: PublicKey, request: &Request) -> Cost {
        let all_holds_of = |key| {
            let holds = self.ledger.account(key).map_or(0, |account| account.holds.len());
            Cost::Reading((200 + holds / 16).min(MAX_COST as usize) as u32)
        };
        match request {
            Request::Batch { orders, .. } => {
                Cost::Orders(10 + orders.iter().map(|order| order.movement().map_or(1, |_| 10)).sum::<u32>())
            }
            Request::Arrears { orders, .. } => {
                Cost::Reading(400 + 10 * orders.len().min(LARGEST_BATCH) as u32)
            }
            Request::Subscribe { .. } => all_holds_of(caller),
            Request::Summary { account } => all_holds_of(*account),
            Request::Balances { .. } | Request::Holds { .. } => Cost::Reading(200),
            Request::Standing { .. } => Cost::Reading(40),
            Request::Statement { account, after }
            | Request::Office(office::Request::References { account, after }) => {
                Cost::Reading(40 + self.page(*account, *after).count() as u32)
            }
            Request::Office(_) => Cost::Reading(PAGE as u32),
            _ => Cost::Orders(10),
        }
    }

    /// The numbers of the next lines of a statement.
    pub(crate) fn page(&self, account: PublicKey, after: u64) -> impl Iterator<Item = u64> {
        let last = self.ledger.account(account).map_or(0, |account| account.lines);
        (after..last).take(PAGE).map(|before| before + 1)
    }

    fn name_operators(&self, cx: &mut Context<'_>, conn: Conn) {
        if self.ledger.operators().len() > 1 {
            let keys = self.ledger.operators().iter().copied().collect();
            cx.net.send(conn, &FromHub::Operators(keys).to_bytes());
        }
    }

    /// A request that has waited for approval has no connection.
    pub(crate) fn serve(
        &mut self,
        cx: &mut Context<'_>,
        conn: Option<Conn>,
        caller: PublicKey,
        request: Request,
    ) -> Reply {
        match request {
            Request::Batch { sequence, orders } => Reply::Batch(self.batch(cx, caller, sequence, &orders)),
            Request::Subscribe { peers, line } if let Some(conn) = conn => {
                self.hear(cx, caller);
                self.name_operators(cx, conn);
                self.sessions.subscribe(conn, &self.ledger, peers);
                let sequence = self.ledger.account(caller).map_or(0, |account| account.sequence);
                Reply::Subscribed(Subscription {
                    decimals: self.settings.assets.clone(),
                    operator: self.settings.operator,
                    sequence: sequence.max(self.guests.sequence(caller)),
                    line_at: rows::find_line(cx.journal, caller, line).map(|line| line.at),
                    is_proven: Some(self.doubt(cx.now.time).is_none()),
                })
            }
            Request::Ping => Reply::Pong,
            Request::Office(request) => {
                self.serve_office(cx, request).map_or_else(Reply::Declined, Reply::Office)
            }
            Request::HandOver { instance } => {
                self.is_handing_over =
                    self.journal.standby.is_some_and(|it| it.instance == instance && it.can_hand_over());
                Reply::Done
            }
            Request::Status => {
                // Not in `/ready`: nodes that are routed by it could not call.
                let mut status = self.journal.clone();
                status.waiting_for = status.waiting_for.or_else(|| self.roll_call.waiting_for(cx.now.time));
                Reply::Status(status)
            }
            Request::Balances { account, after } => {
                self.attribute(cx);
                if self.unattributed().is_some() {
                    return Reply::Refused(Refusal::Busy);
                }
                let page = self.ledger.balances_after(account, after).take(PAGE);
                Reply::Balances(page.map(|row| self.ledger.with_attributions(row)).collect())
            }
            Request::Summary { account } => Reply::Summary(self.ledger.summary(account)),
            Request::Holds { account, after } => {
                Reply::Holds(self.ledger.holds_after(account, after).take(PAGE).collect())
            }
            Request::Statement { account, after } => {
                if let Some(conn) = conn.filter(|_| account == caller) {
                    self.name_operators(cx, conn);
                }
                let lines = self.page(account, after).map_while(|n| rows::find_line(cx.journal, account, n));
                Reply::Statement(lines.collect())
            }
            Request::ActFor { key, .. } if key == caller => Reply::Done,
            Request::ActFor { key, signature }
                if let Some(conn) = conn
                    && key.verifies(PROXY_PURPOSE, &caller.0, &signature) =>
            {
                self.sessions.make_proxy(cx, conn, key, self.role(key));
                Reply::Done
            }
            Request::ActFor { .. } if let Some(conn) = conn => {
                self.sessions.dismiss(cx, conn);
                Reply::Refused(Refusal::NotAllowed)
            }
            Request::SignIn { token } => match conn.zip(self.ledger.oversight.staff().identify(&token)) {
                Some((conn, (token, _))) => {
                    self.sessions.sign_in(cx, conn, self.settings.operator, token);
                    Reply::Done
                }
                None => Reply::UnknownToken,
            },
            Request::DepositFor(deposit) => {
                self.deposit_for(cx, deposit).map_or_else(Reply::Refused, Reply::Deposited)
            }
            Request::Standing { mark, line_at, decisions } => {
                Reply::Standing(self.standing(cx, caller, (mark, decisions), line_at))
            }
            Request::Arrears { orders, page } if let Some(conn) = conn => {
                Reply::Arrears(self.list_arrears(cx, (conn, caller), page.unwrap_or(0).into(), orders))
            }
            Request::Report(report) if let Some(conn) = conn => {
                self.sessions.note_report(conn, report);
                Reply::Done
            }
            Request::Subscribe { .. }
            | Request::ActFor { .. }
            | Request::Report(_)
            | Request::Arrears { .. }
            | Request::Oversight(_) => Reply::Refused(Refusal::NotAllowed),
        }
    }
}

impl Machine for Hub {
    fn check(&self, stored: &[&[u8]], _: &mut Lookup<'_>) -> Result<(), Malformed> {
        let mut trial = Self::new(self.settings.clone())
            .expect("they passed before")
            .named(self.name)
            .with_standbys(self.has_standbys);
        stored.iter().try_for_each(|record| trial.replay(record))?;
        self.operator_in_log.set(trial.operator());
        trial.check_replayed()
    }

    fn check_replayed(&self) -> Result<(), Malformed> {
        self.unfit_settings().map(Malformed).map_or(Ok(()), Err)
    }

    fn vouch(&mut self, cx: &mut Context<'_>) -> bool {
        self.take_word(cx)
    }

    fn forget(&mut self) -> bool {
        self.ledger = Ledger::default();
        true
    }

    fn replay(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        records::replay(&mut self.ledger, bytes)
    }

    fn checkpoint(&self, out: &mut Checkpoint<'_>) {
        records::checkpoint(&self.ledger, out);
    }

    fn start(&mut self, cx: &mut Context<'_>) {
        let is_doubtful = !cx.journal.has_mirrors() || !cx.journal.is_witnessed();
        self.begin_run(cx, is_doubtful);
        self.roll_call = RollCall::begin(cx, &self.ledger);
        self.roll_call.waiting_for(cx.now.time).inspect(|what| tracing::warn!("waiting for {what}"));
        assert_eq!(self.ledger.unbalanced_asset(), None, "the recovered ledger does not add up");
        self.settings.assets = self.assets_in_force();
        self.halted = self.unfit_settings();
        self.start_operator(cx);
        self.close_rejected_keys(cx);
    }

    fn on_net(&mut self, cx: &mut Context<'_>, event: NetEvent<'_>) {
        match event {
            NetEvent::Up(conn, key) => self.sessions.open(cx, conn, key, self.role(key)),
            NetEvent::Frame(conn, bytes) => self.on_frame(cx, conn, bytes),
            NetEvent::Down(conn) => self.sessions.close(conn),
        }
    }

    fn end_round(&mut self, cx: &mut Context<'_>) {
        if !self.ledger.has_imported_keys() {
            self.import_keys(cx);
        }
        self.end_roll_call_if_due(cx);
        self.settle_arrears(cx);
        self.attribute(cx);
        self.close_rejected_keys(cx);
        self.note_backed_up_day(cx);
        while let Some((conn, id, reply)) = self.exits.release(cx) {
            self.sessions.answer(cx, conn, &self.ledger, id, reply);
        }
        self.sessions.end_round(cx, &self.ledger);
    }

    fn deadline(&self) -> Option<Time> {
        let is_idle = self.ledger.has_imported_keys() && self.unattributed().is_none();
        let timers = [
            self.sessions.deadline(),
            self.exits.look_at,
            self.roll_call.deadline(),
            self.arrears.due,
            self.old_rejections.deadline(),
        ];
        if is_idle { earliest(timers) } else { Some(Time(0)) }
    }

    fn halted(&self) -> Option<&str> {
        self.halted.as_deref()
    }
}
