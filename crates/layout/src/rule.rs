//! Which remote copies a layout keeps. A user chooses a [`Mirroring`] mode, and each mode is one setting of the same
//! [`Rule`], so that all of them run the same code.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The user's choice of remote copies. Every mode gives the same answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mirroring {
    /// Only the copies that pay.
    #[default]
    Partial,
    /// No copies: every cut edge is a work message.
    None,
    /// A copy of every remote neighbour, holding the fields that a job uses.
    Full,
    /// A copy of every remote neighbour, holding its whole property record too.
    FullRecords,
}

impl Mirroring {
    /// In the order of the variants.
    const NAMES: [(Self, &str); 4] = [
        (Self::Partial, "partial"),
        (Self::None, "none"),
        (Self::Full, "full"),
        (Self::FullRecords, "full-records"),
    ];
}

impl fmt::Display for Mirroring {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(Self::NAMES[*self as usize].1)
    }
}

impl FromStr for Mirroring {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let known = Self::NAMES.iter().find(|(_, name)| *name == text).map(|&(mode, _)| mode);
        known.ok_or_else(|| format!("{text:?} is no mirroring mode: use partial, none, full or full-records"))
    }
}

/// When a group of cut edges gets a mirror.
#[derive(Clone, Copy, Debug)]
pub struct Rule {
    /// Whether an edge's source may be copied to its destination's node, as well as the other way round.
    pub two_sided: bool,
    /// The fewest edges that a mirror must serve. Above 255 there are no mirrors.
    pub threshold: u16,
}

impl From<Mirroring> for Rule {
    fn from(mode: Mirroring) -> Self {
        match mode {
            // A mirror of two edges already halves their bytes, in no more memory than two phantoms take.
            Mirroring::Partial => Self { two_sided: true, threshold: 2 },
            Mirroring::None => Self { two_sided: false, threshold: u16::MAX },
            Mirroring::Full | Mirroring::FullRecords => Self { two_sided: false, threshold: 1 },
        }
    }
}
