import type { Board } from "../client/board";
import type { Voter } from "./voter/use-voter";

/** What each top-level section of the page receives. */
export interface SectionProperties {
  board: Board;
  voter: Voter;
  /** The parameters that the URL fragment had on arrival, until the tab is cleared. */
  parameters: URLSearchParams;
}
