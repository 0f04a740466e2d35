import { useState } from "preact/hooks";
import { encryptAnswers } from "../../protocol/ballot";
import {
  computeFingerprint,
  getTestCodeFormat,
  type Opening,
  parseOpening,
} from "../../protocol/challenge";
import { VerificationError } from "../../protocol/encoding";
import type { Election } from "../../protocol/manifest";
import { AnswerList } from "../components/answer-list";
import { Field } from "../components/form";
import { CodeValue, Heading, Notice } from "../components/layout";
import { extractLinkedCode } from "../location";
import { parseInput, Problem, requireValidCode } from "../problem";
import type { SectionProperties } from "../section";
import { getText } from "../text";
import { TaskForm } from "./task-form";
import { FinishButton } from "../vote/final-screens";

/** Only a code with a valid checksum can incriminate the first device. */
function readOpening(election: Election, code: string): Opening {
  try {
    return parseOpening(election, code);
  } catch (error) {
    if (error instanceof VerificationError && error.check === "challenge.election")
      throw new Problem("opening.otherElection", "opening");
    requireValidCode(getTestCodeFormat(election), code, "opening");
    throw new Problem("opening.invalid");
  }
}

/** The second device of the cast-as-intended check. It takes the election key from the board. */
export function OpeningSection({ board, voter, parameters }: SectionProperties) {
  const { election } = board;
  const [result, setResult] = useState<{ answers: number[]; fingerprint: string }>();

  async function openBallot(data: FormData): Promise<void> {
    const code = extractLinkedCode(String(data.get("opening")), "opening");
    const { answers, randomness } = readOpening(election, code);
    const { electionKey } = await board.fetchCredential(0);
    if (!electionKey) throw new Problem("opening.invalid");
    const { ciphertext } = parseInput(
      () => encryptAnswers({ election, electionKey }, answers, randomness),
      new Problem("opening.invalid"),
    );
    setResult({ answers, fingerprint: computeFingerprint(election, ciphertext) });
  }

  if (!result) {
    return (
      <TaskForm submitLabel="continue" replicas={board.replicas} onSubmit={openBallot}>
        <Heading>{getText("opening.title")}</Heading>
        <Field
          name="opening"
          label={getText("challenge.code")}
          defaultValue={parameters.get("opening") ?? ""}
        />
      </TaskForm>
    );
  }
  return (
    <div>
      <Heading>{getText("opening.result")}</Heading>
      <AnswerList questions={election.manifest.questions} answers={result.answers} />
      <CodeValue label="fingerprint" value={result.fingerprint} />
      <Notice tone="warning" title="challenge.notCast">
        {getText("opening.advice")}
      </Notice>
      <FinishButton dispatchEvent={voter.dispatchEvent} />
    </div>
  );
}
