// Where the time and the memory of a job's pass went. The pass may go on long after that job has ended.

import { plural, size, sum, time } from "../format.js";
import { bar, card, h, legend, shares } from "../view.js";

const PHASES = ["compute", "transfer", "barrier"];
const MOST_COLUMNS = 96;

const block = (title, content) => h(".block", {}, h("h3", {}, title), content);

export function pass(job, report) {
  const { mirrors, phantoms, graph_bytes, state_bytes, buffer_bytes, jobs_in_pass } = report;
  const shared = jobs_in_pass > 1 ? `, shared by ${plural(jobs_in_pass, "job")}` : "";
  return card("pass", job.pieces > 1 ? "Its passes" : `Its pass${shared}`,
    h("span.quiet", {}, `${time(report.seconds)}, ${size(report.bytes_sent)} sent`),
    block(plural(report.supersteps, "superstep"), timeline(report.timeline)),
    block("Remote neighbours", bar([
      ["mirrors", mirrors, plural(mirrors, "mirror")],
      ["phantoms", phantoms, plural(phantoms, "phantom")],
    ])),
    block("Peak memory, all nodes", bar([
      ["graph", graph_bytes, `graph ${size(graph_bytes)}`],
      ["state-memory", state_bytes, `state ${size(state_bytes)}`],
      ["buffers", buffer_bytes, `buffers ${size(buffer_bytes)}`],
    ])));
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
