//! What a coordinator and its nodes say to each other.
//!
//! A node keeps one *session* with the leading coordinator. It opens with a [`Hello`]; then [`Order`]s flow
//! down and [`Report`]s flow up, in order and without loss, until the connection breaks or falls silent.
//! Nothing is ever resent. The end of a session is the node's failure: it drops all its work, and the next
//! session starts from what is on its disk.
//!
//! This crate holds the messages and the few rules that both sides must agree on. It decides nothing, and knows
//! no algorithm. From `layout` and `ingest` it takes only the types that cross the wire.

mod allowance;
mod cut_blob;
mod edges;
mod export;
mod health;
mod ids;
mod lanes;
mod liveness;
pub mod memory;
mod order;
mod report;
mod route;
mod rows;
mod segments;
mod series;
mod snapshot;
mod splits;
mod vertex;
mod whereabouts;

pub use allowance::{Allowance, Usage};
pub use cut_blob::CutBlob;
pub use edges::{EdgeQuery, EdgesFound, Latest, PickEdges};
pub use export::{Export, ExportFile, ExportPlan, ExportTable, ExportedResult};
pub use health::{DiskState, Measurement, Resource, Speed, Vitals};
pub use ids::{ClusterId, RunId, Term, used_output};
pub use lanes::LaneSet;
pub use liveness::{STILL_REPORTED_EVERY, STRETCH, Silence, heartbeat};
pub use order::{
    Awaited, Build, EarlierCopies, ForeignResult, Haste, Like, Load, Order, Pass, Peers, RepairTask, Resumed,
    RouteVersion, Sum,
};
pub use phantom_format::pass::{PassReport, Step};
pub use report::{
    Answer, Answers, Event, Fault, Hello, Milestones, NodeHello, Report, Roll, Seat, SilentMount,
    check_sampled_ids,
};
pub use route::{Directory, Route};
pub use rows::{PARENT_COLUMN, Pick, PickRows, StoredResult};
pub use segments::SegmentId;
pub use series::{ChunkSeries, NamesSeries};
pub use snapshot::{Of, ShardSize, Snapshot, blob_name, parse_blob_name};
pub use splits::StoredSplit;
pub use vertex::{FindVertex, ReadVertex};
pub use whereabouts::{Found, HeldSplit, Sought, Sources};
