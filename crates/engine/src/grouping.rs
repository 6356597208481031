//! A superstep that finds the vertices which have equal keys, wherever they are.
//!
//! Each shard offers its smallest id for each key to the node that the key hashes to, which tells all of them the smallest.
//! So a group costs one message for each shard that it is in, however large it is.

use bytemuck::{Pod, Zeroable};
use phantom_layout::Address;

use crate::bits::Bits;
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::Or;
use crate::post::{Letter, Post};
use crate::state::Field;
use crate::vertex::Vertex;

/// Keys are dealt to so many lists on each node, which are sorted side by side.
const LISTS: usize = 64;

/// If every group is one vertex: an offer as it is sent and as it has come, each in a list that has doubled, and its shard's
/// note of it.
pub(crate) const SCRATCH_BYTES: usize = 3 * size_of::<Letter<Offer>>() + 2 * size_of::<u32>();

/// The smallest id that has a key in one shard.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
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
        let mut members = Vec::from_iter(shard.members(set).map(|v| (key(v), v.key(), v.master as u32)));
        members.sort_unstable_by_key(|&(key, ..)| key);
        let mut offers = vec![Vec::new(); LISTS];
        // Each master whose group has a smaller id in this shard, and the master of the smallest.
        let mut followers = Vec::new();
        for group in members.chunk_by(|a, b| a.0 == b.0) {
            let &(key, id, slot) = group.iter().min_by_key(|&&(_, id, _)| id).expect("no group is empty");
            let hash = mix(mix(key[0]) ^ key[1]);
            let peer = (((hash >> 32) * numbering.nodes() as u64) >> 32) as u32;
            let value = Offer { key, id, address: numbering.address(slot as usize) };
            offers[hash as usize % LISTS].push(Letter { peer, slot, value });
            followers.extend(
                group.iter().map(|&(.., master)| (master, slot)).filter(|&(master, _)| master != slot),
            );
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
        offers.extend(own);
        offers.sort_unstable_by_key(|offer| offer.value);
        let groups = offers.chunk_by(|a, b| a.value.key == b.value.key);
        let replies = groups.flat_map(|group| {
            group.iter().map(|offer| Letter {
                peer: offer.peer,
                slot: offer.slot,
                value: group[0].value.address,
            })
        });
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
    let own = letters.extract_if(.., |letter| letter.peer == here).collect();
    letters.sort_unstable_by_key(|letter| (letter.peer, letter.slot));
    letters.shrink_to_fit();
    (own, letters)
}

fn mix(word: u64) -> u64 {
    let stir = |word: u64| (word ^ word >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let stirred = stir(stir(word));
    stirred ^ stirred >> 32
}
