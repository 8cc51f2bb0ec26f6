// The task timeline and the range size chart. Both are canvases: a job may have 100,000 attempts.
'use strict';

// In drawing order, so that failures are never covered.
const TASK_CATEGORIES = [
  {label: 'sample', color: 'sample'},
  {label: 'map', color: 'map'},
  {label: 'reduce', color: 'reduce'},
  {label: 'verify', color: 'sample'},
  {label: 'superseded', color: 'superseded'},
  {label: 'backup', color: 'backup'},
  {label: 'rerun', color: 'rerun'},
  {label: 'failed or lost', color: 'bad'},
];
const MAX_LABEL_WIDTH = 130;  // Fits a worker id.
const MAX_LABEL_WIDTH_RATIO = 0.3;  // Of a narrow canvas.
const MIN_TICK_SPACING = 70;  // Fits "59 min 59 s".
const MAX_TICK_COUNT = 10;
const AXIS_HEIGHT = 20;
const LABELLED_ROW_HEIGHT = 14;
const MAX_ENLARGED_ROW_COUNT = 12;
const TIMELINE_HINT = 'Point at a task for its details.';

function getColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

function prepareCanvas(canvas, height) {
  canvas.style.height = `${height}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext('2d');
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = '11px system-ui, sans-serif';
  context.textBaseline = 'middle';
  return context;
}

function getCategory(attempt) {
  if (attempt.outcome === 'error' || attempt.outcome === 'lost') return 'failed or lost';
  if (attempt.rerun) return 'rerun';
  if (attempt.backup) return 'backup';
  return attempt.outcome === 'superseded' ? 'superseded' : attempt.kind;
}

// Returns one row for each worker, unhealthy ones first. Concurrent attempts get separate lanes.
function groupByWorker(attempts, unhealthyWorkerIds, nowMs) {
  const rows = new Map();
  for (const attempt of [...attempts].sort((a, b) => a.start_unix_ms - b.start_unix_ms)) {
    const workerId = attempt.worker_id;
    if (!rows.has(workerId)) {
      rows.set(workerId, {workerId, bars: [], laneEnds: [], failed: unhealthyWorkerIds.has(workerId)});
    }
    const row = rows.get(workerId);
    const freeLane = row.laneEnds.findIndex((endMs) => endMs <= attempt.start_unix_ms);
    const lane = freeLane < 0 ? row.laneEnds.length : freeLane;
    const bar = {attempt, lane, endMs: attempt.end_unix_ms ?? nowMs, category: getCategory(attempt)};
    row.laneEnds[lane] = bar.endMs;
    row.failed ||= bar.category === 'failed or lost';
    row.bars.push(bar);
  }
  return [...rows.values()].sort((a, b) => b.failed - a.failed || a.workerId.localeCompare(b.workerId));
}

// Sets each row's position and returns the total height. The first failed rows keep their labels.
function layOutRows(rows) {
  const height = Math.min(Math.max(Math.floor(520 / rows.length), 0.5), 24);
  let top = AXIS_HEIGHT;
  rows.forEach((row, index) => {
    const enlarged = row.failed && index < MAX_ENLARGED_ROW_COUNT;
    row.top = top;
    row.height = enlarged ? Math.max(height, LABELLED_ROW_HEIGHT) : height;
    top += row.height;
  });
  return Math.ceil(top);
}

function drawTimeAxis(context, durationMs, getX, height) {
  const tickCount = Math.max(Math.min((getX(durationMs) - getX(0)) / MIN_TICK_SPACING, MAX_TICK_COUNT), 1);
  const magnitude = 10 ** Math.floor(Math.log10(durationMs / tickCount));
  const stepsMs = [1, 2, 5, 10].map((factor) => factor * magnitude);
  const stepMs = stepsMs.find((step) => durationMs / step <= tickCount) ?? stepsMs.at(-1);
  for (let offsetMs = 0; offsetMs < durationMs; offsetMs += stepMs) {
    context.fillStyle = getColor('line');
    context.fillRect(getX(offsetMs), 2, 1, height);
    context.fillStyle = getColor('muted');
    const label = formatDuration(offsetMs / 1000);
    const labelX = getX(offsetMs) + 4;
    if (labelX + context.measureText(label).width <= getX(durationMs)) context.fillText(label, labelX, 8);
  }
}

function drawRowLabels(context, rows, labelWidth) {
  const labelledRows = rows.filter((row) => row.height >= LABELLED_ROW_HEIGHT);
  for (const row of labelledRows) {
    context.fillStyle = getColor(row.failed ? 'bad' : 'muted');
    context.fillText(row.workerId, 0, row.top + row.height / 2, labelWidth - 8);
  }
  const otherCount = rows.length - labelledRows.length;
  if (otherCount === 0) return;
  context.fillStyle = getColor('muted');
  context.fillText(`${formatQuantity(otherCount, 'worker')}`, 0, rows[labelledRows.length].top + 10);
}

function drawBars(context, rows, getBarX) {
  for (const {label, color} of TASK_CATEGORIES) {
    context.fillStyle = getColor(color);
    const minHeight = ['backup', 'rerun', 'failed or lost'].includes(label) ? 2 : 0;
    for (const row of rows) {
      const gap = row.height >= 8 ? 1 : 0;
      const laneHeight = (row.height - 2 * gap) / row.laneEnds.length;
      for (const bar of row.bars.filter(({category}) => category === label)) {
        bar.left = getBarX(bar.attempt.start_unix_ms);
        bar.width = Math.max(getBarX(bar.endMs) - bar.left - 1, 1.5);
        bar.top = row.top + bar.lane * laneHeight;
        bar.height = Math.max(laneHeight - (laneHeight >= 4 ? 1 : 0), minHeight);
        context.fillRect(bar.left, bar.top, bar.width, bar.height);
      }
    }
  }
}

function describeBarAt(rows, x, y) {
  const row = rows.find(({top, height}) => y >= top && y < top + height);
  const candidates = row?.bars.filter(({left, width}) => x >= left && x <= left + width) ?? [];
  const bar = candidates.find(({top, height}) => y >= top && y <= top + height) ?? candidates[0];
  if (!bar) return row ? `Worker ${row.workerId}` : TIMELINE_HINT;
  const {kind, index, outcome, rerun, backup, start_unix_ms: startMs} = bar.attempt;
  return `Worker ${row.workerId}: ${kind} ${index}${rerun ? ' (rerun)' : ''}` +
    `${backup ? ' (backup)' : ''}, ${outcome}, ${formatDuration((bar.endMs - startMs) / 1000)}`;
}

function drawTimeline(attempts, unhealthyWorkerIds, nowMs) {
  const canvas = getElement('timeline');
  const rows = groupByWorker(attempts, unhealthyWorkerIds, nowMs);
  const bars = rows.flatMap((row) => row.bars);
  const startMs = bars.reduce((time, bar) => Math.min(time, bar.attempt.start_unix_ms), Infinity);
  const durationMs = bars.reduce((time, bar) => Math.max(time, bar.endMs - startMs), 100);
  const height = layOutRows(rows);
  const context = prepareCanvas(canvas, height);
  const labelWidth = Math.min(MAX_LABEL_WIDTH, MAX_LABEL_WIDTH_RATIO * canvas.clientWidth);
  const plotWidth = canvas.clientWidth - labelWidth;
  const getX = (offsetMs) => labelWidth + plotWidth * offsetMs / durationMs;
  drawTimeAxis(context, durationMs, getX, height);
  drawRowLabels(context, rows, labelWidth);
  drawBars(context, rows, (timeMs) => getX(timeMs - startMs));

  canvas.onpointermove = canvas.onpointerdown = (event) => {
    renderContent('timeline-selection', describeBarAt(rows, event.offsetX, event.offsetY));
  };
  renderContent('timeline-caption',
    `${formatQuantity(bars.length, 'attempt')} on ${formatQuantity(rows.length, 'worker')}`);
  renderContent('timeline-legend', ...TASK_CATEGORIES.map(({label, color}) => {
    const swatch = createElement('i', '');
    swatch.style.background = getColor(color);
    const count = bars.filter((bar) => bar.category === label).length;
    return createElement('span', '', swatch, `${label} ${formatCount(count)}`);
  }));
}

function drawRangeSizes(sizes) {
  const canvas = getElement('ranges');
  const height = 96;
  const context = prepareCanvas(canvas, height);
  const mean = sizes.reduce((sum, size) => sum + size, 0) / sizes.length;
  const largest = sizes.reduce((a, b) => Math.max(a, b), 0);
  renderContent('range-caption', largest === 0 ? 'unknown' :
    `${formatCount(sizes.length)} × ${formatBytes(mean)} uncompressed, largest ${(largest / mean).toFixed(2)} × mean`);
  if (largest === 0) return;

  const getY = (size) => height * (1 - size / Math.max(largest, 1.3 * mean));
  const step = canvas.clientWidth / sizes.length;
  const barWidth = step >= 4 ? step - 1 : Math.max(step, 1);
  context.fillStyle = getColor('reduce');
  sizes.forEach((size, index) => context.fillRect(index * step, getY(size), barWidth, height));
  context.fillStyle = getColor('muted');
  context.fillRect(0, Math.round(getY(1.1 * mean)), canvas.clientWidth, 1);
  context.fillText('1.1 × mean', 0, getY(1.1 * mean) - 7);
}
