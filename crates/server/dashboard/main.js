// Signs the viewer in, follows the address, polls the API and redraws. A page is a function from the session to its elements.

import { moment } from "./format.js";
import { accountPage } from "./pages/account.js";
import { batchPage } from "./pages/batch.js";
import { clusterPage } from "./pages/cluster.js";
import { comparePage } from "./pages/compare.js";
import { jobPage } from "./pages/job.js";
import { nightsPage } from "./pages/nights.js";
import { overviewPage } from "./pages/overview.js";
import { snapshotsPage } from "./pages/snapshots.js";
import { health } from "./parts/health.js";
import { Session } from "./session.js";
import { button, dot, h, patch, pending } from "./view.js";

/** In milliseconds. A poll that takes long is followed by a longer pause, so that a busy leader is asked less. */
const REFRESH = 1500;

/** By the first word of the address: each page, and the tab that it is under. */
const PAGES = new Map([
  ["", [overviewPage, ""]],
  ["job", [jobPage, null]],
  ["account", [accountPage, "account"]],
  ["nights", [nightsPage, "nights"]],
  ["batch", [batchPage, "nights"]],
  ["compare", [comparePage, "nights"]],
  ["snapshots", [snapshotsPage, "snapshots"]],
  ["cluster", [clusterPage, "cluster"]],
]);
const TABS = [["", "Overview"], ["nights", "Nights"], ["account", "Accounts"], ["snapshots", "Snapshots"], ["cluster", "Cluster"]];

const $ = (selector) => document.querySelector(selector);

let session;
/** Counts the polls that have begun, so that an overtaken one is ignored. */
let polls = 0;

function begin(token, problem = null) {
  if (token && !/^[ -~]+$/.test(token)) {
    return begin(null, { message: "That has a character that no token has, such as a curly quote. Copy it again." });
  }
  if (token) sessionStorage.token = token;
  else delete sessionStorage.token;
  session = Object.assign(new Session(token, draw, refresh), { problem });
  $("#sign-in").reset();
}

async function refresh() {
  const own = session;
  const poll = ++polls;
  if (own.token) {
    const outcome = await own.look().then((known) => ({ known, problem: null }), (problem) => ({ problem }));
    if (own !== session || poll !== polls) return;
    if (outcome.problem?.kind === "unauthenticated") begin(null, outcome.problem);
    else Object.assign(own, outcome);
  }
  draw();
}

function draw() {
  const { token, known, problem, visit } = session;
  const [page, tab] = PAGES.get(visit?.page ?? "");
  patch($("header"), header(tab));
  patch($("#notice"), token ? notice() : []);
  patch($("main"), known ? (known.batches ? page : clusterPage)(session) : [token && !problem && pending("Asking the cluster")]);
  $("#sign-in").hidden = Boolean(token);
  $("main").classList.toggle("stale", Boolean(known && problem));
  document.title = [$("main h1")?.textContent, "Phantom"].filter(Boolean).join(" · ");
}

function header(currentTab) {
  const { token, known, problem, user } = session;
  const tab = ([name, label]) => h("a", { href: `#${name}`, "aria-current": name === currentTab ? "page" : null }, label);
  const signOut = () => {
    begin(null);
    history.replaceState(null, "", location.pathname);
    draw();
  };
  const trouble = problem?.kind === "not_leader" ? "This coordinator does not lead" : problem?.message;
  return [
    h("a.brand", { href: "#" }, h("img", { src: "logo.svg", alt: "", width: 26, height: 26 }), "Phantom"),
    known && h("nav", { "aria-label": "Pages" }, TABS.map(tab)),
    h("span", { id: "health", role: "status" }, trouble ? dot("down", trouble) : known && h("a", { href: "#cluster" }, health(known))),
    user !== undefined && h("span.quiet.user", {}, user ?? "operator"),
    token && button("Sign out", signOut, { id: "sign-out" }),
  ];
}

/** Says that the page is not live, and offers the coordinators that may lead instead. */
function notice() {
  const { known, problem } = session;
  if (!problem) return [known?.status.waiting && h("p", {}, known.status.waiting)];
  const isElsewhere = (url) => URL.canParse(url) && new URL(url).protocol === location.protocol && new URL(url).origin !== location.origin;
  const others = (known?.status.coordinators ?? []).filter(({ url, leader }) => !leader && isElsewhere(url));
  const offer = (label, url) => button(label, () => moveTo(url), { title: url });
  return [
    h("p", {}, known ? `Not live. This is the cluster as of ${moment(known.at)}.` : problem.message),
    isElsewhere(problem.leader) ? offer("Go to the leader", problem.leader) : others.map(({ id, url }) => offer(`Continue at ${id}`, url)),
  ];
}

/** Opens the same page at another coordinator, and takes the token along. That happens only at the viewer's word. */
function moveTo(url) {
  const address = new URLSearchParams(location.hash.slice(1));
  address.set("token", session.token);
  delete sessionStorage.token;
  location.assign(`${url}/#${address}`);
}

/** Follows the address, and takes any token out of it. */
async function follow(typedToken) {
  const route = new URLSearchParams(location.hash.slice(1));
  const token = typedToken ?? route.get("token");
  if (token) {
    begin(token.trim());
    route.delete("token");
    history.replaceState(null, "", location.pathname + (route.size > 0 ? `#${route}`.replace(/=$/, "") : ""));
  }
  const page = [...route.keys()].find((name) => PAGES.has(name)) ?? "";
  const subject = route.get(page);
  const isNew = session.visit?.page !== page || session.visit.subject !== subject;
  if (isNew) session.visit = { page, subject, answers: new Map() };
  if (isNew) $("main").replaceChildren();
  session.choose({ route });
  if (isNew) {
    scrollTo(0, 0);
    $(session.token ? "main" : "[name=token]").focus({ preventScroll: true });
  } else {
    $("#trace")?.scrollIntoView({ block: "nearest" });
  }
  await refresh();
}

$("#sign-in").addEventListener("submit", ({ target }) => follow(target.token.value));
window.addEventListener("hashchange", () => follow());
document.addEventListener("visibilitychange", () => document.hidden || refresh());
document.addEventListener("keydown", (event) => {
  if (event.key !== "/" || event.target.matches("input") || !$("[type=search]")) return;
  event.preventDefault();
  $("[type=search]").focus();
});

begin(sessionStorage.token);
await follow();
for (let took = 0; ; ) {
  await new Promise((wake) => setTimeout(wake, session.problem ? REFRESH : Math.max(REFRESH, 4 * took)));
  const start = performance.now();
  if (!document.hidden) await refresh().catch(reportError);
  took = performance.now() - start;
}
