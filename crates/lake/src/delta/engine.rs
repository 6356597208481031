//! Gives Delta's kernel the files of a log. It writes nothing, and starts no thread.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::arrow::json::ReaderBuilder;
use delta_kernel::engine::arrow_conversion::TryFromArrow;
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::engine::arrow_expression::ArrowEvaluationHandler;
use delta_kernel::engine::{arrow_utils, reader_options};
use delta_kernel::parquet::arrow::ProjectionMask;
use delta_kernel::parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use delta_kernel::parquet::errors::ParquetError;
use delta_kernel::parquet::file::reader::{ChunkReader, Length};
use delta_kernel::schema::{SchemaRef, StructType};
use delta_kernel::{
    Engine, EngineData, EvaluationHandler, FileDataReadResultIterator, FileMeta, FileSize, FileSlice,
    FilteredEngineData, JsonHandler, KernelError, KernelResult, KernelResultIterator, ParquetFooter,
    ParquetHandler, PredicateRef, StorageHandler, keep_listing,
};
use percent_encoding::{AsciiSet, CONTROLS, percent_decode_str, utf8_percent_encode};
use phantom_store::Error;
use phantom_store::file::{self, File, Handle};
use url::Url;

use crate::Storage;
use crate::storage::path_of;

/// What a URL would take for something else than a part of a name.
const ESCAPED: &AsciiSet = &CONTROLS.add(b'%').add(b'?').add(b'#').add(b'\\').add(b' ');

pub fn url_of(path: &str) -> KernelResult<Url> {
    let store = phantom_store::of(path);
    let mut path = store.absolute(path)?;
    // A URL drops `link/..` by its letters, where a file system follows the link first.
    if let Some((above, below)) = path.rsplit_once("/../") {
        path = store.resolve(&format!("{above}/.."))?.join(below).display().to_string();
    }
    let scheme = if path.starts_with('/') { "file://" } else { "" };
    Ok(Url::parse(&format!("{scheme}{}", utf8_percent_encode(&path, ESCAPED)))?)
}

pub fn path_at(url: &Url) -> KernelResult<String> {
    path_of(&percent_decode_str(url.as_str()).decode_utf8_lossy()).map_err(KernelError::generic)
}

#[derive(Clone)]
pub struct StoreEngine(pub Storage);

/// A file of the log, which is read a part at a time.
#[derive(Clone)]
struct OpenFile {
    storage: Storage,
    file: Arc<File>,
    handle: Handle,
}

/// The rest of an [`OpenFile`] from some offset on.
struct Rest(OpenFile, file::Reader);

impl StoreEngine {
    fn open(&self, url: &Url) -> KernelResult<OpenFile> {
        let storage = self.0.clone();
        let open = |file: File| Ok(OpenFile { handle: file.open()?, file: file.into(), storage });
        self.0.noting(self.0.find(&path_at(url)?).and_then(open)).map_err(KernelError::generic)
    }

    /// The batches of some `files`, each of which is opened when its turn comes.
    fn read_each<Batches: KernelResultIterator<ArrowEngineData> + 'static>(
        &self,
        files: &[FileMeta],
        read: impl Fn(OpenFile, Url) -> KernelResult<Batches> + Send + 'static,
    ) -> KernelResult<FileDataReadResultIterator> {
        let engine = self.clone();
        let batches_of = move |FileMeta { location, .. }| -> FileDataReadResultIterator {
            match engine.open(&location).and_then(|file| read(file, location)) {
                Ok(batches) => Box::new(batches.map(|batch| Ok(Box::new(batch?) as _))),
                Err(error) => Box::new(std::iter::once(Err(error))),
            }
        };
        Ok(Box::new(Vec::from(files).into_iter().flat_map(batches_of)))
    }
}

fn read_only<T>() -> KernelResult<T> {
    Err(KernelError::unsupported("a load changes no table"))
}

impl Engine for StoreEngine {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        Arc::new(ArrowEvaluationHandler)
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        Arc::new(self.clone())
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        Arc::new(self.clone())
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(self.clone())
    }
}

impl StorageHandler for StoreEngine {
    fn list_from(
        &self,
        start: &Url,
        end: Option<&Url>,
    ) -> KernelResult<Box<dyn KernelResultIterator<FileMeta>>> {
        let files = self.0.files_below(path_at(&start.join(".")?)?.trim_end_matches('/'));
        let mut files = self.0.noting(files).map_err(KernelError::generic)?;
        let start = path_at(start)?;
        files.retain(|file| file.path > start);
        files.sort();
        // Times matter only to a search for the version of some moment.
        let listed = files.iter().map(|file| Ok(FileMeta::new(url_of(&file.path)?, 0, file.len)));
        Ok(Box::new(Vec::from_iter(listed.take_while(|file| keep_listing(file, end))).into_iter()))
    }

    fn read_files(&self, slices: Vec<FileSlice>) -> KernelResult<Box<dyn KernelResultIterator<Bytes>>> {
        let storage = self.0.clone();
        Ok(Box::new(slices.into_iter().map(move |(url, range)| {
            let path = path_at(&url)?;
            // The kernel asks for hints that a log need not have.
            if storage.find(&path).is_err_and(|error| error.outage().is_none()) {
                return Err(KernelError::file_not_found(path));
            }
            let bytes = storage.read(&path).map_err(KernelError::generic)?;
            let range = range.map_or(0..bytes.len(), |range| range.start as usize..range.end as usize);
            let slice =
                bytes.get(range).ok_or_else(|| KernelError::generic(format!("{path} is cut short")))?;
            Ok(bytes.slice_ref(slice))
        })))
    }

    fn head(&self, url: &Url) -> KernelResult<FileMeta> {
        Ok(FileMeta::new(url.clone(), 0, self.open(url)?.file.len))
    }

    fn copy_atomic(&self, _: &Url, _: &Url) -> KernelResult<()> {
        read_only()
    }

    fn put(&self, _: &Url, _: Bytes, _: bool) -> KernelResult<()> {
        read_only()
    }

    fn delete(&self, _: &Url) -> KernelResult<()> {
        read_only()
    }
}

impl JsonHandler for StoreEngine {
    fn parse_json(&self, texts: Box<dyn EngineData>, schema: SchemaRef) -> KernelResult<Box<dyn EngineData>> {
        arrow_utils::parse_json(texts, schema)
    }

    fn read_json_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        let in_files = Arc::new(arrow_utils::json_arrow_schema(&schema)?);
        self.read_each(files, move |file, url| {
            // It would pass for a commit that changes nothing, which no writer makes.
            if file.file.len == 0 {
                return Err(KernelError::generic(format!("{} has no bytes, so it was cut short", file.file)));
            }
            let order = arrow_utils::build_json_reorder_indices(&schema)?;
            let lines = io::BufReader::new(file.get_read(0)?);
            let batches = ReaderBuilder::new(in_files.clone()).with_coerce_primitive(true).build(lines)?;
            Ok(batches.map(move |batch| arrow_utils::fixup_json_read(batch?, &order, url.as_str())))
        })
    }

    fn write_json_file(
        &self,
        _: &Url,
        _: Box<dyn KernelResultIterator<FilteredEngineData> + '_>,
        _: bool,
    ) -> KernelResult<FileSize> {
        read_only()
    }
}

impl ParquetHandler for StoreEngine {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        self.read_each(files, move |file, url| {
            let footer = ArrowReaderMetadata::load(&file, reader_options())?;
            let (order, columns) = arrow_utils::parquet_read_plan(&schema, &footer)?;
            let batches = ParquetRecordBatchReaderBuilder::new_with_metadata(file, footer)
                .with_projection(columns.unwrap_or_else(ProjectionMask::all))
                .build()?;
            let schema = schema.clone();
            Ok(batches.map(move |batch| {
                arrow_utils::fixup_parquet_read(batch?, &order, None, Some(url.as_str()), Some(&schema))
            }))
        })
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        let footer = ArrowReaderMetadata::load(&self.open(&file.location)?, reader_options())?;
        Ok(ParquetFooter { schema: StructType::try_from_arrow(footer.schema().as_ref())?.into() })
    }

    fn write_parquet_file(
        &self,
        _: Url,
        _: Box<dyn KernelResultIterator<Box<dyn EngineData>>>,
    ) -> KernelResult<FileSize> {
        read_only()
    }
}

impl OpenFile {
    fn noting<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        self.storage.noting(outcome.map_err(|error| Error::at(&self.file, error))).map_err(io::Error::other)
    }
}

impl Length for OpenFile {
    fn len(&self) -> u64 {
        self.file.len
    }
}

impl ChunkReader for OpenFile {
    type T = Rest;

    fn get_read(&self, start: u64) -> Result<Rest, ParquetError> {
        Ok(Rest(self.clone(), file::Reader::new(self.handle.clone(), start..self.file.len)))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        let end = start.checked_add(length as u64).filter(|&end| end <= self.file.len);
        let end = end.ok_or_else(|| ParquetError::EOF(self.file.path.clone()))?;
        Ok(self.noting(self.handle.read(start..end))?)
    }
}

impl io::Read for Rest {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.noting(self.1.read(into))
    }
}
