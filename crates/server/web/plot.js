// Plots over time, in the page's colours.

/** @typedef {{ label: string, colour: string, filled?: boolean }} Line */

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {string} name */
const themed = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim();

/**
 * It follows the width of its parent.
 * @param {HTMLElement} parent @param {Line[]} lines
 * @param {{ isClock?: boolean, height?: number }} [options] Otherwise x counts seconds from a start.
 */
export function plot(parent, lines, { isClock = false, height = 200 } = {}) {
  const axis = {
    stroke: () => themed("note"),
    grid: { stroke: () => themed("line"), width: 1 },
    ticks: { show: false },
  };
  /** @param {number} x */
  const time = (x) => (isClock ? new Date(1000 * x).toLocaleTimeString("en-GB") : `${x} s`);
  /** @param {Line} line @returns {uPlot.Series} */
  const series = ({ label, colour, filled }) => ({
    label,
    width: 2,
    points: { show: false },
    stroke: () => themed(colour),
    fill: filled ? () => `${themed(colour)}22` : undefined,
    value: (_, y) => (y === null ? "" : COMPACT.format(y)),
  });
  /** @type {uPlot.Options} */
  const options = {
    width: parent.clientWidth,
    height,
    cursor: { y: false, drag: { x: !isClock } },
    scales: { x: { time: isClock }, y: { range: (_, __, most) => [0, 1.1 * (most || 1)] } },
    axes: [
      { ...axis, size: 30, space: 90, values: (_, xs) => xs.map(time) },
      { ...axis, size: 48, values: (_, ys) => ys.map((y) => COMPACT.format(y)) },
    ],
    series: [{ label: "Time", value: (_, x) => (x === null ? "" : time(x)) }, ...lines.map(series)],
  };
  const chart = new uPlot(options, [[], ...lines.map(() => [])], parent);
  new ResizeObserver(
    () => parent.clientWidth && chart.setSize({ width: parent.clientWidth, height }),
  ).observe(parent);
  return chart;
}
