//! The stored form of a checkpoint: one part for each shard, so that any later layout can restore it.
//!
//! A part holds the number of the superstep, the pass's history if its shard is the snapshot's first, and then each
//! container's section.

use bytes::Bytes;

use super::persist::{Containers, read_section, refill, take, write_section};
use crate::channel::Channel;
use crate::error::Stop;
use crate::merge::{Max, Or};
use crate::shard::Shard;
use crate::vertex::Context;

/// Encodes each of the node's shards. No vertex of the pass may be lent.
pub(super) fn save(superstep: u64, history: &[u8], context: &Context, containers: &Containers) -> Vec<Bytes> {
    let containers = containers.live();
    let save_shard = |shard: Shard| {
        let mut part = Vec::from(superstep.to_ne_bytes());
        let mut plain = Vec::new();
        write_section(&mut part, if holds_history(context, shard.position) { history } else { &[] });
        for container in &containers {
            plain.clear();
            container.save(shard, &mut plain);
            write_section(&mut part, &plain);
        }
        part.into_boxed_slice().into()
    };
    // SAFETY: the checkpoints are part of the engine, and their owner has borrowed it exclusively.
    unsafe { Shard::map(context, save_shard) }
}

/// Refills the containers, unless the parts are not what they would have saved at this superstep.
pub(super) fn restore(
    superstep: u64,
    parts: &[Bytes],
    context: &Context,
    containers: &Containers,
) -> Option<()> {
    let containers = containers.live();
    let restore_shard = |shard: Shard| {
        let mut part = &parts.get(shard.position)?[..];
        take::<u64>(&mut part).filter(|&saved_at| saved_at == superstep)?;
        read_section(&mut part)?;
        for container in &containers {
            refill(&**container, shard, &read_section(&mut part)?)?;
        }
        part.is_empty().then_some(())
    };
    // SAFETY: as in `save`.
    let restored = unsafe { Shard::map(context, restore_shard) };
    (restored.len() == parts.len() && restored.iter().all(Option::is_some)).then_some(())
}

/// Has the node with the history tell it to all others.
pub(super) async fn share_history(
    parts: &[Bytes],
    context: &Context,
    channel: &mut Channel,
) -> Result<Vec<u8>, Stop> {
    let read = |part: &Bytes| read_section(&mut part.get(size_of::<u64>()..)?);
    let here = match holds_history(context, 0) {
        true => parts.first().and_then(read),
        false => Some(Vec::new()),
    };
    const UNREADABLE: u64 = u64::MAX;
    let length_here = here.as_ref().map_or(UNREADABLE, |history| history.len() as u64);
    let Max(length) = channel.reduce(&[Max(length_here)]).await?[0];
    let mut history = here.filter(|_| length != UNREADABLE).ok_or(Stop::ForeignCheckpoint)?;
    history.resize(length as usize, 0);
    let shared = channel.reduce::<Or<u8>>(bytemuck::cast_slice(&history)).await?;
    Ok(bytemuck::cast_vec(shared))
}

fn holds_history(context: &Context, position: usize) -> bool {
    position == 0 && context.layout.numbering.has_first_shard()
}
