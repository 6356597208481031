// An account's row in each result of one night.

import { accountAddress, chosenNight } from "../accounts.js";
import { nightsOf, snapshotOf } from "../batches.js";
import { count, date, plural } from "../format.js";
import { card, failure, h, note, pending, select } from "../view.js";
import { inFull, namesVertices, valueOf } from "./cells.js";

/** How many nights can be chosen, and how many other batches on the snapshot. */
const [MOST_NIGHTS, MOST_OTHER_BATCHES] = [30, 10];
/** A night with more rows than this has a box to narrow them. */
const FEW_ROWS = 8;

/** `ask` gives the session's answer to a question about the snapshot. */
export function scores(session, graph, id, ask) {
  const { known: { batches }, visit } = session;
  const night = chosenNight(visit.route, batches, graph);
  const others = batches.filter((it) => it.done > 0 && snapshotOf(it, [graph])).slice(-MOST_OTHER_BATCHES);
  const offered = new Set([night, ...nightsOf(batches).slice(-MOST_NIGHTS), ...others].filter(Boolean).sort((a, b) => b.id - a.id));
  const options = [...offered].map((it) => [it, `Batch ${it.id} on ${it.graph}, ${date(it.submitted_at)}`]);
  const frame = (...content) =>
    card("scores", "Scores", options.length > 0 && select("Night", options, night, (it) => session.chooseInAddress({ night: it.id })), content);
  if (!night) return frame(note(visit.route.has("night") ? "That batch has been removed, or has no job of yours." : "None of your jobs on this snapshot is done."));

  const { value: vertex, error } = ask("vertex", { id, batch: night.id }, `${night.done} ${night.unreadable}`);
  const jobs = new Map(session.jobsOf(`jobs of ${night.id}`, [night]).value?.map((job) => [job.id, job]));
  if (!vertex) return frame(error ? failure(error) : pending("Looking it up"));
  const found = vertex.results.filter(({ row }) => row);
  const { narrowed = "" } = visit;
  const shown = found.filter(({ name }) => name.toLowerCase().includes(narrowed.trim().toLowerCase()));
  const address = (other) => accountAddress(other, Object.fromEntries(["graph", "of", "night"].map((name) => [name, visit.route.get(name)])));
  const narrow = ({ target }) => session.choose({ narrowed: target.value });
  const waiting = night.queued + night.running;
  return frame(
    found.length > FEW_ROWS && h("input", { type: "text", value: narrowed, placeholder: "Narrow by name", "aria-label": "Narrow by name", on: { input: narrow } }),
    shown.length > 0 && h("ul", { tabindex: 0 }, shown.map((result) => line(result, jobs.get(result.job)?.algorithm, id, address))),
    note([
      `It has a row in ${count(found.length)} of ${plural(vertex.results.length, "result")}.`,
      waiting > 0 && `${plural(waiting, "job")} of this batch ${waiting === 1 ? "has" : "have"} not ended.`,
      vertex.lost.length > 0 && `These cannot be read: ${vertex.lost.join(", ")}.`,
    ].filter(Boolean).join(" ")));
}

function line({ job, name, row }, algorithm, id, address) {
  const isId = namesVertices(algorithm);
  const value = (column) => h("span", { title: inFull(column, 0) }, h("span.quiet", {}, column.name), " ", valueOf(column, 0, isId(column) && address));
  const hasPath = row.some((column) => column.name === "parent" && isId(column) && column.values[0] !== null);
  const drawing = algorithm === "cycles" ? "Draw ring" : hasPath && "Draw path";
  return h("li", { "data-key": job },
    h("a", { href: `#${new URLSearchParams({ job, id })}` }, h("strong", {}, name)),
    row.length > 0 ? row.map(value) : h("span.quiet", {}, "has a row"),
    drawing && h("a", { href: `#${new URLSearchParams({ job, id, to: id })}` }, drawing));
}
