import type { ComponentChildren } from "preact";
import { computeFingerprint, formatOpening } from "../../protocol/challenge";
import { AnswerList } from "../components/answer-list";
import { ActionButton, CodeValue, Heading, Notice } from "../components/layout";
import { QrCode } from "../components/qr-code";
import { isLocalCopy } from "../location";
import { getText } from "../text";
import type { ScreenProperties } from "./screen";
import { VoteSteps } from "./vote-steps";

interface ReviewProperties extends ScreenProperties<"ballot"> {
  onChange(questionIndex: number): void;
  children: ComponentChildren;
}

export function ReviewScreen({ onChange, children, ...properties }: ReviewProperties) {
  const { board, step, dispatchEvent } = properties;
  const { election } = board;
  const { draft, answers } = step;
  if (!draft) return null;
  const fingerprint = computeFingerprint(election, draft.ciphertext);
  if (draft.use === "opened") {
    const code = formatOpening(election, { randomness: draft.randomness, answers });
    return <ChallengeScreen {...properties} fingerprint={fingerprint} code={code} />;
  }
  return (
    <>
      <VoteSteps current="review" />
      <Heading>{getText("review.title")}</Heading>
      <p>{getText("review.introduction")}</p>
      {step.wasTested && <Notice tone="info">{getText("review.reencrypted")}</Notice>}
      <AnswerList questions={election.manifest.questions} answers={answers} onChange={onChange} />
      {children}
      {!election.manifest.revoting_allowed && (
        <Notice tone="warning">{getText("review.final")}</Notice>
      )}
      <div class="actions">
        <ActionButton
          label={step.keys.replacedHash ? "review.replace" : "review.cast"}
          onClick={() => dispatchEvent({ type: "cast" })}
        />
      </div>
      <div class="card">
        <CodeValue label="fingerprint" value={fingerprint} />
        <details>
          <summary>{getText("challenge.offer")}</summary>
          <p>{getText("challenge.explanation")}</p>
          <ActionButton
            isSecondary
            label="challenge.start"
            onClick={() => dispatchEvent({ type: "challenge" })}
          />
        </details>
      </div>
    </>
  );
}

function ChallengeScreen({
  board,
  dispatchEvent,
  fingerprint,
  code,
}: ScreenProperties<"ballot"> & { fingerprint: string; code: string }) {
  return (
    <>
      <VoteSteps current="review" />
      <Heading>{getText("challenge.title")}</Heading>
      <Notice tone="warning" title="challenge.notCast">
        {getText(isLocalCopy() ? "challenge.localCopy" : "challenge.address", {
          host: location.host,
        })}{" "}
        {getText("challenge.instructions")}
      </Notice>
      <div class="card code-card">
        <QrCode election={board.election} type="opening" code={code} />
        <div>
          <CodeValue label="fingerprint" value={fingerprint} />
          <CodeValue label="challenge.code" value={code} />
          <p class="hint">{getText("challenge.codeHint")}</p>
        </div>
      </div>
      <div class="actions">
        <ActionButton
          label="challenge.finish"
          onClick={() => dispatchEvent({ type: "reencrypt" })}
        />
      </div>
    </>
  );
}
