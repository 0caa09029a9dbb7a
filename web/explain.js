// Draws what /api/explain says of the call, or of the job's slowest calls, that is named after the
// # of the address. The hosts are asked once for each choice. The chart is drawn from the same
// trace that Perfetto opens.

import { byId, clock, counted, duration, element, shape, widthOf } from "./page.js";

const MOST_HOSTS = 32;
const WIDTH = 1400;
const PATIENCE_MS = 30000;

const percentages = ({ percent }) => Object.entries(percent).sort(([, a], [, b]) => b - a);

function describeSlice({ name, cat, dur, args }) {
  const details = cat === "phases" ? Object.entries(args) : percentages(args).map(([key, value]) => [key, `${value}%`]);
  return [`${name}: ${duration(dur / 1e6)}`, ...details.map(([key, value]) => `${key.replaceAll("_", " ")}: ${value}`)].join("\n");
}

function drawAxis(end, x, height) {
  const unit = 10 ** Math.floor(Math.log10(end / 10));
  const step = unit * [1, 2, 5, 10].find((size) => end / (size * unit) <= 12);
  return Array.from({ length: Math.floor(end / step) + 1 }, (_, index) => index * step).flatMap((time) => [
    shape("line", { x1: x(time), x2: x(time), y1: 14, y2: height, class: "rule" }),
    shape("text", { x: x(time), y: 7 }, duration(time / 1e6)),
  ]);
}

// Each host has a row, with its phases above its ports, and those above its processor.
function drawTimeline({ traceEvents }, culprits) {
  const hosts = traceEvents.filter(({ name, ph }) => ph === "M" && name === "process_name");
  const slices = traceEvents.filter(({ ph }) => ph === "X");
  const tracks = hosts.length > 12
    ? { phases: [0, 3], ports: [3, 8], processor: [11, 3], row: 17 }
    : { phases: [0, 13], ports: [13, 14], processor: [28, 5], row: 42 };
  const [left, top] = [10 + widthOf(hosts.map(({ args }) => args.name)), 18];
  const end = slices.reduce((most, { ts, dur }) => Math.max(most, ts + dur), 1);
  const x = (time) => left + ((WIDTH - 24 - left) * time) / end;
  const height = top + hosts.length * tracks.row;
  const parts = drawAxis(end, x, height);
  hosts.forEach(({ pid, args: { name: host } }, row) => {
    const y = top + row * tracks.row;
    parts.push(shape("text", { x: left - 6, y: y + tracks.row / 2.5, class: culprits.includes(host) ? "end culprit" : "end" }, host));
    slices.filter((slice) => slice.pid === pid).forEach((slice, index) => {
      const [offset, thickness] = tracks[slice.cat];
      const box = { x: x(slice.ts), y: y + offset, width: Math.max(x(slice.ts + slice.dur) - x(slice.ts), 0.5), height: thickness };
      const colour = slice.cat === "phases" ? { class: `phase-${index % 2}` } : { "data-activity": slice.args.activity };
      parts.push(shape("rect", { ...box, ...colour, "data-row": host }, shape("title", {}, `${host}, ${describeSlice(slice)}`)));
      if (slice.cat === "phases" && thickness > 10 && box.width > widthOf([slice.name])) {
        parts.push(shape("text", { x: box.x + 3, y: box.y + thickness / 2, class: "start on-light" }, slice.name));
      }
    });
  });
  byId("timeline").setAttribute("viewBox", `0 0 ${WIDTH} ${height}`);
  byId("timeline").replaceChildren(...parts);

  const shown = new Map(slices.filter(({ cat }) => cat !== "phases").map(({ args, name }) => [args.activity, name]));
  byId("activities").replaceChildren(...[...shown].map(([activity, words]) => {
    const key = element("i", "key");
    key.dataset.activity = activity;
    return element("span", "", key, words);
  }));
}

function drawExplanation({ calls, timeline }) {
  const [call] = calls;
  byId("explained").textContent = `call ${call.call}${call.job && ` of ${call.job}`}, at ${clock(call.time)}`;
  if (calls.length > 1) {
    byId("slow-calls").replaceChildren("The slowest: ", ...calls.map((each) => {
      const link = element("a", "", `${clock(each.time)}, ${duration(each.seconds)}`);
      link.setAttribute("aria-current", each === call);
      return Object.assign(link, { href: `#${new URLSearchParams({ call: each.call })}` });
    }));
  }
  byId("account").textContent = call.text + call.gap;
  drawTimeline(timeline, call.causes.map(({ culprit }) => culprit));
  const { hosts, hosts_shown: shown } = timeline.otherData;
  byId("timeline-note").textContent = [
    shown < hosts && `These are ${shown} of its ${counted(hosts, "host")}.`,
    "Each row has a host's phases, what its ports mostly did, and its processor.",
    `For Perfetto: weft explain --call ${call.call} --timeline call.json`,
  ].filter(Boolean).join(" ");
}

async function explain() {
  const address = location.hash;
  const choice = new URLSearchParams(address.slice(1));
  byId("explanation").hidden = !choice.has("call") && !choice.has("job");
  if (byId("explanation").hidden) return;
  for (const id of ["explained", "slow-calls", "activities", "timeline", "timeline-note"]) byId(id).replaceChildren();
  byId("timeline").setAttribute("viewBox", `0 0 ${WIDTH} 1`);
  byId("account").textContent = "Asking the hosts";
  byId("explanation").scrollIntoView({ block: "nearest" });
  choice.set("timeline", MOST_HOSTS);
  const answer = await fetch(`api/explain?${choice}`, { signal: AbortSignal.timeout(PATIENCE_MS) })
    .then((reply) => reply.json())
    .catch(() => ({ error: "The controller does not answer." }));
  if (address !== location.hash) return; // A later choice is under way.
  if (answer.error) byId("account").textContent = answer.error;
  else drawExplanation(answer);
}

// Not "click", which is lost if the chart is redrawn while the button is down.
for (const id of ["steps", "jobs"]) {
  byId(id).addEventListener("pointerdown", ({ target }) => {
    const { call } = target.dataset;
    const address = call ? `#${new URLSearchParams({ call })}` : target.closest("a")?.hash;
    if (address) location.hash = address;
  });
}
addEventListener("hashchange", explain);
explain();
