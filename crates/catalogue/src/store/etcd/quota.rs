//! etcd's quota: finding out what it is, and getting etcd to take writes again once it has been reached.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::json;
use tokio::time::{Instant, timeout};
use tracing::warn;

use super::gateway::Gateway;
use crate::Error;

/// What etcd has unless it is given `--quota-backend-bytes`.
const DEFAULT_BYTES: u64 = 2 << 30;
const METRIC: &str = "etcd_server_quota_backend_bytes ";
/// How often the quota is read, and how often room is made at the most.
const INTERVAL: Duration = Duration::from_secs(30);
/// How long a leader's heartbeat may wait for the quota to be read. The reading goes on without it.
const WAIT: Duration = Duration::from_millis(200);

pub(super) struct Quota {
    gateway: Arc<Gateway>,
    bytes: Arc<AtomicU64>,
    read_at: Mutex<Option<Instant>>,
    /// When room was last made. It is locked meanwhile.
    made_room_at: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

impl Quota {
    pub fn new(gateway: Arc<Gateway>) -> Self {
        let bytes = Arc::new(AtomicU64::new(DEFAULT_BYTES));
        Self { gateway, bytes, read_at: Mutex::default(), made_room_at: Arc::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Reads the quota from a member's metrics, unless that was done lately.
    pub async fn refresh(&self) {
        if !is_due(*self.read_at.lock()) {
            return;
        }
        *self.read_at.lock() = Some(Instant::now());
        let gateway = self.gateway.clone();
        let bytes = self.bytes.clone();
        let reading = tokio::spawn(async move {
            let metrics = gateway.metrics().await.unwrap_or_default();
            let quota = metrics.lines().find_map(|line| line.strip_prefix(METRIC)?.parse::<f64>().ok());
            if let Some(quota) = quota {
                // A negative quota is no quota.
                bytes.store(if quota > 0.0 { quota as u64 } else { u64::MAX }, Relaxed);
            }
        });
        let _ = timeout(WAIT, reading).await;
    }

    /// Starts to make room, if this error says that etcd is full. It would otherwise refuse every write for good.
    pub fn make_room_after(&self, error: &Error) {
        if error.to_string().contains("database space exceeded")
            && let Ok(mut made_room_at) = self.made_room_at.clone().try_lock_owned()
            && is_due(*made_room_at)
        {
            let gateway = self.gateway.clone();
            tokio::spawn(async move {
                warn!("etcd is full; compacting its history and defragmenting its members");
                if let Err(error) = make_room(&gateway).await {
                    warn!(%error, "cannot make room in etcd");
                }
                *made_room_at = Some(Instant::now());
            });
        }
    }
}

fn is_due(last: Option<Instant>) -> bool {
    last.is_none_or(|last| last.elapsed() >= INTERVAL)
}

/// The steps that etcd's manual gives. They delete no key.
async fn make_room(gateway: &Gateway) -> Result<(), Error> {
    let alarms = gateway.post("/v3/maintenance/alarm", &json!({"action": "GET"})).await?;
    let status = gateway.post("/v3/maintenance/status", &json!({})).await?;
    let compaction = json!({"revision": status["header"]["revision"], "physical": true});
    // Only the first member has anything to do, and one that is down must not hold up the rest.
    gateway.post_to_each("/v3/kv/compaction", &compaction).await;
    gateway.post_to_each("/v3/maintenance/defragment", &json!({})).await;
    for alarm in alarms["alarms"].as_array().into_iter().flatten().filter(|alarm| alarm["alarm"] == "NOSPACE")
    {
        let request = json!({"action": "DEACTIVATE", "memberID": alarm["memberID"], "alarm": "NOSPACE"});
        gateway.post("/v3/maintenance/alarm", &request).await?;
    }
    Ok(())
}
