// The graph of the sites, and the charts.

import { createElement, createSvgElement, formatSeconds, formatTime } from "./elements.js";

/** A lag is highlighted above this. */
export const HIGH_LAG_SECONDS = 10;
const GRAPH = { width: 420, height: 300, radiusX: 175, radiusY: 128 };
const CHART = { width: 310, height: 170, left: 50, top: 8, bottom: 22, gridLineCount: 4, minSeconds: 60 };

/** The style class and the label of a site. */
export function describeSite(site) {
  if (site.unavailable_shards.length > 0) return ["unavailable", "unavailable"];
  if (site.lag.length > 0 && site.silent_sites?.length === site.lag.length) return ["degraded", "cut off"];
  return site.healthy ? ["healthy", "healthy"] : ["degraded", "degraded"];
}

function describeLink(first, second) {
  const directions = [[first, second], [second, first]];
  if (directions.some(([site, peer]) => site.silent_sites?.includes(peer.name))) return ["unavailable", "down"];
  const lags = directions.map(([site, peer]) => site.lag.find((lag) => lag.to === peer.name).data_seconds);
  if (lags.includes(null)) return ["notice", "unknown"];
  const lag = Math.max(...lags);
  return [lag > HIGH_LAG_SECONDS ? "degraded" : "healthy", lag === 0 ? "in sync" : formatSeconds(lag)];
}

export function createGraph(sites) {
  const points = sites.map((_, index) => {
    const angle = 2 * Math.PI * index / sites.length - (sites.length === 2 ? Math.PI : Math.PI / 2);
    const scale = sites.length === 1 ? 0 : 1;
    return { x: scale * GRAPH.radiusX * Math.cos(angle), y: scale * GRAPH.radiusY * Math.sin(angle) };
  });
  const createLink = (firstIndex, secondIndex) => {
    const [from, to] = [points[firstIndex], points[secondIndex]];
    const [state, label] = describeLink(sites[firstIndex], sites[secondIndex]);
    // The midpoints of diameters coincide.
    const share = sites.length > 2 && 2 * (firstIndex - secondIndex) === sites.length ? 0.35 : 0.5;
    const [x, y] = [from.x + share * (to.x - from.x), from.y + share * (to.y - from.y)];
    return createSvgElement("g", { class: `link ${state}` },
      createSvgElement("title", {}, `${sites[secondIndex].name} – ${sites[firstIndex].name}: ${label}`),
      createSvgElement("line", { x1: from.x, y1: from.y, x2: to.x, y2: to.y }),
      createSvgElement("rect", { x: x - 23, y: y - 8, width: 46, height: 16, rx: 8 }),
      createSvgElement("text", { x, y: y + 4 }, label));
  };
  const createSite = (site, siteIndex) => {
    const { x, y } = points[siteIndex];
    return createSvgElement("g", { class: `site ${describeSite(site)[0]}`, siteIndex },
      createSvgElement("circle", { class: "ring", cx: x, cy: y, r: 14 }),
      createSvgElement("circle", { cx: x, cy: y, r: 11 }),
      createSvgElement("text", { x, y: y > 0 ? y + 30 : y - 21 }, site.name));
  };
  const viewBox = [-GRAPH.width / 2, -GRAPH.height / 2 - 14, GRAPH.width, GRAPH.height + 14].join(" ");
  return createSvgElement("svg", { viewBox, role: "img", "aria-label": "The sites and their links" },
    sites.flatMap((_, first) => sites.slice(0, first).map((_, second) => createLink(first, second))),
    sites.map(createSite));
}

/** The smallest of 1, 2, 3 and 5 times a power of ten that is at least `value`. */
function roundUpStep(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 5, 10].find((factor) => factor * power >= value);
}

/** One line per site, of the samples' field `key`. A line has a gap where its value is unknown. */
export function createChart({ title, subtitle, key, format, minMaximum }, sites, history) {
  const { width, height, left, top, bottom, gridLineCount } = CHART;
  const series = sites.map((site) => history.map((sample) => sample.sites[site.name]?.[key] ?? null));
  const step = roundUpStep(Math.max(minMaximum, ...series.flat()) / gridLineCount);
  const endTime = history.at(-1)?.time ?? Date.now() / 1000;
  const startTime = Math.min(history[0]?.time ?? endTime, endTime - CHART.minSeconds);
  const getX = (time) => left + (width - left) * (time - startTime) / (endTime - startTime);
  const getY = (value) => top + (height - top - bottom) * (1 - value / (step * gridLineCount));
  const createGridLine = (value) => [
    createSvgElement("line", { class: "grid-line", x1: left, x2: width, y1: getY(value), y2: getY(value) }),
    createSvgElement("text", { x: left - 6, y: getY(value) + 4, "text-anchor": "end" }, format(value)),
  ];
  const createTimeLabel = (time, anchor) =>
    createSvgElement("text", { x: getX(time), y: height - 4, "text-anchor": anchor }, formatTime(time));
  const createLine = (values, siteIndex) => {
    const createSegment = (value, index) => {
      const command = (values[index - 1] ?? null) === null ? "M" : "L";
      return value === null ? "" : `${command}${getX(history[index].time).toFixed(1)},${getY(value).toFixed(1)}h0`;
    };
    return createSvgElement("path", { class: "series", siteIndex, d: values.map(createSegment).join("") },
      createSvgElement("title", {}, `${sites[siteIndex].name}: ${format(values.at(-1))}`));
  };
  return createElement("section", {},
    createElement("h2", {}, title, createElement("small", {}, subtitle)),
    createSvgElement("svg", { viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": title },
      Array.from({ length: gridLineCount + 1 }, (_, index) => createGridLine(index * step)).flat(),
      createTimeLabel(startTime, "start"), createTimeLabel(endTime, "end"), series.map(createLine)));
}
