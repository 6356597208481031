//! One value for each vertex.

use std::cell::Cell;
use std::marker::PhantomData;
use std::sync::Arc;

use bytemuck::Pod;

use crate::cells::{Cells, prefetch_next_run};
use crate::checkpoint::Persist;
use crate::engine::Engine;
use crate::meter::Charge;
use crate::numbers::{Format, Narrow, Real, Wide};
use crate::shard::Shard;
use crate::update::Update;
use crate::vertex::{Context, PassId, Vertex};

/// One value for each vertex, zero at first. A clone is another name for the same values.
#[derive(Clone)]
pub struct Field<T> {
    column: Arc<Column>,
    value: PhantomData<T>,
}

impl<T: Value> Field<T> {
    pub(crate) fn new(engine: &Engine, format: Format, charge: Charge) -> Self {
        let context = &engine.context;
        let size = T::size(format);
        let units = (context.masters() * size).div_ceil(size_of::<Unit>());
        let units = Cells::pooled(units, units, &context.workers, &context.pool);
        let column = Column { units, size, format, pass: context.pass, _charge: charge };
        Self { column: engine.containers.track(column), value: PhantomData }
    }

    /// The vertex's value.
    #[inline]
    pub fn get(&self, v: Vertex) -> T {
        // SAFETY: the column was made with this type's size.
        unsafe { T::load(&self.column, v) }
    }

    /// Replaces the vertex's value.
    #[inline]
    pub fn set(&self, v: Vertex, value: T) {
        // SAFETY: as in `get`.
        unsafe { value.store(&self.column, v) }
    }

    /// Replaces the vertex's value with a function of it.
    #[inline]
    pub fn update(&self, v: Vertex, change: impl FnOnce(T) -> T) {
        self.set(v, change(self.get(v)));
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.column, &other.column)
    }
}

impl<T: Pod + Send + Sync> Field<T> {
    /// This thread's view of all masters' values.
    ///
    /// # Safety
    /// The caller must hold the lock of the context's pass, and keep its threads' writes apart.
    pub(crate) unsafe fn share(&self, context: &Context) -> &[Cell<T>] {
        assert!(context.pass == self.column.pass, "a container is used only in the pass that made it");
        // SAFETY: the column holds a `T` for every master of its pass.
        unsafe { std::slice::from_raw_parts(self.column.units.start().cast().as_ptr(), context.masters()) }
    }
}

/// What a [`Field`] can hold: a [`Real`], or any plain data.
pub trait Value: Stored {}

impl<T: Stored> Value for T {}

/// The engine's side of [`Value`]. It cannot be named outside this crate.
pub trait Stored: Copy + Send + Sync + 'static {
    /// The widest format that it may come to need, if it depends on the format.
    const WIDEST_FORMAT: Option<Format> = None;

    fn size(format: Format) -> usize;

    /// # Safety
    /// The column's values must have this type's [`size`](Self::size).
    unsafe fn load(column: &Column, v: Vertex) -> Self;

    /// # Safety
    /// As for [`load`](Self::load).
    unsafe fn store(self, column: &Column, v: Vertex);
}

impl<T: Pod + Send + Sync> Stored for T {
    fn size(_: Format) -> usize {
        size_of::<T>()
    }

    #[inline(always)]
    unsafe fn load(column: &Column, v: Vertex) -> Self {
        // SAFETY: by the caller's promise.
        unsafe { column.cell(v) }.get()
    }

    #[inline(always)]
    unsafe fn store(self, column: &Column, v: Vertex) {
        // SAFETY: by the caller's promise.
        unsafe { column.cell(v) }.set(self);
    }
}

impl Stored for Real {
    const WIDEST_FORMAT: Option<Format> = Some(Format::Wide);

    fn size(format: Format) -> usize {
        match format {
            Format::Narrow => size_of::<<Narrow as Update>::Wire>(),
            Format::Double => size_of::<f64>(),
            Format::Wide => size_of::<Wide>(),
        }
    }

    #[inline(always)]
    unsafe fn load(column: &Column, v: Vertex) -> Self {
        // SAFETY: each format has the type whose size `size` gives.
        unsafe {
            match column.format {
                Format::Narrow => Self::new(Narrow::unpack(column.cell(v).get()).to_f64(Self::BIAS)),
                Format::Double => Self::new(column.cell(v).get()),
                Format::Wide => Self::from_wide(column.cell(v).get()),
            }
        }
    }

    #[inline(always)]
    unsafe fn store(self, column: &Column, v: Vertex) {
        let accuracy = &v.context.accuracy;
        // SAFETY: as in `load`.
        unsafe {
            match column.format {
                Format::Narrow => column.cell(v).set(Narrow::store(accuracy.narrow(self), Self::BIAS)),
                Format::Double => column.cell(v).set(accuracy.double(self)),
                Format::Wide => column.cell(v).set(self.to_wide()),
            }
        }
    }
}

/// A column is made of these, so that it is aligned for any value.
type Unit = u128;

/// A field's memory: `size` bytes for each master.
pub struct Column {
    units: Cells<Unit>,
    size: usize,
    format: Format,
    pass: PassId,
    _charge: Charge,
}

impl Column {
    /// # Safety
    /// `T` must have the column's size.
    #[inline(always)]
    unsafe fn cell<'a, T: Pod>(&'a self, v: Vertex<'a>) -> &'a Cell<T> {
        const { assert!(align_of::<T>() <= align_of::<Unit>(), "a field's values are aligned to 16 at most") };
        // SAFETY: the column has a value for every master of its pass, and this one is lent to this thread.
        unsafe {
            let cell = self.units.start().cast::<Cell<T>>().add(v.place_in(self.pass));
            prefetch_next_run(cell);
            cell.as_ref()
        }
    }

    fn bytes<'a>(&'a self, v: Vertex<'a>) -> &'a [Cell<u8>] {
        // SAFETY: as in `cell`.
        unsafe {
            let start = self.units.start().cast::<Cell<u8>>().add(v.place_in(self.pass) * self.size);
            std::slice::from_raw_parts(start.as_ptr(), self.size)
        }
    }
}

impl Persist for Column {
    fn size(&self) -> usize {
        self.units.len() * size_of::<Unit>()
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        shard.vertices().for_each(|v| out.extend(self.bytes(v).iter().map(Cell::get)));
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        shard.vertices().try_for_each(|v| {
            let value = saved.split_off(..self.size)?;
            self.bytes(v).iter().zip(value).for_each(|(byte, &saved)| byte.set(saved));
            Some(())
        })
    }
}
