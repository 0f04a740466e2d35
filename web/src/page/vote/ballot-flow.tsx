import { useLayoutEffect } from "preact/hooks";
import { Notice } from "../components/layout";
import { getText } from "../text";
import { QuestionScreen } from "./question-screen";
import { ReviewScreen } from "./review-screen";
import type { ScreenProperties } from "./screen";
import { useHistory } from "./use-history";

/** The questions and the review. The browser's history holds step indexes and nothing else. */
export function BallotFlow(properties: ScreenProperties<"ballot">) {
  const { board, step, dispatchEvent } = properties;
  const { questions } = board.election.manifest;
  const { index, answers, wasReviewed } = step;

  function showStep(nextIndex: number): void {
    if (nextIndex < 0) return dispatchEvent({ type: "leave" });
    history.pushState(nextIndex, "");
    dispatchEvent({ type: "navigate", index: nextIndex });
  }

  useLayoutEffect(() => history[answers.length > 0 ? "replaceState" : "pushState"](index, ""), []);
  useHistory((state) =>
    dispatchEvent(
      typeof state === "number" ? { type: "navigate", index: state } : { type: "leave" },
    ),
  );

  const revoteNotice = step.keys.replacedHash && (
    <Notice tone="warning">{getText("revote.text")}</Notice>
  );
  if (index === questions.length) {
    return (
      <ReviewScreen {...properties} onChange={showStep}>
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
      onBack={() => showStep(wasReviewed ? questions.length : index - 1)}
    >
      {index === 0 && revoteNotice}
    </QuestionScreen>
  );
}
