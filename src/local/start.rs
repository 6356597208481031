//! Starts a local cluster's processes, and waits until they serve.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use humantime::format_duration;
use phantom_api::{ProcessState, Status};
use phantom_runtime::private;
use rustix::process::Pid;
use tokio::time::timeout;

use super::{Cluster, Plan, Shape, kill, limits};
use crate::console::Console;
use crate::credentials;
use crate::daemon::{CANNOT_LISTEN, pid_file};
use crate::files;

/// How long to wait without any further process becoming ready.
const START_TIMEOUT: Duration = Duration::from_secs(60);

/// The same while the leader has all that are left. It may hold a node back for a minute in a rolling restart.
const JOIN_TIMEOUT: Duration = Duration::from_secs(150);

/// How often the same ports are tried again when a coordinator could not listen on one.
const MOST_LOST_RACES: u32 = 3;

/// The processes that have been started and have exited, by id.
type Exited = RefCell<BTreeMap<String, ExitStatus>>;

impl Cluster {
    /// Creates the cluster if it is new, starts whichever of its processes are not running, and returns when
    /// all are ready. On failure it stops those that it started, unless a coordinator serves.
    pub async fn start(dir: &Path, shape: Shape, console: &Console) -> Result<Self> {
        let is_new = Plan::read(dir)?.is_none();
        let mut cluster = Self::prepare(dir, shape, console)?;
        cluster.refuse_shared_catalogue().await?;
        cluster.note_home();
        let mut lost_races = 0;
        loop {
            let error = match cluster.launch(is_new, console).await {
                Ok(None) => return Ok(cluster),
                Ok(Some(failure)) => bail!("the rest of the cluster is running, but {failure}"),
                Err(error) => error,
            };
            // Another program may take a port between its being chosen and the coordinator's listening on it, and may
            // have let it go again by now.
            let tried = cluster.plan.coordinators.clone();
            cluster.choose_and_save_ports()?;
            if cluster.plan.coordinators == tried {
                lost_races += 1;
                if lost_races > MOST_LOST_RACES || !error.to_string().contains(CANNOT_LISTEN) {
                    return Err(error);
                }
            }
        }
    }

    /// If the catalogue cannot be read, it is left to the coordinators to say why.
    async fn refuse_shared_catalogue(&self) -> Result<()> {
        if self.plan.etcd.is_empty() || !self.is_stopped() {
            return Ok(());
        }
        self.refuse_catalogue_of_original(self.open_catalogue()?.peek().await.ok().as_ref())
    }

    /// Starts the missing processes and waits for all. What fails beside a cluster that serves is only described. On any
    /// other failure it kills those that it started.
    async fn launch(&self, is_new: bool, console: &Console) -> Result<Option<String>> {
        let mut started = BTreeMap::new();
        let exited = Exited::default();
        let was_stopped = self.is_stopped();
        // A new cluster is better not begun, and one that was stopped can be given other ports.
        let is_fatal = |failure: &str| is_new || (was_stopped && failure.contains(CANNOT_LISTEN));
        let outcome = tokio::select! {
            biased;
            exited = self.start_missing(&mut started, &exited, is_fatal) => exited.map(|()| None),
            ready = self.wait_until_ready(&exited, console) => ready,
        };
        if outcome.is_err() {
            let _ = kill::all(|| {
                let running =
                    started.values_mut().filter_map(|it| it.try_wait().ok()?.is_none().then_some(it));
                running.map(|child| Pid::from_child(child)).collect()
            });
        }
        outcome
    }

    /// Merges the flags into the stored plan, and writes the folders, credentials and plan that processes need.
    fn prepare(dir: &Path, shape: Shape, console: &Console) -> Result<Self> {
        let asked = shape.nodes;
        let old = Plan::read(dir)?;
        let old_settings = old.as_ref().map(|old| (old.settings_of_nodes(), old.settings_of_coordinators()));
        let old_racks = Vec::from_iter(
            old.iter().flat_map(|old| old.nodes.iter().map(|machine| old.racks.get(machine).copied())),
        );
        let plan = Plan::new(old, shape)?;
        let has_new_labels =
            plan.nodes.iter().zip(old_racks).any(|(machine, old)| plan.racks.get(machine).copied() != old);
        limits::check(&plan)?;
        let urls = plan.etcd.join(", ");
        let is_up = plan.etcd.is_empty() || plan.etcd.iter().any(|url| accepts_connections(url));
        ensure!(is_up, "nothing answers at {urls}; start etcd first, or leave --etcd out");
        if asked.is_some_and(|asked| (asked as usize) < plan.nodes.len()) {
            console.note(format!(
                "warning: this cluster keeps its {} nodes; see `phantom drain`",
                plan.nodes.len()
            ));
        }
        if plan.has_one_machine() {
            console
                .note("warning: with one machine there is one copy of everything, and losing it loses data");
        }
        make_private_folders(dir, &plan)?;
        let mut cluster = Self { dir: dir.canonicalize()?, plan };
        if !cluster.credentials().join(credentials::SECRET).exists() {
            credentials::create(&cluster.credentials(), &[])?;
        }
        // A running process would keep its old settings. It is stopped before the new ones are saved, or a second try would miss it.
        if let Some((of_nodes, of_coordinators)) = old_settings {
            if has_new_labels || of_nodes != cluster.plan.settings_of_nodes() {
                cluster.stop(console)?;
            } else if of_coordinators != cluster.plan.settings_of_coordinators() {
                cluster.stop_first(cluster.plan.coordinators.len(), console)?;
            }
        }
        cluster.leave_ports_of_original();
        cluster.choose_and_save_ports()?;
        Ok(cluster)
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.plan.ids().all(|id| pid_file::holder(&self.pid_file(&id)).is_none())
    }

    fn choose_and_save_ports(&mut self) -> Result<()> {
        self.plan.choose_ports(self.is_stopped())?;
        self.plan.write(&self.dir)
    }

    /// Starts the process at `index` of [`Plan::ids`].
    fn spawn(&self, index: usize, id: &str) -> Result<Child> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(match index.checked_sub(self.plan.coordinators.len()) {
            None => self.coordinator_flags(index),
            Some(node) => self.node_flags(node),
        });
        command.args(["--name", id, "--tls", if self.plan.tls { "on" } else { "off" }]);
        command.arg("--dir").arg(self.dir.join(id)).arg("--credentials").arg(self.credentials());
        command.arg("--pid-file").arg(self.pid_file(id)).arg("--log-file").arg(self.log_file(id));
        command.current_dir(&self.dir);
        let log = files::append_privately(&self.log_file(id))?;
        if index < self.plan.coordinators.len() {
            // Linux may share the processors out by session. In that of the nodes, a leader would starve on a busy host.
            // SAFETY: `setsid` is one system call, which neither allocates nor takes a lock.
            unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
        } else {
            // In a group of its own, so that it outlives the terminal.
            command.process_group(0);
        }
        Ok(command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn()?)
    }

    fn coordinator_flags(&self, number: usize) -> Vec<String> {
        let ports = self.plan.coordinators[number];
        let mut flags = vec![
            "coordinator".to_owned(),
            format!("--machine=coordinator-{number}"),
            format!("--port={}", ports.nodes),
            format!("--http-port={}", ports.clients),
        ];
        flags.extend(self.plan.settings_of_coordinators());
        flags
    }

    fn node_flags(&self, number: usize) -> Vec<String> {
        let plan = &self.plan;
        let mut flags = vec![
            "node".to_owned(),
            format!("--machine=machine-{}", plan.nodes[number]),
            format!("--threads={}", plan.threads_each()),
            format!("--memory={}", plan.memory_each()),
        ];
        flags.extend(plan.racks.get(&plan.nodes[number]).map(|rack| format!("--rack=rack-{rack}")));
        flags.extend(plan.coordinators.iter().map(|ports| format!("--join=127.0.0.1:{}", ports.nodes)));
        flags.extend(plan.routing.iter().map(|routing| format!("--routing={routing}")));
        flags.extend(
            plan.policy.failure_timeout.map(|time| format!("--failure-timeout={}", format_duration(time))),
        );
        flags
    }

    async fn wait_until_ready(&self, exited: &Exited, console: &Console) -> Result<Option<String>> {
        let client = self.connect()?;
        let total = self.plan.ids().count();
        let bar = console.progress("Starting", total as u64);
        let mut fewest_waiting = total;
        let mut last_progress = Instant::now();
        let mut has_served = false;
        loop {
            // On a busy host the coordinator can take longer to listen than a client waits.
            let status = timeout(START_TIMEOUT / 4, client.status()).await.ok().and_then(Result::ok);
            has_served |= status.is_some();
            let status = status.unwrap_or_default();
            let waiting = self.lacking(&status, &[ProcessState::Up, ProcessState::Draining], exited);
            let Some(first) = waiting.first() else {
                let exited = exited.borrow();
                let missed = exited.iter().find(|(id, _)| !status.drained.contains(id));
                return Ok(missed.map(|(id, &exit)| self.describe_exit(id, exit)));
            };
            let has_timed_out = || {
                let admitted = [ProcessState::Up, ProcessState::Draining, ProcessState::Joining];
                let waited = last_progress.elapsed();
                waited > JOIN_TIMEOUT
                    || (waited > START_TIMEOUT && !self.lacking(&status, &admitted, exited).is_empty())
            };
            if waiting.len() < fewest_waiting {
                fewest_waiting = waiting.len();
                last_progress = Instant::now();
            } else if has_timed_out() {
                let failure = format!(
                    "{} did not become ready; {first} last said: {}",
                    waiting.join(", "),
                    self.end_of_log(first)
                );
                ensure!(has_served, failure);
                return Ok(Some(failure));
            }
            bar.set_position((total - waiting.len()) as u64);
            tokio::time::sleep(Duration::from_millis(20 + total as u64 / 4)).await;
        }
    }

    /// The ids of the processes that are in none of these `states` yet.
    ///
    /// The catalogue remembers processes from before a restart, so an entry counts only if its pid is running.
    fn lacking(&self, status: &Status, states: &[ProcessState], exited: &Exited) -> Vec<String> {
        let nodes = status.nodes.iter().map(|node| (&node.process, node.state));
        let coordinators =
            status.coordinators.iter().map(|coordinator| (&coordinator.process, coordinator.state));
        let serving: BTreeMap<_, _> = nodes
            .chain(coordinators)
            .filter(|(_, state)| states.contains(state))
            .map(|(process, _)| (&process.id, process.pid))
            .collect();
        let is_serving = |id: &String| {
            let holder = pid_file::holder(&self.pid_file(id)).filter(|&pid| !pid_file::is_being_killed(pid));
            holder.is_some_and(|holder| serving.get(id) == Some(&(holder.as_raw_pid() as u32)))
        };
        // A drained node exits at once, unless its folder has been emptied.
        let is_out = |id: &String| {
            exited.borrow().get(id).is_some_and(|exit| !exit.success() || status.drained.contains(id))
        };
        self.plan.ids().filter(|id| !is_serving(id) && !is_out(id)).collect()
    }

    fn describe_exit(&self, id: &str, status: ExitStatus) -> String {
        format!("{id} ended at once ({status}): {}", self.end_of_log(id))
    }

    /// Starts each process that is not running, and returns only for a failure that `is_fatal`, or leaves no coordinator or no node.
    /// It keeps looking, because a process that was killed a moment ago holds its pid file until its last thread has gone.
    async fn start_missing(
        &self,
        children: &mut BTreeMap<String, Child>,
        exited: &Exited,
        is_fatal: impl Fn(&str) -> bool,
    ) -> Result<()> {
        loop {
            for (index, id) in self.plan.ids().enumerate() {
                if let Some(child) = children.get_mut(&id) {
                    if let Some(status) = child.try_wait()?
                        && exited.borrow_mut().insert(id.clone(), status).is_none()
                        && !status.success()
                    {
                        let has_failed =
                            |id: &String| exited.borrow().get(id).is_some_and(|it| !it.success());
                        let ids = Vec::from_iter(self.plan.ids());
                        let (coordinators, nodes) = ids.split_at(self.plan.coordinators.len());
                        let alike = if index < coordinators.len() { coordinators } else { nodes };
                        let failure = self.describe_exit(&id, status);
                        ensure!(!is_fatal(&failure) && !alike.iter().all(has_failed), failure);
                    }
                } else if pid_file::holder(&self.pid_file(&id)).is_none() {
                    let child = self.spawn(index, &id).with_context(|| format!("cannot start {id}"))?;
                    children.insert(id, child);
                }
            }
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}

/// Makes the cluster's folders. Those that exist may be from a build that left them open to other users.
fn make_private_folders(dir: &Path, plan: &Plan) -> Result<()> {
    const FOLDERS: [&str; 3] = ["credentials", "logs", "run"];
    let ids: BTreeSet<_> = plan.ids().collect();
    files::prepare_private_folder(dir, |name| {
        name == Plan::FILE || FOLDERS.contains(&name) || ids.contains(name)
    })?;
    for folder in FOLDERS.map(|name| dir.join(name)) {
        private::create_folder(&folder).with_context(|| format!("cannot create {}", folder.display()))?;
    }
    // Each process makes its own log and pid file private, and a file system may have no modes at all.
    let _ = private::restrict_with_entries(&dir.join("credentials"));
    Ok(())
}

/// Whether something accepts connections at a URL. Coordinators would wait for it for ever.
pub(super) fn accepts_connections(url: &str) -> bool {
    let authority = url.split("://").last().unwrap_or_default().trim_end_matches('/');
    let connect = |address| TcpStream::connect_timeout(&address, Duration::from_secs(2)).is_ok();
    authority.to_socket_addrs().is_ok_and(|mut addresses| addresses.any(connect))
}
