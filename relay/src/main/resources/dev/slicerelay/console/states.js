import { createElement } from './dom.js';
import { formatCount, formatMillis, formatNumber, formatState } from './format.js';

const HIGH_LAG_MILLIS = 10_000;
/** A smaller delivery is over before the page has refreshed. */
const MIN_SHOWN_ROW_COUNT = 1000;

const NODE_SEVERITIES = { down: 'bad', not_ready: 'warning', ready: 'good', stopped: 'inactive' };

export function getNodeSeverity(state) {
  return NODE_SEVERITIES[state];
}

export function getLagSeverity(lagMillis) {
  return lagMillis >= HIGH_LAG_MILLIS ? 'warning' : '';
}

export function formatOfficeState({ state, severity }) {
  return formatState(state) + (state === 'live' && severity === 'warning' ? ', degraded' : '');
}

export function getOfficeUrl(name) {
  return `#${new URLSearchParams({ office: name })}`;
}

/** Returns the office's backlog of writes, or an empty string. */
export function describeWrites({ pendingWrites, rejectedWrites }) {
  return Object.entries({ pending: pendingWrites, rejected: rejectedWrites })
    .filter(([, count]) => count > 0)
    .map(([state, count]) => `${formatNumber(count)} ${state}`)
    .join(', ');
}

/** Returns the office's error, silence or transfer progress, or an empty string. */
export function describeActivity(office) {
  if (office.state === 'duplicated') return 'Several processes use this office id.';
  if (office.state === 'paused' && office.pauseReason) return office.pauseReason;
  if (office.error) return office.running ? office.error : `Last error: ${office.error}`;
  if (office.silenceMillis > 0) return `Silent for ${formatMillis(office.silenceMillis)}`;
  if (office.expectedRowCount >= MIN_SHOWN_ROW_COUNT && office.state !== 'live') {
    if (office.sentRowCount >= office.expectedRowCount) return `Applying ${formatCount(office.sentRowCount, 'row')}`;
    return createElement(
      'span',
      {},
      createElement('progress', { value: office.sentRowCount, max: office.expectedRowCount }),
      `${formatNumber(office.sentRowCount)} of ${formatCount(office.expectedRowCount, 'row')} sent, none applied yet`,
    );
  }
  return office.repairedRowCount > 0 ? `Audits repaired ${formatCount(office.repairedRowCount, 'row')}` : '';
}
