// Draws what /api/status says, once a second, and what /api/cable says of the link or host that is
// named after the # of the address. All text goes in as text, never as markup: some of it comes
// from applications.

const REFRESH_MS = 1000;
const RECENT_SECONDS = 600;
const MOST_CELLS = 2048; // In each map. A plane that has more is shown some leaves at a time.
const MOST_PROBLEMS = 500;
const SERIES = 4; // Colours in page.css.

export const byId = (id) => document.getElementById(id);
const percent = (share) => `${Math.round(100 * share)}%`;
export const clock = (time) => new Date(1000 * time).toLocaleTimeString("en-GB");
export const counted = (count, noun) => `${count.toLocaleString("en-GB")} ${noun}${count === 1 ? "" : "s"}`;
const chosen = () => new URLSearchParams(location.hash.slice(1)).get("of");
const addressOf = (subject) => `#${new URLSearchParams({ of: subject })}`;

export function duration(seconds) {
  if (seconds >= 1) return `${Number(seconds.toPrecision(3))} s`;
  return `${Number((1000 * seconds).toPrecision(3))} ms`;
}

export function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

function fillList(id, items, whenEmpty) {
  byId(id).replaceChildren(...(items.length ? items : [element("li", "quiet", whenEmpty)]));
}

// ---- The maps

// Returns a function that gives the marks of a cell, from the names of its links and nodes. The
// gravest comes first, and gives the cell its colour, so that a drain hides no fault.
function markerFor(status) {
  const subjects = (...kinds) => status.problems.filter(({ kind }) => kinds.includes(kind)).map(({ subject }) => subject);
  const bearers = Object.entries({
    failed: new Set([...subjects("failed_link", "failed_switch", "failed_plane"), ...status.failed_links.map(({ link }) => link)]),
    slow: new Set(subjects("slow_link", "lossy_link", "slow_host")),
    drained: new Set(status.drains),
  });
  return (...names) => bearers.filter(([, set]) => names.some((name) => set.has(name))).map(([mark]) => mark);
}

// Marks have a sign as well as a colour, for readers who cannot tell the colours apart.
const SIGNS = { failed: "\u00d7", slow: "!", drained: "\u2013", unknown: "?" };

// The load that is drawn darkest. It follows the traffic, so that imbalance shows at any level.
function scaleOf(loads) {
  const busiest = loads.reduce((most, each) => Math.max(most, each ?? 0), 0);
  return [0.05, 0.1, 0.25, 0.5].find((top) => busiest <= top) ?? 1;
}

const busierDirection = ({ up, down }) => (up === null && down === null ? null : Math.max(up, down));

function drawCell(box, { key, name, subject = name, load, marks }, scale) {
  const words = [name, load === null ? "no report" : `${percent(load)} load`, ...marks];
  const cell = shape("rect", { ...box, "data-subject": subject, [key]: name, "data-words": words.join(", ") });
  const kind = marks[0] ?? (load === null ? "unknown" : null);
  if (kind) cell.setAttribute("class", marks.indexOf("drained") > 0 ? `${kind} also-drained` : kind);
  else cell.setAttribute("fill", `hsl(212 66% ${96 - 63 * Math.min(load / scale, 1)}%)`);
  cell.toggleAttribute("data-chosen", subject === chosen());

  const isWide = key === "data-host" && box.width >= 36 + 7 * name.length && box.height >= 16;
  const figure = box.width >= 36 && box.height >= 16 && load !== null ? percent(load) : "";
  const label = [isWide && name, SIGNS[kind] ?? figure].filter(Boolean).join(" ");
  if (!label) return [cell];
  const isDark = kind ? kind === "failed" || kind === "drained" : load / scale > 0.6;
  const centre = { x: box.x + box.width / 2, y: box.y + box.height / 2 };
  return [cell, shape("text", { ...centre, class: isDark ? "on-dark" : "on-light" }, label)];
}

export const widthOf = (names) => 8 + 6 * Math.max(...names.map((name) => name.length));

// Leaves run across, which suits fabrics with more leaves than spines. `columns` has each one's cells.
function drawMap(id, { fabric }, rowNames, columns, scale) {
  const [left, top, whole] = [Math.max(56, widthOf(fabric.spine_names)), 18, 900];
  const width = (whole - left) / columns.length;
  const height = Math.max(6, Math.min(44, 320 / rowNames.length));
  const parts = columns.flatMap((cells, leaf) => cells.flatMap((cell, row) => {
    const box = { x: left + leaf * width, y: top + row * height, width: width - 1, height: height - 1 };
    return drawCell(box, cell, scale);
  }));
  const stride = 2 ** Math.max(0, Math.ceil(Math.log2(Math.max(48, widthOf(fabric.leaf_names)) / width)));
  for (let leaf = 0; leaf < columns.length; leaf += stride) {
    parts.push(shape("text", { x: left + (leaf + 0.5) * width, y: 8 }, fabric.leaf_names[leaf]));
  }
  for (let row = 0; row < rowNames.length; row += Math.ceil(16 / height)) {
    parts.push(shape("text", { x: left - 6, y: top + (row + 0.5) * height, class: "end" }, rowNames[row]));
  }
  byId(id).setAttribute("viewBox", `0 0 ${whole} ${top + rowNames.length * height}`);
  byId(id).replaceChildren(...parts);
}

// The maps show one stretch of one plane's leaves, and the controller is asked for only their loads.
let shownPlane = null; // By name.
let shownStretch = 0;
let asked = { first: 0, count: 64 };

// Each plane, with its own switches and its stretches. Those count leaves through all planes.
function planesOf({ fabric }) {
  let [leaf, spine] = [0, 0];
  return fabric.planes.map(({ name, leaves, spines }) => {
    const width = Math.max(8, Math.floor(MOST_CELLS / Math.max(spines, fabric.hosts / leaves)));
    const stretches = Array.from({ length: Math.ceil(leaves / width) }, (_, index) => (
      { first: leaf + index * width, count: Math.min(width, leaves - index * width) }));
    return {
      plane: name,
      stretches,
      leaves: fabric.leaf_names.slice(leaf, leaf += leaves),
      spines: fabric.spine_names.slice(spine, spine += spines),
    };
  });
}

function viewOf(status) {
  const planes = planesOf(status);
  const shown = planes.find(({ plane }) => plane === shownPlane) ?? planes[0];
  return { planes, shown, stretch: shown.stretches[shownStretch] ?? shown.stretches[0] };
}

const leavesOf = ({ fabric }, { first, count }) => fabric.leaf_names.slice(first, first + count);

function withProblems(title, nodes, problems) {
  const names = new Set(nodes);
  const own = problems.filter(({ subject }) => subject.split(">").some((name) => names.has(name)));
  return own.length ? `${title}: ${counted(own.length, "problem")}` : title;
}

// Buttons are kept between refreshes, so that they keep the keyboard's focus.
function drawButtons(id, choices, chosenIndex) {
  const bar = byId(id);
  bar.hidden = choices.length < 2;
  if (bar.children.length !== choices.length) bar.replaceChildren(...choices.map(() => element("button", "")));
  choices.forEach((choice, index) => {
    Object.assign(bar.children[index], choice).setAttribute("aria-pressed", index === chosenIndex);
  });
}

function drawChoices(status, { planes, shown, stretch }) {
  drawButtons("planes", planes.map(({ plane, leaves, spines }) => (
    { value: plane, textContent: withProblems(plane, [plane, ...leaves, ...spines], status.problems) })), planes.indexOf(shown));
  drawButtons("stretches", shown.stretches.map((each, value) => {
    const leaves = leavesOf(status, each);
    return { value, textContent: withProblems(`${leaves[0]} to ${leaves.at(-1)}`, leaves, status.problems) };
  }), shown.stretches.indexOf(stretch));
}

function drawMaps(status) {
  const { leaf_names: leaves, spine_names: spines, switches_polled: isPolled } = status.fabric;
  const [marksOf, scale] = [markerFor(status), scaleOf([status.load.up, status.load.down].flat(2))];
  byId("darkest").textContent = `${percent(scale)} load`;
  byId("source").textContent = `Load is from ${isPolled ? "the switches' counters" : "what hosts sent on each path"}.`;
  for (const direction of ["up", "down"]) {
    const columns = leaves.map((leaf, across) => spines.map((spine, row) => {
      const name = direction === "up" ? `${leaf}>${spine}` : `${spine}>${leaf}`;
      return { key: "data-link", name, load: status.load[direction][across][row], marks: marksOf(name, leaf, spine, status.plane) };
    }));
    drawMap(direction, status, spines, columns, scale);
  }
  const silent = new Set(status.problems.filter(({ kind }) => kind === "silent_node").map(({ subject }) => subject));
  const columns = leaves.map((leaf, across) => status.host_cables[across].map((cable) => {
    const name = cable.host;
    const marks = marksOf(name, leaf, status.plane, `${name}>${leaf}`, `${leaf}>${name}`);
    const subject = status.fabric.planes.length > 1 ? `${name}>${leaf}` : name;
    return { key: "data-host", name, subject, load: silent.has(name) ? null : busierDirection(cable), marks };
  }));
  const rows = Math.max(...columns.map((cells) => cells.length));
  const hostScale = scaleOf(columns.flat().map(({ load }) => load));
  byId("darkest-host").textContent = percent(hostScale);
  drawMap("hosts", status, Array(rows).fill(""), columns, hostScale);
}

// ---- Charts over time

// The axes of an empty chart. Returns them, and where a time and a value lie.
function timeChart(from, to, top, label) {
  const [left, right, high, low] = [60, 535, 8, 126];
  const x = (time) => left + ((right - left) * (time - from)) / (to - from);
  const y = (value) => low - ((low - high) * value) / top;
  const parts = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: left, x2: right, y1: y(value), y2: y(value), class: "rule" }),
    shape("text", { x: left - 6, y: y(value), class: "end" }, label(value)),
  ]);
  const step = [2, 5, 10, 15, 30, 60, 120, 300, 900].find((size) => (to - from) / size <= 6) ?? (to - from) / 6;
  for (let time = Math.ceil(from / step) * step; time <= to; time += step) {
    parts.push(shape("line", { x1: x(time), x2: x(time), y1: high, y2: low + 4, class: "rule" }));
    parts.push(shape("text", { x: x(time), y: low + 14, class: "time" }, clock(time)));
  }
  return { parts, x, y };
}

const keyOf = (series) => element("i", `key series-${series}`);

function describeStep(step) {
  if (step.error) return `${step.description}: failed: ${step.error}`;
  const ratio = step.shared_ideal_s > 0 ? `, ${(step.seconds / step.shared_ideal_s).toFixed(2)} times the ideal` : "";
  return `${step.description}: ${duration(step.seconds)}${ratio}`;
}

function drawSteps({ steps: allSteps, time }) {
  // Up to now, so that a stall shows as a gap, unless all steps are long past.
  const lastEnded = allSteps.at(-1)?.ended ?? time;
  const to = time - lastEnded < RECENT_SECONDS ? time : lastEnded;
  const steps = allSteps.filter(({ ended }) => ended >= to - RECENT_SECONDS);
  const longest = Math.max(...steps.map((step) => Math.max(step.seconds, step.shared_ideal_s)), 1e-3);
  const { parts, x, y } = timeChart(Math.min(steps[0]?.ended ?? to, to - 10) - 1, to, longest, duration);
  const jobs = [...new Set(steps.map(({ job }) => job))].sort();
  for (const step of steps) {
    const [cx, ideal] = [x(step.ended), y(step.shared_ideal_s)];
    const dot = { cx, cy: y(step.seconds), r: step.error ? 5 : 3, class: step.error ? "failed" : "step", "data-call": step.call };
    const words = shape("title", {}, `${clock(step.ended)} ${describeStep(step)}`);
    parts.push(shape("line", { x1: cx - 3, x2: cx + 3, y1: ideal, y2: ideal, class: "ideal" }));
    parts.push(shape("g", { class: `series-${jobs.indexOf(step.job) % SERIES}` }, shape("circle", dot, words)));
  }
  byId("steps").replaceChildren(...parts);
  byId("jobs").replaceChildren(...jobs.map((job, index) => {
    const link = element("a", "", keyOf(index % SERIES), job || "no name");
    return Object.assign(link, { href: `#${new URLSearchParams({ job })}`, title: "Explain its slowest calls" });
  }));
  byId("last-step").textContent = steps.length
    ? `Last: ${describeStep(steps.at(-1))}`
    : "No operation has finished yet.";
}

// ---- One cable

function drawHistory({ time, times, directions, events }) {
  const busiest = Math.max(...directions.flatMap(({ load }) => load), 0);
  const top = [0.1, 0.2, 0.5, 1].find((each) => busiest <= each) ?? Math.ceil(5 * busiest) / 5;
  const from = Math.min(times[0] ?? time, time - 10);
  const { parts, x, y } = timeChart(from, time, top, percent);
  directions.forEach(({ load }, series) => {
    // The pen is lifted where there was no report.
    const strokes = load.map((each, index) => {
      if (each === null) return "";
      const point = `${x(times[index]).toFixed(1)},${y(each).toFixed(1)}`;
      return (load[index - 1] ?? null) === null ? `M${point}h0` : `L${point}`;
    });
    parts.push(shape("path", { d: strokes.join(""), class: `load series-${series}` }));
  });
  for (const event of events.filter((each) => each.time >= from)) {
    const line = { x1: x(event.time), x2: x(event.time), y1: y(0), y2: y(top), class: "event" };
    parts.push(shape("line", line, shape("title", {}, event.text)));
  }
  byId("history").replaceChildren(...parts);
}

function describeVerdict(verdict) {
  if (!verdict) return "No host has found fault with it.";
  const use = verdict.failed ? "Out of use" : "In use";
  const relapses = verdict.relapses ? ` It has failed ${verdict.relapses + 1} times running.` : "";
  return `${use}: it ${verdict.text}, by the probes of ${verdict.prober}, since ${clock(verdict.since)}.${relapses}`;
}

function evidenceOfLink({ verdict, losses, drained, dark, speed, dropped_packets: dropped }) {
  const worst = losses.worst.map(({ host, packets }) => `${host} (${packets})`).join(", ");
  return [
    [describeVerdict(verdict), verdict && verdict.condition !== "healthy"],
    dark && ["Its switch sees no light.", true],
    speed !== null && [`Its sender measures ${percent(speed)} of its rate.`, true],
    drained && ["An operator has drained it."],
    losses.hosts > 0 && [`${counted(losses.hosts, "host")} lost ${counted(losses.packets, "packet")} on paths that cross it, most of all ${worst}.`],
    dropped > 0 && [`Its switch has dropped ${counted(dropped, "packet")} at a full queue.`],
  ];
}

function evidenceOfHost(host) {
  const report = host.reported === null ? "It has not reported." : `It last reported at ${clock(host.reported)}, ${Math.round(host.uptime_s)} s after its daemon started.`;
  return [
    [`${host.answers ? "It answers" : "It does not answer"} the controller. ${report}`, !host.answers],
    [`It has sent ${counted(host.data_packets, "data packet")}, ${host.retransmitted_packets} of them again.`],
    [`${counted(host.operations_succeeded, "operation")} succeeded, and ${host.operations_failed} failed.`, host.operations_failed > 0],
    ...Object.entries(host.discards).map(([reason, count]) => [`It has discarded ${counted(count, "packet")}: ${reason}.`]),
    ...host.operations.map(({ description, idle_s: idle }) => [`Now in ${description}${idle >= 1 ? `, stalled for ${duration(idle)}` : ""}.`, idle >= 1]),
  ];
}

function drawCable(cable, status) {
  const list = (lines) => element("ul", "", ...lines.filter(Boolean).map(([text, isBad]) => element("li", isBad ? "bad" : "", text)));
  // Such as a failed switch at one end, or a host that always enters its steps last.
  const ends = cable.directions[0].link.split(">");
  const problems = status.problems.filter(({ subject }) => ends.includes(subject)).map(({ text }) => [text, true]);
  byId("cable-name").textContent = `${chosen()}: load over time`;
  drawHistory(cable);
  byId("evidence").replaceChildren(
    list([...problems, ...(cable.host ? evidenceOfHost(cable.host) : [])]),
    ...cable.directions.flatMap((each, series) => [element("h3", "", keyOf(series), each.link), list(evidenceOfLink(each))]),
  );
  drawEvents("cable-events", cable.events);
}

// ---- The rest

function drawEvents(id, events) {
  fillList(id, events.map(({ time, text }) => element("li", "", element("time", "", clock(time)), text)).reverse(), "None.");
}

function drawLists(status) {
  const problems = status.problems.slice(0, MOST_PROBLEMS).map(({ kind, subject, text, is_host: isHost }) => {
    const item = element("li", kind, text);
    const hasCable = subject.includes(">") || isHost;
    if (hasCable) item.append(" ", Object.assign(element("a", "quiet", "\u203a"), { href: addressOf(subject), title: "History and evidence" }));
    return item;
  });
  if (status.problems.length > MOST_PROBLEMS) problems.push(element("li", "", `and ${status.problems.length - MOST_PROBLEMS} more: see weft status --json`));
  const drains = status.drains.map((name) => element("li", "drain", `${name} is drained by an operator`));
  fillList("problems", [...problems, ...drains], "No link or host is failed or slow.");

  const operations = status.operations.map((operation) => {
    const done = percent(operation.bytes_done / (operation.bytes_in_all || 1));
    return element("li", "", `#${operation.sequence} ${operation.description}: ${done} done, ${operation.text}`);
  });
  fillList("operations", operations, "None.");

  drawEvents("events", status.events);
}

function setVerdict(text, isGood) {
  Object.assign(byId("verdict"), { textContent: text, className: isGood ? "good" : "bad" });
}

function describeNetwork({ is_ip: isIp, leaves, spines, planes, link_rate: rate }) {
  if (isIp) return "an IP network";
  return planes.length > 1
    ? `${leaves} leaves and ${spines} spines in ${planes.length} planes at ${rate}`
    : `${leaves} leaves \u00d7 ${spines} spines at ${rate}`;
}

function draw(status) {
  const { fabric, controller, problems } = status;
  byId("switches").hidden = fabric.is_ip;
  byId("summary").textContent = [
    describeNetwork(fabric),
    `${fabric.hosts_answering} of ${fabric.hosts} hosts`,
    `${controller.name}, epoch ${controller.epoch}`,
    controller.telemetry ? clock(status.time) : "telemetry is off: this is what `weft status` last saw",
  ].join(" \u00b7 ");
  // As in `weft status`, a tenant's failures do not count.
  const unseen = Object.values(status.failed_sends).reduce((sum, each) => sum + each.count - each.of_tenants, 0);
  const troubles = [
    problems.length && counted(problems.length, "problem"),
    !controller.serving && `${controller.name} does not serve`,
    controller.store_error,
    unseen > 0 && counted(unseen, "failed send"),
  ].filter(Boolean);
  setVerdict(troubles.join(" \u00b7 ") || "All is well", troubles.length === 0);
  const view = viewOf(status);
  drawChoices(status, view);
  const switches = { leaf_names: leavesOf(status, view.stretch), spine_names: view.shown.spines };
  drawMaps({ ...status, plane: view.shown.plane, fabric: { ...fabric, ...switches } });
  drawSteps(status);
  drawLists(status);
}

// The answer, which has an `error` if the controller refuses.
async function ask(path) {
  return (await fetch(path, { signal: AbortSignal.timeout(10 * REFRESH_MS) })).json();
}

// Only the answer tells which leaves are to be shown, so the question may have to be put again.
async function askForStatus() {
  const { first, count } = asked;
  const status = await ask(`api/status?first_leaf=${first}&leaves=${count}`);
  if (status.error) return status;
  asked = viewOf(status).stretch;
  return asked.first === first && asked.count === status.host_cables.length ? status : askForStatus();
}

async function refresh() {
  const subject = chosen();
  try {
    const [status, cable] = await Promise.all([
      askForStatus(),
      subject && ask(`api/cable?of=${encodeURIComponent(subject)}`),
    ]);
    if (subject !== chosen()) return; // A later refresh is under way.
    document.body.classList.toggle("stale", Boolean(status.error));
    if (status.error) return setVerdict(status.error, false);
    draw(status);
    byId("cable").hidden = !cable || Boolean(cable.error);
    if (!byId("cable").hidden) drawCable(cable, status);
  } catch (error) {
    console.error(error);
    setVerdict("The controller does not answer. Transfers go on without it", false);
    document.body.classList.add("stale");
  }
}

async function keepRefreshing() {
  await refresh();
  setTimeout(keepRefreshing, REFRESH_MS);
}

byId("maps").addEventListener("pointerover", (event) => {
  byId("pointed").textContent = event.target.dataset.words ?? "";
});
// Not "click", which is lost if the cell is redrawn while the button is down.
byId("maps").addEventListener("pointerdown", ({ target }) => {
  const { subject } = target.dataset;
  if (subject) location.hash = addressOf(subject);
});
byId("planes").addEventListener("click", ({ target }) => {
  shownPlane = target.value ?? shownPlane;
  refresh();
});
byId("stretches").addEventListener("click", ({ target }) => {
  shownStretch = target.value ?? shownStretch;
  refresh();
});
addEventListener("hashchange", async () => {
  await refresh();
  byId("cable").scrollIntoView({ block: "nearest" });
});
keepRefreshing();
