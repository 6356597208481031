//! Readers ask groups for the keys of their ids, and are answered once the ids have been sorted.

use std::ops::Range;

use parking_lot::Mutex;
use phantom_io::tables::{Chunk, Ids};
use twox_hash::XxHash3_64;

use crate::Sink;
use crate::error::Result;
use crate::groups::Groups;
use crate::interner::Names;
use crate::loader::{Loader, Share};
use crate::rounds::{Output, Pieces, Round, Rounds, Tasks};
use crate::source::{Feed, Place, Table};
use crate::stash::Stash;
use crate::wire::{Fields, Frame};

/// How many questions one task answers, give or take a message.
const BUNDLE: usize = 1 << 16;

pub struct Gathered {
    /// By slot, the distinct ids of this node's groups.
    pub groups: Vec<Names>,
    pub asked: Asked,
    /// The chunks of edges that this node read.
    pub edges: Vec<Place>,
}

/// Questions, in lists of about [`BUNDLE`] ids each.
pub struct Asked {
    stash: Stash,
    ids: Mutex<usize>,
}

pub async fn gather(loader: &Loader, rounds: &mut Rounds<impl Sink>, positions: &Stash) -> Result<Gathered> {
    let round = Ask {
        loader,
        feed: Feed::new(loader, Table::Both),
        positions,
        groups: loader.owned.iter().map(|_| Mutex::default()).collect(),
        asked: Asked { stash: loader.stash(Share::Edges), ids: Mutex::new(0) },
        edges: Mutex::default(),
    };
    rounds.run(&round).await?;
    let groups = round.groups.into_iter().map(Mutex::into_inner).collect();
    Ok(Gathered { groups, asked: round.asked, edges: round.edges.into_inner() })
}

/// `keys` is by slot and ordinal.
pub async fn answer(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    asked: Asked,
    keys: &[Vec<i64>],
    answers: &Stash,
) -> Result<()> {
    let tasks = Tasks::new(asked.ids.into_inner() / BUNDLE + 1);
    rounds.run(&Answer { tasks, asked: asked.stash, keys, answers }).await?;
    loader.charge(keys.iter().map(|keys| size_of_val(&keys[..])).sum(), 0)
}

struct Ask<'a> {
    loader: &'a Loader,
    feed: Feed<'a>,
    positions: &'a Stash,
    groups: Vec<Mutex<Names>>,
    asked: Asked,
    edges: Mutex<Vec<Place>>,
}

impl Round for Ask<'_> {
    const PROGRESS: Range<f64> = 0.0..0.15;

    fn produce(&self, out: &Output) -> Result<Option<f64>> {
        let loader = self.loader;
        let Some((place, chunk)) = self.feed.next()? else { return Ok(None) };
        let mut distinct = Names::default();
        let ordinals: Vec<_> = match chunk {
            Chunk::Vertices { ids: Ids::Text(ids), .. } => ids.iter().map(|id| distinct.add(id)).collect(),
            Chunk::Edges { src: Ids::Text(sources), dst: Ids::Text(targets) } => {
                self.edges.lock().push(place);
                sources.iter().chain(targets.iter()).map(|id| distinct.add(id)).collect()
            }
            _ => return Err(loader.source.changed(place.split)),
        };

        let ids = distinct.strings;
        let numbers: Vec<_> =
            ids.iter().map(|id| loader.home_of(XxHash3_64::oneshot(id) as i64) as u32).collect();
        let groups = Groups::new(loader.shards(), &numbers, 0u32..);
        let mut positions = vec![0u32; ids.len()];
        groups.all().iter().zip(0..).for_each(|(&ordinal, position)| positions[ordinal as usize] = position);
        let positions = ordinals.iter().map(|&ordinal| positions[ordinal as usize]);
        self.positions.put(place.name(), &Frame::default().numbers(positions).0)?;

        for group in (0..loader.shards()).map(|turn| loader.in_turn(turn)) {
            let ids = groups.get(group).iter().map(|&ordinal| ids.get(ordinal as usize));
            if ids.len() > 0 {
                out.send(
                    loader.owner(group),
                    &Frame::new((group, place.name(), groups.start(group))).strings(ids),
                )?;
            }
        }
        Ok(Some(self.feed.progress()))
    }

    fn consume(&self, from: usize, message: &mut Fields, _: &Pieces) -> Result<()> {
        let (group, chunk, start): (usize, u64, usize) = message.value()?;
        let (slot, ids) = (self.loader.slot(group)?, message.strings()?);
        let mut group = self.groups[slot].lock();
        let before = group.memory();
        let ordinals: Vec<_> = ids.iter().map(|id| group.add(id)).collect();
        self.loader.charge(before, group.memory())?;
        drop(group);

        let list = {
            let mut asked = self.asked.ids.lock();
            *asked += ids.len();
            *asked / BUNDLE
        };
        self.asked
            .stash
            .put(list as u64, &Frame::new((from, slot, chunk, start)).numbers(ordinals.into_iter()).0)
    }
}

struct Answer<'a> {
    tasks: Tasks,
    asked: Stash,
    keys: &'a [Vec<i64>],
    answers: &'a Stash,
}

impl Round for Answer<'_> {
    const PROGRESS: Range<f64> = 0.18..0.2;

    fn produce(&self, out: &Output) -> Result<Option<f64>> {
        self.tasks.next(|list| {
            self.asked.take(list as u64, |question| {
                let (from, slot, chunk, start): (usize, usize, u64, usize) = question.value()?;
                let mut keys = question.numbers()?;
                keys.iter_mut().for_each(|ordinal| *ordinal = self.keys[slot][*ordinal as usize]);
                out.send(from, &Frame::new((chunk, start)).numbers(keys.into_iter()))
            })
        })
    }

    fn consume(&self, _: usize, message: &mut Fields, _: &Pieces) -> Result<()> {
        self.answers.put(message.value()?, message.0)
    }
}
