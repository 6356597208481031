//! Rounds on several nodes in one process.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use phantom_bsp::{
    Buckets, Error, Frame, FrameReader, Gathered, Host, Outbox, Result, Round, Rounds, ShardMap, Sorter,
    SorterMemory, SpillBuffer, Sums,
};
use phantom_runtime::Workers;
use phantom_storage::{MemoryDisk, Scratch};
use phantom_transport::Exchange;

const NODES: usize = 3;

/// Runs `program` on every node, each with its own driver thread and three workers, and returns the results by rank.
async fn on_all_nodes<F: Future<Output: Send> + Send + 'static>(
    program: impl Fn(Exchange, Workers) -> F,
) -> Vec<F::Output> {
    // The exchanges outlive the programs, so that a node that finishes early does not look lost.
    let exchanges = phantom_transport::loopback(NODES).await;
    let nodes = exchanges.iter().map(async |exchange| {
        let workers = Workers::new(3);
        workers.drive(program(exchange.clone(), workers.clone())).await
    });
    futures::future::join_all(nodes).await
}

#[tokio::test]
async fn a_shuffle_brings_every_item_to_its_shard_once() {
    const SHARDS: usize = 4;
    const TASKS: usize = 5;
    // Enough for each message to be several batches.
    const ITEMS_A_TASK: usize = 100_000;

    let outcomes = on_all_nodes(async |exchange, workers| {
        let rank = exchange.rank();
        // The last node has no shard.
        let shards = ShardMap::new(vec![0, 1, 1, 0], rank);
        let received = Vec::from_iter(shards.local().iter().map(|_| Mutex::new(Vec::new())));
        let send = |task: usize, outbox: &Outbox| {
            let first = (rank * TASKS + task) * ITEMS_A_TASK;
            let items = first..first + ITEMS_A_TASK;
            let destinations = Vec::from_iter(items.clone().map(|item| (item % SHARDS) as u32));
            let by_shard = Buckets::new(SHARDS, &destinations, items.map(|item| item as i64));
            shards.scatter(outbox, &by_shard, |frame, items| frame.numbers(items.iter().copied()))
        };
        let receive = |_, message: &mut FrameReader| {
            let local = shards.recipient(message)?;
            received[local].lock().extend(message.numbers()?);
            Ok(())
        };
        let contribution = (Sums(vec![1; rank + 1]), Gathered(vec![rank]));
        let total = Rounds::new(exchange, workers, ()).exchange(TASKS, contribution, send, receive).await;
        (total, Vec::from_iter(shards.local().iter().copied().zip(received)))
    });

    let mut checked = 0;
    for (total, received) in outcomes.await {
        assert_eq!(total, Ok((Sums(vec![3, 2, 1]), Gathered(vec![0, 1, 2]))));
        for (shard, items) in received {
            let mut items = items.into_inner();
            items.sort_unstable();
            let expected = (shard..NODES * TASKS * ITEMS_A_TASK).step_by(SHARDS);
            assert!(items.into_iter().map(|item| item as usize).eq(expected));
            checked += 1;
        }
    }
    assert_eq!(checked, SHARDS);
}

/// Like a file that only one thread can read at a time: the others find no task meanwhile.
struct OneReader {
    chunks_left: Mutex<usize>,
    received: AtomicUsize,
}

impl Round for OneReader {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Some(mut chunks_left) = self.chunks_left.try_lock().filter(|left| **left > 0) else {
            return Ok(false);
        };
        *chunks_left -= 1;
        std::thread::sleep(Duration::from_millis(1));
        outbox.send(0, &Frame::default())?;
        Ok(true)
    }

    fn consume(&self, _: usize, _: &mut FrameReader) -> Result<()> {
        self.received.fetch_add(1, Relaxed);
        Ok(())
    }
}

#[tokio::test]
async fn a_round_goes_on_while_any_thread_finds_a_task() {
    let received = on_all_nodes(async |exchange, workers| {
        let round = OneReader { chunks_left: Mutex::new(50), received: AtomicUsize::new(0) };
        Rounds::new(exchange, workers, ()).run(&round).await.unwrap();
        round.received.into_inner()
    });
    assert_eq!(received.await, [NODES * 50, 0, 0]);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Moment {
    BeforeTheRound,
    Producing,
    /// In a message that is sent only once the failing node has nothing left to produce.
    AfterArriving,
}

#[tokio::test]
async fn a_failure_at_any_moment_ends_the_rounds_on_all_nodes_with_its_error() {
    let failure = || Error::Input("bad row".into());
    for moment in [Moment::BeforeTheRound, Moment::Producing, Moment::AfterArriving] {
        let errors = on_all_nodes(move |exchange, workers| async move {
            let rank = exchange.rank();
            let fail_at = |now| if rank == 1 && now == moment { Err(failure()) } else { Ok(()) };
            let mut rounds = Rounds::new(exchange, workers, ());
            let program = async {
                fail_at(Moment::BeforeTheRound)?;
                // Unless it is told to stop, rank 0 produces for ever.
                let tasks = if rank == 0 && moment != Moment::AfterArriving { usize::MAX } else { 1 };
                let send = |_, outbox: &Outbox| {
                    fail_at(Moment::Producing)?;
                    if rank == 0 && moment == Moment::AfterArriving {
                        std::thread::sleep(Duration::from_millis(100));
                        outbox.send(1, &Frame::default())?;
                    }
                    Ok(())
                };
                rounds.exchange(tasks, Sums(vec![7]), send, |_, _| fail_at(Moment::AfterArriving)).await?;
                rounds.sum([1]).await
            };
            let error = program.await.expect_err("no node may finish");
            rounds.abort(error).await
        });
        assert_eq!(errors.await, [(); NODES].map(|()| failure()), "{moment:?}");
    }
}

/// Counts output, and notes whether much more than its limit was ever waiting.
#[derive(Default)]
struct Output {
    waiting: AtomicUsize,
    written: AtomicUsize,
    was_overrun: AtomicBool,
}

impl Host for Output {
    fn is_backlogged(&self) -> bool {
        self.waiting.load(Relaxed) >= 10
    }

    async fn flush(&self) -> Result<()> {
        let waiting = self.waiting.swap(0, Relaxed);
        self.was_overrun.fetch_or(waiting > 20, Relaxed);
        self.written.fetch_add(waiting, Relaxed);
        Ok(())
    }
}

#[tokio::test]
async fn threads_wait_for_a_backlog_of_output_and_all_of_it_is_written() {
    let outputs = on_all_nodes(async |exchange, workers| {
        let output = Arc::new(Output::default());
        let send = |task, outbox: &Outbox| outbox.send(task % NODES, &Frame::default());
        let receive = |_, _: &mut FrameReader| {
            output.waiting.fetch_add(1, Relaxed);
            Ok(())
        };
        Rounds::new(exchange, workers, output.clone())
            .exchange(NODES * 333, (), send, receive)
            .await
            .unwrap();
        (output.written.load(Relaxed), output.was_overrun.load(Relaxed))
    });
    assert_eq!(outputs.await, [(NODES * 333, false); NODES]);
}

#[tokio::test]
async fn a_round_that_nobody_waits_for_starts_no_further_task() {
    let exchange = phantom_transport::loopback(1).await.remove(0);
    let workers = Workers::new(1);
    let mut rounds = Rounds::new(exchange, workers.clone(), ());
    let (begun, mut has_begun) = tokio::sync::mpsc::unbounded_channel();
    let (gate, is_open) = std::sync::mpsc::channel::<()>();
    let is_open = Mutex::new(is_open);
    let task = move |task, _: &Outbox| {
        begun.send(task).unwrap();
        is_open.lock().recv().unwrap_err();
        Ok(())
    };
    let round = async move { rounds.exchange(100, (), task, |_, _| Ok(())).await };
    tokio::select! {
        _ = workers.drive_within_budget(round) => panic!("its first task has not ended"),
        first = has_begun.recv() => assert_eq!(first, Some(0)),
    }
    drop(gate);
    assert_eq!(has_begun.recv().await, None);
}

#[tokio::test]
async fn a_sorter_brings_every_word_to_its_band_once_however_little_memory_each_node_has() {
    const SHARDS: usize = 3;
    const BINS: usize = 2 * SHARDS;
    const TASKS: usize = 30;
    const WORDS_A_TASK: usize = 10_000;
    /// The second bin of each shard has few words, mostly small, that end in zeros.
    fn bin_and_word(number: usize) -> (u32, u64) {
        let word = (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (
            (number % BINS) as u32,
            if number.is_multiple_of(2) { word } else { word >> (40 + number % 23) << 40 },
        )
    }

    let outcomes = on_all_nodes(async |exchange, workers| {
        let rank = exchange.rank();
        let shards = ShardMap::new(vec![0, 1, 0], rank);
        let mut rounds = Rounds::new(exchange, workers, ());
        let bytes = [1 << 16, 1 << 30, 0][rank];
        let bands = SpillBuffer::new(bytes, Scratch::new(Arc::new(MemoryDisk::default())));
        let memory = SorterMemory { gathering: bytes, sorting: bytes, bands: bands.into(), band_bits: None };
        let sorter =
            Sorter::new(&mut rounds, &shards, 2, (TASKS * WORDS_A_TASK) as u64, memory).await.unwrap();
        let send = |task: usize, outbox: &Outbox| {
            let numbers = ((rank * TASKS + task) * WORDS_A_TASK..).take(WORDS_A_TASK);
            let (bins, words): (Vec<_>, Vec<_>) = numbers.map(bin_and_word).unzip();
            sorter.add(outbox, &bins, words.into_iter())
        };
        rounds.exchange(TASKS, (), send, |_, message| sorter.receive(message)).await.unwrap();
        sorter.finish(&mut rounds).await.unwrap();

        assert!(sorter.band_bits() > 0);
        let mut received = Vec::new();
        for (local, shard) in shards.local().iter().enumerate() {
            for (bin, band) in
                (0..2).flat_map(|bin| (0..1 << sorter.band_bits()).map(move |band| (bin, band)))
            {
                let mut words = Vec::new();
                sorter.take(local, bin, band, false, &mut words, |_| {}).unwrap();
                assert!(words.iter().all(|word| word >> (64 - sorter.band_bits()) == band as u64));
                received.extend(words.into_iter().map(|word| ((2 * shard + bin) as u32, word)));
            }
        }
        received
    });

    let mut received = outcomes.await.concat();
    let mut expected = Vec::from_iter((0..NODES * TASKS * WORDS_A_TASK).map(bin_and_word));
    received.sort_unstable();
    expected.sort_unstable();
    assert!(received == expected);
}
