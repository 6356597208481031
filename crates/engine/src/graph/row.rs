//! The types that a program can give as a row of its output, and the columns that they are stored as.

use phantom_format::graph::{PartColumn, Values};

/// A value that names a vertex by its [key](crate::Vertex::key). Users see its id.
#[derive(Clone, Copy, Debug)]
pub struct Key(pub i64);

/// What a row of output holds beside its vertex's id: nothing, one [`OutputCell`], or a tuple of up to eight.
pub trait OutputRow: Copy + Send {
    /// How many columns it makes.
    const COLUMNS: usize;
    /// About the most bytes that one takes once its output is packed. A row that is not a single value also counts
    /// its own size, since it is held while each of its columns is packed.
    const PACKED_BYTES: usize;

    /// Turns one shard's rows into its stored columns.
    fn columns(rows: Vec<Self>) -> Vec<PartColumn>;
}

/// What a column holds: an [`OutputValue`], or an `Option` of one, in which `None` is NULL.
pub trait OutputCell: Copy + Send {
    /// As in [`OutputRow`].
    const CELL_BYTES: usize;

    /// Turns one shard's cells into a stored column.
    fn column(cells: Vec<Self>) -> PartColumn;
}

/// A `u32`, an `i64`, an `f64` or a [`Key`].
pub trait OutputValue: Copy + Send {
    /// About the most bytes that one takes once it is packed.
    const VALUE_BYTES: usize;

    /// Turns values into their stored type.
    fn values(values: Vec<Self>) -> Values;
}

impl OutputValue for u32 {
    // Counts are packed into as few bits as the largest needs.
    const VALUE_BYTES: usize = 2;

    fn values(values: Vec<u32>) -> Values {
        Values::Counts(values)
    }
}

impl OutputValue for i64 {
    const VALUE_BYTES: usize = size_of::<i64>();

    fn values(values: Vec<i64>) -> Values {
        Values::Integers(values)
    }
}

/// Stored as an `f32`, which the bound of 1e-6 allows for.
impl OutputValue for f64 {
    const VALUE_BYTES: usize = size_of::<f32>();

    fn values(values: Vec<f64>) -> Values {
        Values::Reals(values.into_iter().map(|value| value as f32).collect())
    }
}

impl OutputValue for Key {
    const VALUE_BYTES: usize = size_of::<i64>();

    fn values(values: Vec<Key>) -> Values {
        Values::Keys(values.into_iter().map(|Key(key)| key).collect())
    }
}

impl<T: OutputValue> OutputCell for T {
    const CELL_BYTES: usize = T::VALUE_BYTES;

    fn column(cells: Vec<T>) -> PartColumn {
        T::values(cells).into()
    }
}

impl<T: OutputValue> OutputCell for Option<T> {
    const CELL_BYTES: usize = T::VALUE_BYTES + size_of::<Self>();

    fn column(cells: Vec<Self>) -> PartColumn {
        let present = cells.iter().map(Option::is_some).collect();
        let mut values = Vec::with_capacity(cells.len());
        values.extend(cells.into_iter().flatten());
        PartColumn { present: Some(present), values: T::values(values) }
    }
}

impl OutputRow for () {
    const COLUMNS: usize = 0;
    const PACKED_BYTES: usize = 1;

    fn columns(_: Vec<()>) -> Vec<PartColumn> {
        Vec::new()
    }
}

impl<T: OutputCell> OutputRow for T {
    const COLUMNS: usize = 1;
    const PACKED_BYTES: usize = T::CELL_BYTES;

    fn columns(rows: Vec<T>) -> Vec<PartColumn> {
        vec![T::column(rows)]
    }
}

macro_rules! tuple_row {
    ($($cell:ident $position:tt),*) => {
        impl<$($cell: OutputCell),*> OutputRow for ($($cell),*) {
            const COLUMNS: usize = [$($position),*].len();
            const PACKED_BYTES: usize = size_of::<Self>() $(+ $cell::CELL_BYTES + size_of::<$cell>())*;

            fn columns(rows: Vec<Self>) -> Vec<PartColumn> {
                vec![$($cell::column(rows.iter().map(|row| row.$position).collect())),*]
            }
        }
    };
}

tuple_row!(A 0, B 1);
tuple_row!(A 0, B 1, C 2);
tuple_row!(A 0, B 1, C 2, D 3);
tuple_row!(A 0, B 1, C 2, D 3, E 4);
tuple_row!(A 0, B 1, C 2, D 3, E 4, F 5);
tuple_row!(A 0, B 1, C 2, D 3, E 4, F 5, G 6);
tuple_row!(A 0, B 1, C 2, D 3, E 4, F 5, G 6, H 7);
