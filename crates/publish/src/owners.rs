//! Whose a folder in an export root is.
//!
//! The nodes write every user's files under one account, so the storage cannot keep users apart. Instead, each folder
//! directly in a root belongs to the first user who exports into it, with all that lies below it. A file named `.owner-USER` in that
//! folder, the *mark*, says so. No job's name begins with a dot, and no destination may have such a name in it, so no export can make
//! or remove one.
//!
//! Others may be able to add files there, so a mark must show who made it. A disk records that. An object store does not, so there the mark holds a
//! *seal*: a date, and a signature of that date and the folder. The store dates every object itself, so a copy that is put back later is void.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use phantom_store::objects::Object;
use phantom_store::{Entry, Error, Kind, Mode, Moves, Place};
use serde::{Deserialize, Serialize};

use crate::cannot_write;
use crate::names::MARK_PREFIX;

/// This is written to learn the time by the store's clock. No user has an empty name.
const CLOCK: &str = MARK_PREFIX;
/// How much younger than its seal a mark may be.
const LONGEST_WRITE: Duration = Duration::from_secs(300);
const LONGEST_SEAL: u64 = 128;

/// A user who has a folder, or asks for one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Owner {
    /// The user's name.
    pub user: String,
    /// What signs this user's seals. Only the cluster knows it.
    pub key: [u8; 32],
}

/// When a folder that is not yet a user's becomes theirs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Taking {
    /// It does not.
    Never,
    /// If it is missing, or holds nothing but a file named like their mark.
    IfFree,
    /// Whatever it holds, because the operator says so. Its other owners keep it too.
    Always,
}

/// The folder directly in `root` that is or holds `path`. There is none if `path` is the root itself.
pub fn top_folder(root: &str, path: &str) -> Option<String> {
    let name = Path::new(path).strip_prefix(root).ok()?.iter().next()?;
    Some(format!("{}/{}", root.trim_end_matches('/'), name.display()))
}

impl Owner {
    /// Whether this user may write in `folder`, which lies directly in a root. No two calls that may take it may be under way at once.
    pub fn claim(&self, folder: &str, taking: Taking) -> Result<bool, Error> {
        let (root, name) = folder.rsplit_once('/').unwrap_or_default();
        crate::refuse_logged_table(&Place::at(root))?;
        let claim = || {
            let root = Place::at(root);
            root.create()?;
            crate::turn::prove(&root)?;
            let place = root.create_child(name, Mode::Private)?;
            let entries = place.entries()?;
            if self.is_marked(&root, &place, &entries)? {
                return Ok(true);
            }
            let may_take = match taking {
                Taking::Never => false,
                Taking::IfFree => entries.iter().all(|entry| self.is_mark(entry) || entry.name == CLOCK),
                Taking::Always => true,
            };
            if !may_take {
                return Ok(false);
            }
            self.write_mark(&place)?;
            self.is_marked(&root, &place, &place.entries()?)
        };
        claim().map_err(|error| cannot_write(folder, error))
    }

    fn mark(&self) -> String {
        format!("{MARK_PREFIX}{}", self.user)
    }

    fn is_mark(&self, entry: &Entry) -> bool {
        entry.kind == Kind::File && entry.name == self.mark()
    }

    /// Whether one of a `folder`'s `entries` is this user's mark, and was made by someone who may give the folder away.
    fn is_marked(&self, root: &Place, folder: &Place, entries: &[Entry]) -> io::Result<bool> {
        let Some(mark) = entries.iter().find(|entry| self.is_mark(entry)) else { return Ok(false) };
        match folder.store().moves() {
            Moves::ByRename => is_of_trusted_account(root, folder, &mark.name),
            Moves::ByCopy => self.is_sealed(folder, mark),
        }
    }

    fn write_mark(&self, folder: &Place) -> io::Result<()> {
        if folder.store().moves() == Moves::ByRename {
            folder.remove(&self.mark())?;
            folder.create_empty(&self.mark(), Mode::Private)?;
            return folder.sync();
        }
        folder.create_empty(CLOCK, Mode::Private)?;
        let date = date_of(folder, CLOCK)?.ok_or(io::ErrorKind::NotFound)?;
        folder.remove(CLOCK)?;
        Object::at(&folder.show(&self.mark()))?.create(self.seal(folder, date).into())
    }

    fn seal(&self, folder: &Place, date: u64) -> String {
        format!("{date} {}", self.signature(folder, date))
    }

    fn signature(&self, folder: &Place, date: u64) -> blake3::Hash {
        blake3::keyed_hash(&self.key, format!("{date} {}", folder.path).as_bytes())
    }

    fn is_sealed(&self, folder: &Place, mark: &Entry) -> io::Result<bool> {
        if !(1..=LONGEST_SEAL).contains(&mark.len) {
            return Ok(false);
        }
        let seal = folder.read(mark, 0..mark.len)?;
        // Asked for second, so it is no earlier than that of the object that was read.
        let written_at = date_of(folder, &mark.name)?;
        let holds = || {
            let (date, signature) = str::from_utf8(&seal).ok()?.split_once(' ')?;
            let date = date.parse().ok()?;
            let is_genuine = blake3::Hash::from_hex(signature).ok()? == self.signature(folder, date);
            Some(is_genuine && written_at? <= date + LONGEST_WRITE.as_secs())
        };
        Ok(holds().unwrap_or(false))
    }
}

/// When a file was written, in seconds since 1970 by its store's clock.
fn date_of(folder: &Place, name: &str) -> io::Result<Option<u64>> {
    let time = folder.store().modified(&folder.reach(name))?;
    Ok(time.map(|time| time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()))
}

/// Whether a `mark` on a disk belongs to this process's account, to the superuser, or to the owner of the `folder` or the `root`.
fn is_of_trusted_account(root: &Place, folder: &Place, mark: &str) -> io::Result<bool> {
    let owner = |place: &Place, name| fs::metadata(place.reach(name)).map(|found| found.uid());
    let trusted = [0, rustix::process::geteuid().as_raw(), owner(root, "")?, owner(folder, "")?];
    Ok(trusted.contains(&owner(folder, mark)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn owner(user: &str) -> Owner {
        Owner { user: user.to_owned(), key: *blake3::hash(user.as_bytes()).as_bytes() }
    }

    fn plant(folder: &Place, owner: &Owner, text: &str) {
        Object::at(&folder.show(&owner.mark())).unwrap().create(text.to_owned().into()).unwrap();
    }

    #[test]
    fn a_folder_does_not_pass_for_the_mark_of_an_owner() {
        let root = tempfile::tempdir().unwrap();
        let folder = format!("{}/night", root.path().display());
        assert!(owner("intruder").claim(&folder, Taking::IfFree).unwrap());
        fs::create_dir(format!("{folder}/.owner-analyst")).unwrap();
        assert!(!owner("analyst").claim(&folder, Taking::IfFree).unwrap());
    }

    #[test]
    fn no_mark_that_is_planted_in_s3_gives_away_a_folder() {
        let (bob, eve) = (owner("bob"), owner("eve"));
        let [his, hers] = ["his", "hers"].map(|name| Place::at(&format!("s3://memory/planted/{name}")));
        assert!(bob.claim(&his.path, Taking::IfFree).unwrap());
        assert!(eve.claim(&hers.path, Taking::IfFree).unwrap());
        let now = date_of(&his, &bob.mark()).unwrap().unwrap();
        let forgeries = [
            ("an empty mark", String::new()),
            ("the owner's seal", bob.seal(&his, now)),
            ("the seal of her own folder", eve.seal(&hers, now)),
            ("a seal from when she had the folder", eve.seal(&his, now - 3600)),
            ("that seal with a new date", format!("{now} {}", eve.signature(&his, now - 3600))),
        ];
        for (what, text) in forgeries {
            plant(&his, &eve, &text);
            assert!(!eve.claim(&his.path, Taking::IfFree).unwrap(), "{what}");
        }
        assert!(bob.claim(&his.path, Taking::Never).unwrap());
    }

    #[test]
    fn the_operator_shares_a_folder_or_reserves_one() {
        let disk = tempfile::tempdir().unwrap();
        for root in ["s3://memory/given", disk.path().to_str().unwrap()] {
            let (team, reserved) = (format!("{root}/team"), Place::at(&format!("{root}/reserved")));
            assert!(owner("ann").claim(&team, Taking::IfFree).unwrap());
            assert!(owner("bob").claim(&team, Taking::Always).unwrap());
            for (user, is_owner) in [("ann", true), ("bob", true), ("eve", false)] {
                assert_eq!(owner(user).claim(&team, Taking::IfFree).unwrap(), is_owner, "{user} in {root}");
            }
            reserved.create().unwrap();
            reserved.create_empty(".owner-ann", Mode::Private).unwrap();
            assert!(!owner("bob").claim(&reserved.path, Taking::IfFree).unwrap());
            assert!(owner("ann").claim(&reserved.path, Taking::IfFree).unwrap());
        }
    }

    #[test]
    fn every_spelling_of_a_path_has_the_same_top_folder() {
        for path in ["s3://lake/out/a", "s3://lake/out/a/b/c", "s3://lake/out//a", "s3://lake/out/./a/"] {
            assert_eq!(top_folder("s3://lake/out/", path).as_deref(), Some("s3://lake/out/a"), "{path}");
        }
        assert_eq!(top_folder("/out", "/out"), None);
    }
}
