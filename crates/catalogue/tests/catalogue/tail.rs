//! The latest writes, kept outside a store that forgets them.

use std::time::Duration;

use bytes::Bytes;
use phantom_catalogue::{Catalogue, Change, Contents, Leader, Memory};

async fn lead(store: &Memory) -> (Leader, Contents) {
    Catalogue::new(store.clone()).campaign("leader", Duration::ZERO).await
}

fn put(name: &str, value: impl Into<Bytes>) -> Change {
    Change::Put(name.into(), value.into())
}

/// A catalogue that is larger than any tail.
async fn large_store() -> Memory {
    let store = Memory::default();
    let ballast = (0..20).map(|number| put(&format!("ballast {number}"), vec![0; 1 << 20]));
    lead(&store).await.0.write(ballast.collect()).await.unwrap();
    store
}

#[tokio::test(start_paused = true)]
async fn a_tail_leads_to_exactly_what_was_forgotten_over_terms_and_compactions_and_undoes_what_came_since() {
    let store = Memory::default();
    let mut kept = Vec::new();
    let mut pasts = Vec::new();
    for term in 0..4u8 {
        let (leader, _) = lead(&store).await;
        let mut handed_out = 0;
        for write in 0..3 {
            pasts.push(store.copy());
            let changes = vec![
                put("large", vec![term * 3 + write; 600_000]),
                put(&format!("{term} {write}"), "new"),
                Change::Delete(format!("{} 1", term.wrapping_sub(1))),
            ];
            leader.write(changes).await.unwrap();
            kept.push(leader.tail().since(&mut handed_out, usize::MAX).encode());
        }
    }
    let (last, contents) = lead(&store).await;
    for past in pasts {
        let stray =
            vec![put("stray", "1"), put("stray", "2"), put("0 0", "changed"), Change::Delete("0 2".into())];
        lead(&past).await.0.write(stray).await.unwrap();
        let (leader, _) = lead(&past).await;
        leader.recover(leader.tail().changes_towards(&kept).remove(0), last.term()).await.unwrap();
        leader.deposed().await;
        let (next, recovered) = lead(&past).await;
        assert!(recovered == contents && next.term() > last.term());
    }
}

#[tokio::test(start_paused = true)]
async fn a_tail_with_a_gap_leads_no_further_than_the_gap() {
    let store = large_store().await;
    let past = store.copy();
    let (leader, _) = lead(&store).await;
    let mut handed_out = 0;
    let mut kept = Vec::new();
    for name in ["a", "b", "c"] {
        leader.write(vec![put(name, "")]).await.unwrap();
        kept.push(leader.tail().since(&mut handed_out, usize::MAX).encode());
    }
    let (successor, _) = lead(&past).await;
    assert_eq!(successor.tail().changes_towards(&kept), [["a", "b", "c"].map(|name| put(name, ""))]);
    kept.remove(1);
    assert_eq!(successor.tail().changes_towards(&kept), [[put("a", "")]]);
}

#[tokio::test(start_paused = true)]
async fn a_tail_holds_the_largest_batch_and_the_writes_that_replace_it() {
    let store = large_store().await;
    let (leader, _) = lead(&store).await;
    let mut handed_out = 0;
    let mut kept = Vec::new();
    for state in 0..2 {
        let past = store.copy();
        let batch = Vec::from_iter((0..4).map(|job| put(&format!("job {job}"), vec![state; 8 << 20])));
        leader.write(batch.clone()).await.unwrap();
        leader.write(vec![put("later", vec![state])]).await.unwrap();
        kept.push(leader.tail().since(&mut handed_out, usize::MAX).encode());
        let changes = lead(&past).await.0.tail().changes_towards(&kept);
        assert!(changes == [[batch, vec![put("later", vec![state])]].concat()]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_whole_base_and_the_writes_since_lead_there_from_any_catalogue_and_part_of_one_leads_nowhere() {
    let store = large_store().await;
    let past = store.copy();
    lead(&past).await.0.write(vec![put("stray", ""), Change::Delete("ballast 1".into())]).await.unwrap();
    let (leader, _) = lead(&store).await;
    leader.write(vec![Change::Delete("ballast 0".into()), put("before", "")]).await.unwrap();
    let mut base = leader.tail().base();
    let mut handed_out = leader.tail().steps();
    leader.write(vec![Change::Delete("ballast 9".into()), put("since", "")]).await.unwrap();
    let mut kept = Vec::new();
    loop {
        let part = base.next_part();
        kept.push(part.stretch.encode());
        if part.is_last {
            break;
        }
    }
    kept.push(leader.tail().since(&mut handed_out, usize::MAX).encode());

    let (successor, _) = lead(&past).await;
    for lost in 0..kept.len() - 1 {
        assert!(successor.tail().changes_towards(&[&kept[..lost], &kept[lost + 1..]].concat()).is_empty());
        assert!(successor.tail().changes_towards(&kept[..lost]).is_empty());
    }
    let changes = successor.tail().changes_towards(&kept).remove(0);
    assert_eq!(changes.len(), 6, "only what differs is written");
    successor.recover(changes, leader.term()).await.unwrap();
    assert!(lead(&past).await.1 == lead(&store).await.1);
}

#[tokio::test(start_paused = true)]
async fn part_of_a_write_leads_nowhere() {
    let store = large_store().await;
    let (successor, _) = lead(&store.copy()).await;
    let (leader, _) = lead(&store).await;
    let mut handed_out = leader.tail().steps();
    leader.write(["a", "b"].map(|name| put(name, vec![0; 1 << 20])).into()).await.unwrap();
    let kept = [(); 2].map(|()| leader.tail().since(&mut handed_out, 1).encode());
    assert!(successor.tail().changes_towards(&kept[..1]).is_empty());
    assert_eq!(successor.tail().changes_towards(&kept).len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_base_is_found_however_many_gaps_the_writes_before_it_have() {
    let store = large_store().await;
    let past = store.copy();
    let (leader, _) = lead(&store).await;
    let mut kept = Vec::new();
    for write in 0..20 {
        let mut handed_out = leader.tail().steps();
        leader.write(vec![put("name", vec![write])]).await.unwrap();
        if write % 2 == 0 {
            kept.push(leader.tail().since(&mut handed_out, usize::MAX).encode());
        }
    }
    // A node gives its base last, and so it comes first.
    let mut base = leader.tail().base();
    loop {
        let part = base.next_part();
        kept.insert(0, part.stretch.encode());
        if part.is_last {
            break;
        }
    }
    assert!(lead(&past).await.0.tail().changes_towards(&kept).contains(&vec![put("name", vec![19])]));
}

#[tokio::test(start_paused = true)]
async fn a_tail_is_read_with_or_without_its_format_but_not_in_a_newer_one() {
    let store = Memory::default();
    let past = store.copy();
    let (leader, _) = lead(&store).await;
    leader.write(vec![put("name", "value")]).await.unwrap();
    let kept = leader.tail().since(&mut 0, usize::MAX).encode();
    assert_eq!(kept[..2], [0, phantom_runtime::version::CATALOGUE.current as u8]);
    let newer = [&[0, kept[1] + 1], &kept[2..]].concat().into();
    let (successor, _) = lead(&past).await;
    let ways = [kept.slice(2..), kept, newer].map(|kept| successor.tail().changes_towards(&[kept]).len());
    assert_eq!(ways, [1, 1, 0]);
}
