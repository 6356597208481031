// The nights, or all batches: how each went, and a choice of two to compare.

import { isOpen, nightsOf, secondsOf, snapshotOf } from "../batches.js";
import { count, date, moment, time } from "../format.js";
import { longTable } from "../parts/jobs.js";
import { byState } from "../parts/progress.js";
import { card, choices, empty, h, legend, shares } from "../view.js";

const MOST_COLUMNS = 60;
const MOST_LABELS = 21;

const isGood = (batch) => batch.done === batch.jobs && !batch.removed_without_result;
const toneOf = (batch) => (isOpen(batch) ? "running" : isGood(batch) ? "done" : "failed");

export function nightsPage(session) {
  const { known: { at, batches, graphs }, visit: { listed = "nights", picked = [] } } = session;
  const title = h(".title", {}, h("h1", {}, "Nights"), h("span.quiet", {}, "The large batches on each snapshot"));
  if (batches.length === 0) return [title, empty("No night yet", "One appears here when you submit a batch, or the operator does in your name.")];
  const nights = nightsOf(batches);
  const shown = listed === "nights" ? nights : batches;
  const pick = (id) => session.choose({ picked: picked.includes(id) ? picked.filter((it) => it !== id) : [...picked, id].slice(-2) });
  const row = (batch) => {
    const graph = snapshotOf(batch, graphs);
    const box = { type: "checkbox", "aria-label": `Compare batch ${batch.id}`, checked: picked.includes(batch.id) ? "" : null, on: { change: () => pick(batch.id) } };
    return h("tr", { "data-key": batch.id, "data-batch": batch.id },
      h("td", {}, h("label", {}, h("input", box))),
      h("td", {}, h("a.cover", { href: `#batch=${batch.id}` }, batch.graph), h("span.quiet.wide", {}, ` batch ${batch.id}`)),
      h("td.quiet.wide", {}, moment(batch.submitted_at)),
      h("td", {}, h(".outcome", {}, h(".bar.wide", {}, shares(byState([batch]))), legend(byState([batch])))),
      h("td.number", {}, time(secondsOf(batch, at)), isOpen(batch) && " so far"),
      h("td.number.quiet.wide", {}, graph ? count(graph.rows) : "–"),
      h("td.number.quiet.wide", {}, graph ? time(graph.load_seconds) : "–"));
  };
  const pair = picked.length > 0 ? picked.toSorted((a, b) => a - b) : shown.slice(-2).map(({ id }) => id);
  const compare = pair.length === 2
    ? h("a.button.primary", { href: `#compare=${pair.join("-")}` }, picked.length > 0 ? "Compare these two" : "Compare the last two")
    : h("span.quiet", {}, "Tick two to compare them");
  const columns = [h("span.unseen", {}, "Compare"), "Snapshot", ["Submitted", "wide"], "Jobs", ["Took", "number"], ["Rows loaded", "number wide"], ["Load", "number wide"]];
  return [
    title,
    nights.length > 1 && trend(nights.slice(-MOST_COLUMNS), at),
    card("batches", "History",
      [choices("Listed", [["nights", "nights"], ["all", "all batches"]], listed, (listed) => session.choose({ listed })), compare],
      longTable(session, "Batches", columns, shown.toReversed(), row)),
  ];
}

/** A column for each night, as high as it was long. The table says the same, so the keyboard passes over it. */
function trend(nights, now) {
  const longest = Math.max(...nights.map((night) => secondsOf(night, now)), 1e-3);
  const column = (night) => h(`a.${toneOf(night)}`, {
    href: `#batch=${night.id}`,
    tabindex: -1,
    title: `${night.graph}\n${count(night.done)} of ${count(night.jobs)} done in ${time(secondsOf(night, now))}`,
    style: { height: `${(100 * secondsOf(night, now)) / longest}%` },
  }, nights.length <= MOST_LABELS && [h("small", {}, time(secondsOf(night, now))), h("small", {}, date(night.submitted_at).replace(/ \d+$/, ""))]);
  return card("trend", "How long each took",
    [
      h("span.quiet", {}, `${date(nights[0].submitted_at)} to ${date(nights.at(-1).submitted_at)}, at most ${time(longest)}`),
      legend([["done", 0, "all done"], ["failed", 0, "some without a result"], ["running", 0, "not ended"]]),
    ],
    h(".trend", {}, nights.map(column)));
}
