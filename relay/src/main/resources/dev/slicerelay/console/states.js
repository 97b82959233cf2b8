import { createElement } from './dom.js';
import { formatCount, formatMillis, formatNumber, formatState } from './format.js';

const HIGH_LAG_MILLIS = 10_000;

const STATE_SEVERITIES = {
  foreign_history: 'bad',
  duplicated: 'bad',
  needs_upgrade: 'bad',
  failing: 'bad',
  suspended: 'bad',
  disconnected: 'bad',
  down: 'bad',
  paused: 'bad',
  silent: 'warning',
  not_ready: 'warning',
  loading: 'busy',
  reconciling: 'busy',
  catching_up: 'busy',
  live: 'good',
  ready: 'good',
  never_connected: 'inactive',
  revoked: 'inactive',
  stopped: 'inactive',
};

export function getStateSeverity(state) {
  return STATE_SEVERITIES[state];
}

export function getLagSeverity(lagMillis) {
  return lagMillis >= HIGH_LAG_MILLIS ? 'warning' : '';
}

function isDegraded(office) {
  const exceptionCount = office.parkedCount + office.heldCount + office.retainedCount;
  return office.state === 'live' && (exceptionCount > 0 || office.lagMillis >= HIGH_LAG_MILLIS);
}

export function getOfficeSeverity(office) {
  return isDegraded(office) ? 'warning' : getStateSeverity(office.state);
}

export function formatOfficeState(office) {
  return formatState(office.state) + (isDegraded(office) ? ', degraded' : '');
}

/** Returns the office's error, silence or transfer progress, or an empty string. */
export function describeActivity(office) {
  if (office.state === 'duplicated') return 'Several processes use this office id.';
  if (office.state === 'paused' && office.pauseReason) return office.pauseReason;
  if (office.error) return office.running ? office.error : `Last error: ${office.error}`;
  if (office.silenceMillis > 0) return `Silent for ${formatMillis(office.silenceMillis)}`;
  if (office.expectedRowCount > 0 && office.state !== 'live') {
    return createElement(
      'span',
      {},
      createElement('progress', { value: office.sentRowCount, max: office.expectedRowCount }),
      `${formatNumber(office.sentRowCount)} of ${formatCount(office.expectedRowCount, 'row')} sent, none applied yet`,
    );
  }
  return office.repairedRowCount > 0 ? `Audits repaired ${formatCount(office.repairedRowCount, 'row')}` : '';
}
