import { clearPassword, fetchResource, storePassword } from './api.js';
import { createElement, createError, getElement, setContent } from './dom.js';
import { renderFleetPage } from './fleet.js';
import { formatState, formatTime } from './format.js';
import { clearRowData, renderOfficePage } from './office.js';

const REFRESH_INTERVAL_MILLIS = 2000;
const REFRESH_TIMEOUT_MILLIS = 10_000;

let view = { confidential: false, signedIn: false, fleet: null, samples: [] };
/** Why the page shows outdated values, or an empty string. */
let failure = '';
let refreshCount = 0;
let showAllOffices = false;

function createWarning({ kind, text }) {
  return createElement('p', { class: 'message warning' }, createElement('b', {}, `${formatState(kind)}: `), text);
}

function createMessages() {
  if (failure) return [createError(failure)];
  return view.fleet ? [...view.fleet.problems.map(createError), ...view.fleet.warnings.map(createWarning)] : [];
}

function renderPage() {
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
  if (officeId === null) renderFleetPage(view, showAllOffices);
  else renderOfficePage(view, officeId);
}

/** Reloads the fleet, and returns whether the relay accepted the stored password. */
async function refreshView() {
  const refreshNumber = ++refreshCount;
  const latest = await fetchResource('fleet', {}, REFRESH_TIMEOUT_MILLIS).catch(() => null);
  if (refreshNumber === refreshCount) {
    view = { ...view, ...latest, fleet: latest?.fleet ?? view.fleet };
    failure = latest?.fleet
      ? ''
      : `This relay ${latest ? 'cannot read the source' : 'does not answer'}, so this page is not current.`;
    if (!failure) setContent('updated', `Updated ${formatTime(Date.now())}`);
    renderPage();
  }
  return latest?.signedIn ?? false;
}

async function refreshPeriodically() {
  if (!document.hidden || refreshCount === 0) await refreshView();
  setTimeout(refreshPeriodically, REFRESH_INTERVAL_MILLIS);
}

getElement('sign-in').addEventListener('click', () => getElement('sign-in-dialog').showModal());
getElement('sign-in-form').addEventListener('submit', async (event) => {
  event.preventDefault();
  storePassword(event.target.elements.password.value);
  event.target.reset();
  const accepted = await refreshView();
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
  showAllOffices = true;
  renderPage();
});
addEventListener('hashchange', () => {
  renderPage();
  scrollTo(0, 0);
});
refreshPeriodically();
