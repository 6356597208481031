//! A superstep whose updates cannot be merged: each vertex sees every neighbour's value.

use parking_lot::Mutex;
use phantom_layout::Layout;
use phantom_transport::{Broken, Exchange};

use crate::edge_map::Direction;
use crate::graph::Graph;
use crate::plan::{Span, Stretch};
use crate::state::{Boxes, VertexSet, Wave};
use crate::superstep::Traffic;
use crate::update::Update;
use crate::vertex::Vertex;
use crate::wire::Batch;

/// Owners whose arrivals are kept together.
const BLOCK: usize = 4096;

impl Graph {
    /// Runs a superstep in which each of the `targets` is shown what its neighbours [sent](Wave::send), one
    /// value for each edge, in no order. With [`Direction::Both`], a pair of opposite edges gives two.
    ///
    /// Read copies still save messages, but merging mirrors cannot, and their edges' values wait in memory for
    /// the barrier.
    pub async fn gather<U: Update>(
        &mut self,
        direction: Direction,
        wave: &Wave<U>,
        targets: &VertexSet,
        visit: impl Fn(Vertex, &mut [U]) + Sync,
    ) -> Result<(), Broken> {
        if self.begin().await.is_some() {
            return Ok(());
        }
        let (layout, boxes, tally) = (self.layout.clone(), &*wave.0, self.tally(0));
        let sides = || direction.flows().iter().map(|flow| flow.side);
        let traffic = Unmerged {
            layout: &layout,
            boxes,
            tasks: sides()
                .flat_map(|side| self.plan.spans[side].iter().map(move |span| (side, span)))
                .collect(),
            arrivals: (0..self.owners().div_ceil(BLOCK)).map(|_| Mutex::default()).collect(),
        };
        let tally = self.channel.exchange(&traffic, &tally).await?;
        let arrivals = self.workers.map(traffic.arrivals, |block| {
            let mut block = block.into_inner();
            block.sort_unstable_by_key(|&(owner, _)| owner);
            block
        });

        // The values are frozen in a private copy, so that nothing `visit` does can race with reading them.
        // SAFETY: the graph is borrowed exclusively, and the traffic has ended.
        let sent: Vec<Option<U::Wire>> =
            (unsafe { boxes.outbox.share() }[..layout.proxies()].iter().enumerate())
                .map(|(slot, value)| boxes.sending.contains(slot).then(|| value.get()))
                .collect();
        boxes.sending.clear_from(0);
        self.fold(targets, Vec::new, |values, v| {
            let block = &arrivals[v.owner / BLOCK];
            let mine = &block[block.partition_point(|&(owner, _)| (owner as usize) < v.owner)..];
            let far =
                mine.iter().take_while(|&&(owner, _)| owner as usize == v.owner).map(|&(_, value)| value);
            let near = sides().flat_map(|side| layout.sides[1 - side].neighbours.row(v.owner));
            values.clear();
            values.extend(far.chain(near.filter_map(|slot| sent[slot.number()])).map(U::unpack));
            visit(v, values);
        });
        self.end(tally[0]);
        Ok(())
    }
}

type Arrivals<U> = Vec<(u32, <U as Update>::Wire)>;

struct Unmerged<'a, U: Update> {
    layout: &'a Layout,
    boxes: &'a Boxes<U>,
    tasks: Vec<(usize, &'a Span)>,
    arrivals: Vec<Mutex<Arrivals<U>>>,
}

impl<U: Update> Traffic for Unmerged<'_, U> {
    type Scratch = Batch<U>;

    fn tasks(&self) -> usize {
        self.tasks.len()
    }

    fn heavy(&self) -> bool {
        true
    }

    fn produce(&self, task: usize, batch: &mut Batch<U>, exchange: &Exchange) {
        let (tag, Span { peer, mirrors, terminals }) = self.tasks[task];
        let (side, link) = (&self.layout.sides[tag], &self.layout.sides[tag].peers[*peer]);
        let members = (mirrors.rows.clone()).flat_map(|mirror| {
            side.members.row_in(mirror, mirrors).map(move |m| (mirror - link.mirrors.start, m))
        });
        let terminals =
            terminals.clone().map(|t| (t - link.mirrored.start + link.mirrors.len(), side.terminals.get(t)));
        // SAFETY: arrivals write only mirrors' outboxes, and these are owners'.
        let outbox = unsafe { self.boxes.outbox.share() };
        batch.clear(tag);
        for (line, owner) in
            members.chain(terminals).filter(|(_, owner)| self.boxes.sending.contains(owner.number()))
        {
            batch.add(line, outbox[owner.number()].get(), *peer, exchange);
        }
        batch.send(*peer, exchange);
    }

    fn consume(&self, from: usize, bytes: &[u8], batch: &mut Batch<U>, _: bool) {
        batch.decode(bytes);
        let side = &self.layout.sides[1 - batch.tag];
        // SAFETY: a read copy gets at most one value a superstep, and is read only after the barrier.
        let (outbox, mut sending) = (unsafe { self.boxes.outbox.share() }, self.boxes.sending.appender());
        for stretch in Stretch::split(&batch.lines, &side.peers[from]) {
            for position in stretch.positions.clone() {
                let (end, value) = (stretch.end(batch.lines[position]), batch.values[position]);
                if stretch.mirrors {
                    outbox[side.mirror_proxies().start + end].set(value);
                    sending.insert(side.mirror_proxies().start + end);
                } else {
                    let owner = side.terminals.get(end).number();
                    self.arrivals[owner / BLOCK].lock().push((owner as u32, value));
                }
            }
        }
    }
}
