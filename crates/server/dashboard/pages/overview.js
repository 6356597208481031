// The current night: how far it has come, its jobs, and what has gone wrong.

import { current, isOpen, largest } from "../batches.js";
import { plural, sum } from "../format.js";
import { nodesFigure, troubles } from "../parts/health.js";
import { jobList, searched } from "../parts/jobs.js";
import { runningLoads } from "../parts/loads.js";
import { outlook, pace, tally } from "../parts/progress.js";
import { timeline } from "../parts/timeline.js";
import { button, h } from "../view.js";

export function overviewPage(session) {
  const { known, problem, visit: { showsEarlier = false } } = session;
  const latest = current(known.batches);
  const batches = showsEarlier ? known.batches : latest;
  const ofLatest = session.jobsOf("latest", latest);
  const jobs = ofLatest.value ?? [];
  const main = latest.filter(isOpen).sort((a, b) => a.running - b.running).at(-1) ?? largest(latest.filter((batch) => batch.done > 0)) ?? largest(latest);
  const earlier = sum(known.batches, (batch) => batch.jobs) - sum(latest, (batch) => batch.jobs);
  const label = `${showsEarlier ? "Hide" : "Show"} ${plural(earlier, "earlier job")}`;
  const toggle = earlier > 0 && button(label, () => session.choose({ showsEarlier: !showsEarlier }), { id: "earlier", class: "link" });
  return [
    h("h1.unseen", {}, "Overview"),
    h(".figures.led", {}, tally(batches), outlook(latest, jobs, known, !problem), pace(latest, main, jobs, known.at), nodesFigure(known.status)),
    runningLoads(session),
    jobList(session, showsEarlier || searched(session) ? session.jobsOf("all", known.batches) : ofLatest, toggle),
    main && timeline(session, main),
    troubles(known, session.user),
  ];
}
