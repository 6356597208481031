// One job: where its time and memory went.

import { bar, count, dot, h, legend, plural, shares, size, sum, time } from "./view.js";

const PHASES = ["compute", "transfer", "barrier"];
const MOST_COLUMNS = 96;
const MOST_SOURCES = 8;

const block = (title, ...content) => h("div", {}, h("h3", {}, title), ...content);

export function details(job, report) {
  if (!job) return [h("p.quiet", {}, "Choose a job to see its supersteps.")];
  const about = `${job.algorithm} on ${job.graph}`;
  const heading = h(".heading", {}, h("h2", {}, job.name), h("span.quiet", {}, about), dot(job.state, job.state));
  const error = job.error && h("p.error", {}, job.error);
  if (!report?.timeline.length) return [heading, error, progress(job)];
  const { mirrors, phantoms, graph_bytes, state_bytes, buffer_bytes } = report;
  return [
    heading,
    error,
    h(".facts", {},
      block("Waited", time(report.wait_seconds)),
      block("Ran", time(report.seconds)),
      block("Rows", count(job.rows ?? 0)),
      block("Sent", size(report.bytes_sent)),
      block("Pass", plural(report.jobs_in_pass, "job"))),
    report.sources.length > 0 && block("Sampled sources", sources(report.sources)),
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

function progress(job) {
  if (job.state !== "running") return h("p.quiet", {}, "It has no timeline to show.");
  const saved = job.checkpointed_superstep === null ? "" : `, checkpointed at ${count(job.checkpointed_superstep)}`;
  return h("p.quiet", {}, `At superstep ${count(job.superstep)}${saved}. Its timeline comes when it ends.`);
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
