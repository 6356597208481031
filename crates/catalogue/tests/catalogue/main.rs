//! The catalogue's tests, in one binary so that they are linked once.

mod backup;
mod embedded;
mod etcd;
mod full_disk;
mod leadership;
mod model;
mod room;
mod slow_link;
mod tail;
