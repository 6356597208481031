//! Leadership and writes, over a store that loses, delays and repeats requests.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use phantom_catalogue::store::Swap;
use phantom_catalogue::{
    Backup, Catalogue, Change, Contents, Deposed, Embedded, Error, Leader, Memory, Store,
};
use tokio::time::{sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(3);

/// One coordinator's unreliable way to a shared store.
#[derive(Clone)]
struct Link {
    store: Memory,
    state: Arc<Mutex<LinkState>>,
}

#[derive(Default)]
struct LinkState {
    swaps_until_cut: Option<usize>,
    replies_to_lose: usize,
    /// Every swap ever tried, to be delivered again.
    sent: Vec<Swap>,
}

impl Link {
    fn to(store: &Memory) -> Self {
        Self { store: store.clone(), state: Arc::default() }
    }
}

impl Store for Link {
    fn head(&self) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        self.store.head()
    }

    fn records(&self, numbers: Range<u64>) -> BoxFuture<'_, Result<Vec<Bytes>, Error>> {
        self.store.records(numbers)
    }

    fn swap(&self, swap: Swap) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        let mut state = self.state.lock();
        state.sent.push(swap.clone());
        match &mut state.swaps_until_cut {
            Some(0) => return ready(Err(Error::new("cut off"))).boxed(),
            Some(left) => *left -= 1,
            None => {}
        }
        let reply = self.store.swap(swap);
        let Some(left) = state.replies_to_lose.checked_sub(1) else { return reply };
        state.replies_to_lose = left;
        reply.map(|_| Err(Error::new("the reply was lost"))).boxed()
    }
}

fn put(name: &str, value: impl Into<Bytes>) -> Change {
    Change::Put(name.into(), value.into())
}

fn noise(bytes: usize) -> Bytes {
    let next = |x: &u64| Some(x.wrapping_mul(6364136223846793005).wrapping_add(1));
    std::iter::successors(Some(1), next).take(bytes).map(|x| (x >> 56) as u8).collect()
}

async fn succeed(store: &Memory) -> Contents {
    Catalogue::new(store.clone()).campaign("successor", PATIENCE).await.1
}

#[tokio::test(start_paused = true)]
async fn a_standby_waits_while_the_leader_lives_and_then_finds_all_it_wrote() {
    let catalogue = Catalogue::new(Memory::default());
    let (first, _) = catalogue.campaign("first", PATIENCE).await;
    drop(first.write(vec![put("a", "1"), put("b", "1")]));
    first.write(vec![Change::Delete("a".into()), put("b", "2")]).await.unwrap();
    assert!(timeout(100 * PATIENCE, catalogue.campaign("second", PATIENCE)).await.is_err());
    assert_eq!(catalogue.leader().await.unwrap().unwrap(), "first");

    let term = first.term();
    drop(first);
    let (second, contents) = catalogue.campaign("second", PATIENCE).await;
    assert!(second.term() > term);
    assert_eq!(contents, Contents::from([("b".into(), "2".into())]));
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_was_replaced_without_knowing_cannot_write() {
    let store = Memory::default();
    let link = Link::to(&store);
    let (old, _) = Catalogue::new(link.clone()).campaign("old", PATIENCE).await;
    link.state.lock().swaps_until_cut = Some(0);
    let write = old.write(vec![put("stale", "")]);
    succeed(&store).await;
    link.state.lock().swaps_until_cut = None;
    assert!(matches!(write.await, Err(Deposed::By(name)) if name == "successor"));
    assert_eq!(succeed(&store).await, Contents::new());
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_allows_for_a_successor_before_there_is_one() {
    let store = Memory::default();
    let link = Link::to(&store);
    let (old, _) = Catalogue::new(link.clone()).campaign("old", PATIENCE).await;
    old.write(Vec::new()).await.unwrap();
    for _ in 0..100 {
        sleep(PATIENCE / 7).await;
        let swaps = link.state.lock().sent.len();
        assert!(!old.may_have_a_successor());
        assert_eq!(link.state.lock().sent.len(), swaps);
    }
    link.state.lock().swaps_until_cut = Some(0);
    succeed(&store).await;
    assert!(old.may_have_a_successor());
}

#[tokio::test(start_paused = true)]
async fn lost_replies_and_replayed_requests_change_nothing() {
    let store = Memory::default();
    let link = Link::to(&store);
    let (leader, _) = Catalogue::new(link.clone()).campaign("leader", PATIENCE).await;
    for value in ["1", "2", "3"] {
        link.state.lock().replies_to_lose = 2;
        leader.write(vec![put("a", value)]).await.unwrap();
        let sent = link.state.lock().sent.clone();
        for swap in sent.into_iter().rev() {
            store.swap(swap).await.unwrap();
        }
    }
    drop(leader);
    assert_eq!(succeed(&store).await["a"], "3");
}

#[tokio::test(start_paused = true)]
async fn a_write_of_many_records_is_all_or_nothing_wherever_the_leader_stops() {
    let large = noise(1 << 20);
    for swaps in 0.. {
        let store = Memory::default();
        let link = Link::to(&store);
        let (leader, _) = Catalogue::new(link.clone()).campaign("leader", PATIENCE).await;
        link.state.lock().swaps_until_cut = Some(swaps);
        let committed = leader.write(vec![put("a", "1"), put("b", large.clone())]).await.is_ok();

        let (next, _) = Catalogue::new(store.clone()).campaign("next", PATIENCE).await;
        next.write(vec![put("c", "")]).await.unwrap();
        drop(next);
        assert_eq!(succeed(&store).await.len(), if committed { 3 } else { 1 });
        if committed {
            return assert!(swaps > 4);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_is_all_or_nothing_wherever_it_stops() {
    let backup = Backup { term: 1, contents: Contents::from([("a".into(), noise(1 << 20))]) };
    for (swaps, head) in (0..6).flat_map(|swaps| [(swaps, None), (swaps, Some("damage"))]) {
        let store = Memory::default();
        if let Some(head) = head {
            let swap = Swap { expected: None, head: head.into(), record: None, discard_below: None };
            store.swap(swap).await.unwrap();
        }
        let link = Link::to(&store);
        link.state.lock().swaps_until_cut = Some(swaps);
        assert!(Catalogue::new(link).restore(backup.clone(), SystemTime::UNIX_EPOCH).await.is_err());
        let catalogue = Catalogue::new(store.clone());
        if head.is_some() {
            assert!(catalogue.peek().await.unwrap_err().is_damage());
            assert!(timeout(10 * PATIENCE, succeed(&store)).await.is_err());
        } else {
            assert!(catalogue.is_blank().await.unwrap());
        }
        catalogue.restore(backup.clone(), SystemTime::UNIX_EPOCH).await.unwrap();
        assert!(succeed(&store).await["a"] == backup.contents["a"]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_log_stays_in_proportion_to_the_contents() {
    let store = Memory::default();
    let (leader, _) = Catalogue::new(store.clone()).campaign("leader", PATIENCE).await;
    leader.write(vec![put("first", "kept")]).await.unwrap();
    for i in 0..5000 {
        leader.write(vec![put("count", i.to_string())]).await.unwrap();
    }
    drop(leader);
    assert!(store.records(0..u64::MAX).await.unwrap().len() < 1100);
    let expected = [("first".into(), "kept".into()), ("count".into(), "4999".into())];
    assert_eq!(succeed(&store).await, Contents::from(expected));
}

/// Has a leader write `a`, and then makes the store forget that.
async fn forget_a_write(store: &Memory, leader: &Leader, meanwhile: impl AsyncFnOnce()) {
    let old = store.head().await.unwrap().unwrap();
    leader.write(vec![put("a", noise(1 << 20))]).await.unwrap();
    meanwhile().await;
    let expected = store.head().await.unwrap();
    store.swap(Swap { expected, head: old, record: None, discard_below: None }).await.unwrap();
    leader.deposed().await;
}

#[tokio::test(start_paused = true)]
async fn a_standby_will_not_lead_on_a_store_that_has_forgotten_writes_which_it_saw() {
    let store = Memory::default();
    let (leader, _) = Catalogue::new(store.clone()).campaign("leader", PATIENCE).await;
    let standby = Catalogue::new(store.clone());
    let stand_by = async |time| assert!(timeout(time, standby.campaign("standby", PATIENCE)).await.is_err());
    forget_a_write(&store, &leader, async || stand_by(PATIENCE).await).await;
    stand_by(100 * PATIENCE).await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_writes_back_what_the_store_has_forgotten_wherever_that_is_interrupted() {
    for swaps in 0..8 {
        let store = Memory::default();
        let link = Link::to(&store);
        let catalogue = Catalogue::new(link.clone());
        let (leader, _) = catalogue.campaign("leader", PATIENCE).await;
        forget_a_write(&store, &leader, async || ()).await;
        link.state.lock().swaps_until_cut = Some(swaps);
        let mend = async {
            sleep(20 * PATIENCE).await;
            link.state.lock().swaps_until_cut = None;
        };
        let campaign = timeout(100 * PATIENCE, catalogue.campaign("leader", PATIENCE));
        let (next, contents) = tokio::join!(campaign, mend).0.expect("it leads again");
        assert!(next.term() > leader.term() && contents["a"] == noise(1 << 20));
        drop(next);
        assert!(succeed(&store).await == contents);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_does_not_write_over_a_rival_that_took_over_after_the_store_went_back() {
    let store = Memory::default();
    let catalogue = Catalogue::new(store.clone());
    let (leader, _) = catalogue.campaign("leader", PATIENCE).await;
    forget_a_write(&store, &leader, async || ()).await;
    let (rival, _) = Catalogue::new(store.clone()).campaign("rival", PATIENCE).await;
    assert!(timeout(100 * PATIENCE, catalogue.campaign("leader", PATIENCE)).await.is_err());
    rival.write(vec![put("b", "")]).await.unwrap();
}

/// Has other coordinators lead for so many terms, and returns the head that the first of them left.
async fn pass_terms(store: &Memory, terms: usize) -> Bytes {
    succeed(store).await;
    let first = store.head().await.unwrap().unwrap();
    for _ in 1..terms {
        succeed(store).await;
    }
    first
}

async fn put_head(store: &Memory, head: Bytes) {
    let expected = store.head().await.unwrap();
    store.swap(Swap { expected, head, record: None, discard_below: None }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_leader_writes_back_after_the_store_has_gone_back_by_several_terms_each_time() {
    let store = Memory::default();
    let old = pass_terms(&store, 4).await;
    let catalogue = Catalogue::new(store.clone());
    let (mut leader, _) = catalogue.campaign("leader", PATIENCE).await;
    leader.write(vec![put("a", "1")]).await.unwrap();
    for _ in 0..2 {
        put_head(&store, old.clone()).await;
        leader.deposed().await;
        let (next, contents) = timeout(PATIENCE, catalogue.campaign("leader", PATIENCE)).await.unwrap();
        assert!(next.term() > leader.term() && contents["a"] == "1");
        leader = next;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_does_not_write_over_a_rival_or_a_new_cluster_in_a_lower_term() {
    for is_new_cluster in [false, true] {
        let store = Memory::default();
        let old = pass_terms(&store, 4).await;
        let link = Link::to(&store);
        let rescued = Arc::new(Mutex::new(Vec::new()));
        let sink = rescued.clone();
        let catalogue = Catalogue::new(link.clone()).with_rescue(move |backup| sink.lock().push(backup));
        let (leader, _) = catalogue.campaign("leader", PATIENCE).await;
        leader.write(vec![put("a", "1")]).await.unwrap();
        link.state.lock().swaps_until_cut = Some(0);

        // The new cluster's first leader has the name that the old one's had.
        let blank = r#"{"leader": "", "term": 0, "sequence": 0, "start": 0, "end": 0}"#;
        put_head(&store, if is_new_cluster { blank.into() } else { old }).await;
        let (rival, _) = Catalogue::new(store.clone()).with_seed(1).campaign("successor", PATIENCE).await;
        assert!(rival.term() < leader.term());
        rival.write(vec![put("b", "2")]).await.unwrap();

        link.state.lock().swaps_until_cut = None;
        leader.deposed().await;
        assert!(timeout(100 * PATIENCE, catalogue.campaign("leader", PATIENCE)).await.is_err());
        drop(rival);
        assert_eq!(succeed(&store).await, Contents::from([("b".into(), "2".into())]));
        let contents = Contents::from([("a".into(), "1".into())]);
        assert_eq!(*rescued.lock(), [Backup { term: leader.term(), contents }]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_writes_back_over_rivals_only_if_all_disowned_their_terms_and_else_rescues_its_catalogue() {
    // With one swap, the leader has begun to write back when it is cut off.
    for (swaps, first_disowns) in [(0, true), (1, true), (0, false), (1, false)] {
        let store = Memory::default();
        let link = Link::to(&store);
        let rescued = Arc::new(Mutex::new(Contents::new()));
        let sink = rescued.clone();
        let catalogue =
            Catalogue::new(link.clone()).with_rescue(move |backup| *sink.lock() = backup.contents);
        let (leader, _) = catalogue.campaign("leader", PATIENCE).await;
        forget_a_write(&store, &leader, async || ()).await;
        link.state.lock().swaps_until_cut = Some(swaps);
        assert!(timeout(PATIENCE, catalogue.campaign("leader", PATIENCE)).await.is_err());
        for disowns in [first_disowns, true] {
            let (rival, _) = Catalogue::new(store.clone()).campaign("rival", PATIENCE).await;
            rival.write(vec![put("b", "")]).await.unwrap();
            if disowns {
                rival.disown().await.unwrap();
            }
        }
        link.state.lock().swaps_until_cut = None;
        drop(timeout(10 * PATIENCE, catalogue.campaign("leader", PATIENCE)).await);
        let names = Vec::from_iter(succeed(&store).await.into_keys());
        assert_eq!(names, [if first_disowns { "a" } else { "b" }]);
        assert_eq!(rescued.lock().contains_key("a"), !first_disowns);
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_was_only_succeeded_or_restored_over_writes_nothing_back_and_rescues_nothing() {
    for terms in [0, 1, 2, 20] {
        let store = Memory::default();
        let link = Link::to(&store);
        let catalogue = Catalogue::new(link.clone()).with_rescue(|_| panic!("nothing was forgotten"));
        let (leader, _) = catalogue.campaign("leader", PATIENCE).await;
        leader.write(vec![put("a", "1")]).await.unwrap();
        link.state.lock().swaps_until_cut = Some(0);
        let backup = Backup { term: 0, contents: Contents::new() };
        Catalogue::new(store.clone()).restore(backup, SystemTime::UNIX_EPOCH).await.unwrap();
        for _ in 0..terms {
            succeed(&store).await;
        }
        link.state.lock().swaps_until_cut = None;
        leader.deposed().await;
        assert!(!catalogue.campaign("leader", PATIENCE).await.1.contains_key("a"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_whose_coordinator_is_slow_stays_and_one_whose_coordinator_is_stuck_is_replaced() {
    let store = Memory::default();
    let (leader, _) = Catalogue::new(store.clone()).campaign("leader", PATIENCE).await;
    for _ in 0..5 {
        leader.show_progress(6 * PATIENCE);
        assert!(timeout(5 * PATIENCE, succeed(&store)).await.is_err());
    }
    assert!(timeout(3 * PATIENCE, succeed(&store)).await.is_ok());
}

#[test]
fn heartbeats_go_on_while_the_coordinators_threads_are_blocked() {
    let own = tokio::runtime::Runtime::new().unwrap();
    let coordinators = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let store = Memory::default();
    let catalogue = Catalogue::new(store.clone()).on_runtime(own.handle().clone());
    // Nothing polls the coordinator's runtime after this.
    let (_leader, _) = coordinators.block_on(catalogue.campaign("leader", PATIENCE));
    let heartbeat = async {
        let first = store.head().await.unwrap();
        while store.head().await.unwrap() == first {
            sleep(PATIENCE / 100).await;
        }
    };
    own.block_on(async { timeout(20 * PATIENCE, heartbeat).await }).unwrap();
}

#[test]
fn the_embedded_store_survives_a_restart_and_admits_one_coordinator() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("new/catalogue");
    for life in 0..6 {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let catalogue = Catalogue::new(Embedded::open(&path).unwrap());
            assert!(Embedded::open(&path).is_err());
            let (leader, contents) = catalogue.campaign(&format!("port {life}"), Duration::MAX).await;
            assert_eq!(contents.get("a"), Some(&noise(600_000 + life)).filter(|_| life > 0));
            leader.write(vec![put("a", noise(600_001 + life))]).await.unwrap();
        });
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_a_namesake_has_deposed_stands_by_while_that_one_lives() {
    let store = Memory::default();
    let first = Catalogue::new(store.clone());
    let (deposed, _) = first.campaign("twin", PATIENCE).await;
    let (namesake, _) = Catalogue::new(store).campaign("twin", PATIENCE).await;
    deposed.deposed().await;
    assert!(timeout(10 * PATIENCE, first.campaign("twin", PATIENCE)).await.is_err());
    drop(namesake);
    assert!(timeout(2 * PATIENCE, first.campaign("twin", PATIENCE)).await.is_ok());
}
