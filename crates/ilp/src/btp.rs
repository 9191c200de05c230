//! The Bilateral Transfer Protocol (RFC 23): requests and responses over a WebSocket.

use std::collections::HashSet;

use crate::oer::{self, Malformed, Reader, Write};

pub const OCTET_STREAM: u8 = 0;
pub const TEXT: u8 = 1;
const MAX_ERROR_DATA: usize = 8192;
const AUTH: Entry<'_> = Entry { name: b"auth", content_type: OCTET_STREAM, data: b"" };

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet<'a> {
    /// A response or an error repeats its request's.
    pub request: u32,
    pub call: Call<'a>,
    pub entries: Vec<Entry<'a>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Call<'a> {
    Response,
    /// BTP's codes are its own, not ILP's. Nothing depends on the time, so it stays as it was written.
    Error {
        code: [u8; 3],
        name: &'a [u8],
        triggered_at: &'a [u8],
        data: &'a [u8],
    },
    Message,
    Transfer {
        amount: u64,
    },
}

/// The data of one sub-protocol, such as `ilp` or `auth_token`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub name: &'a [u8],
    pub content_type: u8,
    pub data: &'a [u8],
}

impl<'a> Packet<'a> {
    /// A Message with a Prepare, or a Response with its answer.
    pub fn ilp(request: u32, call: Call<'a>, packet: &'a [u8]) -> Self {
        Self {
            request,
            call,
            entries: vec![Entry { name: b"ilp", content_type: OCTET_STREAM, data: packet }],
        }
    }

    /// The Message that opens a connection.
    pub fn auth(request: u32, token: &'a str) -> Self {
        let entries = vec![AUTH, Entry { name: b"auth_token", content_type: TEXT, data: token.as_bytes() }];
        Self { request, call: Call::Message, entries }
    }

    /// The token, if this is a Message that opens a connection.
    pub fn auth_token(&self) -> Option<&'a [u8]> {
        let opens = self.call == Call::Message && *self.primary()? == AUTH;
        self.entry("auth_token").filter(|_| opens)
    }

    /// The ILP packet, if that is what this packet is about.
    pub fn ilp_packet(&self) -> Option<&'a [u8]> {
        self.primary().filter(|entry| entry.name == b"ilp").map(|entry| entry.data)
    }

    /// The sub-protocol that says what is asked. A packet in which a name repeats has none.
    fn primary(&self) -> Option<&Entry<'a>> {
        let mut names = HashSet::new();
        let are_distinct =
            self.entries.len() == 1 || self.entries.iter().all(|entry| names.insert(entry.name));
        self.entries.first().filter(|_| are_distinct)
    }

    pub fn entry(&self, name: &str) -> Option<&'a [u8]> {
        self.entries.iter().find(|entry| entry.name == name.as_bytes()).map(|entry| entry.data)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut out =
            Vec::with_capacity(32 + self.entries.iter().map(|entry| entry.data.len()).sum::<usize>());
        out.push(match self.call {
            Call::Response => 1,
            Call::Error { .. } => 2,
            Call::Message => 6,
            Call::Transfer { .. } => 7,
        });
        out.extend(self.request.to_be_bytes());
        out.put_nested(|out| {
            match self.call {
                Call::Response | Call::Message => {}
                Call::Transfer { amount } => out.extend(amount.to_be_bytes()),
                Call::Error { code, name, triggered_at, data } => {
                    out.extend(code);
                    [name, triggered_at, data].iter().for_each(|field| out.put_bytes(field));
                }
            }
            out.put_list(&self.entries, |out, entry| {
                out.put_bytes(entry.name);
                out.push(entry.content_type);
                out.put_bytes(entry.data);
            });
        });
        out
    }

    pub fn decode(bytes: &'a [u8]) -> oer::Result<Self> {
        let mut packet = Reader(bytes);
        let (kind, request, mut body) = (packet.u8()?, packet.u32()?, Reader(packet.bytes()?));
        let call = match kind {
            1 => Call::Response,
            2 => Call::Error {
                code: body.array()?,
                name: body.bytes()?,
                triggered_at: body.bytes()?,
                data: body.bytes_up_to(MAX_ERROR_DATA)?,
            },
            6 => Call::Message,
            7 => Call::Transfer { amount: body.u64()? },
            other => return Err(Malformed::Type(other)),
        };
        let entries = body
            .list(|body| Ok(Entry { name: body.bytes()?, content_type: body.u8()?, data: body.bytes()? }))?;
        Ok(Self { request, call, entries })
    }
}
