// Keeps each page's scroll position through a reload and through Back and Forward.

const POSITIONS_KEY = 'slicerelay-scroll-positions';
const MAX_PAGE_COUNT = 20;

/** The scroll position of the latest pages by their name, the oldest first. */
const positions = new Map(JSON.parse(sessionStorage.getItem(POSITIONS_KEY)));
/** The name of the page that is rendered, or null. */
let renderedPage = null;
/** The position to restore once the page has loaded enough content, or null. */
let pendingScrollY = null;

function getPageName() {
  const officeId = new URLSearchParams(location.hash.slice(1)).get('office');
  return officeId === null ? 'fleet' : `office ${officeId}`;
}

function saveScrollPosition() {
  // A link to the fleet page scrolls to the top before that page is rendered.
  if (getPageName() !== renderedPage) return;
  positions.delete(renderedPage);
  positions.set(renderedPage, pendingScrollY ?? scrollY);
  sessionStorage.setItem(POSITIONS_KEY, JSON.stringify([...positions].slice(-MAX_PAGE_COUNT)));
}

/** Restores the position of the page that has just been rendered, unless it was the previous one too. */
export function restoreScrollPosition() {
  const page = getPageName();
  if (page === renderedPage) return;
  renderedPage = page;
  pendingScrollY = positions.get(page) ?? 0;
  applyPendingPosition();
}

function applyPendingPosition() {
  if (pendingScrollY === null) return;
  scrollTo(0, pendingScrollY);
  if (scrollY >= pendingScrollY - 1) pendingScrollY = null;
}

new ResizeObserver(applyPendingPosition).observe(document.body);
for (const type of ['wheel', 'pointerdown', 'keydown']) {
  addEventListener(type, () => {
    pendingScrollY = null;
  });
}
for (const type of ['scroll', 'click', 'pagehide']) addEventListener(type, saveScrollPosition);
// A page is hidden until its data has arrived, which also loses its position if the user returns at once.
addEventListener('hashchange', () => {
  if (getPageName() !== renderedPage) renderedPage = null;
});
// The browser would restore the position before the page has its content.
history.scrollRestoration = 'manual';
