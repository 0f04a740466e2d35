import type { Board } from "../../client/board";
import { hex } from "../../protocol/encoding";
import { Card, CopyButton } from "../components/layout";
import { getText } from "../text";

/** The command names every replica, because one intact source suffices. */
export function AuditCard({ board: { election, replicas } }: { board: Board }) {
  const command = `mixvote audit ${replicas.urls.join(" ")} --election-id ${hex.encode(election.id)}`;
  return (
    <Card title="audit.title">
      <p>{getText("audit.text")}</p>
      <ol>
        <li>{getText("audit.program")}</li>
        <li>{getText("audit.record")}</li>
        <li>{getText("audit.success")}</li>
      </ol>
      <pre>{command}</pre>
      <CopyButton label="audit.copy" text={command} />
    </Card>
  );
}
