//! What a node is to the cluster, and the one table of what follows from that.

use crate::ids::NodeId;

/// Each node has one, which only [the judgement](super::judgement) changes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Standing {
    /// It is in the ring.
    Seated,
    /// It is quarantined, but the ring [lacks a second rack](super::quarantine).
    StoresOnly,
    /// It is slow, and the others can do without it.
    Shunned,
    /// It has lately set work back, by its failures, its links or a full disk.
    Quarantined,
    /// The operator has asked it to leave, and the others can do without it.
    Draining,
    /// It is out of the ring, and may not deliver what it lists, since its disk has failed.
    Doubted,
    /// It is silent, and the others go on without it.
    Bypassed,
    /// The leader has not heard it for a failure timeout, but its work [waits](super::patience) for it.
    Unheard,
    /// It is cut off from this other node, but its work waits for it.
    Awaited(NodeId),
    /// A restart would cost it some of its copies.
    Endangered,
    /// It cannot reach this other node, or be reached by it.
    CutOff(NodeId),
    /// The same, and its copies would not count anyway. One that is drained leaves with them.
    Severed(NodeId),
    /// It keeps its session although its disk [hangs](super::hung).
    Hung,
    /// It has no session.
    #[default]
    Down,
}

/// A node's part in some work. Each includes the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    #[default]
    None,
    Store,
    Compute,
}

/// What a node's copies are worth.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Copies {
    /// They count for nothing, and are made elsewhere.
    Void,
    /// They count, but nothing is confirmed or dropped on their strength.
    Doubted,
    Sound,
}

/// One row of the table.
pub struct Rights {
    /// What new work may ask of it.
    pub takes: Duty,
    /// What running work may go on waiting for it to do.
    pub keeps: Duty,
    pub copies: Copies,
    /// Whether other nodes are sent to it for its copies.
    pub is_read: bool,
    /// Whether it may be given a duty when the others are not enough.
    pub is_fit: bool,
}

impl Standing {
    pub fn rights(self) -> Rights {
        use Copies::{Doubted, Sound, Void};
        use Duty::{Compute, None, Store};
        #[rustfmt::skip]
        let (takes, keeps, copies, is_read, is_fit) = match self {
            Self::Seated      => (Compute, Compute, Sound,   true,  true),
            Self::StoresOnly  => (Store,   Store,   Sound,   true,  true),
            Self::Shunned     => (None,    None,    Sound,   true,  true),
            Self::Quarantined => (None,    None,    Sound,   true,  true),
            Self::Draining    => (None,    None,    Sound,   true,  true),
            Self::Doubted     => (None,    None,    Doubted, true,  true),
            Self::Bypassed    => (None,    None,    Doubted, true,  false),
            Self::Unheard     => (None,    Compute, Void,    false, false),
            Self::Awaited(_)  => (None,    Compute, Doubted, false, false),
            Self::Endangered  => (None,    None,    Void,    true,  false),
            Self::CutOff(_)   => (None,    None,    Doubted, false, false),
            Self::Severed(_)  => (None,    None,    Void,    false, false),
            Self::Hung        => (None,    None,    Void,    false, false),
            Self::Down        => (None,    None,    Void,    false, false),
        };
        Rights { takes, keeps, copies, is_read, is_fit }
    }

    pub fn copies_count(self) -> bool {
        self.rights().copies != Copies::Void
    }

    /// The other end of the cut for which it sits out, if it does.
    pub fn cut_from(self) -> Option<NodeId> {
        match self {
            Self::Awaited(far_end) | Self::CutOff(far_end) | Self::Severed(far_end) => Some(far_end),
            _ => None,
        }
    }
}
