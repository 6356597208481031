//! A column that stays in memory for long, in as few whole bytes a value as it needs. Any row can still be read at once.
//!
//! Times are seldom finer than seconds, and amounts than cents. So both usually fit in four bytes, as steps from their least.

use std::hint::select_unpredictable;
use std::ops::{Range, RangeInclusive};

use crate::columns::{Column, Kind, Value};

/// The steps that are tried between integers and between times, and the denominators that are tried for floats.
const STEPS: [i64; 4] = [86_400_000_000, 1_000_000, 1000, 1];
const DENOMINATORS: [f64; 3] = [1.0, 100.0, 10_000.0];

/// Adding and then subtracting this rounds any float of under 2^51 to a whole number.
const ROUNDER: f64 = (3u64 << 51) as f64;

/// A [`Column`], in less memory.
#[derive(Clone, Debug)]
pub struct Narrow(Form);

#[derive(Clone, Debug)]
enum Form {
    Plain(Column),
    Steps(Scale, Counts),
}

/// A value is `least + step × count`. A float is that over the denominator.
#[derive(Clone, Copy, Debug)]
struct Scale {
    kind: Kind,
    least: i64,
    step: i64,
    denominator: f64,
}

#[derive(Clone, Debug)]
enum Counts {
    Short(Vec<u16>),
    Long(Vec<u32>),
}

/// Evaluates `$body` with the list inside counts of either width.
macro_rules! with_counts {
    ($counts:expr, $list:ident => $body:expr) => {
        match $counts {
            Counts::Short($list) => $body,
            Counts::Long($list) => $body,
        }
    };
}

#[inline]
fn wide(count: impl Into<u32>) -> u32 {
    count.into()
}

impl Narrow {
    /// One with the same values. It shares no memory with the column, which may be a slice of a larger one.
    pub fn of(column: &Column) -> Self {
        let form = match column {
            _ if column.null_count() > 0 => None,
            Column::Int(values) => in_steps(values.values(), Kind::Int, 1.0),
            Column::Timestamp(values) => in_steps(values.values(), Kind::Timestamp, 1.0),
            Column::Date(days) => {
                in_steps(&Vec::from_iter(days.values().iter().map(|&it| it.into())), Kind::Date, 1.0)
            }
            Column::Float(values) => DENOMINATORS.into_iter().find_map(|denominator| {
                in_steps(&numerators(values.values(), denominator)?, Kind::Float, denominator)
            }),
            _ => None,
        };
        Self(form.unwrap_or_else(|| Form::Plain(column.take_rows(&(0..column.len() as u32).collect()))))
    }

    /// About how many bytes it takes.
    pub fn memory(&self) -> usize {
        match &self.0 {
            Form::Plain(column) => column.memory(),
            Form::Steps(_, counts) => with_counts!(counts, list => size_of_val(&list[..])),
        }
    }

    /// The integer, date or time in a row, unless that is NULL.
    #[inline]
    pub fn integer(&self, row: usize) -> Option<i64> {
        match &self.0 {
            Form::Plain(column) => match column.get(row) {
                Value::Int(value) => Some(value),
                _ => None,
            },
            Form::Steps(scale, counts) => Some(scale.at(with_counts!(counts, list => wide(list[row])))),
        }
    }

    /// Those of some rows whose values are within some bounds, if the rows are in order. A NULL counts as the least integer.
    #[inline]
    pub fn within(&self, rows: Range<usize>, bounds: &RangeInclusive<i64>) -> Range<usize> {
        let count_below = |is_below: &dyn Fn(i64) -> bool| {
            let Range { mut start, mut end } = rows;
            while start < end {
                let middle = start + (end - start) / 2;
                if is_below(self.integer(middle).unwrap_or(i64::MIN)) {
                    start = middle + 1
                } else {
                    end = middle
                }
            }
            start - rows.start
        };
        let (first, last) = (*bounds.start(), *bounds.end());
        let [before, through] = match &self.0 {
            _ if first == i64::MIN && last == i64::MAX => [0, rows.len()],
            Form::Plain(_) => [count_below(&|value| value < first), count_below(&|value| value <= last)],
            Form::Steps(scale, counts) => with_counts!(counts, list => {
                let list = &list[rows.clone()];
                [list.partition_point(|&it| scale.at(wide(it)) < first), list.partition_point(|&it| scale.at(wide(it)) <= last)]
            }),
        };
        rows.start + before..rows.start + through.max(before)
    }

    /// Narrows each of some lists of rows, as [`within`](Self::within) does.
    pub fn narrow_each(&self, lists: &mut [Range<u32>], bounds: &RangeInclusive<i64>) {
        let Form::Steps(scale, counts) = &self.0 else {
            return lists.iter_mut().for_each(|rows| {
                let within = self.within(rows.start as usize..rows.end as usize, bounds);
                *rows = within.start as u32..within.end as u32;
            });
        };
        // How many steps from the least are below each bound.
        let limits = [i128::from(*bounds.start()), i128::from(*bounds.end()) + 1];
        let limits = limits
            .map(|limit| ((limit - i128::from(scale.least)).max(0) as u128).div_ceil(scale.step as u128));
        for rows in lists {
            let [before, through] =
                with_counts!(counts, list => limits.map(|limit| count_below(list, rows, limit)));
            *rows = rows.start + before..rows.start + through.max(before);
        }
    }

    /// What `map` makes of the integer in each of some rows, of which none is NULL.
    #[inline]
    pub fn map_integers<T>(&self, rows: &[u32], map: impl Fn(i64) -> T) -> Vec<T> {
        match &self.0 {
            Form::Plain(_) => {
                rows.iter().map(|&row| map(self.integer(row as usize).expect("it is not NULL"))).collect()
            }
            Form::Steps(scale, counts) => {
                with_counts!(counts, list => rows.iter().map(|&row| map(scale.at(wide(list[row as usize])))).collect())
            }
        }
    }

    /// The given rows, in the given order.
    pub fn take(&self, rows: &[u32]) -> Column {
        match &self.0 {
            Form::Plain(column) => column.take_rows(&rows.to_vec().into()),
            Form::Steps(scale, counts) => {
                // The reads overlap in a loop of their own, and the arithmetic is then done in vectors.
                let taken: Vec<u32> =
                    with_counts!(counts, list => rows.iter().map(|&row| wide(list[row as usize])).collect());
                scale.column(taken.iter().copied())
            }
        }
    }

    /// All its rows.
    pub fn widen(&self) -> Column {
        match &self.0 {
            Form::Plain(column) => column.clone(),
            Form::Steps(scale, counts) => {
                with_counts!(counts, list => scale.column(list.iter().map(|&count| wide(count))))
            }
        }
    }

    /// The form in which it is sent, which only the same build reads.
    pub fn encode(&self) -> Vec<u8> {
        let (width, mut out) = match &self.0 {
            Form::Plain(column) => (0, column.encode()),
            Form::Steps(Scale { least, step, denominator, .. }, counts) => {
                let mut out = with_counts!(counts, list => bytemuck::cast_slice(list).to_vec());
                out.extend_from_slice(bytemuck::bytes_of(&[*least, *step, *denominator as i64]));
                (if let Counts::Short(_) = counts { 2 } else { 4 }, out)
            }
        };
        out.push(width);
        out
    }

    /// The inverse of [`encode`](Self::encode), for a column of this `kind` with so many `rows`.
    pub fn decode(bytes: &[u8], kind: Kind, rows: usize) -> Option<Self> {
        let (&width, bytes) = bytes.split_last()?;
        if width == 0 {
            let column = Column::decode(bytes).ok().filter(|it| it.kind() == kind && it.len() == rows)?;
            return Some(Self(Form::Plain(column)));
        }
        let (counts, scale) = bytes.split_at_checked(usize::from(width) * rows)?;
        let [least, step, denominator]: [i64; 3] = bytemuck::try_pod_read_unaligned(scale).ok()?;
        let counts = match width {
            2 => Counts::Short(bytemuck::pod_collect_to_vec(counts)),
            4 => Counts::Long(bytemuck::pod_collect_to_vec(counts)),
            _ => return None,
        };
        Some(Self(Form::Steps(Scale { kind, least, step, denominator: denominator as f64 }, counts)))
    }
}

impl Scale {
    #[inline]
    fn at(self, count: u32) -> i64 {
        self.least.wrapping_add(self.step.wrapping_mul(count.into()))
    }

    #[inline]
    fn column(self, counts: impl Iterator<Item = u32>) -> Column {
        if self.kind == Kind::Float {
            // A numerator is under 2^52, so floats hold it and its parts exactly.
            let (least, step) = (self.least as f64, self.step as f64);
            return Column::floats(
                counts.map(|count| (least + step * f64::from(count)) / self.denominator).collect(),
            );
        }
        let values = counts.map(|count| self.at(count));
        match self.kind {
            Kind::Date => Column::Date(Vec::from_iter(values.map(|day| day as i32)).into()),
            Kind::Timestamp => Column::Timestamp(Vec::from_iter(values).into()),
            _ => Column::ints(values.collect()),
        }
    }
}

/// How many of the counts in some rows, which are in order, are below a limit.
#[inline]
fn count_below<T: Copy + Into<u32>>(counts: &[T], rows: &Range<u32>, limit: u128) -> u32 {
    /// So many are counted in vectors, which takes no branch.
    const AT_ONCE: usize = 32;
    let Range { mut start, mut end } = *rows;
    let Ok(limit @ 1..) = u32::try_from(limit) else { return if limit == 0 { 0 } else { end - start } };
    while end - start > AT_ONCE as u32 {
        let middle = start + (end - start) / 2;
        (start, end) =
            select_unpredictable(wide(counts[middle as usize]) < limit, (middle + 1, end), (start, middle));
    }
    let is_below = |(&count, at): (&T, u32)| u32::from((wide(count) < limit) & (at < end - start));
    let below: u32 = match counts[start as usize..].first_chunk::<AT_ONCE>() {
        Some(next) => next.iter().zip(0..AT_ONCE as u32).map(is_below).sum(),
        None => counts[start as usize..].iter().zip(0..).map(is_below).sum(),
    };
    start + below - rows.start
}

/// The whole numbers that give back every bit of some floats when they are divided by the denominator, if there are such.
fn numerators(values: &[f64], denominator: f64) -> Option<Vec<i64>> {
    let numerator =
        |value: f64| (value * denominator + ROUNDER).to_bits().wrapping_sub(ROUNDER.to_bits()) as i64;
    let is_exact = |&value: &f64| {
        ((numerator(value) as f64 / denominator).to_bits() == value.to_bits())
            & (numerator(value).unsigned_abs() < 1 << 52)
    };
    let all_exact = |values: &[f64]| values.iter().fold(true, |all, value| all & is_exact(value));
    values.chunks(64).all(all_exact).then(|| values.iter().map(|&value| numerator(value)).collect())
}

fn in_steps(values: &[i64], kind: Kind, denominator: f64) -> Option<Form> {
    let least = values.iter().copied().min()?;
    let range = values.iter().copied().max()?.abs_diff(least);
    // Below 2^53 floats divide exactly where integers would, and several at a time.
    let mut steps =
        STEPS.into_iter().filter(|&step| range < 1 << 53 && range / step as u64 <= u32::MAX.into());
    steps.find_map(|step| {
        let count = |value: i64| (value.wrapping_sub(least) as f64 / step as f64 + ROUNDER).to_bits() as u32;
        let scale = Scale { kind, least, step, denominator };
        let all_exact =
            |values: &[i64]| values.iter().fold(true, |all, &it| all & (scale.at(count(it)) == it));
        let counts = || match range / step as u64 <= u16::MAX.into() {
            true => Counts::Short(values.iter().map(|&it| count(it) as u16).collect()),
            false => Counts::Long(values.iter().map(|&it| count(it)).collect()),
        };
        (step == 1 || values.chunks(64).all(all_exact)).then(|| Form::Steps(scale, counts()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_lists_are_narrowed_as_each_would_be_alone() {
        for step in [1, 1000, 1 << 40] {
            let narrow = Narrow::of(&Column::ints((0..300).map(|it| (it * it / 40 - 500) * step).collect()));
            let bounds = [i64::MIN, -501 * step, -500 * step, -1, 0, 300 * step + 1, 1735 * step, i64::MAX];
            for bounds in bounds.into_iter().flat_map(|first| bounds.map(|last| first..=last)) {
                let mut lists = [0..0, 0..300, 3..35, 100..133, 140..141, 280..300];
                let alone =
                    lists.clone().map(|rows| narrow.within(rows.start as usize..rows.end as usize, &bounds));
                narrow.narrow_each(&mut lists, &bounds);
                assert_eq!(lists.map(|rows| rows.start as usize..rows.end as usize), alone, "{bounds:?}");
            }
        }
    }

    #[test]
    fn every_bit_of_any_column_comes_back_and_the_usual_ones_take_half_the_room() {
        let seconds = (0..1000).map(|it| 1_772_000_000_000_000 + it * it * 7_000_000);
        let usual = [
            Column::Timestamp(Vec::from_iter(seconds).into()),
            Column::floats((0..1000).map(|it| f64::from(it * it - 5000) / 100.0).collect()),
            Column::Date(vec![-3, 20_000, 20_001].into()),
            Column::ints(vec![i64::MAX, i64::MAX - 70_000]),
        ];
        let odd = [
            Column::ints(vec![i64::MIN, i64::MAX, 0]),
            Column::ints(vec![0, 1 << 32]),
            Column::Timestamp(vec![0, 999_999_999_999, 1_000_000].into()),
            Column::floats(vec![1.0, -0.0]),
            Column::floats(vec![0.1 + 0.2, 1.0]),
            Column::floats(vec![f64::NAN, 1.0]),
            Column::floats(vec![f64::INFINITY, f64::INFINITY]),
            Column::floats(vec![1e300, -1e300, 4e15]),
            Column::ints(vec![1, 2]).take([Some(1), None]),
            Column::texts(["a", "bc"]),
            Column::new(Kind::Float),
        ];
        for column in usual.iter().chain(&odd) {
            let sent = Narrow::of(column).encode();
            let narrow = Narrow::decode(&sent, column.kind(), column.len()).unwrap();
            assert_eq!(narrow.widen().encode(), column.encode());
            let backwards = Vec::from_iter((0..column.len() as u32).rev());
            assert_eq!(
                narrow.take(&backwards).encode(),
                column.take_rows(&backwards.clone().into()).encode()
            );
            assert!(Narrow::decode(&sent, column.kind(), column.len() + 1).is_none());
        }
        assert!(usual.iter().all(|column| 2 * Narrow::of(column).memory() <= column.memory()));
    }
}
