use std::future::{pending, ready};

use futures::FutureExt;
use phantom_runtime::Workers;
use phantom_storage::MemoryDisk;
use phantom_transport::Network;

use super::shelf::{Item, Stage};
use super::supply::Pull;
use super::*;
use crate::Config;

const MIB: u64 = 1 << 20;
const MEMORY: u64 = 64 * MIB;

/// A node that has just measured so many `free_bytes` on its disk.
async fn node_with(free_bytes: u64, workers: Workers) -> Arc<Context> {
    let config = Config { memory: Some(MEMORY), ..Config::for_tests() };
    let node = Context::open(config, Network::in_process(), Arc::new(MemoryDisk::default()), workers).await;
    let node = Arc::new(node.unwrap());
    node.reshaping.shelf.tidy(Some(free_bytes));
    node
}

fn item(column: usize) -> Item {
    Item { snapshot: RunId(1), derived: Derived::Column(column), stage: Stage::Gathered, number: 0 }
}

/// A mebibyte that cannot be compressed.
fn noise() -> Vec<u8> {
    let mut bytes = vec![0; MIB as usize - 1];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

/// Puts an item on the shelf whose one list has these encoded batches, and returns its pin.
async fn shelve(
    node: &Arc<Context>,
    item: Item,
    batches: impl IntoIterator<Item = (usize, Vec<u8>), IntoIter: Send> + Send + 'static,
) -> Result<Making, Fault> {
    let context = node.clone();
    let work = async move |()| {
        let mut kept = Vec::new();
        for batch in batches {
            kept.extend(context.reshaping.shelf.lane(item).keep(&context, vec![batch]).await?);
        }
        Ok(vec![kept])
    };
    let make = |_: &[Item]| vec![shelf::make(node, &node.reshaping.gather_turns, ready(Ok(())), work)];
    let making = node.reshaping.shelf.find_or_make(item, [item], make);
    sleep(Duration::from_millis(1)).await;
    making.clone().await.map(|_| making)
}

async fn shelve_noise(node: &Arc<Context>, column: usize, mebibytes: usize) -> Result<Making, Fault> {
    shelve(node, item(column), std::iter::repeat_n((1, noise()), mebibytes)).await
}

fn shelved(node: &Context, columns: usize) -> Vec<usize> {
    (0..columns).filter(|&column| node.reshaping.shelf.find(item(column)).is_some()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_column_that_outgrows_its_scratch_room_does_not_pile_up_in_memory() {
    let node = node_with(MIB, Workers::inline()).await;
    let Err(Fault::NoRoom(reason)) = shelve_noise(&node, 0, 17).await else { panic!("it is all in memory") };
    assert!(reason.contains("disk"), "{reason}");
    // A full disk stops no filter on a small column.
    assert!(shelve_noise(&node, 1, 16).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_table_of_ten_times_the_room_passes_through_it_and_a_column_in_use_stays() {
    let node = node_with(20 * MIB, Workers::inline()).await;
    let _pin = shelve_noise(&node, 0, 2).await.unwrap();
    for column in 1..50 {
        let lists = shelve_noise(&node, column, 2).await.unwrap().await.unwrap();
        assert!(lists[0].iter().all(|batch| !batch.kept.is_in_memory()));
        assert!(node.reshaping.shelf.room.on_disk() <= 10 * MIB);
    }
    assert_eq!(shelved(&node, 50), [0, 46, 47, 48, 49]);
}

#[tokio::test(start_paused = true)]
async fn a_file_counts_for_as_long_as_anybody_holds_it() {
    let node = node_with(20 * MIB, Workers::inline()).await;
    let held = shelve_noise(&node, 0, 10).await.unwrap().await.unwrap();
    node.reshaping.shelf.forget(|_| true);
    assert!(shelve_noise(&node, 1, 1).await.unwrap().await.unwrap()[0][0].kept.is_in_memory());
    drop(held);
    assert_eq!(node.reshaping.shelf.room.on_disk(), 0);
}

#[tokio::test(start_paused = true)]
async fn columns_give_way_at_once_to_other_files_and_soon_where_they_take_much() {
    let node = node_with(24 * MIB, Workers::inline()).await;
    for column in 0..6 {
        assert!(shelve_noise(&node, column, 2).await.is_ok());
    }
    node.reshaping.shelf.tidy(Some(4 * MIB));
    assert_eq!(shelved(&node, 6), [2, 3, 4, 5]);
    sleep(Duration::from_secs(10)).await;
    node.reshaping.shelf.tidy(Some(8 * MIB));
    assert_eq!(shelved(&node, 6).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_column_of_few_values_takes_little_of_a_small_disk() {
    let node = node_with(20 * MIB, Workers::inline()).await;
    assert!(shelve(&node, item(0), std::iter::repeat_n((1, vec![7; MIB as usize]), 100)).await.is_ok());
    assert!(node.reshaping.shelf.room.on_disk() < 2 * MIB);
}

#[tokio::test(start_paused = true)]
async fn work_goes_on_for_as_long_as_somebody_waits_for_it_and_a_minute_more() {
    let node = node_with(0, Workers::inline()).await;
    let shelf = &node.reshaping.shelf;
    let make = |_: &[Item]| vec![shelf::make(&node, &node.reshaping.gather_turns, pending(), |()| pending())];
    let is_kept_for = async |seconds| {
        for _ in 0..seconds {
            sleep(Duration::from_secs(1)).await;
            shelf.tidy(Some(0));
        }
        shelf.find(item(0)).is_some()
    };
    let making = shelf.find_or_make(item(0), [item(0)], make);
    assert!(is_kept_for(600).await);
    drop(making);
    assert!(is_kept_for(30).await);
    assert!(!is_kept_for(61).await);
}

#[tokio::test(start_paused = true)]
async fn nobody_waits_for_a_shelf_on_a_disk_that_has_been_given_up() {
    let gate = Arc::new(Semaphore::new(1));
    let node = &node_with(MEMORY, Workers::inline_behind(gate.clone())).await;
    let lane = node.reshaping.shelf.lane(item(0));
    let earlier = lane.keep(node, vec![(1, "earlier".into())]).await.unwrap();

    gate.forget_permits(1);
    let give_up = sleep(Duration::from_secs(5)).map(|()| node.store.give_up_waiting(true));
    let later = lane.keep(node, vec![(1, "later".into())]);
    let all = futures::future::join3(later, room::read(node, &earlier), give_up);
    let (later, earlier, ()) = timeout(Duration::from_secs(3600), all).await.expect("they still wait");
    let later = room::read(node, &later.unwrap()).await.unwrap().remove(0);
    assert_eq!(room::unpack(later).unwrap(), "later");
    assert_eq!(earlier.unwrap_err().culprit(), Some(&node.config.address));
}

#[tokio::test(start_paused = true)]
async fn a_pull_that_changes_between_holders_with_other_batches_gets_every_row_once() {
    let stage = Stage::Scattered(None);
    let mut holders = Vec::new();
    for batch_rows in [7, 30] {
        let node = node_with(MEMORY, Workers::inline()).await;
        for (number, rows) in (0..).zip([0..100, 100..100, 100..150]) {
            let rows = Vec::from_iter(rows);
            let batches =
                rows.chunks(batch_rows).map(|rows| (rows.len(), Column::ints(rows.into()).encode()));
            assert!(shelve(&node, Item { stage, number, ..item(0) }, Vec::from_iter(batches)).await.is_ok());
        }
        holders.push(node);
    }
    let (snapshot, derived) = (RunId(1), Derived::Column(0));
    let mut pull = Pull {
        snapshot,
        band: Band::default(),
        derived,
        stage,
        numbers: vec![0, 1, 2],
        lists: vec![0],
        after: 0,
        enough: 1,
        patience: Duration::from_secs(1),
    };
    let mut rows = Vec::<i64>::new();
    for holder in holders.iter().cycle() {
        let (pulled, mut batches) = pull.answer(holder).await.unwrap();
        batches
            .iter_mut()
            .zip(&pulled.batches)
            .for_each(|(batch, &(.., repeated))| batch.repeated = repeated);
        let mut reader = Reader::new(holder, &batches);
        while let Some([column]) = reader.next_of().await.unwrap() {
            rows.extend(batch::numbers_in(&column).unwrap());
        }
        pull.numbers.drain(..pulled.ended);
        pull.after = pulled.after;
        if pull.numbers.is_empty() {
            break;
        }
    }
    assert_eq!(rows, Vec::from_iter(0..150));
}
