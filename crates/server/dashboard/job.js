// One job: what it asked, what it found, and where the time and memory of its pass went.

import { reasonOf, runTime, stateOf } from "./night.js";
import { bar, count, dot, h, legend, moment, plural, shares, size, sum, time } from "./view.js";

const PHASES = ["compute", "transfer", "barrier"];
const MOST_COLUMNS = 96;
const MOST_SOURCES = 8;
const LONGEST_PARAMETER = 1000;
/** The fields of a job's `spec` that its heading shows. */
const IN_HEADING = ["name", "algorithm"];

const block = (title, ...content) => h("div", {}, h("h3", {}, title), ...content);

/** `top` has the `columns` of its leading rows or an `error`, once they have been asked for and have come. */
export function details({ at, job, missing, ofJob: { report, error } }, top) {
  if (!job) return [h("p.quiet", {}, missing === null ? "Choose a job." : `Job ${missing} has been removed, or is not yours.`)];
  const state = stateOf(job);
  const link = h("a", { href: `#job=${job.id}`, title: "A link to this job" }, `#${job.id}`);
  const waited = Math.max((job.started_at ?? job.ended_at ?? at) - job.submitted_at, 0) / 1000;
  return [
    h(".heading", {}, h("h2", {}, job.name), link, h("span.quiet", {}, `${job.algorithm} on ${job.graph}`), dot(state, state)),
    reasonOf(job) && h(state === "queued" ? "p.waiting" : "p.error", {}, reasonOf(job)),
    job.converged === false && h("p.waiting", {}, "It did not reach its tolerance within its iterations."),
    h(".facts", {},
      block("Submitted", moment(job.submitted_at)),
      job.ended_at && block("Ended", moment(job.ended_at))),
    h(".facts", {},
      block("Waited", time(waited)),
      job.started_at && block("Ran", runTime(job, at)),
      state === "running" && block("Its pass is at superstep", count(job.superstep)),
      state === "running" && job.checkpointed_superstep !== null && block("Checkpoint", count(job.checkpointed_superstep)),
      job.rows !== null && block("Rows", count(job.rows))),
    parameters(job.spec ?? {}),
    report?.sources.length > 0 && block("Sampled sources", sources(report.sources)),
    state === "done" && job.rows !== 0 && topRows(job, top),
    error && h("p.quiet", {}, error.message),
    ...(report?.timeline.length > 0 ? pass(job, report) : []),
  ];
}

function parameters(spec) {
  const entry = ([name, value]) => {
    const text = Array.isArray(value) ? value.map(textOf).join(", ") : textOf(value);
    return [h("dt", {}, name), h("dd", {}, text.length > LONGEST_PARAMETER ? `${text.slice(0, LONGEST_PARAMETER)}…` : text)];
  };
  const entries = Object.entries(spec).filter(([name]) => !IN_HEADING.includes(name));
  return entries.length > 0 && block("Parameters", h("dl", {}, entries.flatMap(entry)));
}

const textOf = (value) => (typeof value === "string" ? value : JSON.stringify(value));

/** The nodes read the whole result to pick them, so they are fetched only on request. */
function topRows(job, top) {
  const button = h("button", { "data-rows": job.id }, "Show top rows");
  if (!top || top.error) return h("div", {}, button, top && h("p.error", {}, top.error.message));
  if (!top.columns) return h("p.quiet", {}, "The nodes are picking its top rows.");
  const row = (_, i) => h("tr", {}, top.columns.map(({ values }) => h("td", {}, textOf(values[i]))));
  const names = h("tr", {}, top.columns.map(({ name }) => h("th", {}, name)));
  return block("Top rows", h(".rows", {}, h("table", {}, names, top.columns[0].values.map(row))));
}

/** A report is of a whole pass, which may go on long after this job has ended. */
function pass(job, report) {
  const { mirrors, phantoms, graph_bytes, state_bytes, buffer_bytes, jobs_in_pass } = report;
  const shared = jobs_in_pass > 1 ? `, shared by ${plural(jobs_in_pass, "job")}` : "";
  return [
    h(".heading.pass", {},
      h("h2", {}, job.pieces > 1 ? "Its passes" : `Its pass${shared}`),
      h("span.quiet", {}, `${time(report.seconds)}, ${size(report.bytes_sent)} sent`)),
    block(plural(report.supersteps, "superstep"), ...timeline(report.timeline)),
    block("Remote neighbours", ...bar([
      ["mirrors", mirrors, plural(mirrors, "mirror")],
      ["phantoms", phantoms, plural(phantoms, "phantom")],
    ])),
    block("Peak memory, all nodes", ...bar([
      ["graph", graph_bytes, `graph ${size(graph_bytes)}`],
      ["state-memory", state_bytes, `state ${size(state_bytes)}`],
      ["buffers", buffer_bytes, `buffers ${size(buffer_bytes)}`],
    ])),
  ];
}

function sources(ids) {
  const more = ids.length > MOST_SOURCES ? ` and ${count(ids.length - MOST_SOURCES)} more` : "";
  return h("p.sources", {}, ids.slice(0, MOST_SOURCES).join(", ") + more);
}

/** One column for each superstep, or for each run of them when there are too many to see. */
function timeline(steps) {
  const stride = Math.ceil(steps.length / MOST_COLUMNS);
  const phases = (run) =>
    PHASES.map((phase) => sum(run, (step) => step[phase])).map((s, i) => [PHASES[i], s, `${PHASES[i]} ${time(s)}`]);
  const seconds = (run) => sum(phases(run), ([, amount]) => amount);
  const runs = [];
  for (let first = 0; first < steps.length; first += stride) runs.push(steps.slice(first, first + stride));
  const longest = Math.max(...runs.map(seconds));
  const column = (run, i) => {
    const [first, length] = [steps.slice(0, i * stride), run].map((part) => sum(part, (step) => step.supersteps));
    const title = [
      length > 1 ? `${length} supersteps from ${first}` : `Superstep ${first}`,
      ...phases(run).map(([, , label]) => label),
      `spilled into the barrier: ${size(sum(run, (step) => step.spilled_bytes))}`,
      `last to arrive: ${run.at(-1).last_node}`,
    ];
    const style = { height: `${(100 * seconds(run)) / longest}%` };
    return h("div", { title: title.join("\n"), style }, shares(phases(run)));
  };
  return [h(".timeline", {}, runs.map(column)), legend(phases(steps))];
}
