// A list of jobs, with its filters.

import { accountAddress } from "../accounts.js";
import { STATES } from "../batches.js";
import { count, percent, plural, shortened, time } from "../format.js";
import { button, card, choices, dot, empty, failure, h, pending, table } from "../view.js";

/** How many rows a long list has at first, and gains with each click. */
const ROWS_AT_ONCE = 200;
const LONGEST_ID = 24;

const isOpen = (job) => job.state === "queued" || job.state === "running";

/** The API calls a job done even if its result cannot be read, and then gives it an error. */
export const stateOf = (job) => (job.state === "done" && job.error ? "unreadable" : job.state);

export const runSeconds = (job, now) => Math.max((job.ended_at ?? now) - job.started_at, 0) / 1000;

export const cancelButton = (session, job) =>
  isOpen(job) && button("Cancel", () => session.command(`Cancel job ${job.id}, ${job.name}?`, `jobs/${job.id}/cancel`), { "data-cancel": job.id });

/** What has been typed in the search box, in lower case. */
export const searched = ({ visit }) => (visit.route.get("search") ?? "").trim().toLowerCase();

export function searchBox(session, hint) {
  const input = ({ target }) => session.chooseInAddress({ search: target.value });
  return h("input", { id: "search", type: "search", value: session.visit.route.get("search") ?? "", placeholder: hint, "aria-label": hint, on: { input } });
}

/** A table of the first of many `items`, and a button for more. */
export function longTable(session, name, columns, items, row) {
  const { [`rows of ${name}`]: most = ROWS_AT_ONCE } = session.visit;
  const showMore = () => session.choose({ [`rows of ${name}`]: most + ROWS_AT_ONCE });
  return [
    table(name, columns, items.slice(0, most).map(row)),
    items.length > most && h("p", { "data-key": "more" }, button(`Show more of the other ${count(items.length - most)}`, showMore)),
  ];
}

/** `jobs` is an answer of the session's. */
export function jobList(session, { value: jobs, error }, ...below) {
  const state = session.visit.route.get("state") ?? "all";
  const search = searched(session);
  const matches = (job) => search.replace(/^#/, "") === `${job.id}` || `${job.name} ${job.user ?? ""} ${job.algorithm}`.toLowerCase().includes(search);
  const byState = Map.groupBy((jobs ?? []).filter(matches), stateOf);
  byState.set("resumed", [...byState.values()].flat().filter((job) => job.resumed_from.length > 0));
  const countOf = (it) => byState.get(it)?.length ?? 0;
  const offered = [...STATES, "resumed"].filter((it) => it === state || countOf(it) > 0).map((it) => [it, [it, h("small", {}, count(countOf(it)))]]);
  // What waits is in the order of its arrival, and of what has ended the latest batch comes first.
  const ordered = (it) => (byState.get(it) ?? []).toSorted((a, b) => (isOpen(a) ? 0 : b.batch - a.batch) || a.id - b.id);
  const shown = (state === "all" ? STATES : [state]).flatMap(ordered);
  const columns = ["Job", ["User", "wide"], ["Algorithm", "wide"], "State", ["Progress", "wide"], h("span.unseen", {}, "Action")];
  const typed = session.visit.route.get("search")?.trim();
  // Until the jobs have come, nobody knows whether the text means one of them.
  const account = typed && (jobs || error) && session.known.graphs.length > 0 && accountAddress(typed);
  const submit = () => session.choose({ entered: typed });
  if (account && session.visit.entered === typed) {
    session.visit.entered = null;
    // Enter is for an account, unless the text is rather a part of some job's name.
    if (shown.length === 0 || /^-?\d+$/.test(typed)) location.assign(account);
  }
  const content = () => {
    if (!jobs) return !error && pending("Fetching the jobs");
    if (jobs.length === 0) return empty("No jobs yet", "Queue some with ", h("code", {}, "phantom submit SNAPSHOT jobs.jsonl"), ", or from Python.");
    if (shown.length === 0) return empty("No job matches", "A search looks at their ids, names, users and algorithms.");
    return longTable(session, "Jobs", columns, shown, (job) => row(session, job));
  };
  const filters = [
    choices("State", [["all", "all"], ...offered], state, (state) => session.chooseInAddress({ state })),
    h("form.search", { on: { submit } }, searchBox(session, "Search for a job or an account")),
  ];
  const [selector, label] = shown.length === 0 ? ["a.button.primary", `Open the account ${shortened(typed ?? "", LONGEST_ID)}`] : ["a.button", "Open it as an account"];
  const toAccount = account && h(".found", { "data-key": "account" }, h(selector, { href: account }, label));
  return card("jobs", "Jobs", filters, error && !session.problem && failure(error), content(), toAccount, below);
}

function row(session, job) {
  const progress = job.started_at && [
    job.rows !== null && plural(job.rows, "row"),
    time(runSeconds(job, session.known.at)),
    job.state === "running" && (job.progress === null ? `its pass is at superstep ${count(job.superstep)}` : percent(job.progress)),
    job.resumed_from.length > 0 && `resumed from superstep ${job.resumed_from.at(-1)}`,
  ];
  const text = job.error ?? job.waiting ?? (progress || []).filter(Boolean).join(", ");
  return h("tr", { "data-key": job.id, "data-job": job.id },
    h("td", { title: job.name }, h("a.cover", { href: `#job=${job.id}` }, job.name), h("span.quiet", {}, ` #${job.id}`)),
    h("td.quiet.wide", {}, job.user),
    h("td.wide", {}, job.algorithm),
    h("td", {}, dot(stateOf(job), stateOf(job))),
    h("td.quiet.wide", { title: text }, text),
    h("td.number", {}, cancelButton(session, job)));
}
