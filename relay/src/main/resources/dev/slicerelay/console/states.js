import { createElement } from './dom.js';
import { formatCount, formatMillis, formatNumber } from './format.js';

const HIGH_LAG_MILLIS = 10_000;
const VISIBLE_TRANSFER_LAG_MILLIS = 1000;

const STATE_SEVERITIES = {
  foreign_history: 'bad',
  failing: 'bad',
  disconnected: 'bad',
  down: 'bad',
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

export function getOfficeSeverity(office) {
  const degraded = office.parkedCount + office.heldCount > 0 || office.lagMillis >= HIGH_LAG_MILLIS;
  return office.state === 'live' && degraded ? 'warning' : getStateSeverity(office.state);
}

/** Returns the office's error, silence or transfer progress, or an empty string. */
export function describeActivity(office) {
  if (office.error) return office.error;
  if (office.silenceMillis > 0) return `Silent for ${formatMillis(office.silenceMillis)}`;
  if (office.expectedRowCount > 0 && (office.state !== 'live' || office.lagMillis >= VISIBLE_TRANSFER_LAG_MILLIS)) {
    return createElement(
      'span',
      {},
      createElement('progress', { value: office.sentRowCount, max: office.expectedRowCount }),
      `${formatNumber(office.sentRowCount)} of ${formatCount(office.expectedRowCount, 'row')} sent`,
    );
  }
  return office.repairedRowCount > 0 ? `Audits repaired ${formatCount(office.repairedRowCount, 'row')}` : '';
}
