//! Runs a load on a cluster inside the test's process.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_format::graph::{
    Edits, MergedRows, Piece, RowIndex, SegmentBlocks, SegmentRows, ShardId, SourceChunk, Topology,
    build_shards, decode_edge_column, decode_keys, decode_starts, encode_plain_edge_column, encode_starts,
    link_shards,
};
use phantom_ingest::{
    Earlier, Error, Inheritance, Load, Numbered, OfferedSegment, OriginRecord, Origins, Pace, Saved, Sink,
    Source, Summary, VertexTable, load_topology,
};
use phantom_runtime::Workers;
use phantom_storage::{Disk, File, Folder, FreeSpace, Scratch};
use phantom_tables::{Input, Origin};

#[derive(Clone, Copy, Debug)]
pub struct Cluster {
    pub nodes: usize,
    pub shards: u32,
    pub threads: usize,
    pub memory: Option<u64>,
    /// A node whose sink refuses this piece.
    pub full_disk: Option<(usize, Piece)>,
    /// How many of the nodes have heard that little work waits.
    pub hurried: usize,
    /// What the scratch disk says that it has free.
    pub free_disk: u64,
    /// Whether the first node says that it has read far more slowly than the others.
    pub has_slow_node: bool,
}

pub const SMALL: Cluster = Cluster {
    nodes: 3,
    shards: 8,
    threads: 2,
    memory: None,
    full_disk: None,
    hurried: 0,
    free_disk: u64::MAX,
    has_slow_node: false,
};

type Pieces = BTreeMap<(ShardId, Piece), Bytes>;

/// By split and number.
type SplitPieces = BTreeMap<(usize, u64), Bytes>;

struct Collect {
    pieces: Arc<Mutex<Pieces>>,
    splits: Arc<Mutex<SplitPieces>>,
    /// Those of the earlier snapshot, whose own is the last.
    segments: Vec<Segment>,
    refuses: Option<Piece>,
    has_little_work: bool,
    pace: Pace,
    /// The pieces of the attempt that this one goes on from.
    resumed: Arc<Pieces>,
    numbered: Arc<Mutex<Option<Arc<Numbered>>>>,
}

impl Sink for Collect {
    async fn store(&self, shard: ShardId, piece: Piece, bytes: Bytes) -> Result<(), String> {
        assert!(self.pieces.lock().insert((shard, piece), bytes).is_none());
        if self.refuses == Some(piece) { Err("the disk is full".into()) } else { Ok(()) }
    }

    async fn store_split(&self, split: usize, number: u64, bytes: Bytes) -> Result<(), String> {
        assert!(self.splits.lock().insert((split, number), bytes).is_none());
        Ok(())
    }

    async fn earlier_piece(&self, shard: ShardId, piece: Piece) -> Option<Bytes> {
        self.segments.last()?.pieces.get(&(shard, piece)).cloned()
    }

    async fn segment_piece(&self, place: usize, shard: ShardId, piece: Piece) -> Option<Bytes> {
        self.segments[place].piece(shard, piece)
    }

    fn progress(&self, fraction: f64) {
        assert!((0.0..=1.0).contains(&fraction));
    }

    fn pace(&self) -> Pace {
        self.pace
    }

    fn end_ids(&self, numbered: Option<&Numbered>) {
        *self.numbered.lock() = numbered.cloned().map(Arc::new);
    }

    async fn numbered_piece(&self, shard: ShardId, piece: Piece) -> Option<Bytes> {
        self.resumed.get(&(shard, piece)).cloned()
    }

    fn has_little_work(&self) -> bool {
        self.has_little_work
    }
}

struct ScratchDisk {
    folder: Folder,
    free: u64,
    /// Saved work may first need it in a later attempt.
    _path: tempfile::TempDir,
}

impl Disk for ScratchDisk {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.folder.create(name)
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.folder.open(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.folder.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.folder.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.folder.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.folder.sync()
    }

    fn free_space(&self) -> Option<FreeSpace> {
        Some(FreeSpace { device: 0, bytes: self.free })
    }
}

/// All that one load has stored.
#[derive(Clone, Debug)]
pub struct Segment {
    pub pieces: Pieces,
    pub rows: u64,
    origin_pieces: Vec<u32>,
}

impl Segment {
    fn piece(&self, shard: ShardId, piece: Piece) -> Option<Bytes> {
        let blocks = self.pieces.get(&(shard, Piece::BLOCKS)).filter(|_| piece == Piece::TOPOLOGY);
        blocks.or(self.pieces.get(&(shard, piece))).cloned()
    }
}

#[derive(Debug)]
pub struct Snapshot {
    pub summary: Summary,
    /// As a reader finds them, without the origins.
    pub pieces: Pieces,
    /// Its own is the last.
    pub segments: Vec<Segment>,
    pub splits: SplitPieces,
    origins: Vec<OriginRecord>,
    /// How many of those were not read.
    pub inherited: usize,
    numbered: Option<Arc<Numbered>>,
    /// By rank, what the rounds of the topology have sent.
    pub bytes_sent: Vec<u64>,
}

impl Cluster {
    /// Also checks that all nodes report the same.
    pub async fn load(self, source: &Source) -> Result<Snapshot, Error> {
        self.load_like(source, None).await
    }

    /// A load that may keep the placement of an `earlier` snapshot.
    pub async fn load_like(self, source: &Source, earlier: Option<&Snapshot>) -> Result<Snapshot, Error> {
        // Only a node that builds a shard can read properties.
        let mut readers = Vec::from_iter(0..self.nodes);
        readers.retain(|&rank| source.fields().is_empty() || self.ranks().contains(&(rank as u32)));
        let splits_of =
            |rank| (0..source.split_count()).filter(|split| readers[split % readers.len()] == rank).collect();
        let dealt = |rank| (splits_of(rank), Saved::default());
        self.run(source, &Vec::from_iter((0..self.nodes).map(dealt)), earlier).await
    }

    /// One attempt at a load, in which each node has some splits and its saved work.
    pub async fn attempt(self, source: &Source, parts: &[(Vec<usize>, Saved)]) -> Result<Snapshot, Error> {
        self.run(source, parts, None).await
    }

    /// One that goes on from the ids that an `earlier` attempt has stored. The shards are built by these `ranks`.
    pub async fn resume(
        self,
        source: &Source,
        parts: &[(Vec<usize>, Saved)],
        ranks: &[u32],
        earlier: &Snapshot,
    ) -> Result<Snapshot, Error> {
        self.run_on(source, parts, ranks, None, Some(earlier)).await
    }

    pub fn ranks(self) -> Vec<u32> {
        (0..self.shards).map(|shard| shard * self.nodes as u32 / self.shards).collect()
    }

    pub async fn run(
        self,
        source: &Source,
        parts: &[(Vec<usize>, Saved)],
        earlier: Option<&Snapshot>,
    ) -> Result<Snapshot, Error> {
        self.run_on(source, parts, &self.ranks(), earlier, None).await
    }

    async fn run_on(
        self,
        source: &Source,
        parts: &[(Vec<usize>, Saved)],
        ranks: &[u32],
        earlier: Option<&Snapshot>,
        resumed: Option<&Snapshot>,
    ) -> Result<Snapshot, Error> {
        let resumed_pieces = Arc::new(resumed.map(|it| it.pieces.clone()).unwrap_or_default());
        let numbered = Arc::<Mutex<Option<_>>>::default();
        let id_piece = if source.has_text_ids() { Piece::IDS } else { Piece::KEYS };
        let stored =
            earlier.iter().flat_map(|earlier| &earlier.pieces).filter(|((_, piece), _)| *piece == id_piece);
        let segments = earlier.map_or(Vec::new(), |earlier| earlier.segments.clone());
        let runs = earlier.iter().flat_map(|it| &it.origins).filter_map(OriginRecord::run);
        let own_origins = source.origins_like(&Vec::from_iter(runs));
        let inheritance = earlier
            .filter(|it| it.shards().count() == self.shards as usize)
            .and_then(|it| it.lend(source, &own_origins));
        let skipped = inheritance.iter().flat_map(Inheritance::origins);
        let skipped = Vec::from_iter(skipped.map(|&(origin, _)| own_origins[origin as usize].splits.clone()));
        // Only here may a node lack a shard in which to store self-loops.
        let tracked = if self.nodes <= self.shards as usize { &own_origins[..] } else { &[] };
        let origins = Arc::new(Origins::new(tracked, inheritance));
        let id_bytes = stored.map(|(_, bytes)| bytes.len() as u64).max().unwrap_or(0);
        let record = earlier.and_then(|earlier| earlier.summary.placement.clone());
        let earlier = record.map(|record| Earlier { record, id_bytes });
        let folder = tempfile::tempdir().unwrap();
        let pieces = Arc::<Mutex<Pieces>>::default();
        let split_pieces = Arc::<Mutex<SplitPieces>>::default();
        let scratch = Scratch::new(Arc::new(ScratchDisk {
            folder: Folder::open(folder.path()).unwrap(),
            free: self.free_disk,
            _path: folder,
        }));
        let others = phantom_transport::loopback(self.nodes).await;
        let exchanges = phantom_transport::loopback(self.nodes).await;
        let nodes = exchanges.iter().cloned().zip(others).map(|(exchange, other)| {
            let refuses = self.full_disk.filter(|&(rank, _)| rank == exchange.rank()).map(|(_, piece)| piece);
            let rows = if self.has_slow_node && exchange.rank() == 0 { 1 } else { 100 };
            let has_little_work = exchange.rank() < self.hurried;
            let (mut splits, saved) = parts[exchange.rank()].clone();
            splits.retain(|split| !skipped.iter().any(|splits| splits.contains(split)));
            let is_shared =
                |split: &usize| parts.iter().filter(|(splits, _)| splits.contains(split)).count() > 1;
            let part = Load {
                source: Arc::new(source.clone()).share(&splits),
                shared_splits: splits.iter().copied().filter(is_shared).collect(),
                splits,
                earlier: earlier.clone(),
                numbered: resumed.and_then(|it| it.numbered.clone()),
                origins: origins.clone(),
                saved,
                may_read: true,
                address: format!("node{}:1", exchange.rank()).into(),
                backups: vec![Some((exchange.rank() + 1) % self.nodes); self.shards as usize],
                ranks: ranks.to_vec(),
                exchange,
                workers: if self.threads == 0 { Workers::inline() } else { Workers::new(self.threads) },
                input: Default::default(),
                memory: self.memory,
                scratch: scratch.clone(),
            };
            let sink = Collect {
                pieces: Arc::clone(&pieces),
                splits: split_pieces.clone(),
                segments: segments.clone(),
                refuses,
                has_little_work,
                pace: Pace { rows, time: Duration::from_secs(60) },
                resumed: resumed_pieces.clone(),
                numbered: Arc::clone(&numbered),
            };
            let (hand_over, table) = futures::channel::oneshot::channel::<VertexTable>();
            let store_properties =
                async { table.await.map_err(|_| Error::malformed())?.store(|| other).await };
            let both = futures::future::join(load_topology(part, sink, hand_over), store_properties);
            async {
                let (summary, stored) = both.await;
                summary.and_then(|summary| Ok(stored?.unwrap().add_to(summary)))
            }
        });
        let mut outcomes = futures::future::join_all(nodes).await;
        outcomes.dedup();
        assert_eq!(outcomes.len(), 1, "{outcomes:?}");
        let summary = outcomes.remove(0)?;
        let mut pieces = std::mem::take(&mut *pieces.lock());
        let records = source.record_origins(&own_origins, &summary.tallies, origins.inheritance.as_ref());
        let inherited = origins.inheritance.iter().flat_map(|it| &it.segments);
        let mut segments = Vec::from_iter(inherited.map(|segment| segments[segment.place].clone()));
        segments.push(Segment {
            pieces: pieces.clone(),
            rows: records.iter().map(OriginRecord::own_rows).sum(),
            origin_pieces: summary.shards.iter().map(|shard| shard.origin_pieces as u32).collect(),
        });
        pieces.retain(|&(_, piece), _| piece < Piece::origins(0));
        let splits = std::mem::take(&mut *split_pieces.lock());
        let mut snapshot = Snapshot {
            origins: records,
            inherited: skipped.len(),
            segments,
            summary,
            pieces,
            splits,
            numbered: numbered.lock().take(),
            bytes_sent: exchanges.iter().map(|it| it.stats().bytes_sent).collect(),
        };
        if snapshot.segments.len() > 1 {
            Vec::from_iter(snapshot.shards()).into_iter().for_each(|shard| snapshot.merge(shard, source));
        }
        Ok(snapshot)
    }
}

impl Snapshot {
    /// What a load of `source` can inherit from it.
    fn lend(&self, source: &Source, origins: &[Origin]) -> Option<Inheritance> {
        let offered =
            self.segments.iter().map(|it| OfferedSegment { rows: it.rows, origin_pieces: &it.origin_pieces });
        let segments = source.choose_segments(origins, &self.origins, &Vec::from_iter(offered));
        (!segments.is_empty()).then(|| Inheritance {
            segments,
            edited_segments: self.segments.len() - 1,
            vertices: self.summary.shards.iter().map(|shard| shard.vertices).collect(),
            id_bytes: 0,
            was_hurried: self.summary.was_hurried,
        })
    }

    /// One shard's edits to the segments that it inherits.
    pub fn edits(&self, shard: ShardId) -> Edits {
        let (own, inherited) = self.segments.split_last().unwrap();
        Edits::decode(&own.pieces[&(shard, Piece::EDITS)], inherited.len()).unwrap()
    }

    /// Gives a shard the pieces of all its segments together.
    fn merge(&mut self, shard: ShardId, source: &Source) {
        let Edits(mut edits) = self.edits(shard);
        edits.push(Vec::new());
        let shards = self.summary.shards.len();
        let piece = |segment: usize, piece| self.segments[segment].piece(shard, piece).unwrap();
        let mut merged = vec![(Piece::TOPOLOGY, piece(edits.len() - 1, Piece::MERGED).to_vec())];
        let fields = source.edge_fields();
        if !fields.is_empty() {
            let blocks =
                |it: usize| SegmentBlocks::new(piece(it, Piece::TOPOLOGY), shards, &edits[it]).unwrap();
            let rows = |it: usize| {
                let index = RowIndex::decode(&piece(it, Piece::ROW_INDEX)).unwrap();
                let stored = |chunk| piece(it, Piece::row_starts(chunk, fields.len()));
                let starts = |chunk| decode_starts(&stored(chunk), index.rows_of(chunk)).unwrap();
                SegmentRows { starts: (0..index.chunks().len()).map(starts).collect(), index }
            };
            let (blocks, rows): (Vec<_>, Vec<_>) = (0..edits.len()).map(|it| (blocks(it), rows(it))).unzip();
            let rows = MergedRows::new(shard, &blocks, &rows, &Workers::inline()).unwrap();
            merged.push((Piece::ROW_INDEX, rows.index().encode()));
            for chunk in 0..rows.index().chunks().len() {
                merged.push((Piece::row_starts(chunk, fields.len()), encode_starts(rows.starts(chunk))));
                for (number, field) in fields.iter().enumerate() {
                    let name = |chunk| Piece::edge_column(chunk, number, fields.len());
                    let decode = |it: &SourceChunk| {
                        decode_edge_column(&piece(it.segment, name(it.chunk)), field.kind, it.rows).unwrap()
                    };
                    let column = rows.gather(
                        chunk,
                        field.kind,
                        &Vec::from_iter(rows.sources(chunk).iter().map(decode)),
                    );
                    merged.push((name(chunk), encode_plain_edge_column(&column)));
                }
            }
        }
        self.pieces.extend(merged.into_iter().map(|(piece, bytes)| ((shard, piece), bytes.into())));
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        (0..self.summary.shards.len() as u32).map(ShardId)
    }

    pub fn keys(&self, shard: ShardId) -> Vec<i64> {
        decode_keys(&self.pieces[&(shard, Piece::KEYS)]).unwrap()
    }

    /// By shard.
    pub fn placement(&self) -> Vec<Vec<i64>> {
        self.shards().map(|shard| self.keys(shard)).collect()
    }

    /// Whether every vertex is in the shard that its key hashes to, in order of degree.
    pub fn is_placed_by_hash(&self, vertices: &[i64], edges: &[(i64, i64)]) -> bool {
        let by_hash = build_shards(vertices, edges, self.summary.shards.len() as u32);
        by_hash.into_iter().map(|(keys, _)| keys).eq(self.placement())
    }

    /// Compares, byte for byte, with the shards that one machine builds for the same placement.
    pub fn assert_is(&self, vertices: &[i64], edges: &[(i64, i64)]) {
        let ends = edges.iter().flat_map(|&(source, target)| [source, target]);
        let all = BTreeSet::from_iter(ends.chain(vertices.iter().copied()));
        let mut placed = self.placement().concat();
        placed.sort_unstable();
        assert!(all.into_iter().eq(placed), "each vertex is in one shard");
        for (shard, (keys, topology)) in self.shards().zip(link_shards(self.placement(), edges)) {
            let summary = self.summary.shards[shard.index()];
            let stored = Topology::decode(self.pieces[&(shard, Piece::TOPOLOGY)].clone()).unwrap();
            let loops = stored.omitted_loops().len() as u64;
            // Only the links of rows may be self-loops, and those are then packed among the others.
            let links = |topology: &Topology| {
                let mut links = Vec::new();
                for other in self.shards() {
                    topology.links(other, |here, there, way| links.push((other, here, there, way)));
                }
                links
            };
            let is_same = match loops {
                0 => stored.bytes() == topology.bytes(),
                _ => summary.row_pieces > 0 && links(&stored) == links(&topology),
            };
            assert!(is_same, "shard {shard} differs");
            assert_eq!(
                summary.links - loops,
                self.shards().map(|other| topology.link_count(other) as u64).sum::<u64>()
            );
            let sizes = (0..summary.pieces).map(|piece| self.pieces[&(shard, Piece(piece))].len() as u64);
            assert_eq!((summary.vertices as usize, summary.bytes), (keys.len(), sizes.sum()));
        }
        let mut distinct: Vec<_> = edges.iter().filter(|(source, target)| source != target).collect();
        let proper = distinct.len();
        distinct.sort_unstable();
        distinct.dedup();
        let Summary { edges: kept, repeated_edges, self_loops, .. } = self.summary;
        let expected = [distinct.len(), proper - distinct.len(), edges.len() - proper];
        assert_eq!([kept, repeated_edges, self_loops], expected.map(|count| count as u64));
    }
}

/// Writes CSV tables, each in several files, and plans their load. `vertices` is a header and rows.
pub fn csv(folder: &Path, edges: &[String], vertices: Option<(&str, &[String])>) -> Source {
    let table = |name: &str, header: &str, rows: &[String]| {
        let path = folder.join(name);
        std::fs::create_dir(&path).unwrap();
        for file in 0..5 {
            let rows = rows[file * rows.len() / 5..(file + 1) * rows.len() / 5].join("\n");
            std::fs::write(path.join(format!("{file}.csv")), format!("{header}\n{rows}\n")).unwrap();
        }
        path.display().to_string()
    };
    let vertices = vertices.map(|(header, rows)| table("vertices", header, rows));
    Source::Files(
        Input {
            edges: vec![table("edges", "src,dst", edges)],
            vertices: Vec::from_iter(vertices),
            ..Input::default()
        }
        .plan()
        .unwrap(),
    )
}
