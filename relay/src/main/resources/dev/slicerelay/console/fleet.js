import { createBadge, createElement, createFigure, createTable, getElement, setContent } from './dom.js';
import { formatBytes, formatCount, formatMillis, formatNumber, formatState } from './format.js';
import { renderPlot } from './plot.js';
import { describeActivity, formatOfficeState, getLagSeverity, getOfficeSeverity, getStateSeverity } from './states.js';

const INITIAL_ROW_COUNT = 50;
const ID_COLLATOR = new Intl.Collator('en', { numeric: true });
const SEVERITY_LABELS = {
  bad: 'not receiving',
  warning: 'degraded',
  busy: 'transferring',
  good: 'current',
  inactive: 'inactive',
};

const getOfficeUrl = (office) => `#${new URLSearchParams({ office: office.office })}`;

const RELAY_COLUMNS = [
  ['Relay', (relay) => relay.address],
  ['State', ({ state }) => createBadge(formatState(state), getStateSeverity(state))],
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
  ...RELAY_COLUMNS.filter(([title]) => ['State', 'Lag', 'Offices', 'Rows'].includes(title)),
  ['Parent', (edge) => edge.parent],
  ['Detail', (edge) => edge.detail],
];

const OFFICE_COLUMNS = [
  ['Office', (office) => createElement('a', { href: getOfficeUrl(office) }, office.office)],
  ['State', (office) => createBadge(formatOfficeState(office), getOfficeSeverity(office))],
  ['Lag', (office) => (office.relay ? formatMillis(office.lagMillis) : '–'), 'number'],
  ['Rows', (office) => formatNumber(office.rowCount), 'number wide-only'],
  [
    'Parked',
    (office) => (office.parkedCount ? createBadge(formatNumber(office.parkedCount), 'warning') : '0'),
    'number',
  ],
  ['Held', (office) => formatNumber(office.heldCount), 'number wide-only'],
  ['Retained', (office) => formatNumber(office.retainedCount), 'number wide-only'],
  ['Relay', (office) => (office.connected ? office.relay : '–'), 'wide-only'],
  ['Detail', describeActivity],
];

function renderFigures({ summary, source, relays, offices }) {
  const expected = offices.filter((office) => office.state !== 'revoked');
  const connected = expected.filter((office) => office.connected);
  const missingCount = expected.length - connected.length;
  const readyCount = relays.filter((relay) => relay.state === 'ready').length;
  const runningLagMillis = expected.reduce((lag, office) => Math.max(lag, office.running ? office.lagMillis : 0), 0);
  const sumProperty = (property) => expected.reduce((sum, office) => sum + office[property], 0);
  const oldest = source.oldestTransaction;
  setContent(
    'fleet-figures',
    createFigure(
      'Offices connected',
      `${formatNumber(connected.length)} / ${formatNumber(expected.length)}`,
      `${formatNumber(missingCount)} not connected`,
      missingCount > 0 ? 'warning' : '',
    ),
    createFigure(
      'Worst lag',
      formatMillis(summary.worstLagMillis),
      `${formatMillis(runningLagMillis)} among running offices`,
      getLagSeverity(summary.worstLagMillis),
    ),
    createFigure(
      'Parked rows',
      formatNumber(sumProperty('parkedCount')),
      `${formatNumber(sumProperty('heldCount'))} held, ${formatNumber(sumProperty('retainedCount'))} retained`,
      sumProperty('parkedCount') > 0 ? 'warning' : '',
    ),
    createFigure(
      'Relays ready',
      `${readyCount} / ${relays.length}`,
      `horizon ${formatNumber(source.horizon)}`,
      readyCount < relays.length ? 'warning' : '',
    ),
    createFigure('Journal', formatBytes(source.journalBytes), `age ${formatMillis(source.journalAgeMillis)}`),
    createFigure(
      'Oldest open transaction',
      oldest ? formatMillis(oldest.ageMillis) : 'none',
      oldest ? describeTransaction(oldest) : 'at the source',
    ),
  );
}

function describeTransaction({ pid }) {
  return pid === 0 ? 'prepared' : `process ${pid}`;
}

/** Returns the terms that the page uses for the office's condition. */
function listTerms(office) {
  return [
    formatState(office.state),
    formatOfficeState(office),
    SEVERITY_LABELS[getOfficeSeverity(office)],
    office.connected ? 'connected' : 'not connected',
    ...['parked', 'held', 'retained'].filter((state) => office[`${state}Count`] > 0).map((state) => `${state} rows`),
  ];
}

function formatDetails(office) {
  const activity = describeActivity(office);
  return `${office.connected ? office.relay : ''} ${activity.textContent ?? activity}`.toLowerCase();
}

/** Returns the offices that match the query, with an exact match of the id first. */
function searchOffices(offices, query) {
  // A number is an id, and "current" must not find an error that contains that word.
  const searchesDetails = /\D/.test(query) && !Object.values(SEVERITY_LABELS).includes(query);
  const isExactMatch = (office) => office.office.toLowerCase() === query;
  const isPartialMatch = (office) =>
    office.office.toLowerCase().includes(query) ||
    listTerms(office).some((term) => term.startsWith(formatState(query))) ||
    (searchesDetails && !getStateSeverity(query) && formatDetails(office).includes(query));
  return [
    ...offices.filter(isExactMatch),
    ...offices.filter((office) => !isExactMatch(office) && isPartialMatch(office)),
  ];
}

/** Orders offices by severity. Current ones are in the order of their ids, which small changes of lag do not disturb. */
function sortOffices(offices) {
  const groups = Map.groupBy(offices, getOfficeSeverity);
  groups.get('good')?.sort((first, second) => ID_COLLATOR.compare(first.office, second.office));
  return Object.keys(SEVERITY_LABELS).flatMap((severity) => groups.get(severity) ?? []);
}

function renderOffices(offices, showAll) {
  const focusedLink = getElement('offices').querySelector('a:focus');
  const matches = searchOffices(sortOffices(offices), getElement('search').value.trim().toLowerCase());
  const rows = showAll ? matches : matches.slice(0, INITIAL_ROW_COUNT);
  setContent(
    'office-legend',
    ...Object.entries(SEVERITY_LABELS).flatMap(([severity, label]) => {
      const count = matches.filter((office) => getOfficeSeverity(office) === severity).length;
      return count === 0 ? [] : [createElement('span', { class: severity }, `${formatNumber(count)} ${label}`)];
    }),
  );
  setContent(
    'office-grid',
    ...matches.map((office) =>
      createElement('a', {
        href: getOfficeUrl(office),
        class: getOfficeSeverity(office),
        title: `${office.office}: ${formatOfficeState(office)}`,
        tabindex: -1,
      }),
    ),
  );
  setContent(
    'offices',
    createTable(
      OFFICE_COLUMNS,
      rows,
      offices.length === 0
        ? 'No office has a token yet. Create one with: slicerelay token create'
        : 'No office matches.',
    ),
  );
  if (focusedLink && !focusedLink.isConnected) {
    [...getElement('offices').querySelectorAll('a')]
      .find((link) => link.href === focusedLink.href)
      ?.focus({ preventScroll: true });
  }
  setContent('show-all', `Show all ${formatCount(matches.length, 'office')}`);
  getElement('show-all').hidden = rows.length === matches.length;
}

export function renderFleetPage({ fleet, samples }, showAll) {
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
  setContent('relays', createTable(RELAY_COLUMNS, fleet.relays, 'No relay has published its state.'));
  getElement('edge-section').hidden = fleet.edges.length === 0;
  setContent('edges', createTable(EDGE_COLUMNS, fleet.edges, ''));
  renderOffices(fleet.offices, showAll);
}
