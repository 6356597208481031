//! The lengths of the cycles that a batch's searches close.

use phantom_engine::{Courier, Relay, Result, Vertex, VertexSet, Vertices};

use super::labels::{Label, common_stairs};
use super::search::{BACK, FORTH, Levels, Searcher, Sequel};

/// Lowers the lengths of the sources.
pub struct Lengths<'a> {
    /// Gets each pivot that may be that of some source's shortest cycle.
    pub closing: Option<&'a VertexSet>,
}

impl Sequel for Lengths<'_> {
    async fn run(
        &self,
        searcher: &Searcher<'_>,
        relay: &mut Relay<'_>,
        _: &Vertices,
        levels: &Levels,
    ) -> Result<()> {
        let Searcher { order, length, .. } = searcher;
        for (level, rows) in levels[FORTH].iter().zip(1..) {
            // A pivot is told the lengths of its own cycles, and `u8::MAX` for any other.
            let join = |v: Vertex, forth: &[Label], courier: &mut Courier<u8>| {
                for (back, total) in levels[BACK].iter().zip(rows + 1..=searcher.max_length) {
                    let is_wanted = total < length.get(v) + u8::from(self.closing.is_some());
                    let is_last_row = total == rows + 1;
                    for [forth, back] in
                        common_stairs(forth, if is_wanted || is_last_row { back.of(v) } else { &[] })
                    {
                        let tag = forth[0].tag;
                        if is_wanted && back.iter().any(|back| order.closes_at_vertex(back, forth)) {
                            length.set(v, total);
                            self.closing.inspect(|_| courier.send(tag.pivot(), u8::MAX));
                        }
                        if is_last_row
                            && total <= tag.length()
                            && back.iter().any(|it| order.closes_at_pivot(forth, it))
                        {
                            courier.send(tag.pivot(), total);
                        }
                    }
                }
            };
            let told = relay.pass_on(level, join).await?;
            let hear = |v: Vertex, lengths: &[u8]| {
                length.update(v, |known| lengths.iter().copied().fold(known, u8::min));
                self.closing.inspect(|closing| closing.insert(v));
            };
            relay.for_each(&told, hear);
        }
        Ok(())
    }
}
