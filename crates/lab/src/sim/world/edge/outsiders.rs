//! What lies beyond the connectors. None of it tells a repeated packet from a new one.

use tallow_ilp::stream::{Frame, Keys, Kind, Packet};
use tallow_ilp::{Answer, Code, Fulfill, Prepare, Reject};
use tallow_money::{Name, SCALE};
use tallow_wire::sha256;

/// What a STREAM receiver says of its total.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Counting {
    Always,
    /// Only of a stream that the packet names.
    WhenAsked,
    Never,
}

#[derive(Debug)]
pub struct Receiver {
    pub counting: Counting,
    pub asset: Name,
    pub total: u64,
    /// What it had when it last restarted. It counts from there.
    pub forgotten: u64,
}

pub fn secret_of(destination: &str) -> [u8; 32] {
    sha256(destination.as_bytes())
}

/// A hostile hop may have changed the data.
pub const UNREADABLE: Code = Code::F06_UNEXPECTED_PAYMENT;

fn unreadable() -> Reject {
    Reject::new(UNREADABLE, "", "")
}

/// A plain packet's data is its preimage.
pub fn take_plain(prepare: &Prepare) -> Answer {
    Ok(Fulfill { preimage: prepare.data[..].try_into().map_err(|_| unreadable())?, data: Vec::new() })
}

impl Receiver {
    pub fn take(&mut self, prepare: &Prepare) -> Answer {
        let keys = Keys::new(&secret_of(&prepare.destination));
        let request = keys.open_packet(Kind::Prepare, &prepare.data).ok_or_else(unreadable)?;
        let preimage = keys.preimage(&prepare.data);
        let is_taken = prepare.amount >= request.amount && sha256(&preimage) == prepare.condition;
        self.total += if is_taken { prepare.amount } else { 0 };

        let is_named = request.frames.iter().any(|frame| matches!(frame, Frame::StreamMoney { .. }));
        let tells = self.counting == Counting::Always || (self.counting == Counting::WhenAsked && is_named);
        let total = Frame::StreamMaxMoney {
            stream: 1,
            receive_max: u64::MAX,
            total_received: self.total - self.forgotten,
        };
        let asset = Frame::ConnectionAssetDetails { code: self.asset.as_str().into(), scale: SCALE };
        let frames = tells.then_some(total).into_iter().chain([asset]).collect();
        let kind = if is_taken { Kind::Fulfill } else { Kind::Reject };
        let reply = Packet { kind, amount: prepare.amount, frames, ..request };
        let data = keys.seal_packet(*prepare.condition.first_chunk().unwrap(), &reply);
        if is_taken {
            Ok(Fulfill { preimage, data })
        } else {
            Err(Reject { data, ..Reject::new(Code::F99_APPLICATION_ERROR, "", "") })
        }
    }
}
