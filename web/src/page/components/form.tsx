import { type ComponentChildren, createContext } from "preact";
import { useContext, useEffect, useRef } from "preact/hooks";
import type { ReplicaPool } from "../../client/replicas";
import type { Problem } from "../problem";
import { getText, type MessageKey } from "../text";
import { Notice } from "./layout";
import { WaitText } from "./wait-text";

const FormProblem = createContext<Problem | undefined>(undefined);

export function ProblemNotice({ problem }: { problem: Problem }) {
  const element = useRef<HTMLDivElement>(null);
  useEffect(() => {
    element.current?.scrollIntoView({ block: "nearest" });
  }, [problem]);
  return (
    <div role="alert" ref={element}>
      <Notice tone="danger" title="error.title">
        {getText(problem.key, problem.values)}
      </Notice>
    </div>
  );
}

export interface FormProperties {
  submitLabel: MessageKey;
  /** The servers that a submission waits for. */
  replicas?: ReplicaPool;
  onSubmit(data: FormData): Promise<void> | void;
  children: ComponentChildren;
}

/** Allows one submission at a time, and shows its problem beside the field that it names. */
export function Form({
  submitLabel,
  replicas,
  onSubmit,
  onInput,
  children,
  isRunning = false,
  problem,
}: FormProperties & { isRunning?: boolean; problem?: Problem; onInput?(): void }) {
  return (
    <form
      autocomplete="off"
      noValidate
      onInput={onInput}
      onSubmit={(event) => {
        event.preventDefault();
        if (!isRunning) void onSubmit(new FormData(event.currentTarget));
      }}
    >
      {problem && !problem.field && <ProblemNotice problem={problem} />}
      <FormProblem.Provider value={problem}>{children}</FormProblem.Provider>
      <div class="actions">
        <button aria-disabled={isRunning}>{getText(submitLabel)}</button>
      </div>
      <p role="status" class="hint">
        {isRunning && <WaitText replicas={replicas} />}
      </p>
    </form>
  );
}

interface FieldProperties {
  name: string;
  label: string;
  hint?: string;
  defaultValue?: string;
  value?: string;
  onInput?(event: { currentTarget: HTMLInputElement }): void;
  type?: "text" | "file";
  inputMode?: "numeric" | "url";
}

export function Field({ name, label, hint, ...attributes }: FieldProperties) {
  const formProblem = useContext(FormProblem);
  const problem = formProblem?.field === name ? formProblem : undefined;
  const input = useRef<HTMLInputElement>(null);
  useEffect(() => {
    if (!problem) return;
    input.current?.focus({ preventScroll: true });
    input.current?.parentElement?.scrollIntoView({ block: "nearest" });
  }, [problem]);
  return (
    <div class="field">
      <label for={name}>{label}</label>
      <div id={`${name}-description`}>
        {hint && <p class="hint">{hint}</p>}
        {problem && (
          <p class="field-error" role="alert">
            {getText(problem.key, problem.values)}
          </p>
        )}
      </div>
      {/* A spelling service would receive the codes. */}
      <input
        ref={input}
        id={name}
        name={name}
        autocomplete="off"
        // Preact would assign lowercase autocorrect to the boolean DOM property, where "off" is true.
        autoCorrect="off"
        autocapitalize="off"
        spellcheck={false}
        maxLength={4096}
        aria-describedby={`${name}-description`}
        aria-invalid={problem !== undefined}
        {...attributes}
      />
    </div>
  );
}
