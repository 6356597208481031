//! The names by which the coordinator's parts refer to each other's things.
//!
//! A snapshot is named by the [`RunId`] of the load that made it, as it is on the nodes' disks.

use std::fmt;
use std::sync::Arc;

use phantom_protocol::RunId;
use serde::{Deserialize, Serialize};

/// A node, for as long as one coordinator leads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NodeId(pub usize);

/// One connection from a node or a standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId(pub u64);

/// A layout, named by the run that built it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LayoutId(pub RunId);

/// A pass, through all its attempts. The number is drawn like a run's, so no later leader draws it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PassId(pub RunId);

impl fmt::Display for PassId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A load, through all its attempts: the idempotency key of its request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LoadKey(pub Arc<str>);

impl From<&str> for LoadKey {
    fn from(key: &str) -> Self {
        Self(key.into())
    }
}

/// An export, through all its attempts: the idempotency key of its request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ExportKey(pub Arc<str>);

/// What one snapshot at a time is called, and its load. [`names`](crate::names) finds it from what a client has said.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Name<'a> {
    /// Unless it is the operator.
    pub loader: Option<&'a str>,
    pub text: &'a str,
}

/// A name of the operator's.
#[cfg(test)]
impl<'a> From<&'a str> for Name<'a> {
    fn from(text: &'a str) -> Self {
        Self { loader: None, text }
    }
}
