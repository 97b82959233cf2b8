import { createElement, createNote, fillElement, getElement, setContent } from './dom.js';
import { formatTime } from './format.js';

const HEIGHT = 150;
const AREA = { left: 58, top: 12, bottom: HEIGHT - 20 };
const MAX_SAMPLE_GAP_MILLIS = 45_000;

function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

function roundUpLimit(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value) * magnitude;
}

/** Each series is [label, property of a sample, class name]. */
export function renderPlot(id, samples, series, formatValue) {
  if (samples.length < 2) {
    setContent(id, createNote('Collecting samples.'));
    return;
  }
  const startMillis = samples[0].timeMillis;
  const spanMillis = samples.at(-1).timeMillis - startMillis;
  const limit = roundUpLimit(
    Math.max(10, ...series.flatMap(([, property]) => samples.map((sample) => sample[property]))),
  );
  // One unit is one pixel, so labels have the same size at every width.
  const width = getElement(id).clientWidth;
  const scaleX = (fraction) => AREA.left + fraction * (width - 2 - AREA.left);
  const scaleY = (fraction) => AREA.bottom - fraction * (AREA.bottom - AREA.top);
  const axes = [
    [0, 'start'],
    [0.5, 'middle'],
    [1, 'end'],
  ].flatMap(([fraction, anchor]) => [
    createShape('line', { x1: scaleX(0), x2: scaleX(1), y1: scaleY(fraction), y2: scaleY(fraction) }),
    createShape(
      'text',
      { x: AREA.left - 8, y: scaleY(fraction) + 4, 'text-anchor': 'end' },
      formatValue(fraction * limit),
    ),
    createShape(
      'text',
      { x: scaleX(fraction), y: HEIGHT - 3, 'text-anchor': anchor },
      formatTime(startMillis + fraction * spanMillis),
    ),
  ]);
  const formatPath = (property) =>
    samples
      .map((sample, index) => {
        const continuous = index > 0 && sample.timeMillis - samples[index - 1].timeMillis < MAX_SAMPLE_GAP_MILLIS;
        return `${continuous ? 'L' : 'M'}${scaleX((sample.timeMillis - startMillis) / spanMillis)},${scaleY(sample[property] / limit)}`;
      })
      .join('');
  const paths = series.map(([, property, className]) =>
    createShape('path', { class: className, d: formatPath(property) }),
  );
  const legend = series.map(([label, property, className]) =>
    createElement('span', { class: className }, `${label}: ${formatValue(samples.at(-1)[property])}`),
  );
  setContent(
    id,
    createElement('div', { class: 'legend' }, ...legend),
    createShape('svg', { viewBox: `0 0 ${width} ${HEIGHT}`, 'aria-hidden': true }, ...axes, ...paths),
  );
}
