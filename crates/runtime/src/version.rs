//! The version of every format that Phantom stores or sends, and the identity of this build.
//!
//! A build writes the current version of each format and reads the earlier ones back to the oldest that it
//! names. It refuses any other version and leaves the data as it is. The numbers are kept together so that a
//! change of format has one place to go; `docs/formats.md` says when to raise each, and how to add a fixture.

/// A node's folder: the pack files, the file of values, and every kind of blob that a pack may hold. Raise it
/// whenever [`SHARD`] or [`OUTPUT`] is raised too, so that an older node does not start on the newer blobs.
pub const NODE_FOLDER: Format = Format { name: "node folder", oldest: 1, current: 6 };
/// The pieces of a shard: keys, string ids, topology, the order of rows and edge columns, and the splits of a vertex table.
pub const SHARD: Format = Format { name: "shard", oldest: 1, current: 3 };
/// One job's output for one shard. Clients read it too.
pub const OUTPUT: Format = Format { name: "output", oldest: 1, current: 6 };
/// The catalogue in any store or backup: its head, its log, and the coordinator's records in that log.
pub const CATALOGUE: Format = Format { name: "catalogue", oldest: 1, current: 16 };
/// The `cluster.json` in the folder of a local cluster.
pub const LOCAL_CLUSTER: Format = Format { name: "local cluster", oldest: 1, current: 3 };
/// Everything that nodes and coordinators send each other. Both ends must have the same version.
pub const WIRE: u8 = 21;

/// The versions of one stored format that this build can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Format {
    /// What an error message calls it.
    pub name: &'static str,
    /// The earliest version that this build still reads.
    pub oldest: u32,
    /// The version that this build writes.
    pub current: u32,
}

impl Format {
    /// Fails unless this build can read the version that was found.
    pub fn check(self, found: u32) -> Result<(), Unsupported> {
        if (self.oldest..=self.current).contains(&found) {
            Ok(())
        } else {
            Err(Unsupported { format: self, found })
        }
    }
}

/// Data in a version that this build cannot read. It is not damage, so nothing may repair or delete it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Unsupported {
    /// What this build reads.
    pub format: Format,
    /// The version of the data.
    pub found: u32,
}

impl std::fmt::Display for Unsupported {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Format { name, oldest, current } = self.format;
        write!(f, "it is in {name} format {}, ", self.found)?;
        if self.found > current {
            write!(f, "and this build of Phantom reads up to format {current}; ")?;
            write!(f, "nothing was changed: use the newer Phantom that wrote it")
        } else {
            write!(f, "and this build of Phantom reads from format {oldest} on; ")?;
            write!(f, "nothing was changed: use the older Phantom that wrote it, or load the data again")
        }
    }
}

impl std::error::Error for Unsupported {}

/// Identifies the code of an executable: by a hash of its source, or by the linker's id if it has algorithms from other crates.
///
/// It marks data such as checkpoints, whose meaning can change with any line of code and which can be
/// computed again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BuildId(pub [u8; 16]);

impl BuildId {
    /// The id that the linker gave the running executable. If it gave none, this makes up a new id, so that
    /// the process trusts only what it wrote itself.
    pub fn of_this_process() -> Self {
        let Some(linked) = buildid::build_id() else {
            let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
            return Self((now << 32 | u128::from(std::process::id())).to_le_bytes());
        };
        Self(std::array::from_fn(|index| linked.get(index).copied().unwrap_or(0)))
    }
}
