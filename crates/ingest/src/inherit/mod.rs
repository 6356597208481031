//! Lists the segments of an earlier snapshot in place of reading their files, so that a load costs what has changed.
//!
//! A segment names vertices by shard and index. So a vertex that a live row of an inherited segment names is *pinned*: it keeps
//! its shard, and nearly always its index. All others are placed anew, and fill the indices that vanished vertices have left.
//!
//! 1. The holders of blocks find from their origins which rows are `dead`, and tell the blocks' other shards.
//! 2. Each shard counts the live edges at its vertices, and sends the ids of those that have any to their hash shards.
//! 3. The load goes on as any other, with the rows that it has read. Only its shards give out their `indices` otherwise.
//! 4. Each shard stores its [`Edits`], and merges all its segments, to count the edges and for the layout.
//!
//! No inherited row crosses the network, and none of its columns is read. `choice` says which segments are worth keeping.

mod choice;
mod dead;
mod indices;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use phantom_bsp::{Error, FrameReader, Host, Outbox, Result, Sums};
use phantom_format::graph::{
    BlockEdits, Edits, Link, Malformed, MergedTopology, Moves, Piece, SegmentBlocks, ShardId, Way,
    merge_topology,
};

pub use self::choice::OfferedSegment;
use crate::budget::Portion;
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;
use crate::placement::HashedGraph;
use crate::placement::kept::{self, InheritedRows, OldPlaces};
use crate::placement::migrate::{Migrated, Migration};
use crate::placement::record::Weights;
use crate::records::origins::Inheritance;
pub use crate::records::origins::InheritedSegment;
use crate::records::placement::{Earlier, NotKept, Record};
use crate::string_ids::StringIds;
use crate::vertices::VertexTables;

/// Vertices are left in their hash shards, as the earlier load left them, only if no more than so many rows are read for each that is inherited.
const MOST_GROWTH: u64 = 3;

fn unreadable() -> Error {
    NotKept::Unreadable.into()
}

/// One node's part of the inherited segments.
pub struct Inherited<'a> {
    loader: &'a Loader,
    inheritance: &'a Inheritance,
    /// Absent if the earlier snapshot's vertices are in their hash shards.
    earlier: Option<&'a Earlier>,
    /// By local shard. Until the vertices have migrated, their moves lead to the indices of the earlier snapshot.
    edits: Vec<Edits>,
    rows: InheritedRows,
    /// For every shard, how many ends it has of the live rows that this node holds.
    pub row_ends: Vec<u64>,
    places: OldPlaces,
    /// By local shard and index in the earlier snapshot, how many live edges the segments give each vertex.
    degrees: Vec<Vec<u32>>,
    /// By local shard, segment and other shard, the greatest of those indices that each block names.
    greatest: Vec<Vec<Vec<u32>>>,
}

impl<'a> Inherited<'a> {
    /// Adds the vertices that live rows name to `tables`, which has the ends of the rows that were read.
    pub async fn new(
        loader: &'a Loader,
        rounds: &mut Rounds,
        inheritance: &'a Inheritance,
        earlier: Option<&'a Earlier>,
        tables: &VertexTables<'_>,
    ) -> Result<Self> {
        let dead::Found { edits, row_ends, inside } = dead::find(loader, rounds, inheritance, tables).await?;
        let rows = InheritedRows::default();
        let mut own = Self {
            loader,
            inheritance,
            earlier,
            edits,
            rows,
            row_ends,
            places: OldPlaces::default(),
            degrees: Vec::new(),
            greatest: Vec::new(),
        };
        let unplaced = Earlier {
            record: Record { linked: inheritance.vertices.clone(), ..Record::default() },
            id_bytes: inheritance.id_bytes,
        };
        let earlier = earlier.unwrap_or(&unplaced);
        let counted = own.map_shards(|local, segments| own.count_edges(local, segments, earlier)).await?;
        (own.degrees, own.greatest) = counted.into_iter().unzip();

        let mut edge_ends = vec![0; loader.shards.count()];
        for (&shard, degrees) in loader.shards.local().iter().zip(&own.degrees) {
            edge_ends[shard] = degrees.iter().map(|&degree| u64::from(degree)).sum();
        }
        let (Sums(row_ends), Sums(edge_ends)) =
            rounds.reduce((Sums(own.row_ends.clone()), Sums(edge_ends))).await?;
        let [inside] = rounds.sum([inside]).await?;
        let repeats =
            row_ends.iter().zip(edge_ends).map(|(rows, edges)| rows.saturating_sub(edges)).collect();
        own.rows = InheritedRows { all: row_ends.iter().sum::<u64>() / 2, inside, repeats };
        own.places = kept::recall(loader, rounds, earlier, Some(&own.degrees), tables).await??;
        Ok(own)
    }

    /// A local shard's [`degrees`](Self::degrees) and [`greatest`](Self::greatest) indices.
    fn count_edges(
        &self,
        local: usize,
        segments: &[SegmentBlocks],
        earlier: &Earlier,
    ) -> Result<(Vec<u32>, Vec<Vec<u32>>)> {
        let shard = self.loader.shards.local()[local];
        let mut degrees = vec![0u32; earlier.record.linked[shard] as usize];
        let mut count_block = |segment: &SegmentBlocks, other: usize, block: &BlockEdits| {
            let mut greatest = None;
            let count = |links: &[Link]| {
                for side in sides(shard, other) {
                    let count = |&link: &Link| {
                        let index = block.moves[side].of(end(link, side));
                        if let Some(degree) = degrees.get_mut(index as usize) {
                            *degree = degree.saturating_add(1 + u32::from(link.way() == Way::Both));
                        }
                        index
                    };
                    greatest = greatest.max(links.iter().map(count).max());
                }
            };
            segment.live_links(ShardId(other as u32), count).ok()?;
            greatest.is_none_or(|index| (index as usize) < degrees.len()).then_some(greatest.unwrap_or(0))
        };
        let count_segment = |(segment, blocks): (&SegmentBlocks, &Vec<BlockEdits>)| {
            blocks.iter().enumerate().map(|(other, block)| count_block(segment, other, block)).collect()
        };
        let greatest: Option<_> = segments.iter().zip(&self.edits[local].0).map(count_segment).collect();
        Ok((degrees, greatest.ok_or_else(unreadable)?))
    }

    /// Places the vertices that are not pinned, moves all to their shards, and stores the edits. Also returns the placement's
    /// record, if there is one. It fails if a new search would be worth the reading of all files.
    pub async fn migrate(
        &mut self,
        rounds: &mut Rounds,
        graph: &HashedGraph<'_>,
        string_ids: Option<&mut StringIds>,
    ) -> Result<(Migrated, Option<Record>)> {
        let loader = self.loader;
        let mut places = std::mem::take(&mut self.places).by_rank(loader, &graph.vertices);
        let [read, hurried] =
            rounds.sum([graph.edges.rows(), loader.output.has_little_work().into()]).await?;
        places.give_turns(self.rows.all >= read);
        let mut weights = None;
        let mut placement = match self.earlier {
            Some(Earlier { record, .. }) => {
                let placement =
                    kept::place(loader, rounds, graph, record, &places, Some(&self.rows)).await??;
                weights = Some(Weights::of(loader, rounds, &graph.vertices, &placement).await?);
                placement
            }
            None => {
                let has_time_now = self.inheritance.was_hurried && hurried < loader.nodes as u64;
                // What was found of a graph says little of one that is mostly new.
                let is_another = read > MOST_GROWTH * self.rows.all;
                if (has_time_now || is_another) && kept::is_worth_a_search(&graph.vertices) {
                    return Err(NotKept::Unplaced.into());
                }
                indices::by_hash(loader, &graph.vertices)
            }
        };
        indices::note_pinned(&mut placement, places.of_pinned());
        drop(places);

        let degrees = std::mem::take(&mut self.degrees);
        let migration = Migration::plan(loader, rounds, &graph.vertices, placement, string_ids).await?;
        let (migrated, arranged) =
            indices::migrate(migration.ok_or(NotKept::NoRoom)?, rounds, &degrees).await?;
        let mut linked = vec![0; loader.shards.count()];
        let mut moves = Vec::new();
        for (&shard, arranged) in loader.shards.local().iter().zip(arranged) {
            linked[shard] = arranged.linked;
            moves.push(arranged.moves);
        }
        let Sums(linked) = rounds.reduce(Sums(linked)).await?;
        self.store_edits(rounds, &moves).await?;
        let record = weights.zip(self.earlier).map(|(weights, earlier)| Record {
            linked: linked.iter().map(|&count| count as u32).collect(),
            ..weights.with_ends(&self.rows.repeats).kept(&earlier.record)
        });
        Ok((migrated, record))
    }

    /// Adds tonight's `moves`, which are by local shard, to the edits of the blocks that name those vertices, and stores them.
    async fn store_edits(&mut self, rounds: &mut Rounds, moves: &[Moves]) -> Result<()> {
        let loader = self.loader;
        let shards = &loader.shards;
        let found =
            self.map_shards(|local, segments| self.find_moves(local, segments, &moves[local])).await?;
        let send = |local: usize, outbox: &Outbox| {
            let shard = shards.local()[local];
            found[local].iter().try_for_each(|(segment, other, side, Moves(moves))| {
                let mut both = vec![(shard, *other), (*other, shard)];
                both.dedup();
                both.into_iter().try_for_each(|(to, between)| {
                    shards.send(outbox, to, |frame| frame.value((segment, between, side)).value(moves))
                })
            })
        };
        let edits = Vec::from_iter(self.edits.iter_mut().map(Mutex::new));
        let receive = |_, message: &mut FrameReader| {
            let mut edits = edits[shards.recipient(message)?].lock();
            let (segment, other, side): (usize, usize, usize) = message.value()?;
            *block_of(&mut edits, segment, other)?.moves.get_mut(side).ok_or_else(Error::malformed)? =
                Moves(message.value()?);
            Ok(())
        };
        rounds.exchange(loader.local_shards(), (), send, receive).await?;
        loader.map_local(|local| {
            loader.output.push(
                ShardId(shards.local()[local] as u32),
                Piece::EDITS,
                self.edits[local].encode(),
            );
        });
        loader.output.flush().await
    }

    /// For each segment, other shard and side of a local shard's blocks, the ends there that are no longer at their stored index.
    /// It leaves out the blocks that name no vertex which has moved `tonight`.
    fn find_moves(
        &self,
        local: usize,
        segments: &[SegmentBlocks],
        tonight: &Moves,
    ) -> Result<Vec<(usize, usize, usize, Moves)>> {
        let shard = self.loader.shards.local()[local];
        let mut found = Vec::new();
        for (number, (segment, blocks)) in segments.iter().zip(&self.edits[local].0).enumerate() {
            for (other, block) in blocks.iter().enumerate() {
                if self.greatest[local][number][other] < tonight.least() {
                    continue;
                }
                let least = block.moves.each_ref().map(|before| before.least().min(tonight.least()));
                let mut stored = [Vec::new(), Vec::new()];
                let note = |links: &[Link]| {
                    for side in sides(shard, other) {
                        stored[side]
                            .extend(links.iter().map(|&it| end(it, side)).filter(|&it| it >= least[side]));
                    }
                };
                segment.live_links(ShardId(other as u32), note).map_err(|_| unreadable())?;
                for (side, mut stored) in
                    stored.into_iter().enumerate().filter(|(side, _)| sides(shard, other).contains(side))
                {
                    stored.sort_unstable();
                    stored.dedup();
                    let moves =
                        stored.into_iter().map(|index| (index, tonight.of(block.moves[side].of(index))));
                    let moves = Vec::from_iter(moves.filter(|(stored, now)| stored != now));
                    found.push((number, other, side, Moves(moves)));
                }
            }
        }
        Ok(found)
    }

    /// Stores the topologies of the load's `own` segment in some local shards, and gives the sink what they come to with the
    /// inherited ones. Returns the links and the held edges of each.
    pub async fn merge(&self, numbering: &Numbering, own: Vec<(usize, Vec<u8>)>) -> Result<Vec<[u64; 2]>> {
        let loader = self.loader;
        let mut counts = Vec::new();
        let mut own = own.into_iter().peekable();
        while own.peek().is_some() {
            let some = Vec::from_iter(own.by_ref().take(loader.workers.threads()));
            let stored = self.fetch(some.iter().map(|&(local, _)| local)).await?;
            let merge = |((local, own), stored): ((usize, Vec<u8>), _)| {
                let shard = ShardId(loader.shards.local()[local] as u32);
                loader.output.push(shard, Piece::BLOCKS, own.clone());
                let mut segments = self.open(local, stored)?;
                segments.push(SegmentBlocks::new(own.into(), loader.shards.count(), &[])?);
                let vertices = numbering.size(shard.index()) as u32;
                let MergedTopology { bytes, links, held_edges } =
                    merge_topology(shard, vertices, &segments, &loader.workers)?;
                loader.output.push(shard, Piece::MERGED, bytes);
                Ok::<_, Malformed>([links, held_edges])
            };
            for merged in loader.workers.map(some.into_iter().zip(stored), merge) {
                counts.push(merged.map_err(|_| unreadable())?);
            }
            loader.output.flush().await?;
        }
        Ok(counts)
    }

    /// Does `task` with the segments of every local shard. Only one shard's are held for each thread.
    async fn map_shards<T: Send>(
        &self,
        task: impl Fn(usize, &[SegmentBlocks]) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let workers = &self.loader.workers;
        let mut outcomes = Vec::new();
        for some in Vec::from_iter(0..self.loader.local_shards()).chunks(workers.threads()) {
            let stored = self.fetch(some.iter().copied()).await?;
            let run = |(&local, stored)| task(local, &self.open(local, stored).map_err(|_| unreadable())?);
            outcomes.extend(workers.map(some.iter().zip(stored), run));
        }
        outcomes.into_iter().collect()
    }

    /// The stored topology of each inherited segment, for each of some local shards.
    async fn fetch(&self, locals: impl Iterator<Item = usize>) -> Result<Vec<Vec<Bytes>>> {
        let Loader { shards, output, budget, .. } = self.loader;
        let mut fetched = Vec::<Vec<Bytes>>::new();
        for local in locals {
            let of_segment = |segment: &InheritedSegment| {
                let piece = output.segment_piece(segment.place, shards.local()[local], Piece::TOPOLOGY);
                async { piece.await.ok_or_else(unreadable) }
            };
            fetched
                .push(try_join_all(Vec::from_iter(self.inheritance.segments.iter().map(of_segment))).await?);
            if fetched.iter().flatten().map(Bytes::len).sum::<usize>() > budget.of(Portion::Topology) {
                return Err(NotKept::NoRoom.into());
            }
        }
        Ok(fetched)
    }

    fn open(&self, local: usize, stored: Vec<Bytes>) -> Result<Vec<SegmentBlocks<'_>>, Malformed> {
        let segments = stored.into_iter().zip(&self.edits[local].0);
        segments
            .map(|(stored, edits)| SegmentBlocks::new(stored, self.loader.shards.count(), edits))
            .collect()
    }
}

/// Which ends of the links between two shards are in the first: 0 for their rows, and 1 for their columns.
fn sides(shard: usize, other: usize) -> std::ops::RangeInclusive<usize> {
    usize::from(shard > other)..=usize::from(shard >= other)
}

#[inline]
fn end(link: Link, side: usize) -> u32 {
    if side == 0 { link.row() } else { link.column() }
}

/// The edits to a block that a message names.
fn block_of(edits: &mut Edits, segment: usize, other: usize) -> Result<&mut BlockEdits> {
    edits.0.get_mut(segment).and_then(|blocks| blocks.get_mut(other)).ok_or_else(Error::malformed)
}
