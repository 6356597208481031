//! Series of blobs that a node makes for a client. A manifest names each once, however many blobs it has.

use phantom_format::graph::{MAX_SHARD_VERTICES, Piece};
use phantom_storage::BlobId;

use crate::{RunId, Snapshot, blob_name, parse_blob_name};

/// The keys that one shard's part of a result names, in ascending order, and their string ids. It is a series of blobs, each of which has
/// those as two encoded columns. The first that has fewer than `NAMES_A_BLOB` rows is the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NamesSeries {
    /// The snapshot that has the ids.
    pub snapshot: RunId,
    /// The shard's part of the result.
    pub part: BlobId,
}

impl NamesSeries {
    /// The name by which a client asks for its blobs.
    pub fn name(self) -> String {
        format!("names-{}-{}-", self.snapshot.0, blob_name(self.part))
    }

    /// The series of the blob with this `name`, and its number there.
    pub fn of_blob(name: &str) -> Option<(Self, usize)> {
        let (snapshot, rest) = name.strip_prefix("names-")?.split_once('-')?;
        let (part, number) = rest.rsplit_once('-')?;
        let series = Self { snapshot: RunId(snapshot.parse().ok()?), part: parse_blob_name(part)? };
        Some((series, number.parse::<u32>().ok()? as usize))
    }
}

/// One shard's chunks of some reshaped columns: the first of each, then the second of each, and so on.
#[derive(Debug, PartialEq)]
pub struct ChunkSeries {
    /// The snapshot.
    pub snapshot: RunId,
    /// The shard.
    pub shard: u32,
    /// The columns' positions among its properties.
    pub columns: Vec<usize>,
}

impl ChunkSeries {
    /// The name by which a client asks for its blobs.
    pub fn name(&self) -> String {
        let columns = Vec::from_iter(self.columns.iter().map(usize::to_string));
        format!("chunks-{}-{}-{}-", self.snapshot.0, self.shard, columns.join("_"))
    }

    /// The series of the blob with this `name`, and the chunk that it is.
    pub fn of_blob(name: &str) -> Option<(Self, BlobId)> {
        let ["chunks", snapshot, shard, columns, number] = *name.split('-').collect::<Vec<_>>() else {
            return None;
        };
        let columns = columns.split('_').map(|column| column.parse().ok()).collect::<Option<Vec<usize>>>()?;
        let number: usize = number.parse().ok()?;
        // A larger number would run over into the next column, for which the name has no signature.
        let chunk = Some(number / columns.len()).filter(|&chunk| chunk < MAX_SHARD_VERTICES as usize)?;
        let piece = Piece::reshaped(chunk, columns[number % columns.len()]);
        let (snapshot, shard) = (RunId(snapshot.parse().ok()?), shard.parse().ok()?);
        Some((Self { snapshot, shard, columns }, Snapshot::blob(snapshot, shard, piece)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_series_has_the_chunks_of_its_own_columns_and_no_others() {
        let series = ChunkSeries { snapshot: RunId(7), shard: 3, columns: vec![40, 2] }.name();
        let chunk = |number: u64| ChunkSeries::of_blob(&format!("{series}{number}")).map(|(_, chunk)| chunk);
        for (number, (of_column, column)) in (0..).zip([(0, 40), (0, 2), (1, 40), (1, 2)]) {
            assert_eq!(chunk(number), Some(Snapshot::blob(RunId(7), 3, Piece::reshaped(of_column, column))));
        }
        assert_eq!(chunk(2 << 28), None);
    }
}
