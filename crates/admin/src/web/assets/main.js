// Fetches data.json every second, and draws it.

import { drawCharts } from "./charts.js";
import { byId, clock, key, show } from "./dom.js";
import { drawEvents, drawRecoveries } from "./history.js";
import { drawNodes } from "./nodes.js";
import { drawOverview, drawRankings, drawStore, drawVerdict } from "./overview.js";

const POLL_MS = 1000;
const TIMEOUT_MS = 8000;
const ANIMATION_MS = 100;

let view = {};
let fetchedAt = 0;

/** The coordinator's time. The browser's own clock may be wrong. */
const now = () => view.wall_ms + performance.now() - fetchedAt;

function draw() {
  drawVerdict(view);
  document.body.classList.toggle("stale", Boolean(view.is_stale));
  const cluster = view.cluster;
  if (!cluster) return;
  const version = cluster.versions.length > 1 ? "mixed versions" : `version ${cluster.versions[0]}`;
  const facts = `${cluster.coordinator} is active · ${version} · feature level ${cluster.feature_level}`;
  show("source", view.is_stale
    ? key("bad", `As it was at ${clock(cluster.wall_ms)}`)
    : key("ok", `Live${view.served_by === cluster.coordinator ? "" : ` through ${view.served_by}`} · ${facts}`));
  drawOverview(cluster);
  drawCharts(view);
  drawNodes(cluster);
  drawRankings(cluster);
  drawStore(cluster);
  drawRecoveries(cluster, view.is_stale ? cluster.wall_ms : now());
  drawEvents(cluster, now());
}

async function poll() {
  try {
    // This page's own address may have a password in it, which `fetch` refuses.
    const url = new URL("data.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(TIMEOUT_MS) });
    if (!response.ok) throw new Error(`${response.status} ${response.statusText}`);
    // A coordinator that has just started again may know less than this page does.
    view = { cluster: view.cluster, ...(await response.json()) };
    fetchedAt = performance.now();
  } catch (error) {
    view = {
      ...view,
      is_stale: true,
      verdict: { tone: "warn", text: `No contact with ${view.served_by ?? "this coordinator"}` },
      detail: `That says nothing about the keys. Every other coordinator serves this page too. (${error.message})`,
      remarks: [],
    };
  }
  setTimeout(poll, POLL_MS);
  draw();
}

setInterval(() => {
  const isRunning = view.cluster?.history.recoveries.some((recovery) => !recovery.copied);
  if (isRunning && !view.is_stale) drawRecoveries(view.cluster, now());
}, ANIMATION_MS);
addEventListener("resize", () => view.cluster && drawCharts(view));
byId("search").addEventListener("input", () => view.cluster && drawNodes(view.cluster));
poll();
