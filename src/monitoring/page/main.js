// Polls the status API and renders it. The URL fragment selects a job.
'use strict';

const MIN_POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;
const MAX_TABLE_ROW_COUNT = 200;
const PHASES = ['plan', 'sample', 'map', 'reduce', 'commit'];
const WORKER_STATES = ['lost', 'suspect', 'draining', 'alive', 'drained'];

let latest = null;  // The last {status, job, details} received.

async function fetchJson(path) {
  // fetch() rejects a URL with credentials, which the page's own URL may have.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
  if (!response.ok) throw new Error(`${path} returned HTTP ${response.status}`);
  return response.json();
}

function selectJob(jobs) {
  return jobs.find((job) => `#${job.job_id}` === location.hash) ??
    jobs.find((job) => job.state === 'running') ?? jobs.at(-1);
}

function createBadge(state) {
  return createElement('span', `badge ${state}`, state);
}

function renderAlerts(job) {
  const alerts = [];
  const addAlert = (tone, text) => alerts.push(createElement('p', `alert ${tone}`, text));
  if (job.error) {
    const {code, message, path, worker, retryable} = job.error;
    addAlert('bad', [`${code}: ${message}`, path && `Path: ${path}`, worker && `Worker: ${worker}`,
      retryable && job.phase !== 'done' && 'Fix the cause and submit the same job again to resume it.']
      .filter(Boolean).join('\n'));
  }
  if (job.blocked_reason) addAlert('warning', `Blocked: ${job.blocked_reason}`);
  if (job.deadline_at_risk) {
    const verdict = job.state === 'succeeded' ? 'was missed' : 'is at risk';
    addAlert('warning', `The deadline, ${formatTime(job.deadline)} UTC, ${verdict}.`);
  }
  if (job.input_warning) addAlert('warning', `Input: ${job.input_warning}`);
  if (job.late_files.length > 0) {
    addAlert('warning', [`Late input files, not in this output: ${formatCount(job.late_files.length)}`,
      ...job.late_files.slice(0, 10)].join('\n'));
  }
  getElement('job-alerts').replaceChildren(...alerts);
}

function describeDeadline(job) {
  if (!job.deadline) return ['none', ''];
  const marginSeconds = (Date.parse(job.deadline) - Date.parse(job.estimated_finish_time)) / 1000;
  const caption = `${formatTime(job.deadline)} UTC`;
  if (Number.isNaN(marginSeconds)) return ['no estimate', caption];
  return [`${formatDuration(Math.abs(marginSeconds))} ${marginSeconds < 0 ? 'late' : 'early'}`, caption];
}

function renderFigures(job, nowMs) {
  const describeTasks = ({completed, total, attempts, reruns}) => [
    `${formatCount(completed)} / ${formatCount(total)}`,
    `${formatQuantity(attempts, 'attempt')}, ${formatQuantity(reruns, 'rerun')}`];
  const remainingSeconds = Math.max(Date.parse(job.estimated_finish_time) - nowMs, 0) / 1000;
  const hasEstimate = job.state === 'running' && job.estimated_finish_time;
  const bytesPerSecond = job.input_bytes * job.progress / Math.max(job.elapsed_seconds, 0.001);
  const figures = [
    ['Progress', `${Math.floor(100 * job.progress)}%`, `phase ${job.phase}`],
    ['Elapsed', formatDuration(job.elapsed_seconds), hasEstimate ? `${formatDuration(remainingSeconds)} left` : ''],
    ['Deadline', ...describeDeadline(job)],
    ['Input', formatBytes(job.input_bytes), `${formatBytes(bytesPerSecond)}/s`],
    ['Maps', ...describeTasks(job.maps)],
    ['Reduces', ...describeTasks(job.reduces)],
    ['Workers lost', formatCount(job.workers.lost), `${formatBytes(job.reexecuted_bytes)} re-executed`],
    ['Bottleneck', job.bottleneck ?? 'unknown', `${formatBytes(job.shuffle_bytes)} shuffled`],
  ];
  getElement('job-figures').replaceChildren(...figures.map(([name, value, caption]) =>
    createElement('div', '', createElement('dt', '', name),
      createElement('dd', '', value, createElement('small', '', caption)))));
}

// Renders [name, seconds] pairs as bars.
function renderShares(id, entries) {
  const totalSeconds = entries.reduce((sum, [, seconds]) => sum + seconds, 0);
  getElement(id).replaceChildren(...entries.flatMap(([name, seconds]) => {
    const fill = createElement('div', '');
    fill.style.width = `${100 * seconds / (totalSeconds || 1)}%`;
    return [createElement('span', '', name), createElement('div', 'bar', fill),
      createElement('span', '', formatDuration(seconds))];
  }));
}

function renderJob(job, details, nowMs) {
  getElement('job-state').replaceChildren(job.state);
  getElement('job-state').className = `badge ${job.state}`;
  getElement('job-output').textContent = job.output;
  getElement('job-id').textContent = job.job_id;
  getElement('job-progress').className = job.state;
  getElement('job-progress').style.width = `${100 * job.progress}%`;
  renderAlerts(job);
  renderFigures(job, nowMs);
  renderShares('phases', PHASES.map((phase) => [phase, job.phase_seconds[phase] ?? 0]));
  renderShares('activities', Object.entries(job.activity_seconds).sort((a, b) => b[1] - a[1]));
  drawRangeSizes(details.range_size_bytes);
  renderTable('events', ['Time (UTC)', 'Type', 'Message'],
    details.events.slice(-MAX_TABLE_ROW_COUNT).reverse()
      .map((event) => [formatTime(event.time), event.type, event.message]));
}

function getHealth(worker) {
  return worker.state === 'alive' && worker.problem ? 'suspect' : worker.state;
}

function renderWorkers(workers) {
  const getRank = (worker) => WORKER_STATES.indexOf(getHealth(worker));
  const sorted = [...workers].sort((a, b) => getRank(a) - getRank(b) || a.worker_id.localeCompare(b.worker_id));
  const counts = WORKER_STATES
    .map((state) => [state, workers.filter((worker) => worker.state === state).length])
    .filter(([, count]) => count > 0).map(([state, count]) => `${formatCount(count)} ${state}`);
  if (workers.length > MAX_TABLE_ROW_COUNT) counts.push(`the table shows the first ${MAX_TABLE_ROW_COUNT}`);
  getElement('worker-caption').textContent = counts.join(', ') || 'none';
  getElement('worker-grid').replaceChildren(...sorted.map((worker) =>
    Object.assign(createElement('i', getHealth(worker)), {title: `${worker.worker_id} ${worker.address}`})));
  renderTable('workers',
    ['Worker', 'State', 'Address', 'Tasks', 'Runs', 'Scratch used', 'Scratch free', 'Peak RSS', 'Heartbeat', 'Problem'],
    sorted.slice(0, MAX_TABLE_ROW_COUNT).map((worker) => [
      worker.worker_id, createBadge(worker.state), worker.address, worker.running_task_count, worker.run_count,
      formatBytes(worker.scratch_used_bytes), formatBytes(worker.scratch_free_bytes),
      formatBytes(worker.peak_rss_bytes), `${formatDuration(worker.heartbeat_age_seconds)} ago`,
      worker.problem ?? '']));
}

function renderJobs(jobs) {
  renderTable('jobs', ['Job', 'State', 'Submitted (UTC)', 'Elapsed', 'Input', 'Progress', 'Output'],
    jobs.slice(-MAX_TABLE_ROW_COUNT).reverse().map((job) => [
      Object.assign(createElement('a', '', job.job_id), {href: `#${job.job_id}`}), createBadge(job.state),
      formatTime(job.submit_time), formatDuration(job.elapsed_seconds), formatBytes(job.input_bytes),
      `${Math.floor(100 * job.progress)}%`, job.output]));
}

function renderPage() {
  if (!latest) return;
  const {status, job, details} = latest;
  const nowMs = Date.parse(status.time);
  const role = status.role === 'leader' ? `leader, epoch ${status.epoch}` : 'standby: open the page of the leader';
  getElement('coordinator').textContent = `${role} · version ${status.version} · ${formatTime(status.time)} UTC`;
  getElement('state-alert').hidden = !status.state_log_error;
  getElement('state-alert').textContent =
    `No job starts or ends until the state log (--state) can be written: ${status.state_log_error}`;

  const filter = getElement('worker-filter').value.trim();
  const workers = status.workers.filter((worker) => `${worker.worker_id} ${worker.address}`.includes(filter));
  const workerIds = new Set(workers.map((worker) => worker.worker_id));
  const attempts = (details?.timeline ?? [])
    .filter((attempt) => attempt.worker_id.includes(filter) || workerIds.has(attempt.worker_id));

  getElement('empty').hidden = Boolean(job) || status.role !== 'leader';
  for (const id of ['job', 'events-card', 'jobs-card']) getElement(id).hidden = !job;
  getElement('timeline-card').hidden = attempts.length === 0;
  renderWorkers(workers);
  if (!job) return;
  renderJob(job, details, nowMs);
  renderJobs(status.jobs);
  const unhealthyWorkers = workers.filter(({state}) => state === 'lost' || state === 'suspect');
  if (attempts.length > 0) drawTimeline(attempts, new Set(unhealthyWorkers.map((worker) => worker.worker_id)), nowMs);
}

async function refreshPage() {
  const alert = getElement('connection-alert');
  try {
    const status = await fetchJson('api/status');
    const job = selectJob(status.jobs);
    latest = {status, job, details: job && await fetchJson(`api/jobs/${job.job_id}/details`)};
    alert.hidden = true;
  } catch (error) {
    alert.textContent = `The coordinator does not answer, so this page is out of date: ${error.message}`;
    alert.hidden = false;
  }
  renderPage();
}

// A large job takes longer to fetch and is polled less often, which bounds the coordinator's load.
async function pollStatus() {
  const startMs = performance.now();
  if (!document.hidden || !latest) await refreshPage();
  const intervalMs = Math.min(10 * (performance.now() - startMs), REQUEST_TIMEOUT_MS);
  setTimeout(pollStatus, Math.max(intervalMs, MIN_POLL_INTERVAL_MS));
}

addEventListener('resize', renderPage);
addEventListener('hashchange', () => {
  scrollTo(0, 0);
  refreshPage();
});
getElement('worker-filter').addEventListener('input', renderPage);
pollStatus();
