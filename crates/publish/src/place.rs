//! A folder on a disk or a prefix in S3, and the few calls that publishing makes on the names in it.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::sync::Arc;
use std::thread;

use bytes::Bytes;

use phantom_store::file::File;
use phantom_store::s3;

/// How many requests one folder in S3 is sent at once.
const REQUESTS_AT_ONCE: usize = 16;

const PRIVATE: u32 = 0o700;

#[derive(Clone)]
pub struct Place {
    /// As the user knows it, with no slash at its end.
    pub path: String,
    /// If there is one, all calls go through it, so a link that is put in the folder's place leads none of them away.
    handle: Option<Arc<fs::File>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub name: String,
    pub kind: Kind,
    pub len: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    File,
    Folder,
    /// A link, a pipe or a device.
    Other,
}

impl Place {
    /// The folder at `path`, which need not exist, wherever its links lead.
    pub fn at(path: &str) -> Self {
        Self { path: path.trim_end_matches('/').to_owned(), handle: None }
    }

    pub fn is_s3(&self) -> bool {
        // Above a bucket's name only the scheme is left.
        s3::is_s3(&self.path) || self.path == "s3:"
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

    pub fn object(&self, name: &str) -> io::Result<s3::Object> {
        s3::Object::at(&self.show(name))
    }

    /// Opens a folder in this one, and refuses a link.
    pub fn child(&self, name: &str) -> io::Result<Self> {
        let path = self.show(name);
        if self.is_s3() {
            return Ok(Self::at(&path));
        }
        let reach = self.reach(name);
        match fs::File::options().read(true).custom_flags(libc::O_DIRECTORY | libc::O_NOFOLLOW).open(&reach) {
            Ok(handle) => Ok(Self { path, handle: Some(handle.into()) }),
            Err(_) if Path::new(&reach).is_symlink() => {
                Err(io::Error::other(format!("{path} is a link, which an export does not follow")))
            }
            Err(error) => Err(error),
        }
    }

    /// As [`child`](Self::child), and durably makes the folder if it is missing: private, or else with this one's mode.
    pub fn create_child(&self, name: &str, is_private: bool) -> io::Result<Self> {
        match self.child(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            found => return found,
        }
        let mode = if is_private { PRIVATE } else { self.mode()? };
        match DirBuilder::new().mode(mode).create(self.reach(name)) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => self.sync()?,
        }
        self.child(name)
    }

    /// Durably makes this folder and those above it, where they are missing. New ones are private.
    pub fn create(&self) -> io::Result<()> {
        if self.is_s3() {
            return Ok(());
        }
        let path = std::path::absolute(self.reach(""))?;
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        DirBuilder::new().recursive(true).mode(PRIVATE).create(&path)?;
        path.ancestors().skip(1).take(missing).try_for_each(sync_folder)
    }

    /// What is directly in the folder, in order of name. There is nothing in one that is missing.
    pub fn entries(&self) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        if self.is_s3() {
            for (name, len) in s3::children(&self.path)? {
                let kind = if len.is_some() { Kind::File } else { Kind::Folder };
                entries.push(Entry { name, kind, len: len.unwrap_or(0) });
            }
        } else {
            for entry in if_there(fs::read_dir(self.reach("")))?.into_iter().flatten() {
                let Some(entry) = if_there(entry)? else { break };
                let Some(metadata) = if_there(entry.metadata())? else { continue };
                let (kind, len) = match metadata.file_type() {
                    kind if kind.is_file() => (Kind::File, metadata.len()),
                    kind if kind.is_dir() => (Kind::Folder, 0),
                    _ => (Kind::Other, 0),
                };
                entries.push(Entry { name: entry.file_name().to_string_lossy().into_owned(), kind, len });
            }
        }
        entries.sort();
        Ok(entries)
    }

    pub fn has(&self, name: &str) -> io::Result<bool> {
        match self.is_s3() {
            true => self.object(name)?.exists(),
            false => Ok(if_there(fs::symlink_metadata(self.reach(name)))?.is_some()),
        }
    }

    pub fn read(&self, entry: &Entry, range: Range<u64>) -> io::Result<Bytes> {
        let name = &entry.name;
        if self.is_s3() {
            return self.object(name)?.read(range, &File::unpinned(self.show(name), entry.len));
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.open_file(name)?.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes.into())
    }

    /// Opens a file on a disk to read it. It follows no link, and waits for no pipe.
    pub fn open_file(&self, name: &str) -> io::Result<fs::File> {
        fs::File::options()
            .read(true)
            .custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK)
            .open(self.reach(name))
    }

    /// Makes a new file on a disk, with at most the folder's own permissions to read and write.
    pub fn create_file(&self, name: &str, is_private: bool) -> io::Result<fs::File> {
        let mode = if is_private { PRIVATE } else { self.mode()? };
        fs::File::options().write(true).create_new(true).mode(mode & 0o666).open(self.reach(name))
    }

    /// Makes a file with no bytes. It is durable once the folder is [synced](Self::sync).
    pub fn create_empty(&self, name: &str, is_private: bool) -> io::Result<()> {
        match self.is_s3() {
            true => self.object(name)?.create(Bytes::new()),
            false => self.create_file(name, is_private)?.sync_all(),
        }
    }

    /// Removes a file, unless it has gone already.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        match self.is_s3() {
            true => self.object(name)?.delete(),
            false => if_there(fs::remove_file(self.reach(name))).map(drop),
        }
    }

    /// Makes the folder's names durable.
    pub fn sync(&self) -> io::Result<()> {
        self.about_to("sync", "");
        if self.is_s3() { Ok(()) } else { sync_folder(Path::new(&self.reach(""))) }
    }

    /// Marks a point at which tests freeze a publisher.
    pub fn about_to(&self, _call: &str, _name: &str) {
        #[cfg(test)]
        super::tests::before(self, format!("{_call} {_name}").trim_end());
    }

    /// Gives this folder the very mode of `other`, whatever the umask, if its file system has modes.
    pub fn take_mode_of(&self, other: &Self) {
        let _ = fs::metadata(other.reach(""))
            .and_then(|it| fs::set_permissions(self.reach(""), it.permissions()));
    }

    fn mode(&self) -> io::Result<u32> {
        Ok(fs::metadata(self.reach(""))?.permissions().mode() & 0o777)
    }
}

/// Turns the error of a file that is missing into `None`.
pub fn if_there<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Some network and user-space file systems cannot sync a folder, and keep renames in order anyway. Nor can a folder be
/// synced by a process that may write it but not read it.
fn sync_folder(path: &Path) -> io::Result<()> {
    let cannot = [ErrorKind::InvalidInput, ErrorKind::Unsupported, ErrorKind::PermissionDenied];
    match fs::File::open(path).and_then(|folder| folder.sync_all()) {
        Err(error) if cannot.contains(&error.kind()) => Ok(()),
        outcome => outcome,
    }
}

/// Makes a call for each item, several at once if each is a request to S3.
pub fn for_each<T: Sync, R: Send>(
    place: &Place,
    items: &[T],
    call: impl Fn(&T) -> io::Result<R> + Sync,
) -> io::Result<Vec<R>> {
    let call_all = |items: &[T]| items.iter().map(&call).collect::<io::Result<Vec<R>>>();
    if !place.is_s3() || items.len() < 2 {
        return call_all(items);
    }
    thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(REQUESTS_AT_ONCE));
        let threads: Vec<_> = shares.map(|share| scope.spawn(|| call_all(share))).collect();
        let mut outcomes = Vec::new();
        for thread in threads {
            outcomes.extend(thread.join().expect("a request does not panic")?);
        }
        Ok(outcomes)
    })
}
