// The card of the selected job.
'use strict';

const PHASES = ['plan', 'sample', 'map', 'rebalance', 'reduce', 'commit'];
const MAX_LISTED_FILE_COUNT = 10;
// The status's lists of files. Their elements are URLs, or objects with `url` and `message`.
const FILE_LISTS = [
  {name: 'bad_files', noun: 'bad file', meaning: 'malformed or unreadable'},
  {name: 'omitted_files', noun: 'omitted file', meaning: 'bad, and not in this output'},
  {name: 'late_files', noun: 'late file', meaning: 'not in this output'},
  {name: 'changed_files', noun: 'changed file', meaning: 'in this output with earlier content'},
  {name: 'removed_sources', noun: 'removed file', meaning: 'no longer in the input'},
];

function isUnfinished(job) {
  return job.state === 'queued' || job.state === 'running';
}

function isResumable(job) {
  return job.state === 'failed' && job.phase !== 'done';
}

// Returns 'at risk', 'missed' or null.
function getDeadlineProblem(job, nowMs) {
  if (!job.deadline_at_risk && !isResumable(job)) return null;
  if (Date.parse(job.deadline) < nowMs) return 'missed';
  return job.deadline_at_risk ? 'at risk' : null;
}

function formatError({code, message}) {
  return `${code}: ${message}`;
}

// Returns the FILE_LISTS in which the job has files. Either all bad files are omitted, or none.
function findFileLists(job) {
  return FILE_LISTS.filter(({name}) => job[name].length > 0 && !(name === 'bad_files' && job.omitted_files.length > 0));
}

function formatFile(file) {
  if (typeof file === 'string') return file;
  return file.message.includes(file.url) ? file.message : `${file.url}: ${file.message}`;
}

// Returns a short text for each problem of the job.
function summarizeProblems(job, nowMs) {
  const deadlineProblem = getDeadlineProblem(job, nowMs);
  const hasListedCause = job.changed_files.length + job.removed_sources.length > 0;
  return [
    job.error && formatError(job.error),
    job.blocked_reason,
    deadlineProblem && `deadline ${deadlineProblem}`,
    ...findFileLists(job).map(({name, noun}) => formatQuantity(job[name].length, noun)),
    !hasListedCause && job.input_warning,
  ].filter(Boolean);
}

function renderAlerts(job, nowMs) {
  const alerts = [];
  const addAlert = (key, tone, ...lines) => alerts.push(setKey(createElement('p', `alert ${tone}`,
    ...lines.filter(Boolean).flatMap((line, index) => index === 0 ? [line] : [new Text('\n'), line])), key));
  if (job.error) {
    const {path, worker} = job.error;
    addAlert('error', 'bad', formatError(job.error), path && `Path: ${path}`, worker && `Worker: ${worker}`);
  }
  if (job.blocked_reason) addAlert('blocked', 'warning', `Blocked: ${job.blocked_reason}`);
  const deadlineProblem = getDeadlineProblem(job, nowMs);
  if (deadlineProblem) {
    addAlert('deadline', 'warning',
      `The deadline, ${formatTime(job.deadline)} UTC, ${deadlineProblem === 'missed' ? 'was' : 'is'} ${deadlineProblem}.`);
  }
  if (job.input_warning) addAlert('input', 'warning', `Input: ${job.input_warning}`);
  for (const {name, noun, meaning} of findFileLists(job)) {
    const hiddenCount = job[name].length - MAX_LISTED_FILE_COUNT;
    addAlert(name, 'warning', `${formatQuantity(job[name].length, noun)}, ${meaning}:`,
      ...job[name].slice(0, MAX_LISTED_FILE_COUNT).map(formatFile),
      hiddenCount > 0 && `and ${formatCount(hiddenCount)} more, which "rangesort status --json" lists`);
  }
  if (job.next_steps.length > 0) {
    addAlert('next steps', 'advice', ...job.next_steps.map((step) => `Next step: ${step}.`));
  }
  renderContent('job-alerts', ...alerts);
}

// Links to the job that replaced `job`, to those that sort its late files, and to the current one.
function renderJobLinks(job, jobs, currentJob) {
  const laterJobs = jobs.slice(jobs.indexOf(job) + 1);
  const successor = job.state !== 'succeeded' && laterJobs.find(({output}) => output === job.output);
  const createNote = (text, other) => createElement('span', '', text, createJobLink(other), ` (${other.state})`);
  renderOptionalContent('job-links', ...[
    successor && createNote('Replaced by job ', successor),
    ...laterJobs.filter(({output}) => output.startsWith(`${job.output}-late-`))
      .map((other) => createNote('Late files: job ', other)),
    job !== currentJob && Object.assign(createElement('a', '', 'Show the current job'), {href: '#'}),
  ].filter(Boolean));
}

function describeDeadline(job, nowMs) {
  // The command that finishes a prepared job sets its deadline.
  if (!job.deadline || job.state === 'prepared') return ['none', ''];
  const secondsAfter = (timeMs) => (Date.parse(job.deadline) - timeMs) / 1000;
  const caption = `${formatTime(job.deadline)} UTC`;
  if (job.estimated_finish_time) {
    const marginSeconds = secondsAfter(Date.parse(job.estimated_finish_time));
    return [`${formatDuration(Math.abs(marginSeconds))} ${marginSeconds < 0 ? 'late' : 'early'}`, caption];
  }
  if (!isUnfinished(job) && !isResumable(job)) return ['not met', caption];
  return [getDeadlineProblem(job, nowMs) ?? `in ${formatDuration(Math.max(secondsAfter(nowMs), 0))}`, caption];
}

function describeFinish(job, nowMs) {
  if (!job.estimated_finish_time) return [isUnfinished(job) ? 'no estimate' : 'none', ''];
  const [date, time] = formatTime(job.estimated_finish_time).split(' ');
  const remainingSeconds = Math.max(Date.parse(job.estimated_finish_time) - nowMs, 0) / 1000;
  return [`${time} UTC`, isUnfinished(job) ? `${formatDuration(remainingSeconds)} left` : date];
}

function describeSpeed(job) {
  if (job.bytes_per_second !== null) return `${formatBytes(job.bytes_per_second)}/s now`;
  const activeSeconds = Object.values(job.phase_seconds).reduce((sum, seconds) => sum + seconds, 0);
  return job.state === 'succeeded' && activeSeconds > 0 ?
    `${formatBytes(job.input_bytes / activeSeconds)}/s while running` : '';
}

// Returns a size and what it measures.
function describeInput(job) {
  const storedSize = formatBytes(job.stored_input_bytes ?? 0);
  if (job.is_size_estimated && job.input_bytes < job.stored_input_bytes) {
    return [storedSize, 'stored, uncompressed size unknown'];
  }
  const isStoredAsIs = [null, job.input_bytes].includes(job.stored_input_bytes);
  return [`${job.is_size_estimated ? 'about ' : ''}${formatBytes(job.input_bytes)}`,
    isStoredAsIs ? 'uncompressed' : `uncompressed, ${storedSize} stored`];
}

function renderFigures(job, nowMs) {
  const describeTasks = ({completed, total, attempts, reruns}) => [
    `${formatCount(completed)} / ${formatCount(total)}`,
    `${formatQuantity(attempts, 'attempt')}, ${formatQuantity(reruns, 'rerun')}`];
  const figures = [
    ['Progress', formatProgress(job), `phase ${job.phase}`],
    ['Elapsed', formatDuration(job.elapsed_seconds), describeSpeed(job)],
    ['Finish', ...describeFinish(job, nowMs)],
    ['Deadline', ...describeDeadline(job, nowMs)],
    ['Input', ...describeInput(job)],
    ['Output', job.stored_output_bytes === null ? 'unknown' : formatBytes(job.stored_output_bytes),
      job.state === 'succeeded' ? 'stored' : 'stored, not published'],
    ['Maps', ...describeTasks(job.maps)],
    ['Reduces', ...describeTasks(job.reduces)],
    ['Workers lost', formatCount(job.workers.lost), `${formatBytes(job.reexecuted_bytes)} re-executed` +
      (job.coordinator_restarts > 0 ? `, ${formatQuantity(job.coordinator_restarts, 'coordinator restart')}` : '')],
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
  renderContent('job-date', `submitted ${formatTime(job.submit_time)} UTC`);
  getElement('job-progress').className = job.state;
  getElement('job-progress').style.width = `${100 * job.progress}%`;
  renderAlerts(job, nowMs);
  renderFigures(job, nowMs);
  renderShares('phases', PHASES.map((phase) => [phase, job.phase_seconds[phase] ?? 0]));
  renderShares('activities', Object.entries(job.activity_seconds).sort((a, b) => b[1] - a[1]));
}
