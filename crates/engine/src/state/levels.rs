//! The distance of each vertex that a search has reached, in as few bits as the largest needs.

use std::sync::{Arc, OnceLock};

use phantom_format::groups::{self, GROUP};

use super::set::Vertices;
use crate::bits::{Bits, ones};
use crate::checkpoint::{Owner, Persist};
use crate::engine::Engine;
use crate::meter::Charge;
use crate::shard::{Shard, take};
use crate::vertex::Vertex;

/// The vertices that a search has reached, and the distance of each.
///
/// It keeps one set for each bit of the distances, so a search of depth 7 takes 3 bits a vertex where a
/// [`Field`](crate::Field) would take 32.
pub struct Levels {
    members: Vertices,
    pub(crate) planes: Arc<Planes>,
    _charge: Charge,
}

impl Levels {
    /// Levels in which these vertices have the distance 0.
    pub(crate) fn new(engine: &Engine, owner: Owner, members: Vertices, charge: Charge) -> Self {
        let planes = Planes { planes: Default::default(), masters: engine.context.masters() };
        Self { members, planes: engine.containers.track_for(owner, planes), _charge: charge }
    }

    /// The vertices that are in any level.
    pub fn members(&self) -> &Vertices {
        &self.members
    }

    /// The distance of a member.
    #[inline]
    pub fn get(&self, v: Vertex) -> u32 {
        self.planes.get(v.place_in(self.members.pass))
    }
}

/// A number for each master. Plane `b` is the set of those whose number has bit `b`, and is made when it is first needed.
pub(crate) struct Planes {
    planes: [OnceLock<Bits>; u32::BITS as usize],
    masters: usize,
}

impl Planes {
    fn made(&self) -> impl Iterator<Item = &Bits> {
        self.planes.iter().map_while(OnceLock::get)
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.made().count()
    }

    /// A plane. Those below it are made too, so that the planes have no gap.
    #[inline]
    fn plane(&self, bit: usize) -> &Bits {
        self.planes[bit].get().unwrap_or_else(|| {
            let planes =
                self.planes[..=bit].iter().map(|plane| plane.get_or_init(|| Bits::new(self.masters)));
            planes.fold(None, |_, plane| Some(plane)).expect("the range is not empty")
        })
    }

    /// The planes in which a number has its bits.
    pub fn of_number(&self, number: u32) -> impl Iterator<Item = &Bits> {
        ones(0, number.into()).map(|bit| self.plane(bit))
    }

    #[inline]
    pub fn get(&self, master: usize) -> u32 {
        self.made().enumerate().map(|(bit, plane)| u32::from(plane.contains(master)) << bit).sum()
    }

    /// Changes a master's number. No other thread may be writing.
    #[inline]
    pub fn change(&self, master: usize, from: u32, to: u32) {
        self.of_number(from & !to).for_each(|plane| plane.remove(master));
        self.of_number(to & !from).for_each(|plane| _ = plane.insert(master));
    }

    /// Sets to zero the numbers above `limit` among the 64 masters from `first` on. Says whose numbers were above it,
    /// and whose are equal to it.
    #[inline]
    pub fn clear_above(&self, first: usize, limit: u32) -> (u64, u64) {
        let mut above = 0;
        let mut equal = u64::MAX;
        let mut unread = limit;
        for plane in self.made() {
            let ours = plane.word(first);
            let limits = u64::from(unread & 1).wrapping_neg();
            above = ours & !limits | above & !(ours ^ limits);
            equal &= !(ours ^ limits);
            unread >>= 1;
        }
        if unread != 0 {
            return (0, 0);
        }
        self.made().for_each(|plane| plane.remove_word(first, above));
        (above, equal)
    }

    /// Appends the numbers of some of the 64 masters from `first` on.
    #[inline]
    pub fn read_word(&self, first: usize, members: u64, numbers: &mut Vec<u32>) {
        if members.count_ones() < 4 {
            return numbers.extend(ones(first, members).map(|master| self.get(master)));
        }
        let mut all = [[0; 32]; 2];
        for (bit, plane) in self.made().enumerate() {
            let word = plane.word(first);
            for (half, numbers) in [word as u32, (word >> 32) as u32].into_iter().zip(&mut all) {
                numbers.iter_mut().zip(0..).for_each(|(number, i)| *number |= (half >> i & 1) << bit);
            }
        }
        let mut kept = [0; 64 + GROUP];
        let mut len = 0;
        for (&group, members) in all.as_flattened().as_chunks().0.iter().zip(members.to_le_bytes()) {
            kept[len..len + GROUP].copy_from_slice(&groups::keep(group, members));
            len += members.count_ones() as usize;
        }
        numbers.extend_from_slice(&kept[..len]);
    }
}

impl Persist for Planes {
    fn size(&self) -> usize {
        self.made().map(Bits::size).sum()
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        out.push(self.count() as u8);
        self.made().for_each(|plane| plane.save(shard, out));
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        let count = take::<u8>(saved).map(usize::from).filter(|&count| count <= self.planes.len())?;
        (0..count).try_for_each(|bit| self.plane(bit).restore(shard, saved))
    }
}
