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
