//! A block: all edges between two shards, as a sorted and bit-packed sparse matrix.
//!
//! A *link* is one entry of the matrix: a pair of vertices with an edge in one direction or in both. A block is its
//! number of links and then groups of [`GROUP`] links. A block with no links has no bytes.
//!
//! A link has three fields: its direction, the step from the previous link's row, and its column. Within a row the
//! column is stored as a step too. Each group opens with two bytes that give the widths of the three fields, so the
//! dense rows of hubs take a few bits a link, and only sparse rows pay for a whole index. `cursor` reads them.

use phantom_runtime::varint;

use crate::graph::shard::INDEX_BITS;

/// How many links share one set of field widths.
pub(crate) const GROUP: usize = 32;

/// The bytes of the widest group, and eight more so that a 64-bit access at its last bit stays inside. Offsets
/// into the window are taken modulo 256 only so that the compiler can leave out the bounds checks.
pub(crate) const WINDOW: usize = 256 + 8;

/// The direction of the edges between two vertices, seen from the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum Way {
    /// From the first to the second.
    Out = 1,
    /// From the second to the first.
    In = 2,
    /// One edge each way.
    Both = 3,
}

impl Way {
    /// The same edges, seen from the other vertex.
    #[inline]
    pub fn reversed(self) -> Self {
        match self {
            Self::Out => Self::In,
            Self::In => Self::Out,
            Self::Both => Self::Both,
        }
    }

    /// Whether an edge leaves the first vertex.
    #[inline]
    pub fn has_out(self) -> bool {
        self as u8 & 1 != 0
    }

    /// Whether an edge enters the first vertex.
    #[inline]
    pub fn has_in(self) -> bool {
        self as u8 & 2 != 0
    }

    #[inline]
    pub(crate) fn from_bits(bits: u64) -> Self {
        match bits {
            1 => Self::Out,
            2 => Self::In,
            _ => Self::Both,
        }
    }
}

/// A linked pair, as one word that sorts by row and then by column.
///
/// The row is the index in the shard with the smaller number. Inside one shard it is the smaller index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Link(u64);

impl Link {
    /// A link whose `way` is seen from its row.
    #[inline]
    pub fn new(row: u32, column: u32, way: Way) -> Self {
        debug_assert!((row | column) >> INDEX_BITS == 0);
        Self(u64::from(row) << 32 | u64::from(column) << 2 | way as u64)
    }

    /// The index of the first vertex.
    #[inline]
    pub fn row(self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// The index of the second vertex.
    #[inline]
    pub fn column(self) -> u32 {
        self.0 as u32 >> 2
    }

    /// The direction, seen from the row.
    #[inline]
    pub fn way(self) -> Way {
        Way::from_bits(self.0 & 3)
    }

    /// Merges the links in `sorted` that join the same pair, keeping the directions of all of them. Returns how
    /// many directed edges remain, apart from the self-loops of a block that `is_within_shard`.
    pub fn collapse(sorted: &mut Vec<Self>, is_within_shard: bool) -> u64 {
        sorted.dedup_by(|next, kept| {
            let same = next.0 >> 2 == kept.0 >> 2;
            kept.0 |= if same { next.0 } else { 0 };
            same
        });
        let is_loop = |link: &Self| is_within_shard & (link.row() == link.column());
        sorted.iter().map(|link| u64::from(!is_loop(link)) + u64::from(link.0 & 3 == 3)).sum()
    }
}

/// Packs links that are sorted and [collapsed](Link::collapse).
pub fn pack_block(links: &[Link]) -> Vec<u8> {
    if links.is_empty() {
        return Vec::new();
    }
    let mut out = Vec::with_capacity(links.len() * 3);
    varint::put(&mut out, links.len() as u64);
    pack_groups(&mut out, Link::default(), links);
    out.shrink_to_fit();
    out
}

/// Packs a block whose links come some at a time.
#[derive(Default)]
pub(crate) struct BlockPacker {
    groups: Vec<u8>,
    /// The last link in those.
    previous: Link,
    /// Too few for a group.
    waiting: Vec<Link>,
    links: u64,
}

impl BlockPacker {
    pub fn add(&mut self, links: &[Link]) {
        self.links += links.len() as u64;
        self.waiting.extend_from_slice(links);
        let whole = self.waiting.len() / GROUP * GROUP;
        self.previous = pack_groups(&mut self.groups, self.previous, &self.waiting[..whole]);
        self.waiting.drain(..whole);
    }

    /// What [`pack_block`] makes of all the links.
    pub fn finish(mut self) -> Vec<u8> {
        pack_groups(&mut self.groups, self.previous, &self.waiting);
        let mut count = Vec::new();
        if self.links > 0 {
            varint::put(&mut count, self.links);
        }
        [count, self.groups].concat()
    }
}

/// Appends the groups of links that follow a `previous` one, and returns the last link.
fn pack_groups(out: &mut Vec<u8>, mut previous: Link, links: &[Link]) -> Link {
    for group in links.chunks(GROUP) {
        let mut fields = [[0; 3]; GROUP];
        // The bitwise OR of each field over the group, whose highest bit gives that field's width.
        let mut union = [0; 3];
        for (fields, &link) in fields.iter_mut().zip(group) {
            debug_assert!(previous < link);
            let step = link.row() - previous.row();
            let column = link.column() - if step == 0 { previous.column() } else { 0 };
            *fields = [link.way() as u32 - 1, step, column];
            union = std::array::from_fn(|field| union[field] | fields[field]);
            previous = link;
        }
        let [way_bits, step_bits, column_bits] = union.map(|all| u32::BITS - all.leading_zeros());
        out.extend(((way_bits | step_bits << 2 | column_bits << 7) as u16).to_le_bytes());

        let width = (way_bits + step_bits + column_bits) as usize;
        let mut window = [0; WINDOW];
        let mut bit = 0;
        // The bits of the current byte that earlier links have filled.
        let mut pending = 0;
        for &[way, step, column] in &fields[..group.len()] {
            let record = (u64::from(column) << step_bits | u64::from(step)) << way_bits | u64::from(way);
            pending |= record << (bit % 8);
            window[bit / 8 % 256..][..8].copy_from_slice(&pending.to_le_bytes());
            pending >>= (bit % 8 + width) & !7;
            bit += width;
        }
        out.extend_from_slice(&window[..bit.div_ceil(8)]);
    }
    previous
}
