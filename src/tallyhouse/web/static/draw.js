// Builds elements and charts. Text only ever enters the page as text nodes.

export const $ = (id) => document.getElementById(id);
export const count = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
export const precise = new Intl.NumberFormat("en", { maximumFractionDigits: 3, maximumSignificantDigits: 3, roundingPriority: "morePrecision" }).format;
export const counted = (amount, noun) => `${count(amount)} ${noun}${amount === 1 ? "" : "s"}`;
export const seconds = (s) => (s < 1 ? `${count(1000 * s)} ms` : `${+s.toFixed(2)} s`);

/** Only none is 0%, and only all is 100%. */
export function percent(share) {
  if (share > 0 && share < 0.001) return "<0.1%";
  if (share > 0.999 && share < 1) return ">99.9%";
  return `${(100 * share).toFixed((share > 0 && share < 0.1) || (share > 0.99 && share < 1) ? 1 : 0)}%`;
}

export function el(tag, classes, ...children) {
  const node = document.createElement(tag);
  if (classes) node.className = classes;
  node.append(...children);
  return node;
}

/** Gives a box these children. What has not changed is left in place, so selected text stays selected. */
export function fill(box, ...children) {
  const wanted = [...el("div", "", ...children).childNodes];
  while (box.childNodes.length > wanted.length) box.lastChild.remove();
  wanted.forEach((child, i) => {
    const old = box.childNodes[i];
    if (!old) box.append(child);
    else if (old.cloneNode().isEqualNode(child.cloneNode())) fill(old, ...child.childNodes);
    else old.replaceWith(child);
  });
}

function svg(tag, attributes, ...children) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

/** A heading that starts with ">" sets its column to the right. */
export function table(headings, rows) {
  const side = headings.map((heading) => (heading.startsWith(">") ? "right" : ""));
  const labels = headings.map((heading) => heading.replace(/^>/, ""));
  const labelled = (cell, i) => Object.assign(cell.dataset, { label: labels[i] }) && cell; // for a phone
  const row = (tag, cells) => el("tr", "", ...cells.map((cell, i) => labelled(el(tag, side[i], cell), i)));
  const head = row("th", labels);
  return el("table", "", el("thead", "", head), el("tbody", "", ...rows.map((cells) => row("td", cells))));
}

/** Parts are [class, amount]. */
export function bar(parts, whole) {
  const pieces = parts.map(([kind, amount]) => {
    const piece = el("i", kind);
    piece.style.width = `${(100 * amount) / (whole || 1)}%`;
    return piece;
  });
  return el("div", "bar", ...pieces);
}

/** Items are [class, text]. */
export function legend(items) {
  return el("div", "legend", ...items.map(([kind, text]) => el("span", "", el("i", kind), text)));
}

/** A round number that is at least `value` and halves well. */
export function ceiling(value) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(value, 2)));
  return unit * [1.2, 1.6, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= Math.max(value, 2));
}

/** Series are [key, label]: each point has its value under that key, which is also the line's class. */
export function timeline(box, points, series, { height, top, ticks, label, limit }) {
  const [width, left, bottom] = [box.clientWidth, 58, height - 20];
  const now = points.at(-1).time;
  const span = 20 * Math.max(1, Math.ceil((now - points[0].time) / 20));
  const x = (time) => width - 2 - ((now - time) / span) * (width - 2 - left);
  const y = (value) => bottom - (value / top) * (bottom - 8);
  const chart = svg("svg", { width, height, role: "img", "aria-label": series.map(([, name]) => name).join(", ") });
  for (const value of ticks) {
    const line = { x1: left, x2: width, y1: y(value), y2: y(value), class: value === limit ? "limit" : "grid" };
    chart.append(svg("line", line), svg("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, label(value)));
  }
  for (const ago of [0, 1, 2, 3, 4].map((quarter) => (quarter * span) / 4)) {
    const place = { x: x(now - ago), y: height - 3, "text-anchor": ago ? "middle" : "end" };
    chart.append(svg("text", place, ago ? `−${ago} s` : "now"));
  }
  for (const [key] of series) {
    for (const run of runs(points, key)) {
      const path = run.map((point) => `${x(point.time)},${y(point[key])}`).join("L");
      const area = `M${path}V${bottom}H${x(run[0].time)}Z`;
      chart.append(svg("path", { d: area, class: `area ${key}` }), svg("path", { d: `M${path}h0`, class: `line ${key} ${run.length > 1 ? "" : "lone"}` }));
    }
  }
  fill(box, chart, legend(series));
}

/** Stretches of points whose value is known. */
function runs(points, key) {
  const found = [[]];
  for (const point of points) {
    if (point[key] === null) found.push([]);
    else found.at(-1).push(point);
  }
  return found.filter((run) => run.length);
}

export function arrivals(round, width) {
  const [height, bottom, bins] = [92, 74, round.arrivals];
  const [peak, step] = [Math.max(...bins, 1), width / bins.length];
  const chart = svg("svg", { width, height, role: "img", "aria-label": "Fresh results by time of arrival" });
  bins.forEach((amount, i) => {
    const tall = amount && Math.max(1, (amount / peak) * (bottom - 4));
    const shape = { x: i * step + 1, y: bottom - tall, width: step - 2, height: tall, rx: 2, class: "fresh" };
    chart.append(svg("rect", shape, svg("title", {}, counted(amount, "result"))));
  });
  const at = Math.min(round.elapsed / round.deadline, 1) * (width - 1);
  const [side, anchor] = at > width / 2 ? [-5, "end"] : [5, "start"];
  chart.append(
    svg("line", { x1: 0, x2: width, y1: bottom, y2: bottom, class: "grid" }),
    svg("path", { d: `M${at},0V${bottom}`, class: "line slowest" }),
    svg("text", { x: at + side, y: 10, "text-anchor": anchor }, "sealed"),
    svg("text", { x: 0, y: height - 3 }, "start"),
    svg("text", { x: width, y: height - 3, "text-anchor": "end" }, `deadline, ${seconds(round.deadline)}`),
  );
  return chart;
}
