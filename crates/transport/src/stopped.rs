//! Tells a process that is not running from one that is out of reach.

use std::io::ErrorKind::ConnectionRefused;
use std::time::Duration;

use tokio::time::timeout;

use crate::network::Purpose;
use crate::{Address, Network};

impl Network {
    /// Whether the machine at this address answers, and shows that the process there has ended or is paused.
    pub async fn finds_stopped(&self, address: &Address, patience: Duration) -> bool {
        match timeout(patience, self.sockets.connect(address)).await.map(|connection| connection.map(drop)) {
            Ok(Ok(())) => {
                let purpose = Purpose::Calls { silence_timeout: patience };
                timeout(patience, self.call(address, &purpose, Default::default())).await.is_err()
            }
            Ok(Err(error)) => error.kind() == ConnectionRefused,
            Err(_) => false,
        }
    }
}
