// One job: what it asked, why it waits or failed, what it found, and what its pass cost.

import { addressesFor } from "../accounts.js";
import { count, moment, percent, setting, shortened, time } from "../format.js";
import { cancelButton, runSeconds, stateOf } from "../parts/jobs.js";
import { pass } from "../parts/pass.js";
import { result } from "../parts/result.js";
import { button, card, dot, empty, facts, failure, h, pending } from "../view.js";

const MOST_SOURCES = 8;
const MOST_LINKED_SOURCES = 100;
const LONGEST_PARAMETER = 5000;
/** The fields of a job's `spec` that its title shows. */
const IN_TITLE = ["name", "user"];

export function jobPage(session) {
  const { api, known, visit: { subject } } = session;
  const gone = [empty(`Job ${subject} has been removed, or is not yours.`, h("a", { href: "#" }, "See your jobs"))];
  const batch = /^\d+$/.test(subject) && known.batches.find(({ first_job, last_job }) => first_job <= subject && subject <= last_job);
  if (!batch) return gone;
  const { value: job, error } = session.answer("job", session.versionOf(batch), () => api.get(`jobs/${subject}`));
  if (!job) return ["forbidden", "not_found"].includes(error?.kind) ? gone : [error ? failure(error) : pending("Fetching the job")];
  const state = stateOf(job);
  const report = state === "done" ? session.answer("report", job.ended_at, () => api.get(`jobs/${job.id}/report`)).value : null;
  const rerun = () => session.command(`Run job ${job.id}, ${job.name}, again?`, `jobs/${job.id}/rerun?ended_at=${job.ended_at}`);
  return [
    h(".title", {},
      h("h1", {}, job.name),
      dot(state, state),
      h("span.quiet", {},
        h("a", { href: `#job=${job.id}`, title: "A link to this job" }, `job ${job.id}`), job.user && ` of ${job.user}`,
        " in ", h("a", { href: `#batch=${job.batch}` }, `batch ${job.batch}`), ` on ${job.graph}`),
      h(".actions", {}, cancelButton(session, job), job.ended_at && state !== "done" && button("Run again", rerun))),
    h(".columns", {},
      h("div", {}, state === "done" ? result(session, job) : outcome(job, state)),
      h("div", {}, question(job, report, addressesFor(job, known)), times(job, known.at), report?.timeline.length > 0 && pass(job, report))),
  ];
}

/** Why a job has no result to show. */
function outcome(job, state) {
  if (state === "queued") return card("outcome", "Why it waits", null, h("p.warning", {}, job.error ?? job.waiting));
  if (state === "cancelled") return card("outcome", "No result", null, h("p", {}, "It was cancelled."));
  if (state !== "running") return card("outcome", state === "failed" ? "Why it failed" : "Why it cannot be read", null, h("p.error", {}, job.error));
  return card("outcome", "Running", null,
    facts([
      job.progress !== null && ["Done so far", percent(job.progress)],
      ["Its pass is at superstep", count(job.superstep)],
      job.checkpointed_superstep !== null && ["Saved at superstep", count(job.checkpointed_superstep)],
    ]),
    pending("Its rows appear here when it is done"));
}

function question(job, report, address) {
  const links = (ids) => ids.map((id, at) => [at > 0 && ", ", h("a.id", { href: address(id) }, `${id}`)]);
  const areLinked = (name, value) => name === "sources" && Array.isArray(value) && value.length <= MOST_LINKED_SOURCES && !value.some((it) => it instanceof Object);
  const parameter = ([name, value]) => [name, h("code", {}, areLinked(name, value) ? links(value) : shortened(setting(value), LONGEST_PARAMETER))];
  const some = (title, ids = []) =>
    ids.length > 0 && [title, [links(ids.slice(0, MOST_SOURCES)), ids.length > MOST_SOURCES && ` and ${count(ids.length - MOST_SOURCES)} more`]];
  const given = Object.entries({ algorithm: job.algorithm, ...job.spec }).filter(([name, value]) => value !== null && !IN_TITLE.includes(name));
  return card("question", "Question", null, facts([
    ...given.map(parameter),
    job.uses && ["Reads", h(".chips", {}, job.uses.map((id) => h("a", { href: `#job=${id}` }, `job ${id}`)))],
    some("Sampled sources", report?.sources),
    some("Skipped sources", report?.skipped_sources),
  ]));
}

const times = (job, now) =>
  card("times", "Times", null, facts([
    ["Submitted", moment(job.submitted_at)],
    job.rerun_at !== undefined && ["Run again", moment(job.rerun_at)],
    ["Waited", time(Math.max((job.started_at ?? job.ended_at ?? now) - (job.rerun_at ?? job.submitted_at), 0) / 1000)],
    job.started_at && ["Ran", time(runSeconds(job, now))],
    job.ended_at && ["Ended", moment(job.ended_at)],
    job.resumed_from.length > 0 && ["Resumed from", `superstep ${job.resumed_from.join(", ")}`],
  ]));
