//! The stored form of a checkpoint: one part for each shard, so that any later layout can restore it.
//!
//! A part holds its [`Label`], the pass's history if its shard is the snapshot's first, and then each
//! container's owner and section. Parts are made and read a few at a time, so a checkpoint needs little memory beside the state.

use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::mpsc;

use super::label::{Identity, Label};
use super::persist::{Containers, Owner, refill};
use super::sections::{read_section, split_section, write_section};
use crate::channel::Channel;
use crate::error::Stop;
use crate::merge::{Max, Or};
use crate::pass::Keeper;
use crate::shard::{Shard, take};
use crate::vertex::Context;

/// A node's shards are saved and restored in at least this many waves, if it has so many. While one is encoded, the last is on its way.
pub(crate) const WAVES: usize = 8;

/// How many shards a wave has. Footprints reserve no more than its share.
pub(super) fn wave_size(context: &Context) -> usize {
    (context.layout.numbering.sizes().len() / WAVES).max(1)
}

/// The positions of the shards of each wave.
fn waves(context: &Context) -> impl Iterator<Item = Range<usize>> {
    let shards = context.layout.numbering.sizes().len();
    (0..shards).step_by(wave_size(context)).map(move |first| first..shards.min(first + wave_size(context)))
}

/// Encodes each of the node's shards, for as long as they are wanted. No vertex of the pass may be lent.
pub(super) async fn save(
    label: Label,
    history: &[u8],
    context: &Context,
    containers: &Containers,
    out: mpsc::Sender<Bytes>,
) {
    let containers = containers.kept(label.left_out);
    let save_shard = |shard: Shard| {
        let mut part = Vec::from(bytemuck::bytes_of(&label));
        let mut plain = Vec::new();
        write_section(
            &mut part,
            if holds_history(context, shard.position) { history } else { &[] },
            &context.workers,
        );
        for (owner, container) in &containers {
            part.extend_from_slice(bytemuck::bytes_of(owner));
            plain.clear();
            container.save(shard, &mut plain);
            write_section(&mut part, &plain, &context.workers);
        }
        Bytes::from(part.into_boxed_slice())
    };
    for wave in waves(context) {
        // SAFETY: the checkpoints are part of the engine, and their owner has borrowed it exclusively.
        for part in unsafe { Shard::map(context, wave, save_shard) } {
            if out.send(part).await.is_err() {
                return;
            }
        }
    }
}

/// Refills the containers, unless the parts are not what they would have saved under this label.
pub(super) async fn restore(
    label: Label,
    keeper: &dyn Keeper,
    context: &Context,
    containers: &Containers,
) -> Option<()> {
    let containers = containers.kept(label.left_out);
    for wave in waves(context) {
        let parts = join_all(wave.clone().map(|position| keeper.saved_part(position))).await;
        let restore_shard = |shard: Shard| {
            let mut part = &parts[shard.position - wave.start][..];
            take::<Label>(&mut part).filter(|&saved| label.accepts(saved))?;
            split_section(&mut part)?;
            let mut unfilled = containers.iter();
            while !part.is_empty() {
                let owner = take::<Owner>(&mut part)?;
                if owner.is_kept(label.left_out) {
                    let (_, container) = unfilled.next().filter(|(expected, _)| *expected == owner)?;
                    refill(&**container, shard, &read_section(&mut part, &context.workers)?)?;
                } else {
                    split_section(&mut part)?;
                }
            }
            unfilled.next().is_none().then_some(())
        };
        // SAFETY: as in `save`.
        unsafe { Shard::map(context, wave.clone(), restore_shard) }.into_iter().collect::<Option<()>>()?;
    }
    Some(())
}

/// Has the node with the history tell it to all others, unless it is that of another pass. No program is led through
/// barriers that were not its own.
pub(super) async fn share_history(
    identity: Identity,
    keeper: &dyn Keeper,
    context: &Context,
    channel: &mut Channel,
) -> Result<Vec<u8>, Stop> {
    let read = |mut part: &[u8]| {
        take::<Label>(&mut part).filter(|saved| saved.identity == identity)?;
        read_section(&mut part, &context.workers)
    };
    let here = match holds_history(context, 0) {
        true => read(&keeper.saved_part(0).await),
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
