//! What a layout holds: counted once it is built, or predicted from the size of the graph.

use serde::{Deserialize, Serialize};

use crate::keys::Keys;
use crate::layout::Layout;
use crate::limits::{Limits, TooLarge};
use crate::rule::Mirroring;
use crate::side::Side;

/// What one node's layout holds. Summed over the nodes, each thing is counted once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// Masters.
    pub vertices: u64,
    /// Edges that leave those masters.
    pub edges: u64,
    /// Those of the masters that are [hubs](Self::is_hub).
    pub hubs: u64,
    /// Copies of remote vertices.
    pub mirrors: u64,
    /// Those of the mirrors that copy an edge's source; the rest merge updates for its destination.
    pub read_copies: u64,
    /// Edges that leave with no mirror at either end.
    pub phantoms: u64,
    /// The message slots of whichever side has more, be their ends here mirrors or terminals.
    pub slots: u64,
    /// The layout's memory.
    pub bytes: u64,
    /// The part of `bytes` that exists only because of mirrors, at both of their ends.
    pub mirror_bytes: u64,
}

impl Census {
    /// Whether a vertex with so many neighbours is counted as a hub: whether they are more than a byte can count.
    #[inline]
    pub fn is_hub(degree: u32) -> bool {
        degree > u8::MAX.into()
    }

    /// Combines two censuses, count by count.
    pub fn combine(self, other: Self, both: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            vertices: both(self.vertices, other.vertices),
            edges: both(self.edges, other.edges),
            hubs: both(self.hubs, other.hubs),
            mirrors: both(self.mirrors, other.mirrors),
            read_copies: both(self.read_copies, other.read_copies),
            phantoms: both(self.phantoms, other.phantoms),
            slots: both(self.slots, other.slots),
            bytes: both(self.bytes, other.bytes),
            mirror_bytes: both(self.mirror_bytes, other.mirror_bytes),
        }
    }
}

impl Layout {
    /// Counts what this layout holds.
    pub fn census(&self) -> Census {
        let vertices = self.numbering.vertices();
        let mut bytes = self.keys.iter().map(Keys::size).sum::<usize>() + self.degrees.size();
        let mut mirror_bytes = 0;
        for side in &self.sides {
            bytes += side.neighbours.size()
                + side.terminals_of.size()
                + side.members.size()
                + side.terminals.size();
            let mirrored = side.peers.iter().map(|slots| slots.mirrored.len()).sum::<usize>();
            // A terminal is listed twice, by its number and by its master.
            let terminal_bytes =
                side.terminals.size() + side.terminals_of.size() - side.terminals_of.offsets_size();
            let mirrored_share = mirrored as f64 / side.terminal_count().max(1) as f64;
            if side.members.rows() + mirrored > 0 {
                mirror_bytes +=
                    side.members.offsets_size() + (terminal_bytes as f64 * mirrored_share) as usize;
            }
        }
        let degrees = self.degrees.undirected_in(0..self.numbering.masters());
        Census {
            vertices: vertices as u64,
            edges: self.degrees.edges(),
            hubs: degrees.filter(|&degree| Census::is_hub(degree)).count() as u64,
            mirrors: (self.proxies() - self.numbering.masters()) as u64,
            read_copies: self.sides[1].members.rows() as u64,
            phantoms: self.sides[0].peers.iter().map(|slots| slots.phantoms.len() as u64).sum(),
            slots: self.sides.iter().map(Side::slots).max().unwrap_or(0) as u64,
            bytes: bytes as u64,
            mirror_bytes: mirror_bytes as u64,
        }
    }
}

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
        let record = bytes.saturating_sub(5 * edges) / vertices.max(1);
        layout.census.bytes += layout.census.mirrors * record;
        layout.build_peak = layout.build_peak.max(layout.census.bytes + layout.census.vertices * record);
    }
    layout
}

/// Predicts one node's layout of a power-law graph from its counts alone.
pub fn estimate(vertices: u64, edges: u64, nodes: usize, mode: Mirroring) -> Estimate {
    let nodes = nodes.max(1) as f64;
    let masters = vertices as f64 / nodes;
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

    // The bytes of an entry that points at one of `limit` things, and what longer rows save of them by their smaller
    // gaps. These too are fitted, in `journal/compressed-layout.md`.
    let width = |limit: f64| (2.0 * limit).max(2.0).log2() / 8.0;
    let lists = |entries: f64, rows: f64, limit: f64| {
        let saved = (1.4 * (entries / rows.max(1.0)).max(1.0).log2() - 2.3).max(0.0) / 8.0;
        entries * (width(limit) - saved).max(0.5)
    };
    // A terminal is listed twice, by its number and by its master. A mirror has an offset here, and a terminal at
    // the peer. A master has a key, a degree and four offsets. Each edge that is no phantom has two entries.
    let terminal = 0.85 * width(masters) + width(mirrors / 2.0 + phantoms);
    let mirror_bytes = mirrors * (1.5 + terminal);
    let members = cut - phantoms;
    let attached = lists(2.0 * (held - cut) + members, 2.0 * masters, masters + mirrors)
        + lists(members, mirrors, masters);
    let bytes = masters * 12.0 + attached + phantoms * 2.0 * terminal + mirror_bytes;
    let census = Census {
        vertices: masters as u64,
        edges: held as u64,
        hubs: masters.min(2.0 * held / 256.0) as u64,
        mirrors: mirrors as u64,
        read_copies: if mode == Mirroring::Partial { (mirrors / 2.0) as u64 } else { 0 },
        phantoms: phantoms as u64,
        slots: (mirrors + phantoms) as u64,
        bytes: bytes as u64,
        mirror_bytes: mirror_bytes as u64,
    };
    // While the topologies are held, so are keys and degrees, the members' links and the terminals. Beside those are
    // either the counters and the phantoms of two cuts, or the pairs of one shard, of which a node has at least eight.
    let stored_link = (width(vertices as f64) - 0.5).max(1.0);
    let slots = members * stored_link + (mirrors + 2.0 * phantoms) * width(masters);
    let cuts = if nodes > 1.0 { 2.0 * (masters * 16.0 + phantoms / (nodes - 1.0) * 32.0) } else { 0.0 };
    let pairs = (2.0 * held - cut) * 8.0 / (32.0 / nodes).max(8.0);
    let covering = 2.0 * held * stored_link + masters * 16.0 + slots + cuts.max(pairs);
    // The rows replace the topologies as they are sorted, and a side's terminals are sorted all at once.
    let assembling = bytes * 1.1 + (masters * 8.0 + pairs).max((mirrors / 2.0 + phantoms) * 8.0);
    // Each thread's buffers, and the ends of huge pages, are what count in a small layout.
    let scratch = (held * 4.0).min(16e6);
    Estimate { census, build_peak: (covering.max(assembling) + scratch) as u64 }
}
