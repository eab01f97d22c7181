# Monitoring

## Problem

An administrator needs one answer for five sites of up to 200 nodes each, most of all while some of them are down. The
first `status` printed 20 rows of lag, named every affected node on one line, reported one partition five times, and gave
no action. There were no metrics.

## Where metrics are served

| Option | For | Against |
|---|---|---|
| An HTTP port on each node | The Prometheus convention | 1,000 more ports to protect, and 1,000 targets. Lag and shard health are properties of a site, which no node knows alone. HTTP would share the node's event loop. |
| One process that polls the nodes (chosen) | It reuses `status`, so the terminal, page and metrics cannot disagree. Nodes keep only mutual TLS. | It needs the administrator's key, and sees one side of a partition. An alert covers its absence. |

Only the second was built. The nodes' share is two clock reads and two additions per call, and one addition per chunk;
that cost was not measured by itself.

## Decisions

- **The verdict is the worst problem.** It used to be computed apart from the list, so a node that refused file data, or
  an hour of lag over a working link, was `HEALTHY`.
- **What a site's death loses is its smallest lag**, not its largest: one surviving copy is enough. For a site that does
  not answer, the others' merged timestamps give an estimate. It read 34 s about 34 s into a partition.
- **A cut link is attributed to the site that has the most of them**, greedily, so an isolated site is one line.
- **All queries start at once.** The report used to ask which sites are retired before anything else, which added 2 s
  whenever a site was down.
- **The page has no framework and no build step**: three modules that create DOM nodes. Its content security policy
  requires Trusted Types and allows no policy, so a later `innerHTML` fails instead of running a file name.
- **Loopback is not authentication against a browser.** Without a password the `Host` header is checked too.
- **Progress is a log event** with the target `progress`. Libraries need no callback, and the same messages can be logged.

## Measurements

`time pandofs status`, one run each, with the debug build on a busy 32-core machine:

| Cluster | Time |
|---|--:|
| 5 sites of 3 nodes under light load | 0.11 s |
| The same, with one site paused | 4.0 s |
| 5 sites of 40 idle nodes (three runs) | 0.54 to 0.90 s |
| The same, with two nodes killed and one site cut off | 0.36 s |
| 5 sites of 200 nodes, all of them sockets that never answer | 4.1 s |

With 200 nodes, `/metrics` had 4,000 lines and 260 kB. One of the three runs on them reported `DEGRADED` with no fault
injected, just after the start and at a load average above 100; the problem that it named was not recorded.

## Left open

- Listing conflicts takes time and memory in proportion to their number. The monitor pauses 20 times as long as the
  slowest site took; a counter in the namespace would be cheaper.
- The expiry of client certificates is no metric, because no node knows it. `pandofs certificate list` covers it.
