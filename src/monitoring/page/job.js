// The card of the selected job.
'use strict';

const PHASES = ['plan', 'sample', 'map', 'reduce', 'commit'];
const MAX_LISTED_FILE_COUNT = 10;

function isUnfinished(job) {
  return job.state === 'queued' || job.state === 'running';
}

function hasDeadlinePassed(job, nowMs) {
  return Date.parse(job.deadline) < nowMs;
}

function formatError({code, message}) {
  return `${code}: ${message}`;
}

function renderAlerts(job, nowMs) {
  const alerts = [];
  const addAlert = (key, tone, ...lines) =>
    alerts.push(setKey(createElement('p', `alert ${tone}`, lines.filter(Boolean).join('\n')), key));
  if (job.error) {
    const {path, worker, retryable} = job.error;
    addAlert('error', 'bad', formatError(job.error), path && `Path: ${path}`, worker && `Worker: ${worker}`,
      retryable && job.phase !== 'done' && 'Fix the cause and submit the same job again to resume it.');
  }
  if (job.blocked_reason) addAlert('blocked', 'warning', `Blocked: ${job.blocked_reason}`);
  if (job.deadline_at_risk) {
    const outcome = hasDeadlinePassed(job, nowMs) ? 'was missed' : 'is at risk';
    addAlert('deadline', 'warning', `The deadline, ${formatTime(job.deadline)} UTC, ${outcome}.`);
  }
  if (job.input_warning) addAlert('input', 'warning', `Input: ${job.input_warning}`);
  if (job.late_files.length > 0) {
    const omittedCount = job.late_files.length - MAX_LISTED_FILE_COUNT;
    addAlert('late files', 'warning', `Late input files, not in this output: ${formatCount(job.late_files.length)}`,
      ...job.late_files.slice(0, MAX_LISTED_FILE_COUNT),
      omittedCount > 0 && `and ${formatCount(omittedCount)} more, which "rangesort status --json" lists`);
  }
  renderContent('job-alerts', ...alerts);
}

function describeDeadline(job, nowMs) {
  if (!job.deadline) return ['none', ''];
  const marginSeconds = (Date.parse(job.deadline) - Date.parse(job.estimated_finish_time)) / 1000;
  const caption = `${formatTime(job.deadline)} UTC`;
  if (!Number.isNaN(marginSeconds)) {
    return [`${formatDuration(Math.abs(marginSeconds))} ${marginSeconds < 0 ? 'late' : 'early'}`, caption];
  }
  if (!isUnfinished(job)) return ['not met', caption];
  return [hasDeadlinePassed(job, nowMs) ? 'missed' : 'no estimate', caption];
}

function renderFigures(job, nowMs) {
  const describeTasks = ({completed, total, attempts, reruns}) => [
    `${formatCount(completed)} / ${formatCount(total)}`,
    `${formatQuantity(attempts, 'attempt')}, ${formatQuantity(reruns, 'rerun')}`];
  const remainingSeconds = Math.max(Date.parse(job.estimated_finish_time) - nowMs, 0) / 1000;
  const hasEstimate = job.state === 'running' && job.estimated_finish_time;
  const bytesPerSecond = job.input_bytes * job.progress / Math.max(job.elapsed_seconds, 0.001);
  const figures = [
    ['Progress', formatProgress(job), `phase ${job.phase}`],
    ['Elapsed', formatDuration(job.elapsed_seconds), hasEstimate ? `${formatDuration(remainingSeconds)} left` : ''],
    ['Deadline', ...describeDeadline(job, nowMs)],
    ['Input', formatBytes(job.input_bytes), `${formatBytes(bytesPerSecond)}/s`],
    ['Maps', ...describeTasks(job.maps)],
    ['Reduces', ...describeTasks(job.reduces)],
    ['Workers lost', formatCount(job.workers.lost), `${formatBytes(job.reexecuted_bytes)} re-executed`],
    ['Bottleneck', job.bottleneck ?? 'unknown', `${formatBytes(job.shuffle_bytes)} of stored runs`],
  ];
  renderContent('job-figures', ...figures.map(([name, value, caption]) =>
    createElement('div', '', createElement('dt', '', name),
      createElement('dd', '', value, createElement('small', '', caption)))));
}

// Renders [name, seconds] pairs as bars.
function renderShares(id, entries) {
  const totalSeconds = entries.reduce((sum, [, seconds]) => sum + seconds, 0);
  renderContent(id, ...entries.flatMap(([name, seconds]) => {
    const fill = createElement('div', '');
    fill.style.width = `${100 * seconds / (totalSeconds || 1)}%`;
    return [createElement('span', '', name), createElement('div', 'bar', fill),
      createElement('span', '', formatDuration(seconds))];
  }));
}

function renderJob(job, nowMs) {
  renderContent('job-state', job.state);
  getElement('job-state').className = `badge ${job.state}`;
  renderContent('job-output', job.output);
  renderContent('job-id', job.job_id);
  getElement('job-progress').className = job.state;
  getElement('job-progress').style.width = `${100 * job.progress}%`;
  renderAlerts(job, nowMs);
  renderFigures(job, nowMs);
  renderShares('phases', PHASES.map((phase) => [phase, job.phase_seconds[phase] ?? 0]));
  renderShares('activities', Object.entries(job.activity_seconds).sort((a, b) => b[1] - a[1]));
}
