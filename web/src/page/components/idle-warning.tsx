import { useLayoutEffect } from "preact/hooks";
import { getText } from "../text";
import type { Voter } from "../voter/use-voter";
import { blockRepeatedTap } from "./repeated-tap";
import { useClock } from "./use-clock";

const WARNING_DURATION_MS = 2 * 60_000;

/** Reports input to the voter's state, and warns before the idle deadline if `hasData`. */
export function IdleWarning({ voter, hasData }: { voter: Voter; hasData: boolean }) {
  const remainingMs = (voter.state.idleDeadlineMs ?? Infinity) - useClock();
  useLayoutEffect(() => {
    const controller = new AbortController();
    const options = { signal: controller.signal, capture: true, passive: true };
    for (const type of ["click", "keydown", "beforeinput", "wheel", "pointercancel"])
      addEventListener(type, () => voter.dispatchEvent({ type: "input" }), options);
    return () => controller.abort();
  }, []);
  const isShown = hasData && remainingMs <= WARNING_DURATION_MS;
  // The warning covers other controls, and the first tap removes it.
  useLayoutEffect(() => (isShown ? blockRepeatedTap : undefined), [isShown]);
  return (
    <div role="alert">
      {isShown && (
        <div class="notice warning idle-warning">
          <p>{getText("idle")}</p>
          <button>{getText("continue")}</button>
        </div>
      )}
    </div>
  );
}
