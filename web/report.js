// Draws the page that --html writes. `report` is {title, summary, results, table}.
"use strict";

const SVG = "http://www.w3.org/2000/svg";
const PROMISED_SLOWDOWN = 1.3;
const ROW = 24;
const TOP = 10;
const BOTTOM = 26;

const POLICIES = {
  weft: "Rotates over the paths, with weights nudged by the queueing that its own packets met.",
  rotate: "Rotates evenly, close to MRC: Weft without the feedback.",
  spray: "A random path for each packet.",
  reps: "Reuses a path whose last packet met no long queue, or else draws one.",
  flowlet: "Draws a new path after any pause in a flow.",
  ecmp: "Hashes eight flows for each pair of hosts, as switches do today.",
  greedy: "The least loaded path by the switches' reports, so all hosts jump together.",
};

function add(parent, tag, attributes = {}, text = "") {
  const isDrawn = tag === "svg" || parent.namespaceURI === SVG;
  const element = isDrawn ? document.createElementNS(SVG, tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return parent.appendChild(element);
}

const largest = (values, least) => values.reduce((most, value) => Math.max(most, value), least);
const rounded = (value) => String(Number(value.toPrecision(3)));

function timeText(seconds) {
  if (seconds === 0) return "0";
  if (seconds >= 1) return `${rounded(seconds)} s`;
  return seconds >= 1e-3 ? `${rounded(seconds * 1e3)} ms` : `${rounded(seconds * 1e6)} \u00b5s`;
}

function ticksBetween(low, high) {
  const power = 10 ** Math.floor(Math.log10((high - low) / 6));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((size) => (high - low) / size <= 6);
  const ticks = [];
  for (let count = Math.ceil(low / step); count * step <= high; ++count) ticks.push(count * step);
  return ticks;
}

// An empty plot with its horizontal axis. Returns it, and where a value lies along that axis.
function plot(parent, {width, height, left, low, high, label, warp = (value) => value, ticks}) {
  const svg = add(parent, "svg", {viewBox: `0 0 ${width} ${TOP + height + BOTTOM}`, role: "img"});
  const x = (value) => left + (width - left - 24) * (warp(value) - warp(low)) / (warp(high) - warp(low));
  for (const tick of ticks ?? ticksBetween(low, high)) {
    add(svg, "line", {class: "grid", x1: x(tick), x2: x(tick), y1: TOP, y2: TOP + height});
    add(svg, "text", {x: x(tick), y: TOP + height + 16, "text-anchor": "middle"}, label(tick));
  }
  return {svg, x};
}

// Names a row of a plot, and returns the height of its middle.
function row(svg, index, left, name) {
  const y = TOP + (index + 0.5) * ROW;
  add(svg, "text", {x: left - 10, y: y + 4, "text-anchor": "end"}, name);
  return y;
}

// `rows` are the command's own figures, as text.
function drawTable(section, {job, rows}) {
  add(section, "h2", {}, job);
  const table = add(section, "table");
  const heading = add(add(table, "thead"), "tr");
  for (const name of ["policy", "median", "worst", "overload", "sent again", "wrong"]) add(heading, "th", {scope: "col"}, name);
  add(heading, "th", {scope: "col", class: "words"}, "how it chooses a path");
  const body = add(table, "tbody");
  for (const figures of rows) {
    const line = add(body, "tr");
    add(line, "th", {scope: "row"}, figures.policy);
    for (const column of ["median", "worst"]) {
      const slowdown = Number(figures[column]);  // NaN for "failed".
      const isBest = rows.every((other) => !(Number(other[column]) < slowdown)) && !Number.isNaN(slowdown);
      const marks = [isBest && "best", !(slowdown <= PROMISED_SLOWDOWN) && "missed"].filter(Boolean);
      add(line, "td", {class: marks.join(" "), title: `Each seed: ${figures.by_seed}`}, figures[column]);
    }
    for (const column of ["overload", "resent", "wrong"]) add(line, "td", {}, figures[column]);
    add(line, "td", {class: "words"}, POLICIES[figures.policy]);
  }
}

function drawSteps(section, results, job) {
  const byPolicy = new Map(results.map((result) => [result.policy, []]));
  for (const result of results) byPolicy.get(result.policy).push(...result.jobs[job].steps);
  const slowdownsOf = (steps) =>
    steps.filter((step) => step.outcome === "ok" && step.ideal_s).map((step) => step.seconds / step.ideal_s);
  const high = 1.03 * largest(slowdownsOf([...byPolicy.values()].flat()), PROMISED_SLOWDOWN);
  const ticks = high < 3 ? undefined : [1, 1.3, 2, 3, 5, 10, 20, 50, 100, 1000].filter((tick) => tick <= high);
  const [left, height] = [150, byPolicy.size * ROW];

  add(section, "h3", {}, results[0].jobs[job].name);
  const {svg, x} = plot(section, {width: 1040, height, left, low: 1, high, label: rounded, warp: Math.log, ticks});
  add(svg, "line", {class: "limit", x1: x(PROMISED_SLOWDOWN), x2: x(PROMISED_SLOWDOWN), y1: TOP, y2: TOP + height});
  [...byPolicy].forEach(([policy, steps], index) => {
    const slowdowns = slowdownsOf(steps);
    const unfinished = steps.length - slowdowns.length;
    const y = row(svg, index, left, unfinished ? `${policy} (${unfinished} unfinished)` : policy);
    slowdowns.forEach((slowdown, count) => {
      const offset = (count * 0.618 + 0.5) % 1 - 0.5;  // Keeps equal steps from hiding each other.
      const dot = add(svg, "circle", {class: "step", cx: x(slowdown), cy: y + offset * ROW * 0.6, r: 3.5});
      add(dot, "title", {}, slowdown.toFixed(3));
    });
  });
}

function hasFault(result, link) {
  const ends = link.split(">");
  const names = [link, ends.join("-"), [...ends].reverse().join("-"), ...ends];
  return result.faults.some((fault) => names.includes(fault.link ?? fault.node));
}

function drawLoads(parent, result, links, {top, longest}) {
  const [left, height, bin] = [44, 150, result.link_load.bin_s];
  const y = (load) => TOP + height * (1 - load / top);
  const {svg, x} = plot(parent, {width: 520, height, left, low: 0, high: longest, label: timeText});
  for (const tick of ticksBetween(0, top)) {
    add(svg, "text", {x: left - 6, y: y(tick) + 4, "text-anchor": "end"}, `${Math.round(100 * tick)}%`);
  }
  add(svg, "line", {class: "limit", x1: left, x2: 496, y1: y(1), y2: y(1)});
  links.sort(([first], [second]) => hasFault(result, first) - hasFault(result, second));
  for (const [link, loads] of links) {
    const points = loads.map((load, index) => `${x((index + 0.5) * bin).toFixed(1)},${y(load).toFixed(1)}`);
    const kind = hasFault(result, link) ? "load faulty" : "load";
    add(add(svg, "polyline", {class: kind, points: points.join(" "), "data-link": link}), "title", {}, link);
  }
}

function drawBothDirections(section, result, axes) {
  const links = Object.entries(result.link_load.links);
  const pair = add(section, "div", {class: "pair"});
  for (const [from, words] of [["leaf", "from"], ["spine", "to"]]) {
    const chosen = links.filter(([link]) => link.startsWith(from));
    if (chosen.length === 0) continue;
    const half = add(pair, "div");
    add(half, "h3", {}, `${result.policy}: ${words} ${chosen[0][0].match(/leaf\d+/)}`);
    drawLoads(half, result, chosen, axes);
  }
}

const since = (fault, time) => Math.max((time ?? fault.at_s) - fault.at_s, 0);

// Wide enough for all results, so that their plots can be compared by eye.
function axesFor(results) {
  const series = results.flatMap(({link_load: {bin_s: bin, links}}) => Object.values(links).map((loads) => ({bin, loads})));
  const detected = results.flatMap(({faults}) => faults).filter((fault) => fault.detected_s !== null);
  const reactions = detected.flatMap((fault) => [since(fault, fault.detected_s), since(fault, fault.last_packet_s)]);
  return {
    top: largest(series.flatMap(({loads}) => loads), 1.2),
    longest: largest(series.map(({bin, loads}) => bin * loads.length), 1e-9),
    reaction: 1.6 * largest(reactions, 1e-5),
  };
}

function drawFaults(section, result, {reaction: high}) {
  const left = 280;

  add(section, "h3", {}, result.policy);
  const {svg, x} = plot(section, {width: 1040, height: result.faults.length * ROW, left, low: 0, high, label: timeText});
  result.faults.forEach((fault, index) => {
    const y = row(svg, index, left, `${fault.kind} ${fault.link ?? fault.node ?? ""} at ${timeText(fault.at_s)}`);
    if (fault.detected_s === null) {
      add(svg, "text", {x: left + 6, y: y + 4}, `nothing declared failed; ${fault.packets_hit} packets hit`);
      return;
    }
    const found = since(fault, fault.detected_s);
    const clear = since(fault, fault.last_packet_s);
    const end = x(Math.max(found, clear));
    add(svg, "rect", {class: "undetected", x: left, y: y - 7, width: x(found) - left, height: 14});
    add(svg, "rect", {class: "spreading", x: x(found), y: y - 7, width: end - x(found), height: 14});
    add(svg, "text", {x: end + 6, y: y + 4},
        `found ${timeText(found)}, last packet ${timeText(clear)}; ${fault.packets_hit} hit`);
  });
}

function draw({title, summary, results, table}) {
  const section = (id) => document.getElementById(id);
  document.title = section("title").textContent = `Weft: ${title}`;
  section("summary").textContent = summary;
  section("policies").hidden = !table;
  for (const job of table ?? []) drawTable(section("policies"), job);
  results[0].jobs.forEach((_, job) => drawSteps(section("steps"), results, job));
  section("faults").hidden = results[0].faults.length === 0;
  const plotted = results.filter((each) => each.link_load);
  const axes = axesFor(plotted);
  for (const result of plotted) {
    drawBothDirections(section("loads"), result, axes);
    if (result.faults.length > 0) drawFaults(section("faults"), result, axes);
  }
}

draw(report);
