//! A superstep that finds the vertices which have equal keys, wherever they are.
//!
//! Each shard offers its smallest id for each key to the node that the key hashes to, which tells all of them the smallest.
//! So a group costs one message for each shard that it is in, however large it is.

use bytemuck::{Pod, Zeroable};
use phantom_layout::Address;

use crate::bits::Bits;
use crate::engine::Engine;
use crate::error::Result;
use crate::graph::Members;
use crate::merge::Or;
use crate::post::{Letter, Post};
use crate::state::Field;
use crate::vertex::Vertex;

/// Keys are dealt to so many lists on each node, which are searched side by side.
const LISTS: usize = 64;

/// If every group is one vertex: an offer as it is sent and as it has come, each in a list that has doubled, and its shard's
/// note of it.
pub(crate) const SCRATCH_BYTES: usize = 3 * size_of::<Letter<Offer>>() + 2 * size_of::<u32>();

/// The smallest id that has a key in one shard.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Offer {
    key: [u64; 2],
    id: i64,
    address: Address,
}

/// See [`Graph::group`](crate::Graph::group). It takes two barriers: one for the offers, and one for the replies.
pub(crate) async fn group(
    engine: &mut Engine,
    set: &Bits,
    key: impl Fn(Vertex) -> [u64; 2] + Sync,
    leaders: &Field<Address>,
) -> Result<()> {
    if engine.begin::<()>().await?.is_some() {
        return Ok(());
    }
    let context = engine.context.clone();
    let numbering = &context.layout.numbering;
    let here = numbering.rank() as u32;
    let by_shard = engine.for_each_shard(|shard| {
        let members = Members::of(shard, set);
        let indices = members.indices();
        let keys = Vec::from_iter(indices.iter().map(|&index| key(members.at(index))));
        let least = least_of_groups(keys.len(), |at| (keys[at], members.key_at(indices[at])));
        let mut offers = vec![Vec::new(); LISTS];
        // Each master whose group has a smaller id in this shard, and the master of the smallest.
        let mut followers = Vec::new();
        let master = |at: usize| members.at(indices[at]).master as u32;
        for (at, (&key, least)) in keys.iter().zip(least).enumerate() {
            if least as usize != at {
                followers.push((master(at), master(least as usize)));
                continue;
            }
            let hash = hash_of(key);
            let peer = (((hash >> 32) * numbering.nodes() as u64) >> 32) as u32;
            let value =
                Offer { key, id: members.key_at(indices[at]), address: members.at(indices[at]).address() };
            offers[hash as usize % LISTS].push(Letter { peer, slot: master(at), value });
        }
        (offers, followers)
    });
    let mut followers = Vec::new();
    let mut parts = vec![Vec::new(); LISTS];
    for (offers, of_shard) in by_shard {
        parts.iter_mut().zip(offers).for_each(|(parts, offers)| parts.push(offers));
        followers.push(of_shard);
    }

    let (own, others): (Vec<_>, _) =
        context.workers.map(parts, |parts| address(parts.concat(), here)).into_iter().unzip();
    let post = Post::new(others);
    engine.channel.exchange::<Or<u8>>(&post, &[]).await?;
    let replies = context.workers.map(post.into_arrived().into_iter().zip(own), |(mut offers, own)| {
        if offers.is_empty() {
            offers = own
        } else {
            offers.extend(own)
        }
        let least = least_of_groups(offers.len(), |at| (offers[at].value.key, offers[at].value.id));
        let reply = |(&Letter { peer, slot, .. }, least): (_, u32)| Letter {
            peer,
            slot,
            value: offers[least as usize].value.address,
        };
        let replies = offers.iter().zip(least).map(reply);
        address(replies.collect(), here)
    });

    let (own, others): (Vec<_>, _) = replies.into_iter().unzip();
    let post = Post::new(others);
    let tally = engine.tally(());
    let total = engine.channel.exchange(&post, &[tally]).await?;
    context.workers.map(post.into_arrived().into_iter().chain(own), |replies| {
        // SAFETY: no vertex is lent, and each master that made an offer gets one reply.
        let leaders = unsafe { leaders.share(&context) };
        replies.iter().for_each(|reply| leaders[reply.slot as usize].set(reply.value));
    });
    context.workers.map(followers, |followers| {
        // SAFETY: no vertex is lent, and each shard's masters go to one thread.
        let leaders = unsafe { leaders.share(&context) };
        followers
            .iter()
            .for_each(|&(master, first)| leaders[master as usize].set(leaders[first as usize].get()));
    });
    engine.end(total[0]);
    Ok(())
}

/// Parts some letters into those for this node, and the others in the order in which they are sent.
fn address<T>(mut letters: Vec<Letter<T>>, here: u32) -> (Vec<Letter<T>>, Vec<Letter<T>>) {
    if letters.iter().all(|letter| letter.peer == here) {
        return (letters, Vec::new());
    }
    let own = letters.extract_if(.., |letter| letter.peer == here).collect();
    letters.sort_unstable_by_key(|letter| (letter.peer, letter.slot));
    letters.shrink_to_fit();
    (own, letters)
}

/// For each of so many items, the position of the one with the least id among those that have its key. `item` gives those two.
pub fn least_of_groups(items: usize, item: impl Fn(usize) -> ([u64; 2], i64)) -> Vec<u32> {
    const EMPTY: u32 = u32::MAX;
    // The groups' numbers, by linear probing. Few groups touch little of it.
    let mut table = vec![EMPTY; (2 * items).next_power_of_two()];
    // Each group's key, its least id so far, and that one's position.
    let mut groups: Vec<([u64; 2], i64, u32)> = Vec::new();
    let group_of = |at: usize| {
        let (key, id) = item(at);
        // The keys of one list have the same lowest bits.
        let mut place = (hash_of(key) as usize / LISTS) & (table.len() - 1);
        while groups.get(table[place] as usize).is_some_and(|group| group.0 != key) {
            place = (place + 1) & (table.len() - 1);
        }
        match groups.get_mut(table[place] as usize) {
            Some(group) if id < group.1 => *group = (key, id, at as u32),
            Some(_) => {}
            None => {
                table[place] = groups.len() as u32;
                groups.push((key, id, at as u32));
            }
        }
        table[place]
    };
    let mut least = Vec::from_iter((0..items).map(group_of));
    least.iter_mut().for_each(|it| *it = groups[*it as usize].2);
    least
}

#[inline]
fn hash_of(key: [u64; 2]) -> u64 {
    mix(key[0] ^ key[1].wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32))
}

#[inline]
fn mix(word: u64) -> u64 {
    let stir = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let stirred = stir(stir(word));
    stirred ^ stirred >> 32
}
