//! Resolves the paths that loads and exports name, and keeps users within their roots.

use std::path::Path;

use phantom_api::{Error, ErrorKind, ExportFolder, Files, Result};
use phantom_delegate::Task;
use phantom_delegate::tasks::{Admit, Locate};
use phantom_publish::owners::{self, Owner, Taking};

use crate::Server;
use crate::access::Caller;

/// How the name of the file begins that gives a folder in an export root to a user.
const MARK_PREFIX: &str = ".owner-";

/// Why a request goes no further.
pub enum Halt {
    Refused(Error),
    /// Its client asks again.
    Waiting(String),
}

impl Server {
    /// Refuses paths outside the roots that users may load from. The others stay as they are spelled, since the names of
    /// their folders give columns.
    ///
    /// A link may be planted later, so the roots go with the load, and each file is checked again whenever it is opened.
    pub(crate) async fn confine(&self, caller: &Caller, files: &mut Files) -> Result<(), Halt> {
        let paths = files.paths();
        self.resolve(caller, &paths, Admit(paths.clone(), self.roots.clone())).await?;
        files.roots = Some(self.roots.0.clone());
        Ok(())
    }

    /// The one spelling of a folder that an export writes to, and for a user the root that holds it.
    pub(crate) async fn locate(
        &self,
        caller: &Caller,
        path: String,
    ) -> Result<(String, Option<String>), Halt> {
        check_destination(&path).map_err(Halt::Refused)?;
        let roots = caller.user().map(|_| self.export_roots.clone());
        let found = self.resolve(caller, std::slice::from_ref(&path), Locate(path.clone(), roots)).await?;
        found.ok_or_else(|| {
            Halt::Refused(match caller.user() {
                None => ErrorKind::Invalid.because(format!("cannot write to {path}: it leads through a broken link")),
                Some(_) => ErrorKind::Forbidden.because(format!(
                    "{path} is outside the roots that users may export to ({}); the operator adds one with --export-root",
                    self.export_roots.describe()
                )),
            })
        })
    }

    /// Lets a user export into a folder that lies directly in a root.
    pub(crate) async fn give_folder(
        &self,
        caller: &Caller,
        ExportFolder { path, user }: ExportFolder,
    ) -> Result<()> {
        check_destination(&path)?;
        let failure = |error: phantom_store::Error| {
            let may_pass = error.outage().is_some() || matches!(error, phantom_store::Error::Busy(_));
            if may_pass { ErrorKind::Unavailable } else { ErrorKind::Invalid }.because(error)
        };
        phantom_publish::output::check_destination(&path).map_err(failure)?;
        let paths = std::slice::from_ref(&path);
        let locate = Locate(path.clone(), Some(self.export_roots.clone()));
        let (found, _) =
            self.delegates.run(&locate, |task| self.here(caller, paths, task)).await.map_err(failure)?;
        let top = found.and_then(|(path, root)| {
            owners::top_folder(&root?, &path).filter(|top| Path::new(top) == Path::new(&path))
        });
        let folder = top.ok_or_else(|| {
            let roots = self.export_roots.describe();
            ErrorKind::Invalid.because(format!("{path} does not lie directly in an export root ({roots})"))
        })?;
        self.delegates.check_mount(&folder, |task| self.here(caller, paths, task)).await;
        let owner = Owner { key: self.signer.owner_key(&user), user };
        let given =
            self.delegates.claim(&folder, &owner, Taking::Always, |task| self.here(caller, paths, task));
        match given.await.map_err(failure)? {
            true => Ok(()),
            false => Err(ErrorKind::Conflict.because(format!("{folder} did not keep the mark of its owner"))),
        }
    }

    async fn here<T: Task>(
        &self,
        caller: &Caller,
        paths: &[String],
        task: T,
    ) -> Result<T::Output, phantom_store::Error> {
        let resolved = self.limits.resolve(caller, paths.to_vec(), || task.run()).await;
        resolved.map_err(phantom_store::Error::Busy)?
    }

    async fn resolve<T: Task>(&self, caller: &Caller, paths: &[String], task: T) -> Result<T::Output, Halt> {
        match self.delegates.run(&task, |task| self.here(caller, paths, task)).await {
            Ok((output, _)) => Ok(output),
            // A path that is missing gets the same answer as one that is forbidden, so users cannot probe the disk.
            Err(phantom_store::Error::Access { place, outage: None, .. }) => {
                Err(Halt::Refused(ErrorKind::Forbidden.because(format!(
                    "{place} is missing or outside the roots that users may load from ({}); \
                     the operator adds one with --load-root",
                    self.roots.describe()
                ))))
            }
            Err(passing) => Err(Halt::Waiting(passing.to_string())),
        }
    }
}

fn check_destination(path: &str) -> Result<()> {
    const LONGEST: usize = 1024;
    if path.len() > LONGEST || path.split('/').any(|segment| segment == "..") {
        return Err(
            ErrorKind::Invalid.because(format!("a destination has at most {LONGEST} bytes, and no `..`"))
        );
    }
    if let Some(name) = path.split('/').find(|segment| segment.starts_with(MARK_PREFIX)) {
        let reason = format!("a name like `{name}` says whose a folder is, so no destination may have one");
        return Err(ErrorKind::Invalid.because(reason));
    }
    Ok(())
}
