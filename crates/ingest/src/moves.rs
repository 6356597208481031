//! Takes vertices from their homes to the shards of their seats, and then their edges.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_format::graph::MAX_SHARD_VERTICES;

use crate::Sink;
use crate::communities::Seats;
use crate::dealer::{Arrival, Dealer};
use crate::error::{Error, Result};
use crate::groups::Groups;
use crate::kept::Kept;
use crate::loader::Loader;
use crate::questions::Questions;
use crate::rounds::{Output, Rounds, Tally};
use crate::vertices::Vertices;
use crate::wire::{Fields, Frame};

/// Neighbours in the seating are put in order of degree, this many at a time. A loop over edges is much
/// faster when it runs as long as the last one did.
const ROW: usize = 1 << 10;

/// A shard and an index in it, as one number.
type Place = i64;

#[inline]
fn split(place: Place) -> (usize, i64) {
    ((place as u64 / u64::from(MAX_SHARD_VERTICES)) as usize, place & i64::from(MAX_SHARD_VERTICES - 1))
}

/// Where the vertices went whose homes are on this node.
pub struct Directory<'a> {
    loader: &'a Loader,
    homes: Vertices<'a>,
    /// By slot and ordinal.
    places: Vec<Vec<Place>>,
}

/// A vertex that has come to its shard.
struct Guest {
    key: i64,
    degree: u32,
    seat: u64,
    home: u32,
    ordinal: u32,
}

/// Returns the vertices that came to this node. Their counts are such that they will get the indices that
/// their homes were told.
pub async fn vertices<'a>(
    loader: &'a Loader,
    rounds: &mut Rounds<impl Sink>,
    homes: Vertices<'a>,
    seats: Seats,
) -> Result<(Vertices<'a>, Directory<'a>)> {
    let guests: Vec<Mutex<Vec<Guest>>> = loader.owned.iter().map(|_| Mutex::default()).collect();
    let send = |slot: usize, out: &Output| {
        let ((keys, degrees), numbers) = (homes.table(slot).by_ordinal(), &seats.numbers[slot]);
        let shards = Groups::new(loader.shards(), &seats.shards(slot), 0u32..);
        loader.shards_with(&shards).try_for_each(|(shard, ordinals)| {
            let each = ordinals.iter().map(|&ordinal| ordinal as usize);
            let frame = Frame::new((shard, loader.owned[slot].0))
                .numbers(ordinals.iter().copied())
                .numbers(each.clone().map(|ordinal| keys[ordinal]))
                .numbers(each.clone().map(|ordinal| degrees[ordinal]))
                .numbers(each.map(|ordinal| numbers[ordinal] as i64));
            out.send(loader.owner(shard), &frame)
        })
    };
    let receive =
        |_, message: &mut Fields| {
            let (shard, home): (usize, u32) = message.value()?;
            let mut next = || message.numbers().map(Vec::into_iter);
            let arrived =
                next()?.zip(next()?).zip(next()?).zip(next()?).map(|(((ordinal, key), degree), seat)| {
                    Guest { key, degree: degree as u32, seat: seat as u64, home, ordinal: ordinal as u32 }
                });
            guests[loader.slot(shard)?].lock().extend(arrived);
            Ok(())
        };
    rounds.exchange(loader.owned.len(), Tally::default(), send, receive).await?;

    let hub = seats.hub;
    let places: Vec<_> = seats.numbers.into_iter().map(|seats| Mutex::new(vec![0; seats.len()])).collect();
    let vertices = Vertices::new(loader);
    let send = |slot: usize, out: &Output| {
        let mut guests = std::mem::take(&mut *guests[slot].lock());
        arrange(&mut guests, hub);
        let keys = Vec::from_iter(guests.iter().map(|guest| guest.key));
        vertices.add(slot, &keys, |index, seen| seen.add(u32::MAX - index as u32))?;
        let first = Place::from(loader.owned[slot].0) * Place::from(MAX_SHARD_VERTICES);
        let homes = Vec::from_iter(guests.iter().map(|guest| guest.home));
        loader.shards_with(&Groups::new(loader.shards(), &homes, 0u32..)).try_for_each(|(home, indices)| {
            let frame = Frame::new(home)
                .numbers(indices.iter().map(|&index| guests[index as usize].ordinal))
                .numbers(indices.iter().map(|&index| first + Place::from(index)));
            out.send(loader.owner(home), &frame)
        })
    };
    let receive = |_, message: &mut Fields| {
        let mut places = places[loader.slot(message.value()?)?].lock();
        for (ordinal, place) in message.numbers()?.into_iter().zip(message.numbers()?) {
            *places.get_mut(ordinal as usize).ok_or_else(Error::garbled)? = place;
        }
        Ok(())
    };
    rounds.exchange(loader.owned.len(), Tally::default(), send, receive).await?;
    Ok((vertices, Directory { loader, homes, places: places.into_iter().map(Mutex::into_inner).collect() }))
}

/// Puts a shard's vertices in index order. Hubs come first, since edges from everywhere read them.
fn arrange(guests: &mut [Guest], hub: u32) {
    guests.sort_unstable_by_key(|guest| (Reverse(guest.degree.max(hub)), guest.seat));
    guests
        .chunks_mut(ROW)
        .for_each(|row| row.sort_unstable_by_key(|guest| (Reverse(guest.degree), guest.key)));
}

impl Directory<'_> {
    /// The shards of some keys whose home is in `slot`. A vertex that no edge names stays at home.
    pub fn shards(&self, slot: usize, keys: &[i64]) -> Vec<u32> {
        let moved = |ordinal| split(self.places[slot][ordinal as usize]).0 as u32;
        self.homes
            .table(slot)
            .find(keys)
            .map(|found| found.map_or(self.loader.owned[slot].0, moved))
            .collect()
    }

    /// The shards of any keys, or `None` if no node had any to look up.
    pub async fn look_up(&self, rounds: &mut Rounds<impl Sink>, keys: &[i64]) -> Result<Option<Vec<u32>>> {
        let loader = self.loader;
        let homes = Vec::from_iter(keys.iter().map(|&key| loader.home_of(key) as u32));
        let (asked, answers) = (Groups::new(loader.shards(), &homes, 0usize..), Mutex::new(Vec::new()));
        let questions = Vec::from_iter(loader.shards_with(&asked));
        let send = |task: usize, out: &Output| {
            let (home, positions) = questions[task];
            out.send(loader.owner(home), &Frame::new(home).numbers(positions.iter().map(|&at| keys[at])))
        };
        let receive = |from, message: &mut Fields| {
            let home = message.value()?;
            let shards = self.shards(loader.slot(home)?, &message.numbers()?);
            answers.lock().push((from, Frame::new(home).numbers(shards.into_iter())));
            Ok(())
        };
        if rounds.exchange(questions.len(), Tally::of([keys.len() as u64]), send, receive).await?.sums == [0]
        {
            return Ok(None);
        }

        let (answers, shards) = (answers.into_inner(), Vec::from_iter(homes.into_iter().map(AtomicU32::new)));
        let send = |task: usize, out: &Output| out.send(answers[task].0, &answers[task].1);
        let receive = |_, message: &mut Fields| {
            let home = Some(message.value()?).filter(|&home| home < loader.shards());
            for (&at, shard) in asked.get(home.ok_or_else(Error::garbled)?).iter().zip(message.numbers()?) {
                shards[at].store(shard as u32, Relaxed);
            }
            Ok(())
        };
        rounds.exchange(answers.len(), Tally::default(), send, receive).await?;
        Ok(Some(shards.into_iter().map(AtomicU32::into_inner).collect()))
    }
}

/// Deals the edges out again, to the keepers of the blocks that they now lie in. Both ends become indices.
pub async fn edges(
    loader: &Loader,
    rounds: &mut Rounds<impl Sink>,
    kept: Kept,
    questions: Questions,
    directory: Directory<'_>,
) -> Result<Kept> {
    let places = { directory }.places;
    let places = questions.answer_finally(loader, rounds, places).await?;
    let dealer = Dealer::new(loader, kept.successor(), split);
    let send = |turn, out: &Output| {
        let other = loader.in_turn(turn);
        let (far, mut sources, mut targets) = (places.far(other)?, Vec::new(), Vec::new());
        for (slot, near) in places.near.iter().enumerate() {
            kept.take(slot, other, |ends, positions| {
                let start = sources.len();
                sources.extend(ends.iter().map(|&end| near[end as usize / 2]));
                targets.extend(positions.iter().map(|&position| far[position as usize]));
                for ((source, target), end) in
                    sources[start..].iter_mut().zip(&mut targets[start..]).zip(ends)
                {
                    (*source, *target) = if end % 2 == 0 { (*source, *target) } else { (*target, *source) };
                }
                if sources.len() >= dealer.hand {
                    dealer.deal(&sources, &targets, out)?;
                    sources.clear();
                    targets.clear();
                }
                Ok(())
            })?;
        }
        dealer.deal(&sources, &targets, out)
    };
    let receive = |_, message: &mut Fields| {
        dealer.receive(message, |Arrival { enters, near, far, .. }, edges| {
            edges.extend(near.iter().zip(far).map(|(&index, &place)| (2 * index + enters, place)));
            Ok(())
        })
    };
    rounds.exchange(loader.shards(), Tally::default(), send, receive).await?;
    dealer.finish()
}
