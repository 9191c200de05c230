//! What payments ask of the rest of their node.

use crate::funding::Funding;
use crate::switch::{Parts, Switch};

/// The switch and what lies below it, lent for one call.
pub(crate) struct Host<'a> {
    pub switch: &'a mut Switch,
    pub parts: Parts<'a>,
    pub funding: &'a Funding,
}
