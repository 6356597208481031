//! The question with which a leader finds out whether it alone is cut off from a bucket or a mount.

use phantom_transport::Request;
use serde::{Deserialize, Serialize};

/// Asks a standby or a node whether this store answers it. It is a mount point or `s3://BUCKET`.
#[derive(Serialize, Deserialize)]
pub struct Reaches(pub String);

impl Request for Reaches {
    const NAME: &str = "reaches";
    type Response = bool;
}
