//! One term as leader: the state machine, and the carrying out of its effects.
//!
//! The state runs ahead of the catalogue, so that the next pass never waits for the last one's commit to be
//! fsynced. What cannot be taken back, an answer to a client or a deletion, waits until the catalogue has
//! caught up, which proves that this coordinator still leads, and until the write is [acknowledged](crate::history).

mod additions;
mod changes;
mod offers;
mod recall;
mod touch;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use phantom_api::{ErrorKind, Moment, Result, Status};
use phantom_catalogue::{Backup, BasePart, Contents, Deposed, Leader};
use phantom_protocol::{Event, Fault, Hello, Order, Report, RunId, STRETCH, Term, heartbeat};
use phantom_runtime::Workers;
use phantom_runtime::memory::allocations_of_this_thread;
use phantom_storage::Note;
use phantom_transport::Sender;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tracing::{info, warn};

use self::offers::Offers;
use self::recall::{LONG_RECALLS, Recalled};
use crate::Config;
use crate::cluster::{Access, Cluster, Mail};
use crate::context::Effects;
use crate::fingerprint::Fingerprint;
use crate::history::{Commit, Condition, Content, Part, Pending, Release, Scope};
use crate::ids::SessionId;
use crate::scheduler::Scheduler;
use crate::view::View;

const TICK: Duration = Duration::from_millis(100);
/// A leader that is short of processor time rests for so many times as long as its last tick took, up to a heartbeat's period.
/// Ticks would otherwise take all that it has, and no node could join.
const REST_PER_TICK: u32 = 8;
/// A standby takes over after half a failure timeout. The lead is offered for a whole one, and this much more.
const OFFER_SLACK: Duration = Duration::from_secs(1);
/// An offer holds up every write, so those that nobody takes grow rarer.
const LONGEST_BETWEEN_OFFERS: Duration = Duration::from_secs(600);

/// An event that makes fewer allocations than this is not worth a line in the log.
const HEAVY_EVENT_ALLOCATIONS: u64 = 100_000;

/// A session that finds so much mail waiting takes it in itself.
const MOST_MAIL: usize = 8192;

type Deferred = (BoxFuture<'static, Result<(), Deposed>>, Commit);

/// What a coordinator remembers from one of its terms to the next.
#[derive(Default)]
pub struct Experience {
    offers: Offers,
    /// The latest stamp that a keeper has named, and whose write no tail has given back.
    sought_in_vain: Option<RunId>,
}

pub struct Leadership {
    state: Mutex<State>,
    /// What sessions have brought, and when. Each event begins by taking it in. So a session waits for no lock, and goes on
    /// sending heartbeats however far the leader is behind.
    mail: Mutex<Vec<(SessionId, Instant, Mail)>>,
    /// Tells that some of that should not wait for the next tick.
    has_mail: Notify,
    leader: Leader,
    /// See [`Status::term_id`].
    term_id: String,
    started: Instant,
    /// When it took over, by this process's clock and by the cluster's.
    took_over: (Instant, Moment),
    failure_timeout: Duration,
    experience: Arc<Mutex<Experience>>,
    deferred: mpsc::UnboundedSender<Deferred>,
    /// Tells when a job or a load ends. A `watch` would wake its waiters in a random order, which no seed could replay.
    news: Notify,
    /// Tells when a later stamp has been acknowledged.
    acknowledgement: Notify,
    /// Whether a client may have been answered in this term. It changes only under the state's lock.
    has_answered: AtomicBool,
    /// What [`Self::check_not_lost`] says, as of the last event. It too changes only under that lock.
    not_lost: Mutex<Result<()>>,
    /// The stamp of the last write that [added](Self::add) something, or that this leader has inherited. It too changes only under that lock.
    last_addition: Mutex<Option<RunId>>,
    /// The same of the last [change](Self::change).
    last_change: Mutex<Option<RunId>>,
    /// Each node that has called shares it until it is let in or turned away. It is granted in order of arrival, so whoever takes
    /// it alone comes after those nodes, and waits for no later ones.
    pub greetings: tokio::sync::RwLock<()>,
    /// It is held while a tail is used, and is absent once it is too late for that.
    recalled: tokio::sync::Mutex<Option<Recalled>>,
    /// Bounds the memory that tails take.
    long_recalls: Semaphore,
    workers: Workers,
}

struct State {
    cluster: Cluster,
    /// Bounded by the protocol: a node is sent a few orders for each run, and is dropped if it falls silent.
    outboxes: BTreeMap<SessionId, mpsc::UnboundedSender<Outgoing>>,
    release: Release,
    pending: Pending,
    sessions_opened: u64,
    /// The most allocations that one event of this term has made.
    heaviest_event: u64,
}

/// What waits to be sent to a node.
#[allow(clippy::large_enum_variant, reason = "nearly all are orders")]
enum Outgoing {
    Order(Order),
    /// It may be long, so it is not encoded under the lock.
    Tail(Part),
}

impl State {
    /// Nodes' reports wait while an event holds the lock, so the log shows each event that is the heaviest so far. Work is
    /// counted in allocations, which lets a test hold it to a bound on any machine.
    fn note_work(&mut self, allocations: u64) {
        if allocations > self.heaviest_event.max(HEAVY_EVENT_ALLOCATIONS) {
            self.heaviest_event = allocations;
            info!(allocations, "an event has held the leader's lock for more work than any before it");
        }
    }

    fn send_acknowledged(&mut self) {
        let orders = self.release.take_acknowledged(self.cluster.history());
        self.send(orders);
    }

    fn send(&self, orders: Vec<(SessionId, Order)>) {
        for (session, order) in orders {
            // A session that has just ended is about to say so.
            if let Some(outbox) = self.outboxes.get(&session) {
                outbox.send(Outgoing::Order(order)).ok();
            }
        }
    }
}

impl Leadership {
    /// Takes over. The future is the term: it ends when this coordinator is deposed, and fails if the
    /// catalogue has gone back.
    pub async fn take(
        config: Config,
        leader: Leader,
        contents: Contents,
        started: Instant,
        experience: Arc<Mutex<Experience>>,
        workers: &Workers,
    ) -> Result<(Arc<Self>, impl Future<Output = Result<()>> + use<>)> {
        // Reading every job takes a while, and the catalogue's heartbeats must go on meanwhile.
        let term = Term(leader.term());
        let now = started.elapsed();
        let failure_timeout = config.failure_timeout;
        // A store that has gone back may give one process the same term twice.
        let term_id = Fingerprint::of(&(config.seed, term.0, now)).as_str()[..16].to_owned();
        let restore = move || {
            let cluster = Cluster::restore(config, term, &contents, now);
            cluster.map(|cluster| (Pending::new(cluster.history(), &contents), cluster))
        };
        let restored = workers.blocking(restore).await;
        let (unacknowledged, cluster) = restored.map_err(|reason| ErrorKind::Invalid.because(reason))?;
        let took_over = (started + now, cluster.view().cx.first_moment());
        let last_addition = Mutex::new(cluster.history().visible());
        let last_change = Mutex::new(cluster.history().visible());
        let state = Mutex::new(State {
            pending: unacknowledged,
            cluster,
            outboxes: BTreeMap::new(),
            release: Release::default(),
            sessions_opened: 0,
            heaviest_event: 0,
        });
        let (deferred, pending) = mpsc::unbounded_channel();
        let leadership = Arc::new(Self {
            state,
            mail: Mutex::default(),
            has_mail: Notify::new(),
            leader,
            term_id,
            started,
            took_over,
            failure_timeout,
            experience,
            deferred,
            news: Notify::new(),
            acknowledgement: Notify::new(),
            has_answered: AtomicBool::default(),
            not_lost: Mutex::new(Ok(())),
            last_addition,
            last_change,
            greetings: Default::default(),
            recalled: Some(Recalled::default()).into(),
            long_recalls: Semaphore::new(LONG_RECALLS),
            workers: workers.clone(),
        });
        leadership.act(|cluster| cluster.note_store(leadership.leader.has_shared_store()));
        Ok((leadership.clone(), leadership.serve(pending)))
    }

    /// Applies an event to the state, and sets its effects in motion.
    pub fn act<T>(&self, event: impl FnOnce(&mut Cluster) -> T) -> T {
        self.act_on(&mut self.state.lock(), event)
    }

    fn act_on<T>(&self, state: &mut State, event: impl FnOnce(&mut Cluster) -> T) -> T {
        let allocations_before = allocations_of_this_thread();
        state.cluster.advance(self.started.elapsed());
        state.cluster.note_room(self.leader.room());
        let acknowledged = state.cluster.history().acknowledged();
        state.cluster.review_touch();
        self.take_mail(state);
        let outcome = event(&mut state.cluster);
        let Effects { mut changes, orders, after_commit, hang_ups, ended } = state.cluster.reconcile();
        *self.not_lost.lock() = match self.leader.has_shared_store() {
            true => state.cluster.check_not_lost(),
            false => state.cluster.history().check_not_replaced(),
        };
        state.send(orders);
        hang_ups.iter().for_each(|session| drop(state.outboxes.remove(session)));
        if !changes.is_empty() || !after_commit.is_empty() {
            state.pending.note(&mut changes, state.cluster.history());
            let stamp = state.cluster.view().tables.root.latest_stamp();
            let commit = Commit { stamp, visible: state.cluster.history().visible(), orders: after_commit };
            // The receiver is gone only once the term is over.
            let _ = self.deferred.send((self.leader.write(changes).boxed(), commit));
        }
        if state.cluster.history().acknowledged() > acknowledged {
            state.pending.forget_acknowledged(state.cluster.history());
            state.send_acknowledged();
            self.acknowledgement.notify_waiters();
        }
        if ended {
            self.news.notify_waiters();
        }
        state.note_work(allocations_of_this_thread() - allocations_before);
        outcome
    }

    /// The present. No receipt that is made from now on has an earlier uptime. This does not wait for the state.
    pub fn moment(&self) -> Moment {
        let (instant, first) = self.took_over;
        Moment { uptime: first.uptime + instant.elapsed().as_millis() as u64, ..first }
    }

    /// Reads the state as it is, which may not be durable yet.
    pub fn peek<T>(&self, read: impl FnOnce(View) -> T) -> T {
        read(self.state.lock().cluster.view())
    }

    /// As [`Self::act`], for a client: what it is told has been acknowledged.
    pub async fn ask<T>(&self, request: impl FnOnce(&mut Cluster) -> Result<T>) -> Result<T> {
        self.answer(Access::Read, request).await
    }

    /// As [`Self::ask`], for a request that writes.
    pub async fn write<T>(&self, request: impl FnOnce(&mut Cluster) -> Result<T>) -> Result<T> {
        self.answer(Access::Write, request).await
    }

    /// This is answered with no node up too, since it says which are down and what is awaited.
    pub async fn status(&self) -> Result<Status> {
        let status = |cluster: &mut Cluster| Ok(Status { term_id: self.term_id.clone(), ..cluster.status() });
        self.answer(Access::Status, status).await
    }

    pub async fn answer<T>(
        &self,
        access: Access,
        request: impl FnOnce(&mut Cluster) -> Result<T>,
    ) -> Result<T> {
        self.answer_within(access, request, |_| Scope::Everything).await
    }

    /// As [`Self::query`], for an answer that may show only a part of the catalogue, and then waits for no other write.
    pub async fn query_within<T>(
        &self,
        read: impl FnOnce(View, &Scheduler) -> Result<T>,
        scope_of: impl FnOnce(&T) -> Scope,
    ) -> Result<T> {
        self.answer_within(Access::Read, |cluster| read(cluster.view(), cluster.scheduler()), scope_of).await
    }

    async fn answer_within<T>(
        &self,
        access: Access,
        request: impl FnOnce(&mut Cluster) -> Result<T>,
        scope_of: impl FnOnce(&T) -> Scope,
    ) -> Result<T> {
        // Before the nodes are back, every output would look lost.
        while !self.act(|cluster| cluster.is_assembled() || cluster.check_history().is_err()) {
            self.confirm_lead().await?;
            sleep(TICK / 10).await;
        }
        // Nodes that only wait for the store are not down, and the answer must wait for the store anyway.
        drop(self.greetings.write().await);
        let (outcome, condition) = {
            let mut state = self.state.lock();
            let outcome = self.act_on(&mut state, |cluster| cluster.check(access).map(|()| request(cluster)));
            let history = state.cluster.history();
            self.has_answered.fetch_or(outcome.is_ok() && history.is_sound(), Relaxed);
            let scope = if let Ok(Ok(answer)) = &outcome { scope_of(answer) } else { Scope::Everything };
            (outcome, state.pending.condition_for(scope, history))
        };
        self.confirm_lead().await?;
        if access == Access::Status {
            return outcome?;
        }
        self.check_history()?;
        let outcome = outcome?;
        self.await_acknowledgement(condition).await?;
        outcome
    }

    /// Waits until a majority of the voters has written down a stamp that has been committed. It fails once too few are up for that.
    async fn await_acknowledgement(&self, condition: Condition) -> Result<()> {
        while let acknowledgement = self.acknowledgement.notified()
            && !condition.holds(self.state.lock().cluster.history())
        {
            if timeout(TICK, acknowledgement).await.is_err() {
                self.check_term()?;
                self.check(Access::Write)?;
            }
        }
        Ok(())
    }

    /// Leaves something for the next event. For what a node says of itself all the time, that may be the next tick.
    pub fn post(&self, session: SessionId, mail: Mail) {
        if !matches!(mail, Mail::Report(Report::Heartbeat(_) | Report::Processor { .. })) {
            self.has_mail.notify_one();
        }
        let mut waiting = self.mail.lock();
        waiting.push((session, Instant::now(), mail));
        if waiting.len() >= MOST_MAIL {
            drop(waiting);
            self.act(|_| ());
        }
    }

    fn take_mail(&self, State { cluster, release, .. }: &mut State) {
        let mail = std::mem::take(&mut *self.mail.lock());
        cluster.take_mail(mail.into_iter().map(|(session, posted_at, mut mail)| {
            if let Mail::Report(report) = &mail {
                release.hear(session, report, self.started.elapsed());
            } else if let Mail::Hello(hello) = &mut mail
                && let Hello::Node(hello) = &mut **hello
            {
                // Its lease has gone on running out meanwhile.
                hello.leased_at = hello.leased_at.map(|at| at.saturating_sub(posted_at.elapsed()));
                release.note_hello(session, hello);
            }
            (session, mail)
        }));
    }

    /// Takes in what a session brought.
    pub fn hear(&self, session: SessionId, report: Report) {
        if !Release::is_from_a_keeper(&report) {
            return self.post(session, Mail::Report(report));
        }
        let state = &mut *self.state.lock();
        // A heartbeat that waits tells of the room as it was before.
        self.act_on(state, |_| ());
        if state.release.hear(session, &report, self.started.elapsed()) {
            self.supply_keepers(state);
        }
        self.act_on(state, |cluster| cluster.hear(session, report));
    }

    /// As [`Self::ask`], for a request that changes nothing.
    pub async fn query<T>(&self, read: impl FnOnce(View, &Scheduler) -> Result<T>) -> Result<T> {
        self.ask(|cluster| read(cluster.view(), cluster.scheduler())).await
    }

    /// Waits until `is_over` holds, as jobs and loads end, or for `patience`.
    pub async fn wait(&self, patience: Duration, is_over: impl Fn(View) -> bool) {
        self.wait_for(patience, |cluster| is_over(cluster.view())).await;
    }

    /// As [`Self::wait`], for what no view shows.
    pub async fn wait_for(&self, patience: Duration, is_over: impl Fn(&Cluster) -> bool) {
        let over = async {
            // This is created before the state is read, so that no news is missed in between.
            while let news = self.news.notified()
                && !self.act(|cluster| is_over(cluster))
            {
                tokio::select! { biased; () = news => {}, _ = self.leader.deposed() => return }
            }
        };
        let _ = timeout_at(Instant::now() + patience, over).await;
    }

    /// Succeeds if all that has happened so far is durable, and this coordinator still leads.
    pub async fn confirm(&self) -> Result<()> {
        self.confirm_lead().await?;
        self.check_history()
    }

    async fn confirm_lead(&self) -> Result<()> {
        let confirmed = self.leader.write(Vec::new()).await;
        confirmed.map_err(|_| ErrorKind::NotLeader.because("this coordinator no longer leads"))
    }

    /// Fails for the rest of the term once a node has shown that the catalogue has gone back. Clients then try again, and find the
    /// next term.
    pub fn check_history(&self) -> Result<()> {
        self.state.lock().cluster.check_history().map_err(|error| ErrorKind::NotLeader.because(error.message))
    }

    /// Fails while clients had better look for another leader, since this one's catalogue is not that of the nodes. This does
    /// not wait for the state. With the embedded store, another leader must have said so.
    pub fn check_not_lost(&self) -> Result<()> {
        self.not_lost.lock().clone()
    }

    /// See [`Cluster::check`].
    pub fn check(&self, access: Access) -> Result<()> {
        self.state.lock().cluster.check(access)
    }

    /// The committed catalogue. It waits for the nodes, which may show that the catalogue has gone back.
    pub async fn backup(&self) -> Result<Backup> {
        self.ask(|_| Ok(())).await?;
        let backup = self.leader.backup().await;
        backup.map_err(|_| ErrorKind::NotLeader.because("this coordinator no longer leads"))
    }

    /// Opens a session. The future sends its orders, and a heartbeat whenever there are none, until it ends.
    pub fn open(
        &self,
        mut wire: Sender<Order>,
        heartbeat: Duration,
    ) -> (SessionId, impl Future<Output = ()>) {
        let (outbox, mut orders) = mpsc::unbounded_channel();
        let mut state = self.state.lock();
        state.sessions_opened += 1;
        let session = SessionId(state.sessions_opened);
        state.outboxes.insert(session, outbox);
        let send = async move {
            let idle = || Some(Outgoing::Order(Order::Heartbeat));
            while let Some(next) = timeout(heartbeat, orders.recv()).await.unwrap_or_else(|_| idle()) {
                let order = match next {
                    Outgoing::Order(order) => order,
                    Outgoing::Tail(Part { content, stamp }) => {
                        Order::Keep(note_of(content), stamp, self.leader.tail().bytes_to_clear())
                    }
                };
                let Err(error) = wire.send(&order).await else { continue };
                let Some(refusal) = refusal_of(&order, &error) else { return };
                self.act(|cluster| cluster.hear(session, refusal));
            }
        };
        (session, send)
    }

    /// Returns when the term is over.
    pub async fn closed(&self) {
        self.leader.deposed().await;
    }

    fn should_offer_lead(&self) -> bool {
        let cluster = &self.state.lock().cluster;
        // The nodes that it lacks may be among those that wait to be let in, and an offer would hold them up.
        (cluster.should_offer_lead() && self.greetings.try_write().is_ok())
            || (cluster.keeps_losing_sessions()
                && self.experience.lock().offers.try_make(self.failure_timeout * STRETCH))
    }

    async fn serve(self: Arc<Self>, mut pending: mpsc::UnboundedReceiver<Deferred>) -> Result<()> {
        let release = async {
            while let Some((write, commit)) = pending.recv().await {
                if write.await.is_ok() {
                    self.release(commit);
                }
            }
        };
        let read_mail = async {
            loop {
                self.has_mail.notified().await;
                if !self.mail.lock().is_empty() {
                    self.act(|_| ());
                }
                yield_now().await;
            }
        };
        let tick = async {
            // The lead is offered by leaving out the catalogue's heartbeats. If no standby takes it, this term goes on.
            let mut offered_until = Instant::now();
            let mut next_offer = offered_until;
            let mut between_offers = self.failure_timeout * STRETCH;
            let mut rest = TICK;
            while self.state.lock().cluster.check_history().is_ok() {
                // A leader that is only slow keeps the lead for as long as its nodes wait for it.
                let trust = self.failure_timeout * STRETCH;
                self.leader.show_progress(if Instant::now() < offered_until {
                    Duration::ZERO
                } else {
                    trust
                });
                sleep(rest).await;
                let began = Instant::now();
                self.act(Cluster::tick);
                self.supply_keepers(&mut self.state.lock());
                rest = (began.elapsed() * REST_PER_TICK).min(heartbeat(self.failure_timeout)).max(TICK);
                if Instant::now() >= next_offer && self.should_offer_lead() {
                    warn!("this leader seems cut off from nodes that it needs, and lets a standby take over");
                    offered_until = Instant::now() + self.failure_timeout + OFFER_SLACK;
                    next_offer = offered_until + between_offers;
                    between_offers = LONGEST_BETWEEN_OFFERS.min(between_offers * 2);
                }
            }
            self.await_recall().await;
        };
        tokio::select! {
            biased;
            // Stepping down must not wait for the state, or for anyone who still holds it.
            reason = self.leader.deposed() => {
                warn!(%reason, "no longer leading");
                return Ok(());
            }
            () = release => {}
            () = tick => {}
            () = read_mail => {}
            never = self.look_for_a_rival() => match never {},
        }
        // A recall may have ended the term at the last moment.
        if self.leader.deposed().now_or_never().is_some() {
            return Ok(());
        }
        let history = self.state.lock().cluster.check_history();
        if self.abandon_if_told().await || self.pass_over_if_outvoted().await {
            return Ok(());
        }
        let may_disown = !self.has_answered.load(Relaxed);
        if history.is_err() && may_disown {
            // The leader whose writes were forgotten may only be cut off. An offer of the lead would hold this up.
            self.leader.show_progress(Duration::MAX);
            let _ = self.leader.disown().await;
        }
        if let Some(stamp) = self.state.lock().cluster.history().sought() {
            warn!("no tail leads to the write that a keeper has named; leading again without it");
            self.experience.lock().sought_in_vain = Some(stamp);
            return Ok(());
        }
        if self.act(|cluster| cluster.history().has_been_passed_over(&cluster.view().tables.root)) {
            warn!(
                "the nodes have followed another leader meanwhile; leading again, to take its writes from them"
            );
            return Ok(());
        }
        if self.state.lock().cluster.history().is_adopted() {
            warn!(reason = history.err().map(|error| error.message), "no node has given the catalogue back");
            return Ok(());
        }
        if self.state.lock().cluster.history().awaits_a_tail() {
            let reason = history.err().map(|error| error.message);
            warn!(
                reason,
                "some nodes have yet to be asked for their tails; start them, and this is tried again"
            );
            // The leader whose writes were forgotten needs a moment to find this term disowned.
            sleep(self.failure_timeout / 4).await;
            return Ok(());
        }
        history
    }
}

/// Has a request draw a stamp if it succeeds.
pub fn stamped<T>(request: impl FnOnce(&mut Cluster) -> Result<T>) -> impl FnOnce(&mut Cluster) -> Result<T> {
    |cluster| request(cluster).inspect(|_| cluster.stamp())
}

/// A request that only has the keepers try their disks.
fn bare_stamp(cluster: &mut Cluster) -> Result<()> {
    cluster.stamp_without_use();
    Ok(())
}

fn note_of(content: Content) -> Note {
    match content {
        Content::Writes(stretch) => Note::Latest(stretch.encode()),
        Content::Base(BasePart { stretch, is_first, is_last }) => {
            Note::Base { bytes: stretch.encode(), is_first, is_last }
        }
    }
}

/// What to report on a node's behalf if an order that starts a run was too long to be sent. The run then fails as it
/// would on the node, and the session goes on. Otherwise every attempt would evict every node.
pub fn refusal_of(order: &Order, error: &io::Error) -> Option<Report> {
    if error.kind() != io::ErrorKind::FileTooLarge {
        return None;
    }
    let reason = format!("its order cannot be sent to a node: {error}");
    let (run, fault) = match *order {
        // After this fault a pass's jobs run one by one, and the order for one job is short enough.
        Order::Pass(run, _) => (run, Fault::OutOfMemory(reason)),
        Order::Load(run, _) | Order::CompleteLoad(run, _) | Order::Build(run, _) | Order::Export(run, _) => {
            (run, Fault::Input(reason))
        }
        _ => return None,
    };
    Some(Report::Run(run, Event::Failed(fault)))
}
