// Connects the API to the parts of the page. The URL fragment selects a job.
'use strict';

// Keeps the page live, even if a large status then takes more of the coordinator's time.
const MAX_STATUS_INTERVAL_MS = 3000;
// The details of a large job are tens of megabytes.
const MAX_DETAILS_INTERVAL_MS = 15000;
const AGE_REFRESH_INTERVAL_MS = 500;

const statusPoller = new Poller(MAX_STATUS_INTERVAL_MS, renderPage);
const detailsPoller = new Poller(MAX_DETAILS_INTERVAL_MS, renderPage);

function getRequestedJobId() {
  return location.hash.slice(1);
}

// A job that was prepared or resumed may end after one that was submitted later.
function findCurrentJob(jobs) {
  const getEndMs = (job) => Date.parse(job.submit_time) + 1000 * (job.elapsed_seconds + job.stopped_seconds);
  return jobs.find((job) => job.state === 'running') ?? jobs.findLast(isUnfinished) ??
    jobs.reduce((last, job) => getEndMs(job) >= getEndMs(last) ? job : last, jobs[0]);
}

// Returns undefined if there is no job, or if the requested one is unknown.
function selectJob(jobs) {
  if (getRequestedJobId()) return jobs.find((job) => job.job_id === getRequestedJobId());
  return findCurrentJob(jobs);
}

function renderDataAge() {
  const reason = statusPoller.getStaleReason();
  getElement('connection-alert').hidden = !reason;
  document.querySelector('main').classList.toggle('stale', Boolean(reason));
  renderContent('stale-reason', reason ?? '');
  renderContent('data-age', statusPoller.value ?
    `This page is out of date by ${formatDuration(statusPoller.getAgeSeconds())}.` : 'This page has no data.');

  const detailsReason = reason ? null : detailsPoller.getStaleReason();
  const detailsState = detailsPoller.value ?
    `out of date by ${formatDuration(detailsPoller.getAgeSeconds())}` : 'not loaded';
  renderOptionalContent('details-alert',
    ...(detailsReason ? [`Tasks, range sizes and events are ${detailsState}. ${detailsReason}`] : []));
}

// Shows the errors of the other failed jobs that can still be resumed.
function renderFailedJobs(jobs, selectedJob) {
  const failedJobs = jobs.filter((job) => job.error && !job.cleaned_up && job !== selectedJob);
  renderAlertList('failed-jobs', failedJobs.reverse().map((job) => setKey(
    createElement('p', 'alert bad', 'Job ', createJobLink(job), ` failed with ${formatError(job.error)}`), job.job_id)),
  (count) => `${formatQuantity(count, 'older job')} failed too: see Jobs.`);
}

function renderCoordinator(status, job) {
  const isLeader = status.role === 'leader';
  const role = isLeader ? `leader, epoch ${status.epoch}` : 'standby: open the page of the leader';
  renderContent('coordinator', `${role} · version ${status.version} · `,
    createElement('span', '', `${formatTime(status.time)} UTC`));
  renderOptionalContent('state-alert', ...(status.state_log_error ?
    [`No job starts or ends until the state log (--state) can be written: ${status.state_log_error}`] : []));
  renderAlertList('refusals', [...status.refusals].reverse().map((refusal) =>
    createElement('p', 'alert bad', `The command for ${refusal.output} was refused: ${refusal.message}`)),
  (count) => `${formatQuantity(count, 'more command')} refused: api/status lists them.`);
  const isJobUnknown = isLeader && !job && getRequestedJobId() !== '';
  renderOptionalContent('selection-alert', ...(isJobUnknown ? [
    `Job ${getRequestedJobId()} is unknown to this coordinator. `,
    Object.assign(createElement('a', '', 'Show the current job.'), {href: '#'})] : []));
  getElement('empty').hidden = !isLeader || status.jobs.length > 0;
}

function renderPage() {
  const status = statusPoller.value && {...statusPoller.value,
    jobs: statusPoller.value.jobs.map((job) => dropResolvedProblems(job, statusPoller.value.datasets))};
  const job = status && selectJob(status.jobs);
  detailsPoller.setPath(job ? `api/jobs/${job.job_id}/details` : null);
  renderDataAge();
  if (!status) return;
  const details = detailsPoller.value;
  const nowMs = Date.parse(status.time);

  const filter = getElement('worker-filter').value.trim();
  const workers = status.workers.filter((worker) => `${worker.worker_id} ${worker.name ?? ''} ${worker.address}`.includes(filter));
  const workerIds = new Set(workers.map((worker) => worker.worker_id));
  const attempts = (details?.timeline ?? [])
    .filter((attempt) => attempt.worker_id.includes(filter) || workerIds.has(attempt.worker_id));

  getElement('job').hidden = !job;
  getElement('timeline-card').hidden = attempts.length === 0;
  getElement('events-card').hidden = !details;
  getElement('jobs-card').hidden = status.jobs.length === 0;
  renderCoordinator(status, job);
  renderFailedJobs(status.jobs, job);
  renderDatasets(status.datasets, status.jobs, nowMs);
  renderWorkers(workers, status.workers.length);
  renderJobs(status.jobs, job, nowMs);
  if (!job) return;
  if (getElement('job-id').textContent !== job.job_id) renderContent('timeline-selection', TIMELINE_HINT);
  renderJob(job, nowMs);
  renderJobLinks(job, status.jobs, findCurrentJob(status.jobs));
  drawRangeSizes(details?.range_size_bytes ?? []);
  renderEvents(details?.events ?? []);
  const unhealthyWorkers = workers.filter(({state}) => state === 'lost' || state === 'suspect');
  if (attempts.length > 0) drawTimeline(attempts, new Set(unhealthyWorkers.map((worker) => worker.worker_id)), nowMs);
}

addEventListener('resize', renderPage);
addEventListener('hashchange', () => {
  scrollTo(0, 0);
  renderPage();
});
addEventListener('click', (event) => {
  if (!event.target.dataset?.section) return;
  event.preventDefault();
  getElement(event.target.dataset.section).scrollIntoView();
});
addEventListener('input', renderPage);
setInterval(renderDataAge, AGE_REFRESH_INTERVAL_MS);
statusPoller.setPath('api/status');
