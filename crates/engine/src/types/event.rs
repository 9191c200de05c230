//! What a node tells its operator without being asked. Payments are not here: the history lists them in order.

use serde::{Deserialize, Serialize};
use tallow_money::{Method, Name, Signed, Total};
use tallow_wire::PublicKey;
use utoipa::ToSchema;

use crate::prices::Halt;
use crate::types::band::MoveAction;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(as = Notice)]
#[serde(tag = "type", content = "data", rename_all = "snake_case")]
pub enum Event {
    PeerUp {
        peer: PublicKey,
    },
    PeerDown {
        peer: PublicKey,
    },
    HubUp {
        hub: Name,
    },
    HubDown {
        hub: Name,
    },
    /// The hub has lost some of what it had confirmed, so it counts as down.
    HubWentBack {
        hub: Name,
    },
    /// Little is left of the credit that this node can spend with the peer.
    HoldLow {
        peer: PublicKey,
        method: Method,
        sendable: Total,
    },
    /// The hub account cannot give every lane its top-up.
    AccountShort {
        method: Method,
        balance: Total,
        wanted: Total,
    },
    /// Customers are owed this much more than the node has.
    Unbacked {
        method: Method,
        amount: Total,
    },
    /// This node's own price has expired, so it converts nothing.
    StalePrice,
    /// This node has stopped converting one asset.
    AssetHalted {
        asset: Name,
        reason: Halt,
    },
    /// This node has used up its loss budget, so it converts nothing.
    LossLimit,
    /// The funds in a method have left their band, or soon will. After a restart it comes again, with the same `key`.
    RebalanceDue {
        key: String,
        action: MoveAction,
        amount: Total,
        method: Method,
        funds: Total,
        runway_s: Option<u64>,
    },
    /// This maker is near a position limit. It too comes again after a restart.
    HedgeDue {
        key: String,
        action: MoveAction,
        amount: Total,
        asset: Name,
        position: Signed,
        runway_s: Option<u64>,
    },
    /// Firm quotes and returns have lost half of their budget. They stop before all of it is gone.
    BudgetLow {
        method: Method,
        lost: Total,
    },
    /// The peer has captured more than it is owed.
    Drift {
        peer: PublicKey,
        method: Method,
        loss: Total,
    },
}
