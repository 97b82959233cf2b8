import { createBadge, createElement, createFigure, createNote, createTable, getElement, setContent } from './dom.js';
import { formatBytes, formatCount, formatMillis, formatNumber, formatState } from './format.js';
import { renderPlot } from './plot.js';
import {
  describeActivity,
  describeWrites,
  formatOfficeState,
  getLagSeverity,
  getNodeSeverity,
  getOfficeUrl,
} from './states.js';

const SEVERITY_LABELS = {
  bad: 'not receiving',
  warning: 'degraded',
  busy: 'transferring',
  good: 'current',
  inactive: 'inactive',
};

const RELAY_COLUMNS = [
  ['Relay', (relay) => relay.address],
  ['State', ({ state }) => createBadge(formatState(state), getNodeSeverity(state))],
  ['Version', (relay) => relay.version ?? '–'],
  ['Lag', (relay) => (relay.state === 'ready' ? formatMillis(relay.lagMillis) : '–'), 'number'],
  ['Horizon', (relay) => formatNumber(relay.horizon), 'number'],
  ['Offices', (relay) => formatNumber(relay.officeCount), 'number'],
  ['Rows', (relay) => formatNumber(relay.rowCount), 'number'],
  ['Store memory', (relay) => formatBytes(relay.memoryBytes), 'number'],
  ['Delivered rows/s', (relay) => formatNumber(relay.deliveredRowsPerSecond), 'number'],
  ['Detail', (relay) => relay.detail],
];

const EDGE_COLUMNS = [
  ['Edge', (edge) => edge.address],
  ['Scope', (edge) => (edge.region === null ? `office ${edge.office}` : `region ${edge.region}`)],
  ...RELAY_COLUMNS.filter(([title]) => !['Relay', 'Horizon', 'Detail'].includes(title)),
  ['Parent', (edge) => edge.parent],
  ['Detail', describeEdge],
];

export const OFFICE_COLUMNS = [
  ['Office', (office) => createElement('a', { href: getOfficeUrl(office.name) }, office.name)],
  ['State', (office) => createBadge(formatOfficeState(office), office.severity)],
  ['Lag', (office) => (office.relay ? formatMillis(office.lagMillis) : '–'), 'number'],
  ['Rows', (office) => formatNumber(office.rowCount), 'number wide-only'],
  [
    'Parked',
    (office) => (office.parkedCount ? createBadge(formatNumber(office.parkedCount), 'warning') : '0'),
    'number',
  ],
  ['Held', (office) => formatNumber(office.heldCount), 'number wide-only'],
  ['Retained', (office) => formatNumber(office.retainedCount), 'number wide-only'],
  ['Writes', (office) => describeWrites(office) || '–', 'wide-only'],
  ['Version', (office) => office.version ?? '–', 'wide-only'],
  ['Relay', (office) => (office.connected ? office.relay : '–'), 'wide-only'],
  ['Detail', describeActivity],
];

function describeEdge({ detail, lacksRevocations, lacksPauses, refusedOffices }) {
  return [
    detail,
    lacksRevocations ? 'lacks a revocation' : '',
    lacksPauses ? 'lacks a pause' : '',
    refusedOffices.length > 0 ? `turns away ${formatCount(refusedOffices.length, 'office')}` : '',
  ]
    .filter(Boolean)
    .join('; ');
}

function renderFigures({ status: { summary, source, relays }, totals }) {
  const missingCount = totals.deviceCount - totals.connectedCount;
  const readyCount = relays.filter((relay) => relay.state === 'ready').length;
  const hasDevices = totals.deviceCount > totals.officeCount;
  const oldest = source.oldestTransaction;
  setContent(
    'fleet-figures',
    createFigure(
      hasDevices ? 'Devices connected' : 'Offices connected',
      `${formatNumber(totals.connectedCount)} / ${formatNumber(totals.deviceCount)}`,
      hasDevices ? `of ${formatCount(totals.officeCount, 'office')}` : `${formatNumber(missingCount)} not connected`,
      missingCount > 0 ? 'warning' : '',
    ),
    createFigure(
      'Worst lag',
      formatMillis(summary.worstLagMillis),
      `running: ${formatMillis(totals.runningLagMillis)}`,
      getLagSeverity(summary.worstLagMillis),
    ),
    createFigure(
      'Parked rows',
      formatNumber(summary.parkedCount),
      `${formatNumber(summary.heldCount)} held, ${formatNumber(summary.retainedCount)} retained`,
      summary.parkedCount > 0 ? 'warning' : '',
    ),
    createFigure(
      'Pending writes',
      formatNumber(totals.pendingWrites),
      `${formatNumber(totals.rejectedWrites)} rejected`,
      totals.rejectedWrites > 0 ? 'warning' : '',
    ),
    createFigure(
      'Relays ready',
      `${readyCount} / ${relays.length}`,
      `horizon ${formatNumber(source.horizon)}`,
      readyCount < relays.length ? 'warning' : '',
    ),
    createFigure('Journal', formatBytes(source.journalBytes), `age ${formatMillis(source.journalAgeMillis)}`),
    createFigure(
      'Oldest transaction',
      oldest ? formatMillis(oldest.ageMillis) : 'none',
      oldest ? describeTransaction(oldest) : 'at the source',
    ),
  );
}

function describeTransaction({ pid }) {
  return pid === 0 ? 'prepared' : `process ${pid}`;
}

function renderOffices({ offices, cells, severityCounts, matchCount, totals }, showsAll) {
  const focusedLink = getElement('offices').querySelector('a:focus');
  setContent(
    'office-legend',
    ...Object.entries(severityCounts).map(([severity, count]) =>
      createElement('span', { class: severity }, `${formatNumber(count)} ${SEVERITY_LABELS[severity]}`),
    ),
  );
  const versions = Object.entries(totals.versionCounts).map(([name, count]) => `${name} (${formatNumber(count)})`);
  setContent('office-versions', versions.length > 0 ? `Versions: ${versions.join(', ')}` : '');
  setContent(
    'office-grid',
    ...cells.map((cell) =>
      createElement('a', {
        href: getOfficeUrl(cell.name),
        class: cell.severity,
        title: `${cell.name}: ${formatOfficeState(cell)}`,
        tabindex: -1,
      }),
    ),
  );
  setContent(
    'offices',
    createTable(
      OFFICE_COLUMNS,
      offices,
      totals.deviceCount === 0
        ? 'No office has a token yet. Create one with: slicerelay token create'
        : 'No office matches.',
    ),
  );
  if (focusedLink && !focusedLink.isConnected) {
    [...getElement('offices').querySelectorAll('a')]
      .find((link) => link.href === focusedLink.href)
      ?.focus({ preventScroll: true });
  }
  const isCut = cells.length < matchCount;
  setContent('show-all', `Show ${isCut ? 'the worst' : 'all'} ${formatCount(cells.length, 'office')}`);
  getElement('show-all').hidden = showsAll || offices.length === matchCount;
  setContent('omitted-offices', isCut ? `${formatNumber(matchCount)} match. Search to see the others.` : '');
}

function renderEdges({ status: { edges }, edgeCount }) {
  getElement('edge-section').hidden = edgeCount === 0;
  setContent(
    'edges',
    createTable(EDGE_COLUMNS, edges, ''),
    edgeCount > edges.length
      ? createNote(`${formatCount(edgeCount - edges.length, 'more edge')}: see slicerelay status`)
      : '',
  );
}

export function renderFleetPage({ fleet, samples }, showsAll) {
  renderFigures(fleet);
  renderPlot(
    'lag-plot',
    samples,
    [
      ['Worst', 'worstLagMillis', 'warning'],
      ['Median', 'medianLagMillis', 'busy'],
    ],
    formatMillis,
  );
  renderPlot(
    'throughput-plot',
    samples,
    [
      ['Delivered to offices', 'deliveredRowsPerSecond', 'good'],
      ['Changed at the source', 'changesPerSecond', 'busy'],
    ],
    formatNumber,
  );
  setContent('relays', createTable(RELAY_COLUMNS, fleet.status.relays, 'No relay has published its state.'));
  renderEdges(fleet);
  renderOffices(fleet, showsAll);
}
