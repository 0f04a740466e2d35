import { hasClosed, type Status } from "../../client/status";
import type { Election } from "../../protocol/manifest";
import { formatDateTime, getText } from "../text";

/** Explains why the times differ from the letters'. A delayed opening moves the close too. */
export function PostponementNote({ election, status }: { election: Election; status: Status }) {
  const originalTimeMs = Date.parse(election.manifest.closing_time);
  if (hasClosed(status) || status.close_time_ms <= originalTimeMs) return null;
  return <p>{getText("signIn.postponed", { closing: formatDateTime(originalTimeMs) })}</p>;
}
