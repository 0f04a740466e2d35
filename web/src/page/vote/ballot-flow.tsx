import { useLayoutEffect } from "preact/hooks";
import type { StatusView } from "../../client/status-watcher";
import { Notice } from "../components/layout";
import { getText } from "../text";
import type { VotingKeys } from "../voter/state";
import { ObstacleNotice } from "./polling-times";
import { QuestionScreen } from "./question-screen";
import { ReviewScreen } from "./review-screen";
import type { ScreenProperties } from "./screen";
import { useHistory } from "./use-history";

/** The entries of an earlier sign-in stay in the tab's history, and must not navigate a later one. */
const flowIdsByKeys = new WeakMap<VotingKeys, number>();

/** The questions and the review. The browser's history holds step indexes and a random id. */
export function BallotFlow({
  view,
  ...properties
}: ScreenProperties<"ballot"> & { view?: StatusView }) {
  const { board, step, dispatchEvent } = properties;
  const { questions } = board.election.manifest;
  const { index, answers } = step;
  const wasReviewed = step.reviewedAnswers !== undefined;

  const flowId = flowIdsByKeys.get(step.keys) ?? Math.random();
  flowIdsByKeys.set(step.keys, flowId);

  function showStep(nextIndex: number, discardsChange = false): void {
    if (nextIndex < 0) return dispatchEvent({ type: "leave" });
    history.pushState({ flowId, index: nextIndex }, "");
    dispatchEvent({ type: "navigate", index: nextIndex, discardsChange });
  }

  useLayoutEffect(
    () => history[answers.length > 0 ? "replaceState" : "pushState"]({ flowId, index }, ""),
    [],
  );
  useHistory<{ flowId: number; index: number }>((state) =>
    dispatchEvent(
      state?.flowId === flowId
        ? { type: "navigate", index: state.index, discardsChange: true }
        : { type: "leave" },
    ),
  );

  const revoteNotice = step.keys.replacedHash && (
    <Notice tone="warning">{getText("revote.text")}</Notice>
  );
  if (index === questions.length) {
    return (
      <ReviewScreen {...properties} onChange={showStep}>
        <ObstacleNotice view={view} />
        {revoteNotice}
      </ReviewScreen>
    );
  }
  return (
    <QuestionScreen
      key={index}
      questions={questions}
      index={index}
      answer={answers[index]}
      onAnswer={(answer) => dispatchEvent({ type: "answer", answer })}
      onContinue={() => showStep(wasReviewed ? questions.length : index + 1)}
      onBack={() => showStep(wasReviewed ? questions.length : index - 1, true)}
    >
      <ObstacleNotice view={view} />
      {index === 0 && revoteNotice}
    </QuestionScreen>
  );
}
