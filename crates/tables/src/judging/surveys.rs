//! The surveys of all of a table's files, in memory that does not grow with both files and columns.
//!
//! Files are surveyed several at a time, and each survey is at once folded into the earlier ones. Text files with the same
//! names share one list of them, and a survey keeps only the columns that it is the first to have in that form.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use phantom_format::columns::Kind;
use phantom_store::at_once;
use phantom_store::file::File;

use super::lacks::{Lacks, Needs};
use crate::split::Format;
use crate::survey::{Evidence, Found, IdColumn, Reading, SURVEY_THREADS, Survey, Weight, found};
use crate::{Error, MissingHeader, csv, parquet};

/// How many bytes of a CSV table are read to infer its types. A smaller table is read whole.
const SAMPLE_BYTES: u64 = 32 << 20;
/// How many are read of a file of which only the header is wanted.
const HEADER_SAMPLE_BYTES: u64 = 16 << 10;
/// What the columns of a load's tables may take. One heavy survey fits beside this in the 128 MiB of a load's request.
pub const MOST_COLUMN_BYTES: usize = 40 << 20;
/// What a short string takes apart from its letters.
const STRING_BYTES: usize = size_of::<String>() + 16;

/// What only a table's files together show.
#[derive(Default)]
pub struct Remarks {
    /// Whether a file that lacks a header has found one that it could share.
    pub has_found_header: bool,
    /// The columns that some files have, and that others take from their folders.
    pub partly_in_folders: BTreeSet<String>,
}

/// Surveys those `files` that have anything in them. They are what a filter has left of the `listed`. What their columns take is
/// subtracted from `room`.
pub fn survey_table(
    files: &[File],
    listed: &[File],
    reading: &Reading,
    needs: &Needs,
    room: &mut usize,
) -> Result<(Vec<Survey>, Remarks), Error> {
    let share = (SAMPLE_BYTES / files.len().max(1) as u64).max(64 << 10);
    let is_small = files.iter().map(|file| file.len).fold(0, u64::saturating_add) <= SAMPLE_BYTES;
    let sample_bytes = |file: &File| if is_small { share.max(file.len) } else { share };
    let mut folded = Folded::default();
    let mut lacks = Lacks::new(needs);
    let mut id_places = BTreeMap::new();
    for some in files.chunks(SURVEY_THREADS) {
        for (file, outcome) in some.iter().zip(survey_each(some, reading, sample_bytes)?) {
            let Some(mut survey) = outcome? else { continue };
            for (place, name) in std::mem::take(&mut survey.id_names).into_iter().enumerate() {
                let (its_place, first) =
                    *id_places.entry(format!("{:.200}", name.to_lowercase())).or_insert((place, file));
                if place != its_place {
                    let reason = format!(
                        "`{name:.200}` is another column here than in {first}; name the ids with --src and --dst"
                    );
                    return Err(Error::at(file, reason));
                }
            }
            if survey.format == Format::Parquet {
                let ids =
                    reading.ids.iter().filter(|id| needs.folders.text_of(&file.path, id.name).is_none());
                check_names(file, survey.columns.iter().map(|column| &column.name), ids)?;
                lacks.note(&survey, survey.columns.iter().map(|column| &column.name));
            }
            if survey.rows == 0 && files.len() > 1 {
                // pandas calls any column without values one of doubles.
                let doubles =
                    survey.columns.iter_mut().filter(|it| matches!(it.kind, Evidence::Declared(Kind::Float)));
                doubles.for_each(|column| column.kind = Evidence::Sampled(Default::default()));
            }
            *room = room.checked_sub(folded.add(survey)).ok_or_else(|| {
                let advice = "give them the same header, or fewer columns or shorter names";
                Error::at(
                    file,
                    format!("the table's files list too many or too long columns in all; {advice}"),
                )
            })?;
        }
    }
    let mut surveys = folded.surveys;
    csv::agree_on_quotes(&mut surveys);
    let lacks_header = surveys.iter().any(|survey| unnamed_width(survey).is_some());
    let ruled_out = if lacks_header { headers_ruled_out(files, listed, reading)? } else { Vec::new() };
    let has_found_header = csv::headers::settle(&mut surveys, &ruled_out, reading, needs.is_read)?;
    let mut checked = BTreeSet::new();
    for Survey { file, format, .. } in &surveys {
        if let Format::Csv(dialect) = format
            && checked.insert(Arc::as_ptr(&dialect.names))
        {
            check_names(file, dialect.names.iter(), reading.ids)?;
        }
    }
    for survey in &surveys {
        if let Format::Csv(dialect) = &survey.format {
            lacks.note(survey, dialect.names.iter());
        }
    }
    lacks.refuse(|name| {
        found(&surveys, name).next().is_some() || needs.folders.has(name) || needs.in_logs.contains(name)
    })?;
    let mut partly_in_folders = lacks.from_folders;
    partly_in_folders.retain(|name| found(&surveys, name).next().is_some());
    Ok((surveys, Remarks { has_found_header, partly_in_folders }))
}

/// The surveys of a few `files`, in order. A heavy one is made only when it is asked for.
fn survey_each(
    files: &[File],
    reading: &Reading,
    sample_bytes: impl Fn(&File) -> u64 + Sync,
) -> Result<impl Iterator<Item = Result<Option<Survey>, Error>>, Error> {
    let survey = move |file: &File, weight: &Weight| {
        let file = &file.with_ends();
        if is_parquet(file)? {
            parquet::survey(file, weight).map(Some)
        } else {
            csv::survey(file, reading, sample_bytes(file), weight)
        }
    };
    let survey_if_light = |file: &File| {
        let weight = Weight::light();
        Ok::<_, Error>(Some(survey(file, &weight)).filter(|_| !weight.was_exceeded()))
    };
    let outcomes = files.iter().zip(at_once(SURVEY_THREADS, files, survey_if_light)?);
    Ok(outcomes.map(move |(file, outcome)| outcome.unwrap_or_else(|| survey(file, &Weight::any()))))
}

fn is_parquet(file: &File) -> Result<bool, Error> {
    Ok(file.path.ends_with(".parquet") || file.head(4)?[..] == *b"PAR1")
}

/// Surveys with the headers of `listed` files that are not `kept`, one of which may be meant for a kept file that has none.
/// Unless the user says that a header is shared, only the table's first file is opened, where a cut would have left it.
fn headers_ruled_out(kept: &[File], listed: &[File], reading: &Reading) -> Result<Vec<Survey>, Error> {
    let count = match reading.missing_header {
        Some(MissingHeader::Positions) => 0,
        Some(MissingHeader::Shared) => listed.len(),
        None => 1,
    };
    let kept = BTreeSet::from_iter(kept.iter().map(|file| &file.path));
    let mut folded = Folded::default();
    let mut bytes = 0;
    for file in
        listed.iter().filter(|file| file.len > 0).take(count).filter(|file| !kept.contains(&file.path))
    {
        let survey = is_parquet(file).and_then(|is_parquet| match is_parquet {
            true => Ok(None),
            false => csv::survey(file, reading, HEADER_SAMPLE_BYTES, &Weight::any()),
        });
        match survey {
            Err(error) if error.outage().is_some() => return Err(error),
            Ok(Some(survey)) if unnamed_width(&survey).is_none() => bytes += folded.add(survey),
            // A file that is ruled out need not be sound.
            _ => {}
        }
        if bytes > MOST_COLUMN_BYTES / 4 {
            return Err(Error::at(file, "the table's files have too many different headers to share one"));
        }
    }
    Ok(folded.surveys)
}

#[derive(Default)]
struct Folded {
    surveys: Vec<Survey>,
    names: BTreeSet<Arc<Vec<String>>>,
    /// For each column that is kept, a hash of its name, the number of its survey, and its number there.
    columns: BTreeSet<(u64, u32, u32)>,
    hasher: RandomState,
}

impl Folded {
    /// Adds the survey of the next file, and returns how many bytes of it are kept.
    fn add(&mut self, mut survey: Survey) -> usize {
        let mut bytes = 0;
        if let Format::Csv(dialect) = &mut survey.format {
            match self.names.get(&dialect.names) {
                Some(known) => Arc::make_mut(dialect).names = known.clone(),
                None => {
                    bytes += dialect.names.iter().map(|name| STRING_BYTES + name.len()).sum::<usize>();
                    self.names.insert(dialect.names.clone());
                }
            }
        }
        let unnamed = unnamed_width(&survey);
        let number = self.surveys.len() as u32;
        let mut kept = Vec::new();
        for column in std::mem::take(&mut survey.columns) {
            let hash = self.hasher.hash_one((&column.name, unnamed));
            let alike = self.columns.range((hash, 0, 0)..(hash, number, 0));
            let mut alike = alike.map(|&(_, survey, column)| (survey as usize, column as usize));
            let is_same = |&(earlier, position): &(usize, usize)| {
                let earlier: &Survey = &self.surveys[earlier];
                unnamed_width(earlier) == unnamed && earlier.columns[position].is_like(&column)
            };
            if let Some((earlier, position)) = alike.find(is_same) {
                self.surveys[earlier].columns[position].absorb(&column);
            } else {
                bytes += size_of::<Found>() + 2 * STRING_BYTES + column.name.len();
                self.columns.insert((hash, number, kept.len() as u32));
                kept.push(column);
            }
        }
        kept.shrink_to_fit();
        self.surveys.push(Survey { columns: kept, ..survey });
        bytes
    }
}

/// How many columns a file has, if it has no header. All such files of one width are later given the same names.
fn unnamed_width(survey: &Survey) -> Option<usize> {
    match &survey.format {
        Format::Csv(dialect) if !dialect.has_header => Some(dialect.names.len()),
        _ => None,
    }
}

impl Found {
    fn is_like(&self, other: &Self) -> bool {
        self.name == other.name
            && match (&self.kind, &other.kind) {
                (Evidence::Sampled(_), Evidence::Sampled(_)) => true,
                (mine, theirs) => mine == theirs,
            }
    }

    /// Adds what was sampled of a like column in a later file.
    fn absorb(&mut self, other: &Self) {
        if let (Evidence::Sampled(mine), Evidence::Sampled(theirs)) = (&mut self.kind, &other.kind) {
            mine.merge(theirs);
        }
    }
}

pub fn check_names<'a>(
    file: &File,
    names: impl Iterator<Item = &'a String>,
    ids: impl IntoIterator<Item = &'a IdColumn<'a>>,
) -> Result<(), Error> {
    let names: Vec<_> = names.map(String::as_str).collect();
    let mut seen = BTreeSet::new();
    if let Some(name) = names.iter().find(|&&name| !seen.insert(name)) {
        let advice = format!(
            "rename one, or if a text file has ids in both, give the second as `{name}.1`, as in --src '{name}' --dst '{name}.1'; \
             an id may have several columns, as in --src 'bank,{name}'"
        );
        return Err(Error::at(file, format!("two columns are called `{name}`; {advice}")));
    }
    match ids.into_iter().find(|id| !seen.contains(id.name)) {
        None => Ok(()),
        Some(IdColumn { flag, name }) => Err(Error::at(
            file,
            format!("there is no column `{name}`; choose one with --{flag} from: {}", names.join(", ")),
        )),
    }
}
