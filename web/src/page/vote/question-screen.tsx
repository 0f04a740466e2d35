import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { BLANK } from "../../protocol/answers";
import type { Question } from "../../protocol/manifest";
import { ProblemNotice } from "../components/form";
import { Heading } from "../components/layout";
import { Problem } from "../problem";
import { getText, localizeText } from "../text";
import { VoteSteps } from "./vote-steps";

interface QuestionProperties {
  questions: Question[];
  index: number;
  answer?: number;
  onAnswer(answer: number): void;
  onContinue(): void;
  onBack(): void;
  children: ComponentChildren;
}

export function QuestionScreen(properties: QuestionProperties) {
  const { questions, index, answer, onAnswer, onContinue, onBack, children } = properties;
  const question = questions[index]!;
  const [problem, setProblem] = useState<Problem>();

  function submitAnswer(event: Event): void {
    event.preventDefault();
    if (answer === undefined) setProblem(new Problem("question.error"));
    else onContinue();
  }

  const renderChoice = (value: number, label: ComponentChildren) => (
    <label key={value} class="choice">
      <input
        type="radio"
        name="answer"
        // A render between the click and its change event would reset a controlled radio button.
        defaultChecked={answer === value}
        onChange={() => onAnswer(value)}
      />
      {label}
    </label>
  );

  return (
    <form autocomplete="off" onSubmit={submitAnswer}>
      <VoteSteps current="choose" />
      <p class="hint">
        {getText("question.position", { number: index + 1, count: questions.length })}
      </p>
      <fieldset aria-describedby={question.explanation && "explanation"}>
        <legend>
          <Heading {...localizeText(question.text)} />
        </legend>
        {question.explanation && <p id="explanation" {...localizeText(question.explanation)} />}
        {children}
        {problem && answer === undefined && <ProblemNotice problem={problem} />}
        {question.choices.map((choice, choiceIndex) =>
          renderChoice(choiceIndex + 1, <span {...localizeText(choice.text)} />),
        )}
        {renderChoice(
          BLANK,
          <span>
            {getText("blank")} <span class="hint">{getText("blank.hint")}</span>
          </span>,
        )}
      </fieldset>
      <div class="actions">
        <button>{getText("continue")}</button>
        <button type="button" class="secondary" onClick={onBack}>
          {getText("back")}
        </button>
      </div>
    </form>
  );
}
