//! The steps that may be delegated. All but [`Finish`] may be repeated, also while an earlier try is still under way.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use phantom_publish::owners;
use phantom_publish::staging::{Folder, Outcome, TurnId};
use phantom_store::{Cause, Error, Moves};
use phantom_tables::{Input, Plan};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Roots;

/// Some blocking calls on a store.
pub trait Task: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Tells it from other requests to a node.
    const NAME: &'static str;
    /// The memory that a node must have free to take it on.
    const BYTES: usize = 0;
    /// What it finds.
    type Output: Serialize + DeserializeOwned + Send + 'static;

    /// The paths that it works on. With none, it is not delegated.
    fn paths(&self) -> Vec<String>;

    /// Carries it out in this process.
    fn run(self) -> Result<Self::Output, Error>;
}

/// Fails for the first of the paths that a user would load that is missing or outside the roots.
#[derive(Clone, Serialize, Deserialize)]
pub struct Admit(pub Vec<String>, pub Roots);

impl Task for Admit {
    const NAME: &str = "admit";
    type Output = ();

    fn paths(&self) -> Vec<String> {
        self.1.if_spelled_within(&self.0)
    }

    fn run(self) -> Result<(), Error> {
        self.1.admit_all(&self.0)
    }
}

/// Fails as [`Admit`] does, and also for a path that names no file, such as an emptied folder.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindFiles(pub Admit);

impl Task for FindFiles {
    const NAME: &str = "find files";
    type Output = ();

    fn paths(&self) -> Vec<String> {
        self.0.paths()
    }

    fn run(self) -> Result<(), Error> {
        let Admit(paths, roots) = self.0;
        roots.admit_all(&paths)?;
        let empty = paths.iter().find(|path| phantom_tables::names_no_file(path, &roots.0));
        empty.map_or(Ok(()), |path| Err(Error::at(path, Cause::Store("it has no file".into(), None))))
    }
}

/// Finds the one spelling of an export's destination, which need not exist yet. If there are roots, it also finds the one that
/// holds the destination. It finds nothing if there is none, or if the path leads through a broken link.
#[derive(Clone, Serialize, Deserialize)]
pub struct Locate(pub String, pub Option<Roots>);

impl Task for Locate {
    const NAME: &str = "locate";
    type Output = Option<(String, Option<String>)>;

    fn paths(&self) -> Vec<String> {
        let paths = std::slice::from_ref(&self.0);
        self.1.as_ref().map_or_else(|| paths.to_vec(), |roots| roots.if_spelled_within(paths))
    }

    fn run(self) -> Result<Self::Output, Error> {
        Ok(crate::roots::destination(&self.0, self.1.as_ref()))
    }
}

/// Counts the names of a path that are not there, and one more unless the last that is there holds something. It also gives
/// that one's inode, which machines that share it see alike.
#[derive(Clone, Serialize, Deserialize)]
pub struct CountMissing(pub(crate) String);

impl Task for CountMissing {
    const NAME: &str = "count_missing";
    type Output = (usize, Option<u64>);

    fn paths(&self) -> Vec<String> {
        vec![self.0.clone()]
    }

    fn run(self) -> Result<Self::Output, Error> {
        let store = phantom_store::of(&self.0);
        let mut folders = Path::new(&self.0).ancestors().enumerate();
        let (missing, last) =
            folders.find_map(|(missing, it)| Some((missing, store.resolve(it.to_str()?).ok()?))).unzip();
        // Only a folder on a disk stands in for one that is not mounted.
        let is_empty = |folder: PathBuf| fs::read_dir(folder).is_ok_and(|mut names| names.next().is_none());
        let last = last.filter(|_| store.moves() == Moves::ByRename);
        let inode = last.as_ref().and_then(|folder| Some(fs::metadata(folder).ok()?.ino()));
        Ok((missing.unwrap_or(0) + usize::from(last.is_some_and(is_empty)), inode))
    }
}

/// [Plans](Input::plan) a load.
#[derive(Clone, Serialize, Deserialize)]
pub struct Survey(pub Input);

impl Task for Survey {
    const NAME: &str = "survey";
    /// Room for the tables' columns. A large footer asks for its own.
    const BYTES: usize = 48 << 20;
    type Output = Plan;

    fn paths(&self) -> Vec<String> {
        self.0.paths()
    }

    fn run(self) -> Result<Plan, Error> {
        self.0.plan()
    }
}

/// Finds whether a folder in an export root is a user's. See [`Delegates::claim`](crate::Delegates::claim).
#[derive(Clone, Serialize, Deserialize)]
pub struct Claim {
    pub(crate) folder: String,
    pub(crate) owner: owners::Owner,
    pub(crate) taking: owners::Taking,
}

impl Task for Claim {
    const NAME: &str = "claim";
    type Output = bool;

    fn paths(&self) -> Vec<String> {
        vec![self.folder.clone()]
    }

    fn run(self) -> Result<bool, Error> {
        self.owner.claim(&self.folder, self.taking)
    }
}

/// Defines a task that is one method of a [`Folder`].
macro_rules! folder_task {
    ($task:ident, $method:ident($($number:tt: $argument:ty),*) -> $output:ty) => {
        #[doc = concat!("Calls [`Folder::", stringify!($method), "`].")]
        #[derive(Clone, Serialize, Deserialize)]
        pub struct $task(pub Folder $(, pub $argument)*);

        impl Task for $task {
            const NAME: &str = stringify!($method);
            type Output = $output;

            fn paths(&self) -> Vec<String> {
                vec![self.0.destination().to_owned()]
            }

            fn run(self) -> Result<$output, Error> {
                self.0.$method($(self.$number),*)
            }
        }
    };
}

folder_task!(Check, check(1: bool) -> ());
folder_task!(Announce, announce() -> ());
folder_task!(CreateDestination, create_destination() -> ());
folder_task!(Prepare, prepare() -> Vec<u32>);
folder_task!(Discard, discard() -> ());
folder_task!(Begin, begin_publishing() -> Option<TurnId>);
folder_task!(Finish, finish_publishing(1: TurnId, 2: bool) -> Outcome);
folder_task!(Abandon, abandon_publishing(1: TurnId) -> ());
