//! Reads a file's footer: its schema, its row groups, and who wrote it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use arrow_schema::{DataType, Schema};
use bytes::Bytes;
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::LogicalType;
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    FooterTail, ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader, ParquetStatisticsPolicy,
};
use phantom_format::columns::Kind;
use phantom_store::file::{File, Handle};

use super::contain::{contain, damaged};
use super::hints::{self, Hint};
use super::outline::Outline;
use super::{convert, ranges, wide_wholes};
use crate::split::Format;
use crate::survey::{Evidence, Found, Survey, Weight};
use crate::text::sample::Sample;
use crate::{Error, memory};

/// The key, in a result file's footer, of the label that says which question the file answers.
pub const LABEL_KEY: &str = "phantom.result";

/// Small row groups are joined up to this size, since every split parses the footer again.
const SPLIT_BYTES: u64 = 4 << 20;
/// A file is cut into about this many splits at most, whatever its footer says of its size.
const MOST_SPLITS: u64 = 1 << 15;
/// About how many times its stored size a footer takes while it is parsed, apart from its columns.
const FOOTER_EXPANSION: usize = 4;
/// The most memory that a parsed schema may take. This holds as many columns as a text file may have.
const LARGEST_SCHEMA: usize = 64 << 20;
/// The surveys of one table take turns with footers and schemas that are larger than this.
const LIGHT_BYTES: usize = 2 << 20;
/// A coordinator parses footers too, and has no memory limit that would stop it. Java's readers stop here as well.
const LARGEST_FOOTER: usize = 100 << 20;
/// A survey holds both, and must stay inside the 128 MiB that a load's request may take.
const LARGEST_FOOTER_WITH_SCHEMA: usize = 108 << 20;
/// A survey decodes Arrow's schema beside those, if it is no larger than this. That holds as many columns as a file may have.
const LARGEST_HINTS: usize = 8 << 20;

/// A file begins and ends with this.
pub const MAGIC: [u8; 4] = *b"PAR1";
/// Where two files meet: the length of a footer, and the magic twice.
const SEAM_BYTES: usize = FOOTER_SIZE + MAGIC.len();
/// The most that a footer may leave unaccounted for. Java's largest Bloom filter, whose length it may not give, fits in this.
const LARGEST_GAP: u64 = 129 << 20;
/// How much of a file is searched for a seam at a time.
const SEARCH_BYTES: u64 = 256 << 10;
/// Each place that looks like a seam costs a read, so a file with more of them than this is taken to have one.
const MOST_LIKENESSES: u32 = 256;

pub struct Footer {
    pub metadata: Arc<ParquetMetaData>,
    /// The writer's Arrow hints are ignored, so dictionaries, views and large strings all read as plain types.
    pub schema: Schema,
    /// Where in the file it begins.
    start: u64,
}

impl Footer {
    /// What its writer has noted under a `key`.
    pub fn value_of(&self, key: &str) -> Option<String> {
        let mut pairs = self.metadata.file_metadata().key_value_metadata()?.iter();
        pairs.find(|pair| pair.key == key).map(|pair| pair.value.clone().unwrap_or_default())
    }

    pub fn read(file: &File, handle: &Handle) -> Result<Self, Error> {
        let place = locate(file, handle)?;
        let start = place.start;
        let length = (place.end - start) as usize;
        memory::check(length, file, || "its footer".to_owned())?;
        let bytes = handle.read(place).map_err(|error| Error::at(file, error))?;
        let outline = outline(file, &bytes)?;
        let parsed_bytes = FOOTER_EXPANSION * length + outline.schema_bytes + outline.group_bytes();
        memory::check(parsed_bytes, file, || "its footer".to_owned())?;
        contain(file, || {
            let options = ParquetMetaDataOptions::new()
                .with_column_stats_policy(ParquetStatisticsPolicy::SkipAll)
                .with_size_stats_policy(ParquetStatisticsPolicy::SkipAll);
            let metadata = ParquetMetaDataReader::decode_metadata_with_options(&bytes, Some(&options))?;
            let schema = parquet_to_arrow_schema(metadata.file_metadata().schema_descr(), None)?;
            Ok::<_, ParquetError>(Self { metadata: Arc::new(metadata), schema, start })
        })
    }

    /// Its index, if pandas has stored that as a range.
    pub fn range(&self) -> Option<ranges::Range> {
        ranges::Range::of(
            self.value_of(ranges::KEY)?.as_bytes(),
            self.metadata.file_metadata().num_rows() as u64,
        )
    }

    /// The number, among the file's columns of values, of the flat column called `name`.
    pub fn column(&self, name: &str) -> Option<usize> {
        let columns = self.metadata.file_metadata().schema_descr().columns();
        columns.iter().position(|column| column.path().parts() == [name])
    }

    /// The same for the column at this `place` in the file's schema.
    pub fn column_at(&self, place: usize) -> Option<usize> {
        self.column(self.schema.fields().get(place)?.name())
    }

    /// Fails if this is the footer of the last of several files that were joined into one.
    pub fn refuse_joined(&self, file: &File, handle: &Handle) -> Result<(), Error> {
        let chunks = self.metadata.row_groups().iter().flat_map(|group| group.columns());
        let parts = chunks.flat_map(|chunk| {
            let first_page = chunk.dictionary_page_offset().filter(|&offset| offset > 0);
            [
                first_page.or(Some(chunk.data_page_offset())).zip(Some(chunk.compressed_size())),
                chunk.column_index_offset().zip(chunk.column_index_length().map(i64::from)),
                chunk.offset_index_offset().zip(chunk.offset_index_length().map(i64::from)),
                chunk.bloom_filter_offset().zip(Some(chunk.bloom_filter_length().map_or(0, i64::from))),
            ]
        });
        let ends = parts.flatten().map(|(offset, length)| offset.saturating_add(length).max(0) as u64);
        refuse_seam(file, handle, self.start.saturating_sub(ends.fold(MAGIC.len() as u64, u64::max)))
    }
}

/// Fails if one file ends and another begins within the first `gap` bytes, which is how many the footer does not account for.
///
/// A footer counts offsets from the start of its own file, so the last of several would describe the first one's rows.
/// The gap is then all the earlier files, and whatever padding or metadata the last has. A sound file can have those too.
fn refuse_seam(file: &File, handle: &Handle, gap: u64) -> Result<(), Error> {
    let read = |range| handle.read(range).map_err(|error| Error::at(file, error));
    let first = gap.saturating_sub(LARGEST_GAP);
    let mut end = gap + MAGIC.len() as u64;
    let mut likenesses = 0;
    while end - first >= SEAM_BYTES as u64 {
        let start = end.saturating_sub(SEARCH_BYTES).max(first);
        for (offset, bytes) in read(start..end)?.windows(SEAM_BYTES).enumerate().rev() {
            let ([length, MAGIC, MAGIC], _) = bytes.as_chunks() else { continue };
            let footer_end = start + offset as u64;
            let Some(footer) = footer_end.checked_sub(u32::from_le_bytes(*length).into()) else { continue };
            likenesses += 1;
            // In Thrift, a footer begins with version 1 or 2 and then a list.
            if likenesses > MOST_LIKENESSES || matches!(read(footer..footer + 3)?[..], [0x15, 2 | 4, 0x19]) {
                let reason = "it is several files joined into one, which Parquet does not allow";
                return Err(Error::at(file, format!("{reason}; load them as a folder")));
            }
        }
        end = start + SEAM_BYTES as u64 - 1;
    }
    if gap > LARGEST_GAP {
        return Err(damaged(file, format!("its footer does not account for {gap} of its bytes")));
    }
    Ok(())
}

/// Where a file's footer is.
fn locate(file: &File, handle: &Handle) -> Result<Range<u64>, Error> {
    let too_short = || damaged(file, "it is too short for its footer");
    let end = file.len.checked_sub(FOOTER_SIZE as u64).ok_or_else(too_short)?;
    let tail = handle.read(end..file.len).map_err(|error| Error::at(file, error))?;
    let tail = FooterTail::try_from(&tail[..]).map_err(|error| damaged(file, error))?;
    if tail.is_encrypted_footer() {
        return Err(Error::at(file, "it is encrypted, and Phantom cannot read encrypted Parquet"));
    }
    let start = end.checked_sub(tail.metadata_length() as u64).ok_or_else(too_short)?;
    if tail.metadata_length() > LARGEST_FOOTER {
        let reason = format!("its footer has more than {LARGEST_FOOTER} bytes; write it as several files");
        return Err(Error::at(file, reason));
    }
    Ok(start..end)
}

fn outline<'a>(file: &File, footer: &'a Bytes) -> Result<Outline<'a>, Error> {
    let outline = contain(file, || Outline::read(footer))?;
    let room = LARGEST_SCHEMA.min(LARGEST_FOOTER_WITH_SCHEMA.saturating_sub(footer.len()));
    if outline.schema_bytes > room {
        let reason = format!(
            "its schema would take more than {room} bytes of memory; write it with fewer columns or shorter names"
        );
        return Err(Error::at(file, reason));
    }
    Ok(outline)
}

/// Surveys a file from its footer alone. A coordinator does this, so only the schema is ever held in parsed form.
pub fn survey(file: &File, weight: &Weight) -> Result<Survey, Error> {
    let Described { mut survey, index, .. } = describe(file, weight)?;
    let index = index.filter(|name| survey.columns.iter().all(|found| found.name != *name));
    survey.columns.extend(index.map(|name| Found { name, kind: Evidence::Declared(Kind::Int) }));
    Ok(survey)
}

/// A file's survey, and what else a table with a log must know of it.
pub struct Described {
    pub survey: Survey,
    /// The field id of each column that has one.
    pub ids: Vec<Option<i32>>,
    pub is_by_spark: bool,
    /// The name of its [range](ranges), which is no column of a table with a log.
    index: Option<String>,
}

pub fn describe(file: &File, weight: &Weight) -> Result<Described, Error> {
    let handle = file.open()?;
    let place = locate(file, &handle)?;
    if place.end - place.start > LIGHT_BYTES as u64 {
        weight.allow_heavy(file)?;
    }
    let file = &file.based_on(place.start..file.len)?;
    let footer = handle.read(place.clone()).map_err(|error| Error::at(file, error))?;
    let outline = outline(file, &footer)?;
    if outline.groups == 0 {
        // Any other file is checked by the reader of its first split.
        refuse_seam(file, &handle, place.start.saturating_sub(MAGIC.len() as u64))?;
    }
    if outline.schema_bytes > LIGHT_BYTES {
        weight.allow_heavy(file)?;
    }
    let stored = contain(file, || Ok::<_, Error>(ParquetMetaDataReader::decode_schema(&footer)))?;
    let stored = stored.map_err(|error| match error.to_string() {
        // A writer has given a column a logical type that does not suit its physical one.
        reason if reason.contains("annotate") => Error::at(
            file,
            format!("its schema is one that Parquet does not allow; write it again ({reason})"),
        ),
        reason => damaged(file, reason),
    })?;
    let schema = contain(file, || parquet_to_arrow_schema(&stored, None))?;
    let leaves = stored.columns().iter();
    let flat: BTreeMap<_, _> =
        leaves.filter(|leaf| leaf.path().parts().len() == 1).map(|leaf| (leaf.name(), leaf)).collect();
    let mut ranges: Vec<Range<u64>> = Vec::new();
    let mut rows = 0u64;
    let mut bytes = 0u64;
    let mut full_at = 0;
    let fewest_groups = (outline.groups as u64).div_ceil(MOST_SPLITS);
    let add_group = |group_rows, group_bytes, _| {
        match ranges.last_mut() {
            Some(last) if bytes < full_at || last.end - last.start < fewest_groups => last.end += 1,
            last => {
                let index = last.map_or(0, |last| last.end);
                ranges.push(index..index + 1);
                full_at = bytes.saturating_add(SPLIT_BYTES);
            }
        }
        rows = rows.saturating_add(group_rows);
        bytes = bytes.saturating_add(group_bytes);
    };
    let parsed_bytes = FOOTER_EXPANSION * footer.len() + outline.schema_bytes + outline.group_bytes();
    let [hints, note] = contain(file, || outline.visit_groups(add_group))?;
    let hints = hints.filter(|hints| hints.len() <= LARGEST_HINTS).and_then(hints::read).unwrap_or_default();
    let mut wide = BTreeSet::new();
    if parsed_bytes <= LARGEST_SCHEMA && flat.values().any(|leaf| wide_wholes::may_be_wide(leaf)) {
        if parsed_bytes > LIGHT_BYTES {
            weight.allow_heavy(file)?;
        }
        wide = contain(file, || wide_wholes::names_in(&footer))?;
    }
    let columns = schema.fields().iter().enumerate().map(|(number, field)| Found {
        name: field.name().clone(),
        kind: match field.data_type() {
            // Writers give this type to a column that has nothing in it to judge by.
            DataType::Null => Evidence::Sampled(Sample::default()),
            &DataType::Decimal128(digits, scale) | &DataType::Decimal256(digits, scale)
                if scale > 0 || wide.contains(field.name()) =>
            {
                Evidence::Decimal([digits, scale as u8])
            }
            DataType::Decimal128(_, 0) | DataType::Decimal256(_, 0) => Evidence::WholeDecimal,
            DataType::Utf8 if let Some(Hint::Ordered) = hints.get(&number) => Evidence::Ordered,
            DataType::Float16 | DataType::Float32 => Evidence::Float32,
            DataType::Int64 if let Some(Hint::Duration(unit)) = hints.get(&number) => {
                Evidence::Duration(unit.clone())
            }
            DataType::FixedSizeBinary(_) if let Some(Hint::WideInteger) = hints.get(&number) => {
                Evidence::Unsupported
            }
            _ if flat
                .get(field.name().as_str())
                .is_some_and(|leaf| leaf.logical_type_ref() == Some(&LogicalType::Uuid)) =>
            {
                Evidence::Uuid
            }
            other => flat
                .get(field.name().as_str())
                .and_then(|leaf| convert::kind_of_column(leaf, other))
                .map_or(Evidence::Unsupported, Evidence::Declared),
        },
    });
    let infos = stored.root_schema().get_fields().iter().map(|field| field.get_basic_info());
    let ids = infos.map(|info| info.has_id().then(|| info.id())).collect();
    let mut ordered =
        note.filter(|note| note.len() <= LARGEST_HINTS).map(hints::ordered_by_pandas).unwrap_or_default();
    ordered.retain(|name| file.path.contains('=') && !flat.contains_key(name.as_str()));
    let survey = Survey {
        file: file.clone(),
        format: Format::Parquet,
        columns: columns.collect(),
        id_names: Vec::new(),
        ordered,
        ranges,
        rows,
        bytes,
    };
    let is_by_spark = memchr::memmem::find(&footer, super::calendar::SPARK_VERSION.as_bytes()).is_some();
    let index = note.and_then(|note| ranges::Range::of(note, rows)).map(|range| range.name);
    Ok(Described { survey, ids, is_by_spark, index })
}

/// Calls `visit` with the path and the rows of each row group that a `_metadata` file lists in other files. There are none if it is
/// not Parquet.
pub fn visit_summary(
    file: &File,
    mut visit: impl FnMut(&str, u64) -> Result<(), Error>,
) -> Result<(), Error> {
    if file.head(MAGIC.len() as u64)?[..] != MAGIC {
        return Ok(());
    }
    let handle = file.open()?;
    let footer = handle.read(locate(file, &handle)?).map_err(|error| Error::at(file, error))?;
    let outline = outline(file, &footer)?;
    let mut outcome = Ok(());
    let visit_group = |rows, _, path: &[u8]| {
        if outcome.is_ok() && !path.is_empty() {
            outcome = visit(&String::from_utf8_lossy(path), rows);
        }
    };
    contain(file, || outline.visit_groups(visit_group))?;
    outcome
}

/// The label and the columns' names of a file that Phantom wrote as a result, or `None` for any other file.
pub fn result_label(file: &File, handle: &Handle) -> Result<Option<(String, Vec<String>)>, Error> {
    let footer = Footer::read(file, handle)?;
    let metadata = footer.metadata.file_metadata();
    // Arrow carries the label over into a file that a user makes from a result.
    let has_our_writer = metadata.created_by().is_some_and(|writer| writer.starts_with("parquet-rs "));
    let label = footer.value_of(LABEL_KEY).filter(|_| has_our_writer);
    let columns = || footer.schema.fields().iter().map(|field| field.name().clone()).collect();
    Ok(label.map(|label| (label, columns())))
}
