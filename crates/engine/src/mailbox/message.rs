//! The types of message, and how each is kept in a lane.

use std::any::TypeId;

use super::boxes::{Boxes, Side};
use super::store::{Rounding, Shape};
use crate::buffers::Buffers;
use crate::edge_map::Kernel;
use crate::merge::{Merge, Sum, mask_of};
use crate::numbers::{Format, Narrow, Probability, Real, Wide};
use crate::update::{Exact, Lanes, Mask, Signal, Update};
use crate::vertex::{Context, Vertex};

/// What a [`Mailbox`](crate::Mailbox) can carry:
///
/// - `bool`, merged by OR. It takes one bit, and is the cheapest by far.
/// - [`Probability`] and [`Real`], which are added, in a format that the engine chooses.
/// - Anything that implements [`Merge`], which travels as it is.
pub trait Message: Carried {}

impl<M: Carried> Message for M {}

/// The engine's side of [`Message`]. It cannot be named outside this crate.
pub trait Carried: Copy + Send + Sync + 'static {
    /// The message that changes nothing when it is merged.
    const NOTHING: Self;
    /// Whether the sets of senders and receivers say everything, so that no value need be touched.
    const IS_BIT: bool = false;
    /// The widest format that it may come to need, if it depends on the format.
    const WIDEST_FORMAT: Option<Format> = None;

    fn shape(format: Format) -> Shape;

    /// Whether sending it marks the vertex as a sender.
    #[inline(always)]
    fn is_sent(self) -> bool {
        true
    }

    /// Whether the inbox of a vertex that was reached holds more than [`NOTHING`](Self::NOTHING).
    ///
    /// # Safety
    /// As for [`write`](Self::write).
    unsafe fn holds_message(boxes: Boxes, v: Vertex) -> bool;

    /// Writes it into the vertex's outbox.
    ///
    /// # Safety
    /// The lane must have been made with this type's [`shape`](Self::shape).
    unsafe fn write(self, boxes: Boxes, v: Vertex);

    /// Reads the vertex's inbox, or gives [`NOTHING`](Self::NOTHING) unless it `has_come`.
    ///
    /// # Safety
    /// As for [`write`](Self::write).
    unsafe fn read(boxes: Boxes, v: Vertex, has_come: bool) -> Self;
}

/// The most bytes of one vertex's outbox: a cache line.
const WIDEST_ROW: usize = 64;

/// The shape of a message `M` of which one lane is a `U`.
fn shape_of<M: 'static, U: Update>(format: Format, rounding: Rounding) -> Shape {
    let widths: &[usize] = match size_of::<U::Wire>() {
        ..=4 => &[1, 4, 8, 16],
        5..=8 => &[1, 4, 8],
        _ => &[1],
    };
    Shape {
        message: TypeId::of::<M>(),
        format,
        widths,
        best_width: widths[widths.len() - 1],
        sizes: [size_of::<U::Wire>(), size_of::<U>()],
        rounding,
        kernel: kernel_of::<U>,
    }
}

fn kernel_of<U: Update>(width: usize, context: &Context) -> Box<dyn Kernel> {
    // The conditions are constant, so that no kernel is compiled for a width that the shape does not offer.
    if const { size_of::<U::Wire>() * 16 <= WIDEST_ROW } && width == 16 {
        Box::new(Buffers::<Lanes<U, 16>>::new(context))
    } else if const { size_of::<U::Wire>() * 8 <= WIDEST_ROW } && width == 8 {
        Box::new(Buffers::<Lanes<U, 8>>::new(context))
    } else if const { size_of::<U::Wire>() * 8 <= WIDEST_ROW } && width == 4 {
        Box::new(Buffers::<Lanes<U, 4>>::new(context))
    } else {
        assert_eq!(width, 1, "there is a kernel for each of a shape's widths");
        Box::new(Buffers::<Lanes<U, 1>>::new(context))
    }
}

/// # Safety
/// One lane of the store must be a `U`.
#[inline(always)]
unsafe fn write<U: Update>(boxes: Boxes, v: Vertex, wire: U::Wire) {
    // SAFETY: the type is right by the caller's promise, and the vertex is lent to this thread.
    unsafe { boxes.message(Side::Outbox, v).write(wire) }
}

/// # Safety
/// One lane of the store must be a `U`.
#[inline(always)]
unsafe fn read<U: Update>(boxes: Boxes, v: Vertex, has_come: bool) -> U {
    // SAFETY: as in `write`. An inbox that nothing has come to holds some older bytes, and any are a valid `U`.
    let stored = unsafe { boxes.message::<U>(Side::Inbox, v).as_ref() };
    // Choosing between addresses takes no branch, as choosing between floats would.
    *std::hint::select_unpredictable(has_come, stored, &U::NOTHING)
}

/// As [`read`], for the `f64` with which the inbox of any real number starts. It takes no branch.
///
/// # Safety
/// One lane of the store must be a [`Narrow`], a [`Double`] or a [`Wide`].
#[inline(always)]
unsafe fn read_float(boxes: Boxes, v: Vertex, has_come: bool) -> f64 {
    // SAFETY: as in `read`.
    let stored = unsafe { boxes.message::<u64>(Side::Inbox, v).read() };
    f64::from_bits(stored & mask_of(has_come))
}

impl Carried for bool {
    const NOTHING: Self = false;
    const IS_BIT: bool = true;

    fn shape(format: Format) -> Shape {
        let kernel = |width, context: &Context| -> Box<dyn Kernel> {
            match width {
                1 => Box::new(Buffers::<Signal>::new(context)),
                16 => Box::new(Buffers::<Mask<u16>>::new(context)),
                _ => Box::new(Buffers::<Mask<u64>>::new(context)),
            }
        };
        Shape {
            message: TypeId::of::<Self>(),
            format,
            widths: &[1, 16, 64],
            best_width: 64,
            sizes: [0, 0],
            rounding: Rounding::Never,
            kernel,
        }
    }

    #[inline(always)]
    unsafe fn holds_message(_: Boxes, _: Vertex) -> bool {
        true
    }

    #[inline(always)]
    fn is_sent(self) -> bool {
        self
    }

    #[inline(always)]
    unsafe fn write(self, _: Boxes, _: Vertex) {}

    #[inline(always)]
    unsafe fn read(_: Boxes, _: Vertex, has_come: bool) -> Self {
        has_come
    }
}

impl<M: Merge> Carried for M {
    const NOTHING: Self = <M as Merge>::NOTHING;

    fn shape(format: Format) -> Shape {
        let shape = shape_of::<M, Exact<M>>(format, Rounding::Never);
        // Such messages are mostly sparse, and a sparse push is much quicker when mirrors can merge in place.
        Shape { best_width: shape.best_width.div_ceil(2), ..shape }
    }

    #[inline(always)]
    unsafe fn holds_message(boxes: Boxes, v: Vertex) -> bool {
        // SAFETY: the type is the shape's.
        unsafe { Self::read(boxes, v, true) != <M as Merge>::NOTHING }
    }

    #[inline(always)]
    unsafe fn write(self, boxes: Boxes, v: Vertex) {
        // SAFETY: the type is the shape's.
        unsafe { write::<Exact<M>>(boxes, v, self) }
    }

    #[inline(always)]
    unsafe fn read(boxes: Boxes, v: Vertex, has_come: bool) -> Self {
        // SAFETY: the type is the shape's.
        unsafe { read::<Exact<M>>(boxes, v, has_come).0 }
    }
}

type Double = Exact<Sum<f64>>;

impl Carried for Probability {
    const NOTHING: Self = Self(0.0);
    const WIDEST_FORMAT: Option<Format> = Some(Format::Double);

    fn shape(format: Format) -> Shape {
        match format {
            Format::Narrow => shape_of::<Self, Narrow>(format, Rounding::Always),
            Format::Double | Format::Wide => shape_of::<Self, Double>(format, Rounding::Never),
        }
    }

    #[inline(always)]
    unsafe fn holds_message(boxes: Boxes, v: Vertex) -> bool {
        // SAFETY: by the caller's promise.
        unsafe { Self::read(boxes, v, true).0 != 0.0 }
    }

    #[inline(always)]
    unsafe fn write(self, boxes: Boxes, v: Vertex) {
        // SAFETY: each format has the type that the shape gives it.
        unsafe {
            match boxes.format {
                Format::Narrow => write::<Narrow>(boxes, v, Narrow::store(self.0, Self::BIAS)),
                Format::Double | Format::Wide => write::<Double>(boxes, v, Sum(self.0)),
            }
        }
    }

    #[inline(always)]
    unsafe fn read(boxes: Boxes, v: Vertex, has_come: bool) -> Self {
        let scale = if boxes.format == Format::Narrow { Narrow::scale(Self::BIAS) } else { 1.0 };
        // SAFETY: the type is the shape's.
        Self(scale * unsafe { read_float(boxes, v, has_come) })
    }
}

impl Carried for Real {
    const NOTHING: Self = Self::ZERO;
    const WIDEST_FORMAT: Option<Format> = Some(Format::Wide);

    fn shape(format: Format) -> Shape {
        match format {
            Format::Narrow => shape_of::<Self, Narrow>(format, Rounding::IfInexact),
            Format::Double => shape_of::<Self, Double>(format, Rounding::Never),
            Format::Wide => shape_of::<Self, Wide>(format, Rounding::Never),
        }
    }

    #[inline(always)]
    unsafe fn holds_message(boxes: Boxes, v: Vertex) -> bool {
        // SAFETY: the type is the shape's.
        unsafe { boxes.message::<u64>(Side::Inbox, v).read() != 0 }
    }

    #[inline(always)]
    unsafe fn write(self, boxes: Boxes, v: Vertex) {
        let accuracy = &v.context.accuracy;
        // SAFETY: each format has the type that the shape gives it.
        unsafe {
            match boxes.format {
                Format::Narrow => write::<Narrow>(boxes, v, Narrow::store(accuracy.narrow(self), Self::BIAS)),
                Format::Double => write::<Double>(boxes, v, Sum(accuracy.double(self))),
                Format::Wide => write::<Wide>(boxes, v, self.to_wide()),
            }
        }
    }

    #[inline(always)]
    unsafe fn read(boxes: Boxes, v: Vertex, has_come: bool) -> Self {
        // Mirrors have stored parts of the sum on its way. No part is larger than the whole, so checking that will do.
        let accuracy = &v.context.accuracy;
        // SAFETY: as in `write`.
        unsafe {
            match boxes.format {
                Format::Narrow => {
                    Self::new(accuracy.narrow_sum(Narrow::scale(Self::BIAS) * read_float(boxes, v, has_come)))
                }
                Format::Double => Self::new(accuracy.double(Self::new(read_float(boxes, v, has_come)))),
                Format::Wide => Self::from_wide(read(boxes, v, has_come)),
            }
        }
    }
}
