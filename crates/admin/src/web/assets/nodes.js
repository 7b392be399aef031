// The nodes, by rack. A few get a card each, and many get a small square each.

import { byId, bytes, count, html, key, micros, percent, rate, show } from "./dom.js";

const CARDS_MAX = 16;
const LARGE_SQUARES_MAX = 160;

const TONES = { ok: "sound", busy: "loading, copying or leaving", warn: "to look at", bad: "down or not serving", gone: "drained" };

/** What the nodes can be coloured by, besides their state. */
const MEASURES = {
  Memory: { value: (it) => (100 * it.live_bytes) / it.capacity_bytes, format: (it) => `${Math.round(it)}%`, highest: 100 },
  Requests: { value: (it) => it.requests_per_second, format: (it) => `${rate(it)}/s` },
  "Write p99": { value: (it) => it.write_us, format: micros },
  Disk: { value: (it) => it.sync_us, format: micros },
};

let cluster;
let mode = "State";
/** The element whose details are shown. */
let inspected = null;

export function drawNodes(latest) {
  cluster = latest;
  const { nodes } = cluster;
  const measure = MEASURES[mode];
  const valueOf = (node) => (node.figures && measure.value(node.figures)) ?? 0;
  const highest = measure && (measure.highest ?? Math.max(1, ...nodes.map(valueOf)));
  const wanted = byId("search").value.trim().toLowerCase();
  const size = nodes.length <= CARDS_MAX ? "cards" : nodes.length <= LARGE_SQUARES_MAX ? "large" : "small";

  const draw = (node) => {
    const isMatch = [node.name, node.rack, node.machine, node.addr, node.state, node.version].join(" ").toLowerCase().includes(wanted);
    const isShaded = measure && node.figures && node.tone !== "bad";
    const attributes = {
      "data-name": node.name,
      "aria-label": `${node.name}: ${node.state}`,
      tabindex: node.tone === "ok" && size !== "cards" ? -1 : 0,
      style: isShaded ? `--shade: ${percent(valueOf(node), highest)}` : "",
    };
    const classes = `node.${isShaded ? "shaded" : node.tone}${isMatch ? "" : ".dim"}`;
    return html(`div.${classes}`, attributes, size === "cards" && card(node));
  };
  const group = ([rack, members]) => html("div.rack",
    racks.size > 1 || rack ? rackTitle(rack, members) : null,
    html("div.members", members.map(draw)));

  const racks = new Map();
  for (const node of nodes) {
    const rack = node.rack ?? "";
    (racks.get(rack) ?? racks.set(rack, []).get(rack)).push(node);
  }
  const sorted = [...racks].sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
  byId("nodes").className = `${size} ${racks.size > 1 ? "racked" : ""}`;
  show("nodes", sorted.map(group));
  show("modes", ["State", ...Object.keys(MEASURES)].map((it) => html("button", { "aria-pressed": it === mode }, it)));
  const tally = ([tone, label]) => {
    const number = nodes.filter((node) => node.tone === tone).length;
    return number > 0 && key(tone, `${count(number)} ${label}`);
  };
  show("node-legend", measure
    ? html("span", "0", html("i.ramp"), measure.format(highest))
    : Object.entries(TONES).map(tally));
  drawTip();
}

function rackTitle(rack, members) {
  const expected = members.filter((node) => node.tone !== "gone");
  const up = expected.filter((node) => node.state !== "down").length;
  return html(`h3.${up < expected.length ? "bad" : "plain"}`, rack || "no rack", html("small", `${up}/${expected.length}`));
}

function card(node) {
  const { live_bytes = 0, capacity_bytes, requests_per_second } = node.figures ?? {};
  return [
    html("p", html("b", node.name), html("em", node.state)),
    html("div.meter", html("i", { style: `width: ${percent(live_bytes, capacity_bytes)}` })),
    html("p", html("span", node.figures ? bytes(live_bytes) : node.addr), node.figures && html("span", `${rate(requests_per_second)}/s`)),
  ];
}

function drawTip() {
  const tip = byId("tip");
  const node = inspected?.isConnected && cluster.nodes.find((it) => it.name === inspected.dataset.name);
  tip.hidden = !node;
  if (!node) return;
  const it = node.figures;
  const rows = [
    ["Where", [node.rack, node.machine, node.addr].filter(Boolean).join(" · ")],
    ["Version", node.version ?? "unknown"],
    ["Slots", count(node.slots)],
    ...(it ? [
      ["Memory", `${bytes(it.live_bytes)} of ${bytes(it.capacity_bytes)}`],
      ["Requests", `${rate(it.requests_per_second)}/s`],
      ["p99", `reads ${micros(it.read_us)}, writes ${micros(it.write_us)}`],
      ["Disk", micros(it.sync_us)],
    ] : []),
  ];
  show("tip", html("h3", key(node.tone, node.name), html("small", node.state)),
    html("dl", rows.map(([label, text]) => [html("dt", label), html("dd", text)])));
  const box = inspected.getBoundingClientRect();
  const fitsBelow = box.bottom + tip.offsetHeight + 16 < innerHeight;
  tip.style.left = `${scrollX + Math.max(8, Math.min(box.left, innerWidth - tip.offsetWidth - 24))}px`;
  tip.style.top = `${scrollY + (fitsBelow ? box.bottom + 8 : box.top - tip.offsetHeight - 8)}px`;
}

for (const kind of ["pointerover", "focusin"]) {
  document.addEventListener(kind, (event) => {
    inspected = event.target.closest?.(".node");
    drawTip();
  });
}

byId("modes").addEventListener("click", ({ target }) => {
  if (target.matches("button")) mode = target.textContent;
  drawNodes(cluster);
});
