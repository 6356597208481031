// A path or a ring of a result: a picture, and the payments of each step.

import { freshKey } from "../api.js";
import { plural } from "../format.js";
import { card, failure, h, note, pending, table } from "../view.js";
import { cells, titles } from "./cells.js";
import { picture } from "./picture.js";

/** `address` gives that of each vertex's page. */
export function trace(session, job, to, address) {
  const { api, visit, draw } = session;
  const isRing = job.algorithm === "cycles";
  const search = (visit.searches ??= new Map()).get(to) ?? visit.searches.set(to, { key: freshKey() }).get(to);
  // This goes on if the viewer leaves the page, since its last request removes the job that searches.
  const load = async () => {
    for (;;) {
      const answer = await api.post(`jobs/${job.id}/trace?wait=1`, { key: search.key, to });
      if (answer.state === "done") return answer;
      search.waiting = answer.waiting && `The search is queued: ${answer.waiting}`;
      draw();
    }
  };
  const { value, error } = session.answer(`trace ${to}`, job.ended_at, load);
  const frame = (...content) => card("trace", `${isRing ? "Ring through" : "Path to"} ${to}`, ...content);
  if (!value) return frame(null, error ? failure(error) : pending(search.waiting ?? "Looking for its steps"));
  const { steps, is_cut, no_rows } = value;
  if (steps.length === 0) return frame(null, note("It is a source, so its path has no steps."));
  return frame(h("span.quiet", {}, `${is_cut ? "its last " : ""}${plural(steps.length, "step")}`),
    picture(steps, to, isRing, is_cut, job.spec.direction, address),
    no_rows ? note(`Its payments cannot be shown: ${no_rows}`) : payments(steps, address));
}

function payments(steps, address) {
  const ends = (_, at) => at < 2 && address;
  const lines = ({ columns, has_more }, number) => [
    columns[0].values.map((_, row) => h("tr", {}, h("td.quiet", {}, row === 0 && `${number + 1}`), cells(columns, row, ends))),
    has_more && h("tr", {}, h("td", {}), h("td.quiet", { colspan: columns.length }, "and more; phantom edges lists them all")),
  ];
  return table("Payments", ["Step", ...titles(steps[0].columns, ends)], steps.map(lines));
}
