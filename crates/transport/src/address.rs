//! Where a process listens.

use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// What follows this in an address stands for its owner.
const OWNER_MARK: char = '#';

/// A `host:port`. The host is resolved at each connection, so a name may outlive its IP address.
///
/// It may also say whose it is. Two processes that claim one `host:port` then have addresses that are not equal.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Address(Arc<str>);

impl Address {
    /// The address of `port` on `host`.
    pub fn new(host: &str, port: u16) -> Self {
        let bare_ipv6 = host.contains(':') && !host.starts_with('[');
        if bare_ipv6 { format!("[{host}]:{port}") } else { format!("{host}:{port}") }.into()
    }

    /// The same place, as the address of the process with this `identity` and of no other.
    pub fn owned_by(&self, identity: &str) -> Self {
        let owner = BuildHasherDefault::<DefaultHasher>::new().hash_one(identity);
        format!("{self}{OWNER_MARK}{owner:x}").into()
    }

    /// The text `host:port`.
    pub fn as_str(&self) -> &str {
        self.0.split_once(OWNER_MARK).map_or(&self.0, |(place, _)| place)
    }

    /// The name or IP address, without the port.
    pub fn host(&self) -> &str {
        self.as_str().rsplit_once(':').map_or(self.as_str(), |(host, _)| host).trim_matches(['[', ']'])
    }

    /// Whether it can be reached only from the same host, and so over no link.
    pub fn is_loopback(&self) -> bool {
        self.host() == "localhost" || self.host().parse().is_ok_and(|ip: std::net::IpAddr| ip.is_loopback())
    }
}

impl From<&str> for Address {
    fn from(text: &str) -> Self {
        Self(text.into())
    }
}

impl From<String> for Address {
    fn from(text: String) -> Self {
        Self(text.into())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}
