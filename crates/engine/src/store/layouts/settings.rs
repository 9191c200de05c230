use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tallow_wire::Endpoint;

use super::*;
use crate::business::{AccountPolicy, FeeSchedule};
use crate::prices::MakerSettings;
use crate::routes::Relays;
use crate::settings::{Account, Gateway, Interledger, Limits, Peer, Webhook};

layout!(enum Change {
    0 => Fee(fee: Ppm),
    1 => QuoteBand(band: Ppm),
    2 => Hub(name: Name, hub: Option<Endpoint>),
    3 => Peer(name: Name, peer: Option<Peer>),
    4 => Lane(peer: Name, method: Method, limits: Option<Limits>),
    5 => Account(name: Name, account: Option<Account>),
    6 => Route(prefix: String, gateway: Option<Gateway>),
    7 => Maker(maker: Option<MakerSettings>),
    8 => Subscribe(makers: BTreeSet<NodeId>),
    9 => TrustedMakers(makers: BTreeSet<NodeId>),
    10 => Dust(dust: BTreeMap<Name, Amount>),
    11 => Capital(method: Method, capital: Option<Total>),
    60 => Band(method: Method, band: Option<Band>),
    20 => Webhook(name: Name, webhook: Option<Webhook>),
    30 => Relays(relays: Relays),
    86 => CopyLimits(limits: BTreeMap<Name, Total>),
    87 => Policy(account: Name, policy: AccountPolicy),
    88 => PeerFrozen(peer: Name, frozen: bool),
});
layout!(
    struct AccountPolicy {
        frozen: bool,
        screened: bool,
        pays_out: bool,
        holder: Option<String>,
        fee: Option<Box<FeeSchedule>>,
    }
);

layout!(
    struct Relays {
        only: Option<BTreeSet<NodeId>>,
        never: BTreeSet<NodeId>,
    }
);
layout!(
    struct Webhook {
        url: String,
        secret: String,
        account: Option<Name>,
        after: Option<String>,
    }
);
layout!(
    struct Versions {
        current: u64,
        applied: u64,
    }
);
layout!(
    struct ApiTokens {
        admin: Option<TokenHash>,
        read: Option<TokenHash>,
    }
);
layout!(
    struct Endpoint {
        key: PublicKey,
        address: String,
    }
);
layout!(
    struct Peer {
        key: PublicKey,
        address: Option<String>,
        weight: u16,
        lanes: BTreeMap<Method, Limits>,
    }
);
layout!(
    struct Limits {
        hold: Total,
        cap: Total,
        cap_in: Option<Total>,
        count: u32,
        largest_packet: Amount,
    }
);
layout!(
    struct Account {
        method: Method,
        token_sha256: TokenHash,
        overdraft: Total,
        ceiling: Option<Total>,
        largest_packet: Amount,
        count: u32,
        interledger: Arc<Interledger>,
        #[since(4, Total::ZERO)]
        retry_allowance: Total,
    }
);
layout!(
    struct Interledger {
        spsp: bool,
        url: Option<String>,
        token: Option<String>,
        accept_routes: Vec<String>,
        advertise_routes: Vec<String>,
        #[since(4, None)]
        overpay: Option<Amount>,
    }
);
layout!(enum Gateway { 0 => Account(name: Name), 1 => Node { id: NodeId, method: Method } });
