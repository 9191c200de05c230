//! What the operator sees of a packet that may be owed.

use serde::{Deserialize, Serialize};
use tallow_money::{Amount, Method, Name};
use tallow_wire::WallTime;
use utoipa::ToSchema;

use crate::business::Id;

/// A packet that an account's ILP client was given, and for which no Fulfill or clear Reject came in time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnpaidPacket {
    pub id: Id,
    pub account: Name,
    pub method: Method,
    /// What the account is owed, if it took the packet.
    pub amount: Amount,
    /// In hexadecimal. A client that took the packet can show the preimage, whose SHA-256 this is.
    pub condition: String,
    pub destination: String,
    pub expired_at: WallTime,
}
