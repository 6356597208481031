//! Copies on several nodes, over loopback.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use phantom_runtime::Workers;
use phantom_storage::disk::Fault;
use phantom_storage::{
    Disk, Error, Failure, Holding, Kind, MemoryDisk, Object, ReplicaSet, Replicas, Stock, Store, Want,
};
use phantom_transport::{Address, Client, Network, Secret, Server};
use tokio::sync::Semaphore;

const SNAPSHOT: Object = Object { kind: Kind::Snapshot, run: 1, number: 0 };
const PIECES: u32 = 12;

struct Node {
    address: Address,
    disk: MemoryDisk,
    /// The disk hangs while this has no permit.
    gate: Arc<Semaphore>,
    store: Store,
    replicas: Replicas,
}

fn network() -> Network {
    Network::tcp(Secret::new(b"a secret for these tests"))
}

async fn node() -> Node {
    let disk = MemoryDisk::default();
    let gate = Arc::new(Semaphore::new(1));
    let store = Store::open(Arc::new(disk.clone()), Workers::inline_behind(gate.clone())).await.unwrap();
    let listener = network().listen(&"127.0.0.1:0".into()).await.unwrap();
    let address = Address::new("127.0.0.1", listener.port());
    tokio::spawn(store.serve(Server::new()).serve(listener));
    let replicas = Replicas::new(store.clone(), address.clone(), Client::new(network()));
    Node { address, disk, gate, store, replicas }
}

/// From empty to larger than an upload's window.
fn piece(number: u64) -> Bytes {
    vec![number as u8; (number as usize).pow(3) * 7000].into()
}

async fn upload(from: &Node, to: &[&Node]) -> Result<(), Failure> {
    let holders = ReplicaSet::new(to.iter().map(|node| node.address.clone()).collect(), to.len()).unwrap();
    let upload = from.replicas.upload(0);
    for number in (0..PIECES.into()).rev() {
        upload.add(SNAPSHOT.blob(0, number), piece(number), &holders).await?;
    }
    let synced = upload.finish().await?;
    let whole = Stock::from_iter([Holding { object: SNAPSHOT, shard: 0, pieces: PIECES }]);
    assert_eq!(synced.by_node().len(), to.len());
    assert!(synced.by_node().iter().all(|(node, stock)| holders.contains(node) && *stock == whole));
    Ok(())
}

async fn assert_whole_after_power_loss(node: &Node) {
    let store = Store::open(Arc::new(node.disk.after_power_loss(0)), Workers::inline()).await.unwrap();
    for number in 0..PIECES.into() {
        assert!(store.get(SNAPSHOT.blob(0, number)).await == Ok(piece(number)), "piece {number}");
    }
}

#[tokio::test]
async fn a_finished_upload_survives_a_power_loss_on_every_holder() {
    let a = node().await;
    let b = node().await;
    upload(&a, &[&a, &b]).await.unwrap();
    assert_whole_after_power_loss(&a).await;
    assert_whole_after_power_loss(&b).await;
}

#[tokio::test]
async fn an_upload_fails_naming_the_holder_that_could_not_store_it() {
    let a = node().await;
    let b = node().await;
    let on_b = |error| Err(Failure { node: b.address.clone(), error });
    b.disk.set_fault(Some(Fault::Full));
    assert_eq!(upload(&a, &[&a, &b]).await, on_b(Error::Full));
    b.disk.set_fault(Some(Fault::FailedSync));
    assert_eq!(upload(&a, &[&a, &b]).await, on_b(Error::Disk("fsync failed".into())));
    b.disk.set_fault(None);
    b.store.raise_epoch(1).await.unwrap();
    assert_eq!(upload(&a, &[&a, &b]).await, on_b(Error::Fenced { epoch: 0, highest: 1 }));
}

#[tokio::test]
async fn a_fetch_passes_over_silent_and_damaged_holders() {
    let a = node().await;
    let b = node().await;
    let reader = node().await;
    upload(&a, &[&a, &b]).await.unwrap();
    a.disk.rot(0);
    let silent = network().listen(&"127.0.0.1:0".into()).await.unwrap();
    let holders = [Address::new("127.0.0.1", silent.port()), a.address, b.address];
    for number in 0..PIECES.into() {
        let holders = &holders[usize::from(number > 0)..];
        assert!(reader.replicas.fetch(SNAPSHOT.blob(0, number), holders).await == Ok(piece(number)));
    }
    assert_eq!(a.store.stock().holdings().collect::<Vec<_>>()[0].pieces, PIECES - 1);
}

#[tokio::test]
async fn two_damaged_copies_make_a_whole_one_but_one_does_not() {
    let a = node().await;
    let b = node().await;
    let fresh = node().await;
    upload(&a, &[&a, &b]).await.unwrap();
    a.disk.rot(0);
    b.disk.rot(8 * b.disk.used() / 2);
    assert_ne!(a.store.scrub(u64::MAX).await, b.store.scrub(u64::MAX).await);

    let want = |holders| [Want { object: SNAPSHOT, shard: 0, pieces: PIECES, holders }];
    let failure = fresh.replicas.repair(0, &want(vec![a.address])).await.unwrap_err();
    assert_eq!(failure.error, Error::Incomplete(SNAPSHOT, 0));
    fresh.replicas.repair(0, &want(vec![b.address])).await.unwrap();
    assert_whole_after_power_loss(&fresh).await;
}

#[tokio::test]
async fn a_spare_copy_is_kept_while_a_holder_has_rot_that_nobody_has_noticed() {
    let spare = node().await;
    let replica = node().await;
    upload(&spare, &[&spare, &replica]).await.unwrap();
    let at = |node: &Node| {
        [Want { object: SNAPSHOT, shard: 0, pieces: PIECES, holders: vec![node.address.clone()] }]
    };
    replica.disk.rot(0);
    assert!(spare.replicas.release(&at(&replica)).await.is_err());
    replica.replicas.repair(0, &at(&spare)).await.unwrap();
    spare.replicas.release(&at(&replica)).await.unwrap();
    assert_eq!(spare.store.stock().holdings().collect::<Vec<_>>(), []);
    assert_whole_after_power_loss(&replica).await;
}

#[tokio::test]
async fn a_spare_copy_is_not_dropped_for_one_whose_table_is_sound_only_in_memory() {
    let spare = node().await;
    let replica = node().await;
    upload(&spare, &[&spare, &replica]).await.unwrap();
    let pack = replica.disk.open("00000000.pack").unwrap();
    pack.write_at(pack.size().unwrap() - 20, b"rot").and_then(|()| pack.sync()).unwrap();
    spare.replicas.release(&whole_at(&replica)).await.unwrap();
    assert_whole_after_power_loss(&replica).await;
}

fn whole_at(node: &Node) -> [Want; 1] {
    [Want { object: SNAPSHOT, shard: 0, pieces: PIECES, holders: vec![node.address.clone()] }]
}

#[tokio::test]
async fn two_nodes_never_both_drop_a_copy_on_the_strength_of_the_others() {
    let a = node().await;
    let b = node().await;
    let slow = node().await;
    upload(&a, &[&a, &b, &slow]).await.unwrap();
    let mut elsewhere = whole_at(&b);
    elsewhere[0].holders.push(slow.address.clone());
    let hang = slow.gate.acquire().await.unwrap();
    let meanwhile = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        b.replicas.release(&whole_at(&a)).await.unwrap();
        drop(hang);
    };
    let _ = tokio::join!(a.replicas.release(&elsewhere), meanwhile);
    assert_eq!(a.store.pieces(SNAPSHOT, 0).await.unwrap().len(), PIECES as usize);
}

#[tokio::test]
async fn no_copy_is_dropped_on_the_strength_of_one_that_a_mount_hides() {
    let spare = node().await;
    let replica = node().await;
    upload(&spare, &[&spare, &replica]).await.unwrap();
    replica.disk.set_fault(Some(Fault::Covered));
    assert!(spare.replicas.release(&whole_at(&replica)).await.is_err());
    assert_whole_after_power_loss(&spare).await;
}

#[tokio::test]
async fn a_drop_that_waits_for_the_disk_ends_with_the_task_that_ordered_it() {
    let spare = node().await;
    let replica = node().await;
    upload(&spare, &[&spare, &replica]).await.unwrap();
    let hang = spare.gate.acquire().await.unwrap();
    let wants = whole_at(&replica);
    assert!(tokio::time::timeout(Duration::from_secs(1), spare.replicas.release(&wants)).await.is_err());
    drop(hang);
    assert_eq!(spare.store.pieces(SNAPSHOT, 0).await.unwrap().len(), PIECES as usize);
}

#[tokio::test]
async fn a_node_that_has_given_up_its_disk_answers_those_who_wait_for_it() {
    let hung = node().await;
    let reader = node().await;
    upload(&hung, &[&hung]).await.unwrap();
    let _hang = hung.gate.acquire().await.unwrap();
    let give_up = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        hung.store.give_up_waiting(true);
    };
    let wants = whole_at(&hung);
    let (repaired, ()) = tokio::join!(reader.replicas.repair(0, &wants), give_up);
    assert!(matches!(repaired, Err(Failure { error: Error::Unreachable(_), .. })), "{repaired:?}");
}

#[tokio::test]
async fn a_disk_that_has_been_given_up_takes_no_writes_but_delivers_what_it_can_read() {
    let hung = node().await;
    let reader = node().await;
    upload(&hung, &[&hung]).await.unwrap();
    hung.store.give_up_waiting(true);
    assert!(upload(&reader, &[&hung]).await.is_err());
    reader.replicas.repair(0, &whole_at(&hung)).await.unwrap();
}

#[tokio::test]
async fn a_disk_that_has_been_given_up_is_read_again_once_a_late_read_has_returned() {
    let hung = node().await;
    let reader = node().await;
    upload(&hung, &[&hung]).await.unwrap();
    hung.store.give_up_waiting(true);
    let hang = hung.gate.acquire().await.unwrap();
    assert!(reader.replicas.repair(0, &whole_at(&hung)).await.is_err());
    drop(hang);
    // The gate is fair, so the late reads have passed it by then.
    drop(hung.gate.acquire().await);
    reader.replicas.repair(0, &whole_at(&hung)).await.unwrap();
}

#[tokio::test]
async fn a_node_still_computes_answers_while_its_drivers_are_stuck_on_a_disk_that_has_been_given_up() {
    let workers = Workers::new(1);
    let store = Store::open(Arc::new(MemoryDisk::default()), workers.clone()).await.unwrap();
    let mut hangs = Vec::new();
    for _ in 0..3 {
        let (hang, answer) = std::sync::mpsc::channel::<()>();
        let (begun, has_begun) = tokio::sync::oneshot::channel();
        let workers = workers.clone();
        tokio::spawn(async move { workers.drive(async move { (begun.send(()), answer.recv()) }).await });
        has_begun.await.unwrap();
        hangs.push(hang);
    }
    let mut answer = std::pin::pin!(workers.drive(async {}));
    assert!(tokio::time::timeout(Duration::from_millis(100), &mut answer).await.is_err(), "a thread is left");
    store.give_up_waiting(true);
    tokio::time::timeout(Duration::from_secs(300), answer).await.expect("it has no thread");
}

#[tokio::test]
async fn a_repair_of_very_many_blobs_writes_several_packs_so_that_no_table_grows_large() {
    const SHARDS: u32 = 9;
    const PIECES: u32 = 4000;
    let a = node().await;
    let b = node().await;
    let ids = (0..SHARDS).flat_map(|shard| (0..PIECES).map(move |piece| SNAPSHOT.blob(shard, piece.into())));
    a.store.write(0, ids.map(|id| (id, Bytes::from_static(b"x"))).collect()).await.unwrap();
    a.store.sync(0, vec![SNAPSHOT.blob(0, 0)]).await.unwrap();

    let want = |shard| Want { object: SNAPSHOT, shard, pieces: PIECES, holders: vec![a.address.clone()] };
    b.replicas.repair(0, &Vec::from_iter((0..SHARDS).map(want))).await.unwrap();
    assert!(b.store.stock().holdings().eq(a.store.stock().holdings()));
    let files = phantom_storage::Disk::list(&b.disk).unwrap();
    assert!(files.iter().filter(|name| name.ends_with(".pack")).count() == 2, "{files:?}");
}

#[tokio::test]
async fn a_silent_holder_delays_one_blob_and_not_each() {
    let [holder, reader] = [node().await, node().await];
    upload(&holder, &[&holder]).await.unwrap();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let holders = [Address::new("127.0.0.1", silent.local_addr().unwrap().port()), holder.address];
    for _ in 0..8 {
        assert_eq!(reader.replicas.fetch(SNAPSHOT.blob(0, 1), &holders).await.unwrap(), piece(1));
    }
    silent.set_nonblocking(true).unwrap();
    assert!(silent.incoming().map_while(Result::ok).count() < 8, "it was asked first for every blob");
}

#[tokio::test]
async fn a_repair_ends_at_a_holder_that_does_not_answer_whatever_else_has_failed() {
    const WANTS: usize = 200;
    let [holder, fresh] = [node().await, node().await];
    upload(&holder, &[&holder]).await.unwrap();
    // It hangs up at once, where a dead machine would make each call wait for its timeout.
    let dead = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let holders = vec![Address::new("127.0.0.1", dead.local_addr().unwrap().port()), holder.address];
    let mut calls = 0;
    let hang_up = async {
        while dead.accept().await.is_ok() {
            calls += 1;
        }
    };
    // The holder's failure has ended the epoch, so this node refuses what the task fetches from the other.
    fresh.store.raise_epoch(1).await.unwrap();
    let wants = vec![Want { object: SNAPSHOT, shard: 0, pieces: PIECES, holders }; WANTS];
    let failure = tokio::select! {
        outcome = fresh.replicas.repair(0, &wants) => outcome.unwrap_err(),
        () = hang_up => panic!("the listener has failed"),
    };
    assert!(calls < WANTS, "it was called {calls} times");
    assert!(matches!(failure.error, Error::Unreachable(_)), "{failure:?}");
}
