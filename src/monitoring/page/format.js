// Numbers and times as text.
'use strict';

function formatCount(count) {
  return count.toLocaleString('en-US');
}

function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? '' : 's'}`;
}

function formatBytes(byteCount) {
  const units = ['B', 'kB', 'MB', 'GB', 'TB', 'PB'];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

function formatDuration(seconds) {
  if (seconds < 60) return `${Number(seconds.toFixed(seconds < 1 ? 2 : 1))} s`;
  const minutes = Math.floor(seconds / 60);
  if (minutes < 60) return `${minutes} min ${Math.floor(seconds % 60)} s`;
  const hours = Math.floor(minutes / 60);
  return hours < 48 ? `${hours} h ${minutes % 60} min` : `${Math.floor(hours / 24)} d ${hours % 24} h`;
}

// Formats an RFC 3339 timestamp in UTC.
function formatTime(timestamp) {
  return `${timestamp.slice(0, 10)} ${timestamp.slice(11, 19)}`;
}

function formatProgress(job) {
  return `${Math.floor(100 * job.progress)}%`;
}
