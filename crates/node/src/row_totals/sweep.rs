//! Some measures on their way through the stored rows, turn by turn.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Rounds};
use phantom_filter::Quantity;
use phantom_format::graph::{ShardId, holder};
use phantom_format::jobs::{Function, Measure, Measured, Numbers, OverRows, Tallies};
use phantom_layout::EdgeOrder;
use phantom_protocol::Fault;

use super::Asked;
use super::ends::{Ends, FarEnds, types};
use super::fold::{Failure, Folder, Part};
use crate::edge_values::chunks::{self, Chunk, Stored};
use crate::measures::{Measurement, Measuring};
use crate::row_reader::RowReader;
use crate::shuffle::shuffle;

/// So many vertices of a shard take as much room in its [`FarEnds`] as the totals of one do.
const VERTICES_LIKE_ONE_END: usize = 64;

pub struct Sweep<'a> {
    reader: &'a RowReader<'a>,
    folder: Folder<'a>,
    order: Arc<EdgeOrder>,
    chunks: Vec<Chunk>,
    /// This node's shards.
    shards: BTreeMap<u32, Ends>,
}

impl<'a> Sweep<'a> {
    /// Evaluates what the measures read at the vertices here.
    pub async fn prepare(
        reader: &'a RowReader<'a>,
        &Asked { job, measures, in_graph, sources }: &Asked<'a>,
    ) -> Result<Result<Self, String>, Fault> {
        let snapshot = &reader.graph.snapshot;
        let mut records = vec![Vec::new(); in_graph.len()];
        let mut parts = Vec::new();
        for part in Measure::parts(measures) {
            let measuring = Measuring {
                snapshot: snapshot.clone(),
                measure: part.clone(),
                used: job.used.clone(),
                elsewhere: reader.elsewhere.clone(),
                sharing: reader.sharing,
                only: Arc::default(),
            };
            let measured: Result<Vec<_>, _> =
                measuring.run(reader.node, &reader.routes).await?.into_iter().collect();
            let prepared = measured.and_then(|measured| {
                // A node that has no shard has no row to evaluate.
                let Some(first) = measured.first() else { return Ok(()) };
                let describe = |error: phantom_filter::Error| error.in_measure(&part.text);
                let quantity = Quantity::parse(&part).map_err(describe)?;
                parts.push(Part {
                    combiner: quantity.combiner(first, &snapshot.edge_fields).map_err(describe)?,
                    columns: quantity.edge_columns_in(&snapshot.edge_fields),
                    text: part.text.clone(),
                });
                records.iter_mut().zip(measured).for_each(|(records, measured)| records.push(measured));
                Ok(())
            });
            if let Err(reason) = prepared {
                return Ok(Err(reason));
            }
        }
        let mut shards = BTreeMap::new();
        for (at, (route, records)) in reader.routes.iter().zip(records).enumerate() {
            let ends = Ends::new(ShardId(route.shard), in_graph[at].clone(), records, measures);
            shards.insert(route.shard, Ends { sources: sources.map(|it| it[at].clone()), ..ends });
        }
        let order = reader.row_order().await?;
        let chunks = chunks::list(reader, &order).await?;
        Ok(Ok(Self { reader, folder: Folder::new(measures, parts), order, chunks, shards }))
    }

    /// The other shards of the blocks that this node holds, turn by turn. Each node starts at its own, so that they do not all ask one peer.
    pub fn turns(&self) -> Vec<Vec<ShardId>> {
        let topologies = self.order.topologies();
        let Some(first) = topologies.first() else { return Vec::new() };
        let with_links = |step: u32| {
            let other = ShardId((first.shard().0 + step) % first.shards());
            let holders = topologies.iter().filter(|it| holder(it.shard(), other) == it.shard());
            (other, holders.map(|it| it.link_count(other)).sum::<usize>())
        };
        let others = Vec::from_iter((0..first.shards()).map(with_links).filter(|&(_, links)| links > 0));
        let room = OverRows::far_ends_at_once(others.iter().map(|&(_, links)| links as u64).sum()) as usize;
        let mut turns = vec![Vec::new()];
        let mut taken = 0;
        for (other, links) in others {
            let vertices = if self.shards.contains_key(&other.0) { 0 } else { self.vertices_of(other) };
            let ends = links.min(vertices) + vertices / VERTICES_LIKE_ONE_END;
            if taken > 0 && taken + ends > room {
                turns.push(Vec::new());
                taken = 0;
            }
            taken += ends;
            turns.last_mut().expect("there is a turn").push(other);
        }
        turns
    }

    fn vertices_of(&self, shard: ShardId) -> usize {
        self.reader.graph.snapshot.shards[shard.index()].0 as usize
    }

    fn rank_of(&self, shard: ShardId) -> usize {
        self.reader.graph.peers.ranks[shard.index()] as usize
    }

    /// Folds the rows of the blocks with some shards. Without any, it only serves the other members.
    pub async fn take_turn(
        &self,
        rounds: &mut Rounds<()>,
        others: &[ShardId],
    ) -> Result<Option<Failure>, Fault> {
        let far = self.fetch_far_ends(rounds, others).await?;
        let near = others.iter().filter_map(|other| self.shards.get(&other.0));
        let others = BTreeMap::from_iter(near.chain(&far).map(|ends| (ends.shard, ends)));
        let failure = self.fold(&others).await?.err();

        let send = |ends: &Ends, outbox: &Outbox| {
            ends.tallies.iter().enumerate().try_for_each(|(measure, tallies)| {
                let indices = ends.far.iter().flat_map(FarEnds::indices);
                let frame =
                    Frame::new((ends.shard.0, measure)).encoded(|out| tallies.lock().put(indices, out));
                outbox.send(self.rank_of(ends.shard), &frame)
            })
        };
        let add = |message: &mut FrameReader| {
            let (shard, measure): (u32, usize) = message.value()?;
            let tallies = self.shards.get(&shard).and_then(|ends| ends.tallies.get(measure));
            message.decoded(|bytes| tallies.and_then(|it| it.lock().take_in(bytes)).ok_or(()))
        };
        shuffle(rounds, &far, send, add).await.map(|()| failure)
    }

    /// The far ends in those of some shards that are on peers.
    async fn fetch_far_ends(&self, rounds: &mut Rounds<()>, others: &[ShardId]) -> Result<Vec<Ends>, Fault> {
        let on_peers = Vec::from_iter(others.iter().copied().filter(|it| !self.shards.contains_key(&it.0)));
        let asked = Mutex::new(BTreeMap::new());
        let questions = Mutex::new(Vec::new());
        let ask = |&shard: &ShardId, outbox: &Outbox| {
            let far = FarEnds::find(&self.order, shard, self.vertices_of(shard));
            let frame = Frame::new((self.reader.graph.peers.rank, shard.0)).numbers(far.gaps().into_iter());
            asked.lock().insert(shard.0, far);
            outbox.send(self.rank_of(shard), &frame)
        };
        // All peers may ask at once, so their questions wait packed.
        let note = |message: &mut FrameReader| {
            questions.lock().push(message.decoded(|bytes| Ok::<_, ()>(std::mem::take(bytes).to_vec()))?);
            Ok(())
        };
        shuffle(rounds, &on_peers, ask, note).await?;

        let answered = Mutex::new(Vec::new());
        let reply = |question: &Vec<u8>, outbox: &Outbox| {
            let mut question = FrameReader::new(question);
            let (rank, shard): (usize, u32) = question.value()?;
            let indices = FarEnds::read_indices(&mut question)?;
            let ends = self.shards.get(&shard).ok_or_else(Error::malformed)?;
            outbox.send(rank, &Frame::new(shard).encoded(|out| ends.put(&indices, out)))
        };
        let keep = |message: &mut FrameReader| {
            let far = asked.lock().remove(&message.value::<u32>()?).ok_or_else(Error::malformed)?;
            let ends =
                message.decoded(|it| Ends::take(std::mem::take(it), far, self.folder.measures).ok_or(()))?;
            answered.lock().push(ends);
            Ok(())
        };
        shuffle(rounds, &questions.into_inner(), reply, keep).await?;
        Ok(answered.into_inner())
    }

    async fn fold(&self, others: &BTreeMap<ShardId, &Ends>) -> Result<Result<(), Failure>, Fault> {
        let is_wanted = |chunk: &Chunk| chunk.spans.iter().any(|span| others.contains_key(&span.other));
        let mut wanted = Vec::from_iter((0u32..).zip(&self.chunks).filter(|(_, chunk)| is_wanted(chunk)));
        // Neighbouring chunks add to the same totals, and their threads would wait for each other.
        wanted.sort_by_key(|(number, _)| number.wrapping_mul(0x9e37_79b9));
        let wanted = Vec::from_iter(wanted.into_iter().map(|(_, chunk)| chunk));
        let fold = |stored: Stored| {
            let columns = stored.decode(self.reader)?;
            let here = &self.shards[&stored.chunk.holder.0];
            Ok(stored.chunk.spans.iter().try_for_each(|span| match others.get(&span.other) {
                Some(there) => self.folder.fold(&self.order, &stored, span, &columns, [here, there]),
                None => Ok(()),
            }))
        };
        let names = self.folder.columns();
        for wave in wanted.chunks(self.reader.chunks_a_wave()) {
            let stored = chunks::read(self.reader, wave, &names).await?;
            let outcomes = self.reader.node.workers.map(stored, fold);
            if let Err(failure) = outcomes.into_iter().collect::<Result<Result<(), _>, Fault>>()? {
                return Ok(Err(failure));
            }
        }
        Ok(Ok(()))
    }

    /// By measure and then by shard, the value of each function at each vertex.
    pub fn finish(self) -> Vec<Vec<Measurement>> {
        let measures = self.folder.measures;
        let of_shard = |ends: Ends| {
            let of_measure = |((tallies, rows), numbers): ((Mutex<Tallies>, &OverRows), Numbers)| {
                let width = Function::words_of(&rows.functions);
                let mut words = Vec::with_capacity(width * ends.in_graph.len());
                for totals in tallies.into_inner().iter() {
                    for function in &rows.functions {
                        let [low, high] = function.of(totals, numbers);
                        words.push(low);
                        if function.words() == 2 {
                            words.push(high);
                        }
                    }
                }
                Arc::new(Measured {
                    types: Vec::new(),
                    numbers,
                    widths: [width, 0],
                    words: [words, Vec::new()],
                })
            };
            let rows = measures.iter().flat_map(|measure| &measure.rows);
            Vec::from_iter(
                ends.tallies.into_iter().zip(rows).zip(types(&ends.records, measures)).map(of_measure),
            )
        };
        let shards = self.reader.node.workers.map(self.shards.into_values(), of_shard);
        (0..measures.len()).map(|at| shards.iter().map(|shard| Ok(shard[at].clone())).collect()).collect()
    }
}
