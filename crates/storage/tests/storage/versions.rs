//! A folder or a pack in another format is left alone, and damage is never taken for another format.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use phantom_runtime::Workers;
use phantom_runtime::version::NODE_FOLDER;
use phantom_storage::{BlobId, Disk, Error, Kind, MemoryDisk, Object, Result, Store};

const PACKS: [&str; 2] = ["00000000.pack", "00000001.pack"];

fn blob(run: u64) -> BlobId {
    Object { kind: Kind::Snapshot, run, number: 0 }.blob(0, 0)
}

async fn open(disk: &MemoryDisk) -> Result<Store> {
    Store::open(Arc::new(disk.clone()), Workers::inline()).await
}

async fn put(store: &Store, id: BlobId) {
    store.write(0, vec![(id, Bytes::from("bytes"))]).await.unwrap();
    store.sync(0, vec![id]).await.unwrap();
}

/// A disk with two packs, and a draft that a start would delete.
async fn used_disk() -> MemoryDisk {
    let disk = MemoryDisk::default();
    let store = open(&disk).await.unwrap();
    put(&store, blob(0)).await;
    put(&store, blob(1)).await;
    disk.create("00000007.draft").unwrap();
    disk
}

fn files(disk: &MemoryDisk) -> BTreeMap<String, Vec<u8>> {
    let read = |name: String| {
        let file = disk.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize];
        file.read_at(0, &mut bytes).unwrap();
        (name, bytes)
    };
    disk.list().unwrap().into_iter().map(read).collect()
}

fn end_with(disk: &MemoryDisk, name: &str, ending: &[u8]) {
    let file = disk.open(name).unwrap();
    file.write_at(file.size().unwrap() - ending.len() as u64, ending).unwrap();
}

async fn assert_refused_untouched(disk: &MemoryDisk) {
    let before = files(disk);
    let Err(Error::Unsupported(message)) = open(disk).await else { panic!("the folder was not refused") };
    assert!(message.contains("nothing was changed"), "{message}");
    assert_eq!(files(disk), before);
}

#[tokio::test]
async fn a_folder_that_a_newer_build_has_marked_is_refused_untouched() {
    let disk = used_disk().await;
    open(&disk).await.unwrap().raise("format", u64::from(NODE_FOLDER.current) + 1).await.unwrap();
    disk.create("00000007.draft").unwrap();
    assert_refused_untouched(&disk).await;
}

#[tokio::test]
async fn packs_of_another_version_are_refused_untouched() {
    let disk = used_disk().await;
    end_with(&disk, PACKS[1], b"PHP2");
    assert_refused_untouched(&disk).await;

    // One bit away from this version, but not by accident in two files.
    PACKS.iter().for_each(|name| end_with(&disk, name, b"PHP3"));
    assert_refused_untouched(&disk).await;
}

/// Each damaged ending of a pack, with whether its table is still sound.
fn damaged_endings() -> impl Iterator<Item = ([u8; 4], bool)> {
    let flipped = (0..32).map(|bit| (u32::from_le_bytes(*b"PHP1") ^ 1 << bit).to_le_bytes());
    flipped.chain([*b"ZIP!", [0; 4]]).flat_map(|magic| [(magic, true), (magic, false)])
}

async fn disk_with_damaged_pack(magic: [u8; 4], has_our_table: bool) -> MemoryDisk {
    let disk = used_disk().await;
    let wrong_checksum = if has_our_table { &b""[..] } else { b"????" };
    end_with(&disk, PACKS[1], &[wrong_checksum, &magic].concat());
    disk
}

/// Starts on a disk whose second pack is damaged, repairs its blob, and has the pack discarded.
async fn repair_and_discard(disk: &MemoryDisk) {
    let store = open(disk).await.unwrap();
    assert_eq!(store.get(blob(1)).await, Err(Error::Missing(blob(1))));
    put(&store, blob(1)).await;
    assert!(open(disk).await.unwrap().get(blob(1)).await.is_ok());
    store.retain(|_, _| false).await.unwrap();
    while store.retry_unreadable().await.unwrap() {}
    store.discard(store.stock().rotten_packs).await.unwrap();
    assert_eq!(store.stock().rotten_packs, []);
}

#[tokio::test]
async fn a_pack_that_the_node_wrote_is_discarded_however_damaged_it_is() {
    for (magic, has_our_table) in damaged_endings() {
        let disk = disk_with_damaged_pack(magic, has_our_table).await;
        repair_and_discard(&disk).await;
        assert_eq!(files(&disk).get(PACKS[1]), None, "{magic:?}");
    }
}

#[tokio::test]
async fn a_file_that_the_node_found_in_its_folder_is_kept_if_it_may_be_of_another_format() {
    for (magic, has_our_table) in damaged_endings() {
        let disk = disk_with_damaged_pack(magic, has_our_table).await;
        ["values", "00000007.draft"].iter().for_each(|name| disk.remove(name).unwrap());
        let before = files(&disk)[PACKS[1]].clone();
        // The second start finds the values that the first has written.
        for _ in 0..2 {
            repair_and_discard(&disk).await;
        }
        let ends_in_another_digit = matches!(&magic, b"PHP0" | b"PHP3" | b"PHP5" | b"PHP9");
        let may_be_another_format =
            matches!(&magic, b"ZIP!" | [0, ..]) || (ends_in_another_digit && !has_our_table);
        assert_eq!(files(&disk).get(PACKS[1]), may_be_another_format.then_some(&before), "{magic:?}");
    }
}

#[tokio::test]
async fn a_flipped_bit_in_the_values_is_not_taken_for_another_format() {
    let original = used_disk().await;
    let values = files(&original)["values"].clone();
    for bit in (0..2).flat_map(|slot| (0..40 * 8).map(move |bit| slot * 4096 * 8 + bit)) {
        let disk = original.after_power_loss(0);
        let byte = values[bit / 8] ^ 1 << (bit % 8);
        disk.open("values").unwrap().write_at(bit as u64 / 8, &[byte]).unwrap();
        assert!(open(&disk).await.unwrap().get(blob(0)).await.is_ok(), "bit {bit}");
    }
}

#[tokio::test]
async fn a_start_deletes_only_the_drafts_that_a_node_makes() {
    let others = ["2026.draft", "20270102.draft", "scratch-+1.draft", "scratch-notes.draft", "thesis.draft"];
    let disk = used_disk().await;
    for name in others.iter().chain(&["00000102.draft", "scratch-12.draft", "speed.draft"]) {
        disk.create(name).unwrap();
    }
    open(&disk).await.unwrap();
    assert_eq!(Vec::from_iter(files(&disk).into_keys().filter(|name| name.ends_with(".draft"))), others);
}

#[tokio::test]
async fn a_folder_that_no_node_has_used_is_refused_untouched_if_a_file_is_named_like_a_draft() {
    let disk = MemoryDisk::default();
    disk.create("00000102.draft").unwrap();
    for _start in 0..2 {
        let error = open(&disk).await.err().unwrap();
        assert!(error.to_string().contains("00000102.draft"), "{error}");
        assert_eq!(Vec::from_iter(files(&disk).into_keys()), ["00000102.draft"]);
    }
}
