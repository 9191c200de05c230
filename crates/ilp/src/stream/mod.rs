//! STREAM (RFC 29): the encrypted packet that travels in the data of a Prepare, a Fulfill or a Reject.

mod frame;
mod keys;

pub use frame::{ErrorCode, Frame};
pub use keys::Keys;

pub use crate::Kind;
use crate::oer::{self, Malformed, Reader, Write};

const VERSION: u8 = 1;
/// Room for a packet that carries money and its terms.
const USUAL_BYTES: usize = 96;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    /// The kind of ILP packet that must carry it, so that no hop can move it to another.
    pub kind: Kind,
    /// A reply repeats the Prepare's.
    pub sequence: u64,
    /// In a Prepare, the least that the receiver may accept. In a reply, what arrived.
    pub amount: u64,
    pub frames: Vec<Frame>,
}

impl Packet {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::with_capacity(USUAL_BYTES);
        self.encode_into(&mut out);
        out
    }

    fn encode_into(&self, out: &mut Vec<u8>) {
        out.extend([VERSION, self.kind as u8]);
        out.put_uint(self.sequence);
        out.put_uint(self.amount);
        out.put_list(&self.frames, |out, frame| frame.encode(out));
    }

    pub fn decode(bytes: &[u8]) -> oer::Result<Self> {
        let mut packet = Reader(bytes);
        match packet.u8()? {
            VERSION => Ok(Self {
                kind: packet.u8()?.try_into()?,
                sequence: packet.uint()?,
                amount: packet.uint()?,
                frames: packet.list(Frame::decode)?,
            }),
            other => Err(Malformed::Version(other)),
        }
    }
}
