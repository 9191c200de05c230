use tallow_wire::Signature;

use super::*;
use crate::business::{Disbursement, Id, PayeeDetails, PaymentStatus, RemittanceState, SignedStatus};
use crate::types::address::Address;

scalars!(Signature);

layout!(
    struct PayeeDetails {
        name: String,
        account: String,
    }
);

layout!(enum RemittanceState {
    0 => Waiting, 1 => Taken, 2 => PaidOut, 3 => Credited, 4 => Returning, 5 => Returned, 6 => Cancelled,
});

layout!(
    struct Disbursement {
        state: RemittanceState,
        at: WallTime,
        note: String,
        key: Option<String>,
        screened: bool,
        #[since(5, false)]
        released: bool,
        #[since(6, None)]
        taken_by: Option<String>,
    }
);

layout!(
    struct PaymentStatus {
        state: RemittanceState,
        receipt: SignedStatus,
    }
);

layout!(
    struct SignedStatus {
        sender: NodeId,
        to: Address,
        id: Id,
        amount: Total,
        payee: PayeeDetails,
        number: u8,
        state: RemittanceState,
        note: String,
        at: WallTime,
        key: PublicKey,
        signature: Signature,
    }
);
