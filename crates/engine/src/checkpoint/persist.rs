//! The containers that checkpoints hold.

use std::sync::{Arc, Weak};

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;

use crate::bits::Bits;
use crate::shard::Shard;

/// A container that checkpoints hold, shard by shard, so that any later layout can restore it.
pub(crate) trait Persist: Send + Sync {
    /// The memory that it has used.
    fn size(&self) -> usize;

    fn save(&self, shard: Shard, out: &mut Vec<u8>);

    /// Refills a container that is still as it was made, unless the bytes are not what it would have saved.
    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()>;
}

/// The jobs for whose sake a container is kept, as bits.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Owner(pub u64);

impl Owner {
    /// Any pass that resumes needs it.
    pub const PASS: Self = Self(u64::MAX);
    /// It is worked out again after a resume, so no checkpoint holds it.
    pub const NOBODY: Self = Self(0);

    pub fn job(job: usize) -> Self {
        Self(1 << job)
    }

    /// Whether a pass that has left out these jobs saves and restores it.
    pub fn is_kept(self, left_out: u64) -> bool {
        self == Self::PASS || self.0 & !left_out != 0
    }
}

/// The containers of a pass, in the order in which they were made. A replay makes the same ones in the same order.
#[derive(Default)]
pub(crate) struct Containers(Mutex<Vec<(Owner, Weak<dyn Persist>)>>);

impl Containers {
    /// Includes a container in every checkpoint for as long as anything holds it.
    pub fn track<P: Persist + 'static>(&self, container: impl Into<Arc<P>>) -> Arc<P> {
        self.track_for(Owner::PASS, container)
    }

    /// As [`track`](Self::track), for a container that only some jobs need.
    pub fn track_for<P: Persist + 'static>(&self, owner: Owner, container: impl Into<Arc<P>>) -> Arc<P> {
        let container = container.into();
        let mut containers = self.0.lock();
        // Sweeping only when the list is full keeps the cost for each container constant.
        if containers.len() == containers.capacity() {
            containers.retain(|(_, old)| old.strong_count() > 0);
        }
        containers.push((owner, Arc::downgrade(&container) as _));
        container
    }

    /// Gives a container that is already tracked to another owner.
    pub fn assign<P: Persist>(&self, container: &Arc<P>, owner: Owner) {
        let mut containers = self.0.lock();
        let is_it = |(_, it): &&mut (Owner, Weak<dyn Persist>)| {
            std::ptr::addr_eq(it.as_ptr(), Arc::as_ptr(container))
        };
        containers.iter_mut().rfind(is_it).expect("the container is tracked").0 = owner;
    }

    fn live(&self) -> Vec<(Owner, Arc<dyn Persist>)> {
        self.0.lock().iter().filter_map(|(owner, it)| Some((*owner, it.upgrade()?))).collect()
    }

    /// Those that the checkpoints of a pass hold, if it has left out these jobs.
    pub fn kept(&self, left_out: u64) -> Vec<(Owner, Arc<dyn Persist>)> {
        self.live().into_iter().filter(|(owner, _)| owner.is_kept(left_out)).collect()
    }

    /// The memory of all of them.
    pub fn size(&self) -> usize {
        self.live().iter().map(|(_, container)| container.size()).sum()
    }
}

impl Persist for Bits {
    fn size(&self) -> usize {
        Bits::size(self)
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        out.extend_from_slice(bytemuck::cast_slice(&shard.bitmap(self)));
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        let bytes = saved.split_off(..shard.len.div_ceil(64) * size_of::<u64>())?;
        shard.insert(self, &bytemuck::pod_collect_to_vec(bytes))
    }
}

/// Refills a container from a section that holds nothing else.
pub(crate) fn refill(container: &dyn Persist, shard: Shard, mut saved: &[u8]) -> Option<()> {
    container.restore(shard, &mut saved).filter(|()| saved.is_empty())
}
