# Status page refresh

## Problem

Used in a browser during faults, the page of 1.0 misled. With the coordinator down, its warning was above the visible area of a scrolled page. With the coordinator paused there was no warning for 15 s, the request timeout. One slow response delayed the next poll by ten times its duration, up to 15 s, also without a warning. Every refresh replaced all rows, which ended selections and dropped a click whose press and release spanned it.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| When is data stale? | A timer, independent of requests, compares the data's age with the poll interval plus 2.5 s. | A shorter request timeout: a large timeline on a slow link would never load. |
| One poll loop or two? | The status (at most 3 s apart) and the selected job's details (at most 15 s) are polled separately, each with its own age. | One loop: a large job's timeline sets the interval, so the page is either 15 s old without a warning or warns all the time. |
| What sets the interval? | Ten times the shortest of the last three requests. | The last request, as in 1.0. |
| How are rows updated? | A keyed update of the existing nodes, about 50 lines. The node with the focus or the selection is never moved: the others move around it. | Replacing a table only when its content changed: heartbeat ages change at every refresh. Pausing updates during a selection: that is stale data again. A DOM library: the build has no JavaScript dependencies, and this is the only use. |
| Narrow screens | Up to 1,100 px, each row becomes a paragraph with its message on lines of its own. | Horizontal scrolling with a minimum column width: the problem, which matters most, is then off screen. |

## A wrong guess

Showing a distinct message for HTTP 401 looked like a change to the script alone. In Chromium the test still timed out: the browser answers a `Basic` challenge to `fetch()` with its own dialog and holds the response, so the script sees no status. The server now sends a `Bearer` challenge when a request has both `X-Requested-With` and a wrong token. A request without any token still gets `Basic`, so that a browser that does not send its stored password in advance can answer.

## What the page lists

As of release 2.0; from `docs/monitoring.md`.

Open `http://127.0.0.1:7480`, with any user name and the token as the password. The page shows the running job, or else the last queued one, or else the one that ended last. `/#JOB_ID` shows another. The page turns grey when its data is out of date.

| Section | What to look for |
|---|---|
| Datasets | Each incomplete partition with its reason, and an overdue next one |
| Refusals | The last three commands that the coordinator refused, and the count of the others. Each stays for 24 hours, or until its output's command is accepted. Preparations are left out. |
| Job | Each problem has a next step. The speed is that of the last 5 s. The finish time assumes that a stall ends now. |
| Partitions | For each dataset, the age of its version, the 62 newest partitions and up to 62 older incomplete ones, with what each lacks. A job lists no file that has since been repaired. |
| Range sizes | No bar should exceed 1.1 times the mean, given at least 10,000 records per range. |
| Tasks by worker | Red attempts failed, orange ones are reruns, and purple ones are backups. |
| Workers | Unhealthy workers come first. A `degraded` one gets fewer tasks or none. A lost one stays listed for 24 hours. |
| Events | The newest 200 that match the filter. After 2,000 events, a job records only those of type `job_*`. |
| Jobs | The newest 200, each with its problems |

The `dataset_` metrics have the label `dataset`. They cover the last 100 datasets that have had a submission, whichever cluster wrote its newest version, and lag by one scrape. One whose log is unreadable is dropped a week after its last job.
