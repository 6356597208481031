//! What a layout will hold, before it is built: predicted for a power-law graph, or bounded for a graph of any shape.

use crate::census::Census;
use crate::limits::{Limits, TooLarge};
use crate::rule::Mirroring;

/// A prediction of one node's layout.
#[derive(Clone, Copy, Debug)]
pub struct Estimate {
    /// What it will hold.
    pub census: Census,
    /// The most memory that building it takes, the shards that it reads included.
    pub build_peak: u64,
}

impl Estimate {
    /// Whether the predicted node can number its proxies and terminals. It speaks of an average node, so a layout
    /// that passes narrowly may still be refused.
    pub fn check(&self) -> Result<(), TooLarge> {
        let census = &self.census;
        let limits = Limits::REAL;
        limits.check(census.vertices as usize, TooLarge::Masters)?;
        limits.check_proxies(census.vertices as usize, census.mirrors as usize)?;
        // A read copy has its terminal on the leaving side of a peer, a merging mirror on the arriving side, and a
        // phantom on both.
        let most_mirrored = census.read_copies.max(census.mirrors - census.read_copies);
        limits.check_terminals(most_mirrored.saturating_add(census.phantoms) as usize)
    }

    /// The same, if each mirror also holds a record of so many bytes.
    pub fn with_records(mut self, record: u64) -> Self {
        self.census.bytes += self.census.mirrors * record;
        self.build_peak = self.build_peak.max(self.census.bytes + self.census.vertices * record);
        self
    }

    fn max(self, other: Self) -> Self {
        Self {
            census: self.census.combine(other.census, u64::max),
            build_peak: self.build_peak.max(other.build_peak),
        }
    }
}

/// Predicts one node's layout of a graph whose stored form takes `bytes`.
pub fn estimate_stored(
    vertices: u64,
    edges: u64,
    bytes: u64,
    nodes: usize,
    mirroring: Mirroring,
    by_community: bool,
) -> Estimate {
    let mut layout = estimate(vertices, edges, nodes, mirroring);
    if by_community {
        // Edges within a node take the most while they are laid out, and all of its edges may be such.
        let share = |count: u64| count / nodes.max(1) as u64;
        let alone = estimate(share(vertices), share(edges), 1, mirroring);
        layout.build_peak = layout.build_peak.max(alone.build_peak);
    }
    if mirroring == Mirroring::FullRecords {
        // A pair of vertices is stored twice, in about 2.5 bytes. The rest is properties.
        layout = layout.with_records(bytes.saturating_sub(5 * edges) / vertices.max(1));
    }
    layout
}

/// Predicts one node's layout of a power-law graph from its counts alone.
pub fn estimate(vertices: u64, edges: u64, nodes: usize, mode: Mirroring) -> Estimate {
    let nodes = nodes.max(1) as f64;
    let held = edges as f64 / nodes;
    let cut = held * (1.0 - 1.0 / nodes);

    // Message slots for each cut edge depend on how many edges a vertex has to each peer. The curves are fitted to
    // the counts in `journal/mirror-rule.md`.
    let density = edges as f64 / vertices.max(1) as f64 / nodes;
    let slots = |rate: f64| cut / (1.0 + rate * density.powf(0.6));
    let (mirrors, phantoms) = match mode {
        Mirroring::None => (0.0, cut),
        Mirroring::Full | Mirroring::FullRecords => (slots(2.4), 0.0),
        Mirroring::Partial => {
            let share = (0.4 * density.powf(0.3)).min(0.7);
            (slots(4.2) * share, slots(4.2) * (1.0 - share))
        }
    };
    let vertices = vertices as f64;
    Counts { vertices, nodes, masters: vertices / nodes, held, mirrors, phantoms }.sized(mode, Packing::Usual)
}

/// The most that any one node has of a graph.
#[derive(Clone, Copy, Debug)]
pub struct Fullest {
    /// Its masters.
    pub vertices: u64,
    /// The edges that leave those masters, and those that arrive at them.
    pub edge_ends: u64,
}

/// Chance makes some counts a little larger than their share, such as that of the edges that are cut.
const CHANCE: f64 = 1.04;

/// Bounds the layout of the `fullest` node, whatever the graph's degrees and keys are.
pub fn estimate_at_most(
    vertices: u64,
    edges: u64,
    nodes: usize,
    mode: Mirroring,
    fullest: Fullest,
) -> Estimate {
    let nodes = nodes.max(1) as f64;
    let vertices = vertices as f64;
    let masters = (fullest.vertices as f64).min(vertices);
    let ends = fullest.edge_ends.min(2 * edges) as f64 * CHANCE;
    // What the node has beyond an even share may all be on one side, as the edges of a hub are.
    let side = (ends - edges as f64 / nodes).max(ends / 2.0).min(edges as f64);
    let is_cut = ((1.0 - 1.0 / nodes) * CHANCE).min(1.0);
    let cut = ends / 2.0 * is_cut;
    // Except among phantoms alone, each slot to a peer has a vertex of its own, here or there.
    let remote = vertices * is_cut;
    let distinct = (nodes - 1.0) * masters + remote;
    let counts = Counts { vertices, nodes, masters, held: ends / 2.0, mirrors: 0.0, phantoms: 0.0 };
    let with = |mirrors, phantoms| Counts { mirrors, phantoms, ..counts }.sized(mode, Packing::Worst);
    let (layout, slots) = match mode {
        Mirroring::None => (with(0.0, side * is_cut), side * is_cut),
        Mirroring::Full | Mirroring::FullRecords => {
            (with((side * is_cut).min(remote), 0.0), (side * is_cut).min(remote.max(distinct - remote)))
        }
        Mirroring::Partial => {
            // A mirror serves two edges at least, and all of a cut's mirrors may be on the fuller node.
            let slots = cut.min(distinct);
            (with(cut.min(2.0 * remote), 0.0).max(with((cut - slots).min(remote), slots)), slots)
        }
    };
    let census = Census { edges: side as u64, slots: slots.ceil() as u64, ..layout.census };
    Estimate { census, ..layout }
}

/// The most memory that it takes to build a layout whose census is known.
pub fn build_peak_of(census: &Census, vertices: u64, nodes: usize, fullest: Fullest) -> u64 {
    let counts = Counts {
        vertices: vertices as f64,
        nodes: nodes.max(1) as f64,
        masters: census.vertices as f64,
        held: fullest.edge_ends as f64 / 2.0,
        mirrors: census.mirrors as f64,
        phantoms: census.phantoms.max(census.slots.saturating_sub(census.mirrors)) as f64,
    };
    counts.build_peak(census.bytes as f64) as u64
}

/// What decides the size of one node's layout.
#[derive(Clone, Copy)]
struct Counts {
    /// Of the whole graph.
    vertices: f64,
    nodes: f64,
    masters: f64,
    /// Half of the ends of edges at those masters.
    held: f64,
    mirrors: f64,
    phantoms: f64,
}

/// How well a layout's lists and keys compress.
#[derive(Clone, Copy, PartialEq)]
enum Packing {
    /// As in a power-law graph with small keys.
    Usual,
    /// Not at all.
    Worst,
}

/// The bytes of an entry that points at one of `limit` things.
fn width(limit: f64) -> f64 {
    (2.0 * limit).max(2.0).log2() / 8.0
}

impl Counts {
    fn cut(self) -> f64 {
        self.held * (1.0 - 1.0 / self.nodes)
    }

    /// The cut edges that have a mirror.
    fn members(self) -> f64 {
        (self.cut() - self.phantoms).max(0.0)
    }

    fn sized(self, mode: Mirroring, packing: Packing) -> Estimate {
        let Self { masters, held, mirrors, phantoms, .. } = self;
        // Longer rows save bytes by their smaller gaps. This is fitted, in `journal/compressed-layout.md`.
        let lists = |entries: f64, rows: f64, limit: f64| {
            let saved = (1.4 * (entries / rows.max(1.0)).max(1.0).log2() - 2.3).max(0.0) / 8.0;
            entries
                * if packing == Packing::Usual { width(limit) - saved } else { width(limit) + 0.25 }.max(0.5)
        };
        // A terminal is listed twice, by its number and by its master. A mirror has an offset here, and a terminal at
        // the peer. A master has a key, a degree and four offsets. Each edge that is no phantom has two entries.
        let (of_terminal, of_master) = if packing == Packing::Usual { (0.85, 12.0) } else { (1.1, 20.0) };
        let terminal = of_terminal * width(masters) + width(mirrors / 2.0 + phantoms);
        let mirror_bytes = mirrors * (1.5 + terminal);
        let members = self.members();
        let attached = lists(2.0 * (held - self.cut()) + members, 2.0 * masters, masters + mirrors)
            + lists(members, mirrors, masters);
        let bytes = masters * of_master + attached + phantoms * 2.0 * terminal + mirror_bytes;
        let census = Census {
            row_ends: 0,
            vertices: masters as u64,
            edges: held as u64,
            edge_ends: 2 * held as u64,
            hubs: masters.min(2.0 * held / 256.0) as u64,
            mirrors: mirrors as u64,
            read_copies: if mode == Mirroring::Partial { (mirrors / 2.0) as u64 } else { 0 },
            phantoms: phantoms as u64,
            slots: (mirrors + phantoms) as u64,
            bytes: bytes as u64,
            mirror_bytes: mirror_bytes as u64,
        };
        Estimate { census, build_peak: self.build_peak(bytes) as u64 }
    }

    /// The most memory that it takes to build a layout of so many bytes.
    fn build_peak(self, bytes: f64) -> f64 {
        let Self { vertices, nodes, masters, held, mirrors, phantoms } = self;
        // While the topologies are held, so are keys and degrees, the members' links and the terminals. Beside those are
        // either the counters and the phantoms of two cuts, or the pairs of one shard, of which a node has at least eight.
        let stored_link = (width(vertices) - 0.5).max(1.0);
        let slots = self.members() * stored_link + (mirrors + 2.0 * phantoms) * width(masters);
        let cuts = if nodes > 1.0 { 2.0 * (masters * 16.0 + phantoms / (nodes - 1.0) * 32.0) } else { 0.0 };
        let pairs = (2.0 * held - self.cut()) * 8.0 / (32.0 / nodes).max(8.0);
        let covering = 2.0 * held * stored_link + masters * 16.0 + slots + cuts.max(pairs);
        // The rows replace the topologies as they are sorted, and a side's terminals are sorted all at once.
        let assembling = bytes * 1.1 + (masters * 8.0 + pairs).max((mirrors / 2.0 + phantoms) * 8.0);
        // Each thread's buffers, and the ends of huge pages, are what count in a small layout.
        let scratch = (held * 4.0).min(16e6);
        covering.max(assembling) + scratch
    }
}
