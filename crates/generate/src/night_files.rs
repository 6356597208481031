//! The nights as batch files, which replace only files that were generated and have not been changed since.
//!
//! A user's own batch may well be called `jobs.jsonl`, and may have begun as a generated one. So a hidden file beside
//! the nights lists the length and checksum of what was written.

use std::path::{Path, PathBuf};
use std::{fs, io};

use phantom_runtime::checksum;

use crate::graph::Graph;
use crate::{Night, Spec, Variant, analysts};
use phantom_tables::Error;

const RECORD: &str = ".generated";
const DRAFT: &str = ".generated.partial";

/// The nights, for a folder in which nothing of the user's is in their way.
pub(super) struct NightFiles {
    folder: PathBuf,
    texts: Vec<(&'static str, String)>,
    /// The signatures of the files that will be replaced and of those that replace them, since the writing may stop
    /// in between.
    record: String,
}

impl NightFiles {
    /// Changes nothing, and fails if writing the nights would destroy a file that is not known to be generated.
    pub fn prepare(spec: &Spec, variant: Variant, folder: &Path) -> Result<Self, Error> {
        variant.check(spec)?;
        let earlier = fs::read_to_string(folder.join(RECORD)).unwrap_or_default();
        let mut texts = Vec::new();
        let mut record = String::new();
        let mut nights = Vec::from_iter(
            variant.has_fraud.then(|| (analysts::FILE_NAME, analysts::night(spec.seed, variant.window()))),
        );
        for night in [Night::Standard, Night::Distinct] {
            nights.push((night.file_name(), spec.night(night)?));
        }
        for (name, mut jobs) in nights {
            variant.rename_sources(&Graph::new(spec), &mut jobs);
            let text = phantom_format::jobs::format_batch(&jobs);
            let path = folder.join(name);
            match fs::read(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(Error::at(path.display(), error)),
                Ok(found) if found == text.as_bytes() => {}
                Ok(found) if earlier.contains(&signature(name, &found)) => record += &signature(name, &found),
                Ok(_) => {
                    let reason =
                        "it was not generated, or has been changed; move it, or choose another --out";
                    return Err(Error::at(path.display(), reason));
                }
            }
            record += &signature(name, text.as_bytes());
            texts.push((name, text));
        }
        Ok(Self { folder: folder.to_owned(), texts, record })
    }

    pub fn write(self) -> Result<(), Error> {
        let Self { folder, texts, record } = self;
        fs::create_dir_all(&folder).map_err(|error| Error::at(folder.display(), error))?;
        let draft = folder.join(DRAFT);
        for (name, text) in [(RECORD, record)].into_iter().chain(texts) {
            let path = folder.join(name);
            let written = fs::write(&draft, text).and_then(|()| fs::rename(&draft, &path));
            written.map_err(|error| Error::at(path.display(), error))?;
        }
        Ok(())
    }
}

/// The line of the record that stands for a file with these contents.
fn signature(name: &str, contents: &[u8]) -> String {
    format!("{name} {} {:08x}\n", contents.len(), checksum(contents))
}
