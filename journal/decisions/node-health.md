# Node health

## Problem

Operating release 0.1.0 from its manual gave wrong answers. `status` did not change with every mixer stopped or after a fork
alarm, and blamed connections for a board whose replicas could not vote. `preflight` passed nodes that could not start. No
critical alert fired for a board that never started. Each tool had its own idea of health, and read missing evidence as good.

## Decision

A node serves the result of its own `/readyz` check to its peers. Replicas probe every node, and mixers the replicas, every 3 s
over one HTTP/2 connection each. The status document, `status`, the metrics and `preflight` use that one probe. A node starts as
unreachable, and counts towards a margin only while it reports that it is ready. The probes' cost was not measured.

These options were weighed by reading, not built:

| Option | Why not |
| --- | --- |
| Treat a mixer's log requests as a sign of life | A mixer reads from only some replicas, and keeps reading after an alarm |
| Reuse the checkpoint comparison | It asks one peer every 30 s: 23 minutes a round with 47 trustees |
| Heartbeat entries in the log | They stop exactly when the board does, and every auditor would have to read them |

A report is only a claim. A Byzantine node can say that it is ready and then do nothing, or claim an alarm. So every alarm is
shown with its author, and its text is limited to an identifier.

## Smaller decisions

- **A mixer stays up after a fork.** Exiting hid the alarm from Prometheus and took away the checkpoint by which its peers detect
  the same fork. After other alarms it still exits, because a restart can help.
- **Clocks are compared with the replicas' median.** The board's time is the leader's clock, so a fast leader made every other
  node look slow. Without a quorum of samples there is no reference and no metric.
- **A renewed certificate may not add a defect.** Refusing every defective one would stop renewals by a private issuer that the
  machine does not trust. Refusing to start would cost the board a vote for a fault that affects only one public listener.
- **A host name that resolves to loopback is refused** if any peer is remote. Binding every interface instead would expose
  listeners that the operator did not ask for. A literal loopback address only warns, because it may end a tunnel.
- **Errors quote a value only under a known key.** The leak was reported for one option. Giving ten kinds of secret content to 19
  command lines showed it wherever a JSON or TOML parser's message was passed on.

## What the runbook's test found

Its first run failed before it reached the runbook: `postpone propose` reported "Pool closed" against healthy replicas, because
Vert.x closes an HTTP client that is garbage collected.
