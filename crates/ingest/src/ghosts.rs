//! How a node learns values of vertices that other nodes hold: a ghost exchange, as in distributed partitioners.
//!
//! A node *registers* each vertex that it refers to with that vertex's shard, once. From then on the vertex is a
//! *ghost*, named by its place in that registration. Any number of fetches can follow, and each sends only values, in
//! the order in which the ghosts were registered.

use std::sync::Arc;

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Reduce, Result, SpillBuffer, Turns};
use phantom_runtime::Pages;

use crate::budget::Portion;
use crate::loader::{Loader, Rounds};

/// In a list of changes, the value of a vertex that has none.
pub const UNCHANGED: u32 = u32::MAX;

/// The values of so many ghosts fit in one of the exchange's batches, beside a message that is not yet worth sending.
const GHOSTS_A_FRAME: usize = 4 << 10;

/// Short lists of values for one node are joined into messages of at least this many bytes.
pub const BYTES_A_MESSAGE: usize = 14 << 10;

/// Fewer values than this do not repay the header of an ascending list.
const FEWEST_ASCENDING: usize = 32;

/// Both sides of one ghost exchange on a node.
#[derive(Clone)]
pub struct Ghosts {
    /// By shard, how many of its vertices are ghosts on this node.
    pub counts: Vec<usize>,
    /// By node and local shard, the vertices that are ghosts on that node. A frame has the place of its first ghost
    /// in the registration, and then the ghosts' numbers in their shard.
    registered: Arc<SpillBuffer>,
    /// Several exchanges may share `registered`. This tells their lists apart.
    number: usize,
    /// Whether ghosts ascend, and each is listed as how many it skips after the one before it in its frame.
    has_steps: bool,
}

/// The ghosts that nodes register with this one, for several exchanges.
pub struct Registered(Arc<SpillBuffer>);

impl Registered {
    pub fn new(loader: &Loader) -> Self {
        Self(Arc::new(loader.budget.spill_buffer(Portion::Small)))
    }

    /// The name of what one node registered with one local shard.
    pub fn list(loader: &Loader, exchange: usize, node: usize, local: usize) -> u64 {
        ((exchange * loader.nodes + node) * loader.local_shards() + local) as u64
    }

    /// Adds the `numbers` in their shard of a list's ghosts from the `first` on.
    pub fn put(&self, list: u64, first: usize, numbers: &[u32]) -> Result<()> {
        self.0.put(list, &Frame::new(first).numbers(numbers.iter().copied()))
    }

    /// One of the exchanges, in which this node has these `counts` of ghosts by shard.
    pub fn exchange(&self, number: usize, counts: Vec<usize>) -> Ghosts {
        Ghosts { counts, registered: self.0.clone(), number, has_steps: false }
    }
}

impl Ghosts {
    /// Registers ghosts whose numbers this node knows already, in a round whose barrier reduces `contribution`.
    /// `ghosts` gives those in one shard, ascending, with what must be subtracted to get their numbers there. They may wrap around.
    pub async fn register_sorted<'a, T: Reduce>(
        loader: &Loader,
        rounds: &mut Rounds,
        ghosts: impl Fn(usize) -> (&'a [u32], u32) + Sync,
        contribution: T,
    ) -> Result<(Self, T)> {
        let shards = &loader.shards;
        let registered = Arc::new(loader.budget.spill_buffer(Portion::Small));
        let send = |turn, outbox: &Outbox| {
            let shard = shards.spread_over_nodes(turn);
            let (ghosts, base) = ghosts(shard);
            ghosts.chunks(GHOSTS_A_FRAME).enumerate().try_for_each(|(number, some)| {
                let steps = Vec::from_iter(
                    some.iter().zip(&some[1..]).map(|(ghost, next)| next.wrapping_sub(*ghost) - 1),
                );
                let write = |frame: Frame| {
                    frame.value(number * GHOSTS_A_FRAME).value(some[0].wrapping_sub(base)).skewed(&steps)
                };
                shards.send(outbox, shard, write)
            })
        };
        let receive = |from: usize, message: &mut FrameReader| {
            registered.put(Registered::list(loader, 0, from, shards.recipient(message)?), message.rest())
        };
        let total = rounds.exchange(shards.count(), contribution, send, receive).await?;
        let counts = (0..shards.count()).map(|shard| ghosts(shard).0.len()).collect();
        Ok((Self { counts, registered, number: 0, has_steps: true }, total))
    }

    /// Room for one value for each ghost, shard after shard.
    pub fn blank(&self, loader: &Loader) -> Pages<u32> {
        let ghosts = self.counts.iter().sum();
        Pages::resident(ghosts, ghosts, &loader.workers)
    }

    /// Fills `fetched` with this node's ghosts' values. `values` is by local shard and the vertex's number there.
    pub async fn fetch(
        &self,
        loader: &Loader,
        rounds: &mut Rounds,
        values: &[impl AsRef<[u32]> + Sync],
        fetched: &mut [u32],
    ) -> Result<()> {
        self.exchange(loader, rounds, values, fetched, (), (write_all, read_all)).await
    }

    /// As [`fetch`](Self::fetch), but values that are [`UNCHANGED`] are not sent, and stay in `fetched` as they were.
    /// The round's barrier reduces `contribution`.
    pub async fn fetch_changes<T: Reduce>(
        &self,
        loader: &Loader,
        rounds: &mut Rounds,
        changes: &[Vec<u32>],
        fetched: &mut [u32],
        contribution: T,
    ) -> Result<T> {
        self.exchange(loader, rounds, changes, fetched, contribution, (write_changes, read_changes)).await
    }

    /// Sends every node the values of its ghosts. `write` adds those of one frame to a message, and `read` takes them out.
    async fn exchange<T: Reduce>(
        &self,
        loader: &Loader,
        rounds: &mut Rounds,
        values: &[impl AsRef<[u32]> + Sync],
        mut fetched: &mut [u32],
        contribution: T,
        (write, read): (
            impl Fn(Frame, &mut Vec<u32>) -> Frame + Sync,
            impl Fn(&mut FrameReader, &mut [u32]) -> Result<()> + Sync,
        ),
    ) -> Result<T> {
        // One task for each node would be too few for the threads of a small cluster, so each serves only some shards.
        let tasks_a_node = (16 * loader.workers.threads()).div_ceil(loader.nodes).min(loader.local_shards());
        let send = |task: usize, outbox: &Outbox| {
            let node = (task + loader.rank + 1) % loader.nodes;
            let local_shards = (task / loader.nodes..loader.local_shards()).step_by(tasks_a_node);
            self.serve(loader, node, local_shards, values, &write, outbox)
        };
        let by_shard =
            Vec::from_iter(self.counts.iter().map(|&count| fetched.split_off_mut(..count).map(Mutex::new)));
        let receive = |_, message: &mut FrameReader| {
            while !message.is_empty() {
                let fetched =
                    by_shard[loader.shards.read_shard(message)?].as_ref().ok_or_else(Error::malformed)?;
                let first: usize = message.value()?;
                read(message, fetched.lock().get_mut(first..).ok_or_else(Error::malformed)?)?;
            }
            Ok(())
        };
        rounds.exchange(loader.nodes * tasks_a_node, contribution, send, Turns::of(receive)).await
    }

    /// Sends one node the values of its ghosts in some local shards.
    fn serve(
        &self,
        loader: &Loader,
        node: usize,
        local_shards: impl Iterator<Item = usize>,
        values: &[impl AsRef<[u32]> + Sync],
        write: impl Fn(Frame, &mut Vec<u32>) -> Frame,
        outbox: &Outbox,
    ) -> Result<()> {
        let mut message = Frame::default();
        let mut numbers = Vec::new();
        let mut wanted = Vec::new();
        for local in local_shards {
            let values = values[local].as_ref();
            let shard = loader.shards.local()[local];
            self.registered.read(Registered::list(loader, self.number, node, local), |registration| {
                let first: usize = registration.value()?;
                wanted.clear();
                if self.has_steps {
                    let mut number = registration.value::<u32>()? as usize;
                    wanted.push(values[number]);
                    registration.skewed(&mut numbers)?;
                    wanted.extend(numbers.iter().map(|&step| {
                        number += 1 + step as usize;
                        values[number]
                    }));
                } else {
                    numbers.clear();
                    registration.numbers_onto(&mut numbers)?;
                    wanted.extend(numbers.iter().map(|&number| values[number as usize]));
                }
                message = write(std::mem::take(&mut message).value(shard).value(first), &mut wanted);
                if message.len() >= BYTES_A_MESSAGE {
                    outbox.send(node, &message)?;
                    message.clear();
                }
                Ok(())
            })?;
        }
        if message.is_empty() { Ok(()) } else { outbox.send(node, &message) }
    }
}

/// Values that ascend take fewer bits, as the ranks of sorted ghosts do.
fn write_all(message: Frame, values: &mut Vec<u32>) -> Frame {
    match values.len() >= FEWEST_ASCENDING && values.is_sorted() {
        true => message.value(true).ascending(&Vec::from_iter(values.drain(..).map(u64::from))),
        false => message.value(false).numbers(values.iter().copied()),
    }
}

fn read_all(message: &mut FrameReader, fetched: &mut [u32]) -> Result<()> {
    if !message.value::<bool>()? {
        return message.numbers_into_start(fetched);
    }
    let values = message.ascending()?;
    let fetched = fetched.get_mut(..values.len()).ok_or_else(Error::malformed)?;
    fetched.iter_mut().zip(values).for_each(|(fetched, value)| *fetched = value as u32);
    Ok(())
}

/// Adds a bit for each value that says whether it has changed, and then those that have.
fn write_changes(message: Frame, values: &mut Vec<u32>) -> Frame {
    message.mask_of_others(values, UNCHANGED).skewed(values)
}

fn read_changes(message: &mut FrameReader, fetched: &mut [u32]) -> Result<()> {
    message.patch(fetched, FrameReader::skewed, |value, change| *value = change)
}
