//! The store for a cluster with one coordinator: a local folder with two copies of a checksummed journal.
//!
//! Every swap is appended to both copies before it is acknowledged, so damage to either loses nothing, and
//! the next start mends it. Reads are served from memory. The copies share a disk, so they are no defence
//! against losing that disk: backups and etcd are.
//!
//! `journal` writes the files, `entry` defines their bytes, and `import` reads the format that came before. `mirror` follows
//! a disk that is mounted over the folder.

mod entry;
mod import;
mod journal;
mod mirror;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use phantom_storage::{Disk, Folder};

use self::journal::{COPIES, Journal, RESERVE_BYTES};
use self::mirror::Mirror;
use super::memory::State;
use super::{Error, Space, Store, Swap};

/// A store in a local folder, which one coordinator at a time can open.
pub struct Embedded(Arc<Mutex<(Journal, Mirror)>>);

impl Embedded {
    /// Opens the folder, making it if need be. A new folder takes over the contents of a format 1 file of the
    /// same name with the extension `redb`, if there is one.
    pub fn open(folder: impl AsRef<Path>) -> Result<Self, Error> {
        let folder = folder.as_ref();
        let old_file = folder.with_extension("redb");
        let mut is_imported = false;
        let initial = || {
            if !old_file.try_exists().map_err(Error::new)? {
                return Ok(State::default());
            }
            is_imported = true;
            import::read(&old_file).map_err(|error| Error::new(error).in_place(&old_file))
        };
        let disk = open_folder(folder)?;
        let journal =
            Journal::open(disk.clone(), RESERVE_BYTES, initial).map_err(|error| error.in_place(folder))?;
        if is_imported {
            // Under its old name, an older build would lead on it although it is now out of date.
            std::fs::rename(&old_file, folder.with_extension("redb.imported")).map_err(Error::new)?;
        }
        Ok(Self(Arc::new(Mutex::new((journal, Mirror::of(disk))))))
    }

    /// Whether a folder holds a store.
    pub fn is_in(folder: &Path) -> bool {
        COPIES.iter().any(|name| folder.join(name).exists())
    }

    /// Copies the store in one folder to another, which must have none.
    pub fn copy(from: &Path, to: &Path) -> Result<(), Error> {
        let target = open_folder(to)?;
        if Self::is_in(to) || to.with_extension("redb").exists() {
            return Err(Error::new("it has a catalogue of its own").in_place(to));
        }
        let source = Journal::open(open_folder(from)?, RESERVE_BYTES, || Err(Error::new("it has gone")))?;
        Journal::open(target, RESERVE_BYTES, || Ok(source.state)).map(drop)
    }

    /// Opens a store on any disk, such as one that tests can make fail. It keeps no reserve.
    pub fn on_disk(disk: Arc<dyn Disk>) -> Result<Self, Error> {
        Self::with_reserve(disk, 0)
    }

    /// As [`Self::on_disk`], keeping so many bytes in each copy for when the disk is full.
    pub fn with_reserve(disk: Arc<dyn Disk>, bytes: u64) -> Result<Self, Error> {
        let journal = Journal::open(disk, bytes, || Ok(State::default()))?;
        Ok(Self(Arc::new(Mutex::new((journal, Mirror::default())))))
    }

    /// Even a read goes to a blocking thread, because it may have to wait for a swap's fsync.
    fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut (Journal, Mirror)) -> std::io::Result<T> + Send + 'static,
    ) -> BoxFuture<'_, Result<T, Error>> {
        let journal = self.0.clone();
        async {
            let outcome = tokio::task::spawn_blocking(move || call(&mut journal.lock())).await;
            let failed = |error| Error::new(format_args!("the catalogue's disk failed: {error}"));
            outcome.map_err(Error::new)?.map_err(failed)
        }
        .boxed()
    }
}

fn open_folder(folder: &Path) -> Result<Arc<Folder>, Error> {
    Folder::open(folder).map(Arc::new).map_err(|error| Error::new(error).in_place(folder))
}

impl Store for Embedded {
    fn head(&self) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        self.call(|(journal, _)| Ok(journal.state.head.clone()))
    }

    fn records(&self, numbers: Range<u64>) -> BoxFuture<'_, Result<Vec<Bytes>, Error>> {
        self.call(|(journal, _)| Ok(journal.state.records_in(numbers)))
    }

    fn swap(&self, swap: Swap) -> BoxFuture<'_, Result<Option<Bytes>, Error>> {
        self.call(|(journal, mirror)| {
            journal.swap(swap.clone())?;
            mirror.follow(&journal.state, Some(swap));
            Ok(journal.state.head.clone())
        })
    }

    fn is_shared(&self) -> bool {
        false
    }

    fn space(&self) -> BoxFuture<'_, Space> {
        let measure = self.call(|(journal, mirror)| {
            mirror.follow(&journal.state, None);
            Ok(journal.space())
        });
        measure.map(|space| space.unwrap_or(Space::Unbounded)).boxed()
    }
}
