//! A blob that may not fit in memory is checked and copied a little at a time, and never turns into another on the way.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_runtime::Workers;
use phantom_storage::disk::DiskFault;
use phantom_storage::{BlobId, Disk, Error, File, Kind, MemoryDisk, Object, Replicas, Store, Want};
use phantom_transport::{Address, Client, Network, Secret, Server};

const SIZE: usize = (3 << 20) + 17;
const LITTLE: usize = 1 << 20;
const LARGE: BlobId = output(0);

const fn output(job: u64) -> BlobId {
    BlobId { object: Object { kind: Kind::Output, run: 1, number: job }, shard: 0, piece: 0 }
}

fn contents() -> Bytes {
    (0..SIZE).map(|at| (at % 251) as u8).collect()
}

/// A disk that notes its longest read or write, and can go wrong in the middle of a blob.
#[derive(Clone, Default)]
struct Watched {
    disk: MemoryDisk,
    watch: Arc<Mutex<Watch>>,
}

#[derive(Default)]
struct Watch {
    longest: usize,
    read: usize,
    /// What happens before the first read after so many bytes have been read.
    mishap: Option<(usize, Mishap)>,
}

#[derive(Clone, Copy, Debug)]
enum Mishap {
    Rot,
    FailedReads,
    OneWrongRead,
}

struct WatchedFile(Box<dyn File>, Watched);

impl Watched {
    /// It happens once the blob has been checked, and some of it has been copied.
    fn midway(&self, mishap: Mishap) {
        *self.watch.lock() = Watch { mishap: Some((SIZE + LITTLE, mishap)), ..Watch::default() };
    }

    fn assert_little_at_once(&self, task: &str) {
        let longest = std::mem::take(&mut self.watch.lock().longest);
        assert!((1..=LITTLE).contains(&longest), "{task} took {longest} bytes at once");
    }
}

impl Disk for Watched {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(WatchedFile(self.disk.create(name)?, self.clone())))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(WatchedFile(self.disk.open(name)?, self.clone())))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.disk.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.disk.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.disk.sync()
    }
}

impl File for WatchedFile {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let Watch { longest, read, mishap } = &mut *self.1.watch.lock();
        let mishap = mishap.take_if(|(after, _)| read >= after).map(|(_, mishap)| mishap);
        *longest = buffer.len().max(*longest);
        *read += buffer.len();
        match mishap {
            Some(Mishap::Rot) => self.0.write_at(offset, b"rot").and_then(|()| self.0.sync())?,
            Some(Mishap::FailedReads) => _ = self.1.disk.set_fault(Some(DiskFault::FailedRead)),
            Some(Mishap::OneWrongRead) => return self.0.read_at(offset + 1, buffer),
            None => {}
        }
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let longest = &mut self.1.watch.lock().longest;
        *longest = bytes.len().max(*longest);
        self.0.write_at(offset, bytes)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

struct Node {
    address: Address,
    disk: Watched,
    store: Store,
    replicas: Replicas,
}

async fn node() -> Node {
    let network = Network::tcp(Secret::new(b"a secret for these tests"));
    let disk = Watched::default();
    let store = Store::open(Arc::new(disk.clone()), Workers::inline()).await.unwrap();
    store.set_send_limit(2 << 20);
    let listener = network.listen(&"127.0.0.1:0".into()).await.unwrap();
    let address = Address::new("127.0.0.1", listener.port());
    tokio::spawn(store.serve(Server::new()).serve(listener));
    let replicas = Replicas::new(store.clone(), address.clone(), Client::new(network));
    Node { address, disk, store, replicas }
}

/// It has the blob, in a pack that is rewritten once the other output has been deleted.
async fn holder() -> Node {
    let node = node().await;
    node.store.write(0, vec![(LARGE, contents()), (output(1), vec![0; 2 * SIZE].into())]).await.unwrap();
    node.store.sync(0, vec![LARGE]).await.unwrap();
    *node.disk.watch.lock() = Watch::default();
    node
}

impl Node {
    async fn rewrite_pack(&self) -> Result<(), Error> {
        self.store.delete([output(1).object].into()).await
    }

    async fn has_it_after_power_loss(&self) -> bool {
        let store =
            Store::open(Arc::new(self.disk.disk.after_power_loss(0)), Workers::inline()).await.unwrap();
        store.get(LARGE).await.ok().inspect(|bytes| assert!(*bytes == contents())).is_some()
    }
}

fn at(holders: &[&Node]) -> [Want; 1] {
    let holders = holders.iter().map(|node| node.address.clone()).collect();
    [Want { object: LARGE.object, shard: 0, pieces: 1, holders }]
}

#[tokio::test]
async fn it_is_scrubbed_and_tried_again_in_little_memory() {
    let Node { disk, store, .. } = holder().await;
    assert_eq!(store.scrub(u64::MAX).await, []);
    disk.assert_little_at_once("the scrub");

    disk.disk.set_fault(Some(DiskFault::FailedRead));
    assert_eq!(store.get(LARGE).await, Err(Error::Damaged(LARGE)));
    disk.disk.set_fault(None);
    *disk.watch.lock() = Watch::default();
    assert_eq!(store.retry_unreadable().await, Ok(false));
    disk.assert_little_at_once("the retry");

    disk.disk.rot(8 * (SIZE as u64 - 1));
    assert_eq!(store.scrub(u64::MAX).await, [LARGE]);
}

#[tokio::test]
async fn the_table_of_very_many_blobs_is_handled_a_little_at_a_time_and_not_loaded_by_the_scrub() {
    const COUNT: u64 = 100_000;
    let Node { disk, store, .. } = node().await;
    let blob = |piece| LARGE.object.blob(0, piece);
    store.write(0, (0..COUNT).map(|piece| (blob(piece), Bytes::from_static(b"x"))).collect()).await.unwrap();
    store.sync(0, vec![blob(0)]).await.unwrap();
    disk.assert_little_at_once("sealing");

    store.clear_cache();
    assert_eq!(store.scrub(u64::MAX).await, []);
    disk.assert_little_at_once("the scrub");
    disk.watch.lock().read = 0;
    assert_eq!(store.get(blob(0)).await.unwrap(), "x");
    assert!(disk.watch.lock().read > LITTLE, "the scrub has loaded the table");
    disk.assert_little_at_once("loading the table");

    let rotten = [0, COUNT / 2, COUNT - 1];
    rotten.iter().for_each(|piece| disk.disk.rot(8 * piece));
    assert_eq!(store.scrub(u64::MAX).await, rotten.map(blob));
}

#[tokio::test]
async fn it_moves_to_another_pack_in_little_memory() {
    let holder = holder().await;
    holder.rewrite_pack().await.unwrap();
    holder.disk.assert_little_at_once("the rewrite");
    assert!(holder.disk.disk.used() < 2 * SIZE as u64 && holder.has_it_after_power_loss().await);
}

#[tokio::test]
async fn it_moves_to_another_disk_in_little_memory() {
    let holder = holder().await;
    let fresh = node().await;
    holder.store.copy_to(&fresh.store).await.unwrap();
    holder.disk.assert_little_at_once("the copy");
    assert!(fresh.has_it_after_power_loss().await);
}

#[tokio::test]
async fn it_moves_to_another_node_in_little_memory() {
    let holder = holder().await;
    let fresh = node().await;
    assert!(fresh.replicas.fetch(LARGE, &at(&[&holder])[0].holders).await == Ok(contents()));
    holder.disk.assert_little_at_once("the fetch");

    fresh.replicas.repair(0, &at(&[&holder])).await.unwrap();
    holder.disk.assert_little_at_once("sending");
    holder.replicas.release(&at(&[&fresh])).await.unwrap();
    fresh.disk.assert_little_at_once("receiving and verifying");
    assert!(fresh.has_it_after_power_loss().await);
}

#[tokio::test]
async fn a_holder_that_goes_wrong_midway_supplies_nothing_and_the_other_is_asked() {
    for mishap in [Mishap::Rot, Mishap::FailedReads, Mishap::OneWrongRead] {
        let ailing = async || {
            let holder = holder().await;
            holder.disk.midway(mishap);
            holder
        };
        let sound = holder().await;
        let fresh = node().await;
        let fetch = async |holders: &[&Node]| fresh.replicas.fetch(LARGE, &at(holders)[0].holders).await;
        assert!(fetch(&[&ailing().await]).await.is_err(), "{mishap:?}");
        assert!(fetch(&[&ailing().await, &sound]).await == Ok(contents()), "{mishap:?}");

        assert!(fresh.replicas.repair(0, &at(&[&ailing().await])).await.is_err(), "{mishap:?}");
        assert_eq!(fresh.disk.list().unwrap(), ["values"], "{mishap:?}");
        fresh.replicas.repair(0, &at(&[&ailing().await, &sound])).await.unwrap();
        assert!(fresh.has_it_after_power_loss().await, "{mishap:?}");
    }
}

#[tokio::test]
async fn a_copy_that_goes_wrong_midway_loses_no_blob_that_is_sound_and_keeps_none_that_is_not() {
    for (mishap, is_sound) in
        [(Mishap::Rot, false), (Mishap::FailedReads, true), (Mishap::OneWrongRead, true)]
    {
        let holder = holder().await;
        holder.disk.midway(mishap);
        let _ = holder.rewrite_pack().await;
        assert_eq!(holder.has_it_after_power_loss().await, is_sound, "{mishap:?}");
    }
    let holder = holder().await;
    holder.disk.midway(Mishap::OneWrongRead);
    assert!(holder.store.copy_to(&node().await.store).await.is_err());
}

#[tokio::test]
async fn its_slices_follow_it_to_another_pack_and_end_when_it_is_deleted() {
    let holder = holder().await;
    holder.rewrite_pack().await.unwrap();
    let last = holder.store.slice(LARGE, 3 << 20, LITTLE).await.unwrap();
    assert_eq!((last.next(), last.bytes), (None, contents().slice(3 << 20..)));
    holder.store.delete([LARGE.object].into()).await.unwrap();
    assert_eq!(holder.store.slice(LARGE, 3 << 20, LITTLE).await, Err(Error::Missing(LARGE)));
}

/// One shard's pieces, whose sizes lie at and around the ends of slices.
async fn with_awkward_sizes() -> (Node, Vec<(BlobId, Bytes)>) {
    let half = LITTLE / 2;
    let sizes = [0, half / 2, half - 1, half, half + 1, LITTLE, 0, LITTLE + 1];
    let piece =
        |(piece, size)| (LARGE.object.blob(0, piece), contents().slice(piece as usize..).split_to(size));
    let blobs = Vec::from_iter((0..).zip(sizes).map(piece));
    let node = node().await;
    node.store.write(0, blobs.clone()).await.unwrap();
    node.store.write(0, vec![(output(1), vec![0; 2 * SIZE].into())]).await.unwrap();
    node.store.sync(0, vec![LARGE]).await.unwrap();
    (node, blobs)
}

/// How many of the blobs a disk has after a power loss. None of them may be torn.
async fn survivors(disk: &MemoryDisk, luck: u64, blobs: &[(BlobId, Bytes)]) -> usize {
    let store = Store::open(Arc::new(disk.after_power_loss(luck)), Workers::inline()).await.unwrap();
    let mut count = 0;
    for (id, bytes) in blobs {
        match store.get(*id).await {
            Ok(found) => assert!(found == bytes, "{id}"),
            Err(Error::Missing(_)) => continue,
            Err(error) => panic!("{error}"),
        }
        count += 1;
    }
    count
}

#[tokio::test]
async fn a_power_loss_at_any_step_of_a_rewrite_loses_no_blob() {
    for steps in 0.. {
        let (holder, blobs) = with_awkward_sizes().await;
        let disk = &holder.disk.disk;
        disk.set_fault(Some(DiskFault::StopAfter(steps)));
        let outcome = holder.rewrite_pack().await;
        for luck in 0..4 {
            assert_eq!(survivors(disk, luck, &blobs).await, blobs.len(), "after {steps} steps");
        }
        if !disk.has_stopped() {
            return assert!(outcome.is_ok() && disk.used() < 2 * SIZE as u64);
        }
    }
}

#[tokio::test]
async fn a_copy_that_is_cut_short_at_any_step_is_not_called_whole_and_can_be_made_again() {
    let (holder, blobs) = with_awkward_sizes().await;
    let wants = at(&[&holder]).map(|want| Want { pieces: blobs.len() as u32, ..want });
    holder.rewrite_pack().await.unwrap();
    for is_repair in [true, false] {
        for steps in 0.. {
            let fresh = node().await;
            let copy = async || match is_repair {
                true => fresh.replicas.repair(0, &wants).await.is_ok(),
                false => holder.store.copy_to(&fresh.store).await.is_ok(),
            };
            let disk = &fresh.disk.disk;
            disk.set_fault(Some(DiskFault::StopAfter(steps)));
            let is_whole = copy().await;
            for luck in 0..4 {
                assert!(
                    survivors(disk, luck, &blobs).await == blobs.len() || !is_whole,
                    "after {steps} steps"
                );
            }
            if !disk.has_stopped() {
                assert!(is_whole);
                break;
            }
            disk.set_fault(None);
            assert!(copy().await, "after {steps} steps");
            assert_eq!(survivors(disk, 0, &blobs).await, blobs.len(), "after {steps} steps");
        }
    }
}
