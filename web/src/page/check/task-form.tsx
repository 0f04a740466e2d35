import { Form, type FormProperties } from "../components/form";
import { useTask } from "../components/use-task";

/** A form that tracks its own submission. */
export function TaskForm({ onSubmit, ...properties }: FormProperties) {
  const { runTask, clearProblem, ...task } = useTask();
  return (
    <Form
      {...properties}
      {...task}
      onInput={clearProblem}
      onSubmit={(data) => runTask(async () => onSubmit(data))}
    />
  );
}
