import { fetchResource } from './api.js';
import {
  createBadge,
  createElement,
  createError,
  createFigure,
  createNote,
  createTable,
  getElement,
  setContent,
} from './dom.js';
import { formatCount, formatMillis, formatNumber, formatState } from './format.js';
import { describeActivity, getLagSeverity, getStateSeverity } from './states.js';

const LEDGER_COLUMNS = [
  ['Table', (table) => table.table],
  ...[
    ['Rows', 'rowCount'],
    ['Parked', 'parkedCount'],
    ['Held', 'heldCount'],
    ['Retained', 'retainedCount'],
  ].map(([heading, property]) => [heading, (table) => formatNumber(table[property]), 'number']),
];

/** The latest request for each panel. The answer to any other is discarded. */
const latestRequests = new Map();
/** The office whose row data is shown, or null. */
let shownOfficeId = null;
let shownExceptionCounts = '';

/** Shows an API resource of the current office in the element with the given id. */
async function loadPanel(id, resource, parameters, createContent) {
  const request = fetchResource(resource, { office: shownOfficeId, ...parameters });
  latestRequests.set(id, request);
  const [{ value, reason }] = await Promise.allSettled([request]);
  if (latestRequests.get(id) === request) {
    latestRequests.delete(id);
    getElement(id).replaceChildren(...(reason ? [createError(reason.message)] : createContent(value)));
  }
}

function loadLedger() {
  loadPanel('ledger', 'ledger', {}, (ledger) => {
    setContent('table-names', ...ledger.tables.map(({ table }) => createElement('option', { value: table })));
    return [
      createNote(`${formatCount(ledger.rowCount, 'row')} at horizon ${formatNumber(ledger.horizon)}`),
      createTable(LEDGER_COLUMNS, ledger.tables, 'The rules reach no table.'),
    ];
  });
}

function createException(root) {
  const explainButton = createElement('button', {}, 'Explain');
  explainButton.addEventListener('click', () => {
    const form = getElement('explain-form');
    form.elements.table.value = root.table;
    form.elements.key.value = root.key;
    form.requestSubmit();
    form.scrollIntoView({ block: 'nearest' });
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

function loadExceptions() {
  loadPanel('exceptions', 'exceptions', {}, ({ entryCount, roots }) => {
    if (entryCount === 0) return [createNote('No rows are parked, held or retained.')];
    const omittedCount = roots.reduce((count, root) => count - 1 - root.dependentCount, entryCount);
    return [
      ...roots.map(createException),
      omittedCount > 0
        ? createNote(`${formatNumber(omittedCount)} more. To list them all, run: slicerelay parked list --json`)
        : '',
    ];
  });
}

/** Removes all row data from the page. */
export function clearRowData() {
  shownOfficeId = null;
  shownExceptionCounts = '';
  latestRequests.clear();
  for (const id of ['ledger', 'exceptions']) setContent(id, createNote('Loading.'));
  setContent('explanation');
  getElement('explain-form').reset();
}

function renderRowData(office) {
  if (office.office !== shownOfficeId) clearRowData();
  shownOfficeId = office.office;
  // A ledger count scans the whole slice, so it is not repeated at every refresh.
  const counts = [office.state, office.parkedCount, office.heldCount, office.retainedCount].join();
  if (counts !== shownExceptionCounts && latestRequests.size === 0) {
    shownExceptionCounts = counts;
    loadLedger();
    loadExceptions();
  }
}

export function renderOfficePage({ fleet, signedIn }, officeId) {
  const office = fleet.offices.find((candidate) => candidate.office === officeId);
  const activity = office ? describeActivity(office) : 'This office has no token and has never connected.';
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
      formatState(office.state),
      office.connected ? `on ${office.relay}` : 'not connected',
      getStateSeverity(office.state),
    ),
    createFigure(
      'Lag',
      formatMillis(office.lagMillis),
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
  );
  if (signedIn) renderRowData(office);
}

getElement('reload-ledger').addEventListener('click', () => {
  loadLedger();
  loadExceptions();
});

getElement('explain-form').addEventListener('submit', (event) => {
  event.preventDefault();
  loadPanel('explanation', 'explain', Object.fromEntries(new FormData(event.target)), ({ inSlice, lines }) => [
    inSlice ? createBadge('in the slice', 'good') : createBadge('not in the slice', 'inactive'),
    createElement('ol', {}, ...lines.map((line) => createElement('li', {}, line))),
  ]);
});
