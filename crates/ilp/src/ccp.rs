//! Route broadcast (CCP), as deployed connectors speak it. Each message is the data of a Prepare to a peer.

use crate::oer::{self, Malformed, Reader, Write};

pub const CONTROL_DESTINATION: &str = "peer.route.control";
pub const UPDATE_DESTINATION: &str = "peer.route.update";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Mode {
    Idle = 0,
    Sync = 1,
}

/// Asks a peer to start or stop sending updates.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Control {
    pub mode: Mode,
    pub known_table: [u8; 16],
    pub known_epoch: u32,
    pub features: Vec<String>,
}

/// The changes to the speaker's table between two epochs. One without changes is a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Update {
    pub table: [u8; 16],
    pub current_epoch: u32,
    pub from_epoch: u32,
    pub to_epoch: u32,
    /// How long the routes last without another update.
    pub hold_down_ms: u32,
    pub speaker: String,
    pub new_routes: Vec<Route>,
    pub withdrawn: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub prefix: String,
    /// The connectors that the route passes through, nearest first.
    pub path: Vec<String>,
    pub auth: [u8; 32],
    pub properties: Vec<Property>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Property {
    pub flags: u8,
    pub id: u16,
    pub value: Vec<u8>,
}

fn put_texts(out: &mut Vec<u8>, texts: &[String]) {
    out.put_list(texts, |out, text| out.put_bytes(text));
}

impl Control {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = vec![self.mode as u8];
        out.extend(self.known_table);
        out.extend(self.known_epoch.to_be_bytes());
        put_texts(&mut out, &self.features);
        out
    }

    pub fn decode(bytes: &[u8]) -> oer::Result<Self> {
        let mut data = Reader(bytes);
        let mode = match data.u8()? {
            0 => Mode::Idle,
            1 => Mode::Sync,
            other => return Err(Malformed::Type(other)),
        };
        Ok(Self {
            mode,
            known_table: data.array()?,
            known_epoch: data.u32()?,
            features: data.list(Reader::text)?,
        })
    }
}

impl Update {
    pub fn encode(&self) -> Vec<u8> {
        let mut out = self.table.to_vec();
        for field in [self.current_epoch, self.from_epoch, self.to_epoch, self.hold_down_ms] {
            out.extend(field.to_be_bytes());
        }
        out.put_bytes(&self.speaker);
        out.put_list(&self.new_routes, |out, route| route.encode(out));
        put_texts(&mut out, &self.withdrawn);
        out
    }

    pub fn decode(bytes: &[u8]) -> oer::Result<Self> {
        let mut data = Reader(bytes);
        Ok(Self {
            table: data.array()?,
            current_epoch: data.u32()?,
            from_epoch: data.u32()?,
            to_epoch: data.u32()?,
            hold_down_ms: data.u32()?,
            speaker: data.address()?,
            new_routes: data.list(Route::decode)?,
            withdrawn: data.list(Reader::text)?,
        })
    }
}

impl Route {
    fn encode(&self, out: &mut Vec<u8>) {
        out.put_bytes(&self.prefix);
        put_texts(out, &self.path);
        out.extend(self.auth);
        out.put_list(&self.properties, |out, property| {
            out.push(property.flags);
            out.extend(property.id.to_be_bytes());
            out.put_bytes(&property.value);
        });
    }

    fn decode(data: &mut Reader<'_>) -> oer::Result<Self> {
        Ok(Self {
            prefix: data.text()?,
            path: data.list(Reader::text)?,
            auth: data.array()?,
            properties: data.list(|data| {
                Ok(Property {
                    flags: data.u8()?,
                    id: u16::from_be_bytes(data.array()?),
                    value: data.bytes()?.into(),
                })
            })?,
        })
    }
}
