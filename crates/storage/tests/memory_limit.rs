//! Reading under a memory limit. The limit is the process's, so this has a process of its own.

#![cfg(target_os = "linux")]

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use phantom_runtime::{Workers, memory};
use phantom_storage::{Kind, MemoryDisk, Object, Replicas, Store};
use phantom_transport::{Address, Client, Network, Secret};

const BLOB: usize = 96 << 20;
const LIMIT: usize = 1 << 30;

/// Whether the limit counts much more than is resident. It always keeps a few megabytes for code.
fn has_reserved_much() -> bool {
    let needed = memory::check(LIMIT).unwrap_err().needed;
    needed > memory::usage().resident + (LIMIT + BLOB / 2) as u64
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blob_that_has_been_read_is_not_counted_twice_while_its_reader_is_busy() {
    memory::set_limit(LIMIT as u64);
    let workers = Workers::new(2);
    let store = Store::open(Arc::new(MemoryDisk::default()), workers.clone()).await.unwrap();
    let id = Object { kind: Kind::Snapshot, run: 1, number: 0 }.blob(0, 0);
    store.write(0, vec![(id, vec![7; BLOB].into())]).await.unwrap();
    store.sync(0, vec![id]).await.unwrap();
    let client = Client::new(Network::tcp(Secret::new(b"a secret for these tests")));
    let replicas = Replicas::new(store, Address::new("127.0.0.1", 1), client);

    let read = async move {
        let mut fetch = pin!(replicas.fetch(id, &[]));
        loop {
            if let Some(blob) = futures::FutureExt::now_or_never(&mut fetch) {
                return blob.unwrap().len();
            }
            let deadline = Instant::now() + Duration::from_secs(60);
            while has_reserved_much() {
                assert!(Instant::now() < deadline, "the room is still kept");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            tokio::task::yield_now().await;
        }
    };
    assert_eq!(workers.drive_within_budget(read).await, Ok(BLOB));
}
