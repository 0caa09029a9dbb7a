// Draws what /api/status says, once a second. All text goes in as text, never as markup: some of
// it comes from applications.

const REFRESH_MS = 1000;
const STEPS_SHOWN = 60;

const byId = (id) => document.getElementById(id);
const percent = (share) => `${Math.round(100 * share)}%`;
const clock = (time) => new Date(1000 * time).toLocaleTimeString("en-GB");

function duration(seconds) {
  if (seconds >= 1) return `${Number(seconds.toPrecision(3))} s`;
  return `${Number((1000 * seconds).toPrecision(3))} ms`;
}

function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function fillList(id, items, whenEmpty) {
  byId(id).replaceChildren(...(items.length ? items : [element("li", "quiet", whenEmpty)]));
}

// By the name of a link or a switch: why its cells are not drawn by load.
function marksOf(status) {
  const marks = new Map();
  for (const { kind, subject } of status.problems) {
    if (kind === "slow_link" || kind === "lossy_link") marks.set(subject, "slow");
    if (kind === "failed_link") marks.set(subject, "failed");
    if (kind === "failed_switch") marks.set(subject, "failed");
  }
  for (const { link } of status.failed_links) marks.set(link, "failed");
  for (const name of status.drains) marks.set(name, "drained");
  return marks;
}

// Marks have a sign as well as a colour, for readers who cannot tell the colours apart.
const SIGNS = { failed: "\u00d7", slow: "!", drained: "\u2013", unknown: "?" };

// The load that is drawn darkest. It follows the traffic, so that imbalance shows at any level.
function scaleOf({ up, down }) {
  const busiest = [up, down].flat(2).reduce((most, load) => Math.max(most, load ?? 0), 0);
  return [0.05, 0.1, 0.25, 0.5].find((top) => busiest <= top) ?? 1;
}

function drawCell(box, link, load, scale, mark) {
  const words = [link, load === null ? "no report" : `${percent(load)} load`, mark];
  const cell = shape("rect", { ...box, "data-link": link, "data-words": words.filter(Boolean).join(", ") });
  const kind = mark ?? (load === null ? "unknown" : null);
  if (kind) cell.setAttribute("class", kind);
  else cell.setAttribute("fill", `hsl(212 66% ${96 - 63 * Math.min(load / scale, 1)}%)`);

  const label = SIGNS[kind] ?? (box.width >= 36 && box.height >= 16 ? percent(load) : null);
  if (!label) return [cell];
  const isDark = kind ? kind === "failed" || kind === "drained" : load / scale > 0.6;
  const centre = { x: box.x + box.width / 2, y: box.y + box.height / 2 };
  return [cell, shape("text", { ...centre, class: isDark ? "on-dark" : "on-light" }, label)];
}

// Leaves run across and spines down, which suits fabrics with more leaves than spines.
function drawMap(direction, status, marks) {
  const { leaves, spines, leaf_names: leafNames, spine_names: spineNames } = status.fabric;
  const widthOf = (names) => 8 + 6 * Math.max(...names.map((name) => name.length));
  const [left, top, whole] = [Math.max(56, widthOf(spineNames)), 18, 900];
  const width = (whole - left) / leaves;
  const height = Math.max(6, Math.min(44, 384 / spines));
  const scale = scaleOf(status.load);
  const parts = [];
  for (let leaf = 0; leaf < leaves; leaf++) {
    for (let spine = 0; spine < spines; spine++) {
      const ends = [leafNames[leaf], spineNames[spine]];
      const link = (direction === "up" ? ends : [ends[1], ends[0]]).join(">");
      const box = { x: left + leaf * width, y: top + spine * height, width: width - 1, height: height - 1 };
      const mark = marks.get(ends[1]) ?? marks.get(link) ?? marks.get(ends[0]);
      parts.push(...drawCell(box, link, status.load[direction][leaf][spine], scale, mark));
    }
  }
  for (let leaf = 0; leaf < leaves; leaf += 2 ** Math.max(0, Math.ceil(Math.log2(Math.max(48, widthOf(leafNames)) / width)))) {
    parts.push(shape("text", { x: left + (leaf + 0.5) * width, y: 8 }, leafNames[leaf]));
  }
  for (let spine = 0; spine < spines; spine += Math.ceil(16 / height)) {
    const y = top + (spine + 0.5) * height;
    parts.push(shape("text", { x: left - 6, y, class: "end" }, spineNames[spine]));
  }
  byId(direction).setAttribute("viewBox", `0 0 ${whole} ${top + spines * height}`);
  byId(direction).replaceChildren(...parts);
}

function describeStep(step) {
  if (step.error) return `${step.description}: failed: ${step.error}`;
  const ratio = step.ideal_s > 0 ? `, ${(step.seconds / step.ideal_s).toFixed(2)} times the ideal` : "";
  return `${step.description}: ${duration(step.seconds)}${ratio}`;
}

function drawSteps(allSteps) {
  const steps = allSteps.slice(-STEPS_SHOWN);
  const [left, right, top, bottom] = [60, 560, 8, 152];
  const longest = Math.max(...steps.map((step) => Math.max(step.seconds, step.ideal_s)), 1e-6);
  const heightOf = (seconds) => ((bottom - top) * seconds) / longest;
  const width = (right - left) / Math.max(steps.length, 20);
  const parts = [];
  for (const seconds of steps.length ? [0, longest / 2, longest] : []) {
    const y = bottom - heightOf(seconds);
    parts.push(shape("line", { x1: left, x2: right, y1: y, y2: y, class: "rule" }));
    parts.push(shape("text", { x: left - 6, y, class: "end" }, duration(seconds)));
  }
  steps.forEach((step, index) => {
    const [x, height] = [left + index * width, heightOf(step.seconds)];
    const bar = { x, y: bottom - height, width: width - 2, height, class: step.error ? "failed" : "step" };
    parts.push(shape("rect", bar, shape("title", {}, `${clock(step.ended)} ${describeStep(step)}`)));
    const y = bottom - heightOf(step.ideal_s);
    parts.push(shape("line", { x1: x, x2: x + width - 2, y1: y, y2: y, class: "ideal" }));
  });
  byId("steps").replaceChildren(...parts);
  byId("last-step").textContent = steps.length
    ? `Last: ${describeStep(steps.at(-1))}`
    : "No operation has finished yet.";
}

function drawLists(status) {
  const problems = status.problems.map(({ kind, text }) => element("li", kind, text));
  const drains = status.drains.map((name) => element("li", "drain", `${name} is drained by an operator`));
  fillList("problems", [...problems, ...drains], "No link or host is failed or slow.");

  const operations = status.operations.map((operation) => {
    const done = percent(operation.bytes_done / (operation.bytes_in_all || 1));
    return element("li", "", `#${operation.sequence} ${operation.description}: ${done} done, ${operation.text}`);
  });
  fillList("operations", operations, "None.");

  const events = status.events.map(({ time, text }) => element("li", "", element("time", "", clock(time)), text));
  fillList("events", events.reverse(), "None.");
}

function setVerdict(text, isGood) {
  Object.assign(byId("verdict"), { textContent: text, className: isGood ? "good" : "bad" });
}

function draw(status) {
  const { fabric, controller, problems } = status;
  byId("summary").textContent = [
    `${fabric.leaves} leaves \u00d7 ${fabric.spines} spines at ${fabric.link_rate}`,
    `${fabric.hosts_answering} of ${fabric.hosts} hosts`,
    `${controller.name}, epoch ${controller.epoch}`,
    controller.telemetry ? clock(status.time) : "telemetry is off: this is what `weft status` last saw",
  ].join(" \u00b7 ");
  const count = `${problems.length} problem${problems.length === 1 ? "" : "s"}`;
  setVerdict(problems.length ? count : "All is well", problems.length === 0);
  byId("darkest").textContent = `${percent(scaleOf(status.load))} load`;
  const marks = marksOf(status);
  drawMap("up", status, marks);
  drawMap("down", status, marks);
  drawSteps(status.steps);
  drawLists(status);
}

async function refresh() {
  try {
    const response = await fetch("api/status", { signal: AbortSignal.timeout(10 * REFRESH_MS) });
    const answer = await response.json();
    if (response.ok) draw(answer);
    else setVerdict(answer.error, false);
    document.body.classList.toggle("stale", !response.ok);
  } catch (error) {
    console.error(error);
    setVerdict("The controller does not answer. Transfers go on without it", false);
    document.body.classList.add("stale");
  }
  setTimeout(refresh, REFRESH_MS);
}

byId("maps").addEventListener("pointerover", (event) => {
  byId("pointed").textContent = event.target.dataset.words ?? "";
});
refresh();
