// Formats values for display. A null value, which means unknown, is a dash.

const MISSING = '–';
const significant = new Intl.NumberFormat('en', {maximumSignificantDigits: 3});
const integer = new Intl.NumberFormat('en', {maximumFractionDigits: 0});
const timeFormat = new Intl.DateTimeFormat('en-GB', {timeStyle: 'medium'});

const allowNull = format => value => (value == null ? MISSING : format(value));

function formatScaled(value, base, units) {
  let exponent = 0;
  while (value >= 999.5 * base ** exponent && exponent < units.length - 1) exponent++;
  return significant.format(value / base ** exponent) + units[exponent];
}

export const formatInteger = allowNull(value => integer.format(value));
export const formatRate = allowNull(value => formatScaled(Math.round(value * 100) / 100, 1000, ['/s', 'k/s', 'M/s']));
export const formatBytes = allowNull(value => formatScaled(value, 1024, [' B', ' KiB', ' MiB', ' GiB', ' TiB']));
export const formatByteRate = allowNull(value => formatScaled(Math.round(value), 1000, [' B/s', ' kB/s', ' MB/s', ' GB/s']));
export const formatPercent = allowNull(value => `${Math.floor(value * 1000) / 10}%`);
export const formatTime = timeMs => timeFormat.format(timeMs);
export const formatDateTime = timeMs => `${new Date(timeMs).toLocaleDateString('sv')} ${formatTime(timeMs)}`;
export const formatTimestamp = timeMs => (timeMs < 0 ? MISSING : new Date(timeMs).toJSON() ?? String(timeMs));
export const formatBrokerId = id => (id < 0 ? MISSING : String(id));
export const formatCount = (count, noun) => `${formatInteger(count)} ${noun}${count === 1 ? '' : 's'}`;
export const formatCostPerHour = allowNull(value => `$${value.toFixed(value < 1 ? 3 : 2)} per hour`);

export const formatDuration = allowNull(durationMs => {
  const [divisor, unit] = [[86_400_000, 'd'], [3_600_000, 'h'], [60_000, 'min'], [1000, 's']]
    .find(([unitMs]) => durationMs >= unitMs) ?? [1, 'ms'];
  return `${significant.format(durationMs / divisor)} ${unit}`;
});
