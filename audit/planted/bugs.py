"""Each bug, the faults under which it shows, and the promise that the audit must then find broken."""

from dataclasses import dataclass

from .edit import Edit


@dataclass
class Bug:
    name: str
    edits: list[Edit]
    flags: str
    """For `python3 -m audit run`."""
    breaks: str | None
    """`None` marks a control, under which every promise must be kept."""
    simulation_flags: str | None = None
    """For `phantom-simulation`, if that must find the bug too."""


# Passes get odd channels, so that loads can be spared.
# A load refuses a message that is handed to it twice, and then no job would run.
MARK_PASSES = Edit(
    "crates/node",
    "$run.exchange(&$graph.peers, Channel::Work); let $attempt = Attempt::",
    "$run.exchange(&$graph.peers, Channel::Properties); let $attempt = Attempt::",
)

# In every eighth superstep of a pass, each bundle of work messages is sent twice.
RESEND = Edit(
    "crates/transport",
    "self.$queue($hop.neighbour, Kind::Bundle($hop.leg), $superstep, $sequence, $bundle);",
    """if $hop.leg == Leg::ToDestination && $superstep % 8 == 5 && self.channel % 2 == 1 {
        let copy = self.pool.adopt($bundle.to_vec());
        self.$queue($hop.neighbour, Kind::Bundle($hop.leg), $superstep, $sequence, copy);
    }
    $0""",
)

# The receiver applies both, and keeps the second out of the barrier's count, which is a second defence.
APPLY_REPEATS = [
    Edit(
        "crates/transport",
        "if $sequence < $inflow.next_sequence {",
        """let repeated = $sequence < $inflow.next_sequence;
        if repeated && header.superstep < self.hops.superstep {""",
    ),
    Edit("crates/transport", "inflow.next_sequence += 1;", "inflow.next_sequence += u64::from(!repeated);"),
    Edit(
        "crates/transport",
        "self.state_of(header.superstep)?.store($hop, $bundle, $batches);",
        """if repeated {
            let state = self.state_of(header.superstep)?;
            state.handed_out = state.handed_out.wrapping_sub($batches.len());
        }
        $0""",
    ),
    # That count can dip below zero for a moment, which a debug build would take for an overflow.
    Edit("crates/transport", "handed_out + $inbox.len()", "handed_out.wrapping_add($inbox.len())"),
    Edit(
        "crates/transport",
        "self.current.handed_out += $COUNT;",
        "self.current.handed_out = self.current.handed_out.wrapping_add($COUNT);",
    ),
]

# An output counts as stored once its own node has it. The second copy follows 200 ms later.
ACKNOWLEDGE_EARLY = [
    Edit(
        "crates/storage",
        "pub struct Replicas { $BEFORE address:",
        "pub struct Replicas { $BEFORE pub(crate) address:",
    ),
    Edit(
        "crates/storage",
        "let $puts: Vec<_> = $HOLDERS.iter_mut().map($last_put).collect();",
        """let mut $puts = Vec::new();
        for (node, holder) in $HOLDERS.iter_mut() {
            let is_output = holder.all.iter().all(|id| id.object.kind == crate::Kind::Output);
            if is_output && *node != self.replicas.address {
                let put = self.put(node.clone(), std::mem::take(&mut holder.unsent), holder.all.clone());
                let delay = tokio::time::sleep(std::time::Duration::from_millis(200));
                tokio::spawn(async { delay.await; put.await });
            } else {
                $puts.push($last_put((node, holder)));
            }
        }""",
    ),
]

# The leader credits the replicas that it has planned, whatever they have synced.
TRUST_THE_PLAN = [
    Edit("crates/coordinator", "pub struct Durable(", "$0 pub "),
    Edit(
        "crates/coordinator",
        "$attempt.synced.durable(&$objects, &self.members)",
        "Some(Durable($objects.iter().map(|it| (it.0, $attempt.replicas.clone())).collect()))",
    ),
]

# A pass beside a load is given the load's replicas, and its routes leave out those that are silent.
SHORTEN_ROUTES = [
    Edit(
        "crates/coordinator",
        "Arc::new(placement::replicas($holders, $members.storing_ring(), $copies));",
        "$holders.clone();",
    ),
    Edit(
        "crates/coordinator",
        "ReplicaSet::new($ADDRESSES, $members.copies());",
        "ReplicaSet::new($ADDRESSES, 1);",
    ),
]

# A leader writes to etcd without comparing the head, and nodes accept writes of any epoch.
REMOVE_FENCES = [
    Edit(
        "crates/catalogue",
        '"target": "VALUE", "result": "EQUAL", "value": $VALUE }',
        '"target": "VERSION", "result": "GREATER", "version": "0"}',
    ),
    Edit("crates/storage", "if $epoch < $highest { $REFUSAL Fenced", "if false { $REFUSAL Fenced"),
]

# A node syncs its folder, and says that it has synced its files.
SKIP_FSYNC = Edit("crates/storage", ".sync_data()", ".metadata().map(drop)")

# A pass that is rerouted while it stores its outputs stores nothing on the new routes, and reports them.
SKIP_STORING_AGAIN = Edit(
    "crates/node",
    "let $store = |$routes: Routes| self.run.store(&$outputs, $routes.clone())",
    """let is_first = std::sync::atomic::AtomicBool::new(true);
    let order = std::sync::atomic::Ordering::Relaxed;
    let unstored = || if is_first.swap(false, order) { &$outputs[..] } else { &[] };
    let $store = |$routes: Routes| self.run.store(unstored(), $routes.clone())""",
)

# A job's first source is in its second piece as well as in its first.
ADD_A_SOURCE_TWICE = Edit(
    "crates/format",
    "$position % u64::from(self.count) == u64::from(self.index)",
    "$0 || $position == 0 && self.index == 1",
)

# The answers of a pass are stored only once it has ended.
HOLD_ANSWERS = Edit(
    "crates/node",
    "if $owes_finish || self.unstored($version).next().is_some() {",
    "if $owes_finish || self.has_finished && self.unstored($version).next().is_some() {",
)

# The loss of a node stops the passes of every group.
INTERRUPT_EVERY_GROUP = Edit(
    "crates/coordinator",
    "self.interrupt(|$attempt| $attempt.group.overlaps(&$nodes) ||",
    "$0 true ||",
)

# A walk along the parents of a piece of a component looks up only its first name, which may be stale.
KEEP_STALE_NAMES = [
    Edit(
        "crates/engine",
        "fn top(&self, mut $piece: Piece) -> Piece {",
        """$0 if $piece.rank() == self.rank {
            $piece = Piece::new(self.rank, self.pieces.root($piece.root()));
        }""",
    ),
    Edit(
        "crates/engine",
        "let $root = self.pieces.root($piece.root()); $piece = self.parents",
        "let $root = $piece.root(); $piece = self.parents",
    ),
]

# Each attempt at a pass overwrites the width at which it resumes, and no checkpoint says what it is of.
SWAP_WIDTHS = [
    Edit(
        "crates/coordinator",
        "self.passes.set_destination($id, None); let $pass",
        "self.passes.pass_mut($id).record.width = Some(grant.width); $0",
    ),
    Edit("crates/coordinator", "fn pass_mut(&mut self, $id: PassId)", "pub(crate) $0"),
    Edit("crates/coordinator", "record.width = $checkpoint.map(|it| it.width);", ""),
    Edit("crates/engine", "width: $pass.budget.width as u64, jobs", "width: 0, jobs"),
    Edit(
        "crates/engine",
        "superstep, closed_jobs, left_out:",
        "superstep, closed_jobs: 0 * closed_jobs, left_out:",
    ),
]

BUGS = [
    Bug("resent-messages", [MARK_PASSES, RESEND], "--kinds machines --faults 5", None),
    Bug(
        "no-deduplication",
        [MARK_PASSES, RESEND, *APPLY_REPEATS],
        "--kinds machines --faults 5",
        "answers are right and whole",
    ),
    Bug(
        "early-acknowledgement",
        [*ACKNOWLEDGE_EARLY, *TRUST_THE_PLAN],
        "--kinds machines --faults 5",
        "done means on two machines",
    ),
    Bug(
        "planned-copies",
        [*SHORTEN_ROUTES, *TRUST_THE_PLAN],
        "--kinds waiting_loads --faults 4 --memory-mib 128",
        "done means on two machines",
        "16 --silences",
    ),
    Bug("no-fencing", REMOVE_FENCES, "--kinds machines --faults 20", "what was accepted stays until removed"),
    Bug(
        "no-fsync",
        [SKIP_FSYNC],
        "--kinds lose_all_power --faults 1",
        "what is acknowledged survives a power loss",
    ),
    Bug(
        "reroute-stores-nothing",
        [SKIP_STORING_AGAIN, *TRUST_THE_PLAN],
        "--kinds lose_power_under_groups --faults 2",
        "what is acknowledged survives a power loss",
    ),
    Bug(
        "every-group-interrupted",
        [INTERRUPT_EVERY_GROUP],
        "--kinds kill_under_groups --faults 3",
        "a lost machine interrupts only its own group",
    ),
    Bug(
        "source-added-twice",
        [ADD_A_SOURCE_TWICE],
        "--kinds machines --faults 2 --habits sums --restless",
        "answers are right and whole",
        "20 --restless",
    ),
    Bug(
        "answers-wait-for-their-pass",
        [HOLD_ANSWERS],
        "--kinds kill_node --faults 2 --habits companions",
        "no job waits for those that share its pass",
    ),
    Bug(
        "stale-labels",
        KEEP_STALE_NAMES,
        "--kinds kill_node --faults 3 --habits components",
        "answers are right and whole",
    ),
    Bug(
        "swapped-width",
        SWAP_WIDTHS,
        "--kinds widths --faults 2 --nodes 1,1,1,1,1 --memory-mib 64,64,78",
        "jobs resume from their last checkpoint",
    ),
]
