import { fetchResource } from './api.js';
import { createBadge, createElement, createNote, createTable, getElement, setContent } from './dom.js';
import { formatBytes, formatCount, formatMillis, formatNumber } from './format.js';
import { getOfficeUrl } from './states.js';

const STATE_BADGES = { waiting: ['waiting', 'busy'], applied: ['applied', 'good'], no_token: ['no token', 'inactive'] };

const getName = ({ office, device }) => (device ? `${office}/${device}` : office);

const DEVICE_COLUMNS = [
  ['Office', (office) => createElement('a', { href: getOfficeUrl(getName(office)) }, getName(office))],
  ['State', ({ state }) => createBadge(...STATE_BADGES[state])],
  ...[
    ['Gained', 'gainedRows'],
    ['Lost', 'lostRows'],
    ['Updated', 'updatedRows'],
  ].map(([heading, property]) => [heading, (office) => formatNumber(office[property]), 'number']),
  ...[
    ['Start', 'startMillis', formatMillis],
    ['Transfer', 'transferMillis', formatMillis],
    ['Apply', 'applyMillis', formatMillis],
    ['Total', 'totalMillis', formatMillis],
    ['Size', 'byteCount', formatBytes],
  ].map(([heading, property, format]) => [
    heading,
    ({ delivery }) => (delivery ? format(delivery[property]) : '–'),
    'number',
  ]),
  ['Detail', (office) => office.detail],
];

/** Whether each move that the user has toggled is expanded, by its horizon. */
const expansions = new Map();
let requestCount = 0;
/** The office of the page for which moves were last requested, or null for the fleet. */
let requestedOfficeId = null;

function createOutcome({ waitingCount, deviceCount, totalMillis }) {
  if (waitingCount > 0) {
    return createBadge(`${formatNumber(waitingCount)} of ${formatNumber(deviceCount)} waiting`, 'busy');
  }
  return createBadge(totalMillis === null ? 'complete' : `complete after ${formatMillis(totalMillis)}`, 'good');
}

function createMove(move, index, isSignedIn) {
  const tables = move.tables.map(({ table, rowCount }) => `${table} ${formatNumber(rowCount)}`).join(', ');
  const isExpanded = expansions.get(String(move.horizon)) ?? index === 0;
  return createElement(
    'details',
    { 'data-horizon': move.horizon, ...(isExpanded ? { open: '' } : {}) },
    createElement(
      'summary',
      {},
      `${new Date(move.committedAt).toLocaleString('en-GB', { dateStyle: 'medium', timeStyle: 'medium' })} `,
      createOutcome(move),
      ` ${formatCount(move.gainedCount, 'office')} gained, ${formatNumber(move.lostCount)} lost `,
      createElement('span', { class: 'muted' }, tables),
    ),
    createElement('div', { class: 'table' }, createTable(DEVICE_COLUMNS, move.offices, '')),
    createNote(
      `The relay had it after ${formatMillis(move.relayMillis)}. ${isSignedIn ? '' : 'Sign in to see the causes. '}` +
        `For all offices, run: slicerelay moves --horizon ${move.horizon}`,
    ),
  );
}

/** Shows the recent moves of one office or, for null, of all. After a failure, the earlier ones stay. */
export async function refreshMoves(officeId, isSignedIn) {
  const requestNumber = ++requestCount;
  if (officeId !== requestedOfficeId) setContent('moves', createNote('Loading.'));
  requestedOfficeId = officeId;
  const moves = await fetchResource('moves', officeId === null ? {} : { office: officeId }).catch(() => null);
  if (!moves || requestNumber !== requestCount) return;
  setContent(
    'moves',
    ...moves.map((move, index) => createMove(move, index, isSignedIn)),
    moves.length === 0 ? createNote('No recent commit has changed 1,000 rows of an office.') : '',
  );
}

getElement('moves').addEventListener('click', ({ target }) => {
  const details = target.closest('summary')?.parentElement;
  if (details) expansions.set(details.dataset.horizon, !details.open);
});
