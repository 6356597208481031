//! Finds a vertex of one shard by its id, without reading the others.
//!
//! It holds 16 bits of each id's hash and no id, so it takes 6.5 bytes a vertex however long the ids are. It rules out nearly every
//! shard by itself, and only one that seems to have the vertex needs its ids to make sure.

use phantom_format::columns::Value;
use phantom_format::graph::hash_of_key;
use phantom_runtime::checksum;
use phantom_runtime::memory::with_room;

/// How many vertices share a bucket, on average. So an absent id seems to be there once in 8,000 times.
const IN_A_BUCKET: usize = 8;

pub struct IdIndex {
    /// Where each bucket starts, and where the last one ends.
    starts: Vec<u32>,
    tags: Vec<u16>,
    indices: Vec<u32>,
}

impl IdIndex {
    /// `ids` gives those of so many vertices, in index order. It is called twice.
    pub fn new<'a, I: Iterator<Item = Value<'a>>>(vertices: usize, ids: impl Fn() -> I) -> Self {
        let buckets = vertices / IN_A_BUCKET + 1;
        // A bucket's count is two places on, and its cursor one, so that the cursors end up as the starts.
        let blank =
            || Self { starts: vec![0; buckets + 2], tags: vec![0; vertices], indices: vec![0; vertices] };
        let Self { mut starts, mut tags, mut indices } = with_room(7 * vertices, blank);
        ids().for_each(|id| starts[place(id, buckets).0 + 2] += 1);
        (1..starts.len()).for_each(|bucket| starts[bucket] += starts[bucket - 1]);
        ids().enumerate().for_each(|(index, id)| {
            let (bucket, tag) = place(id, buckets);
            let cursor = &mut starts[bucket + 1];
            tags[*cursor as usize] = tag;
            indices[*cursor as usize] = index as u32;
            *cursor += 1;
        });
        starts.pop();
        Self { starts, tags, indices }
    }

    /// The indices of the vertices that may have an id. There is seldom one that does not.
    pub fn candidates(&self, id: Value) -> impl Iterator<Item = u32> + use<'_> {
        let (bucket, tag) = place(id, self.starts.len() - 1);
        let places = self.starts[bucket] as usize..self.starts[bucket + 1] as usize;
        places.filter(move |&at| self.tags[at] == tag).map(|at| self.indices[at])
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        size_of_val(&*self.starts) + size_of_val(&*self.tags) + size_of_val(&*self.indices)
    }
}

/// An id's bucket among so many, and its tag.
#[inline]
fn place(id: Value, buckets: usize) -> (usize, u16) {
    let key = match id {
        // The keys of a hash shard have the high bits of their own hashes in common.
        Value::Int(key) => !key,
        Value::String(text) => checksum(text).into(),
        Value::Null | Value::Float(_) => 0,
    };
    let hash = hash_of_key(key);
    ((((hash >> 32) * buckets as u64) >> 32) as usize, (hash >> 16) as u16)
}

#[cfg(test)]
mod tests {
    use phantom_format::columns::Column;
    use phantom_format::graph::shard_of;

    use super::*;

    #[test]
    fn every_vertex_is_found_and_hardly_any_absent_id_seems_to_be_there() {
        let of_one_hash_shard = (i64::MIN..).filter(|&key| shard_of(key, 64).0 == 5);
        let kinds = [
            Column::ints((0..100_000).collect()),
            Column::ints((0..100_000).map(|it| it << 40).collect()),
            Column::ints(of_one_hash_shard.take(100_000).collect()),
            Column::texts((0..100_000).map(|it| format!("account-{it}"))),
        ];
        for all in kinds {
            let ids = all.slice(0, 50_000);
            let index = IdIndex::new(ids.len(), || ids.iter());
            assert!(ids.iter().zip(0..).all(|(id, at)| index.candidates(id).any(|it| it == at)));
            assert!(all.iter().skip(50_000).flat_map(|id| index.candidates(id)).count() < 25);
            assert!(index.starts.windows(2).all(|ends| ends[1] - ends[0] < 32));
        }
        assert_eq!(IdIndex::new(0, std::iter::empty).candidates(Value::Int(1)).count(), 0);
    }
}
