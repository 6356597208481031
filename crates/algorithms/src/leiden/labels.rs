//! Labels that last from night to night. A community inherits the value of `start` that most of its vertices had, if it has more
//! of those than any other community.

use phantom_engine::{Address, Error, Field, Graph, Max, Merge, Min, Readings, Result, Sum, Vertex};
use phantom_format::jobs::Measured;

/// The column that a job starts from.
pub(super) struct Start(pub Readings);

impl Start {
    /// The label that a vertex had. Text names groups to begin from, and gives no label.
    fn of(&self, v: Vertex) -> Option<i64> {
        let [value, mark] = self.key(v);
        (mark == 1).then_some(value as i64)
    }

    fn key(&self, v: Vertex) -> [u64; 2] {
        [self.0.of(v)[0], self.0.of(v)[1]]
    }

    /// Gives each vertex one address for each value, or its own if it has none.
    pub async fn find_groups(&self, graph: &mut Graph, leader: &Field<Address>) -> Result<()> {
        let vertices = graph.vertices();
        let grouped = graph.filter(&vertices, |v| self.key(v) != Measured::NO_KEY);
        let first = graph.group(&grouped, |v| self.key(v)).await?;
        graph.vertex_map(&vertices, |v| {
            leader.set(v, if grouped.contains(v) { first.get(v) } else { v.address() })
        });
        Ok(())
    }

    /// Gives the leader of each community the best of the values that are offered to it, as an [`Offer`].
    async fn make_offers(
        &self,
        graph: &mut Graph,
        found: &Communities<'_>,
        taken: &Field<Offer>,
    ) -> Result<()> {
        let community = |v: Vertex| found.smallest.get(v).0;
        let members = graph.filter(&graph.vertices(), |v| self.of(v).is_some());
        // One vertex stands for all that have its value and its community.
        let delegate = graph.group(&members, |v| [self.key(v)[0], community(v) as u64]).await?;
        let count = graph.field();
        graph.send_to(&members, |v| (delegate.get(v), Sum(1u64)), &count).await?;
        let delegates = graph.filter(&members, |v| delegate.get(v) == v.address());
        drop(delegate);
        let claim = |v: Vertex, tie: i64| Min([!count.get(v).0, ordered(tie)]);

        let judge = graph.group(&delegates, |v| self.key(v)).await?;
        let [strongest, verdict] = [graph.field(), graph.field()];
        graph.vertex_map(&delegates, |v| strongest.set(v, Offer::NOTHING));
        graph.send_to(&delegates, |v| (judge.get(v), claim(v, community(v))), &strongest).await?;
        graph.read(&delegates, |v| judge.get(v), &strongest, &verdict).await?;
        let winners = graph.filter(&delegates, |v| verdict.get(v) == claim(v, community(v)));
        graph.send_to(&winners, |v| (found.leader.get(v), claim(v, self.key(v)[0] as i64)), taken).await
    }
}

/// The complement of a number of vertices, and then an [`ordered`] tie. So the least is the strongest.
type Offer = Min<[u64; 2]>;

/// A word that sorts as an integer does. It is its own inverse.
fn ordered(number: i64) -> u64 {
    (number ^ i64::MIN) as u64
}

/// For each vertex, one vertex that all of its community name, and the smallest key in that.
pub(super) struct Communities<'a> {
    pub leader: &'a Field<Address>,
    pub smallest: &'a Field<Min<i64>>,
}

/// Each vertex's label. Communities that inherit none are numbered in order, from above all values of the `start`.
pub(super) async fn label(
    graph: &mut Graph,
    found: Communities<'_>,
    start: Option<&Start>,
) -> Result<Field<i64>> {
    let vertices = graph.vertices();
    let leaders = graph.filter(&vertices, |v| found.leader.get(v) == v.address());
    let taken = graph.field();
    graph.vertex_map(&leaders, |v| taken.set(v, Offer::NOTHING));
    let mut first_free = 0;
    if let Some(start) = start {
        start.make_offers(graph, &found, &taken).await?;
        let value = |v: Vertex| start.of(v).map_or([Max(0); 2], |it| [Max(1), Max(ordered(it))]);
        if let [Max(1), Max(greatest)] = graph.reduce(&vertices, value).await? {
            first_free = i128::from(ordered(greatest as i64) as i64) + 1;
        }
    }
    let new = graph.filter(&leaders, |v| taken.get(v) == Offer::NOTHING);
    let number = graph.field();
    let count = graph.number(&new, |v| found.smallest.get(v).0, &number).await?;
    if first_free + i128::from(count) - 1 > i64::MAX.into() {
        return Err(Error::Failed(
            "`start` has values so large that no labels are left for new communities".into(),
        ));
    }
    let [of_leader, label] = [graph.field(), graph.field()];
    graph.vertex_map(&leaders, |v| of_leader.set(v, ordered(taken.get(v).0[1] as i64) as i64));
    graph.vertex_map(&new, |v| of_leader.set(v, (first_free + i128::from(number.get(v))) as i64));
    graph.read(&vertices, |v| found.leader.get(v), &of_leader, &label).await?;
    Ok(label)
}
