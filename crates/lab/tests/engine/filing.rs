//! Random edits, commands, reloads, takeovers and restores at a node with a standby: only what is asked for changes.

use std::cell::RefCell;
use std::rc::Rc;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::business::{self, Keep};
use tallow_engine::{
    Account, Change, Engine, Limits, Node, Output, Refusal, Reply, Request, Settings, SettingsFile, Stamps,
    Ticket,
};
use tallow_journal::memory::Bench;
use tallow_journal::{Journal, Machine};
use tallow_lab::plan::{Process, customer};
use tallow_lab::sim::Rig;
use tallow_money::{Name, Ppm, Total};
use tallow_wire::TokenHash;

const PEER: Process = Process::Node(1);

#[derive(Clone)]
struct Folder {
    config: Settings,
    admin_token: TokenHash,
    stamps: Stamps,
}

/// Each value is one that was never used before.
#[derive(Clone, Copy, Debug)]
enum Edit {
    Fee(u32),
    Hold(u32),
    Token(Name, u32),
    Open(Name),
    Close(Name),
}

struct Site {
    rng: ChaCha8Rng,
    folders: [Folder; 2],
    backups: [Vec<Folder>; 2],
    primary: usize,
    node: Bench<Node>,
    /// With the file that it will find at its start.
    standby: Option<(Node, Rc<RefCell<Option<SettingsFile>>>)>,
    /// What the operator has asked for.
    wanted: Settings,
    admin_tokens: Vec<TokenHash>,
    /// As the API was last told.
    revoked: Vec<TokenHash>,
    /// No folder has been put back since the primary last took an edit.
    is_settled: bool,
    counter: u32,
}

impl Edit {
    /// Says whether the settings have the entry.
    fn apply(self, to: &mut Settings) -> bool {
        match self {
            Self::Fee(fee) => to.fee_ppm = Ppm(fee),
            Self::Hold(hold) => {
                let lanes = &mut to.peers.get_mut(&PEER.name()).unwrap().lanes;
                lanes.get_mut(&Rig::method()).unwrap().hold = Total::whole(hold.into());
            }
            Self::Token(name, _) | Self::Close(name) if !to.accounts.contains_key(&name) => return false,
            Self::Token(name, token) => to.accounts.insert(name, terms(token)),
            Self::Open(name) => to.accounts.insert(name, terms(name)),
            Self::Close(name) => to.accounts.remove(&name),
        }
        true
    }
}

fn terms(token: impl ToString) -> Account {
    Account::new(Rig::method(), &token.to_string())
}

fn launch(file: SettingsFile) -> Node {
    Node::new(Rig::secret_key(Process::Node(0)), file).unwrap()
}

impl Site {
    fn new(seed: u64) -> Self {
        let (config, admin_token) = (Rig::line(2).settings.remove(0), TokenHash::of("first"));
        let mut folders =
            [(); 2].map(|()| Folder { config: config.clone(), admin_token, stamps: Stamps::default() });
        let mut site = Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            node: Bench::new(launch(folders[0].stamps.stamp(config.clone(), vec![admin_token], [9; 16]))),
            backups: folders.clone().map(|folder| vec![folder]),
            folders,
            primary: 0,
            standby: None,
            wanted: config,
            admin_tokens: vec![admin_token],
            revoked: Vec::new(),
            is_settled: true,
            counter: 1_000,
        };
        site.node.settle();
        site.restart_standby();
        site
    }

    fn read(&mut self, instance: usize) -> SettingsFile {
        let Folder { config, admin_token, stamps } = &mut self.folders[instance];
        stamps.stamp(config.clone(), vec![*admin_token], self.rng.random())
    }

    fn ask(&mut self, request: Request) -> Result<Reply, Refusal> {
        self.node.call(|node, cx| node.request(cx, Ticket(1), request));
        self.node.settle();
        let (mut outputs, mut answer) = (Vec::new(), None);
        self.node.machine.take_outputs(&mut outputs);
        for output in outputs {
            match output {
                Output::Reply(_, reply) => answer = Some(reply),
                Output::Tokens(tokens) => self.revoked = tokens.revoked,
                _ => {}
            }
        }
        answer.expect("every request is answered")
    }

    fn live(&mut self) -> Settings {
        let Ok(Reply::Settings(live)) = self.ask(Request::Settings) else { panic!("no settings") };
        *live
    }

    fn check(&self, node: &Node) {
        let mut journal = self.node.journal.clone();
        let records = Vec::from_iter(self.node.journal.records.iter().map(|(_, record)| &record[..]));
        node.check(&records, &mut |key| journal.find(key)).expect("the process does not exit");
    }

    fn start(&mut self, node: Node) {
        self.check(&node);
        self.node.restart(node);
        self.node.settle();
        assert_eq!(self.node.machine.halted(), None);
    }

    fn restart_primary(&mut self) {
        let file = self.read(self.primary);
        self.start(launch(file));
    }

    fn restart_standby(&mut self) {
        let found = Rc::new(RefCell::new(None));
        let (node, shared) = (launch(self.read(1 - self.primary)), found.clone());
        self.check(&node);
        self.standby = Some((node.rereading(Box::new(move || shared.take())), found));
    }

    fn take_over(&mut self) {
        self.primary = 1 - self.primary;
        let (node, found) = self.standby.take().unwrap();
        found.replace(Some(self.read(self.primary)));
        self.start(node);
        self.restart_standby();
    }

    fn fresh(&mut self) -> u32 {
        self.counter += 1;
        self.counter
    }

    fn draw_edit(&mut self) -> Edit {
        let (value, account) = (self.fresh(), self.wanted.accounts.names(..).choose(&mut self.rng));
        match (self.rng.random_range(0..5), account) {
            (0, _) => Edit::Fee(value),
            (1, _) => Edit::Hold(value),
            (2, Some(name)) => Edit::Token(name, value),
            (3, Some(name)) => Edit::Close(name),
            _ => Edit::Open(format!("shop-{value}").parse().unwrap()),
        }
    }

    /// In both configs, as the guide says, and then in any of the ways to put it in force.
    fn edit(&mut self) {
        let (edit, standby) = (self.draw_edit(), 1 - self.primary);
        let are_alike = self.is_settled && self.folders[0].config == self.folders[1].config;
        if !edit.apply(&mut self.folders[self.primary].config) {
            return;
        }
        edit.apply(&mut self.wanted);
        edit.apply(&mut self.folders[standby].config);
        let is_revoked = |folder: &Folder| self.admin_tokens.last() != Some(&folder.admin_token);
        if self.folders.iter().any(is_revoked) || self.rng.random_ratio(1, 4) {
            let token = TokenHash::of(&self.fresh().to_string());
            self.admin_tokens.push(token);
            self.folders.iter_mut().for_each(|folder| folder.admin_token = token);
        }
        match self.rng.random_range(0..3) {
            0 if are_alike => self.take_over(),
            1 => self.restart_primary(),
            _ => {
                let file = self.read(self.primary);
                self.ask(Request::Reload(Box::new(file))).unwrap();
            }
        }
        self.read(1 - self.primary);
        self.is_settled = true;
    }

    fn command(&mut self) {
        let edit = self.draw_edit();
        edit.apply(&mut self.wanted);
        let change = match edit {
            Edit::Fee(fee) => Change::Fee(Ppm(fee)),
            Edit::Hold(_) => Change::Lane(PEER.name(), Rig::method(), Some(limits(&self.wanted))),
            Edit::Token(name, _) | Edit::Open(name) | Edit::Close(name) => {
                Change::Account(name, self.wanted.accounts.get(&name).cloned())
            }
        };
        self.ask(Request::Change(change)).unwrap();
    }

    /// The whole folder, the config on an empty disk, or the data alone.
    fn restore(&mut self) {
        let instance = self.rng.random_range(0..2);
        let backup = self.backups[instance].iter().choose(&mut self.rng).unwrap().clone();
        self.folders[instance] = match self.rng.random_range(0..3) {
            0 => backup,
            1 => Folder { stamps: Stamps::default(), ..backup },
            _ => Folder { stamps: backup.stamps, ..self.folders[instance].clone() },
        };
        self.is_settled = false;
        if instance == self.primary { self.restart_primary() } else { self.restart_standby() }
    }

    fn step(&mut self) {
        match self.rng.random_range(0..12) {
            0..3 => self.edit(),
            3..5 => self.command(),
            5..7 => self.take_over(),
            7 => self.restart_standby(),
            8 => self.restart_primary(),
            9 => self.node.checkpoint(),
            10 => (0..2).for_each(|instance| self.backups[instance].push(self.folders[instance].clone())),
            _ => self.restore(),
        }
    }
}

fn limits(settings: &Settings) -> Limits {
    settings.peers[&PEER.name()].lanes[&Rig::method()]
}

#[test]
fn nothing_revoked_returns_no_limit_moves_unasked_and_no_takeover_fails() {
    for seed in 0..300 {
        let mut site = Site::new(seed);
        for step in 0..60 {
            site.step();
            assert_eq!(site.live(), site.wanted, "seed {seed}, step {step}");
            let (current, replaced) = site.admin_tokens.split_last().unwrap();
            assert!(replaced.iter().all(|token| site.revoked.contains(token)), "seed {seed}, step {step}");
            assert!(!site.revoked.contains(current), "seed {seed}, step {step}");
        }
    }
}

#[test]
fn a_revoked_token_shows_a_config_to_be_old_beside_its_own_folder() {
    let mut site = Site::new(1);
    let old = site.folders[0].config.clone();
    for edit in [Edit::Token(customer(), 1), Edit::Hold(10), Edit::Open("juma".parse().unwrap())] {
        assert!(edit.apply(&mut site.folders[0].config) && edit.apply(&mut site.wanted));
    }
    site.restart_primary();

    site.folders[0].config = old;
    let file = site.read(0);
    assert!(matches!(site.ask(Request::Reload(Box::new(file))), Err(Refusal::Invalid(_))));
    site.restart_primary();
    assert_eq!(site.live(), site.wanted);
}

#[test]
fn an_edit_of_any_part_of_a_removed_peer_brings_all_of_it_back() {
    let mut site = Site::new(2);
    for part in 0..2 {
        site.ask(Request::Change(Change::Peer(PEER.name(), None))).unwrap();
        let config = &mut site.folders[0].config;
        match part {
            0 => _ = Edit::Hold(10).apply(config),
            _ => config.peers.get_mut(&PEER.name()).unwrap().weight = 3,
        }
        site.restart_primary();
        assert_eq!(site.live(), site.folders[0].config);
    }
}

#[test]
fn a_change_of_terms_keeps_the_token_that_the_account_has_by_then() {
    let (mut site, account) = (Site::new(3), customer());
    let token = TokenHash::of("the replacement");
    site.ask(business::Request::ReplaceToken { account, token }.into()).unwrap();
    let (terms, keep) = (Account { count: 7, ..terms("unused") }, Keep { token: true, ..Keep::default() });
    site.ask(business::Request::SetAccount { account, terms: terms.clone(), keep }.into()).unwrap();
    assert_eq!(site.live().accounts[&account], Account { token_sha256: token, ..terms });
}

#[test]
fn a_name_that_never_had_money_opens_again_only_for_its_owner() {
    let mut site = Site::new(4);
    site.ask(Request::Change(Change::Account(customer(), None))).unwrap();
    site.restart_primary();
    let refusal = site.ask(Request::Change(Change::Account(customer(), Some(terms("newcomer")))));
    assert!(matches!(refusal, Err(Refusal::Invalid(cause)) if cause.contains("reopen")));
    site.ask(Request::Reopen(customer(), terms("owner"))).unwrap();
}
