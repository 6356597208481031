//! Registers ghosts by the prefixes of their ids.
//!
//! A hash shard knows nearly all ids already if there is a vertex table. Then it takes three
//! rounds, which send a quarter of the bytes for integers and a twentieth for UUIDs:
//!
//! 1. A node sends only the [prefixes](crate::ids::Shortener) of its ghosts.
//! 2. The shard says which of them it could not find, and what the digests of the others add up to in each *group*.
//! 3. The node sends the counts, with the whole ids of those and of any group whose sum is wrong.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use phantom_bsp::{Error, Frame, FrameReader, Gathered, Outbox, Result, SpillBuffer, Sums};
use phantom_runtime::prefetch;

use super::{Registration, read_counts, read_ids};
use crate::budget::Portion;
use crate::ghosts::{BYTES_A_MESSAGE, Registered};
use crate::ids::{IdList, PrefixIndex, Shortener, draw_secret};
use crate::loader::Rounds;

/// A sum costs half a bit for each ghost of its group, and is wrong about as often as one id in the group is not in the table.
const GHOSTS_A_GROUP: usize = 128;

/// A frame's first ghost has a number of no more than so many bits.
const FIRST_BITS: u32 = 28;

/// How many ghosts ahead of the one in hand have their vertices fetched from memory.
const LOOKAHEAD: usize = 16;

fn frame_name(list: u64, first: usize) -> u64 {
    list << FIRST_BITS | first as u64
}

/// Adds some ascending numbers of ghosts within their frame.
fn write_ghosts(frame: Frame, ghosts: &[u64]) -> Frame {
    if ghosts.is_empty() { frame.value(false) } else { frame.value(true).ascending(ghosts) }
}

fn read_ghosts(frame: &mut FrameReader) -> Result<Vec<usize>> {
    Ok(if frame.value()? { frame.ascending()?.map(|ghost| ghost as usize).collect() } else { Vec::new() })
}

/// What a shard has made of one frame of prefixes.
pub struct Answer {
    not_found: Vec<usize>,
    /// By group.
    sums: Vec<[u8; 8]>,
}

/// Both sides of a lookup by prefix on one node.
pub struct Lookup<'a> {
    registration: &'a Registration<'a>,
    shortener: Shortener,
    /// By local shard.
    indices: Vec<PrefixIndex>,
    /// By local shard and place, how many edges have been counted.
    degrees: Vec<Vec<AtomicU32>>,
    /// By frame, the places that were found for its ghosts.
    found: SpillBuffer,
    /// By section and shard, the answers to this node's frames.
    answers: SpillBuffer,
}

impl<'a> Lookup<'a> {
    /// Each id that the shards have costs as much to index as two lookups save.
    pub async fn if_it_pays(registration: &'a Registration<'a>, rounds: &mut Rounds) -> Result<Option<Self>> {
        let Registration { loader, edges, sections, vertices, .. } = registration;
        let own_ghosts = edges.sections[sections.clone()].iter().map(|it| it.in_order_of_hash).sum();
        let own_ids = vertices.sizes().iter().sum::<usize>();
        let lacks_room = !loader.budget.has_room_beside_vertices(own_ids * PrefixIndex::BYTES_AN_ID);
        let counts = Sums(vec![own_ids as u64, own_ghosts, lacks_room.into()]);
        let secret = Gathered(Vec::from_iter((loader.rank == 0).then(draw_secret)));
        let (Sums(counts), Gathered(secret)) = rounds.reduce((counts, secret)).await?;
        let (&[ids, ghosts, lacking], &[secret]) = (&counts[..], &secret[..]) else {
            return Err(Error::malformed());
        };
        if ids == 0 || 2 * ghosts < ids || lacking > 0 {
            return Ok(None);
        }
        let shortener = Shortener { ids, secret };
        let indices = loader.map_local(|local| vertices.index(local, &shortener));
        let degrees =
            loader.workers.map(&indices, |index| index.ordinals.iter().map(|_| AtomicU32::new(0)).collect());
        let [found, answers] =
            [Portion::Blocks, Portion::Small].map(|portion| loader.budget.spill_buffer(portion));
        Ok(Some(Self { registration, shortener, indices, degrees, found, answers }))
    }

    /// The first two rounds.
    pub async fn run(&self, rounds: &mut Rounds) -> Result<()> {
        let Registration { loader, edges, .. } = self.registration;
        let shards = &loader.shards;
        let send = |task: usize, outbox: &Outbox| {
            let (section, shard) = self.registration.list_of(task);
            // A table with half as many ids as the section lacks too many of them.
            if edges.sections[section].ghosts.iter().sum::<usize>() as u64 > 2 * self.shortener.ids {
                return Ok(());
            }
            edges.for_ghosts(section, shard, |first, lists| {
                let ids =
                    read_ids(loader, self.registration.is_ordered(section), &mut FrameReader::new(lists))?;
                let prefixes = Vec::from_iter(ids.hash_keys.iter().map(|&key| self.shortener.prefix(key)));
                if !prefixes.is_sorted() {
                    return Ok(());
                }
                shards.send(outbox, shard, |frame| frame.value((section, first)).ascending(&prefixes))
            })
        };
        // By node.
        let unsent = loader.budget.spill_buffer(Portion::Small);
        let receive = |from: usize, message: &mut FrameReader| {
            let local = shards.recipient(message)?;
            let (section, first): (usize, usize) = message.value()?;
            let name = frame_name(Registered::list(loader, section, from, local), first);
            let answer =
                self.answer(local, name, &Vec::from_iter(message.ascending()?), Frame::new(first))?;
            unsent.put(from as u64, &Frame::new((section, shards.local()[local])).bytes(&answer))
        };
        rounds.exchange(self.registration.lists(), (), send, receive).await?;

        let send = |task: usize, outbox: &Outbox| {
            let node = (task + loader.rank + 1) % loader.nodes;
            let mut message = Frame::default();
            unsent.take(node as u64, |frame| {
                let list: (usize, usize) = frame.value()?;
                message = std::mem::take(&mut message).value(list).bytes(frame.bytes()?);
                if message.len() < BYTES_A_MESSAGE {
                    Ok(())
                } else {
                    outbox.send(node, &std::mem::take(&mut message))
                }
            })?;
            if message.is_empty() { Ok(()) } else { outbox.send(node, &message) }
        };
        let receive = |_, message: &mut FrameReader| {
            while !message.is_empty() {
                let (section, shard) = message.value()?;
                self.answers.put(self.answer_list(section, shard), message.bytes()?)?;
            }
            Ok(())
        };
        rounds.exchange(loader.nodes, (), send, receive).await
    }

    fn answer_list(&self, section: usize, shard: usize) -> u64 {
        (section * self.registration.loader.shards.count() + shard) as u64
    }

    /// Looks up the prefixes of the frame with this `name`, and adds an [`Answer`] to a frame.
    fn answer(&self, local: usize, name: u64, prefixes: &[u64], frame: Frame) -> Result<Frame> {
        let index = &self.indices[local];
        let mut places = Vec::with_capacity(prefixes.len());
        let mut not_found = Vec::new();
        let mut sums = vec![0u64; prefixes.len().div_ceil(GHOSTS_A_GROUP)];
        index.find(prefixes, |place| {
            let ghost = places.len();
            match place {
                Some(place) => {
                    sums[ghost / GHOSTS_A_GROUP] =
                        sums[ghost / GHOSTS_A_GROUP].wrapping_add(index.digests[place])
                }
                None => not_found.push(ghost as u64),
            }
            places.push(place.map_or(places.last().copied().unwrap_or(0), |place| place as u64));
        });
        self.found.put(name, &Frame::default().ascending(&places))?;
        Ok(write_ghosts(frame, &not_found).value(Vec::from_iter(sums.into_iter().map(u64::to_le_bytes))))
    }

    /// By the number of their frame's first ghost.
    pub fn take_answers(&self, section: usize, shard: usize) -> Result<BTreeMap<usize, Answer>> {
        let mut answers = BTreeMap::new();
        self.answers.take(self.answer_list(section, shard), |frame| {
            answers.insert(frame.value()?, Answer { not_found: read_ghosts(frame)?, sums: frame.value()? });
            Ok(())
        })?;
        Ok(answers)
    }

    /// Adds the ghosts in some `lists` that the shard has not found rightly, their ids, and the counts of all.
    pub fn correct(&self, frame: Frame, section: usize, lists: &[u8], answer: &Answer) -> Result<Frame> {
        let mut lists = FrameReader::new(lists);
        let ids = read_ids(self.registration.loader, self.registration.is_ordered(section), &mut lists)?;
        let digest = |ghost: usize| {
            self.shortener.digest(ids.hash_keys[ghost], ids.strings.as_ref().map(|it| it.get(ghost)))
        };
        let mut not_found = &answer.not_found[..];
        let mut whole = Vec::new();
        for (group, start) in (0..ids.len()).step_by(GHOSTS_A_GROUP).enumerate() {
            let ghosts = start..ids.len().min(start + GHOSTS_A_GROUP);
            let missing = not_found
                .split_off(..not_found.partition_point(|&ghost| ghost < ghosts.end))
                .unwrap_or_default();
            let [all, unfound] =
                [&mut ghosts.clone() as &mut dyn Iterator<Item = usize>, &mut missing.iter().copied()]
                    .map(|ghosts| ghosts.map(digest).fold(0, u64::wrapping_add));
            match answer.sums.get(group) == Some(&all.wrapping_sub(unfound).to_le_bytes()) {
                true => whole.extend(missing.iter().map(|&ghost| ghost as u64)),
                false => whole.extend(ghosts.map(|ghost| ghost as u64)),
            }
        }
        let frame = ids.write(write_ghosts(frame, &whole), whole.iter().map(|&ghost| ghost as usize));
        Ok(frame.encoded(|out| out.extend(lists.rest())))
    }

    /// Reads what [`correct`](Self::correct) added, counts the edges, and returns the ordinals of a frame of a `list`.
    pub fn complete(
        &self,
        local: usize,
        list: u64,
        first: usize,
        message: &mut FrameReader,
    ) -> Result<Vec<u32>> {
        let Registration { loader, vertices, .. } = self.registration;
        let whole = read_ghosts(message)?;
        let ids = IdList::read(loader, message)?;
        let mut numbers = read_counts(message)?;
        let mut places = Vec::new();
        self.found
            .take(frame_name(list, first), |frame| frame.ascending().map(|found| places.extend(found)))?;
        if places.len() != numbers.len() || whole.iter().any(|&ghost| ghost >= numbers.len()) {
            return Err(Error::malformed());
        }
        let mut of_whole = Vec::from_iter(whole.iter().map(|&ghost| numbers[ghost]));
        if !whole.is_empty() {
            vertices.add_ends(local, &ids, &mut of_whole)?;
        }

        let mut corrections = whole.into_iter().zip(of_whole).peekable();
        let mut looped = Vec::new();
        let ordinals = &self.indices[local].ordinals;
        let degrees = &self.degrees[local];
        // Each ghost's count of edges gives way to its ordinal.
        for (ghost, (number, &place)) in numbers.iter_mut().zip(&places).enumerate() {
            if let Some((_, ordinal)) = corrections.next_if(|&(corrected, _)| corrected == ghost) {
                *number = ordinal;
                continue;
            }
            let later = places.get(ghost + LOOKAHEAD).map_or(0, |&place| place as usize);
            prefetch(degrees, later);
            prefetch(ordinals, later);
            let degree = degrees.get(place as usize).ok_or_else(Error::malformed)?;
            degree.update(Relaxed, Relaxed, |degree| degree.saturating_add(*number));
            looped.extend((*number == 0).then_some(ordinals[place as usize]));
            *number = ordinals[place as usize];
        }
        vertices.note_looped(local, looped);
        Ok(numbers)
    }

    /// Adds the edges that were counted to the tables.
    pub fn finish(self) {
        let Registration { loader, vertices, .. } = self.registration;
        loader.workers.map(
            self.indices.into_iter().zip(self.degrees).enumerate(),
            |(local, (index, degrees))| {
                let mut by_ordinal = vec![0; index.ordinals.len()];
                index
                    .ordinals
                    .iter()
                    .zip(degrees.into_iter().map(AtomicU32::into_inner))
                    .for_each(|(&it, degree)| by_ordinal[it as usize] = degree);
                vertices.add_degrees(local, &by_ordinal);
            },
        );
    }
}
