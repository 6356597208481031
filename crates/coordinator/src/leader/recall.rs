//! Has [keepers](crate::history) hold the catalogue's latest writes, and gets those back if the store forgets them.
//!
//! Once a node has shown that the catalogue has gone back, the state machine has no more effects. Each node that calls is
//! then asked for its tail. The first that leads to a later state is committed, and the term ends. A node with a longer tail
//! does the same to the next term.
//!
//! A keeper has a write before any node has its stamp, and the nodes that have the stamp may be away. So a new leader also seeks a write that
//! a keeper only names. No client need have been told of it, so nothing is given up for it, and if no tail leads there the next
//! term goes on without it.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use phantom_api::{ErrorKind, Result};
use phantom_catalogue::{Change, mark_as_restored};
use phantom_protocol::{NodeHello, Order, Report, Silence, Term, heartbeat};
use phantom_transport::{Receiver, Sender};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::{Leadership, Outgoing, State};
use crate::cluster::{Access, Cluster};
use crate::history::{Commit, Descent, Sequel};
use crate::receiving::receive_long;
use crate::tables::Ticket;

/// For how many failure timeouts the keepers have to turn up.
const RECALL_TIMEOUTS: u32 = 2;
/// A tail comes in parts, the latest first. No node has as many as this.
const MOST_PARTS: usize = 1 << 14;
/// From how many nodes at once more than one part is fetched.
pub(super) const LONG_RECALLS: usize = 3;

/// What the nodes have given since the catalogue was found to have gone back.
#[derive(Default)]
pub(super) struct Recalled {
    nodes: BTreeSet<String>,
    /// Changes that give up a lost leader's last writes, and where they lead. Every node must first have had
    /// time to show that a client may have been told of those.
    last_resort: Option<(Vec<Change>, Sequel)>,
}

impl Leadership {
    /// Sends the orders that waited for a commit, or has them wait on for the keepers and the voters.
    pub(super) fn release(&self, commit: Commit) {
        let mut state = self.state.lock();
        state.release.note_commit(commit, self.started.elapsed());
        self.supply_keepers(&mut state);
    }

    /// Replaces the keepers that are gone or silent, sends all what they lack, and releases what waited for them.
    pub(super) fn supply_keepers(&self, state: &mut State) {
        if state.cluster.check_history().is_err() {
            return;
        }
        let now = self.started.elapsed();
        let members = state.cluster.view().members;
        let roster = members.roster();
        // A node that is draining hands its tail on, if enough machines stay to take it.
        let staying = || Vec::from_iter(roster.up().filter(|&node| !roster.is_draining(node)));
        let spares_draining = roster.up().any(|node| roster.is_draining(node))
            && roster.count_machines(&staying()) >= members.copies();
        let may_keep = |node| !(roster.process(node).spot || (spares_draining && roster.is_draining(node)));
        // A slow link would hold up the node's other orders, so such a node comes last.
        let nodes = roster.up().filter(|&node| !roster.is_slow(node)).chain(roster.up());
        let nodes = nodes.filter(|&node| may_keep(node));
        let candidates = nodes.filter_map(|node| Some((roster.session_of(node)?, roster.process(node))));
        let is_up = |session| roster.node_of(session).is_some_and(may_keep);
        for (session, part) in
            state.release.supply(self.leader.tail(), state.cluster.history(), is_up, candidates, now)
        {
            if let Some(outbox) = state.outboxes.get(&session) {
                outbox.send(Outgoing::Tail(part)).ok();
            }
        }
        let orders = state.release.take_kept(state.cluster.history().host(), members.copies(), now);
        let custody =
            state.release.keepers().custody(state.cluster.history().acknowledged(), members.copies());
        state.cluster.note_room_in_tails(state.release.room());
        state.cluster.note_custody(custody);
        state.cluster.note_sent(&orders);
        state.send(orders);
        state.send_acknowledged();
    }

    pub(super) fn check_term(&self) -> Result<()> {
        match self.leader.deposed().now_or_never() {
            Some(_) => Err(ErrorKind::NotLeader.because("this coordinator no longer leads")),
            None => self.check_history(),
        }
    }

    /// Gives the nodes time to end a term whose catalogue has gone back.
    pub(super) async fn await_recall(&self) {
        warn!("the store has forgotten writes, so the nodes are asked for them; see docs/backup.md");
        // A keeper may have been let in because it never got the stamp. It is asked when it calls again.
        self.state.lock().outboxes.clear();
        // Every wait below has an end, though a large catalogue takes long to fetch.
        self.leader.show_progress(Duration::MAX);
        sleep(RECALL_TIMEOUTS * self.failure_timeout).await;
        // A recovery that has begun must not be cut short, and none may begin once the term is disowned.
        let _turns = self.long_recalls.acquire_many(LONG_RECALLS as u32).await;
        let recalled = self.recalled.lock().await.take();
        if let Some((changes, Sequel { term, .. })) = recalled.and_then(|recalled| recalled.last_resort)
            && self.state.lock().cluster.history().sought().is_none()
            && self.sequel(&changes, term).is_some()
            && self.leader.rescue().await.is_ok()
        {
            self.recover(changes, term).await;
        }
    }

    /// Goes on without the voters that are away. Only a write shows which those are, since they may have just fallen silent. So this
    /// returns once one is acknowledged. If another try of the command has acted, it accepts nothing more.
    pub async fn accept_loss(&self, ticket: Option<&Ticket>) -> Result<()> {
        let is_repeat = self.peek(|view| view.outcome_of(ticket).is_some());
        let is_in_doubt = || self.state.lock().cluster.history().doubt().is_some();
        let mut ticket = ticket;
        loop {
            let accept = |cluster: &mut Cluster| match cluster.history().doubt() {
                Some(_) => cluster.once(ticket.take(), Cluster::accept_loss),
                None => Ok(()),
            };
            self.answer(Access::Status, accept).await?;
            match self.write(super::bare_stamp).await {
                Err(error) if error.kind == ErrorKind::Unavailable && !is_repeat && is_in_doubt() => {}
                outcome => return outcome,
            }
        }
    }

    /// Gives up what no node has given back and ends the term, if the operator has named this very loss. Says whether so.
    pub(super) async fn abandon_if_told(&self) -> bool {
        let abandonment = self.act(|cluster| cluster.history().abandonment(&cluster.view().tables.root));
        let Some(change) = abandonment else { return false };
        warn!("what the catalogue has forgotten is given up, as --abandon-term says");
        let _ = self.leader.recover(vec![change], self.leader.term()).await;
        true
    }

    /// Ends the term, and has the next go on without what no node has given back, if that was never acknowledged. Says whether so.
    /// More disks may be old than the voters allow for, so as after a restore, nothing that the catalogue does not list is deleted.
    pub(super) async fn pass_over_if_outvoted(&self) -> bool {
        let Some(stamp) = self.state.lock().cluster.history().outvoted_stamp() else { return false };
        let term = self.leader.term().max(stamp.term().0);
        warn!(
            "a node saw a write that too few voters have for any client to have been told; going on without it"
        );
        let _ = self.leader.recover(vec![mark_as_restored(term)], term).await;
        true
    }

    /// Ends this term for a higher one if a node has followed a later leader, and says whether it has. The caller has
    /// confirmed that this one leads, so the store has forgotten that term, and the node would be turned away for ever.
    pub async fn overtake(&self, hello: &NodeHello) -> bool {
        let is_overtaken = self.peek(|view| {
            let root = &view.tables.root;
            let is_newcomer = hello.cluster != Some(root.cluster()) && hello.is_unbound();
            hello.epoch > view.members.epoch() && (root.has_all_of(hello) || is_newcomer)
        });
        if is_overtaken {
            warn!(
                node = hello.process.id,
                "the store has forgotten a term that a node has seen; leading in a later one"
            );
            let _ = self.leader.recover(Vec::new(), Term::of(hello.epoch).0).await;
        }
        is_overtaken
    }

    /// Takes the catalogue to have gone back if this node has kept a later write, and says whether it has.
    pub fn seek_kept_write(&self, hello: &NodeHello) -> bool {
        let mut state = self.state.lock();
        hello.kept > self.experience.lock().sought_in_vain && state.cluster.seek_kept_write(hello)
    }

    /// If the catalogue has gone back, fetches as much of this node's tail as is needed, and commits what the catalogue lacks.
    pub async fn recall(&self, hello: &NodeHello, mut orders: Sender<Order>, mut reports: Receiver<Report>) {
        let node = &hello.process.id;
        if self.check_history().is_ok() {
            return;
        }
        self.state.lock().cluster.take_testimony(hello);
        if self.peek(|view| hello.cluster != Some(view.tables.root.cluster())) {
            return;
        }
        if self.recalled.lock().await.as_ref().is_none_or(|recalled| recalled.nodes.contains(node)) {
            return;
        }
        let mut stretches = Vec::new();
        let mut _turn = None;
        for parts in 1usize.. {
            if orders.send(&Order::Recall).await.is_err() {
                return;
            }
            let Some(Report::Tail(part)) =
                receive_long(&mut reports, &mut orders, Silence(self.failure_timeout)).await
            else {
                return;
            };
            let is_last = part.is_empty() || parts == MOST_PARTS;
            stretches.splice(..0, part);
            let is_due = is_last || parts.is_power_of_two();
            let is_enough = is_due && self.keep_waiting(&mut orders, self.use_tail(hello, &stretches)).await;
            if is_enough || is_last {
                break;
            }
            if parts == 1 {
                _turn = self.keep_waiting(&mut orders, self.long_recalls.acquire()).await.ok();
            }
        }
        self.recalled.lock().await.iter_mut().for_each(|recalled| _ = recalled.nodes.insert(node.clone()));
    }

    /// Sends a node heartbeats until the `work` is done, so that it stays to give the rest of its tail.
    async fn keep_waiting<T>(&self, orders: &mut Sender<Order>, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            if let Ok(outcome) = timeout(heartbeat(self.failure_timeout), &mut work).await {
                return outcome;
            }
            orders.send(&Order::Heartbeat).await.ok();
        }
    }

    /// Recovers from the latest part of a node's tail if that is enough, and says whether there is no use in fetching more.
    async fn use_tail(&self, hello: &NodeHello, stretches: &[Bytes]) -> bool {
        let mut recalled = self.recalled.lock().await;
        let Some(recalled) = recalled.as_mut() else { return true };
        // This proves that all of this term's writes are in its own tail.
        if self.leader.write(Vec::new()).await.is_err() {
            return true;
        }
        let own = self.leader.tail().clone();
        let stretches = stretches.to_vec();
        let mut has_found_one = false;
        for changes in self.workers.blocking(move || own.changes_towards(&stretches)).await {
            let Some(sequel) = self.sequel(&changes, Term::of(hello.epoch)) else { continue };
            // The operator may have put this catalogue back in order to undo a restore, so it is saved before one is made again.
            if sequel.descent == Descent::Partial {
                recalled.last_resort.take_if(|(_, other)| other.latest <= sequel.latest);
                recalled.last_resort.get_or_insert((changes, sequel));
                has_found_one = true;
                // A leader on an old catalogue may have written to this tail last.
                if self.state.lock().cluster.history().is_adopted() {
                    continue;
                }
            } else if sequel.descent == Descent::Direct || self.leader.rescue().await.is_ok() {
                self.recover(changes, sequel.term).await;
            }
            return true;
        }
        has_found_one
    }

    fn sequel(&self, changes: &[Change], followed: Term) -> Option<Sequel> {
        let cluster = &self.state.lock().cluster;
        cluster.history().sequel(&cluster.view().tables.root, changes, followed)
    }

    /// Commits what was forgotten, and returns once the term is over.
    async fn recover(&self, mut changes: Vec<Change>, Term(spent_term): Term) {
        changes.extend(self.state.lock().cluster.history().mark_as_recovering());
        if self.leader.recover(changes, spent_term).await.is_ok() {
            warn!("the writes that the store had forgotten have been written again from a node's tail");
        }
        self.leader.deposed().await;
    }
}
