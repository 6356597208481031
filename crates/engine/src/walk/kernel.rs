//! Preparing a walk on this node, and the second half of a step: each master adds up what has reached it, and works out
//! what it sends next, while the sum is still in the cache.

use std::ops::Range;
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::ahead::Ahead;
use super::amounts::{Amounts, Half};
use super::code::{Code, Format, for_format};
use super::degrees::{Degrees, Hub};
use super::edges::Edges;
use super::precision::{DroppedBits, Reading};
use super::route::Route;
use super::traffic::{Rest, Step};
use super::trend::Changes;
use super::vectors::with_widest_vectors;
use super::{Arrival, Lanes, MOST_LANES, NARROWING, Settling, Term};
use crate::bits::Bits;
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::{Merge, Or};
use crate::scatter::Stripes;
use crate::state::Field;
use crate::vertex::{Context, Vertex};

/// A plain copy of the rows takes about two steps to make, so a walk of fewer than this many makes none.
pub(super) const WORTH_COPYING: u64 = 6;

/// What a walk derives from the layout. Checkpoints hold none of it.
pub(super) struct Kernel {
    /// The masters that are in any lane.
    members: Bits,
    /// By mark: the lanes that a master is in, or that a message slot carries.
    lanes: Vec<AtomicU16>,
    pub degrees: Degrees,
    /// By lane, on this node, if they have been counted.
    pub greatest_degrees: [f64; MOST_LANES],
    route: Route,
    /// Present if the numbers are narrow.
    changes: Option<Changes>,
    /// If they are not, what slots leave out of them. The first step fixes it, since later ones send differences.
    dropped_bits: OnceLock<DroppedBits>,
    /// Whether it has taken a step, which has left bases for the next one's differences.
    has_stepped: bool,
    ahead: Ahead,
    /// How many slots it has packed since the last barrier.
    packed: AtomicU64,
}

impl Kernel {
    /// It takes up to two barriers, which no replay needs, and overwrites the half that is not the present one. The
    /// hubs' degrees and the plain rows share `room`.
    pub async fn prepare(
        engine: &mut Engine,
        walk: &Lanes,
        amounts: &Amounts,
        is_filtered: bool,
        masks: &Field<u16>,
        edges: Arc<Edges>,
        room: usize,
    ) -> Result<Self> {
        let context = engine.context.clone();
        let lanes = Vec::from_iter((0..context.layout.marks()).map(|_| AtomicU16::new(u16::MAX)));
        let members = context.new_set();
        engine.sweep(&context.vertices, &|run| {
            for (first, masters) in run.words(&context.vertices) {
                let mut in_any_lane = 0;
                for v in run.vertices(first, masters) {
                    lanes[v.master].store(masks.get(v), Relaxed);
                    in_any_lane |= u64::from(masks.get(v) != 0) << (v.master % 64);
                }
                members.insert_word(first, in_any_lane);
            }
        });
        let route = |side| Route::new(&context, side, amounts, edges.clone());
        let is_weighted = matches!(*edges, Edges::Weighted(_));
        let degrees = Degrees::new(&context, amounts.width, is_weighted);
        let leaving = walk.side;
        // The layout has only the out-degrees of the whole snapshot.
        let is_filtered = is_filtered || edges.masks().is_some();
        let counts_degrees = is_filtered || is_weighted || leaving != 0;
        let mut kernel = Self {
            members,
            lanes,
            degrees,
            greatest_degrees: [0.0; _],
            route: route(leaving ^ usize::from(counts_degrees)),
            changes: None,
            dropped_bits: OnceLock::new(),
            has_stepped: false,
            ahead: Ahead::default(),
            packed: AtomicU64::default(),
        };
        if is_filtered {
            engine.find_lanes_of_slots(&kernel.lanes, amounts.width, edges.masks()).await?;
        }
        if counts_degrees {
            kernel.greatest_degrees = kernel.count_degrees(engine, amounts).await?;
            // The old route's inbox is free for the new one.
            kernel.route.inbox = None;
            kernel.route = route(leaving);
        } else {
            let hubs = for_format!(amounts.format, amounts.width, kernel.copy_degrees(engine));
            kernel.degrees.set_hubs(hubs);
        }

        kernel.route.find_early(&context);
        if amounts.format == Format::Narrow && amounts.remembers {
            kernel.changes =
                Some(Changes::new(&context, &kernel.lanes, ((1u32 << walk.jobs.len()) - 1) as u16));
        }
        if walk.steps >= WORTH_COPYING {
            // With many lanes the time goes on reading values, and a copy gains only what it leaves out, or the gathering of weights.
            let most_eighths = if amounts.words >= 8 && !is_weighted { 6 } else { 8 };
            let plain_bytes = room.saturating_sub(kernel.degrees.size_of_hubs());
            kernel.route.make_plain(&context, &kernel.lanes, most_eighths, plain_bytes);
        }
        let size = kernel.members.size()
            + size_of_val(&kernel.lanes[..])
            + kernel.degrees.size()
            + kernel.changes.as_ref().map_or(0, Changes::size)
            + kernel.route.size();
        amounts.derived_bytes.store(size, Relaxed);
        Ok(kernel)
    }

    #[expect(clippy::extra_unused_type_parameters, reason = "it is called for a format")]
    fn copy_degrees<C, const W: usize, const WORDS: usize>(&self, engine: &mut Engine) -> Vec<Vec<Hub>> {
        engine.fold(&self.members, Vec::new, |hubs, v| {
            // SAFETY: the vertex is lent to this thread.
            unsafe { self.degrees.set(v.master, [v.degree_in_snapshot().out.into(); W], hubs) }
        })
    }

    /// Has every vertex send a one backwards in each of its lanes. It gives each lane's greatest degree on this node.
    async fn count_degrees(&mut self, engine: &mut Engine, amounts: &Amounts) -> Result<[f64; MOST_LANES]> {
        let format = if amounts.format == Format::Narrow { Format::Count } else { amounts.format };
        let half = amounts.half().other();
        for_format!(format, amounts.width, self.fill_with_ones(engine, amounts, half));
        let step = self.step(&engine.context, &engine.stripes, amounts, format, half, u16::MAX);
        let left = Ahead::default().finish(&step);
        engine.channel.exchange::<Or<u8>>(&Rest::new(step, left), &[]).await?;
        *self.packed.get_mut() = 0;
        let (hubs, greatest) =
            for_format!(format, amounts.width, self.set_degrees(&engine.context, amounts, half));
        self.degrees.set_hubs(hubs);
        Ok(greatest)
    }

    fn fill_with_ones<C: Code, const W: usize, const WORDS: usize>(
        &self,
        engine: &mut Engine,
        amounts: &Amounts,
        half: Half,
    ) {
        engine.sweep(&self.members, &|run| {
            // SAFETY: a thread writes only the rows of its run.
            let rows = unsafe { &amounts.rows::<[C; W]>()[amounts.rows_of(half)] };
            let one = C::of(1.0);
            run.for_each(&self.members, |v| {
                let lanes = self.lanes[v.master].load(Relaxed);
                rows[v.master]
                    .set(std::array::from_fn(|lane| if lanes >> lane & 1 == 1 { one } else { C::zeroed() }));
            });
        });
    }

    fn set_degrees<C: Code, const W: usize, const WORDS: usize>(
        &self,
        context: &Context,
        amounts: &Amounts,
        half: Half,
    ) -> (Vec<Vec<Hub>>, [f64; MOST_LANES]) {
        let all = Mutex::new(Vec::new());
        let greatest = Mutex::new([0f64; MOST_LANES]);
        let set = |masters: Range<usize>, sums: &[[f64; W]]| {
            let mut hubs = Vec::new();
            let mut most = [0.0; W];
            self.members.for_each(masters.clone(), |master| {
                let degrees = sums[master - masters.start];
                most =
                    std::array::from_fn(
                        |lane| if degrees[lane] > most[lane] { degrees[lane] } else { most[lane] },
                    );
                // SAFETY: each master's sum is given once.
                unsafe { self.degrees.set(master, degrees, &mut hubs) }
            });
            greatest.lock().iter_mut().zip(most).for_each(|(all, most)| *all = all.max(most));
            all.lock().extend((!hubs.is_empty()).then_some(hubs));
        };
        self.route.for_sums::<C, W>(context, amounts, Some(half), &self.members, &set, None);
        (all.into_inner(), greatest.into_inner())
    }

    /// Sends the present values down the message slots, and merges a value across the cluster at the barrier.
    pub async fn send<M: Merge>(
        &mut self,
        engine: &mut Engine,
        amounts: &Amounts,
        readings: &[Reading],
        value: M,
    ) -> Result<M> {
        let format = amounts.format;
        let open = Reading::lanes(readings);
        self.dropped_bits.get_or_init(|| match format {
            Format::Narrow => Reading::dropped_from_narrow(readings),
            Format::Double if !self.route.has_extreme_weights() => Reading::dropped_from_doubles(readings),
            _ => DroppedBits::default(),
        });
        let ahead = std::mem::take(&mut self.ahead);
        let step = self.step(&engine.context, &engine.stripes, amounts, format, amounts.half(), open);
        let left = ahead.finish(&step);
        engine.channel.end_ahead(left.arrived.iter().map(|(_, bytes)| bytes.len()).sum());
        let total = engine.channel.exchange(&Rest::new(step, left), &[value]).await?;
        engine.channel.report.work += std::mem::take(self.packed.get_mut());
        self.has_stepped = true;
        Ok(total[0])
    }

    fn step<'a>(
        &'a self,
        context: &'a Context,
        stripes: &'a Stripes,
        amounts: &'a Amounts,
        format: Format,
        half: Half,
        open: u16,
    ) -> Step<'a> {
        let has_bases = self.has_stepped && amounts.remembers;
        Step {
            context,
            stripes,
            route: &self.route,
            amounts,
            format,
            half,
            lanes: &self.lanes,
            open,
            has_bases,
            changes: self.changes.as_ref(),
            dropped_bits: self.dropped_bits.get().copied().unwrap_or_default(),
            packed: &self.packed,
        }
    }

    /// Gives every master its next amount, and makes those the present ones. No vertex may be lent.
    pub fn settle<C: Code, const W: usize, const WORDS: usize>(
        &self,
        amounts: &Amounts,
        sources: &Field<u16>,
        settling: &Settling<impl Fn(Arrival) -> f64 + Sync>,
    ) {
        let context = settling.context;
        let half = amounts.half();
        let total = Mutex::new([0.0; MOST_LANES]);
        let sent = settling.dangling.map(|_| half);
        let settle = |masters: Range<usize>, sums: &[[f64; W]]| {
            // SAFETY: no vertex was lent before, and each master's sum is given once.
            let dangling = with_widest_vectors(
                #[inline(always)]
                || unsafe { self.settle_block::<C, W>(amounts, sources, settling, masters, sums) },
            );
            total.lock().iter_mut().zip(dangling).for_each(|(total, part)| *total += part);
        };
        let idle = &Mutex::new(Vec::new());
        let go_ahead = settling.onward.map(|(exchange, stripes)| {
            let step = self.step(context, stripes, amounts, amounts.format, half.other(), settling.open);
            // That is reserved for narrowing the walk, which never follows.
            let bytes = context.masters() * WORDS * size_of::<u32>() / NARROWING;
            move |settled: usize| {
                let mut scratch = idle.lock().pop().unwrap_or_default();
                self.ahead.go(&step, settled, bytes, &mut scratch, exchange);
                idle.lock().push(scratch);
            }
        });
        let progress = go_ahead.as_ref().map(|it| it as _);
        self.route.for_sums::<C, W>(context, amounts, sent, &self.members, &settle, progress);
        *amounts.saved.dangling.lock() = total.into_inner();
        amounts.turn();
    }

    /// Gives some masters their next amounts, and says how much of those is dangling.
    ///
    /// # Safety
    /// None of the masters may be lent, or be settled by another thread.
    #[inline(always)]
    unsafe fn settle_block<C: Code, const W: usize>(
        &self,
        amounts: &Amounts,
        sources: &Field<u16>,
        settling: &Settling<impl Fn(Arrival) -> f64>,
        masters: Range<usize>,
        sums: &[[f64; W]],
    ) -> [f64; W] {
        let Settling { context, open, amount, terms, .. } = settling;
        let half = amounts.half();
        // SAFETY: sums read only the present half, the masters are this thread's, and nothing writes the sources.
        let (next, sources) =
            unsafe { (&amounts.rows::<[C; W]>()[amounts.rows_of(half.other())], sources.share(context)) };
        let dangling = settling.dangling.unwrap_or([1.0; _]);
        let mut now_dangling = [0.0; W];
        for (first, members) in self.members.words(masters.clone()) {
            for master in crate::bits::ones(first, members) {
                let sum = &sums[master - masters.start];
                let is_in = indicators::<W>(self.lanes[master].load(Relaxed) & open);
                let is_source = indicators::<W>(sources[master].get());
                let degrees = self.degrees.get::<W>(master);
                let mut new_amounts = [0.0; W];
                let mut shares = [0.0; W];
                for lane in 0..W {
                    let received = sum[lane] * C::SCALE;
                    let arrival =
                        Arrival { lane, received, dangling: dangling[lane], is_source: is_source[lane] };
                    // Outside a lane a heavy edge may have brought infinity, which no product would turn into zero.
                    let amount = std::hint::select_unpredictable(is_in[lane] > 0.0, amount(arrival), 0.0);
                    let edges = if degrees[lane] > 0.0 { degrees[lane] } else { 1.0 };
                    // The difference is 1 for a vertex with no out-edge, and else 0.
                    now_dangling[lane] += amount * (edges - degrees[lane]);
                    new_amounts[lane] = amount;
                    shares[lane] = amount / edges;
                }
                next[master].set(shares.map(C::of));
                // SAFETY: by the caller's promise.
                let v = unsafe { Vertex::lend(context, master) };
                for &Term { sum, lane, weight } in *terms {
                    sum.update(v, |sum| sum + weight * new_amounts[lane]);
                }
            }
        }
        now_dangling
    }
}

/// For each lane, 1 if its bit is set and else 0. Multiplying by that takes no branch, and is done for all lanes at once.
#[inline(always)]
fn indicators<const W: usize>(lanes: u16) -> [f64; W] {
    std::array::from_fn(|lane| f64::from(i32::from(lanes) >> lane & 1))
}
