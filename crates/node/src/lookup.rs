//! Questions about a shard's columns, answered by a node that has the shard on its disk.
//!
//! A group computes on shards that other nodes store. Their properties stay where they are: the question goes to a
//! replica, and one bit for each vertex and filter comes back.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use phantom_format::columns::Bitmap;
use phantom_format::jobs::Measured;
use phantom_protocol::memory::SHARDS_FOR_ONE_AT_ONCE;
use phantom_protocol::{Fault, Route, Snapshot};
use phantom_runtime::memory;
use phantom_transport::{Address, Request, Server};
use serde::{Deserialize, Serialize};

use crate::columns::ShardColumns;
use crate::context::Context;
use crate::filters::{Condition, Filters, Verdicts};
use crate::holders::{self, ask_holders};
use crate::measures::Measurement;
use crate::used::Elsewhere;
use crate::watchdog;

/// Preparing a filter takes up to this much for each byte of its text, since two of those can be a member of a list.
const PREPARING_BYTES_A_LETTER: usize = 8;

/// What a pass needs to know of every shard that it computes on.
#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    pub snapshot: Arc<Snapshot>,
    pub filters: Arc<[Condition]>,
    pub elsewhere: Elsewhere,
    /// String ids to find.
    pub ids: Arc<[String]>,
    /// Whether the answer may come from a cache, and be kept in one.
    pub sharing: bool,
}

/// The answer for one shard.
#[derive(Debug, Default, PartialEq)]
pub struct Answer {
    /// For each of the question's filters.
    pub verdicts: Vec<Verdicts>,
    /// The question's ids that are in this shard, as their positions in the question and their indices in the shard.
    pub found: Vec<(usize, u32)>,
    /// For each measure of the pass. The node that asks adds these itself.
    pub measurements: Vec<Measurement>,
}

/// A question about some shards, on its way to a node that stores them.
#[derive(Serialize, Deserialize)]
struct Lookup {
    question: Question,
    routes: Vec<Route>,
}

/// An [`Answer`] on its way back. The bitmaps of each filter that did not fail are in the bulk, in order.
#[derive(Serialize, Deserialize)]
struct PackedAnswer {
    /// For each filter, whether it has overflowed in any row, or why it has failed.
    filters: Vec<Result<bool, String>>,
    found: Vec<(usize, u32)>,
}

impl Request for Lookup {
    const NAME: &str = "node.lookup";
    type Response = Result<Vec<PackedAnswer>, Fault>;
}

/// Adds the handler through which other nodes ask this one.
pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    holders::serve(node, server, memory::Precedence::ForRun, |node, lookup: Lookup, _| async move {
        lookup.question.answer_here(&node, &lookup.routes).await.map(pack)
    })
}

impl Question {
    /// Returns an answer for each route. Call it from a driver, because it computes for this node's own shards.
    pub async fn ask(&self, node: &Arc<Context>, routes: &[Route]) -> Result<Vec<Answer>, Fault> {
        let mut answers = BTreeMap::new();
        // A result of another snapshot has been joined on this node, so the properties are fetched to it instead.
        let must_be_here =
            self.filters.iter().flat_map(|filter| &filter.used).any(|used| used.snapshot.is_some());
        let mut stored_here = Vec::new();
        let mut stored_elsewhere = Vec::new();
        for route in routes {
            if let Some(answer) = self.cached(node, route) {
                answers.insert(route.shard, answer);
            } else if must_be_here || route.sources.contains(&node.config.address) {
                stored_here.push(route.clone());
            } else {
                stored_elsewhere.push(route.clone());
            }
        }
        let answer_here = async {
            let answers = self.answer_here(node, &stored_here).await?;
            Ok(Vec::from_iter(stored_here.iter().map(|route| route.shard).zip(answers)))
        };
        // A second holder has to reshape the columns all over again, so the first has as long as a disk would.
        let head_start = watchdog::patience(node.config.failure_timeout);
        let ask_elsewhere =
            ask_holders(stored_elsewhere, head_start, |source, routes| self.ask_source(node, source, routes));
        let (remote, local) = futures::try_join!(ask_elsewhere, answer_here)?;
        answers.extend(remote.into_iter().chain(local));
        Ok(routes.iter().map(|route| answers.remove(&route.shard).expect("each shard was asked")).collect())
    }

    fn columns<'a>(&'a self, node: &'a Context, route: &'a Route) -> ShardColumns<'a> {
        ShardColumns { node, snapshot: &self.snapshot, route, sharing: self.sharing }
    }

    fn cached(&self, node: &Context, route: &Route) -> Option<Answer> {
        if !self.ids.is_empty() {
            return None;
        }
        let columns = self.columns(node, route);
        let verdicts = self.filters.iter().map(|filter| columns.cached_verdicts(&filter.text).map(Ok));
        Some(Answer { verdicts: verdicts.collect::<Option<_>>()?, ..Answer::default() })
    }

    async fn answer_here(&self, node: &Arc<Context>, routes: &[Route]) -> Result<Vec<Answer>, Fault> {
        if routes.is_empty() {
            return Ok(Vec::new());
        }
        let prepare = || Filters::prepare(self.filters.clone(), &self.snapshot, self.elsewhere.clone());
        let text: usize = self.filters.iter().map(|filter| filter.text.len()).sum();
        let filters = Arc::new(memory::with_room(PREPARING_BYTES_A_LETTER * text, prepare));
        let answer = |route: Route| {
            let question = self.clone();
            let context = node.clone();
            let filters = filters.clone();
            node.workers.drive(async move {
                let columns = question.columns(&context, &route);
                let verdicts = filters.select(&columns).await?;
                Ok(Answer { verdicts, found: columns.locate(&question.ids).await?, measurements: Vec::new() })
            })
        };
        let at_once = routes.len().div_ceil(SHARDS_FOR_ONE_AT_ONCE).min(node.workers.threads());
        stream::iter(routes.to_vec()).map(answer).buffered(at_once).try_collect().await
    }

    async fn ask_source(
        &self,
        node: &Context,
        source: Address,
        routes: Vec<Route>,
    ) -> Result<Vec<(u32, Answer)>, Fault> {
        let lookup = Lookup { question: self.clone(), routes: routes.clone() };
        let (packed, bulk) = holders::call(&node.client.patient(), &source, &lookup, &[]).await?;
        let mut packed = packed.into_iter();
        let mut bulk = bulk.into_iter();
        let mut answers = Vec::new();
        for route in &routes {
            let columns = self.columns(node, route);
            let answer = packed.next().and_then(|packed| packed.unpack(&bulk.next()?, columns.vertices()));
            let answer = answer.filter(|answer| answer.verdicts.len() == self.filters.len());
            let answer =
                answer.ok_or_else(|| Fault::Unreadable(format!("{source} sent a malformed answer")))?;
            for (filter, verdicts) in self.filters.iter().zip(&answer.verdicts) {
                if let Ok(verdicts) = verdicts {
                    columns.keep_verdicts(&filter.text, verdicts);
                }
            }
            answers.push((route.shard, answer));
        }
        Ok(answers)
    }
}

fn pack(answers: Vec<Answer>) -> (Vec<PackedAnswer>, Vec<Bytes>) {
    answers.iter().map(Answer::pack).unzip()
}

impl Answer {
    /// The form in which a checkpoint keeps it.
    pub fn encode(&self) -> Vec<u8> {
        let failures = Vec::from_iter(self.measurements.iter().map(|it| it.as_ref().err()));
        let (packed, bitmaps) = self.pack();
        let mut bytes = postcard::to_stdvec(&(packed, failures)).expect("any lists can be written");
        self.measurements.iter().flatten().for_each(|measured| measured.put(&mut bytes));
        bytes.extend_from_slice(&bitmaps);
        bytes
    }

    /// The inverse of [`encode`](Self::encode), for a shard of so many vertices.
    pub fn decode(bytes: &[u8], vertices: usize) -> Option<Self> {
        let ((packed, failures), mut rest): ((PackedAnswer, Vec<Option<String>>), _) =
            postcard::take_from_bytes(bytes).ok()?;
        let measurement = |failure| match failure {
            Some(reason) => Some(Err(reason)),
            None => Some(Ok(Measured::take(&mut rest, vertices)?.into())),
        };
        let measurements = failures.into_iter().map(measurement).collect::<Option<_>>()?;
        Some(Self { measurements, ..packed.unpack(rest, vertices)? })
    }

    fn pack(&self) -> (PackedAnswer, Bytes) {
        let bitmaps =
            self.verdicts.iter().flatten().flat_map(|it| [&it.passing].into_iter().chain(&it.overflowed));
        let outline =
            |verdicts: &Verdicts| verdicts.as_ref().map(|it| it.overflowed.is_some()).map_err(String::clone);
        (
            PackedAnswer { filters: self.verdicts.iter().map(outline).collect(), found: self.found.clone() },
            bitmaps.flat_map(Bitmap::words).flat_map(|word| word.to_le_bytes()).collect(),
        )
    }
}

impl PackedAnswer {
    fn unpack(self, bitmaps: &[u8], vertices: usize) -> Option<Answer> {
        let (words, rest) = bitmaps.as_chunks();
        let mut words = words.iter().copied().map(u64::from_le_bytes);
        let mut bitmap = || {
            let words = (0..vertices.div_ceil(64)).map(|_| words.next()).collect::<Option<_>>()?;
            Some(Bitmap::from_words(words, vertices))
        };
        let mut verdicts = Vec::new();
        for filter in self.filters {
            verdicts.push(match filter {
                Err(reason) => Err(reason),
                Ok(has_overflowed) => Ok(phantom_filter::Verdicts {
                    passing: bitmap()?,
                    overflowed: if has_overflowed { Some(bitmap()?) } else { None },
                }),
            });
        }
        let is_all_read = words.next().is_none() && rest.is_empty();
        let is_in_shard = self.found.iter().all(|&(_, index)| (index as usize) < vertices);
        (is_all_read && is_in_shard).then_some(Answer {
            verdicts,
            found: self.found,
            measurements: Vec::new(),
        })
    }
}
