//! A column as bytes, for the network and the disk.
//!
//! The layout is `kind: u8, rows: u64, has NULLs: u8, [validity words], values`, all little-endian. Integers, and
//! the lengths of strings, are stored as their distance from the smallest, in one, two, four or eight bytes. That
//! and the short header are why this is not Arrow's IPC format: see `journal/arrow-columns.md`. Whoever carries the
//! bytes adds the checksum.

use arrow_array::{
    BooleanArray, Date32Array, Float64Array, Int64Array, LargeBinaryArray, LargeStringArray,
    TimestampMicrosecondArray,
};
use arrow_buffer::{NullBuffer, OffsetBuffer};

use crate::columns::{Bitmap, Column, Kind};

/// The bytes are not an encoded column.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("an encoded column is corrupt")]
pub struct Corrupt;

/// A kind is stored as its position here, so a new one goes at the end.
const KINDS: [Kind; 7] =
    [Kind::Bool, Kind::Int, Kind::Float, Kind::Text, Kind::Bytes, Kind::Date, Kind::Timestamp];

impl Column {
    /// The column as bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = Vec::new();
        self.encode_into(&mut out);
        out
    }

    /// Appends the column's bytes to `out`.
    pub fn encode_into(&self, out: &mut Vec<u8>) {
        let nulls = self.as_array().nulls().filter(|nulls| nulls.null_count() > 0);
        out.push(KINDS.iter().position(|&kind| kind == self.kind()).expect("every kind is listed") as u8);
        out.extend((self.len() as u64).to_le_bytes());
        out.push(nulls.is_some().into());
        if let Some(nulls) = nulls {
            let words = nulls.inner().bit_chunks().iter_padded().take(self.len().div_ceil(64));
            out.extend(words.flat_map(u64::to_le_bytes));
        }
        match self {
            Self::Bool(array) => {
                put_nullable_ints(out, (0..array.len()).map(|row| array.value(row).into()), nulls)
            }
            Self::Int(array) => put_nullable_ints(out, array.values().iter().copied(), nulls),
            Self::Date(array) => {
                put_nullable_ints(out, array.values().iter().map(|&days| days.into()), nulls)
            }
            Self::Timestamp(array) => put_nullable_ints(out, array.values().iter().copied(), nulls),
            Self::Float(array) if nulls.is_some() => {
                // Two nodes that make the same chunk must give a client the same bytes, whatever their decoders left in a NULL.
                out.extend(array.iter().flat_map(|value| value.unwrap_or_default().to_le_bytes()))
            }
            Self::Float(array) => out.extend(array.values().iter().flat_map(|value| value.to_le_bytes())),
            Self::Text(array) => put_strings(out, array.value_offsets(), array.value_data()),
            Self::Bytes(array) => put_strings(out, array.value_offsets(), array.value_data()),
        }
    }

    /// The column that [`encode`](Self::encode) turned into `bytes`.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, Corrupt> {
        let column = Self::decode_from(&mut bytes)?;
        if bytes.is_empty() { Ok(column) } else { Err(Corrupt) }
    }

    /// Reads one column from the front of `bytes`, and leaves the rest.
    pub fn decode_from(bytes: &mut &[u8]) -> Result<Self, Corrupt> {
        let kind = *KINDS.get(usize::from(array::<1>(bytes)?[0])).ok_or(Corrupt)?;
        let rows = usize::try_from(u64::from_le_bytes(array(bytes)?)).map_err(|_| Corrupt)?;
        let nulls = match array(bytes)? {
            [0] => None,
            [1] => {
                let valid = Bitmap::from_words(items(bytes, rows.div_ceil(64), u64::from_le_bytes)?, rows);
                Some(NullBuffer::new(valid.as_arrow().clone()))
            }
            _ => return Err(Corrupt),
        };
        Ok(match kind {
            Kind::Bool => {
                let bits = Bitmap::matching(&take_ints(bytes, rows)?, |value| value != 0);
                Self::Bool(BooleanArray::new(bits.as_arrow().clone(), nulls))
            }
            Kind::Int => Self::Int(Int64Array::new(take_ints(bytes, rows)?.into(), nulls)),
            Kind::Timestamp => {
                Self::Timestamp(TimestampMicrosecondArray::new(take_ints(bytes, rows)?.into(), nulls))
            }
            Kind::Date => {
                let days =
                    take_ints(bytes, rows)?.into_iter().map(|days| i32::try_from(days).map_err(|_| Corrupt));
                Self::Date(Date32Array::new(days.collect::<Result<Vec<_>, _>>()?.into(), nulls))
            }
            Kind::Float => {
                Self::Float(Float64Array::new(items(bytes, rows, f64::from_le_bytes)?.into(), nulls))
            }
            Kind::Bytes => Self::Bytes(take_strings(bytes, rows, nulls)?),
            Kind::Text => Self::Text(
                LargeStringArray::try_from_binary(take_strings(bytes, rows, nulls)?).map_err(|_| Corrupt)?,
            ),
        })
    }
}

fn put_strings(out: &mut Vec<u8>, offsets: &[i64], data: &[u8]) {
    put_ints(out, offsets.windows(2).map(|ends| ends[1] - ends[0]));
    out.extend_from_slice(&data[offsets[0] as usize..offsets[offsets.len() - 1] as usize]);
}

fn take_strings(
    bytes: &mut &[u8],
    rows: usize,
    nulls: Option<NullBuffer>,
) -> Result<LargeBinaryArray, Corrupt> {
    let lengths = take_ints(bytes, rows)?;
    // A negative length becomes a huge one, and fails with the total.
    let lengths = lengths.iter().map(|&length| length as usize);
    let data = bytes.split_off(..lengths.clone().fold(0, usize::saturating_add)).ok_or(Corrupt)?;
    LargeBinaryArray::try_new(OffsetBuffer::from_lengths(lengths), data.to_vec().into(), nulls)
        .map_err(|_| Corrupt)
}

/// Arrow leaves any value in a NULL row. Storing a value that the column has instead keeps the range narrow.
fn put_nullable_ints(
    out: &mut Vec<u8>,
    values: impl Iterator<Item = i64> + Clone,
    nulls: Option<&NullBuffer>,
) {
    let Some(nulls) = nulls else { return put_ints(out, values) };
    let filler = nulls.valid_indices().next().and_then(|row| values.clone().nth(row)).unwrap_or(0);
    let mut filled: Vec<_> = values.collect();
    (!nulls.inner()).set_indices().for_each(|row| filled[row] = filler);
    put_ints(out, filled.iter().copied());
}

fn put_ints(out: &mut Vec<u8>, values: impl Iterator<Item = i64> + Clone) {
    let least = values.clone().min().unwrap_or(0);
    let distances = values.map(|value| value.wrapping_sub(least) as u64);
    let widest = distances.clone().fold(0, |all, distance| all | distance);
    // A row takes at least a byte, so a corrupt row count cannot ask for more memory than the input implies.
    let width = (widest.max(1).ilog2() as u8 / 8 + 1).next_power_of_two();
    out.extend(least.to_le_bytes());
    out.push(width);
    match width {
        1 => out.extend(distances.map(|distance| distance as u8)),
        2 => out.extend(distances.flat_map(|distance| (distance as u16).to_le_bytes())),
        4 => out.extend(distances.flat_map(|distance| (distance as u32).to_le_bytes())),
        _ => out.extend(distances.flat_map(u64::to_le_bytes)),
    }
}

fn take_ints(bytes: &mut &[u8], rows: usize) -> Result<Vec<i64>, Corrupt> {
    let least = i64::from_le_bytes(array(bytes)?);
    match array(bytes)? {
        [1] => items(bytes, rows, |raw| least.wrapping_add(u8::from_le_bytes(raw).into())),
        [2] => items(bytes, rows, |raw| least.wrapping_add(u16::from_le_bytes(raw).into())),
        [4] => items(bytes, rows, |raw| least.wrapping_add(u32::from_le_bytes(raw).into())),
        [8] => items(bytes, rows, |raw| least.wrapping_add(i64::from_le_bytes(raw))),
        _ => Err(Corrupt),
    }
}

fn array<const N: usize>(bytes: &mut &[u8]) -> Result<[u8; N], Corrupt> {
    let (first, rest) = bytes.split_first_chunk().ok_or(Corrupt)?;
    *bytes = rest;
    Ok(*first)
}

fn items<const N: usize, T>(
    bytes: &mut &[u8],
    count: usize,
    parse: impl Fn([u8; N]) -> T,
) -> Result<Vec<T>, Corrupt> {
    let raw = bytes.split_off(..count.saturating_mul(N)).ok_or(Corrupt)?;
    Ok(raw.as_chunks().0.iter().map(|&item| parse(item)).collect())
}
