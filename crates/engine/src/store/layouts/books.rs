use tallow_ledger::Hold;

use super::*;
use crate::prices::Fill;
use crate::store::Party;

scalars!(LaneId);

layout!(
    struct Hold {
        funded: Total,
        captured: Total,
        released: Total,
    }
);
layout!(
    struct Counters {
        owed: Total,
        written_off: Total,
        earned: Total,
        released: Total,
        hold_out: Hold,
        hold_in: Hold,
        #[since(2, hold_out.funded)]
        ordered: Total,
        #[since(3, Total::ZERO)]
        drift: Total,
        #[since(3, Total::ZERO)]
        withheld: Total,
        #[since(3, Total::ZERO)]
        lost_in: Total,
        #[since(4, Total::ZERO)]
        lost: Total,
        #[since(4, Total::ZERO)]
        due: Total,
        #[since(5, Total::ZERO)]
        forgiven: Total,
    }
);
layout!(
    struct Transfer {
        from: Party,
        taken: Amount,
        to: Party,
        given: Amount,
        fill: Option<Fill>,
    }
);
layout!(enum Party { 0 => Lane(lane: LaneId), 1 => Account(account: Name, method: Method) });

/// `frame` is a Fulfill or a Reject as it is sent, so their encodings are stored formats too.
impl<'a> Stored<'a> for KeptAnswer<'a> {
    fn write(&self, out: &mut Vec<u8>) {
        let Self { id, frame, dropped } = self;
        id.write(out);
        frame.write(out);
        dropped.write(out);
    }

    fn read(from: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self { id: Stored::read(from)?, frame: Stored::read(from)?, dropped: Stored::read(from)? })
    }
}
