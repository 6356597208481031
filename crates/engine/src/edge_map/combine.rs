//! Merging on the way: in a grid, a relay sends one value for all that its row has for one vertex.
//!
//! Lines are named by position, so each destination first tells its relays which of their rows' lines end at
//! the same vertex. A superstep then takes several rounds. In each, a relay collects its row's values for a few
//! destinations, and passes on those of the round before, so it never holds more than a small part of them.

use std::ops::Range;

use parking_lot::Mutex;
use phantom_layout::{Entry, Layout, Packed, PeerSlots};
use phantom_transport::{Broken, Exchange};

use super::lines::{Lines, Scratch};
use crate::bits::ones;
use crate::graph::Tally;
use crate::relays::{Duty, Relays};
use crate::superstep::{Channel, Traffic};
use crate::update::{Greatest, Sums, Update};
use crate::wire::Batch;

/// About how much a relay collects in one round.
const ROUND_BYTES: usize = 4 << 20;

/// The tag of a batch on its way from a relay. On the way to one, it is the destination plus one.
const MERGED: usize = 0;

/// About the most memory that relaying so many lines takes, for updates of `width` bytes.
pub fn relay_bytes(lines: u64, width: usize) -> u64 {
    let totals = lines * width as u64;
    lines * 2 * size_of::<u32>() as u64 + totals.min(2 * ROUND_BYTES as u64 + totals / 8)
}

type Joins = Sums<u32, 1>;

impl Relays {
    /// Takes two barriers. Only one kind of routing has such relays.
    pub async fn agree(layout: &Layout, channel: &mut Channel) -> Result<Option<Self>, Broken> {
        let (exchange, rank) = (channel.direct(), layout.numbering.rank());
        let Some(rows) = exchange.combining_rows() else { return Ok(None) };
        let row_of: Vec<_> =
            rows.iter().enumerate().flat_map(|(i, row)| row.clone().map(move |_| i)).collect();
        let relay: Vec<_> = (0..row_of.len()).map(|to| exchange.relay(rank, to)).collect();
        let own = rows[row_of[rank]].clone();
        let duties = (0..relay.len()).filter(|&to| relay[to] == rank);
        let duties = duties.map(|to| Duty { to, joins: vec![Vec::new(); own.len()], merged: 0 }).collect();

        let (merged, duties) = (Mutex::new(vec![Vec::new(); rows.len()]), Mutex::new(duties));
        let telling = Telling { layout, exchange: &exchange, rows: &rows, own, merged, duties };
        channel.exchange::<Tally>(&telling, &[]).await?;
        let (merged, duties) = (telling.merged.into_inner(), telling.duties.into_inner());
        let most = channel.reduce(&[Greatest(duties.iter().map(|duty| duty.merged as u64).sum())]).await?;

        let (arriving, mut first) = (&layout.sides[1].peers, 0);
        let link = |(row, owners): (&Range<usize>, &Vec<u32>)| {
            let mirrors = arriving[row.start].mirrors.start..arriving[row.end - 1].mirrors.end;
            first += owners.len();
            PeerSlots { mirrors, mirrored: first - owners.len()..first, phantoms: first..first }
        };
        let links = rows.iter().zip(&merged).map(link).collect();
        let owners = merged.iter().flatten().map(|&owner| Entry::new(owner as usize, false));
        let terminals = Packed::collect(first, layout.numbering.masters(), owners);
        Ok(Some(Self { exchange, rows, row_of, relay, links, terminals, duties, most: most[0].0 as usize }))
    }

    /// Stands in for one exchange of `lines`.
    pub(super) async fn carry<U: Update>(
        &self,
        lines: &Lines<'_, U>,
        channel: &mut Channel,
        tally: &[Tally],
    ) -> Result<Vec<Tally>, Broken> {
        // With two or more, both hops are at work at once.
        let rounds = (self.most * size_of::<U>()).div_ceil(ROUND_BYTES).max(2).min(self.rows.len());
        // Each row begins with the next one, so that no row hears from all others at once.
        let (own, rows) = (self.row_of[self.exchange.rank()], self.rows.len());
        let round_of = |to: usize| (self.row_of[to] + rows - own) % rows * rounds / rows;
        let mut leaving = Vec::new();
        for number in 0.. {
            let tasks = (0..lines.tasks()).filter(|&task| round_of(lines.peer(task)) == number).collect();
            let due = self.duties.iter().filter(|duty| round_of(duty.to) == number);
            let coming = due.map(|duty| (duty, Mutex::new(Totals::new(duty.merged)))).collect();
            let round = Round { relays: self, lines, tasks, coming, leaving };
            if number == rounds {
                return channel.exchange(&round, tally).await;
            }
            channel.exchange::<Tally>(&round, &[]).await?;
            leaving = round.coming;
        }
        unreachable!("the last round returns")
    }
}

/// Each destination tells its relays how their rows' lines merge.
struct Telling<'a> {
    layout: &'a Layout,
    exchange: &'a Exchange,
    rows: &'a [Range<usize>],
    own: Range<usize>,
    /// By row: the owners at which its merged lines end.
    merged: Mutex<Vec<Vec<u32>>>,
    duties: Mutex<Vec<Duty>>,
}

impl Traffic for Telling<'_> {
    type Scratch = (Batch<Joins>, Vec<u32>);

    fn tasks(&self) -> usize {
        self.rows.len()
    }

    fn heavy(&self) -> bool {
        true
    }

    fn produce(&self, row: usize, (batch, joins): &mut Self::Scratch, _: &Exchange) {
        let (side, origins) = (&self.layout.sides[1], self.rows[row].clone());
        let (links, owner) = (&side.peers[origins.clone()], |terminal| side.terminals.get(terminal).number());
        joins.resize(self.layout.numbering.masters(), u32::MAX);
        let mut merged = Vec::new();
        for owner in (links[0].mirrored.start..links[links.len() - 1].phantoms.end).map(owner) {
            if joins[owner] == u32::MAX {
                joins[owner] = merged.len() as u32;
                merged.push(owner as u32);
            }
        }
        let relay = self.exchange.relay(origins.start, self.exchange.rank());
        for (origin, link) in links.iter().enumerate() {
            // A line to a read copy stands for one sender, so it stays as it is.
            let copies =
                link.mirrors.clone().map(|copy| (merged.len() + copy - links[0].mirrors.start) as u32);
            let join = |terminal| joins[owner(terminal)];
            let lines = link.mirrored.clone().map(join).chain(copies).chain(link.phantoms.clone().map(join));
            batch.clear(origin);
            lines.enumerate().for_each(|(line, join)| batch.add(line, Sums([join]), relay, self.exchange));
            batch.send(relay, self.exchange);
        }
        merged.iter().for_each(|&owner| joins[owner as usize] = u32::MAX);
        self.merged.lock()[row] = merged;
    }

    fn consume(&self, from: usize, bytes: &[u8], (batch, _): &mut Self::Scratch, _: bool) {
        batch.decode(bytes);
        assert!(batch.tag < self.own.len(), "a relay is told of its own row");
        let mut duties = self.duties.lock();
        let duty = duties.iter_mut().find(|duty| duty.to == from).expect("this node is its relay");
        let (joins, first) = (&mut duty.joins[batch.tag], batch.lines[0] as usize);
        joins.resize(joins.len().max(first + batch.values.len()), 0);
        for (join, &Sums([merged])) in joins[first..].iter_mut().zip(&batch.values) {
            (*join, duty.merged) = (merged, duty.merged.max(merged as usize + 1));
        }
    }
}

/// What a row has sent so far on the merged lines to one destination.
struct Totals<U> {
    values: Vec<U>,
    present: Vec<u64>,
}

impl<U: Update> Totals<U> {
    fn new(lines: usize) -> Self {
        Self { values: vec![U::NOTHING; lines], present: vec![0; lines.div_ceil(64)] }
    }
}

struct Round<'a, U: Update> {
    relays: &'a Relays,
    lines: &'a Lines<'a, U>,
    /// Those of `lines` that are for this round's destinations.
    tasks: Vec<usize>,
    coming: Vec<(&'a Duty, Mutex<Totals<U>>)>,
    leaving: Vec<(&'a Duty, Mutex<Totals<U>>)>,
}

impl<U: Update> Traffic for Round<'_, U> {
    type Scratch = Scratch<U>;

    fn tasks(&self) -> usize {
        self.leaving.len() + self.tasks.len()
    }

    fn heavy(&self) -> bool {
        self.lines.heavy()
    }

    fn produce(&self, task: usize, scratch: &mut Scratch<U>, _: &Exchange) {
        let Relays { exchange, relay, .. } = self.relays;
        let Some((duty, totals)) = self.leaving.get(task) else {
            let task = self.tasks[task - self.leaving.len()];
            let to = self.lines.peer(task);
            return self.lines.produce_for(task, relay[to], to + 1, scratch, exchange);
        };
        let Totals { values, present } = std::mem::replace(&mut *totals.lock(), Totals::new(0));
        scratch.batch.clear(MERGED);
        for line in present.iter().enumerate().flat_map(|(word, &bits)| ones(word * 64, bits)) {
            scratch.batch.add(line, values[line].pack(), duty.to, exchange);
        }
        scratch.batch.send(duty.to, exchange);
    }

    fn consume(&self, from: usize, bytes: &[u8], Scratch { batch, .. }: &mut Scratch<U>, alone: bool) {
        let Relays { rows, row_of, links, terminals, .. } = self.relays;
        batch.decode(bytes);
        if batch.tag == MERGED {
            return self.lines.absorb(batch, &links[row_of[from]], terminals, alone);
        }
        let due = self.coming.iter().find(|(duty, _)| duty.to + 1 == batch.tag);
        let (duty, totals) = due.expect("a row takes its destinations in one order");
        let (joins, Totals { values, present }) =
            (&duty.joins[from - rows[row_of[from]].start], &mut *totals.lock());
        for (&line, &value) in batch.lines.iter().zip(&batch.values) {
            let merged = joins[line as usize] as usize;
            values[merged] = values[merged].merge(U::unpack(value));
            present[merged / 64] |= 1 << (merged % 64);
        }
    }
}
