// The lists of workers, events and jobs.
'use strict';

// Bounds the time of a refresh. The filter and the command line reach the other rows.
const MAX_TABLE_ROW_COUNT = 200;
// The API's worker states and "degraded", which is "alive" with a problem. The worst comes first.
const WORKER_HEALTH_ORDER = ['lost', 'suspect', 'degraded', 'draining', 'alive', 'drained'];
// Each worker causes one after a coordinator restart, which would bury the events before it.
const ROUTINE_EVENT_TYPE = 'runs_adopted';

function createBadge(state) {
  return createElement('span', `badge ${state}`, state);
}

function createJobLink(job) {
  return Object.assign(createElement('a', '', job.job_id), {href: `#${job.job_id}`});
}

// A value that needs no heading.
function makeColumn(heading, getContent) {
  return {heading, getContent};
}

// A value that a narrow screen shows after its heading.
function makeFigureColumn(heading, getContent) {
  return {heading, getContent, className: 'figure'};
}

// A figure from a worker's messages. A worker that never connected to this coordinator has none.
function makeReportedColumn(heading, getContent) {
  return makeFigureColumn(heading, (worker) => worker.memory_bytes > 0 ? getContent(worker) : '');
}

// A value of any length, which wraps.
function makeTextColumn(heading, getContent) {
  return {heading, getContent, className: 'text'};
}

function getHealth(worker) {
  return worker.state === 'alive' && worker.problem ? 'degraded' : worker.state;
}

const WORKER_COLUMNS = [
  makeColumn('Worker', (worker) => `${worker.worker_id} ${worker.name ?? ''}`.trim()),
  makeColumn('State', (worker) => createBadge(getHealth(worker))),
  makeColumn('Address', (worker) => worker.address),
  makeFigureColumn('Version', (worker) => worker.version),
  makeFigureColumn('Tasks', (worker) => formatCount(worker.running_task_count)),
  makeFigureColumn('Runs', (worker) => formatCount(worker.run_count)),
  makeReportedColumn('Scratch used', (worker) => formatBytes(worker.scratch_used_bytes)),
  makeReportedColumn('Scratch free', (worker) => formatBytes(worker.scratch_free_bytes)),
  makeReportedColumn('Peak RSS', (worker) => formatBytes(worker.peak_rss_bytes)),
  makeFigureColumn('Heartbeat', (worker) => `${formatDuration(worker.heartbeat_age_seconds)} ago`),
  makeTextColumn('Problem', (worker) => worker.problem),
];

const EVENT_COLUMNS = [
  makeColumn('Time (UTC)', (event) => formatTime(event.time)),
  makeColumn('Type', (event) => event.type),
  makeTextColumn('Message', (event) => event.message),
];

const JOB_COLUMNS = [
  makeColumn('Job', createJobLink),
  makeColumn('State', (job) => createBadge(job.state)),
  makeFigureColumn('Submitted (UTC)', (job) => formatTime(job.submit_time)),
  makeFigureColumn('Elapsed', (job) => formatDuration(job.elapsed_seconds)),
  makeFigureColumn('Input', (job) => {
    const [size, caption] = describeInput(job);
    return `${size} ${caption.split(',')[0]}`;
  }),
  makeFigureColumn('Progress', formatProgress),
  makeTextColumn('Output', (job) => job.output),
];

function renderWorkers(workers, totalCount) {
  const getRank = (worker) => WORKER_HEALTH_ORDER.indexOf(getHealth(worker));
  const sorted = [...workers].sort((a, b) => getRank(a) - getRank(b) || a.worker_id.localeCompare(b.worker_id));
  const counts = WORKER_HEALTH_ORDER
    .map((health) => [health, workers.filter((worker) => getHealth(worker) === health).length])
    .filter(([, count]) => count > 0).map(([health, count]) => `${formatCount(count)} ${health}`);
  if (workers.length > MAX_TABLE_ROW_COUNT) counts.push(`the table shows the first ${MAX_TABLE_ROW_COUNT}`);
  renderContent('worker-caption',
    counts.join(', ') || (totalCount === 0 ? 'none' : `the filter matches 0 of ${formatCount(totalCount)}`));
  renderContent('worker-grid', ...sorted.map((worker) => setKey(
    Object.assign(createElement('i', getHealth(worker)), {title: `${worker.worker_id} ${worker.address}`}),
    worker.worker_id)));
  renderTable('workers', WORKER_COLUMNS, sorted.slice(0, MAX_TABLE_ROW_COUNT), (worker) => worker.worker_id);
}

// Renders the last of `entries`, the newest first, and returns a caption with their count.
function renderHistory(tableId, columns, entries, getRowKey, selectedEntry) {
  renderTable(tableId, columns, entries.slice(-MAX_TABLE_ROW_COUNT).reverse(), getRowKey, selectedEntry);
  const count = formatCount(entries.length);
  return entries.length > MAX_TABLE_ROW_COUNT ? `the newest ${MAX_TABLE_ROW_COUNT} of ${count}` : `${count}, newest first`;
}

function renderEvents(events) {
  const filter = getElement('event-filter').value.trim().toLowerCase();
  const matches = events.filter(({type, message}) =>
    filter ? `${type} ${message}`.toLowerCase().includes(filter) : type !== ROUTINE_EVENT_TYPE);
  const hiddenCount = formatCount(events.length - matches.length);
  const note = filter ? `the filter hides ${hiddenCount}` : `filter by ${ROUTINE_EVENT_TYPE} for ${hiddenCount} more`;
  renderContent('event-caption',
    renderHistory('events', EVENT_COLUMNS, matches, (event) => `${event.time} ${event.message}`),
    matches.length < events.length ? `; ${note}` : '');
}

function renderJobs(jobs, selectedJob, nowMs) {
  const problemColumn = makeTextColumn('Problem', (job) => {
    const text = summarizeProblems(job, nowMs).join('; ');
    return text && createElement('span', job.error ? 'bad' : 'warning', text);
  });
  renderContent('job-caption',
    renderHistory('jobs', [...JOB_COLUMNS, problemColumn], jobs, (job) => job.job_id, selectedJob));
}
