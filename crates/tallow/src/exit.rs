//! Exit codes, which tell a script whether money moved.

use std::fmt;

use tallow_server::signed::Unanswered;

pub const HELP: &str = "Exit codes:
  0  done
  1  an error: nothing was sent
  2  wrong usage
  3  refused or failed: no money moved
  4  outcome unknown: run the command again with the same key
  5  only some of the money arrived
  6  fenced by a newer copy of the process: do not restart it
  7  it waits for a second person, and is carried out once approved";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exit {
    Refused = 3,
    Unknown = 4,
    Partial = 5,
    Fenced = 6,
    Waits = 7,
}

#[derive(Debug)]
struct Failure(Exit, String);

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.1)
    }
}

impl std::error::Error for Failure {}

/// The node or hub has not looked at the request.
#[derive(Debug)]
enum Unheard {
    BadToken(String),
    Down(String),
}

impl fmt::Display for Unheard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::BadToken(cause) | Self::Down(cause)) = self;
        f.write_str(cause)
    }
}

impl std::error::Error for Unheard {}

impl Exit {
    pub fn is_unheard(error: &anyhow::Error) -> bool {
        matches!(error.downcast_ref(), Some(Unheard::BadToken(_)))
    }

    /// A refusal, unless [`Exit::of_repeat`] says otherwise.
    pub fn unheard(cause: String) -> anyhow::Error {
        Unheard::BadToken(cause).into()
    }

    /// A plain error, unless [`Exit::of_repeat`] says otherwise.
    pub fn down(cause: String) -> anyhow::Error {
        Unheard::Down(cause).into()
    }

    /// Only a node or hub that has looked at the key can say that no money has moved under it.
    pub fn of_repeat(error: anyhow::Error) -> anyhow::Error {
        let how = match error.downcast_ref() {
            Some(Unheard::BadToken(_)) => "with a good token",
            Some(Unheard::Down(_)) => "once the node serves",
            None => return error,
        };
        Self::Unknown.because(format!("{error:#}: to learn the outcome, run the command again {how}"))
    }

    pub fn because(self, cause: impl fmt::Display) -> anyhow::Error {
        Failure(self, cause.to_string()).into()
    }

    pub fn unknown(cause: impl fmt::Display, key: &str) -> anyhow::Error {
        Self::Unknown
            .because(format!("{cause}: to learn the outcome, run the command again with --key {key:?}"))
    }

    /// Whatever left the outcome unknown, a repeat without the key would move the money again.
    pub fn with_key(error: anyhow::Error, key: Option<&str>) -> anyhow::Error {
        let cause = format!("{error:#}");
        match key.filter(|key| !cause.contains(&format!("--key {key:?}"))) {
            Some(key) if Self::code(&error) == Self::Unknown as u8 => Self::unknown(cause.trim_end(), key),
            _ => error,
        }
    }

    pub fn code(error: &anyhow::Error) -> u8 {
        let failure = error.downcast_ref::<Failure>().map(|failure| failure.0);
        let failure = failure.or(error.is::<Unanswered>().then_some(Self::Unknown));
        failure.or(Self::is_unheard(error).then_some(Self::Refused)).map_or(1, |exit| exit as u8)
    }
}
