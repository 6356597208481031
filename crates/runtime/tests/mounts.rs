//! What goes on while mounts hang. A test that finds its rule broken waits in vain, and gives up after a minute.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use futures::FutureExt;
use phantom_runtime::Workers;
use phantom_runtime::mounts::{MountTable, Mounts, Reader, SILENCE, note_answer};
use tokio::sync::Barrier;
use tokio::task::JoinSet;
use tokio::time::{advance, pause, resume, timeout};

const PATIENCE: Duration = Duration::from_secs(60);

/// The threads of a node that has an NFS mount at `/a`, `/b`, and so on.
struct Node {
    workers: Workers,
    turns: Mounts,
    /// Dropping these lets the mounts answer.
    hangs: Vec<Sender<()>>,
}

/// A file whose mount hangs when it is closed.
struct HangsOnClose(Receiver<()>);

impl Drop for HangsOnClose {
    fn drop(&mut self) {
        let _ = self.0.recv_timeout(2 * PATIENCE);
    }
}

impl Node {
    fn new(threads: usize) -> Self {
        let workers = Workers::new(threads);
        Self { turns: workers.mount_turns(), workers, hangs: Vec::new() }
    }

    fn reader(&self) -> Reader {
        let list = String::from_iter(('a'..='z').map(|name| format!("{name}:/ /{name} nfs rw 0 0\n")));
        Reader::new(self.turns.clone(), MountTable::parse(&list))
    }

    fn hang(&mut self) -> Receiver<()> {
        let (mount, answer) = mpsc::channel();
        self.hangs.push(mount);
        answer
    }

    /// Starts a load of some `paths` that hangs in a read of the first. Returns once it does, or waits for a turn.
    async fn begin_hung_load(&mut self, paths: &[&str], is_cancelled: bool) -> Reader {
        let paths = Vec::from_iter(paths.iter().map(|&path| path.to_owned()));
        let reader = self.reader();
        let own = reader.clone();
        let answer = self.hang();
        let (begun, mut has_begun) = tokio::sync::mpsc::unbounded_channel();
        let load = async move {
            let in_read = begun.clone();
            let path = paths[0].clone();
            let caller = own.clone();
            let read = async move { caller.call(&path, || in_read.send(()).map(|()| answer.recv())) };
            let mut reading = Box::pin(own.in_turns(paths, read));
            if futures::poll!(&mut reading).is_pending() {
                begun.send(()).unwrap();
                let _ = reading.await;
            }
        };
        let workers = self.workers.clone();
        let run = tokio::spawn(async move { workers.drive_within_budget(load).await });
        timeout(PATIENCE, has_begun.recv()).await.expect("they hold every driver");
        if is_cancelled {
            run.abort();
        }
        reader
    }

    async fn runs_a_job(&self) -> bool {
        timeout(PATIENCE, self.workers.drive(async {})).await.is_ok()
    }

    async fn loads(&self, path: &str) -> bool {
        let reader = self.reader();
        let paths = vec![path.to_owned()];
        timeout(PATIENCE, self.workers.drive(async move { reader.in_turns(paths, async {}).await }))
            .await
            .is_ok()
    }
}

async fn skip(time: Duration) {
    pause();
    advance(time).await;
    resume();
}

#[tokio::test]
async fn many_loads_that_hang_in_a_read_hold_up_no_other_work() {
    for (threads, is_cancelled) in [(1, true), (1, false), (4, true), (4, false)] {
        let mut node = Node::new(threads);
        for mount in 'a'..='z' {
            node.begin_hung_load(&[&format!("/{mount}/edges")], is_cancelled).await;
        }
        assert!(node.runs_a_job().await, "they hold every driver");
    }
}

#[tokio::test]
async fn loads_that_hang_on_one_mount_or_bucket_hold_up_no_load_from_another() {
    for (threads, place) in [(1, "/a"), (1, "s3://lake"), (2, "/a"), (5, "/a")] {
        let mut node = Node::new(threads);
        for night in 0..20 {
            node.begin_hung_load(&[&format!("{place}/{night}")], night % 2 == 0).await;
        }
        assert!(node.loads("/b/edges").await);
        node.hangs.clear();
        assert!(node.loads(&format!("{place}/edges")).await);
    }
}

/// A node of one thread, with a load that has hung for a while on each of so many mounts.
async fn beside_hung_mounts(count: usize) -> Node {
    let mut node = Node::new(1);
    for mount in ('a'..='y').take(count) {
        node.begin_hung_load(&[&format!("/{mount}/edges")], false).await;
        skip(SILENCE).await;
    }
    node
}

#[tokio::test]
async fn any_number_of_hung_mounts_hold_up_no_load_from_another() {
    for count in [2, 3, 25] {
        let node = beside_hung_mounts(count).await;
        assert!(node.loads("/z/edges").await && node.runs_a_job().await);
    }
}

#[tokio::test]
async fn only_a_mount_without_a_turn_gets_an_extra_one_and_only_while_all_others_hang() {
    let mut node = beside_hung_mounts(3).await;
    let turns = node.turns.clone();
    let turn_at = |mount| turns.turn_at(mount).now_or_never();
    assert!(["/a", "/b", "/c", "/a, /y"].into_iter().all(|mount| turn_at(mount).is_none()));
    let extra = turn_at("/y").unwrap();
    skip(SILENCE).await;
    assert!(turn_at("/z").is_none(), "a turn that is only long does not hang");
    drop(extra);

    node.hangs.clear();
    for mount in ["/a", "/b", "/c"] {
        drop(turns.turn_at(mount).await);
    }
    let _busy = [turn_at("/a").unwrap(), turn_at("/b").unwrap()];
    skip(SILENCE).await;
    assert!(turn_at("/z").is_none(), "the extra turns have ended");
}

#[tokio::test(start_paused = true)]
async fn calls_that_are_only_slow_earn_no_extra_turn() {
    let node = Node::new(1);
    let reader = node.reader();
    let has_turn_after = |time| {
        let _ = advance(time).now_or_never();
        node.turns.turn_at("/z").now_or_never().is_some()
    };
    let _other = node.turns.turn_at("/b").await;
    let waits = || [has_turn_after(SILENCE * 9 / 10), has_turn_after(SILENCE / 10)];
    let reads = async { reader.call("/a/edges", || reader.call("/b/edges", waits)) };
    assert_eq!(reader.in_turns(vec!["/a/edges".into()], reads).await, [false, true]);
}

/// An open bug: see `journal/bugs/hung-mounts-add-threads.md`.
#[tokio::test]
#[should_panic = "more than 3T + 8 threads"]
async fn mounts_that_hang_keep_a_node_within_its_threads() {
    let node = beside_hung_mounts(12).await;
    let is_in_a_call = |mount: &char| {
        let reader = node.reader();
        let mut load = Box::pin(reader.in_turns(vec![format!("/{mount}/edges")], async {}));
        (&mut load).now_or_never().is_none() && reader.obstacle(SILENCE).is_some()
    };
    assert!(('a'..='y').filter(is_in_a_call).count() <= 3 + 8, "it has more than 3T + 8 threads");
}

#[tokio::test]
async fn a_load_that_hangs_on_one_of_its_mounts_leaves_the_other_to_others() {
    let mut node = Node::new(1);
    node.begin_hung_load(&["/a/edges", "/b/vertices"], true).await;
    node.begin_hung_load(&["/a/edges", "/b/vertices"], false).await;
    skip(SILENCE).await;
    assert!(node.loads("/b/edges").await);
}

#[tokio::test]
async fn loads_that_wait_know_which_mount_is_silent() {
    let mut node = Node::new(1);
    let mut readers = Vec::new();
    for path in ["/a/monday", "/a/tuesday", "/b/monday"] {
        readers.push(node.begin_hung_load(&[path], false).await);
    }
    skip(SILENCE).await;
    // This one has an extra turn, so only its own mount can hold it up.
    readers.push(node.begin_hung_load(&["/c/monday"], false).await);
    skip(SILENCE).await;
    let obstacles = Vec::from_iter(readers.iter().filter_map(|reader| reader.obstacle(SILENCE)));
    assert_eq!(obstacles, ["/a", "/a", "/b", "/c"]);
    assert_eq!(node.reader().obstacle(SILENCE), None);
}

#[tokio::test(start_paused = true)]
async fn a_mount_that_answers_slowly_is_not_silent() {
    let reader = Node::new(1).reader();
    let reads = || {
        let _ = advance(SILENCE).now_or_never();
        let before = reader.obstacle(SILENCE);
        note_answer();
        (before, reader.obstacle(SILENCE))
    };
    let obstacles = reader.in_turns(vec!["/a/edges".into()], async { reader.call("/a/edges", reads) }).await;
    assert_eq!(obstacles, (Some("/a".into()), None));
}

#[tokio::test(start_paused = true)]
async fn a_long_poll_gives_way_only_to_a_load_that_waits_for_its_mount() {
    let node = Node::new(1);
    let reader = node.reader();
    let gives_way_to = async |path: &str| {
        let other = node.reader();
        let mut load = Box::pin(other.in_turns(vec![path.into()], async {}));
        let _ = futures::poll!(&mut load);
        let _ = advance(SILENCE).now_or_never();
        reader.should_give_way()
    };
    let poll = async { [gives_way_to("/b/edges").await, gives_way_to("/a/other").await] };
    assert_eq!(reader.in_turns(vec!["/a/edges".into()], poll).await, [false, true]);
}

#[tokio::test]
async fn files_that_hang_when_they_are_closed_hold_up_nothing_else() {
    let mut node = Node::new(1);
    for _ in 0..5 {
        let file = HangsOnClose(node.hang());
        node.reader().close("/a/edges", file);
    }
    tokio::task::yield_now().await;
    assert!(node.runs_a_job().await && node.loads("/b/edges").await);
}

#[tokio::test]
async fn loads_of_one_mount_that_wait_for_each_other_all_end() {
    let node = Node::new(1);
    let barrier = Arc::new(Barrier::new(20));
    let mut loads = JoinSet::new();
    for _ in 0..20 {
        let reader = node.reader();
        let workers = node.workers.clone();
        let barrier = barrier.clone();
        let rounds = async move {
            for _ in 0..100 {
                barrier.wait().await;
            }
        };
        let load = async move { reader.in_turns(vec!["/a/edges".into()], rounds).await };
        loads.spawn(async move { workers.drive(load).await });
    }
    assert!(timeout(PATIENCE, loads.join_all()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn long_calls_on_one_place_take_half_of_the_turns_and_the_next_is_told_why_it_waits() {
    let turns = Mounts::new(8, Workers::inline());
    let turn_for = async |path: &str| turns.turn_for(vec![path.into()], PATIENCE).await;
    let mut held = Vec::new();
    for night in 0..4 {
        held.push(turn_for(&format!("s3://lake/{night}")).await.unwrap());
    }
    assert!(turn_for("s3://lake/4").await.is_err_and(|reason| reason.contains("waits for s3://lake")));
    assert!(turn_for("s3://pond/4").await.is_ok());
}
