//! Values that an algorithm reads from the vertices' columns, and the form in which it is given them.

use super::numbers::Numbers;
use super::purpose::Purpose;
use super::totals::Function;

/// An expression that an algorithm wants evaluated for each vertex, or for each edge.
#[derive(Clone, Debug, PartialEq)]
pub struct Measure {
    /// The expression, in SQL.
    pub text: String,
    /// Whether it reads the two ends of an edge, as `self.x` and `other.x`. Otherwise it names a vertex's columns plainly.
    pub is_of_edges: bool,
    /// What is wanted of it.
    pub purpose: Purpose,
    /// If it goes over the stored rows of the edges, how. It may then also read edge columns, `src` and `dst`.
    pub rows: Option<OverRows>,
}

/// How a [`Measure`] is aggregated over the stored rows at each vertex. A vertex's record is then the [words](Function::words) of each function.
#[derive(Clone, Debug, PartialEq)]
pub struct OverRows {
    /// In which roles a vertex has its rows, each of which is whether it is their source. There are one or both.
    pub roles: Vec<bool>,
    /// Whether each neighbour counts once, however many of its rows pass. Edge columns cannot be read then.
    pub by_neighbour: bool,
    /// A SQL boolean over edge columns, which a row must pass.
    pub filter: Option<String>,
    /// What is computed of it.
    pub functions: Vec<Function>,
}

impl OverRows {
    /// For how many vertices of its peers a node keeps records and totals at a time, if it holds the rows of so many edges.
    pub fn far_ends_at_once(edges: u64) -> u64 {
        (edges / 8).max(1 << 12)
    }
}

impl Measure {
    /// The most parts of an expression that may read one end of an edge, apart from each other.
    pub const MOST_TERMS: usize = 32;

    /// The most words that one of those takes.
    const WIDEST_TERM: usize = 2;

    /// The most measures that are aggregated in one reading of the stored rows. Each has its own totals and records meanwhile.
    pub const MOST_IN_A_SWEEP: usize = 4;

    /// An expression over one row's own columns, `src` and `dst`, as its source sees it.
    pub fn of_a_row(text: &str, purpose: Purpose) -> Self {
        let rows = OverRows { roles: vec![true], by_neighbour: false, filter: None, functions: Vec::new() };
        Self { text: text.to_owned(), is_of_edges: true, purpose, rows: Some(rows) }
    }

    /// The most words that the records of some measures' [parts](Self::parts) take for one vertex, while rows are read.
    pub fn most_words_of_parts(measures: &[Self]) -> usize {
        let terms = |part: &Self| ["self", "other", "src", "dst"].map(|end| part.text.matches(end).count());
        let width = |part: &Self| match part.purpose {
            Purpose::Condition | Purpose::Weight => 1,
            _ => Self::WIDEST_TERM,
        };
        let words = |part: &Self| width(part) * terms(part).iter().sum::<usize>().min(2 * Self::MOST_TERMS);
        Self::parts(measures).iter().map(words).map(|words| words + words.min(2)).sum()
    }

    /// The expressions that one job's measures come down to. Over rows, those are each measure in each of its roles, and then any filter.
    pub fn parts(measures: &[Self]) -> Vec<Self> {
        let mut parts = Vec::new();
        let mut filter = None;
        for measure in measures {
            let Some(rows) = &measure.rows else {
                parts.push(measure.clone());
                continue;
            };
            let in_role = |role| OverRows { roles: vec![role], filter: None, ..rows.clone() };
            let value = |&role| Self { rows: (!rows.by_neighbour).then(|| in_role(role)), ..measure.clone() };
            parts.extend(rows.roles.iter().map(value));
            filter = rows.filter.as_deref();
        }
        parts.extend(filter.map(|text| Self::of_a_row(text, Purpose::Condition)));
        parts
    }

    /// The most words that its records take for one vertex. It is found without parsing the expression.
    pub fn most_words(&self) -> usize {
        if let Some(rows) = &self.rows {
            return Function::words_of(&rows.functions);
        }
        let terms = ["self", "other"].map(|end| self.text.matches(end).take(Self::MOST_TERMS).count());
        match (self.purpose, terms) {
            (Purpose::Key | Purpose::Label, _) => Measured::NO_KEY.len(),
            (_, [own, other]) if self.is_of_edges && own > 0 && other > 0 => {
                2 + Self::WIDEST_TERM * (own + other)
            }
            (purpose, _) => purpose.term_words(),
        }
    }
}

/// One end of an edge, as seen from the vertex whose edges are aggregated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// That vertex. A measure of vertices has only this end.
    Own,
    /// Its neighbour.
    Other,
}

impl End {
    /// In the order of their numbers.
    pub const BOTH: [Self; 2] = [Self::Own, Self::Other];
}

/// What a [`Measure`] needs of the vertices of one shard: a *record* of a few words for each, as either [`End`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Measured {
    /// Says how to read the records, to whoever made them.
    pub types: Vec<u8>,
    /// The type of the measure's values.
    pub numbers: Numbers,
    /// The words of a record, by end. There are none for an end that the measure does not read.
    pub widths: [usize; 2],
    /// The records in index order, by end.
    pub words: [Vec<u64>; 2],
}

impl Measured {
    /// The record of a [key](Purpose::Key) that is NULL.
    pub const NO_KEY: [u64; 2] = [0, 0];

    /// The record of the vertex at an index.
    #[inline]
    pub fn record(&self, end: End, index: usize) -> &[u64] {
        let width = self.widths[end as usize];
        &self.words[end as usize][index * width..][..width]
    }

    /// One end's records at some indices, one after the other.
    pub fn pick(&self, end: End, indices: &[u32]) -> Vec<u64> {
        fn of_width<const WIDTH: usize>(words: &[u64], indices: &[u32]) -> Vec<u64> {
            let (records, _) = words.as_chunks::<WIDTH>();
            Vec::from_iter(indices.iter().map(|&index| records[index as usize])).into_flattened()
        }
        match self.widths[end as usize] {
            0 => Vec::new(),
            1 => of_width::<1>(&self.words[end as usize], indices),
            2 => of_width::<2>(&self.words[end as usize], indices),
            _ => Vec::from_iter(indices.iter().map(|&index| self.record(end, index as usize))).concat(),
        }
    }

    /// The records at some indices.
    pub fn select(&self, indices: &[u32]) -> Self {
        let words = End::BOTH.map(|end| self.pick(end, indices));
        Self { types: self.types.clone(), numbers: self.numbers, widths: self.widths, words }
    }

    /// Appends the form in which it is sent, and a checkpoint keeps it, which only the same build reads.
    pub fn put(&self, out: &mut Vec<u8>) {
        out.extend([self.widths[0], self.widths[1], self.types.len()].map(|count| count as u8));
        out.extend(self.numbers.to_bytes());
        out.extend(&self.types);
        self.words.iter().for_each(|words| out.extend_from_slice(bytemuck::cast_slice(words)));
    }

    /// The inverse of [`put`](Self::put), for a shard of so many vertices.
    pub fn take(bytes: &mut &[u8], vertices: usize) -> Option<Self> {
        let [own, other, types] = <[u8; 3]>::try_from(bytes.split_off(..3)?).ok()?.map(usize::from);
        let numbers = Numbers::from_bytes(bytes.split_off(..3)?.try_into().ok()?)?;
        let types = bytes.split_off(..types)?.to_vec();
        let mut words = |width: usize| {
            bytes.split_off(..width * vertices * size_of::<u64>()).map(bytemuck::pod_collect_to_vec)
        };
        Some(Self { types, numbers, widths: [own, other], words: [words(own)?, words(other)?] })
    }
}
