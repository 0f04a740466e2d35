import { Field } from "../components/form";
import { Heading } from "../components/layout";
import { parseElectionId, parseReplicaUrls } from "../location";
import { Problem } from "../problem";
import { getText } from "../text";
import { TaskForm } from "./task-form";

async function openElection(data: FormData): Promise<void> {
  const electionId = parseElectionId(String(data.get("election")));
  if (!electionId) throw new Problem("setup.idError", "election");
  const replicaUrls = parseReplicaUrls(String(data.get("replicas")).match(/[^\s,;]+/g) ?? []);
  if (!replicaUrls) throw new Problem("setup.replicasError", "replicas");
  location.hash = String(
    new URLSearchParams([["election", electionId], ...replicaUrls.map((url) => ["replica", url])]),
  );
}

/** The first screen of a local copy, or of a host without election.json. */
export function SetupScreen({ parameters }: { parameters: URLSearchParams }) {
  return (
    <>
      <Heading>{getText("setup.title")}</Heading>
      <p>{getText("setup.introduction")}</p>
      <TaskForm submitLabel="continue" onSubmit={openElection}>
        <Field
          name="election"
          label={getText("electionId")}
          defaultValue={parameters.get("election") ?? ""}
        />
        <Field
          name="replicas"
          label={getText("setup.replicas")}
          hint={getText("setup.replicasHint")}
          inputMode="url"
        />
      </TaskForm>
    </>
  );
}
