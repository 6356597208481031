//! The store for a cluster on many machines: etcd, through its JSON gateway.

mod gateway;
mod quota;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use serde_json::{Value, json};

pub use gateway::EtcdTls;
use gateway::Gateway;
use quota::Quota;

use super::{Error, Space, Store, Swap};

/// etcd keeps every old value until told otherwise, and stops taking writes at its quota of 2 GB. Its
/// history is compacted whenever about this much has been written, or less under a smaller quota.
const HISTORY_BYTES: u64 = 32 << 20;
/// Roughly what etcd stores for a revision besides its value.
const REVISION_BYTES: u64 = 512;

/// A store in an etcd cluster (3.4 or later), under one prefix of its keys.
pub struct Etcd {
    gateway: Arc<Gateway>,
    quota: Quota,
    prefix: String,
    written: AtomicU64,
    /// The revision when history was last compacted. The next compaction goes only that far, so that
    /// anyone else who uses the same etcd always finds some history.
    marked_revision: AtomicU64,
}

impl Etcd {
    /// A store on the members at these `http://` or `https://` URLs. Nothing is sent yet.
    pub fn new(urls: &[String], prefix: &str, tls: Option<&EtcdTls>) -> Result<Self, Error> {
        let gateway = Arc::new(Gateway::new(urls, tls)?);
        Ok(Self {
            quota: Quota::new(gateway.clone()),
            gateway,
            prefix: prefix.trim_end_matches('/').into(),
            written: AtomicU64::new(0),
            marked_revision: AtomicU64::new(0),
        })
    }

    fn head_key(&self) -> String {
        encode(format!("{}/head", self.prefix))
    }

    fn record_key(&self, number: u64) -> String {
        encode(format!("{}/log/{number:020}", self.prefix))
    }

    fn transaction(&self, swap: &Swap) -> Value {
        let head = self.head_key();
        let compare = match &swap.expected {
            Some(value) => json!({"key": head, "target": "VALUE", "result": "EQUAL", "value": encode(value)}),
            None => json!({"key": head, "target": "VERSION", "result": "EQUAL", "version": "0"}),
        };
        let put = |key: &str, value| json!({"request_put": {"key": key, "value": encode(value)}});
        let mut success = vec![put(&head, &swap.head)];
        let delete = |numbers: Range<u64>| {
            let range =
                json!({"key": self.record_key(numbers.start), "range_end": self.record_key(numbers.end)});
            json!({"request_delete_range": range})
        };
        if let Some((number, record)) = &swap.record {
            success.push(put(&self.record_key(*number), record));
            // Any later records are those of a write that was never committed.
            success.push(delete(number + 1..u64::MAX));
        }
        success.extend(swap.discard_below.map(|first| delete(0..first)));
        json!({"compare": [compare], "success": success, "failure": [{"request_range": {"key": head}}]})
    }

    /// It waits for nothing, because the leader's next heartbeat comes after it.
    fn trim_history(&self, swap: &Swap, reply: &Value) {
        let record_bytes = swap.record.as_ref().map_or(0, |(_, record)| record.len());
        let bytes = REVISION_BYTES + (swap.head.len() + record_bytes) as u64;
        if self.written.fetch_add(bytes, Relaxed) < HISTORY_BYTES.min(self.quota.bytes() / 64) {
            return;
        }
        self.written.store(0, Relaxed);
        let now = reply["header"]["revision"].as_str().and_then(|text| text.parse().ok()).unwrap_or(0);
        let revision = self.marked_revision.swap(now, Relaxed);
        if revision > 0 {
            // It fails if someone else has compacted further, and otherwise the next one makes up for it.
            let gateway = self.gateway.clone();
            let request = json!({"revision": revision.to_string()});
            tokio::spawn(async move { gateway.post("/v3/kv/compaction", &request).await });
        }
    }
}

impl Store for Etcd {
    fn head(&self) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        async {
            let request = json!({"key": self.head_key()});
            let is_empty = |reply: &Value| values(reply).is_ok_and(|heads| heads.is_empty());
            Ok(values(&self.gateway.search("/v3/kv/range", &request, is_empty).await?)?.pop())
        }
        .boxed()
    }

    fn records(&self, numbers: Range<u64>) -> BoxFuture<'_, Result<Vec<Bytes>, Error>> {
        let range = json!({"key": self.record_key(numbers.start), "range_end": self.record_key(numbers.end)});
        async move { values(&self.gateway.post("/v3/kv/range", &range).await?) }.boxed()
    }

    fn swap(&self, swap: Swap) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        async move {
            let reply = self.gateway.post("/v3/kv/txn", &self.transaction(&swap)).await;
            let reply = reply.inspect_err(|error| self.quota.make_room_after(error))?;
            if reply["succeeded"] != true {
                return Ok(values(&reply["responses"][0]["response_range"])?.pop());
            }
            self.trim_history(&swap, &reply);
            Ok(Some(swap.head))
        }
        .boxed()
    }

    fn times_out_on_silence(&self) -> bool {
        true
    }

    fn try_another_member(&self) {
        self.gateway.prefer_next();
    }

    fn space(&self) -> BoxFuture<'_, Space> {
        self.quota.refresh().map(|()| Space::Quota(self.quota.bytes())).boxed()
    }
}

fn encode(bytes: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(bytes)
}

/// The values in the reply to a range request. The gateway leaves out whatever is empty.
fn values(reply: &Value) -> Result<Vec<Bytes>, Error> {
    if !reply.is_object() {
        return Err(Error::new("etcd's reply is malformed"));
    }
    let decode = |pair: &Value| BASE64_STANDARD.decode(pair["value"].as_str().unwrap_or_default());
    let pairs = reply["kvs"].as_array().into_iter().flatten();
    pairs.map(|pair| decode(pair).map(Bytes::from).map_err(Error::new)).collect()
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;

    /// Accepts a request, and reads its first line.
    async fn accept(member: &TcpListener, path: &str) -> TcpStream {
        let (mut caller, _) = member.accept().await.unwrap();
        let expected = format!("POST {path} ");
        let mut line = vec![0; expected.len()];
        caller.read_exact(&mut line).await.unwrap();
        assert_eq!(line, expected.as_bytes());
        caller
    }

    #[tokio::test]
    async fn a_member_whose_gateway_is_off_is_reported_with_the_setting_that_turns_it_on() {
        let member = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = Etcd::new(&[format!("http://{}", member.local_addr().unwrap())], "test", None).unwrap();
        let refuse = async {
            let mut caller = accept(&member, "/v3/kv/range").await;
            caller.write_all(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n").await.unwrap();
            caller
        };
        let (head, _caller) = tokio::join!(store.head(), refuse);
        assert!(head.unwrap_err().to_string().contains("enable-grpc-gateway"));
    }

    #[tokio::test]
    async fn a_heartbeat_does_not_wait_for_the_compaction_of_history_that_it_sets_off() {
        let member = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let store = Etcd::new(&[format!("http://{}", member.local_addr().unwrap())], "test", None).unwrap();
        store.written.store(HISTORY_BYTES, Relaxed);
        store.marked_revision.store(1, Relaxed);
        let answer_only_the_swap = async {
            let mut swap = accept(&member, "/v3/kv/txn").await;
            let body = r#"{"succeeded": true}"#;
            let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {}", body.len());
            swap.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).await.unwrap();
            let _compaction = accept(&member, "/v3/kv/compaction").await;
        };
        let heartbeat = Swap { expected: None, head: Bytes::new(), record: None, discard_below: None };
        tokio::select! {
            biased;
            swapped = store.swap(heartbeat) => drop(swapped.unwrap()),
            () = answer_only_the_swap => panic!("the swap waits for the compaction"),
        }
    }
}
