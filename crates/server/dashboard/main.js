// Polls the API and redraws the page. It uses only the public routes, with the viewer's own token.

import { currentBatch, timeline } from "./batch.js";
import { health, machines, recoveries, snapshots } from "./cluster.js";
import { details } from "./job.js";
import { figures, filters, recent, rows } from "./night.js";
import { dot, h, moment, patch } from "./view.js";

const REFRESH = 1500;
const TOP_ROWS = 10;

const $ = (selector) => document.querySelector(selector);

/** All that belongs to one viewer. Signing in or out replaces it, so a late answer lands where nothing is drawn from. */
let session;

function begin(token, problem = null) {
  if (token && !/^[ -~]+$/.test(token)) {
    return begin(null, { message: "That has a character that no token has, such as a curly quote. Copy it again." });
  }
  if (token) sessionStorage.token = token;
  else delete sessionStorage.token;
  const choice = { state: "all", search: "", period: "day", job: null };
  session = { token, problem, choice, known: null, reports: {}, top: null, turn: 0 };
  $("#search").value = "";
  $("#sign-in").reset();
}

/** Keeps the digits of an integer, such as a vertex's id, if a double would round it. */
function keepIdsExact(_, value, context) {
  const isRounded = Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded ? (context?.source ?? "a number too large for this browser") : value;
}

/** Throws the API's error, or one with no `kind` if no answer came. */
async function call({ token }, path, method = "GET", body) {
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  const request = { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(10_000) };
  let response, answer;
  try {
    response = await fetch(`v1/${path}`, request);
    answer = JSON.parse(await response.text(), keepIdsExact);
  } catch {
    throw { message: "The coordinator does not answer" };
  }
  if (!response.ok) throw answer;
  return answer;
}

/** `{report}` or `{error}`, of one of the "jobs" or "batches". A refusal is kept, and so is a report while `endedAt` is the same. */
async function reportOf(own, kind, id, endedAt) {
  const kept = own.reports[kind];
  if (kept?.id === id && (kept.error?.kind === "forbidden" || (endedAt && kept.endedAt === endedAt))) return kept;
  const outcome = await call(own, `${kind}/${id}/report`).then((report) => ({ report, endedAt }), (error) => ({ error }));
  own.reports[kind] = { id, ...outcome };
  return outcome;
}

async function look(own) {
  const status = await call(own, "status");
  const at = Date.now();
  // A leader that waits for machines may answer nothing else.
  const unlessWaiting = (error) => (status.waiting ? [] : Promise.reject(error));
  const [all, loads, graphs] = await Promise.all(["jobs", "loads", "graphs"].map((path) => call(own, path))).catch(unlessWaiting);
  if (!all) return { at, status };
  const chosen = all.find(({ id }) => id === own.choice.job);
  const job = own.choice.job === null ? all.findLast(({ state }) => state === "done") : chosen;
  const batch = chosen?.batch ?? currentBatch(recent(all));
  const [ofJob, ofBatch] = await Promise.all([
    job?.state === "done" ? reportOf(own, "jobs", job.id, job.ended_at) : {},
    batch === undefined ? {} : reportOf(own, "batches", batch),
  ]);
  return { at, status, all, loads, graphs, job, missing: job ? null : own.choice.job, ofJob, ofBatch };
}

async function refresh() {
  const own = session;
  const turn = ++own.turn;
  if (own.token) {
    const outcome = await look(own).then((known) => ({ known, problem: null }), (problem) => ({ problem }));
    if (own !== session || turn !== own.turn) return;
    if (outcome.problem?.kind === "unauthenticated") begin(null, outcome.problem);
    else Object.assign(own, outcome);
  }
  draw();
}

function draw() {
  const { token, known, problem } = session;
  const parts = known ? contents(session) : {};
  for (const id of ["night", "batch", "states", "jobs", "job", "machines", "recoveries", "snapshots"]) patch($(`#${id}`), parts[id] ?? []);
  const leader = problem?.leader && h("a", { href: problem.leader }, "; go to the leader");
  patch($("#health"), [problem ? dot("down", problem.message, leader) : parts.health]);
  const led = known?.status.coordinators.find(({ leader }) => leader);
  $("#about").textContent = !problem && led ? `led by ${led.id}` : "";
  $("#notice").textContent = known && problem ? `Not live. This is the cluster as of ${moment(known.at)}.` : (known?.status.waiting ?? "");
  $("#sign-in").hidden = Boolean(token);
  $("#sign-out").hidden = !token;
  $("#queue").hidden = !known?.all;
  $("main").hidden = !known;
  $("main").classList.toggle("stale", Boolean(known && problem));
}

/** The children of each part of the page, by its id. */
function contents({ known, choice, problem, top }) {
  const { at, status, all, job } = known;
  const cluster = { health: health(known), machines: machines(status) };
  if (!all) return cluster;
  const jobs = choice.period === "all" ? all : recent(all);
  return {
    ...cluster,
    night: figures(jobs, known, choice.period, !problem),
    batch: timeline(known.ofBatch),
    states: filters(choice.state, jobs),
    jobs: rows(choice.search ? all : jobs, choice, job?.id, at),
    job: details(known, top?.job === job?.id ? top : null),
    recoveries: recoveries(known, jobs),
    snapshots: snapshots(known),
  };
}

async function act({ target }) {
  const own = session;
  const pressed = target.closest("[data-cancel], [data-job], [data-state], [data-period], [data-rows]");
  if (!pressed) return;
  const { cancel, job, state, period, rows } = pressed.dataset;
  if (cancel && confirm(`Cancel job ${cancel}?`)) {
    await call(own, `jobs/${cancel}/cancel`, "POST").catch((error) => alert(error.message));
  }
  if (rows) {
    choose(Number(rows));
    own.top = { job: Number(rows) };
    draw();
    const outcome = await call(own, `jobs/${rows}/rows`, "POST", { top: TOP_ROWS }).catch((error) => ({ error }));
    own.top = { job: Number(rows), ...outcome };
  }
  if (job) choose(Number(job));
  if (state) own.choice.state = state;
  if (period) own.choice.period = period;
  draw();
  await refresh();
}

/** The address names the chosen job, and never the token. */
function choose(job) {
  session.choice.job = job;
  history.replaceState(null, "", location.pathname + (job === null ? "" : `#job=${job}`));
}

/** Follows the address, which may have a `token` and a `job`. */
function follow(token = new URLSearchParams(location.hash.slice(1)).get("token")) {
  if (token) begin(token.trim());
  const job = /[#&]job=(\d+)/.exec(location.hash);
  choose(job && Number(job[1]));
  draw();
  return refresh();
}

$("main").addEventListener("click", act);
$("#jobs").addEventListener("keydown", (event) => event.key === "Enter" && event.target.matches("tr") && act(event));
$("#search").addEventListener("input", ({ target }) => {
  session.choice.search = target.value.trim().toLowerCase();
  draw();
});
$("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  follow(event.target.token.value);
});
$("#sign-out").addEventListener("click", () => {
  begin(null);
  choose(null);
  draw();
});
window.addEventListener("hashchange", () => follow());
document.addEventListener("visibilitychange", () => document.hidden || refresh());

begin(sessionStorage.token);
await follow();
for (;;) {
  await new Promise((wake) => setTimeout(wake, REFRESH));
  if (!document.hidden) await refresh();
}
