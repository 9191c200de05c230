//! What is journalled of an outside receiver.

use tallow_money::{Amount, Method, Ppm, Total};
use tallow_wire::{NodeId, WallTime};

use crate::frame::PacketId;
use crate::types::payee::StreamDetails;

#[derive(Clone, Debug)]
pub(crate) struct Outside {
    pub details: StreamDetails,
    /// Where the payment leaves the mesh, or ends if the receiver is an account in it.
    pub exit: (NodeId, Method),
    /// The receiver's, once it has said.
    pub scale: Option<u8>,
    /// Makes the payment's packets differ from all others under the same secret. Its first new packet draws it.
    pub nonce: Option<u64>,
    pub stage: Stage,
    /// Only version 2 went by this.
    pub expires: WallTime,
    /// The receiver's total for the stream, in its own units, while that shows what this payment has brought.
    pub total: Option<u64>,
    /// Another payment has used the connection while this one did.
    pub is_shared: bool,
    /// Only version 2 went by this.
    pub is_unpaid: bool,
    /// What will have been sent when an exact amount has arrived, at the rate that the receiver last showed.
    pub cost: Option<Total>,
    /// The last with money for the receiver.
    pub last_packet: PacketId,
    /// What the last bundle with money should bring to `exit`. Zero if that is not known.
    pub expected: Amount,
    /// Only version 3 went by this.
    pub is_offer_open: bool,
    /// The last packet is to be smaller than the one that showed the rate, so it is first sent as a probe.
    pub needs_probe: bool,
    /// The operator has charged a reimbursement that was waiting. It goes on any terms from then on.
    pub is_insisted: bool,
    /// How far short of the packet the last node may let the latest reimbursement fall.
    pub shortfall: Ppm,
    /// What the latest packet tells a Tallow node's own receiver that it takes to be due.
    pub aim: Option<Amount>,
    /// The payment's failure says that a packet is in doubt, which is true only while that lasts.
    pub has_reported_doubt: bool,
    /// The most that an exact amount may cost, by a price that others confirm.
    pub fair_limit: Option<Total>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    Paying,
    /// A hop has rejected a packet. The receiver is asked whether it has it all the same.
    Checking,
    /// A packet's answer is lost. The receiver is asked for its total.
    Asking,
    /// The same. Only versions up to 4 told the two apart.
    AskingByName,
    /// Its total does not show whether the packet arrived.
    Unanswerable,
    /// It brought this much, in the receiver's units. Its value now goes to the account that carried it.
    /// Zero if only the operator says that it arrived.
    Reimbursing(u64),
    Closing,
    Closed,
    /// A restore has lost the books that went on with it. They may have paid all the rest, and its carrier.
    Forgotten,
    /// It was asked for during a restore, and only the operator knows whether the lost books paid it.
    Undecided,
}
