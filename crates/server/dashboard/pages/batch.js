// One batch: its figures, its jobs and its timeline.

import { isOpen, nightsOf, secondsOf, snapshotOf } from "../batches.js";
import { count, moment, time } from "../format.js";
import { jobList } from "../parts/jobs.js";
import { pace, tally } from "../parts/progress.js";
import { timeline } from "../parts/timeline.js";
import { empty, figure, h, note } from "../view.js";

/** The night before is sought among so many. */
const MOST_EARLIER_NIGHTS = 8;

export function batchPage(session) {
  const { at, batches, graphs } = session.known;
  const batch = batches.find(({ id }) => `${id}` === session.visit.subject);
  if (!batch) return [empty(`Batch ${session.visit.subject} has been removed, or has no job of yours.`, h("a", { href: "#nights" }, "See the nights"))];
  const jobs = session.jobsOf("jobs", [batch]);
  const graph = snapshotOf(batch, graphs);
  const previous = nightBefore(session, batch, jobs.value ?? []);
  return [
    h(".title", {},
      h("h1", {}, batch.graph),
      h("span.quiet", {}, `batch ${batch.id}`),
      previous && h(".actions", {}, h("a.button", { href: `#compare=${previous.id}-${batch.id}` }, "Compare with the night before"))),
    h(".figures.led", {},
      tally([batch]),
      figure(isOpen(batch) ? "Running for" : "Took", time(secondsOf(batch, at)), "", !isOpen(batch) && note(`until ${moment(batch.last_ended_at)}`)),
      pace([batch], batch, jobs.value ?? [], at),
      graph
        ? figure("Snapshot", count(graph.rows), "rows", note(`${count(graph.vertices)} vertices, loaded in ${time(graph.load_seconds)}`))
        : figure("Snapshot", "–", "", note(session.user === null ? "not loaded now" : "not loaded now, or not granted to you"))),
    jobList(session, jobs),
    timeline(session, batch),
  ];
}

/** The latest earlier night that has more than half of a batch's `jobs`, by their names. */
function nightBefore(session, batch, jobs) {
  const earlier = nightsOf(session.known.batches).filter(({ id }) => id < batch.id).slice(-MOST_EARLIER_NIGHTS);
  const names = new Set(jobs.map(({ name }) => name));
  const shared = Map.groupBy((session.jobsOf("earlier", earlier).value ?? []).filter(({ name }) => names.has(name)), (job) => job.batch);
  return earlier.findLast(({ id }) => 2 * shared.get(id)?.length > names.size);
}
