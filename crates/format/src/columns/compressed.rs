//! A column in few bytes, for edge columns, which have a value for each of billions of rows.
//!
//! Numbers and times go through Pcodec (Loncaric, Jeppesen and Zinberg, 2025), which finds that amounts are whole cents
//! and times whole seconds, and codes the rest close to its entropy. Strings that repeat become numbers, with a dictionary.
//!
//! The layout is a byte for the [`Form`], and then:
//!
//! | form | bytes |
//! |---|---|
//! | plain | The column as [`Column::encode`] has it |
//! | values | `has NULLs: u8, [validity words]`, and then the words of booleans, or else a standalone Pcodec file |
//! | dictionary | The distinct strings as an encoded column, and then each row's number among them as `values` |
//!
//! The kind and the number of rows are not stored, so the reader must know them.

use std::collections::HashMap;

use arrow_array::types::ArrowPrimitiveType;
use arrow_array::{Array, BooleanArray, Int64Array, PrimitiveArray};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use pco::data_types::Number;
use pco::{ChunkConfig, DeltaSpec};

use crate::columns::{Bitmap, Column, Corrupt, Kind, Value};

/// Pcodec makes up to two to this power of bins. More take longer to find, and save under a hundredth.
const LEVEL: usize = 4;

#[repr(u8)]
enum Form {
    Plain,
    Values,
    Dictionary,
}

impl Column {
    /// Appends the column's compressed bytes to `out`.
    pub fn compress_into(&self, out: &mut Vec<u8>) {
        match self {
            Self::Bool(array) => {
                begin_values(out, array.nulls());
                put_bits(out, array.values());
            }
            Self::Int(array) => put_numbers(out, array),
            Self::Float(array) => put_numbers(out, array),
            Self::Date(array) => put_numbers(out, array),
            Self::Timestamp(array) => put_numbers(out, array),
            Self::Text(_) | Self::Bytes(_) => match self.dictionary() {
                Some((distinct, codes)) => {
                    out.push(Form::Dictionary as u8);
                    distinct.encode_into(out);
                    put_numbers(out, &codes);
                }
                None => self.put_uncompressed(out),
            },
        }
    }

    /// Appends the column in the plain form, which takes no time to make.
    pub(crate) fn put_uncompressed(&self, out: &mut Vec<u8>) {
        out.push(Form::Plain as u8);
        self.encode_into(out);
    }

    /// The column of this `kind`, with so many `rows`, that [`compress_into`](Self::compress_into) turned into `bytes`.
    pub fn decompress(kind: Kind, rows: usize, mut bytes: &[u8]) -> Result<Self, Corrupt> {
        let form = *bytes.split_off_first().ok_or(Corrupt)?;
        let column = if form == Form::Values as u8 {
            take_values(kind, rows, bytes)?
        } else if form == Form::Dictionary as u8 {
            let distinct = Self::decode_from(&mut bytes)?;
            let bytes = bytes.strip_prefix(&[Form::Values as u8]).ok_or(Corrupt)?;
            let codes = take_values(Kind::Int, rows, bytes)?;
            let row = |code| match code {
                Value::Null => Ok(None),
                Value::Int(code) if (0..distinct.len() as i64).contains(&code) => Ok(Some(code as u32)),
                _ => Err(Corrupt),
            };
            distinct.take_rows(&codes.iter().map(row).collect::<Result<_, _>>()?)
        } else if form == Form::Plain as u8 {
            Self::decode(bytes)?
        } else {
            return Err(Corrupt);
        };
        if column.kind() == kind && column.len() == rows { Ok(column) } else { Err(Corrupt) }
    }

    /// The distinct strings, and each row's number among them, unless most rows differ.
    fn dictionary(&self) -> Option<(Self, Int64Array)> {
        let mut numbers = HashMap::new();
        let mut first_rows = Vec::new();
        let mut codes = Vec::with_capacity(self.len());
        for (value, row) in self.iter().zip(0..) {
            let Value::String(string) = value else {
                codes.push(0);
                continue;
            };
            codes.push(*numbers.entry(string).or_insert_with(|| {
                first_rows.push(Some(row));
                first_rows.len() as i64 - 1
            }));
            if 2 * first_rows.len() > self.len() {
                return None;
            }
        }
        Some((self.take(first_rows), Int64Array::new(codes.into(), self.as_array().nulls().cloned())))
    }
}

fn begin_values(out: &mut Vec<u8>, nulls: Option<&NullBuffer>) {
    let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
    out.extend([Form::Values as u8, nulls.is_some().into()]);
    if let Some(nulls) = nulls {
        put_bits(out, nulls.inner());
    }
}

fn put_bits(out: &mut Vec<u8>, bits: &BooleanBuffer) {
    out.extend(Bitmap::from(bits.clone()).words().iter().flat_map(|word| word.to_le_bytes()));
}

/// Only the rows that are not NULL have a number.
fn put_numbers<T: ArrowPrimitiveType<Native: Number>>(out: &mut Vec<u8>, array: &PrimitiveArray<T>) {
    begin_values(out, array.nulls());
    // Rows are in the order of their edges, so one says nothing of the next.
    let config = ChunkConfig::default().with_compression_level(LEVEL).with_delta_spec(DeltaSpec::NoOp);
    let compressed = match array.null_count() {
        0 => pco::standalone::simple_compress(array.values(), &config),
        _ => pco::standalone::simple_compress(&Vec::from_iter(array.iter().flatten()), &config),
    };
    out.extend(compressed.expect("the settings suit any numbers"));
}

fn take_values(kind: Kind, rows: usize, mut bytes: &[u8]) -> Result<Column, Corrupt> {
    let nulls = match bytes.split_off_first() {
        Some(0) => None,
        Some(1) => Some(NullBuffer::new(take_bits(&mut bytes, rows)?)),
        _ => return Err(Corrupt),
    };
    Ok(match kind {
        Kind::Bool => Column::Bool(BooleanArray::new(take_bits(&mut bytes, rows)?, nulls)),
        Kind::Int => Column::Int(take_numbers(bytes, rows, nulls)?),
        Kind::Float => Column::Float(take_numbers(bytes, rows, nulls)?),
        Kind::Date => Column::Date(take_numbers(bytes, rows, nulls)?),
        Kind::Timestamp => Column::Timestamp(take_numbers(bytes, rows, nulls)?),
        Kind::Text | Kind::Bytes => return Err(Corrupt),
    })
}

fn take_bits(bytes: &mut &[u8], rows: usize) -> Result<BooleanBuffer, Corrupt> {
    let words = bytes.split_off(..8 * rows.div_ceil(64)).ok_or(Corrupt)?;
    let words = words.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
    Ok(Bitmap::from_words(words.collect(), rows).as_arrow().clone())
}

fn take_numbers<T: ArrowPrimitiveType<Native: Number>>(
    bytes: &[u8],
    rows: usize,
    nulls: Option<NullBuffer>,
) -> Result<PrimitiveArray<T>, Corrupt> {
    let mut numbers = vec![T::Native::default(); rows - nulls.as_ref().map_or(0, NullBuffer::null_count)];
    let progress = pco::standalone::simple_decompress_into(bytes, &mut numbers).map_err(|_| Corrupt)?;
    if !progress.finished || progress.n_processed != numbers.len() {
        return Err(Corrupt);
    }
    if let Some(nulls) = &nulls {
        let present = std::mem::replace(&mut numbers, vec![T::Native::default(); rows]);
        nulls.valid_indices().zip(present).for_each(|(row, number)| numbers[row] = number);
    }
    Ok(PrimitiveArray::new(numbers.into(), nulls))
}
