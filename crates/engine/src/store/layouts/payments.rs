use tallow_journal::BootTime;

use super::attempts::{After, Log};
use super::*;
use crate::business::{Id, PayeeDetails, Payer, PaymentStatus, QuoteId, Tariff};
use crate::frame::Hop;
use crate::frame::PacketId;
use crate::store::Repeat;
use crate::store::{Attempt, Closing, ClosingKey, Cover, Outside, Stage, Stripe};
use crate::types::address::Address;
use crate::types::cause::{FailureCause, Giver};
use crate::types::earlier_words::cause_in;
use crate::types::failure::LoggedAttempt;
use crate::types::history::Derived;
use crate::types::history::{Failure, News, Payment, PaymentState, Returned};
use crate::types::order::{Minimum, Mode, Order};
use crate::types::origin::{Recall, Voucher};
use crate::types::payee::{Bill, Payee, StreamDetails};

scalars!(BootTime);

layout!(
    struct Order {
        account: Name,
        key: String,
        from: Method,
        to: Payee,
        amount: Total,
        minimum: Minimum,
        mode: Mode,
        packet: Option<Amount>,
        memo: String,
        timeout_s: u32,
        #[since(2, None)]
        quote: Option<Box<QuoteId>>,
        #[since(2, None)]
        invoice: Option<Id>,
        #[since(2, false)]
        refundable: bool,
        #[since(2, None)]
        payer: Option<Box<Payer>>,
        #[since(4, None)]
        payee: Option<Box<PayeeDetails>>,
    }
);
layout!(enum Payee { 0 => Mesh(address: Address), 1 => Outside(name: String) });
layout!(
    struct Address {
        node: NodeId,
        method: Method,
        account: Name,
    }
);
layout!(enum Minimum { 0 => Amount(amount: Total), 1 => Slippage(slippage: Ppm), 2 => Exact(amount: Total) });
layout!(enum Mode { 0 => Whole, 1 => Streamed, 2 => Auto, 3 => Atomic });

layout!(
    struct Payment {
        order: Order,
        at: WallTime,
        state: PaymentState,
        minimum: Option<Total>,
        sent: Total,
        delivered: Total,
        #[since(2, Total::ZERO)]
        in_doubt: Total,
        #[since(2, Total::ZERO)]
        written_off: Total,
        packets: u32,
        attempts: u32,
        hops: u8,
        failure: Option<Failure>,
        outside_asset: Option<Name>,
        #[since(2, None)]
        id: Option<Id>,
        #[since(2, Total::ZERO)]
        fee: Total,
        attempt_log: Vec<LoggedAttempt> => Log { from: order.from, to: order.to.address(), began: at.0 },
        #[since(2, false)]
        cancelled: bool,
        #[since(3, order.exact().is_some() && order.to.address().is_none())]
        is_for_due: bool,
        #[since(4, None)]
        reported: Option<Total>,
        #[since(4, News::Ended)]
        news: News,
        ended_at: Option<WallTime> => After(at.0),
        #[since(4, false)]
        covered: bool,
        #[since(4, None)]
        returned: Option<Box<Returned>>,
        #[since(4, None)]
        status: Option<Box<PaymentStatus>>,
        #[since(4, None)]
        taken_twice: Option<Box<Total>>,
        #[since(5, None)]
        cost: Option<Box<Total>>,
        #[since(5, None)]
        unconfirmed: Option<Box<(Total, Total)>>,
        #[since(6, None)]
        arrival_seal: Option<Box<[u8; 16]>>,
        outcome: Derived,
    }
    before 6 => Payment::with_failure_attributed
);

impl Stored<'_> for Derived {
    fn write(&self, _: &mut Vec<u8>) {}

    fn read(_: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self)
    }
}

layout!(enum News { 0 => Ended, 1 => Returned, 2 => Status, 9 => TakenTwice, 10 => Cancelled });
layout!(enum PaymentState { 0 => Pending, 1 => Complete, 2 => Partial, 3 => Failed, 4 => Abandoned, 5 => Returning, 6 => Returned });
layout!(
    struct Failure {
        code: String,
        message: String,
        #[since(6, cause_in(code.as_bytes(), &message))]
        cause: FailureCause,
        #[since(6, Giver::Unknown)]
        given_by: Giver,
        #[since(6, None)]
        refused_by: Option<NodeId>,
    }
);
layout!(enum Giver { 0 => OwnNode, 1 => Relay, 2 => Receiver, 3 => Outside, 4 => Unknown });
layout!(enum FailureCause {
    0 => Cancelled,
    1 => TakenBack,
    2 => AccountBarred,
    3 => StoppedByRestore,
    4 => Superseded,
    5 => PaidElsewhere,
    6 => HadNotArrived,
    7 => HadNotArrivedAgain,
    8 => RejectedByApprover,
    9 => AwaitsOperator,
    10 => AwaitsStore,
    11 => AwaitsHub,
    12 => NotBackedUp,
    13 => PastCover,
    14 => NoCover,
    15 => QuoteExpired,
    16 => TakesNoPayee,
    17 => UnknownNode,
    18 => Overtaken,
    19 => NoSuchAccount,
    20 => InvoiceNotPayable,
    21 => ReceiverFull,
    22 => MakerFull,
    23 => NoLivePrice,
    24 => NeedsMinimum,
    25 => HubDown,
    26 => NotDelivered,
    27 => NoHubAccount,
    28 => NoRoute,
    29 => UnderMinimum,
    30 => NotAccepted,
    31 => TooLarge,
    32 => TooSmall,
    33 => NoRoom,
    34 => NoPrice,
    35 => Unreachable,
    36 => TimedOut,
    37 => Temporary,
    38 => Other,
});

layout!(
    struct Progress {
        payment: Payment,
        receiver: Option<ExchangeKey>,
        // Version 1 had an option here, which has the bytes of a list of at most one.
        attempts: Vec<Attempt>,
        reached: Total,
        told: Total,
        date: WallTime,
        outside: Option<Box<Outside>>,
        #[since(2, None)]
        charge: Option<Box<(Tariff, Name)>>,
        #[since(3, None)]
        volley_end: Option<Total>,
        #[since(3, None)]
        worst_rate: Option<(Total, Total)>,
        #[since(3, false)]
        is_stopped: bool,
        #[since(3, false)]
        is_disputed: bool,
        #[since(4, false)]
        is_remittance: bool,
        #[since(4, None)]
        cover: Option<Box<Cover>>,
        #[since(5, false)]
        is_granted: bool,
        #[since(4, None)]
        max_fee: Option<Ppm>,
        #[since(4, None)]
        recall: Option<Box<Recall>>,
        #[since(4, None)]
        voucher: Option<Box<Voucher>>,
        #[since(5, Repeat::No)]
        repeat: Repeat,
        #[since(5, None)]
        repeats_end: Option<WallTime>,
        #[since(5, None)]
        deadline: Option<BootTime>,
    }
);
layout!(
    struct Attempt {
        number: u32,
        offset: Total,
        value: Amount,
        parts: u16,
        route: Vec<Hop>,
        #[since(2, None)]
        stripe: Option<Stripe>,
        #[since(2, false)]
        completes: bool,
    }
);
layout!(
    struct Stripe {
        index: u8,
        least: Total,
        date: WallTime,
    }
);
layout!(
    struct Hop {
        node: NodeId,
        method: Method,
        least: Amount,
    }
);
layout!(
    struct Outside {
        details: StreamDetails,
        exit: (NodeId, Method),
        scale: Option<u8>,
        #[since(2, None)]
        nonce: Option<u64>,
        #[since(2, Stage::Paying)]
        stage: Stage,
        #[since(2, WallTime(0))]
        expires: WallTime,
        #[since(2, None)]
        total: Option<u64>,
        #[since(2, false)]
        is_shared: bool,
        #[since(2, false)]
        is_unpaid: bool,
        #[since(2, None)]
        cost: Option<Total>,
        #[since(2, PacketId::default())]
        last_packet: PacketId,
        #[since(3, Amount::ZERO)]
        expected: Amount,
        #[since(3, false)]
        is_offer_open: bool,
        #[since(3, false)]
        needs_probe: bool,
        #[since(3, false)]
        is_insisted: bool,
        #[since(3, Ppm::WHOLE)]
        shortfall: Ppm,
        #[since(4, None)]
        aim: Option<Amount>,
        #[since(4, matches!(stage, Stage::Asking | Stage::AskingByName | Stage::Unanswerable | Stage::Reimbursing(_)))]
        has_reported_doubt: bool,
        #[since(4, None)]
        fair_limit: Option<Total>,
    }
);
layout!(enum Stage {
    0 => Paying, 1 => Checking, 2 => Asking, 3 => AskingByName, 4 => Unanswerable, 5 => Closing, 6 => Closed,
    7 => Reimbursing(arrived: u64), 8 => Forgotten, 9 => Undecided,
});
layout!(
    struct StreamDetails {
        destination: String,
        secret: [u8; 32],
        #[since(3, None)]
        bill: Option<Bill>,
        #[since(4, false)]
        may_be_shared: bool,
    }
);
layout!(
    struct Bill {
        asset: Name,
        scale: u8,
        due: Option<Total>,
    }
);
layout!(
    struct LowFee {
        from: Method,
        to: NodeId,
        to_method: Method,
        fee: Ppm,
        largest_bundle: Total,
        until: WallTime,
    }
);
layout!(
    struct Closing {
        account: Name,
        from: Method,
        exit: (NodeId, Method),
        destination: String,
        key: ClosingKey,
        data: Vec<u8>,
        sequence: u64,
        until: WallTime,
    }
);
layout!(enum ClosingKey { 0 => Mesh(receiver: ExchangeKey), 1 => Stream(secret: [u8; 32]) });
