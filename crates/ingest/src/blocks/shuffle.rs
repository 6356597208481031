//! Carries edges to the shards that hold their blocks, where they wait in a spill buffer.
//!
//! Edges with columns are sorted twice, each time in batches large enough that the headers of the pieces cost little: by holder on
//! the node that sends them, and by block on the node that receives them.

use std::hint::select_unpredictable;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result, Turns};
use phantom_format::columns::Column;
use phantom_format::graph::{ShardId, holder};

use super::edges::BlockEdges;
use super::held::HeldLists;
use super::rows::BlockRows;
use super::unsorted::Unsorted;
use crate::budget::Portion;
use crate::edges::located::SectionValues;
use crate::edges::{Ends, batch_bytes, batch_size};
use crate::ends::EndValues;
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;
use crate::values::write_values;

const PROGRESS: Range<f64> = 0.6..0.7;

/// What has reached this node's shards.
#[expect(clippy::large_enum_variant, reason = "a load has one on each node")]
pub enum Held<'a> {
    Edges(BlockEdges<'a>),
    /// Edges with their columns.
    Rows(BlockRows),
}

impl Held<'_> {
    /// Has packing leave the edges in their [lists](HeldLists).
    pub fn keep(&mut self) {
        match self {
            Self::Edges(edges) => edges.are_kept = true,
            Self::Rows(rows) => rows.are_kept = true,
        }
    }
}

/// Returns the edges that this node's shards hold, and how many of those that it read lie within one shard. The shards that have
/// all of theirs in `held` are sent none. `locate` gives an end's shard and index from its hash shard and its value.
pub async fn shuffle<'a>(
    loader: &'a Loader,
    rounds: &mut Rounds,
    numbering: &Numbering,
    mut ends: EndValues<'_>,
    locate: impl Fn(u32, u32) -> (u32, u32) + Sync,
    held: &mut HeldLists,
) -> Result<(Held<'a>, u64)> {
    let read = ends.edges;
    let bare = match loader.source.edge_fields() {
        [] => Some(BlockEdges::new(loader, rounds, numbering, read.rows(), held).await?),
        _ => None,
    };
    let lacking = held.lacking(loader, rounds).await?;
    let do_all_lack = !lacking.contains(&false);
    let inside = AtomicU64::new(0);
    let outgoing = |batch: usize, mut ends: Ends, values: &SectionValues| {
        values.look_up(&mut ends);
        for (shard, number) in ends.shards.iter_mut().zip(&mut ends.numbers) {
            (*shard, *number) = locate(*shard, *number);
        }
        inside.fetch_add(
            ends.edges().filter(|[from, to]| from.0 == to.0 && from != to).count() as u64,
            Relaxed,
        );
        let all = Outgoing { ends, origins: read.origins(batch)?, columns: read.columns(loader, batch)? };
        Ok(if do_all_lack { all } else { all.only_to(&lacking) })
    };
    let Some(edges) = bare else {
        let rows = shuffle_rows(loader, rounds, ends, BlockRows::new(loader, held), outgoing).await?;
        held.whole = rows.sizes(loader);
        return Ok((Held::Rows(rows), inside.into_inner()));
    };
    let send = |batch, ends, values: &SectionValues, outbox: &Outbox| {
        let Outgoing { ends, origins, .. } = outgoing(batch, ends, values)?;
        edges.send(outbox, &ends, &origins)
    };
    ends.exchange(loader, rounds, PROGRESS, send, |_, message| edges.sorter.receive(message)).await?;
    drop(ends);
    edges.sorter.finish(rounds).await?;
    held.whole = loader.shards.local().iter().map(|&shard| (shard, Vec::new())).collect();
    Ok((Held::Edges(edges), inside.into_inner()))
}

/// Some edges that are about to be sent. The numbers of their ends are indices.
struct Outgoing {
    ends: Ends,
    /// Empty unless track is kept of those.
    origins: Vec<u32>,
    columns: Vec<Column>,
}

impl Outgoing {
    fn holders(&self) -> Vec<u32> {
        self.ends.edges().map(|[(from, _), (to, _)]| holder(ShardId(from), ShardId(to)).0).collect()
    }

    /// Those whose holders are `lacking`.
    fn only_to(self, lacking: &[bool]) -> Self {
        let holders = self.holders();
        let rows =
            Vec::from_iter((0..holders.len() as u32).filter(|&row| lacking[holders[row as usize] as usize]));
        let pick = |list: &[u32]| {
            let halves = list.chunks(holders.len());
            halves.flat_map(|half| rows.iter().map(|&row| half[row as usize])).collect()
        };
        let ends = Ends { shards: pick(&self.ends.shards), numbers: pick(&self.ends.numbers) };
        let origins = pick(&self.origins);
        let rows = rows.into();
        Self { ends, origins, columns: self.columns.iter().map(|column| column.take_rows(&rows)).collect() }
    }
}

async fn shuffle_rows(
    loader: &Loader,
    rounds: &mut Rounds,
    mut ends: EndValues<'_>,
    rows: BlockRows,
    outgoing: impl Fn(usize, Ends, &SectionValues) -> Result<Outgoing> + Sync,
) -> Result<BlockRows> {
    let send = |batch: usize, ends: Ends, values: &SectionValues, outbox: &Outbox| {
        send_to_holders(loader, &outgoing(batch, ends, values)?, outbox)
    };
    let add = |local: usize, unsorted: Unsorted| rows.add(loader, local, unsorted);
    let inboxes =
        Vec::from_iter((0..loader.local_shards()).map(|_| Mutex::new(Unsorted::with_capacity(loader, 0))));
    // A growing column may take twice its size.
    let most_value_bytes =
        (loader.budget.of(Portion::Small) / loader.local_shards().max(1) / 2).min(batch_bytes(loader));
    let receive = |_, message: &mut FrameReader| {
        let local = loader.shards.recipient(message)?;
        let mut inbox = inboxes[local].lock();
        let count = message.numbers_onto(&mut inbox.near)?;
        if [message.numbers_onto(&mut inbox.far_shards)?, message.numbers_onto(&mut inbox.far)?] != [count; 2]
        {
            return Err(Error::malformed());
        }
        if message.numbers_onto(&mut inbox.origins)? != count {
            return Err(Error::malformed());
        }
        inbox.values.read(message, count)?;
        // A shard holds blocks with only half of all shards, so half a batch gives each as many edges.
        if inbox.near.len() < batch_size(loader) / 2 && inbox.values.memory() <= most_value_bytes {
            return Ok(());
        }
        let full =
            std::mem::replace(&mut *inbox, Unsorted::with_capacity(loader, batch_size(loader) * 5 / 8));
        drop(inbox);
        add(local, full)
    };
    ends.exchange(loader, rounds, PROGRESS, send, Turns::of(receive)).await?;
    let add_rest = |(local, inbox): (usize, Mutex<Unsorted>)| add(local, inbox.into_inner());
    loader.workers.map(inboxes.into_iter().enumerate(), add_rest).into_iter().collect::<Result<()>>()?;
    Ok(rows)
}

fn send_to_holders(loader: &Loader, outgoing: &Outgoing, outbox: &Outbox) -> Result<()> {
    let Outgoing { ends, origins, columns } = outgoing;
    let holders = outgoing.holders();
    let edges = ends.edges().zip(&holders).map(|([(from, source), (to, target)], &holder)| {
        select_unpredictable(holder == from, [2 * source, to, target], [2 * target + 1, from, source])
    });
    let edges = Buckets::new(loader.shards.count(), &holders, edges);
    let write_ends = |frame: Frame, edges: &[[u32; 3]]| {
        frame
            .numbers(edges.iter().map(|&[near, ..]| near))
            .numbers(edges.iter().map(|&[_, far_shard, _]| far_shard))
            .numbers(edges.iter().map(|&[.., far]| far))
    };
    loader.shards.scatter(outbox, &Buckets::new(loader.shards.count(), &holders, 0u32..), |frame, rows| {
        let frame = write_ends(frame, edges.get(holders[rows[0] as usize] as usize));
        let frame = frame.numbers(rows.iter().map(|&row| origins.get(row as usize).copied().unwrap_or(0)));
        write_values(frame, columns, rows.iter().copied())
    })
}
