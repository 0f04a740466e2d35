import assert from "node:assert/strict";
import { test } from "node:test";
import { selectStatus, type Status } from "../src/client/status";

function createStatus(phase: Status["phase"], timeMs: number): Status {
  const status: Partial<Status> = {
    phase,
    board_time_ms: timeMs,
    replica: { index: timeMs, availability: "ready", log_size: 0 },
    turnout: { voter_count: 0, history: [] },
    trustees: [],
    cascade: [],
  };
  return status as Status;
}

test("one replica can neither announce a phase nor win with its board time", () => {
  const statuses = [
    createStatus("finished", 99),
    createStatus("voting", 98),
    createStatus("voting", 7),
    createStatus("voting", 8),
  ];
  assert.equal(selectStatus(statuses, 2), statuses[3]);
  assert.equal(selectStatus(statuses.slice(0, 2), 2), undefined);
});
