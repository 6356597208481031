//! A few named numbers, such as the node's identity and the highest epoch it has seen.
//!
//! They live in one file of two slots that are overwritten in turn: a torn write spoils only the slot
//! that was not in use, and a change needs no new space, so a node with a full disk can still be fenced.
//! A slot is a checksum, a generation and the values, padded with zeros. A file with no sound slot may only have been
//! misread, so it is set aside and not written over.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use tracing::warn;

use crate::Error;
use crate::disk::{Disk, File};
use crate::extent::{is_damage, read_steadily};
use crate::pack::PackId;

pub(crate) const FILE: &str = "values";
const SLOT_BYTES: usize = 4096;

/// A generation, which rises with each change, and all the values.
type Slot = (u64, BTreeMap<String, Bytes>);

pub(crate) struct Values {
    file: Box<dyn File>,
    generation: u64,
    values: BTreeMap<String, Bytes>,
    are_lost: bool,
}

impl Values {
    /// Reads the newest slot that passes its checksum, and makes the file if there is none.
    ///
    /// It fails, and changes nothing, if a slot cannot be read and the other is of no use, or if one reads differently each
    /// time. These values keep the wrong catalogue from deleting the node's data, and the disk may yet deliver them.
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let file = match disk.open(FILE) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => disk.create(FILE)?,
            file => file?,
        };
        let size = file.size()?;
        let mut newest = None;
        let mut failure = None;
        let mut missing = Vec::new();
        for offset in [0, SLOT_BYTES as u64] {
            let mut bytes = [0; SLOT_BYTES];
            match read_steadily(&*file, offset, &mut bytes, |bytes| decode(bytes).is_some()) {
                _ if size < offset + SLOT_BYTES as u64 => missing.push(offset),
                Ok(()) => newest = newest.max(decode(&bytes)),
                Err(error) if is_damage(&error) => return Err(error),
                Err(error) => failure = Some(error),
            }
        }
        if let Some(error) = failure.filter(|_| newest.is_none()) {
            return Err(error);
        }
        if !missing.is_empty() {
            missing.into_iter().try_for_each(|offset| file.write_at(offset, &[0; SLOT_BYTES]))?;
            file.sync()?;
            disk.sync()?;
        }
        // A first start that was cut short leaves no sound slot either, but it leaves no pack.
        let are_lost = newest.is_none()
            && size >= SLOT_BYTES as u64
            && disk.list()?.iter().any(|name| PackId::of_file(name).is_some());
        let (generation, values) = newest.unwrap_or_default();
        Ok(Self { file, generation, values, are_lost })
    }

    /// Whether no slot was sound, although the folder has data whose owner they must have named.
    pub fn are_lost(&self) -> bool {
        self.are_lost
    }

    /// Gives the file another name, and begins a new one. If there is no room for that, it goes on with the old, since the
    /// node may have the last copy of something.
    pub fn set_aside(self, disk: &dyn Disk) -> io::Result<Self> {
        let names = disk.list()?;
        let mut candidates = (0u64..).map(|number| format!("{FILE}.damaged.{number}"));
        let name = candidates.find(|name| !names.contains(name)).expect("some name is free");
        disk.rename(FILE, &name)?;
        match Self::open(disk) {
            Ok(blank) => {
                warn!(file = name, "the node's values keep failing their checksums, and have been set aside");
                Ok(blank)
            }
            Err(error) => {
                disk.rename(&name, FILE)?;
                disk.sync()?;
                if Error::from(&error) == Error::Full { Ok(self) } else { Err(error) }
            }
        }
    }

    pub fn number(&self, name: &str) -> Option<u64> {
        Some(u64::from_le_bytes(self.values.get(name)?[..].try_into().ok()?))
    }

    pub fn numbers(&self) -> BTreeMap<String, u64> {
        self.values.keys().filter_map(|name| Some((name.clone(), self.number(name)?))).collect()
    }

    /// Sets a number durably, unless it is as high already.
    pub fn raise(&mut self, name: &str, number: u64) -> io::Result<()> {
        if self.number(name) >= Some(number) {
            return Ok(());
        }
        self.set(name, number)
    }

    /// Sets a number so that damage to either slot cannot bring back its earlier value.
    pub fn raise_in_both_slots(&mut self, name: &str, number: u64) -> io::Result<()> {
        self.set(name, number)?;
        self.set(name, number)
    }

    /// Removes these numbers durably, all or none.
    pub fn remove(&mut self, names: &[&str]) -> io::Result<()> {
        let mut values = self.values.clone();
        values.retain(|name, _| !names.contains(&name.as_str()));
        self.write(values)
    }

    fn set(&mut self, name: &str, number: u64) -> io::Result<()> {
        let mut values = self.values.clone();
        values.insert(name.into(), Bytes::copy_from_slice(&number.to_le_bytes()));
        self.write(values)
    }

    fn write(&mut self, values: BTreeMap<String, Bytes>) -> io::Result<()> {
        let generation = self.generation.wrapping_add(1);
        let offset = generation % 2 * SLOT_BYTES as u64;
        self.file.write_at(offset, &encode(&(generation, values.clone())))?;
        self.file.sync()?;
        self.generation = generation;
        self.values = values;
        Ok(())
    }
}

fn encode(slot: &Slot) -> [u8; SLOT_BYTES] {
    let mut bytes = [0; SLOT_BYTES];
    let (checksum, body) = bytes.split_at_mut(4);
    postcard::to_slice(slot, body).expect("a node's values are small");
    checksum.copy_from_slice(&phantom_runtime::checksum(body).to_le_bytes());
    bytes
}

fn decode(bytes: &[u8]) -> Option<Slot> {
    let (checksum, body) = bytes.split_at(4);
    if checksum != phantom_runtime::checksum(body).to_le_bytes() {
        return None;
    }
    postcard::from_bytes(body).ok()
}
