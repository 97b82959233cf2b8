import { clearPassword, fetchResource, storePassword } from './api.js';
import { createElement, createError, createNote, getElement, setContent } from './dom.js';
import { renderFleetPage } from './fleet.js';
import { formatCount, formatMillis, formatState, formatTime } from './format.js';
import { clearRowData, renderOfficePage, retryFailedPanels } from './office.js';
import { restoreScrollPosition } from './scroll.js';

const REFRESH_INTERVAL_MILLIS = 2000;
const REFRESH_TIMEOUT_MILLIS = 10_000;
const MAX_WARNING_COUNT = 10;
const PAGE_STATE_KEY = 'slicerelay-page-state';

let view = { confidential: false, signedIn: false, fleet: null, samples: [] };
/** Why the page shows outdated values, or an empty string. */
let failure = '';
let refreshCount = 0;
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

function createPauseMessage(offices) {
  const pausedCount = offices.filter((office) => office.pauseReason).length;
  if (pausedCount === 0) return '';
  return createElement(
    'p',
    { class: 'message warning' },
    `Deliveries to ${formatCount(pausedCount, 'office')} are paused. To continue, run: slicerelay resume`,
  );
}

function createMessages() {
  if (failure) return [createError(failure)];
  if (!view.fleet) return [];
  const { problems, warnings, pendingDefinition, offices } = view.fleet;
  const omittedCount = warnings.length - MAX_WARNING_COUNT;
  return [
    ...problems.map(createError),
    createPauseMessage(offices),
    pendingDefinition ? createPendingMessage(pendingDefinition) : '',
    ...warnings.slice(0, MAX_WARNING_COUNT).map(createWarning),
    omittedCount > 0 ? createNote(`${formatCount(omittedCount, 'more warning')}: see slicerelay status`) : '',
  ];
}

function renderPage() {
  savePageState();
  const officeId = new URLSearchParams(location.hash.slice(1)).get('office');
  document.title = officeId === null ? 'slicerelay' : `Office ${officeId} · slicerelay`;
  document.querySelector('main').classList.toggle('stale', failure !== '');
  setContent('problems', ...createMessages());
  getElement('sign-in').hidden = view.signedIn || !view.confidential;
  getElement('sign-out').hidden = !view.signedIn;
  getElement('use-tls').hidden = view.confidential;
  getElement('use-tls').href =
    `https://${location.hostname}:${location.port || 80}${location.pathname}${location.hash}`;
  getElement('fleet-page').hidden = !view.fleet || officeId !== null;
  getElement('office-page').hidden = !view.fleet || officeId === null;
  if (officeId === null || !view.signedIn) clearRowData();
  if (!view.fleet) return;
  if (officeId === null) renderFleetPage(view, pageState.showAll);
  else renderOfficePage(view, officeId);
  restoreScrollPosition();
}

/** Reloads the fleet, and returns the relay's answer, or null if there is none. */
async function refreshView() {
  const refreshNumber = ++refreshCount;
  const latest = await fetchResource('fleet', {}, REFRESH_TIMEOUT_MILLIS).catch(() => null);
  // Each device is shown like an office, under the name that commands print.
  for (const office of latest?.fleet?.offices ?? []) {
    if (office.device) office.office += `/${office.device}`;
  }
  if (refreshNumber === refreshCount) {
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
getElement('search').addEventListener('input', renderPage);
getElement('show-all').addEventListener('click', () => {
  pageState.showAll = true;
  renderPage();
});
addEventListener('hashchange', renderPage);
addEventListener('resize', renderPage);
addEventListener('pagehide', savePageState);
getElement('search').value = pageState.search;
refreshPeriodically();
