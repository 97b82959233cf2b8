const NUMBER_FORMAT = new Intl.NumberFormat('en', { maximumFractionDigits: 1 });

export function formatNumber(number) {
  return NUMBER_FORMAT.format(number);
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? '' : 's'}`;
}

function formatQuantity(value, units) {
  const [size, symbol] = units.find(([unitSize]) => value >= unitSize) ?? units.at(-1);
  return `${formatNumber(value / size)} ${symbol}`;
}

export function formatMillis(millis) {
  return formatQuantity(millis, [
    [86_400_000, 'd'],
    [3_600_000, 'h'],
    [60_000, 'min'],
    [1000, 's'],
    [1, 'ms'],
  ]);
}

export function formatBytes(byteCount) {
  return formatQuantity(byteCount, [
    [2 ** 30, 'GiB'],
    [2 ** 20, 'MiB'],
    [2 ** 10, 'KiB'],
  ]);
}

export function formatTime(epochMillis) {
  return new Date(epochMillis).toLocaleTimeString('en-GB');
}

export function formatState(state) {
  return state.replaceAll('_', ' ');
}
