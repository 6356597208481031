//! Keeps the placement of an earlier snapshot, which is nothing but the ids of each of its shards, in order.
//!
//! Those ids are sent to their hash shards, where the vertices that still exist learn their old places. New vertices
//! [`vote`](super::vote). The same pass over the edges shows whether the placement is still about as good as when it was
//! searched for. Answers never depend on it, so whatever is missing or in doubt leads to a fresh search.

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, FrameReader, Outbox, Result};
use tracing::debug;

use super::record::{OldPlace, Weights};
use super::{HashedGraph, Placement, vote};
use crate::budget::Portion;
use crate::ids::IdList;
use crate::loader::{Loader, Rounds};
use crate::records::placement::{Earlier, NotKept, Record, WHOLE};
use crate::vertices::{VertexTables, Vertices};

/// If more than one vertex in so many is new, too few have neighbours to go by.
const MOST_NEW_ONE_IN: u64 = 4;

/// Against the last search: the least that may be left of the edges within shards, and the most that those between shards
/// may have grown. `journal/kept-placement.md` has what each costs in message slots.
const LEAST_INSIDE: f64 = 0.9;
const MOST_CUT: f64 = 1.05;
/// So small a share of the edges may be cut besides, which matters only where next to none were.
const NEGLIGIBLE_CUT: f64 = 0.005;
/// The most that the heaviest node may have gained.
const MOST_GROWTH: f64 = 1.05;

/// A search gains next to nothing in a graph with fewer linked vertices, so it is no reason to give up inherited segments.
const FEWEST_SEARCHED: usize = 1 << 14;

const IDS_AT_ONCE: usize = 1 << 16;

impl From<NotKept> for Error {
    fn from(reason: NotKept) -> Self {
        Self::Input(format!("{}{reason}", NotKept::PREFIX))
    }
}

/// The live rows of the segments that a load inherits, on all nodes.
#[derive(Default)]
pub struct InheritedRows {
    pub all: u64,
    /// How many lie within one shard.
    pub inside: u64,
    /// By shard, how many more ends of them it has than the degrees of its vertices count.
    pub repeats: Vec<u64>,
}

/// Whether a better placement of these vertices could repay reading the files of inherited segments.
pub fn is_worth_a_search(vertices: &Vertices) -> bool {
    vertices.linked.iter().sum::<usize>() >= FEWEST_SEARCHED
}

/// Both lists are by local shard, and then by ordinal until they are put [by rank](Self::by_rank).
#[derive(Default)]
pub struct OldPlaces {
    places: Vec<Vec<OldPlace>>,
    /// Whether an inherited row names the vertex.
    are_pinned: Vec<Vec<bool>>,
}

impl OldPlaces {
    /// Those of the linked vertices.
    pub fn by_rank(self, loader: &Loader, vertices: &Vertices) -> Self {
        let by_rank = |(local, (old_places, were_pinned)): (usize, (Vec<OldPlace>, Vec<bool>))| {
            let linked = vertices.linked[loader.shards.local()[local]];
            let mut places = vec![None; linked];
            let mut are_pinned = vec![false; linked];
            let all = vertices.local[local].ranks.iter().zip(old_places).zip(were_pinned);
            for ((&rank, place), is_pinned) in all.filter(|&((&rank, _), _)| (rank as usize) < linked) {
                places[rank as usize] = place;
                are_pinned[rank as usize] = is_pinned;
            }
            (places, are_pinned)
        };
        let shards = self.places.into_iter().zip(self.are_pinned).enumerate();
        let (places, are_pinned) = loader.workers.map(shards, by_rank).into_iter().unzip();
        Self { places, are_pinned }
    }

    /// Takes their turns from the pinned vertices. The others all get one if they are `few`, since they too may soon be pinned.
    pub fn give_turns(&mut self, few: bool) {
        for (place, &is_pinned) in self.places.iter_mut().flatten().zip(self.are_pinned.iter().flatten()) {
            place.iter_mut().for_each(|(.., has_turn)| *has_turn = !is_pinned && (*has_turn || few));
        }
    }

    /// The old shard and index of each vertex that is pinned.
    pub fn of_pinned(&self) -> impl Iterator<Item = impl Iterator<Item = Option<(u32, u32)>>> {
        self.places.iter().zip(&self.are_pinned).map(|(places, are_pinned)| {
            places
                .iter()
                .zip(are_pinned)
                .map(|(place, &it)| place.filter(|_| it).map(|(shard, index, _)| (shard, index)))
        })
    }
}

/// Finds where the vertices in `tables` were in the `earlier` snapshot. All nodes succeed, or none.
///
/// Inherited segments give old vertices `degrees`, by local shard and index. Those that have an edge are added to `tables`.
pub async fn recall(
    loader: &Loader,
    rounds: &mut Rounds,
    earlier: &Earlier,
    degrees: Option<&[Vec<u32>]>,
    tables: &VertexTables<'_>,
) -> Result<Result<OldPlaces, NotKept>> {
    let shards = &loader.shards;
    // Each is held as it is stored, and a few also as they are decoded.
    let copies = loader.local_shards() + 2 * loader.workers.threads().min(loader.local_shards());
    let has_room =
        earlier.id_bytes as usize * copies <= loader.budget.of_all([Portion::Edges, Portion::Blocks]);
    if rounds.sum([(!has_room).into()]).await? != [0] {
        return Ok(Err(NotKept::NoRoom));
    }
    let fetches =
        shards.local().iter().map(|&shard| loader.output.earlier_piece(shard, IdList::piece(loader)));
    let stored = Vec::from_iter(futures::future::join_all(fetches).await.into_iter().map(Mutex::new));

    let is_unreadable = Mutex::new(false);
    let send = |local: usize, outbox: &Outbox| {
        let shard = shards.local()[local];
        let linked = earlier.record.linked[shard] as usize;
        let stored = stored[local].lock().take();
        let Some(ids) =
            stored.and_then(|bytes| IdList::decode(loader, &bytes)).filter(|ids| ids.len() >= linked)
        else {
            *is_unreadable.lock() = true;
            return Ok(());
        };
        let degree = |index: u32| degrees.map_or(0, |degrees| degrees[local][index as usize]);
        let (pinned, free): (Vec<_>, Vec<_>) = (0..linked as u32).partition(|&index| degree(index) > 0);
        for some in pinned.chunks(IDS_AT_ONCE).chain(free.chunks(IDS_AT_ONCE)) {
            let is_pinned = degree(some[0]) > 0;
            let hash_shard = |&index: &u32| loader.hash_shard(ids.hash_keys[index as usize]) as u32;
            let hash_shards = Vec::from_iter(some.iter().map(hash_shard));
            let by_shard = Buckets::new(shards.count(), &hash_shards, some.iter().copied());
            shards.scatter(outbox, &by_shard, |frame, indices| {
                let frame = frame.value((shard as u32, is_pinned)).numbers(indices.iter().copied());
                let frame = ids.write(frame, indices.iter().map(|&index| index as usize));
                if is_pinned {
                    frame.skewed(&Vec::from_iter(indices.iter().map(|&it| degree(it))))
                } else {
                    frame
                }
            })?;
        }
        Ok(())
    };
    let found: Vec<Mutex<(Vec<OldPlace>, Vec<bool>)>> = loader.for_each_local();
    let receive = |_, message: &mut FrameReader| {
        let local = shards.recipient(message)?;
        let (shard, is_pinned): (u32, bool) = message.value()?;
        let indices = message.numbers()?;
        let ids = IdList::read(loader, message)?;
        let mut degrees = Vec::new();
        if is_pinned {
            message.skewed(&mut degrees)?;
        }
        if ids.len() != indices.len() || (is_pinned && ids.len() != degrees.len()) {
            return Err(Error::malformed());
        }
        let (places, are_pinned) = &mut *found[local].lock();
        let mut note = |row: usize, ordinal: u32| {
            let ordinal = ordinal as usize;
            if ordinal >= places.len() {
                places.resize(ordinal + 1, None);
                are_pinned.resize(ordinal + 1, false);
            }
            let has_turn = vote::has_turn(ids.hash_keys[row], earlier.record.age);
            places[ordinal] = Some((shard, indices[row] as u32, has_turn));
            are_pinned[ordinal] = is_pinned;
        };
        if !is_pinned {
            tables.find(local, &ids, note);
            return Ok(());
        }
        tables.add(local, &ids, |row, vertex| {
            vertex.add(degrees[row]);
            note(row, vertex.ordinal());
        })
    };
    rounds.exchange(loader.local_shards(), (), send, receive).await?;
    let (places, are_pinned) = found.into_iter().map(Mutex::into_inner).unzip();
    Ok(match rounds.sum([is_unreadable.into_inner().into()]).await? {
        [0] => Ok(OldPlaces { places, are_pinned }),
        _ => Err(NotKept::Unreadable),
    })
}

/// The earlier placement with the new vertices added, if it is still good. All nodes make the same choice.
pub async fn place(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    record: &Record,
    OldPlaces { places, .. }: &OldPlaces,
    inherited: Option<&InheritedRows>,
) -> Result<Result<Placement, NotKept>> {
    let vertices = &graph.vertices;
    let new = places.iter().flatten().filter(|place| place.is_none()).count() as u64;
    let [new, read] = rounds.sum([new, graph.edges.rows()]).await?;
    let linked = vertices.linked.iter().sum::<usize>() as u64;
    let is_judged = inherited.is_none() || is_worth_a_search(vertices);
    if is_judged && (linked == 0 || new * MOST_NEW_ONE_IN > linked) {
        return Ok(Err(NotKept::Unlike));
    }

    let (placement, mut inside) = vote::place(loader, rounds, graph, record, places).await?;
    if !is_judged {
        return Ok(Ok(placement));
    }
    let mut weights = Weights::of(loader, rounds, vertices, &placement).await?;
    if let Some(rows) = inherited {
        inside = (inside * read as f64 + rows.inside as f64) / (read + rows.all) as f64;
        weights = weights.with_ends(&rows.repeats);
    }
    let was_inside = f64::from(record.inside) / WHOLE;
    let shares = weights.shares();
    let growth = heaviest_node(loader, &shares) / heaviest_node(loader, &record.weights);
    debug!(new, inside, was_inside, growth, "the earlier placement is judged");
    if inside < LEAST_INSIDE * was_inside || 1.0 - inside > MOST_CUT * (1.0 - was_inside) + NEGLIGIBLE_CUT {
        return Ok(Err(NotKept::Decayed));
    }
    Ok(if growth > MOST_GROWTH { Err(NotKept::Uneven) } else { Ok(placement) })
}

fn heaviest_node(loader: &Loader, shares: &[u32]) -> f64 {
    let mut by_rank = vec![0.0; loader.nodes];
    for (shard, &share) in shares.iter().enumerate() {
        by_rank[loader.shards.rank_of(shard)] += f64::from(share);
    }
    by_rank.into_iter().fold(1.0, f64::max)
}
