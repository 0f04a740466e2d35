import { useState } from "preact/hooks";
import { convertToProblem, type Problem } from "../problem";

/** The state of a screen's asynchronous step. */
export function useTask() {
  const [state, setState] = useState<{ isRunning: boolean; problem?: Problem }>({
    isRunning: false,
  });
  async function runTask(task: () => Promise<void>): Promise<void> {
    setState({ isRunning: true });
    try {
      await task();
      setState({ isRunning: false });
    } catch (error) {
      setState({ isRunning: false, problem: convertToProblem(error) });
    }
  }
  const clearProblem = () => state.problem && setState({ isRunning: false });
  return { ...state, runTask, clearProblem };
}
