//! A folder on a disk or a prefix in an object store that is written to, and the calls on the names in it.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::Bytes;
use rustix::io::Errno;

use crate::{Cloud, Mode, NewFile, Store, at_once};

/// A folder, which need not exist.
#[derive(Clone)]
pub struct Place {
    /// As the user knows it, with no slash at its end.
    pub path: String,
    /// If there is one, all calls go through it, so a link that is put in the folder's place leads none of them away.
    handle: Option<Arc<fs::File>>,
}

/// Something directly in a folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// Its last name.
    pub name: String,
    /// What it is.
    pub kind: Kind,
    /// A file's size, and otherwise 0.
    pub len: u64,
}

/// What an [`Entry`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// A file or an object.
    File,
    /// A folder or a prefix.
    Folder,
    /// A link, a pipe or a device.
    Other,
}

impl Place {
    /// The folder at `path`, wherever its links lead.
    pub fn at(path: &str) -> Self {
        let path = path.trim_end_matches('/');
        // The folder that holds every bucket keeps one slash.
        let slash = if Cloud::just_below(path).is_some() { "/" } else { "" };
        Self { path: format!("{path}{slash}"), handle: None }
    }

    /// The store that it lies in.
    pub fn store(&self) -> &'static dyn Store {
        crate::of(&self.path)
    }

    /// The kind of object store that it lies in, unless it is on a disk.
    pub fn cloud(&self) -> Option<Cloud> {
        Cloud::of(&self.show("")).map(|(cloud, _)| cloud)
    }

    /// The path of `name`, for messages.
    pub fn show(&self, name: &str) -> String {
        format!("{}/{name}", self.path)
    }

    /// The path by which `name` is reached while this place lives.
    pub fn reach(&self, name: &str) -> String {
        match &self.handle {
            Some(handle) => format!("/proc/self/fd/{}/{name}", handle.as_raw_fd()),
            None => self.show(name),
        }
    }

    /// Opens a folder in this one, and refuses a link.
    pub fn child(&self, name: &str) -> io::Result<Self> {
        let path = self.show(name);
        match self.store().hold_folder(&self.reach(name)) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::LOOP) => {
                Err(io::Error::other(format!("{path} is a link, which an export does not follow")))
            }
            held => Ok(Self { path, handle: held?.map(Arc::new) }),
        }
    }

    /// As [`child`](Self::child), and durably makes the folder if it is missing.
    pub fn create_child(&self, name: &str, mode: Mode) -> io::Result<Self> {
        match self.child(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            found => return found,
        }
        match self.store().create_folder(&self.reach(name), mode) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => self.sync()?,
        }
        self.child(name)
    }

    /// Durably makes this folder and those above it, where they are missing. New ones are private.
    pub fn create(&self) -> io::Result<()> {
        self.store().create_folders(&self.reach(""))
    }

    /// What is directly in the folder, in order of name. There is nothing in one that is missing.
    pub fn entries(&self) -> io::Result<Vec<Entry>> {
        let mut entries = self.store().entries(&self.reach(""))?;
        entries.sort();
        Ok(entries)
    }

    /// As [`Store::has`].
    pub fn has(&self, name: &str) -> io::Result<bool> {
        self.store().has(&self.reach(name))
    }

    /// As [`Store::peek`].
    pub fn read(&self, entry: &Entry, range: Range<u64>) -> io::Result<Bytes> {
        self.store().peek(&self.reach(&entry.name), entry.len, range)
    }

    /// As [`Store::create_empty`].
    pub fn create_empty(&self, name: &str, mode: Mode) -> io::Result<()> {
        self.store().create_empty(&self.reach(name), mode)
    }

    /// As [`Store::create`].
    pub fn create_file(&self, name: &str, draft: &str) -> io::Result<Box<dyn NewFile>> {
        Ok(Box::new(InPlace { file: self.store().create(&self.reach(name), draft)?, _place: self.clone() }))
    }

    /// Removes a file, unless it has gone already.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        self.store().remove(&self.reach(name))
    }

    /// As [`Store::erase`].
    pub fn erase(&self, name: &str) -> io::Result<()> {
        self.store().erase(&self.reach(name))
    }

    /// Makes the folder's names durable.
    pub fn sync(&self) -> io::Result<()> {
        self.store().sync_folder(&self.reach(""))
    }

    /// Makes a call on this folder for each item, as many at once as pays.
    pub fn for_each<T: Sync, R: Send>(
        &self,
        items: &[T],
        call: impl Fn(&T) -> io::Result<R> + Sync,
    ) -> io::Result<Vec<R>> {
        at_once(self.store().calls_at_once(), items, call)
    }
}

/// A new file, and the place through whose handle it is reached. That must outlive it.
struct InPlace {
    file: Box<dyn NewFile>,
    _place: Place,
}

impl NewFile for InPlace {
    fn commit(self: Box<Self>) -> io::Result<()> {
        self.file.commit()
    }
}

impl Write for InPlace {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}
