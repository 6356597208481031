//! The lengths of the cycles that a batch's searches close.

use phantom_engine::{Courier, Relay, Result, Vertex, VertexSet};

use super::labels::common_stairs;
use super::search::{Found, Meeting, Sequel, Setting};

/// Lowers the lengths of the sources.
pub struct Lengths<'a> {
    /// Gets each pivot that may be that of some source's shortest cycle.
    pub closing: Option<&'a VertexSet>,
}

impl Sequel for Lengths<'_> {
    async fn run(&self, relay: &mut Relay<'_>, found: &Found<'_>) -> Result<()> {
        let Setting { order, length, max_length, .. } = &**found.searcher;
        // A pivot is told the lengths of its own cycles, and `u8::MAX` for any other.
        let join = |v: Vertex,
                    Meeting { forth, back, rows_back, total }: Meeting,
                    courier: &mut Courier<u8>| {
            let is_wanted = total < length.get(v) + u8::from(self.closing.is_some());
            let is_last_row = rows_back == 1;
            for [forth, back] in common_stairs(forth, if is_wanted || is_last_row { back.of(v) } else { &[] })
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
        };
        let hear = |v: Vertex, told: &[u8]| {
            length.update(v, |known| told.iter().copied().fold(known, u8::min));
            self.closing.inspect(|closing| closing.insert(v));
        };
        for rows in 1..*max_length {
            let told = found.meet(relay, rows, join).await?;
            relay.for_each(&told, hear);
        }
        Ok(())
    }
}
