//! Settings and tokens have one home: they change when they are asked to, and never at a start.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallow_engine::business::{self, ApiTokens, Keep, Role};
use tallow_engine::{
    Account, Change, Difference, Engine, Gateway, HIDDEN, Limits, Node, Output, Proposal, Refusal, Reply,
    Request, Seed, Settings, Ticket, Webhook,
};
use tallow_journal::memory::Bench;
use tallow_journal::{Journal, Machine};
use tallow_lab::plan::{Process, customer};
use tallow_lab::sim::Rig;
use tallow_money::{Name, Ppm, Total};
use tallow_wire::TokenHash;

const PEER: Process = Process::Node(1);
const PREFIX: &str = "g.elsewhere";

struct Site {
    node: Bench<Node>,
    /// As the API was last told.
    tokens: Option<ApiTokens>,
}

fn lane(settings: &mut Settings) -> &mut Limits {
    settings.peers.get_mut(&PEER.name()).unwrap().lanes.get_mut(&Rig::method()).unwrap()
}

fn terms(token: impl ToString) -> Account {
    Account::new(Rig::method(), &token.to_string())
}

fn webhook(secret: impl ToString) -> Webhook {
    Webhook { url: "https://shop.example".into(), secret: secret.to_string(), account: None, after: None }
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn first_settings() -> Settings {
    Rig::line(2).settings.remove(0)
}

fn launch(settings: Settings, admin_token: &str) -> Node {
    let seed = Seed { settings, tokens: ApiTokens::new(admin_token, None) };
    Node::new(Rig::secret_key(Process::Node(0)), seed).unwrap()
}

impl Site {
    fn new() -> Self {
        Self { node: Bench::new(launch(first_settings(), "first")), tokens: None }
    }

    fn ask(&mut self, request: Request) -> Result<Reply, Refusal> {
        self.node.call(|node, cx| node.request(cx, Ticket(1), request));
        self.node.settle();
        let (mut outputs, mut answer) = (Vec::new(), None);
        self.node.machine.take_outputs(&mut outputs);
        for output in outputs {
            match output {
                Output::Reply(_, reply) => answer = Some(reply),
                Output::Tokens(tokens) => self.tokens = tokens.api,
                _ => {}
            }
        }
        answer.expect("every request is answered")
    }

    fn export(&mut self) -> Proposal {
        let Ok(Reply::Export(settings, version, _)) = self.ask(Request::Export) else {
            panic!("no settings")
        };
        Proposal { version: Some(version), ..(*settings).into() }
    }

    fn live(&mut self) -> Settings {
        let Ok(Reply::Settings(live)) = self.ask(Request::Settings) else { panic!("no settings") };
        *live
    }

    fn apply(&mut self, proposal: &Proposal) -> Result<Difference, String> {
        match self.ask(Request::Apply(Box::new(proposal.clone()))) {
            Ok(Reply::Difference(difference)) => Ok(*difference),
            other => Err(other.unwrap_err().to_string()),
        }
    }

    fn reset(&mut self, token: &str) -> Result<Reply, Refusal> {
        self.ask(Request::ResetTokens(vec![(Role::Admin, Some(token.into()))]))
    }

    /// Returns the tokens that the instance would have accepted as a standby.
    fn take_over(&mut self, mut node: Node) -> Option<ApiTokens> {
        let (mut journal, mut outputs) = (self.node.journal.clone(), Vec::new());
        let records = Vec::from_iter(self.node.journal.records.iter().map(|(_, record)| &record[..]));
        node.check(&records, &mut |key| journal.find(key)).expect("the process does not exit");
        node.preview(&mut |key| journal.find(key));
        node.take_outputs(&mut outputs);
        self.node.restart(node);
        assert_eq!(self.node.machine.halted(), None);
        outputs.into_iter().find_map(|output| if let Output::Tokens(it) = output { it.api } else { None })
    }
}

/// Makes one edit that no earlier step has made, and returns the command that would do the same.
fn edit(settings: &mut Settings, rng: &mut ChaCha8Rng, step: u32) -> Change {
    match rng.random_range(0..5) {
        0 => {
            settings.fee_ppm = Ppm(1_000 + step);
            Change::Fee(settings.fee_ppm)
        }
        1 => {
            lane(settings).hold = Total::whole((5_000 + step).into());
            Change::Lane(PEER.name(), Rig::method(), Some(*lane(settings)))
        }
        2 => {
            settings.webhooks.insert(name("shop"), webhook(step));
            Change::Webhook(name("shop"), Some(webhook(step)))
        }
        kind => {
            let account = if kind == 3 { customer() } else { name(&format!("shop-{step}")) };
            settings.accounts.insert(account, terms(step));
            Change::Account(account, Some(terms(step)))
        }
    }
}

#[test]
fn no_start_changes_a_setting_no_old_file_undoes_one_and_no_revoked_token_works_again() {
    let mut refusals = 0;
    for seed in 0..600 {
        let (mut site, mut rng) = (Site::new(), ChaCha8Rng::seed_from_u64(seed));
        let (mut wanted, mut files) = (first_settings(), vec![site.export()]);
        let (mut admin_tokens, mut customer_tokens) = (vec!["first".to_owned()], Vec::<TokenHash>::new());
        for step in 0..60 {
            let (mut old, at) =
                (files.choose(&mut rng).unwrap().clone(), format!("seed {seed}, step {step}"));
            let in_force = ApiTokens::new(admin_tokens.last().unwrap(), None);
            match rng.random_range(0..9) {
                0 => _ = site.ask(Request::Change(edit(&mut wanted, &mut rng, step))).unwrap(),
                1 => {
                    let mut file = site.export();
                    edit(&mut file.settings, &mut rng, step);
                    assert_eq!(
                        site.apply(&Proposal { dry_run: true, ..file.clone() }).unwrap().count,
                        1,
                        "{at}"
                    );
                    assert_eq!(site.live(), wanted, "{at}");
                    assert_eq!([0; 2].map(|_| site.apply(&file).unwrap().count), [1, 0], "{at}");
                    wanted = file.settings;
                }
                2 => {
                    let is_refused = site.apply(&old).is_err();
                    assert_eq!(is_refused, old.settings != wanted, "{at}");
                    refusals += usize::from(is_refused);
                }
                3 => {
                    old.settings.accounts = wanted
                        .accounts
                        .iter()
                        .map(|(name, now)| (*name, old.settings.accounts.get(name).unwrap_or(now).clone()))
                        .collect();
                    let revives = old.settings.accounts != wanted.accounts;
                    assert_eq!(
                        site.apply(&Proposal { force: true, ..old.clone() }).is_err(),
                        revives,
                        "{at}"
                    );
                    wanted = if revives { wanted } else { old.settings };
                }
                4 => {
                    let former = admin_tokens[..admin_tokens.len() - 1].choose(&mut rng);
                    assert!(former.is_none_or(|former| site.reset(former).is_err()), "{at}");
                    admin_tokens.push(format!("token {step}"));
                    site.reset(admin_tokens.last().unwrap()).unwrap();
                }
                5 => files.push(site.export()),
                6 => site.node.checkpoint(),
                kind => {
                    let mut token = admin_tokens.choose(&mut rng).unwrap().clone();
                    if kind == 7 {
                        edit(&mut old.settings, &mut rng, step);
                        token = format!("edited {step}");
                    }
                    assert_eq!(site.take_over(launch(old.settings, &token)), Some(in_force), "{at}");
                }
            }
            assert_eq!(site.live(), wanted, "{at}");
            assert_eq!(site.tokens, Some(ApiTokens::new(admin_tokens.last().unwrap(), None)), "{at}");
            let token = wanted.accounts[&customer()].token_sha256;
            if customer_tokens.last() != Some(&token) {
                assert!(!customer_tokens.contains(&token), "{at}");
                customer_tokens.push(token);
            }
        }
    }
    assert!(refusals > 200, "old files were tried");
}

#[test]
fn a_file_with_no_version_follows_itself_and_undoes_no_command() {
    let (mut site, mut file) = (Site::new(), Proposal::from(first_settings()));
    for fee in [200, 300] {
        file.settings.fee_ppm = Ppm(fee);
        assert_eq!(site.apply(&file).unwrap().count, 1);
    }
    site.ask(Request::Change(Change::Fee(Ppm(0)))).unwrap();
    let other = site.export();
    site.apply(&other).unwrap();
    assert!(site.apply(&file).unwrap_err().contains("was last applied: fee_ppm"));
    for (fee, count) in [(0, 0), (400, 1)] {
        file.settings.fee_ppm = Ppm(fee);
        assert_eq!(site.apply(&file).unwrap().count, count);
    }
}

#[test]
fn a_file_leaves_alone_hidden_secrets_announced_routes_and_accounts_if_it_lists_none() {
    let (mut site, mut connector) = (Site::new(), terms("connector"));
    let interledger = std::sync::Arc::make_mut(&mut connector.interledger);
    (interledger.token, interledger.accept_routes) = (Some("its-own".into()), vec![PREFIX.into()]);
    site.ask(Request::Change(Change::Account(name("rafiki"), Some(connector.clone())))).unwrap();
    site.ask(Request::Change(Change::Webhook(name("shop"), Some(webhook("a secret"))))).unwrap();
    site.ask(Request::LearnRoute(PREFIX.into(), Gateway::Account(name("rafiki")))).unwrap();
    let (before, mut file) = (site.live(), site.export());
    assert!(before.routes.contains_key(PREFIX) && file.settings.routes.is_empty());

    connector.hide_secret();
    file.settings.accounts.insert(name("rafiki"), connector);
    file.settings.webhooks.values_mut().for_each(Webhook::hide_secret);
    assert_eq!(site.apply(&file).unwrap().count, 0);
    file.settings.accounts = Default::default();
    assert_eq!(site.apply(&file).unwrap().unlisted_accounts, 2);
    file.settings.webhooks.insert(name("new"), webhook(HIDDEN));
    assert!(site.apply(&file).unwrap_err().contains("no secret to keep"));
    assert_eq!(site.live(), before);
}

#[test]
fn a_token_that_was_replaced_cannot_return_in_the_other_role() {
    let mut site = Site::new();
    site.reset("second").unwrap();
    for token in ["first", "second"] {
        assert!(site.ask(Request::ResetTokens(vec![(Role::Read, Some(token.into()))])).is_err());
    }
}

#[test]
fn a_change_of_terms_keeps_the_token_that_the_account_has_by_then() {
    let (mut site, account) = (Site::new(), customer());
    let token = TokenHash::of("the replacement");
    site.ask(business::Request::ReplaceToken { account, token }.into()).unwrap();
    let (terms, keep) = (Account { count: 7, ..terms("unused") }, Keep { token: true, ..Keep::default() });
    site.ask(business::Request::SetAccount { account, terms: terms.clone(), keep }.into()).unwrap();
    assert_eq!(site.live().accounts[&account], Account { token_sha256: token, ..terms });
}

#[test]
fn a_name_that_never_had_money_opens_again_only_for_its_owner() {
    let mut site = Site::new();
    site.ask(Request::Change(Change::Account(customer(), None))).unwrap();
    site.take_over(launch(first_settings(), "first"));
    let refusal = site.ask(Request::Change(Change::Account(customer(), Some(terms("newcomer")))));
    assert!(matches!(refusal, Err(Refusal::Invalid(cause)) if cause.contains("reopen")));
    site.ask(Request::Reopen(customer(), terms("owner"))).unwrap();
}

#[test]
fn a_new_address_with_no_port_is_refused_in_a_file_and_by_a_first_start() {
    let mut site = Site::new();
    for of_hub in [true, false] {
        let mut file = first_settings();
        match of_hub {
            true => file.hubs.values_mut().for_each(|hub| hub.address = "york.example".into()),
            false => file.peers.get_mut(&PEER.name()).unwrap().address = Some("bob.example".into()),
        }
        assert!(site.apply(&file.clone().into()).unwrap_err().contains("not a host:port"));
        assert_eq!(site.live(), first_settings());
        assert!(
            Bench::new(launch(file, "first"))
                .machine
                .halted()
                .is_some_and(|it| it.contains("not a host:port"))
        );
    }
}
