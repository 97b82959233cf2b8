import { createBadge, createElement, createFigure, createNote, createTable, getElement, setContent } from './dom.js';
import { OFFICE_COLUMNS } from './fleet.js';
import { formatCount, formatMillis, formatNumber } from './format.js';
import { Panel } from './panel.js';
import { describeActivity, formatOfficeState, getLagSeverity } from './states.js';

const LEDGER_COLUMNS = [
  ['Table', (table) => table.table],
  ...[
    ['Rows', 'rowCount'],
    ['Parked', 'parkedCount'],
    ['Held', 'heldCount'],
    ['Retained', 'retainedCount'],
  ].map(([heading, property]) => [heading, (table) => formatNumber(table[property]), 'number']),
];

const ROW_SEVERITIES = { delivered: 'good', absent: 'inactive' };

const ledgerPanel = new Panel('ledger', 'ledger', createLedger);
const exceptionPanel = new Panel('exceptions', 'exceptions', createExceptionList);
const explanationPanel = new Panel('explanation', 'explain', createExplanation);
const panels = [ledgerPanel, exceptionPanel, explanationPanel];

/** The office whose row data is shown, or null. */
let shownOfficeId = null;
/** The URL fragment whose question is shown, or null. */
let shownQuestionHash = null;

function createLedger(ledger) {
  setContent('table-names', ...ledger.tables.map(({ table }) => createElement('option', { value: table })));
  return [
    createNote(`${formatCount(ledger.rowCount, 'row')} at horizon ${formatNumber(ledger.horizon)}`),
    createTable(LEDGER_COLUMNS, ledger.tables, 'The rules reach no table.'),
  ];
}

function createException(root) {
  const explainButton = createElement('button', {}, 'Explain');
  explainButton.addEventListener('click', () => {
    const form = getElement('explain-form');
    form.elements.table.value = root.table;
    // The form drops surrounding spaces unless they are quoted.
    form.elements.key.value = root.key.replace(/[^,"]*\s$/, '"$&"');
    form.requestSubmit();
  });
  const dependents = root.dependents.join(', ') + (root.dependentCount > root.dependents.length ? ', …' : '');
  return createElement(
    'div',
    { class: 'exception' },
    explainButton,
    createBadge(root.state, root.state === 'parked' ? 'warning' : 'inactive'),
    createElement('code', {}, `${root.table}(${root.key})`),
    createElement('pre', {}, root.reason),
    root.dependentCount === 0 ? '' : createNote(`Holds back ${formatCount(root.dependentCount, 'row')}: ${dependents}`),
  );
}

function createExceptionList({ entryCount, roots }) {
  if (entryCount === 0) return [createNote('No rows are parked, held or retained.')];
  const omittedCount = roots.reduce((count, root) => count - 1 - root.dependentCount, entryCount);
  return [
    ...roots.map(createException),
    omittedCount > 0
      ? createNote(`${formatNumber(omittedCount)} more. To list them all, run: slicerelay parked list --json`)
      : '',
  ];
}

function createExplanation({ inSlice, lines, state, detail }) {
  return [
    createBadge(`${inSlice ? 'in the slice' : 'not in the slice'}, ${state}`, ROW_SEVERITIES[state] ?? 'warning'),
    createElement('p', {}, detail),
    createElement('ol', {}, ...lines.map((line) => createElement('li', {}, line))),
  ];
}

/** Removes all row data from the page. */
export function clearRowData() {
  shownOfficeId = null;
  shownQuestionHash = null;
  for (const panel of panels) panel.clearContent();
  getElement('explain-form').reset();
}

export function retryFailedPanels() {
  for (const panel of panels) panel.retryIfFailed();
}

/** Shows the question in the URL and its answer. The promise resolves once the answer has loaded. */
async function showQuestion() {
  shownQuestionHash = location.hash;
  const { table = '', key = '' } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const { elements } = getElement('explain-form');
  elements.table.value = table;
  elements.key.value = key;
  if (table) await explanationPanel.showQuery({ office: shownOfficeId, table, key });
  else explanationPanel.clearContent();
}

function renderRowData(office, source) {
  if (office.name !== shownOfficeId) {
    clearRowData();
    shownOfficeId = office.name;
    for (const panel of [ledgerPanel, exceptionPanel]) panel.showQuery({ office: shownOfficeId });
  }
  if (location.hash !== shownQuestionHash) showQuestion();
  const ledgerVersion = [office.exceptionListId, office.state, office.position.horizon].join();
  exceptionPanel.refreshContent(office.exceptionListId);
  ledgerPanel.refreshContent(ledgerVersion);
  explanationPanel.refreshContent(`${ledgerVersion},${source.horizon}`);
}

export function renderOfficePage({ fleet, signedIn }, officeId) {
  const office = fleet.offices.find((candidate) => candidate.name === officeId);
  const absence = fleet.offices.length > 0 ? '' : 'This office has no token and has never connected.';
  const activity = office ? describeActivity(office) : absence;
  getElement('device-section').hidden = !fleet.offices.some(({ device }) => device);
  setContent('devices', createTable(OFFICE_COLUMNS, fleet.offices, ''));
  setContent('office-title', `Office ${officeId}`);
  setContent('office-activity', activity);
  getElement('office-activity').hidden = !activity;
  getElement('office-figures').hidden = !office;
  getElement('sign-in-notice').hidden = !office || signedIn;
  getElement('row-data').hidden = !office || !signedIn;
  if (!office) return;
  setContent(
    'office-figures',
    createFigure(
      'State',
      formatOfficeState(office),
      office.connected ? `on ${office.relay}` : 'not connected',
      office.severity,
    ),
    createFigure(
      'Lag',
      office.relay ? formatMillis(office.lagMillis) : '–',
      `at horizon ${formatNumber(office.position.horizon)}`,
      getLagSeverity(office.lagMillis),
    ),
    createFigure('Rows', formatNumber(office.rowCount), 'in the office database'),
    createFigure(
      'Parked',
      formatNumber(office.parkedCount),
      'refused by the office',
      office.parkedCount > 0 ? 'warning' : '',
    ),
    createFigure('Held', formatNumber(office.heldCount), 'waiting for a parent'),
    createFigure('Retained', formatNumber(office.retainedCount), 'still referenced'),
    createFigure(
      'Pending writes',
      formatNumber(office.pendingWrites),
      `${formatNumber(office.rejectedWrites)} rejected`,
      office.rejectedWrites > 0 ? 'warning' : '',
    ),
    createFigure('Version', office.version ?? '–', office.platform ?? 'not reported'),
  );
  if (signedIn) renderRowData(office, fleet.status.source);
}

getElement('explain-form').addEventListener('submit', async (event) => {
  event.preventDefault();
  const { table, key } = event.target.elements;
  location.hash = new URLSearchParams({ office: shownOfficeId, table: table.value.trim(), key: key.value.trim() });
  await showQuestion();
  event.target.closest('section').scrollIntoView({ block: 'nearest' });
});
