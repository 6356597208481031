//! Tells the hash shards of the ends of this node's edges, and of how many edges each has here.
//!
//! Ids travel whole, unless the shards have nearly all of them already and a `lookup` by prefix is shorter.

mod lookup;

use std::ops::Range;

use phantom_bsp::{Frame, FrameReader, Greatest, Outbox, Result, Turns};

use self::lookup::Lookup;
use crate::edges::Edges;
use crate::ghosts::{Ghosts, Registered};
use crate::ids::{IdList, KeyOrder};
use crate::loader::{Loader, Rounds};
use crate::vertices::VertexTables;

/// Registers the ghosts of `edges` with their hash shards, which add them to `vertices` and count their edges. The sections
/// that are located already are left out.
///
/// Returns an exchange for each section, by the vertices' ordinals. Every node has as many, though its last may be empty.
pub async fn register_sections(
    loader: &Loader,
    rounds: &mut Rounds,
    edges: &Edges,
    vertices: &VertexTables<'_>,
) -> Result<Vec<Ghosts>> {
    let shards = &loader.shards;
    let registration = Registration {
        loader,
        edges,
        sections: edges.located_sections()..edges.sections.len(),
        vertices,
        registered: Registered::new(loader),
    };
    let lookup = Lookup::if_it_pays(&registration, rounds).await?;
    if let Some(lookup) = &lookup {
        lookup.run(rounds).await?;
    }

    let send = |task: usize, outbox: &Outbox| {
        let (section, shard) = registration.list_of(task);
        let answers = lookup.as_ref().map(|lookup| lookup.take_answers(section, shard)).transpose()?;
        edges.for_ghosts(section, shard, |first, lists| {
            let header = (section, first, registration.is_ordered(section));
            let frame = match lookup.as_ref().zip(answers.as_ref().and_then(|answers| answers.get(&first))) {
                Some((lookup, answer)) => {
                    lookup.correct(Frame::new((shard, header, true)), section, lists, answer)?
                }
                None => Frame::new((shard, header, false)).encoded(|out| out.extend(lists)),
            };
            outbox.send(shards.rank_of(shard), &frame)
        })
    };
    let receive = |from: usize, message: &mut FrameReader| {
        let local = shards.recipient(message)?;
        let ((section, first, is_ordered), was_looked_up): (_, bool) = message.value()?;
        let list = Registered::list(loader, section, from, local);
        let ordinals = match lookup.as_ref().filter(|_| was_looked_up) {
            Some(lookup) => lookup.complete(local, list, first, message)?,
            None => {
                let ids = read_ids(loader, is_ordered, message)?;
                let mut counts = read_counts(message)?;
                vertices.add_ends(local, &ids, &mut counts)?;
                counts
            }
        };
        registration.registered.put(list, first, &ordinals)
    };
    // Ids that were looked up need no lock.
    let turns = Turns::default();
    let receive = |from: usize, message: &mut FrameReader| match lookup {
        Some(_) => receive(from, message),
        None => turns.consume(from, message, receive),
    };
    let own_sections = Greatest(edges.sections.len() as u64);
    let Greatest(sections) = rounds.exchange(registration.lists(), own_sections, send, receive).await?;
    lookup.into_iter().for_each(Lookup::finish);

    let ghosts = |number: usize| {
        let section = edges.sections.get(number).filter(|_| registration.sections.contains(&number));
        let counts = section.map_or_else(|| vec![0; shards.count()], |it| it.ghosts.clone());
        registration.registered.exchange(number, counts)
    };
    Ok((0..sections as usize).map(ghosts).collect())
}

struct Registration<'a> {
    loader: &'a Loader,
    edges: &'a Edges,
    sections: Range<usize>,
    vertices: &'a VertexTables<'a>,
    registered: Registered,
}

impl Registration<'_> {
    /// How many lists of ghosts this node has.
    fn lists(&self) -> usize {
        self.sections.len() * self.loader.shards.count()
    }

    /// The section and the shard of the list that a task sends.
    fn list_of(&self, task: usize) -> (usize, usize) {
        let shards = &self.loader.shards;
        (self.sections.start + task / shards.count(), shards.spread_over_nodes(task % shards.count()))
    }

    /// Whether a section's ids are written by a [`KeyOrder`].
    fn is_ordered(&self, section: usize) -> bool {
        self.edges.is_sorted(section) && !self.loader.source.has_text_ids()
    }
}

fn read_ids(loader: &Loader, is_ordered: bool, frame: &mut FrameReader) -> Result<IdList> {
    match is_ordered {
        true => Ok(IdList { hash_keys: KeyOrder::read(frame)?, strings: None }),
        false => IdList::read(loader, frame),
    }
}

fn read_counts(frame: &mut FrameReader) -> Result<Vec<u32>> {
    let mut counts = Vec::new();
    frame.skewed(&mut counts).map(|()| counts)
}
