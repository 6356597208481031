//! A turn on a disk. Files appear by being moved out of the turn and vanish by being moved into it, and both fail once the
//! turn has gone.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::OpenOptionsExt;

use phantom_store::Place;

use super::{Fence, OLD_PREFIX, Ready, Source, Turn};
use crate::contents::Contents;

pub struct Renames;

impl Fence for Renames {
    fn part_suffix(&self, _: &Turn, _: Option<&str>, _: &Contents) -> String {
        String::new()
    }

    fn announce_names(&self, _: &Turn, _: Option<&str>, _: &Contents) -> io::Result<Option<String>> {
        Ok(None)
    }

    fn await_removals(&self, _: &Turn, _: &Contents) -> io::Result<bool> {
        Ok(false)
    }

    fn lets_requests_land_late(&self) -> bool {
        false
    }

    fn prepare(&self, turn: &Turn, source: &Source, name: String, _: &str) -> io::Result<Ready> {
        let to = turn.own.reach(&name);
        // Not every file system has hard links.
        match source {
            Source::Beside(source) => {
                let from = turn.place.reach(source);
                fs::hard_link(&from, &to).or_else(|_| fs::rename(&from, &to))?;
            }
            Source::Elsewhere(other, source) => {
                fs::hard_link(other.reach(source), &to).or_else(|_| copy(other, source, &to))?;
            }
            Source::Local(_) => unreachable!("on a disk a draft is written in its folder"),
        }
        Ok(Ready::InTurn(name))
    }

    fn prepare_removals(&self, _: &Turn, _: &Contents) -> io::Result<()> {
        Ok(())
    }

    fn reveal(&self, turn: &Turn, file: &Ready, name: &str) -> io::Result<()> {
        let Ready::InTurn(own) = file else { unreachable!("nothing is uploaded to a disk") };
        turn.about_to("reveal", name);
        fs::rename(turn.own.reach(own), turn.place.reach(name))
    }

    fn remove(&self, turn: &Turn, name: &str) -> io::Result<()> {
        turn.about_to("remove", name);
        match fs::rename(turn.place.reach(name), turn.own.reach(&format!("{OLD_PREFIX}{name}"))) {
            // Either the file has gone, or the turn has.
            Err(error) if error.kind() == ErrorKind::NotFound => turn.check(),
            outcome => outcome,
        }
    }
}

/// Durably copies a file. It follows no link, and waits for no pipe.
fn copy(folder: &Place, name: &str, to: &str) -> io::Result<()> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let mut original = fs::File::options().read(true).custom_flags(flags).open(folder.reach(name))?;
    let mut copy = fs::File::options().write(true).create_new(true).mode(0o600).open(to)?;
    io::copy(&mut original, &mut copy)?;
    // Not every file system has modes either.
    let _ = copy.set_permissions(original.metadata()?.permissions());
    copy.sync_all()
}
