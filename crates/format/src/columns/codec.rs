//! A column as bytes, for the network and the disk.
//!
//! `kind: u8, rows: u64, has NULLs: u8, [validity words], values`, all little-endian. Integers, and the
//! lengths of strings, are stored as their distance from the smallest, in the fewest whole bytes.
//! Checksums are the business of whoever carries the bytes.

use crate::columns::{Bitmap, Column, Data, Kind, Strings};

/// The bytes are not an encoded column.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("an encoded column is corrupt")]
pub struct Corrupt;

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
        out.push(KINDS.iter().position(|&kind| kind == self.kind()).expect("every kind is listed") as u8);
        out.extend((self.len() as u64).to_le_bytes());
        out.push(self.valid().is_some().into());
        if let Some(valid) = self.valid() {
            out.extend(valid.words.iter().flat_map(|word| word.to_le_bytes()));
        }
        match self.data() {
            Data::Ints(values) => put_ints(out, values.iter().copied()),
            Data::Floats(values) => out.extend(values.iter().flat_map(|value| value.to_le_bytes())),
            Data::Strings(values) => {
                put_ints(out, values.iter().map(|string| string.len() as i64));
                out.extend_from_slice(values.bytes());
            }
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
        let valid = match array(bytes)? {
            [0] => None,
            [1] => Some(Bitmap::from_words(items(bytes, rows.div_ceil(64), u64::from_le_bytes)?, rows)),
            _ => return Err(Corrupt),
        };
        let data = match kind {
            Kind::Float => Data::Floats(items(bytes, rows, f64::from_le_bytes)?),
            Kind::Text | Kind::Bytes => {
                let lengths = take_ints(bytes, rows)?.into_iter().map(|length| length as usize);
                let total = lengths.clone().fold(0, usize::saturating_add);
                let all = bytes.split_off(..total).ok_or(Corrupt)?;
                Data::Strings(Strings::from_lengths(lengths, all.to_vec()).ok_or(Corrupt)?)
            }
            _ => Data::Ints(take_ints(bytes, rows)?),
        };
        Ok(Self::from_parts(kind, data, valid))
    }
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
