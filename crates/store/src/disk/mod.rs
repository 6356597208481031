//! Local disks and mounts. `walk` lists the input, and `input` reads it.

mod input;
mod walk;

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use bytes::Bytes;
use phantom_runtime::mounts::MountTable;
use rustix::io::Errno;

pub use self::walk::Walk;
use crate::file::File;
use crate::{Entry, Error, Kind, Mode, Moves, NewFile, Ranges, Reach, Store, if_there};

const PRIVATE: u32 = 0o700;

pub struct Disk;

impl Store for Disk {
    fn absolute(&self, path: &str) -> io::Result<String> {
        Ok(std::path::absolute(path)?.display().to_string())
    }

    fn resolve(&self, path: &str) -> io::Result<PathBuf> {
        fs::canonicalize(path)
    }

    fn reach(&self, store: &str) -> Reach {
        // Where a shared folder has not been mounted, an empty one stands in its place.
        let is_there = || {
            MountTable::read().mount_of(store) == store
                || fs::read_dir(store).is_ok_and(|mut names| names.next().is_some())
        };
        // No cache answers this in the server's place.
        match rustix::fs::statfs(store) {
            Ok(_) if is_there() => Reach::Answers,
            Err(Errno::NOTCONN | Errno::TIMEDOUT | Errno::HOSTDOWN) => Reach::Silent,
            _ => Reach::Unknown,
        }
    }

    fn open(&self, file: &File) -> io::Result<Box<dyn Ranges>> {
        Ok(Box::new(input::Input::open(file)?))
    }

    fn files_below(&self, path: &str, walk: &mut Walk) -> Result<Vec<File>, Error> {
        walk.files_below(path)
    }

    fn children(&self, folder: &str, walk: &Walk) -> io::Result<Vec<(String, Option<File>)>> {
        Ok(walk.names_in(folder)?.into_iter().map(|name| (name, None)).collect())
    }

    fn names(&self, folder: &str, prefix: &str, count: usize) -> io::Result<Vec<String>> {
        let names = fs::read_dir(folder)?.map(|entry| Ok(name_of(&entry?)));
        names.filter(|name| !name.as_ref().is_ok_and(|it| !it.starts_with(prefix))).take(count).collect()
    }

    fn narrow<'n>(&self, _: &str, names: &[&'n str]) -> io::Result<Vec<&'n str>> {
        Ok(names.to_vec())
    }

    fn entries(&self, folder: &str) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for entry in if_there(fs::read_dir(folder))?.into_iter().flatten() {
            let Some(entry) = if_there(entry)? else { break };
            let Some(metadata) = if_there(entry.metadata())? else { continue };
            let (kind, len) = match metadata.file_type() {
                kind if kind.is_file() => (Kind::File, metadata.len()),
                kind if kind.is_dir() => (Kind::Folder, 0),
                _ => (Kind::Other, 0),
            };
            entries.push(Entry { name: name_of(&entry), kind, len });
        }
        Ok(entries)
    }

    fn has(&self, path: &str) -> io::Result<bool> {
        Ok(if_there(fs::symlink_metadata(path))?.is_some())
    }

    fn modified(&self, path: &str) -> io::Result<Option<SystemTime>> {
        if_there(fs::metadata(path).and_then(|metadata| metadata.modified()))
    }

    fn peek(&self, path: &str, _: u64, range: Range<u64>) -> io::Result<Bytes> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        open_plainly(path)?.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes.into())
    }

    fn is_locked(&self, path: &str) -> bool {
        open_plainly(path)
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(fs::TryLockError::WouldBlock)))
    }

    fn create_folders(&self, path: &str) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
        DirBuilder::new().recursive(true).mode(PRIVATE).create(&path)?;
        path.ancestors().skip(1).take(missing).try_for_each(sync_folder)
    }

    fn create_folder(&self, path: &str, mode: Mode) -> io::Result<()> {
        let bits = bits_of(mode, path)?;
        DirBuilder::new().mode(bits & 0o777).create(path)?;
        if mode == Mode::Shared {
            // Not every file system has modes, and another process may have removed the folder already.
            let _ = open_folder(path).and_then(|it| it.set_permissions(fs::Permissions::from_mode(bits)));
        }
        Ok(())
    }

    fn hold_folder(&self, path: &str) -> io::Result<Option<fs::File>> {
        match open_folder(path) {
            Err(_) if Path::new(path).is_symlink() => Err(Errno::LOOP.into()),
            opened => opened.map(Some),
        }
    }

    fn remove_folder(&self, path: &str) -> io::Result<()> {
        fs::remove_dir(path)
    }

    fn sync_folder(&self, path: &str) -> io::Result<()> {
        sync_folder(Path::new(path))
    }

    fn create_empty(&self, path: &str, mode: Mode) -> io::Result<()> {
        create_file(path, mode)?.sync_all()
    }

    fn create(&self, path: &str, draft: &str) -> io::Result<Box<dyn NewFile>> {
        let draft = format!("{path}{draft}");
        Ok(Box::new(Draft { file: create_file(&draft, Mode::Inherited)?, draft, path: path.to_owned() }))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        if_there(fs::remove_file(path)).map(drop)
    }

    fn moves(&self) -> Moves {
        Moves::ByRename
    }

    fn calls_at_once(&self) -> usize {
        1
    }

    fn writer_bytes(&self) -> u64 {
        2 << 20
    }
}

/// A file that is not whole yet.
struct Draft {
    file: fs::File,
    draft: String,
    path: String,
}

impl NewFile for Draft {
    fn commit(self: Box<Self>) -> io::Result<()> {
        self.file.sync_all()?;
        fs::rename(&self.draft, &self.path)
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.draft);
    }
}

fn name_of(entry: &fs::DirEntry) -> String {
    entry.file_name().to_string_lossy().into_owned()
}

fn open_plainly(path: &str) -> io::Result<fs::File> {
    fs::File::options().read(true).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK).open(path)
}

fn open_folder(path: &str) -> io::Result<fs::File> {
    fs::File::options().read(true).custom_flags(libc::O_DIRECTORY | libc::O_NOFOLLOW).open(path)
}

fn create_file(path: &str, mode: Mode) -> io::Result<fs::File> {
    fs::File::options().write(true).create_new(true).mode(bits_of(mode, path)? & 0o666).open(path)
}

/// The permissions that `mode` stands for, for something new at `path`.
fn bits_of(mode: Mode, path: &str) -> io::Result<u32> {
    match mode {
        Mode::Private => Ok(PRIVATE),
        Mode::Inherited | Mode::Shared => {
            let folder = &path[..path.rfind('/').map_or(0, |slash| slash + 1)];
            Ok(fs::metadata(format!("{folder}."))?.permissions().mode())
        }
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
