import { useState } from "preact/hooks";
import type { StatusView } from "../../client/status-watcher";
import { VOTER_CODE } from "../../protocol/credential";
import { Field, Form } from "../components/form";
import { Heading, Notice } from "../components/layout";
import { getText } from "../text";
import type { ExitNotice } from "../voter/state";
import { PollingTimes } from "./polling-times";
import type { ScreenProperties } from "./screen";
import { VoteSteps } from "./vote-steps";

export function SignInScreen({
  board,
  step,
  notice,
  view,
  dispatchEvent,
}: ScreenProperties<"codes"> & { notice?: ExitNotice; view?: StatusView }) {
  const [missingIndex] = useState(step.codes.indexOf(""));
  return (
    <>
      <VoteSteps current="codes" />
      <Heading>{getText("signIn.title")}</Heading>
      {notice && (
        <Notice tone="warning">
          {getText(`exit.${notice.cause}`)} {notice.ballot && getText(`exit.${notice.ballot}`)}
        </Notice>
      )}
      <p>{getText("signIn.introduction")}</p>
      {missingIndex >= 0 && (
        <Notice tone="info">{getText("signIn.nextLetter", { number: missingIndex + 1 })}</Notice>
      )}
      <PollingTimes election={board.election} view={view} />
      <Form
        submitLabel="continue"
        replicas={board.replicas}
        isRunning={step.isSubmitted}
        problem={step.problem}
        onSubmit={() => dispatchEvent({ type: "submit" })}
      >
        <Field
          name="voter"
          label={getText("voterNumber")}
          inputMode="numeric"
          value={step.voterNumber}
          onInput={(event) =>
            dispatchEvent({ type: "editVoterNumber", text: event.currentTarget.value })
          }
        />
        {board.election.manifest.registrars.map((_, index) => (
          <Field
            key={index}
            name={`code-${index}`}
            label={getText("code", { number: index + 1 })}
            hint={getText("code.hint", {
              count: VOTER_CODE.payloadLength + VOTER_CODE.checksumLength,
            })}
            value={step.codes[index] ?? ""}
            onInput={(event) =>
              dispatchEvent({ type: "editCode", index, text: event.currentTarget.value })
            }
          />
        ))}
      </Form>
    </>
  );
}
