import type { Board } from "../../client/board";
import type { Step } from "../voter/state";
import type { DispatchEvent } from "../voter/use-voter";

/** What the screen of the step called `Name` receives. */
export interface ScreenProperties<Name extends Step["name"]> {
  board: Board;
  step: Extract<Step, { name: Name }>;
  dispatchEvent: DispatchEvent;
}
