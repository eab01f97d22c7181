// DOM construction and number formats. Strings become text nodes, and are never parsed as HTML.

const SITE_COLOR_COUNT = 8;

function fillElement(element, { siteIndex, ...attributes }, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  if (siteIndex !== undefined) element.style.setProperty("--site", `var(--site-${siteIndex % SITE_COLOR_COUNT})`);
  element.append(...children.flat());
  return element;
}

/** The attribute `siteIndex` selects the color `--site`. */
export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

export function createTable(headings, rows) {
  // A narrow page hides the row of headings, and shows each cell's label instead.
  const createRow = (tag, cells) =>
    createElement("tr", {}, cells.map((cell, index) => createElement(tag, { "data-label": headings[index] }, cell)));
  return createElement("table", {}, createRow("th", headings), rows.map((cells) => createRow("td", cells)));
}

/** `units` holds [size, suffix] pairs in ascending order. An unknown value is never shown as 0. */
function createFormatter(units, options) {
  const numbers = new Intl.NumberFormat("en", { maximumSignificantDigits: 3, ...options });
  return (value) => {
    if (value === null || value === undefined) return "–";
    if (value === 0) return "0";
    const [size, suffix] = units.findLast(([size]) => value >= size) ?? units[0];
    return numbers.format(value / size) + suffix;
  };
}

export const formatCount = createFormatter([[1, ""], [1e3, "k"], [1e6, "M"], [1e9, "G"]]);
export const formatBytes = createFormatter(
  ["B", "KiB", "MiB", "GiB", "TiB", "PiB"].map((unit, index) => [1024 ** index, ` ${unit}`]),
);
export const formatByteRate = createFormatter([[1, " B"], [1e3, " kB"], [1e6, " MB"], [1e9, " GB"]]);
export const formatSeconds = createFormatter([[1e-3, " ms"], [1, " s"], [60, " min"], [3600, " h"]]);
export const formatTime = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB");
