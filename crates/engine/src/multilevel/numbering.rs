//! Numbering some vertices in the order of their keys, by a sample sort.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;

use super::gather::concatenate;
use crate::adjacency::{Packer, Parcel};
use crate::error::Result;
use crate::footprint::Cost;
use crate::graph::Graph;
use crate::merge::Sum;
use crate::state::{Field, Vertices};
use crate::vertex::Vertex;
use crate::wire::Batch;

/// With so many samples for each node, hardly any sorts twice its share.
const SAMPLES_A_NODE: u64 = 64;

/// A key and its vertex on the way out, twice as many that come to be sorted, and the numbers on the way back.
const BYTES_A_VERTEX: usize = 96;

impl Graph {
    /// Runs a superstep that numbers the members of a set from 0, in the order of their `key`s, which all differ. Gives how many
    /// they are.
    pub async fn number(
        &mut self,
        set: &Vertices,
        key: impl Fn(Vertex) -> i64 + Sync,
        into: &Field<u64>,
    ) -> Result<u64> {
        let _charge = self.meter.charge(Cost::bytes(BYTES_A_VERTEX));
        if let Some(Sum(count)) = self.engine.begin().await? {
            return Ok(count);
        }
        let context = self.engine.context.clone();
        let numbering = &context.layout.numbering;
        let members = Mutex::new(Vec::new());
        self.vertex_map(set, |v| members.lock().push((key(v), v.master as u32)));
        let mut members = members.into_inner();
        members.sort_unstable_by_key(|&(_, master)| master);

        let talk = &mut self.talk(&context);
        let names = talk.name(members.len(), numbering.rank(), numbering.nodes()).await?;
        let one_in = (names.total() as u64).div_ceil(SAMPLES_A_NODE * names.nodes() as u64);
        let is_sample =
            |key: &i64| ((*key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * one_in < 1 << 32;
        let samples = members.iter().map(|&(key, _)| key).filter(is_sample).collect();
        let mut samples = concatenate(talk, &names, names.nodes(), samples).await?;
        samples.sort_unstable();
        let mut packer = Packer::new(0);
        for (key, master) in members {
            let place = samples.partition_point(|&sample| sample < key);
            packer.add(place * names.nodes() / (samples.len() + 1), master, key);
        }

        let arrived = talk.post(&names, packer.finish()).await?;
        let arrived = talk.for_parcels(arrived, |parcel| (parcel.peer, parcel.open::<i64>()));
        let mut sorted = Vec::from_iter(arrived.iter().flat_map(|(_, batch)| &batch.values).copied());
        sorted.sort_unstable();
        let places = talk.name(sorted.len(), names.rank(), names.nodes()).await?;
        let replies = talk.workers.map(arrived, |(peer, Batch { tag, slots, values })| {
            let number = |key: i64| places.name(sorted.partition_point(|&other| other < key)).0;
            Parcel::new(peer, &mut Batch { tag, slots, values: values.into_iter().map(number).collect() })
        });
        let replies = talk.post(&names, replies).await?;
        let numbers = talk.map(numbering.masters(), |_| AtomicU32::new(0));
        talk.for_parcels(replies, |parcel| {
            let Batch { slots, values, .. } = parcel.open::<u32>();
            slots
                .into_iter()
                .zip(values)
                .for_each(|(master, it)| numbers[master as usize].store(it, Relaxed));
        });
        self.vertex_map(set, |v| into.set(v, numbers[v.master].load(Relaxed).into()));

        let tally = self.engine.tally(Sum(0u32));
        let total = self.engine.channel.exchange(&crate::channel::Silence, &[tally]).await?;
        let Sum(count) = self.engine.end(total[0].with(Sum(names.total() as u64)));
        Ok(count)
    }
}
