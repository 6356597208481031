// Polls the API and redraws the page. It uses only the public routes, with the viewer's own token.

import { largestBatch, timeline } from "./batch.js";
import { health, machines, recoveries } from "./cluster.js";
import { details } from "./job.js";
import { figures, filters, rows, tonight } from "./night.js";
import { dot, h, patch } from "./view.js";

const REFRESH = 1500;

const $ = (selector) => document.querySelector(selector);
const choice = { state: "all", search: "", selected: null, batch: null };
let known = null;

/** Keeps the digits of an integer in a list, such as a vertex's id, if a double would round it. */
function keepIdsExact(_, value, context) {
  const isRounded = Array.isArray(this) && Number.isInteger(value) && !Number.isSafeInteger(value);
  return isRounded ? (context?.source ?? "an id too large for this browser") : value;
}

async function call(path, method = "GET") {
  const headers = { Authorization: `Bearer ${sessionStorage.token}` };
  const response = await fetch(`v1/${path}`, { method, headers, signal: AbortSignal.timeout(10_000) });
  const answer = JSON.parse(await response.text(), keepIdsExact);
  if (!response.ok) throw answer;
  return answer;
}

async function refresh() {
  if (!sessionStorage.token) return showSignIn(true);
  try {
    const [status, all] = await Promise.all([call("status"), call("jobs")]);
    const jobs = tonight(all);
    choice.selected ??= jobs.findLast((job) => job.state === "done")?.id;
    const job = jobs.find(({ id }) => id === choice.selected);
    const report = job?.state === "done" ? await call(`jobs/${job.id}/report`) : null;
    const batchId = jobs.some(({ batch }) => batch === choice.batch) ? choice.batch : largestBatch(jobs);
    // A user may not see the report of a batch that holds other users' jobs too.
    const batch = batchId === undefined ? null : await call(`batches/${batchId}/report`).catch(() => null);
    known = { status, jobs, job, report, batch };
    draw();
  } catch (error) {
    if (error.kind === "unauthenticated") delete sessionStorage.token;
    const leader = error.leader && h("a", { href: error.leader }, "; go to the leader");
    patch($("#health"), [dot("down", error.kind ? error.message : "The coordinator does not answer", leader)]);
  }
  showSignIn(!sessionStorage.token);
}

function showSignIn(shown) {
  $("#sign-in").hidden = !shown;
  $("main").hidden = shown || !known;
}

function draw() {
  const { status, jobs, job, report, batch } = known;
  $("#about").textContent = `led by ${status.coordinators.find(({ leader }) => leader)?.id}`;
  patch($("#health"), [health(status)]);
  patch($("#night"), figures(jobs, status, Date.now()));
  patch($("#batch"), timeline(batch));
  patch($("#states"), filters(choice.state));
  patch($("#jobs"), rows(jobs, choice, Date.now()));
  patch($("#job"), details(job, report));
  patch($("#machines"), machines(status));
  patch($("#recoveries"), recoveries(status, jobs));
}

async function act({ target }) {
  const { cancel, job, state } = target.closest("[data-cancel], [data-job], [data-state]")?.dataset ?? {};
  if (cancel && confirm(`Cancel job ${cancel}?`)) {
    await call(`jobs/${cancel}/cancel`, "POST").catch((error) => alert(error.message));
  }
  if (job) {
    choice.selected = Number(job);
    choice.batch = known.jobs.find(({ id }) => id === choice.selected)?.batch;
  }
  if (state) choice.state = state;
  await refresh();
}

function signIn(token) {
  sessionStorage.token = token.trim();
  return refresh();
}

$("#queue").addEventListener("click", act);
$("#jobs").addEventListener("keydown", (event) => event.key === "Enter" && event.target.matches("tr") && act(event));
$("#search").addEventListener("input", ({ target }) => {
  choice.search = target.value.toLowerCase();
  draw();
});
$("#sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn(event.target.token.value);
});

const linked = new URLSearchParams(location.hash.slice(1)).get("token");
history.replaceState(null, "", location.pathname);
await (linked ? signIn(linked) : refresh());
for (;;) {
  await new Promise((wake) => setTimeout(wake, REFRESH));
  if (!document.hidden) await refresh();
}
