import { clearPassword, fetchResource, storePassword } from './api.js';
import { createElement, createError, createNote, getElement, setContent } from './dom.js';
import { renderFleetPage } from './fleet.js';
import { formatCount, formatMillis, formatState, formatTime } from './format.js';
import { refreshMoves } from './moves.js';
import { clearRowData, renderOfficePage, retryFailedPanels } from './office.js';
import { restoreScrollPosition } from './scroll.js';

const REFRESH_INTERVAL_MILLIS = 2000;
const REFRESH_TIMEOUT_MILLIS = 10_000;
const PAGE_STATE_KEY = 'slicerelay-page-state';

let view = { confidential: false, signedIn: false, fleet: null, samples: [] };
/** Why the page shows outdated values, or an empty string. */
let failure = '';
let refreshCount = 0;
/** The office for which `view` was requested, or null for the fleet page. */
let viewOfficeId = null;
/** What the tab keeps through a reload. */
const pageState = { search: '', showAll: false, ...JSON.parse(sessionStorage.getItem(PAGE_STATE_KEY)) };

function savePageState() {
  pageState.search = getElement('search').value;
  sessionStorage.setItem(PAGE_STATE_KEY, JSON.stringify(pageState));
}

function createWarning({ kind, text }) {
  return createElement('p', { class: 'message warning' }, createElement('b', {}, `${formatState(kind)}: `), text);
}

function createPendingMessage({ ageMillis, relays }) {
  const progress = relays.map(
    ({ address, prepared }) => `Relay ${address} ${prepared ? 'has prepared' : 'is preparing'} it.`,
  );
  return createElement(
    'p',
    { class: 'message busy' },
    `A change of the rules or the schema has been pending for ${formatMillis(ageMillis)}. `,
    progress.join(' ') || 'No relay is preparing it yet.',
    ' For details, run: slicerelay status',
  );
}

function createPauseMessage({ pausedCount }) {
  if (pausedCount === 0) return '';
  return createElement(
    'p',
    { class: 'message warning' },
    `Deliveries to ${formatCount(pausedCount, 'office')} are paused. To continue them, run: slicerelay resume --all`,
  );
}

function createMessages() {
  if (failure) return [createError(failure)];
  if (!view.fleet) return [];
  const { problems, warnings, pendingDefinition } = view.fleet.status;
  const omittedCount = view.fleet.warningCount - warnings.length;
  return [
    ...problems.map(createError),
    createPauseMessage(view.fleet.totals),
    pendingDefinition ? createPendingMessage(pendingDefinition) : '',
    ...warnings.map(createWarning),
    omittedCount > 0 ? createNote(`${formatCount(omittedCount, 'more warning')}: see slicerelay status`) : '',
  ];
}

function findOfficeId() {
  return new URLSearchParams(location.hash.slice(1)).get('office');
}

function renderPage() {
  savePageState();
  const officeId = findOfficeId();
  const hasContent = view.fleet !== null && officeId === viewOfficeId;
  document.title = officeId === null ? 'slicerelay' : `Office ${officeId} · slicerelay`;
  document.querySelector('main').classList.toggle('stale', failure !== '');
  setContent('problems', ...createMessages());
  getElement('sign-in').hidden = view.signedIn || !view.confidential;
  getElement('sign-out').hidden = !view.signedIn;
  getElement('use-tls').hidden = view.confidential;
  getElement('use-tls').href =
    `https://${location.hostname}:${location.port || 80}${location.pathname}${location.hash}`;
  getElement('fleet-page').hidden = !hasContent || officeId !== null;
  getElement('office-page').hidden = !hasContent || officeId === null;
  if (officeId === null || !view.signedIn) clearRowData();
  if (!hasContent) return;
  const sectionAfterMoves = getElement(officeId === null ? 'relay-section' : 'sign-in-notice');
  if (getElement('move-section').nextElementSibling !== sectionAfterMoves) {
    sectionAfterMoves.before(getElement('move-section'));
  }
  if (officeId === null) renderFleetPage(view, pageState.showAll);
  else renderOfficePage(view, officeId);
  restoreScrollPosition();
}

/** Reloads the part of the fleet that the page shows, and returns the relay's answer, or null if there is none. */
async function refreshView() {
  const refreshNumber = ++refreshCount;
  const office = findOfficeId();
  const search = { search: getElement('search').value, ...(pageState.showAll ? { all: true } : {}) };
  const parameters = office === null ? search : { office };
  const latest = await fetchResource('fleet', parameters, REFRESH_TIMEOUT_MILLIS).catch(() => null);
  if (latest?.fleet && refreshNumber === refreshCount) {
    const moves = refreshMoves(office, latest.signedIn);
    // Moves that arrive after a new page would shift its restored scroll position.
    if (!view.fleet || office !== viewOfficeId) {
      await Promise.race([moves, new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLIS))]);
    }
  }
  if (refreshNumber === refreshCount) {
    getElement('offices').removeAttribute('aria-busy');
    if (latest?.fleet) viewOfficeId = office;
    if (failure && latest?.fleet) {
      getElement('sign-in-error').hidden = true;
      retryFailedPanels();
    }
    view = { ...view, ...latest, fleet: latest?.fleet ?? view.fleet };
    failure = latest?.fleet
      ? ''
      : `This relay ${latest ? 'cannot read the source' : 'does not answer'}, so this page is not current.`;
    if (!failure) setContent('updated', `Updated ${formatTime(Date.now())}`);
    renderPage();
  }
  return latest;
}

function refreshOfficeList() {
  getElement('offices').setAttribute('aria-busy', 'true');
  refreshView();
}

function describeSignInFailure(answer) {
  if (!answer) return 'This relay does not answer, so the password was not checked.';
  if (!answer.canCheckPassword) return 'This relay cannot read the source, so the password was not checked.';
  return 'The password was not accepted.';
}

async function refreshPeriodically() {
  if (!document.hidden || refreshCount === 0) await refreshView();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MILLIS);
}

getElement('sign-in').addEventListener('click', () => {
  getElement('sign-in-error').hidden = true;
  getElement('sign-in-dialog').showModal();
});
getElement('cancel-sign-in').addEventListener('click', () => getElement('sign-in-dialog').close());
getElement('sign-in-dialog').addEventListener('close', () => {
  getElement('sign-in-form').reset();
  if (view.signedIn) return;
  // The new request supersedes one that is still checking the password.
  clearPassword();
  refreshView();
});
getElement('sign-in-form').addEventListener('submit', async (event) => {
  event.preventDefault();
  storePassword(event.target.elements.password.value);
  event.target.reset();
  getElement('sign-in-error').hidden = true;
  const answer = await refreshView();
  if (!getElement('sign-in-dialog').open) return;
  const accepted = answer?.signedIn ?? false;
  view.signedIn = accepted;
  setContent('sign-in-error', accepted ? '' : describeSignInFailure(answer));
  getElement('sign-in-error').hidden = accepted;
  if (accepted) getElement('sign-in-dialog').close();
  else clearPassword();
});
getElement('sign-out').addEventListener('click', () => {
  clearPassword();
  location.reload();
});
getElement('search').addEventListener('input', refreshOfficeList);
getElement('show-all').addEventListener('click', () => {
  pageState.showAll = true;
  refreshOfficeList();
});
addEventListener('hashchange', () => {
  renderPage();
  if (findOfficeId() !== viewOfficeId) refreshView();
});
addEventListener('resize', renderPage);
addEventListener('pagehide', savePageState);
getElement('search').value = pageState.search;
refreshPeriodically();
