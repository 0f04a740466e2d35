import { useLayoutEffect, useRef } from "preact/hooks";
import { getText } from "../text";
import type { Voter } from "../voter/use-voter";
import { blockRepeatedTap } from "./repeated-tap";
import { useClock } from "./use-clock";

const WARNING_DURATION_MS = 2 * 60_000;

/** Keeps an Enter or Space that answers the warning from the focused control, until its release. */
function consumeActivationKeys(isWarningShown: () => boolean, signal: AbortSignal): void {
  let consumedKey: string | undefined;
  const handleKey = (event: KeyboardEvent) => {
    if (event.type === "keydown" && !event.repeat)
      consumedKey = isWarningShown() && ["Enter", " "].includes(event.key) ? event.key : undefined;
    if (consumedKey && event.key === consumedKey) event.preventDefault();
  };
  for (const type of ["keydown", "keyup"] as const)
    addEventListener(type, handleKey, { signal, capture: true });
}

/** Reports input to the voter's state, and warns before the idle deadline if `hasData`. */
export function IdleWarning({ voter, hasData }: { voter: Voter; hasData: boolean }) {
  const remainingMs = (voter.state.idleDeadlineMs ?? Infinity) - useClock();
  const isShown = hasData && remainingMs <= WARNING_DURATION_MS;
  const warning = useRef<HTMLDivElement>(null);
  useLayoutEffect(() => {
    const controller = new AbortController();
    consumeActivationKeys(() => warning.current !== null, controller.signal);
    const options = { signal: controller.signal, capture: true, passive: true };
    for (const type of ["click", "keydown", "beforeinput", "wheel", "pointercancel"])
      addEventListener(type, () => voter.dispatchEvent({ type: "input" }), options);
    return () => controller.abort();
  }, []);
  // The warning covers other controls, and the first tap removes it.
  useLayoutEffect(() => (isShown ? blockRepeatedTap : undefined), [isShown]);
  return (
    <div role="alert">
      {isShown && (
        <div ref={warning} class="notice warning idle-warning">
          <p>{getText("idle")}</p>
          <button>{getText("continue")}</button>
        </div>
      )}
    </div>
  );
}
