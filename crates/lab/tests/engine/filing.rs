//! Random edits, commands, reloads, failed starts, takeovers and restores at a node with a standby: all that is asked
//! for changes, and nothing else.

use std::cell::RefCell;
use std::rc::Rc;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::business::{self, Keep};
use tallow_engine::{
    Account, Change, Engine, Gateway, Limits, Node, Output, Refusal, Reply, Request, Settings, SettingsFile,
    Stamps, Ticket,
};
use tallow_journal::memory::Bench;
use tallow_journal::{Journal, Machine};
use tallow_lab::plan::{Process, customer};
use tallow_lab::sim::Rig;
use tallow_money::{Name, Ppm, Total};
use tallow_wire::{TokenHash, WallTime};

const PEER: Process = Process::Node(1);
const PREFIX: &str = "g.elsewhere";

#[derive(Clone)]
struct Folder {
    config: Settings,
    admin_token: TokenHash,
    read_token: Option<TokenHash>,
    stamps: Stamps,
}

#[derive(Clone, Copy, Debug)]
enum Edit {
    Fee(u32),
    Hold(u32),
    Count(u32),
    Route(bool),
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
    replaced: Vec<TokenHash>,
    /// As the API was last told.
    revoked: Vec<TokenHash>,
    /// The two configs have had the same edits, and neither folder has been put back.
    is_in_step: bool,
    counter: u32,
}

impl Edit {
    /// Says whether the settings have the entry.
    fn apply(self, to: &mut Settings) -> bool {
        match self {
            Self::Fee(fee) => to.fee_ppm = Ppm(fee),
            Self::Hold(hold) => lane(to).hold = Total::whole(hold.into()),
            Self::Count(count) => lane(to).count = count,
            Self::Route(true) => _ = to.routes.insert(PREFIX.into(), gateway()),
            Self::Route(false) => _ = to.routes.remove(PREFIX),
            Self::Token(name, _) | Self::Close(name) if !to.accounts.contains_key(&name) => return false,
            Self::Token(name, token) => to.accounts.insert(name, terms(token)),
            Self::Open(name) => to.accounts.insert(name, terms(name)),
            Self::Close(name) => to.accounts.remove(&name),
        }
        true
    }
}

fn lane(settings: &mut Settings) -> &mut Limits {
    settings.peers.get_mut(&PEER.name()).unwrap().lanes.get_mut(&Rig::method()).unwrap()
}

fn gateway() -> Gateway {
    Gateway::Node { id: Rig::secret_key(PEER).public().node_id(), method: Rig::method() }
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
        let folder = Folder {
            config: config.clone(),
            admin_token,
            read_token: None,
            stamps: Stamps::new(WallTime(0)),
        };
        let mut folders = [folder.clone(), folder];
        let mut site = Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            node: Bench::new(launch(folders[0].stamps.stamp(
                config.clone(),
                1,
                [Some(admin_token), None],
                WallTime(0),
            ))),
            backups: Default::default(),
            folders,
            primary: 0,
            standby: None,
            wanted: config,
            replaced: Vec::new(),
            revoked: Vec::new(),
            is_in_step: true,
            counter: 1_000,
        };
        site.settle();
        site.restart_standby();
        site.back_up();
        site
    }

    fn read(&mut self, instance: usize) -> SettingsFile {
        self.node.now.wall.0 += 1_000;
        let Folder { config, admin_token, read_token, stamps } = &mut self.folders[instance];
        stamps.stamp(
            config.clone(),
            instance as u8 + 1,
            [Some(*admin_token), *read_token],
            self.node.now.wall,
        )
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

    fn reload(&mut self) -> Result<Reply, Refusal> {
        let file = self.read(self.primary);
        self.ask(Request::Reload(Box::new(file))).inspect(|_| self.settle())
    }

    /// A crash may come before the folder hears what was taken.
    fn settle(&mut self) {
        if let Ok(Reply::Taken(Some(taken))) = self.ask(Request::Taken)
            && self.rng.random_ratio(7, 8)
        {
            self.folders[self.primary].stamps.settle(taken);
        }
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
        self.settle();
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

    /// With `repeats`, a value may be one that was used before. A token never is.
    fn draw_edit(&mut self, repeats: bool) -> Edit {
        let (fresh, account) = (self.fresh(), self.wanted.accounts.names(..).choose(&mut self.rng));
        let value = if repeats { self.rng.random_range(1..4) } else { fresh };
        match (self.rng.random_range(0..7), account) {
            (0, _) => Edit::Fee(value),
            (1, _) => Edit::Hold(value),
            (2, _) => Edit::Count(value),
            (3, _) if repeats => Edit::Route(self.rng.random()),
            (4, Some(name)) => Edit::Token(name, fresh),
            (5, Some(name)) => Edit::Close(name),
            _ => Edit::Open(format!("shop-{fresh}").parse().unwrap()),
        }
    }

    /// In the primary's config, and mostly in the standby's too. It is then put in force in any of the ways.
    fn edit(&mut self) {
        let (way, standby) = (self.rng.random_range(0..3), 1 - self.primary);
        let is_in_both = way == 0 || self.rng.random_ratio(5, 6);
        let (edit, server) = (self.draw_edit(self.is_in_step), if way == 0 { standby } else { self.primary });
        let mut edited = self.folders[server].config.clone();
        if !edit.apply(&mut edited) || edited == self.folders[server].config {
            return;
        }
        if self.rng.random_ratio(1, 4) {
            self.slip(server);
        }
        self.is_in_step &= is_in_both;
        edit.apply(&mut self.wanted);
        edit.apply(&mut self.folders[self.primary].config);
        if is_in_both {
            edit.apply(&mut self.folders[standby].config);
        }
        if self.rng.random_ratio(1, 4) {
            self.replace_admin_token(server, is_in_both);
        }
        // A start that fails, or a standby that looks at its config.
        for instance in 0..2 {
            if self.rng.random() {
                self.read(instance);
            }
        }
        match way {
            0 => self.take_over(),
            1 => self.restart_primary(),
            _ => _ = self.reload().unwrap(),
        }
        self.read(1 - self.primary);
    }

    /// An edit that is refused, and taken back.
    fn slip(&mut self, instance: usize) {
        let before = self.folders[instance].config.clone();
        let (edit, config) = (self.draw_edit(false), &mut self.folders[instance].config);
        // A file that was behind would catch up by it, so that taking it back would be an edit.
        if self.is_in_step || !matches!(edit, Edit::Close(_)) {
            edit.apply(config);
        }
        config.fee_ppm = Ppm(900_000);
        match instance == self.primary {
            true => _ = self.reload().unwrap_err(),
            false => _ = self.read(instance),
        }
        self.folders[instance].config = before;
    }

    /// The other config may get the same text, or its own, which counts from its next takeover.
    fn replace_admin_token(&mut self, server: usize, is_in_both: bool) {
        let [new, other] = [(); 2].map(|()| TokenHash::of(&self.fresh().to_string()));
        let old = std::mem::replace(&mut self.folders[server].admin_token, new);
        self.replaced.push(old);
        if is_in_both && self.folders[1 - server].admin_token == old {
            self.folders[1 - server].admin_token = if self.rng.random() { new } else { other };
        }
    }

    fn command(&mut self) {
        let edit = self.draw_edit(true);
        edit.apply(&mut self.wanted);
        let change = match edit {
            Edit::Fee(fee) => Change::Fee(Ppm(fee)),
            Edit::Hold(_) | Edit::Count(_) => {
                Change::Lane(PEER.name(), Rig::method(), Some(*lane(&mut self.wanted)))
            }
            Edit::Route(is_there) => Change::Route(PREFIX.into(), is_there.then(gateway)),
            Edit::Token(name, _) | Edit::Open(name) | Edit::Close(name) => {
                Change::Account(name, self.wanted.accounts.get(&name).cloned())
            }
        };
        self.ask(Request::Change(change)).unwrap();
    }

    fn back_up(&mut self) {
        (0..2).for_each(|instance| self.backups[instance].push(self.folders[instance].clone()));
    }

    /// The whole folder, the config on an empty disk, or the data alone.
    fn restore(&mut self) {
        let instance = self.rng.random_range(0..2);
        let backup = self.backups[instance].iter().choose(&mut self.rng).unwrap().clone();
        let lost = self.folders[instance].admin_token;
        self.folders[instance] = match self.rng.random_range(0..3) {
            0 => Folder { stamps: backup.stamps, ..self.folders[instance].clone() },
            1 => Folder { stamps: Stamps::new(self.node.now.wall), ..backup },
            _ => backup,
        };
        self.is_in_step = false;
        let (token, was_standby) = (self.folders[instance].admin_token, instance != self.primary);
        if self.replaced.contains(&token) && self.rng.random() {
            if instance == self.primary {
                self.restart_primary();
            } else {
                self.restart_standby();
                self.take_over();
            }
            assert!(self.revoked.contains(&token) && self.live() == self.wanted);
        }
        if was_standby {
            self.folders[instance].admin_token = lost;
            return if instance == self.primary { self.restart_primary() } else { self.restart_standby() };
        }
        if self.folders[instance].admin_token != lost || self.rng.random() {
            self.folders[instance].admin_token = TokenHash::of(&self.fresh().to_string());
            self.replaced.push(lost);
        }
        self.restart_primary();
    }

    fn step(&mut self, restores: bool) {
        match self.rng.random_range(0..14) {
            0..4 => self.edit(),
            4..6 => self.command(),
            6..8 => self.take_over(),
            8 => self.restart_standby(),
            9 => self.restart_primary(),
            10 => _ = self.reload().unwrap(),
            11 => self.node.checkpoint(),
            12 => self.back_up(),
            _ if restores => self.restore(),
            _ => self.edit(),
        }
    }
}

#[test]
fn nothing_revoked_returns_no_limit_moves_unasked_no_edit_is_lost_and_no_takeover_fails() {
    for seed in 0..600 {
        let mut site = Site::new(seed);
        for step in 0..60 {
            site.step(seed % 2 == 0);
            assert_eq!(site.live(), site.wanted, "seed {seed}, step {step}");
            let current = site.folders.iter().map(|folder| &folder.admin_token);
            for token in current.chain(&site.replaced) {
                assert_eq!(
                    site.revoked.contains(token),
                    site.replaced.contains(token),
                    "seed {seed}, step {step}"
                );
            }
        }
    }
}

#[test]
fn an_old_config_undoes_nothing_once_its_revoked_token_is_replaced_or_the_right_one_is_back() {
    for is_put_back in [false, true] {
        let mut site = Site::new(5);
        let old = site.folders[0].clone();
        for edit in [Edit::Hold(10), Edit::Open("juma".parse().unwrap())] {
            assert!(edit.apply(&mut site.folders[0].config) && edit.apply(&mut site.wanted));
        }
        site.replace_admin_token(0, false);
        site.reload().unwrap();
        Edit::Hold(5).apply(&mut site.wanted);
        let lowered = Change::Lane(PEER.name(), Rig::method(), Some(*lane(&mut site.wanted)));
        site.ask(Request::Change(lowered)).unwrap();

        let right = site.folders[0].clone();
        site.folders[0] = Folder { stamps: right.stamps.clone(), ..old };
        site.restart_primary();
        assert!(site.revoked.contains(&site.folders[0].admin_token));
        match is_put_back {
            true => site.folders[0] = Folder { stamps: site.folders[0].stamps.clone(), ..right },
            false => site.replace_admin_token(0, false),
        }
        site.reload().unwrap();
        assert_eq!(site.live(), site.wanted);
        assert!(!site.revoked.contains(&site.folders[0].admin_token));
    }
}

#[test]
fn an_edit_at_a_standby_is_not_taken_for_one_that_the_journal_had_undone_before() {
    for was_stopped in [false, true] {
        let mut site = Site::new(9);
        let first = site.wanted.fee_ppm.0;
        for fee in [first + 1, first] {
            Edit::Fee(fee).apply(&mut site.folders[0].config);
            site.reload().unwrap();
        }
        match was_stopped {
            true => site.restart_standby(),
            false => site.folders[1].stamps.note_unchanged(WallTime(site.node.now.wall.0 + 1)),
        }
        Edit::Fee(first + 1).apply(&mut site.wanted);
        site.folders.iter_mut().for_each(|folder| folder.config = site.wanted.clone());
        site.take_over();
        assert_eq!(site.live(), site.wanted);

        Edit::Fee(70).apply(&mut site.wanted);
        site.ask(Request::Change(Change::Fee(Ppm(70)))).unwrap();
        site.take_over();
        assert_eq!(site.live(), site.wanted);
    }
}

#[test]
fn a_standby_learns_from_the_log_that_its_admin_token_was_replaced() {
    let mut site = Site::new(7);
    site.replace_admin_token(0, false);
    site.reload().unwrap();
    let ((mut standby, _), mut outputs) = (site.standby.take().unwrap(), Vec::new());
    standby.preview(&mut |key| site.node.journal.find(key));
    standby.take_outputs(&mut outputs);
    assert!(
        matches!(&outputs[..], [Output::Tokens(tokens)] if tokens.revoked == [site.folders[1].admin_token])
    );
}

#[test]
fn a_takeover_revokes_no_token_that_the_standby_never_ran_with() {
    let mut site = Site::new(8);
    let Folder { config, admin_token, stamps, .. } = site.folders[0].clone();
    (site.folders[1].stamps, site.folders[1].admin_token) = (stamps.copied(), TokenHash::of("its own"));
    site.restart_standby();
    site.folders[1].stamps.look_at(&config, [Some(admin_token), None], site.node.now.wall);
    site.take_over();
    assert_eq!(site.revoked, []);
}

#[test]
fn a_read_token_that_is_put_back_stays_off_and_spoils_no_edit() {
    let (mut site, token) = (Site::new(6), TokenHash::of("a monitor's"));
    for read_token in [Some(token), None] {
        site.folders[0].read_token = read_token;
        site.restart_primary();
    }
    site.folders[0].read_token = Some(token);
    assert!(Edit::Close(customer()).apply(&mut site.folders[0].config));
    site.restart_primary();
    assert_eq!(site.live(), site.folders[0].config);
    assert!(site.revoked.contains(&token));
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
    assert!(matches!(site.reload(), Err(Refusal::Invalid(_))));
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

#[test]
fn a_new_address_with_no_port_is_refused_by_a_reload_and_by_a_start() {
    let mut site = Site::new(10);
    let set_address = |config: &mut Settings, of_hub| match of_hub {
        true => config.hubs.values_mut().for_each(|hub| hub.address = "york.example".into()),
        false => config.peers.get_mut(&PEER.name()).unwrap().address = Some("bob.example".into()),
    };
    for of_hub in [true, false] {
        set_address(&mut site.folders[0].config, of_hub);
        assert!(matches!(site.reload(), Err(Refusal::Invalid(cause)) if cause.contains("not a host:port")));
        assert_eq!(site.live(), site.wanted);
        let file = SettingsFile::from(std::mem::replace(&mut site.folders[0].config, site.wanted.clone()));
        assert!(Bench::new(launch(file)).machine.halted().is_some_and(|it| it.contains("not a host:port")));
    }
}

#[test]
fn after_an_upgrade_a_restored_config_brings_in_no_token_that_the_node_does_not_know() {
    for is_new in [false, true] {
        let mut site = Site::new(11);
        // As in format version 2, this start records no tokens.
        site.node = Bench::new(launch(site.wanted.clone().into()));
        site.node.settle();
        site.folders[0].stamps = Stamps::of_baseline(site.wanted.clone());
        site.restart_primary();
        let (right, unknown) = (site.folders[0].admin_token, TokenHash::of("replaced long ago"));
        let stamps = if is_new { Stamps::of_new_config } else { Stamps::new };
        (site.folders[0].stamps, site.folders[0].admin_token) = (stamps(site.node.now.wall), unknown);
        let (mut standby, mut outputs) = (launch(site.read(0)), Vec::new());
        standby.preview(&mut |key| site.node.journal.find(key));
        standby.take_outputs(&mut outputs);
        assert_eq!(matches!(&outputs[..], [Output::Tokens(it)] if it.revoked == [unknown]), !is_new);
        site.restart_primary();
        assert_eq!(site.revoked, [if is_new { right } else { unknown }]);

        site.replace_admin_token(0, false);
        site.reload().unwrap();
        assert!(site.revoked.contains(&right) && !site.revoked.contains(&site.folders[0].admin_token));
    }
}
