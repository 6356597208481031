//! Backups, restores, and catalogues in other formats.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use phantom_catalogue::store::Swap;
use phantom_catalogue::{Backup, Catalogue, Change, Memory, Store, restored_in_term};
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(3);

fn put(name: &str) -> Vec<Change> {
    vec![Change::Put(name.into(), "value".into())]
}

fn minutes_into_2027(minutes: u64) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(1_798_761_600 + 60 * minutes)
}

async fn backup_with_one_write(store: &Memory) -> Backup {
    let (leader, _) = Catalogue::new(store.clone()).campaign("leader", PATIENCE).await;
    drop(leader.write(put("before")));
    let backup = leader.backup().await.unwrap();
    leader.write(put("after")).await.unwrap();
    backup
}

async fn overwrite(store: &Memory, head: impl Into<Bytes>, record: Option<(u64, Bytes)>) {
    let expected = store.head().await.unwrap();
    store.swap(Swap { expected, head: head.into(), record, discard_below: None }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_restore_replaces_a_sound_a_damaged_or_a_blank_catalogue() {
    let sound = Memory::default();
    let backup = Backup::decode(&backup_with_one_write(&sound).await.encode()).unwrap();
    let bad_log = Memory::default();
    backup_with_one_write(&bad_log).await;
    overwrite(&bad_log, bad_log.head().await.unwrap().unwrap(), Some((0, "damage".into()))).await;
    let bad_head = Memory::default();
    backup_with_one_write(&bad_head).await;
    overwrite(&bad_head, "damage", None).await;

    for store in [sound, bad_log, bad_head, Memory::default()] {
        let catalogue = Catalogue::new(store);
        let term = catalogue.restore(backup.clone(), minutes_into_2027(0)).await.unwrap();
        let (leader, contents) = catalogue.campaign("next", PATIENCE).await;
        assert_eq!(contents.keys().collect::<Vec<_>>(), ["before", "restored"]);
        assert_eq!(restored_in_term(&contents), Some(term));
        assert!(leader.term() > term);
    }
}

#[tokio::test(start_paused = true)]
async fn no_term_is_used_twice_however_often_one_backup_is_restored_to_a_blank_store() {
    let backup = backup_with_one_write(&Memory::default()).await;
    let mut highest = backup.term + 1000;
    for minute in 0..3 {
        let catalogue = Catalogue::new(Memory::default());
        assert!(catalogue.restore(backup.clone(), minutes_into_2027(minute)).await.unwrap() > highest);
        for _ in 0..20 {
            highest = catalogue.campaign("leader", PATIENCE).await.0.term();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_with_any_flipped_bit_or_cut_short_is_refused() {
    let file = backup_with_one_write(&Memory::default()).await.encode();
    for bit in 0..file.len() * 8 {
        let mut flipped = file.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert!(Backup::decode(&flipped).is_err(), "bit {bit}");
        assert!(Backup::decode(&file[..bit / 8]).is_err(), "{} bytes", bit / 8);
    }
}

#[tokio::test(start_paused = true)]
async fn a_catalogue_in_a_newer_format_is_neither_led_nor_restored_over() {
    let store = Memory::default();
    let backup = backup_with_one_write(&store).await;
    let newer = r#"{"format": 1000, "leader": {"has": "another shape"}}"#;
    overwrite(&store, newer, None).await;
    let catalogue = Catalogue::new(store.clone());
    assert!(catalogue.leader().await.unwrap_err().is_unsupported());
    assert!(timeout(100 * PATIENCE, catalogue.campaign("leader", PATIENCE)).await.is_err());
    assert!(catalogue.restore(backup, minutes_into_2027(0)).await.is_err());
    assert_eq!(store.head().await.unwrap().unwrap(), newer);
}

#[tokio::test(start_paused = true)]
async fn a_restore_takes_no_term_that_does_not_fit() {
    let store = Memory::default();
    let backup = backup_with_one_write(&store).await;
    let catalogue = Catalogue::new(store.clone());
    assert!(catalogue.restore(backup.clone(), minutes_into_2027(70 * 366 * 24 * 60)).await.is_err());
    assert!(catalogue.peek().await.unwrap().contains_key("after"));

    drop(catalogue.clone().with_terms_after(1 << 32).campaign("leader", PATIENCE).await);
    let refusal = catalogue.restore(backup, minutes_into_2027(0)).await.unwrap_err();
    assert!(refusal.to_string().contains("empty store"));
}
