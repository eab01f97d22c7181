// Polls state.json, and renders each section from it.

import { createElement, createTable, formatByteRate, formatBytes, formatCount, formatSeconds, formatTime } from "./elements.js";
import { HIGH_LAG_SECONDS, createChart, createGraph, describeSite } from "./figures.js";

const POLL_MILLISECONDS = 2000;
const FETCH_TIMEOUT_MILLISECONDS = 10000;
/** A site with more nodes shows squares instead of names. */
const MAX_NAMED_NODE_COUNT = 8;
const MAX_CONFLICT_ROW_COUNT = 20;
const CHARTS = [
  { title: "Lag", subtitle: "to the slowest peer", key: "lag_seconds", format: formatSeconds, minMaximum: 0.8 },
  { title: "Calls", subtitle: "per second", key: "calls_per_second", format: formatCount, minMaximum: 20 },
  { title: "Latency", subtitle: "99th percentile", key: "latency_p99_seconds", format: formatSeconds, minMaximum: 0.004 },
  { title: "File data", subtitle: "per second, all disks", key: "data_bytes_per_second", format: formatByteRate, minMaximum: 4e5 },
];

/** The JSON from which each section was last rendered. An unchanged section keeps its text selection and tooltips. */
const renderedValues = new Map();

function renderSection(id, value, createChildren) {
  const json = JSON.stringify(value);
  if (renderedValues.get(id) !== json) document.getElementById(id).replaceChildren(...[createChildren(value)].flat());
  renderedValues.set(id, json);
}

const createBadge = (state, text) => createElement("span", { class: `badge ${state}` }, text);
const createSiteLabel = (name, siteIndex) => [createElement("span", { class: "dot", siteIndex }), createElement("b", {}, name)];
const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");
const sumValues = (values) => values.reduce((total, value) => total + value, 0);
const countUpNodes = (nodes) => nodes.filter((node) => !["unreachable", "failed"].includes(node.state)).length;
const getDiskPercent = ({ disk }) => Math.ceil(100 * (1 - disk.available_bytes / disk.total_bytes));

function createVerdict({ verdict, summary, problems }) {
  const createProblem = ({ severity, sites, description, action }) =>
    createElement("div", { class: `problem ${severity === "healthy" ? "notice" : severity}` },
      createElement("p", {}, createElement("b", {}, `${sites.join(", ")}: `), description),
      createElement("p", { class: "muted" },
        action.split("`").map((part, index) => (index % 2 ? createElement("code", {}, part) : part))));
  const headline = createElement("div", { class: `headline ${verdict}` },
    createElement("strong", {}, verdict), createElement("span", {}, summary));
  return [headline, ...problems.map(createProblem)];
}

function describeLoss({ potential_loss: loss, lag }) {
  if (!loss) return lag.length === 0 ? "everything" : "unknown";
  if (loss.seconds === 0) return "nothing";
  const style = loss.seconds > HIGH_LAG_SECONDS ? "emphasized degraded" : "";
  return [
    createElement("span", { class: style }, `last ${formatSeconds(loss.seconds)}`),
    createElement("small", {}, loss.bytes === null ? "estimated" : loss.bytes === 0 ? "no file data" : formatBytes(loss.bytes)),
  ];
}

function createSiteTable({ sites, sample }) {
  const createRow = (site, siteIndex) => {
    const rates = sample?.sites[site.name];
    const diskPercents = site.nodes.filter((node) => node.disk).map(getDiskPercent);
    const storedBytes = site.nodes.filter((node) => node.data).map((node) => node.data.stored_bytes);
    return [
      createSiteLabel(site.name, siteIndex),
      createBadge(...describeSite(site)),
      describeLoss(site),
      formatCount(rates?.calls_per_second == null ? null : Math.round(rates.calls_per_second)),
      formatSeconds(rates?.latency_p99_seconds),
      formatCount(site.file_count),
      formatCount(site.tombstone_count),
      formatBytes(storedBytes.length > 0 ? sumValues(storedBytes) : null),
      diskPercents.length > 0 ? `${Math.max(...diskPercents)}%` : "–",
    ];
  };
  const headings = ["Site", "State", "Lost if it died now", "Calls/s", "p99", "Files", "Tombstones", "Data on disks", "Fullest disk"];
  return createTable(headings, sites.map(createRow));
}

function createTransferTable(sites) {
  const links = sites.flatMap((site) => site.lag.map((lag) => ({ from: site.name, ...lag })));
  const rows = links.filter((link) => link.bytes_per_second > 0 || link.data_bytes > 0).map((link) => [
    `${link.from} → ${link.to}`,
    link.bytes_per_second === null ? "–" : `${formatByteRate(link.bytes_per_second)}/s`,
    formatBytes(link.data_bytes),
    formatSeconds(link.drain_seconds),
  ]);
  if (rows.length === 0) return createElement("p", { class: "muted" }, "No link carries file data.");
  return createTable(["Link", "Throughput", "Backlog", "Drains within"], rows);
}

function summarizeNode(node) {
  const details = [formatIdentifier(node.state), node.membership, `${node.replica_count} replicas`];
  if (node.disk) details.push(`disk ${getDiskPercent(node)}% full`);
  return { name: node.name, state: node.state, title: `${node.name}: ${details.join(", ")}` };
}

function createNodeRow({ name, nodes }, siteIndex) {
  const createNode = ({ name, state, title }) =>
    createElement("span", { class: `badge ${state}`, title },
      state === "up" ? name : `${name}: ${formatIdentifier(state)}`);
  return createElement("div", { class: "node-row" },
    createElement("p", {}, createSiteLabel(name, siteIndex),
      createElement("small", {}, `${countUpNodes(nodes)} of ${nodes.length} up`)),
    createElement("div", { class: `node-grid ${nodes.length > MAX_NAMED_NODE_COUNT ? "compact" : ""}` },
      nodes.map(createNode)));
}

/** Sites that have merged the same writes list the same conflicts. */
function mergeConflicts(summaries) {
  return new Map(summaries.flatMap((summary) => summary.recent).map((each) => [each.kind + (each.path ?? each.time), each]));
}

function createConflictTable(summaries) {
  if (summaries.length === 0) return createElement("p", { class: "muted" }, "No site has listed its conflicts.");
  const conflicts = mergeConflicts(summaries);
  if (conflicts.size === 0) return createElement("p", { class: "muted" }, "No conflicts.");
  const createRow = ({ kind, path, site, time }) => [
    createBadge("notice", formatIdentifier(kind)),
    path === null ? "In a private directory" : createElement("code", {}, `/${path}`),
    site ?? "–",
    new Date(time * 1000).toLocaleString("sv"),
  ];
  const newest = [...conflicts.values()].sort((first, second) => second.time - first.time).slice(0, MAX_CONFLICT_ROW_COUNT);
  return createTable(["Kind", "Path", "Site", "Time"], newest.map(createRow));
}

function describeConflictCount(count) {
  if (count <= MAX_CONFLICT_ROW_COUNT) return count > 0 ? `${count} unresolved` : "";
  return [
    `the newest ${MAX_CONFLICT_ROW_COUNT} of ${count} unresolved; `,
    createElement("code", {}, "pandofs conflicts list"), " shows all",
  ];
}

function describeUsage(used, limit, format) {
  if (limit === null) return format(used);
  const text = `${format(used)} of ${format(limit)}`;
  return used >= limit ? createBadge("degraded", text) : text;
}

/** Sites differ while they lag, so each fileset is shown as the site with the most bytes reports it. */
function createFilesetTable(reports) {
  if (reports.length === 0) return createElement("p", { class: "muted" }, "No site has listed its filesets.");
  const filesets = new Map([...reports].sort((first, second) => first.bytes - second.bytes).map((each) => [each.path, each]));
  const createRow = ({ path, bytes, file_count, quota_bytes, quota_files, writer, handover_to, users: [user] }) => [
    createElement("code", {}, path ?? "?"),
    describeUsage(bytes, quota_bytes, formatBytes),
    describeUsage(file_count, quota_files, formatCount),
    user ? createElement("span", {}, `uid ${user.uid}: `, describeUsage(user.bytes, user.quota_bytes, formatBytes)) : "–",
    handover_to ? createBadge("notice", `handover to ${handover_to}`) : writer,
  ];
  const largestFirst = [...filesets.values()].sort((first, second) => second.bytes - first.bytes);
  return createTable(["Fileset", "Size", "Files", "Largest user", "Writer"], largestFirst.map(createRow));
}

function renderPage({ report: { verdict, summary, problems, sites }, history, conflicts, filesets = {} }) {
  const summaries = Object.values(conflicts);
  // Sites that are cut off from each other can each have conflicts that the others lack.
  const conflictCount = Math.max(mergeConflicts(summaries).size, ...summaries.map(({ counts }) => sumValues(Object.values(counts))));
  document.title = `PandoFS: ${verdict}`;
  renderSection("verdict", { verdict, summary, problems }, createVerdict);
  renderSection("links", sites, createGraph);
  renderSection("transfers", sites, createTransferTable);
  renderSection("sites", { sites, sample: history.at(-1) }, createSiteTable);
  renderSection("charts", history.at(-1)?.time ?? null, () => CHARTS.map((chart) => createChart(chart, sites, history)));
  renderSection("nodes", sites.map(({ name, nodes }) => ({ name, nodes: nodes.map(summarizeNode) })),
    (rows) => rows.map(createNodeRow));
  renderSection("filesets", Object.values(filesets).flat(), createFilesetTable);
  renderSection("conflict-count", conflictCount, describeConflictCount);
  renderSection("conflicts", summaries, createConflictTable);
}

async function pollState() {
  const freshness = document.getElementById("freshness");
  try {
    // The origin omits any credentials of the page's URL, which fetch would refuse.
    const url = new URL("state.json", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MILLISECONDS) });
    if (!response.ok) throw new Error(`status ${response.status}`);
    const state = await response.json();
    renderPage(state);
    freshness.textContent = `Updated ${formatTime(state.report.collected_at)}`;
    document.body.classList.remove("stale");
  } catch (error) {
    freshness.textContent = `No update from the monitor (${error.message}): these values are old`;
    document.title = "PandoFS: no update";
    document.body.classList.add("stale");
  }
  setTimeout(pollState, POLL_MILLISECONDS);
}

pollState();
