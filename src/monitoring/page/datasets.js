// The partitions of the datasets that the cluster has written.
'use strict';

// As in the rule RangesortPartitionOverdue of deploy/alerts.yml.
const OVERDUE_MARGIN_SECONDS = 2 * 3600;

const PARTITION_COLUMNS = [
  makeColumn('Partition', (partition) => partition.name),
  makeColumn('State', (partition) => createBadge(partition.state)),
  makeFigureColumn('Records', (partition) => formatCount(partition.record_count)),
  makeFigureColumn('Pending files', (partition) => formatCount(partition.pending_file_count)),
  makeTextColumn('Problem', (partition) => !hasProblem(partition) ? '' : createElement('div', '',
    ...partition.problems.map((problem) => createElement('div', '', problem)),
    ...partition.causes.map((cause) => createElement('div', 'muted', cause)))),
];

function hasProblem({state, problems}) {
  return state !== 'sorting' && problems.length > 0;
}

// Returns the path of the job's partition below the dataset's root, or null.
function findPartitionName(dataset, job) {
  if (!job.output.startsWith(`${dataset.url}/`)) return null;
  return job.output.slice(dataset.url.length + 1).replace(/-(late|revision)-\d+$/, '');
}

// A job's lists of files end at its commit. The log knows whether its partition still lacks any.
function dropResolvedProblems(job, datasets) {
  const isResolved = job.state === 'succeeded' && datasets.some((dataset) => !dataset.error &&
    dataset.partitions.some((partition) => partition.name === findPartitionName(dataset, job) && !hasProblem(partition)));
  if (!isResolved) return job;
  return {...job, ...Object.fromEntries(FILE_LISTS.map(({name}) => [name, []])), input_warning: null,
    next_steps: job.deadline_at_risk ? job.next_steps : []};
}

// A preparation leaves nothing in the log.
function listPartitions(dataset, jobs) {
  const partitionsByName = new Map(dataset.partitions.map((partition) => [partition.name, partition]));
  const loggedNames = new Set(partitionsByName.keys());
  const oldestName = dataset.partition_count > loggedNames.size ? dataset.partitions[0].name : '';
  for (const job of jobs.filter(({state}) => state !== 'succeeded')) {
    const name = findPartitionName(dataset, job);
    if (name === null || name < oldestName || loggedNames.has(name)) continue;
    const problems = isUnfinished(job) || job.state === 'prepared' ? [] :
      ['no output: its preparation has failed, has expired or was cancelled; run `dataset sync`'];
    partitionsByName.set(name, {name, state: problems.length > 0 ? 'incomplete' : job.state,
      record_count: 0, pending_file_count: 0, problems, causes: []});
  }
  return [...partitionsByName.values()].sort((a, b) => a.name < b.name ? -1 : 1);
}

function getAgeSeconds(time, nowMs) {
  return Math.max(nowMs - Date.parse(time), 0) / 1000;
}

function createDatasetAlerts(dataset, nowMs) {
  if (dataset.error) return [createElement('p', 'alert bad', `${dataset.url} cannot be read: ${dataset.error}`)];
  const alerts = [];
  const ageSeconds = getAgeSeconds(dataset.last_partition_time, nowMs);
  if (ageSeconds > dataset.expected_interval_seconds + OVERDUE_MARGIN_SECONDS) {
    alerts.push(createElement('p', 'alert bad',
      `The next partition is overdue: the last was sorted ${formatDuration(ageSeconds)} ago. Check the sync of ${dataset.url}.`));
  }
  const incomplete = dataset.partitions.filter(hasProblem).reverse();
  if (incomplete.length > 0) {
    const describe = ({name, problems}) => `${name} (${problems.map((problem) => problem.split(':')[0]).join(', ')})`;
    alerts.push(createElement('p', 'alert warning',
      `${formatQuantity(dataset.incomplete_partition_count, 'incomplete partition')}: `,
      `${incomplete.map(describe).join(', ')}. `, createSectionLink('partitions', `See ${dataset.url}.`)));
  }
  return alerts;
}

function createPartitionTable(dataset, jobs, nowMs) {
  const hiddenCount = dataset.partition_count - dataset.partitions.length;
  const caption = [
    dataset.version_time &&
      `version ${dataset.version}, ${formatDuration(getAgeSeconds(dataset.version_time, nowMs))} old`,
    `${formatQuantity(dataset.partition_count, 'partition')}, newest first`,
    hiddenCount > 0 && `"rangesort dataset status" lists ${formatCount(hiddenCount)} more`];
  const rows = createRows(PARTITION_COLUMNS, listPartitions(dataset, jobs).reverse(), ({name}) => name);
  return setKey(createElement('section', 'card',
    createElement('div', 'heading', createElement('h2', '', dataset.url),
      createElement('span', 'muted', caption.filter(Boolean).join('; '))),
    createElement('div', 'scroll', createElement('table', '', ...rows))), dataset.url);
}

function renderDatasets(datasets, jobs, nowMs) {
  renderAlertList('dataset-alerts', datasets.flatMap((dataset) => createDatasetAlerts(dataset, nowMs)),
    (count) => `The datasets below have ${formatQuantity(count, 'more problem')}.`);
  renderContent('partitions', ...datasets.map((dataset) => createPartitionTable(dataset, jobs, nowMs)));
}
